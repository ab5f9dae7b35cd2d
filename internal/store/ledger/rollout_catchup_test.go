package ledger

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/rollout"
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
	f.requireError(err, ErrGateRefused)
	f.requireStage(id, nil, "api-1")
}

func TestCatchUpUsesNoVerdictsUnderAnAlarm(t *testing.T) {
	f := newFileFleet(t, nil, "{}", "{}")
	f.hosts[1].isOffline = true
	r := f.getRollout(f.pushValue("mode", "1"))
	f.pollHost(f.hosts[1])
	key := VerdictKey{Change: r.ChangeDigest, Snapshot: r.Snapshot, Scenario: testBuiltIn.Required[0].Digest}
	f.saveVerdicts(VerdictReport{Verdict: Verdict{Key: key, Result: ResultFail, Canonical: []byte("other verdict")}})
	f.requireStage(r.ID, ErrGateRefused, "api-1")
}

func TestCatchUpUsesNoVerdictsOfADeletedSnapshotAfterAQuarantine(t *testing.T) {
	f := newFileFleet(t, nil, "{}", "{}")
	f.hosts[1].isOffline = true
	r := f.getRollout(f.pushValue("mode", "1"))
	f.pollHost(f.hosts[1])
	f.requireError(commitCommand(f.stateMachine, deleteSnapshotCommand, r.Snapshot), nil)
	f.requireError(readState(f.stateMachine, func(view *View) error { return view.CheckCatchUpVerdicts(r, testBuiltIn) }), nil)
	f.requireError(commitCommand(f.stateMachine, quarantineCommand, Quarantine{Controller: "executable"}), nil)
	f.requireStage(r.ID, ErrGateRefused, "api-1")
}

func TestCatchUpUsesNoVerdictsOfItsOwnQuarantinedController(t *testing.T) {
	f := newFileFleet(t, nil, "{}")
	r := f.getRollout(f.pushValue("mode", "1"))
	f.updateState(func(tx *transaction) {
		tx.putRolloutEdit(r.ID, RolloutEdit{Settings: []rollout.Setting{{Key: "controllers.repair", Value: `{"digest":"executable"}`}}})
	})
	for index, expected := range []error{nil, ErrGateRefused} {
		f.requireError(commitCommand(f.stateMachine, quarantineCommand, Quarantine{Controller: []string{"other", "executable"}[index]}), nil)
		f.requireError(readState(f.stateMachine, func(view *View) error { return view.CheckCatchUpVerdicts(r, testBuiltIn) }), expected)
	}
}
