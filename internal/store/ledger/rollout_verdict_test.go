package ledger

import (
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestScenarioThatThePolicyGainedIsNoFailureOfAStage(t *testing.T) {
	m := newStateMachine(t, "{}")
	start := m.startRollout("mode", "[{budget: 1}]")
	verdict := MixVerdict{
		Rollout: "mode", RehearsedMix: RehearsedMix{Snapshot: start.Definition.Snapshot, MixRevision: readState(m, (*View).MixRevision)},
		BuiltIn: BuiltInScenarios{Required: []ScenarioReference{testBuiltIn.Required[0], {"gained", "3"}, {"failed", "4"}}},
	}
	m.requireError(commitCommand(m, recordMixVerdictCommand, verdict), ErrConflict)
	testsupport.AssertEqual(t, "the stage has failed", m.getRollout("mode").StageFailure != nil, false)

	key := VerdictKey{Change: start.Definition.ChangeDigest, Snapshot: verdict.Snapshot, Scenario: "4"}
	m.saveVerdicts(VerdictReport{Verdict: Verdict{Key: key, Result: ResultFail, Canonical: []byte("verdict")}})
	m.requireError(commitCommand(m, recordMixVerdictCommand, verdict), nil)
	testsupport.AssertEqual(t, "the stage has failed", m.getRollout("mode").StageFailure != nil, true)
}
