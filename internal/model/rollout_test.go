package model_test

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
)

func stageChange(t *testing.T, mode spec.ChangeMode, defaults, change string, faults ...model.Fault) testRun {
	t.Helper()
	return newChainFleet(t, "defaults: {"+defaults+"}").executeRun(model.RunSpec{Change: parseChange(t, change), Mode: mode, Faults: faults})
}

func (r testRun) listStageSizes(service string, kind model.RecordKind) (sizes []int) {
	for _, activity := range r.listActivities(service, kind) {
		sizes = append(sizes, activity.HostCount)
	}
	return sizes
}

func TestStagedPushKeepsBudgetsAndFinishesByMidWindow(t *testing.T) {
	const change = "services: [web]\nset: {reload: restart}\nrollout: [{budget: 1, bake: 24h}, {budget: 25%, bake: 24h}]"
	run := stageChange(t, spec.ModeStaged, "", change)
	if sizes := run.listStageSizes("web", model.RecordConfigPush); !slices.Equal(sizes, []int{1, 3, 3, 3, 2}) {
		t.Errorf("the stages touched %v hosts", sizes)
	}
	expectBetween(t, "restarts under the new reload value", run.countHosts("web", model.RecordHostsReady), 12, 12)
	expectBetween(t, "first stage", run.getFirstTime("web", model.RecordConfigPush), 5*minute, 6*minute)
	if outcome := run.Rollout; outcome.Status != model.RolloutCompleted || spec.Duration(outcome.Time) > hour {
		t.Errorf("the rollout ended as %+v", outcome)
	}

	run = stageChange(t, spec.ModeReverted, "", change)
	if sizes := run.listStageSizes("web", model.RecordConfigRevert); !slices.Equal(sizes, []int{3, 3, 3, 3}) {
		t.Errorf("the reverse stages touched %v hosts", sizes)
	}
	if outcome := run.Rollout; outcome.Status != model.RolloutReverted || outcome.GateFailed {
		t.Errorf("the planned rollback ended as %+v", outcome)
	}
}

func TestHealthGateUsesOldPusherSettings(t *testing.T) {
	const change = "services: [web]\nset: {crash: always, pusher.max_error_rate: 1}"
	run := stageChange(t, spec.ModeStaged, noControllers, change)
	if outcome := run.Rollout; outcome.Status != model.RolloutReverted || !outcome.GateFailed || outcome.Service != onWeb[0] {
		t.Errorf("the rollout ended as %+v", outcome)
	}
	expectBetween(t, "hosts that got the change", run.countHosts("web", model.RecordConfigPush), 1, 1)
	expectBetween(t, "errors after the rollback", run.getErrorRate("web", 15*minute), 0, 0)
}

func TestStalledPusherDelaysStages(t *testing.T) {
	stall := model.Fault{Kind: spec.FaultControllerStall, Controller: spec.Pusher, Duration: 20 * minute}
	run := stageChange(t, spec.ModeStaged, "", "services: [web]\nset: {cpu_cost: 0.9}", stall)
	expectBetween(t, "first stage", run.getFirstTime("web", model.RecordConfigPush), 20*minute, 21*minute)
}

func TestStagedAutoscalerSettingStaysWithinBudget(t *testing.T) {
	const change = "services: [web]\nset: {autoscaler.min_hosts: 24}\nrollout: [{budget: 2, bake: 30m}, {budget: 100%, bake: 1m}]"
	run := stageChange(t, spec.ModeStaged, "", change)
	expectBetween(t, "hosts during the first stage", run.getHostCount("web", 25*minute), 14, 14)
	expectBetween(t, "hosts after the rollout", run.getHostCount("web", hour), 24, 24)
	expectBetween(t, "scale-downs", run.countHosts("web", model.RecordScaleDown), 0, 0)
	expectBetween(t, "hosts if deployed", stageChange(t, spec.ModeDeployed, "", change).getHostCount("web", 25*minute), 24, 24)
}

func TestDeployedAndPendingChangesActOnInitialHosts(t *testing.T) {
	fleet := newChainFleet(t, "")
	for settings, firstCrash := range map[string]spec.Duration{"crash: always": 0, "crash_after: 20m": 19 * minute} {
		change := parseChange(t, "services: [db]\nset: {"+settings+"}")
		pending := fleet.deriveFleet(snapshot.Mix{Pushes: []snapshot.Push{{Service: "db", Edit: change.GetEdit("db", "")}}})
		for _, run := range []testRun{fleet.executeRun(model.RunSpec{Change: change}), pending.injectFaults()} {
			expectBetween(t, settings+": first crash", run.getFirstTime("db", model.RecordHostsFailed), firstCrash, firstCrash+minute)
			expectBetween(t, settings+": crashes", run.countHosts("db", model.RecordHostsFailed), 12, 1000)
		}
	}
}

func TestRecordedLeakIsSpreadOverItsCycle(t *testing.T) {
	run := runChain(t, "crash_after: 1h")
	expectBetween(t, "crashes of 12 hosts in two hours", run.countHosts("db", model.RecordHostsFailed), 21, 27)
	expectBetween(t, "most crashes in one tick", slices.Max(run.listStageSizes("db", model.RecordHostsFailed)), 1, 2)
}
