package agent

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func newSurvey(stageAge time.Duration) *twinv1.Invitation {
	return &twinv1.Invitation{Rollout: "a", Survey: &twinv1.Survey{StageAgeMillis: stageAge.Milliseconds()}}
}

// addCPUSamples records a sample for each second of [start, end), and returns the CPU time used at end.
func addCPUSamples(h *history, start, end, used time.Duration, coreCount int) time.Duration {
	for at := start; at < end; at += time.Second {
		h.recordCPU(cpuSample{at, used})
		used += time.Duration(coreCount) * time.Second
	}
	return used
}

func TestFailuresAreCountedAcrossAgentRestarts(t *testing.T) {
	config := newConfig(t)
	for index := range 3 {
		a := testsupport.RequireValue(Open(config))
		a.hosts[0].recordCheck(true)
		a.hosts[0].recordCheck(false)
		testsupport.RequireValue(a.stepHosts())
		testsupport.AssertEqual(t, "failures", len(a.hosts[0].history.failures), index+1)
		testsupport.RequireNoError(t, a.Close())
	}
}

func TestPastCPUOutlastsARestartAndALeaderOutage(t *testing.T) {
	var first, second history
	addCPUSamples(&first, time.Minute, 3*time.Minute, time.Hour, 1)
	first.buildReport(3*time.Minute, newSurvey(0))
	testsupport.RequireNoError(t, second.decodeHistory(first.encodeHistory(3*time.Minute, time.Time{}), 3*time.Minute, time.Time{}))
	addCPUSamples(&second, 3*time.Minute, 4*time.Minute, 0, 3)
	report := second.buildReport(4*time.Minute, newSurvey(10*time.Second))
	testsupport.AssertEqual(t, "past and current millicores", [2]int64{report.GetPastCpuMillicores(), report.GetCpuMillicores()}, [2]int64{1000, 3000})
}

func TestMachineCPUIsNotReportedAsTheServices(t *testing.T) {
	a := testsupport.RequireValue(Open(newConfig(t)))
	defer a.Close()
	h := &a.hosts[0].history
	addCPUSamples(h, 3*time.Minute, 5*time.Minute, addCPUSamples(h, time.Minute, 3*time.Minute, 0, 1), 3)
	testsupport.AssertEqual(t, "millicores of a short stage", h.buildReport(190*time.Second, newSurvey(10*time.Second)).GetCpuMillicores(), 0)
	knownbug.Expect(t, "sustained-machine-load-reverses-rollout", h.buildReport(5*time.Minute, newSurvey(2*time.Minute)).GetCpuMillicores() == 3000,
		"without --cgroup, another program's load that lasts two bakes counts as the service's")
}

func TestCorruptLastRecordIsNotReadAsOlderState(t *testing.T) {
	directory := t.TempDir()
	states := testsupport.RequireValue(openStore(directory))
	testsupport.RequireNoError(t, states.saveHosts(map[string][]byte{"host": []byte("last-halt")}))
	testsupport.RequireNoError(t, states.close())
	for _, path := range testsupport.RequireValue(filepath.Glob(filepath.Join(directory, "state", "*.log"))) {
		content := testsupport.RequireValue(os.ReadFile(path))
		testsupport.RequireNoError(t, os.WriteFile(path, bytes.Replace(content, []byte("last-halt"), []byte("LAST-HALT"), 1), 0o600))
	}
	if states, err := openStore(directory); err == nil {
		testsupport.RequireNoError(t, states.close())
		t.Error("a store with a corrupt last record was opened")
	}
}
