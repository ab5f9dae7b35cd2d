package report

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestAnApproverSeesTheLargestIncrease(t *testing.T) {
	newVerdict := func(scenario string, controlPercent, candidatePercent spec.Ratio) verdict.Verdict {
		harm := verdict.Violation{Service: "web", Check: verdict.CheckErrorSpike, Control: controlPercent * spec.One / 100, Candidate: candidatePercent * spec.One / 100}
		return verdict.Verdict{Scenario: scenario, ModelVersion: acceptedHarmModelVersion, AcceptedHarm: []verdict.Violation{harm}}
	}
	acceptance := spec.Acceptance{Service: "web", Check: string(verdict.CheckErrorSpike), UpTo: spec.One}
	lines := ListAcceptances([]spec.Acceptance{acceptance}, []verdict.Verdict{newVerdict("callee-errors", 29, 39), newVerdict("callee-outage", 81, 82)})
	if !strings.HasSuffix(lines[0], "measured 39.00% instead of 29.00%, in callee-errors") {
		t.Errorf("line %q; expected the harm in callee-errors", lines[0])
	}
}

func TestAZoneRepeatsNoEditOfItsService(t *testing.T) {
	edits := []verdict.KeyEdit{
		{Service: "web", Key: "mode", Old: "a", New: "b"}, {Service: "web", Zone: "east", Key: "mode", Old: "a", New: "b"},
		{Service: "web", Zone: "east", Key: "threads", Old: "1", New: "2"},
	}
	testsupport.AssertEqual(t, "lines", ListEdits(verdict.Assessment{Edits: edits, EditCount: len(edits)}), []string{"web: mode a -> b", "web: threads 1 -> 2 in zone east"})
}
