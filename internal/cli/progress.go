package cli

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rehearsal/report"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// logProgressInterval separates progress lines when stderr is not a terminal.
const logProgressInterval = 5 * time.Second

// verdictProgress shows a rehearsal's progress, and each failure at once, on stderr.
type verdictProgress struct {
	mutex       sync.Mutex
	output      io.Writer
	seen        map[string]bool
	lastLogTime time.Time
	display     *mpb.Progress // nil unless stderr is a terminal
	bar         *mpb.Bar
}

func newVerdictProgress(command *cobra.Command) *verdictProgress {
	progress := &verdictProgress{output: command.ErrOrStderr(), seen: map[string]bool{}, lastLogTime: time.Now()}
	if file, isFile := progress.output.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		progress.display = mpb.New(mpb.WithOutput(file), mpb.WithWidth(40), mpb.WithRefreshRate(50*time.Millisecond))
		progress.bar = progress.display.AddBar(0,
			mpb.PrependDecorators(decor.CountersNoUnit("%d of %d scenarios")), mpb.AppendDecorators(decor.Elapsed(decor.ET_STYLE_GO)))
		progress.output = progress.display
	}
	return progress
}

// addVerdicts accepts verdicts that it has already seen.
func (p *verdictProgress) addVerdicts(scenarioCount int, verdicts ...api.Verdict) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, judged := range verdicts {
		if !p.seen[judged.Scenario] && judged.Result == verdict.Fail && len(judged.Violations) > 0 {
			fmt.Fprintf(p.output, "failed %s: %s\n", judged.Scenario, report.FormatViolation(judged.Violations[0]))
		}
		p.seen[judged.Scenario] = true
	}
	if p.display != nil {
		p.bar.SetTotal(int64(scenarioCount), false)
		p.bar.SetCurrent(int64(len(p.seen)))
	} else if time.Since(p.lastLogTime) >= logProgressInterval {
		fmt.Fprintf(p.output, "%d of %d scenarios\n", len(p.seen), scenarioCount)
		p.lastLogTime = time.Now()
	}
}

func (p *verdictProgress) close() {
	if p.display != nil {
		p.bar.Abort(true)
		p.display.Wait()
	}
}
