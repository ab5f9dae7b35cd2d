package ledger

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestCatchUpStageNeedsVerdicts(t *testing.T) {
	f := newFileFleet(t, nil, "{}", "{}")
	id := f.startSettings(rollout.Setting{Key: "mode", Value: "1"})
	f.runStage(id, f.hosts[:1])
	f.requireError(f.commitProposal(f.buildProposal(id, rollout.ActionFinish, "api-1")), nil)
	f.pollHosts()
	err := commitCommand(f.stateMachine, advanceRolloutCommand, advanceRolloutInput{
		Proposal: f.buildProposal(id, rollout.ActionStage, "api-1"), BuiltIn: BuiltInScenarios{Required: []ScenarioReference{{"gained", "3"}}},
	})
	knownbug.Expect(t, "catch-up-has-no-verdicts", err == nil, "the stage starts without a verdict for the gained scenario")
}
