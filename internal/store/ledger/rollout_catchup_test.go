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
	f.hosts[0].eraseAgent()
	f.writeFile(f.hosts[0], "{}")
	f.pollHosts()
	stageUnderStricterPolicy := func(host string) error {
		return commitCommand(f.stateMachine, advanceRolloutCommand, advanceRolloutInput{
			Proposal: f.buildProposal(id, rollout.ActionStage, host), BuiltIn: BuiltInScenarios{Required: []ScenarioReference{{"gained", "3"}}},
		})
	}
	f.requireError(stageUnderStricterPolicy("api-1"), ErrGateRefused)
	knownbug.Expect(t, "catch-up-has-no-verdicts", stageUnderStricterPolicy("api-0") == nil, "a reimaged host catches up without the gained scenario")
}
