package faults

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestEachPlantedBugMatchesTheSource(t *testing.T) {
	for _, bug := range PlantedBugs {
		if _, err := bug.writeOverlay("../..", t.TempDir()); err != nil {
			t.Error(err)
		}
	}
}

// A cluster rarely resumes from a checkpoint with a batch in transit, so the kernel's seeded runs must detect that bug.
func TestSeededKernelRunsDetectACheckpointThatDropsEvents(t *testing.T) {
	index := slices.IndexFunc(PlantedBugs, func(bug PlantedBug) bool { return bug.Name == "checkpoint-drops-events" })
	overlayPath := testsupport.RequireValue(PlantedBugs[index].writeOverlay("../..", t.TempDir()))
	const testName = "TestRandomRunsMatchTheSequentialEngine"
	output, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-failfast", "-overlay", overlayPath,
		"../../internal/sim/timewarp", "-run", "^"+testName+"$").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "--- FAIL: "+testName) {
		t.Fatalf("%s did not fail with the planted bug (error %v):\n%s", testName, err, output)
	}
}
