package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/kobaltline/twin/api"
)

const maxPrintedHostProblemCount = 20

func writeRolloutProgress(output io.Writer, progress api.RolloutProgress) {
	formatSeconds := func(seconds float64) time.Duration {
		return time.Duration(seconds * float64(time.Second)).Round(time.Second)
	}
	if seconds := progress.NextStageInSeconds; seconds != nil && *seconds > 0 {
		fmt.Fprintf(output, "Bake ends in:\t%v\n", formatSeconds(*seconds))
	}
	var coming []string
	for _, stage := range progress.ComingStages {
		coming = append(coming, fmt.Sprintf("%s of %s (bake %v)",
			english.Plural(stage.StageCount, "stage", ""), english.Plural(stage.HostCount, "host", ""), formatSeconds(stage.BakeSeconds)))
	}
	if len(coming) > 0 {
		fmt.Fprintf(output, "Coming:\t%s\n", strings.Join(coming, ", "))
	}
	if len(progress.Unmeasured) > 0 {
		fmt.Fprintf(output, "Not measured:\t%s\n", strings.Join(progress.Unmeasured, ", "))
	}
	if progress.UncheckedHostCount > 0 {
		fmt.Fprintf(output, "Warning:\tno --health-command on %s, whose only evidence is a successful reload and heartbeats\n",
			english.Plural(progress.UncheckedHostCount, "host", ""))
	}
	if len(progress.Health) > 0 {
		fmt.Fprintln(output, "\nCHECK\tMEASURED\tALLOWED\tSERVICE")
	}
	for _, check := range progress.Health {
		fmt.Fprintf(output, "%s\t%.3g\t%.3g\t%s\n", check.Check, check.Measured, check.Allowed, check.Service)
	}
	if len(progress.HostProblems) > 0 {
		fmt.Fprintln(output, "\nHOST\tSERVICE\tPROBLEM")
	}
	printed := progress.HostProblems[:min(len(progress.HostProblems), maxPrintedHostProblemCount)]
	for _, problem := range printed {
		fmt.Fprintf(output, "%s\t%s\t%s\n", problem.Host, problem.Service, strings.TrimSuffix(fmt.Sprint(problem.Problem, ": ", problem.Error), ": "))
	}
	if progress.HostProblemCount > len(printed) {
		fmt.Fprintf(output, "and %d more\n", progress.HostProblemCount-len(printed))
	}
}
