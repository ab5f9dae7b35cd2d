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

// A cluster shows these bugs only in rare interleavings, so deterministic tests must detect them.
func TestDeterministicTestsDetectRarelyExposedBugs(t *testing.T) {
	for name, detector := range map[string]struct{ packagePath, testName string }{
		"checkpoint-drops-events": {"../../internal/sim/timewarp", "TestRandomRunsMatchTheSequentialEngine"},
		"stage-ignores-policy":    {"../../internal/store/ledger", "TestForwardStageNeedsAPassingVerdictOfEveryScenario"},
	} {
		index := slices.IndexFunc(PlantedBugs, func(bug PlantedBug) bool { return bug.Name == name })
		overlayPath := testsupport.RequireValue(PlantedBugs[index].writeOverlay("../..", t.TempDir()))
		output, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlayPath,
			detector.packagePath, "-run", "^"+detector.testName+"$").CombinedOutput()
		if err == nil || !strings.Contains(string(output), "--- FAIL: "+detector.testName) {
			t.Errorf("%s did not fail with the planted bug %s (error %v):\n%s", detector.testName, name, err, output)
		}
	}
}
