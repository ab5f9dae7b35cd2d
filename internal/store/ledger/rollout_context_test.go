package ledger

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

func (m *stateMachine) requireUnrehearsedRevert(id string, expected error) {
	m.Helper()
	m.requireError(commitCommand(m, revertRolloutCommand, Intervention{Rollout: id}), expected)
}

func TestRevertNeedsVerdictsAfterTheRevertOfAnEarlierRollout(t *testing.T) {
	f := newFileFleet(t, nil, "{}")
	first, second := f.pushValue("a", "1"), f.pushValue("b", "1")
	f.revertRollouts(first)
	f.requireUnrehearsedRevert(second, ErrRevertNeedsVerdicts)
}

func TestRevertNeedsVerdictsAfterAStageOfAnEarlierRollout(t *testing.T) {
	f := newFileFleet(t, nil, "{}")
	earlier, completed := f.startSettings(rollout.Setting{Key: "a", Value: "1"}), f.pushValue("b", "1")
	f.runStage(earlier, f.hosts)
	f.requireUnrehearsedRevert(completed, ErrRevertNeedsVerdicts)
	f.revertRollouts(earlier)
	f.requireUnrehearsedRevert(completed, nil)
}

func TestProposerSupersedesNoHaltedRollout(t *testing.T) {
	m := newStateMachine(t, "{}")
	supersede := func(id string, isProposer bool, expected error) {
		start := m.prepareStart(id, "[{budget: 1}]")
		start.Supersede, start.IsProposer = true, isProposer
		m.saveVerdict(&start, testBuiltIn.Rollback, "verdict")
		m.requireError(commitCommand(m, startRolloutCommand, start), expected)
	}
	m.startRollout("a-1", "[{budget: 1}]")
	supersede("a-2", true, nil)
	m.requireError(commitCommand(m, haltCommand, rollout.HaltRecord{ID: "halt", Rollout: "a-2", CreatedBy: "operator"}), nil)
	supersede("a-3", true, ErrGateRefused)
	supersede("a-4", false, nil)
	m.requireUnrehearsedRevert("a-4", nil)
	supersede("a-5", true, ErrGateRefused)
}

func TestHistoryOfARevertHasTheHaltThatItOverrode(t *testing.T) {
	m := newStateMachine(t, "{}")
	m.completeWithOldValue("a", "8")
	m.requireError(commitCommand(m, haltCommand, rollout.HaltRecord{ID: "halt", CreatedBy: "operator"}), nil)
	m.requireUnrehearsedRevert("a", nil)
	events := readState(m, func(view *View) []Event { return slices.Collect(view.ScanHistory("a")) })
	testsupport.AssertEqual(t, "halt of the event before the revert", events[1].Halt, "halt")
}

func TestStageFailureCountsAfterANewerRecording(t *testing.T) {
	m := newStateMachine(t, "{}")
	start := m.startRollout("mode", "[{budget: 1}]")
	verdict := MixVerdict{
		Rollout: "mode", RehearsedMix: RehearsedMix{Snapshot: start.Definition.Snapshot, MixRevision: readState(m, (*View).MixRevision)},
		BuiltIn: BuiltInScenarios{Required: []ScenarioReference{{"failed", "4"}}},
	}
	m.requireError(commitCommand(m, addSnapshotCommand, addSnapshotInput{Snapshot: Snapshot{ID: "newer", RecordingEnd: m.wallTime}}), nil)
	m.requireError(commitCommand(m, recordMixVerdictCommand, verdict), ErrConflict)
	key := VerdictKey{Change: start.Definition.ChangeDigest, Snapshot: verdict.Snapshot, Scenario: "4"}
	m.saveVerdicts(VerdictReport{Verdict: Verdict{Key: key, Result: ResultFail, Canonical: []byte("verdict")}})
	m.requireError(commitCommand(m, recordMixVerdictCommand, verdict), nil)
	testsupport.AssertEqual(t, "recordings of the failure", m.getRollout("mode").StageFailure.Recordings, []string{"recording"})
}

func TestRevertOfAnUpgradeNeedsVerdictsAfterARolloutOfAnyService(t *testing.T) {
	f := newFileFleet(t, nil, "{}")
	f.startUpgrade()
	f.requireError(f.commitProposal(f.buildProposal("upgrade", rollout.ActionFinish)), nil)
	later := f.pushValue("mode", "1")
	f.requireUnrehearsedRevert("upgrade", ErrRevertNeedsVerdicts)
	f.revertRollouts(later)
	f.requireUnrehearsedRevert("upgrade", nil)
}

func TestSupersededStageKeepsItsShareForTheMinimumBake(t *testing.T) {
	m := newStateMachine(t, `{"max_active_hosts": 1}`)
	m.startRollout("a-1", "[{budget: 1, bake: 1h}]")
	m.requireStage("a-1", nil, "api-0")
	m.confirmHost("a-1", "api-0")
	start := m.prepareStart("a-2", "[{budget: 1}]")
	start.Supersede = true
	m.saveVerdict(&start, testBuiltIn.Rollback, "verdict")
	m.requireError(commitCommand(m, startRolloutCommand, start), nil)
	m.requireStage("a-2", ErrGateRefused, "api-1")

	r, policy := m.getRollout("a-1"), new(spec.NewDefaultPolicy())
	planner := rollout.NewPlanner(nil, r)
	observation := &rollout.Observation{Rollout: r, Policy: policy, Recording: &rollout.Recording{}, Agents: rollout.NewAgents(0)}
	for _, elapsed := range []int64{0, int64(policy.MinBake) - 1} {
		m.requireError(m.commitProposal(planner.PlanStep(elapsed, observation)), nil)
		m.requireStage("a-2", ErrGateRefused, "api-1")
	}
	m.requireError(m.commitProposal(planner.PlanStep(1, observation)), nil)
	m.requireStage("a-2", nil, "api-1")
}
