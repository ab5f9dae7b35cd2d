package ledger

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/rollout"
)

func TestStageNeedsAVerdictForAScenarioThatThePolicyGained(t *testing.T) {
	m := newStateMachine(t, "{}")
	start := m.startRollout("mode", "[{budget: 1}]")
	gained := ScenarioReference{"gained", "3"}
	input := advanceRolloutInput{
		Proposal: m.buildProposal("mode", rollout.ActionStage, "api-0"),
		Mix:      RehearsedMix{Snapshot: start.Definition.Snapshot, MixRevision: readState(m, (*View).MixRevision)},
		BuiltIn:  BuiltInScenarios{Required: []ScenarioReference{testBuiltIn.Required[0], gained}, Rollback: testBuiltIn.Rollback},
	}
	m.requireError(commitCommand(m, advanceRolloutCommand, input), ErrGateRefused)
	m.saveVerdict(&start, gained, "verdict")
	m.requireError(commitCommand(m, advanceRolloutCommand, input), nil)
}
