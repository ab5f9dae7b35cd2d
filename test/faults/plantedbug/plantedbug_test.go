package plantedbug_test

import (
	"flag"
	"os/exec"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/faults/plantedbug"
)

var scheduleCount = flag.String("schedules", "15", "number of fault schedules for each bug and replica count")

func TestSimulationDetectsEachBug(t *testing.T) {
	const testPattern = "^(TestFaultSchedules|TestLostAcknowledgementIsNotCounted|TestDeposedLeaderAnswersNoRead)$"
	for _, name := range plantedbug.ListNames() {
		t.Run(name, func(t *testing.T) {
			overlay, err := plantedbug.WriteOverlay("../../..", t.TempDir(), name)
			if err != nil {
				t.Fatal(err)
			}
			output, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay,
				"../../../internal/store/ledger/replication", "-run", testPattern, "-schedules", *scheduleCount).CombinedOutput()
			violationCount := strings.Count(string(output), "safety violation")
			if err == nil || violationCount == 0 {
				t.Fatalf("the simulation reported no safety violation (error %v):\n%s", err, output)
			}
			t.Logf("%d safety violations, %d panics", violationCount, strings.Count(string(output), ": panic: "))
		})
	}
}
