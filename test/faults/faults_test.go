package faults

import (
	"flag"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/faults/history"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

var isMachineIdle = flag.Bool("idle-machine", false, "enforce the halt latency, which needs an otherwise idle machine")

func TestPromisesHoldUnderSeededFaults(t *testing.T) {
	plans := []string{
		"server/unreplicated-writes", "server/stale-majority", "server/outage-with-disk-loss",
		"server/leader/pause", "server/leader/cut-inbound", "server/followers/corrupt-disk",
		"worker/coordinator/(kill|pause|cut-outbound)", "worker/one/(corrupt-disk|cut-link)", "worker/successor",
		"(relay|agent)/one/(kill|pause|cut-inbound|cut-outbound)",
	}
	report, err := RunLocal(t.Context(), Options{
		Executable: clustertest.BuildExecutable(t), OutputDirectory: clustertest.CreateOutputDirectory(t), Seed: 1, ProgressTimeout: DefaultProgressTimeout,
		ServerCount: 3, WorkerCount: 3, PlanPattern: "^(" + strings.Join(plans, "|") + ")$", RoundCount: 1,
	})
	if err != nil {
		t.Fatal(err)
	}
	report.WriteText(t.Output())
	for check, count := range report.ViolationCounts {
		if check != history.CheckHaltLatency || *isMachineIdle {
			t.Errorf("check %s has %d violations", check, count)
		}
	}
	for _, name := range []string{"faults on servers", "faults on workers", "verdicts from differential runs", "chunks read back"} {
		if report.Counts[name] == 0 {
			t.Errorf("the history has no %s", name)
		}
	}
}
