package ledger

import (
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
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

func (m *stateMachine) requireCompletionNeedsVerdicts(id string) {
	m.Helper()
	proposal := m.buildProposal(id, rollout.ActionFinish)
	m.requireError(commitCommand(m, advanceRolloutCommand, advanceRolloutInput{Proposal: proposal, BuiltIn: testBuiltIn}), ErrConflict)
	m.requireError(m.commitProposal(proposal), nil)
}

func TestCompletionAfterAFailedRecheckNeedsVerdicts(t *testing.T) {
	f := newFileFleet(t, nil, "{}")
	other, id := f.startSettings(rollout.Setting{Key: "banner", Value: "1"}), f.startSettings(rollout.Setting{Key: "mode", Value: "1"})
	f.runStage(id, f.hosts)
	f.revertRollouts(other)
	r := f.getRollout(id)
	key := VerdictKey{Change: r.ChangeDigest, Snapshot: r.Snapshot, Scenario: "4"}
	f.saveVerdicts(VerdictReport{Verdict: Verdict{Key: key, Result: ResultFail, Canonical: []byte("verdict")}})
	f.requireError(commitCommand(f.stateMachine, recordMixVerdictCommand, MixVerdict{
		Rollout: id, RehearsedMix: RehearsedMix{Snapshot: r.Snapshot, MixRevision: r.RecheckRevision},
		BuiltIn: BuiltInScenarios{Required: []ScenarioReference{{"failed", "4"}}}, IsRecheck: true,
	}), nil)
	halt := readState(f.stateMachine, (*View).ListHalts)[0]
	f.requireError(commitCommand(f.stateMachine, resumeCommand, Intervention{Rollout: id, Halts: []string{halt.ID}}), nil)
	f.requireCompletionNeedsVerdicts(id)
}

// startUpgrade starts the rollout "upgrade", which only replaces a controller.
func (m *stateMachine) startUpgrade() {
	start := m.prepareStart("upgrade", "[{budget: 1}]")
	start.Edits = []ServiceEdit{{[]string{""}, []rollout.Setting{{Key: spec.ControllerKeyPrefix + "repair", Value: `{"digest":"next"}`}}}}
	m.saveVerdict(&start, testBuiltIn.Rollback, "verdict")
	m.requireError(commitCommand(m, startRolloutCommand, start), nil)
}

func TestCompletionOfAControllerUpgradeNeedsVerdicts(t *testing.T) {
	m := newStateMachine(t, "{}")
	m.startUpgrade()
	m.requireCompletionNeedsVerdicts("upgrade")
}

func TestRunningUpgradeStopsAtTheQuarantineOfItsController(t *testing.T) {
	m := newStateMachine(t, "{}")
	m.startUpgrade()
	m.requireError(commitCommand(m, quarantineCommand, Quarantine{Controller: "next"}), nil)
	m.requireError(m.commitProposal(m.buildProposal("upgrade", rollout.ActionFinish)), ErrGateRefused)
}

func TestEachEndOfARevertRequestsARecheck(t *testing.T) {
	for _, isAbortedFirst := range []bool{false, true} {
		for _, isRevertAborted := range []bool{false, true} {
			f := newFileFleet(t, nil, "{}", "{}")
			other, id := f.startSettings(rollout.Setting{Key: "banner", Value: "1"}), f.startSettings(rollout.Setting{Key: "mode", Value: "1"})
			abortOther := func() {
				f.requireError(commitCommand(f.stateMachine, abortRolloutCommand, Intervention{Rollout: other}), nil)
			}
			if f.runStage(other, f.hosts[:1]); isAbortedFirst {
				abortOther()
			}
			f.runStage(id, f.hosts[1:])
			f.requireError(f.startRevert(other), nil)
			testsupport.AssertEqual(t, "RecheckRevision during the revert", f.getRollout(id).RecheckRevision, 0)
			if f.runStage(other, f.hosts); isRevertAborted {
				abortOther()
			} else {
				f.endRollout(other)
			}
			testsupport.AssertEqual(t, "RecheckRevision", f.getRollout(id).RecheckRevision, readState(f.stateMachine, (*View).MixRevision))
		}
	}
}
