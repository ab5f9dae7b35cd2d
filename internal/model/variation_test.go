package model_test

import (
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestExtraCPUScalesEveryConfigOfARun(t *testing.T) {
	fleet := newTestFleet(t, snapshottest.Fleet{
		Services:   []snapshottest.Service{{Name: "bad", HostCount: 2, CPU: 0.4}, {Name: "changed", HostCount: 2, CPU: 0.4}, {Name: "other", HostCount: 2, CPU: 0.4}},
		ConfigYAML: "defaults: {autoscaler.enabled: false}",
	})
	run := fleet.executeRun(model.RunSpec{
		Change:   parseChange(t, "services: [changed]\nset: {cpu_cost: 2}"),
		Faults:   []model.Fault{{Kind: spec.FaultBadValue, Services: fleet.findServices("bad"), Set: spec.Settings{"cpu_cost": "0.5"}}},
		ExtraCPU: spec.One / 10, MeasureUtilization: true,
	})
	for service, expected := range map[string]float64{"bad": 0.22, "changed": 0.88, "other": 0.44} {
		expectBetween(t, "utilization of "+service, run.getSpan(service, hour).Utilization.Float64(), expected-0.002, expected+0.002)
	}
}

func TestPushDelayPostponesTheWholeRollout(t *testing.T) {
	fleet := newChainFleet(t, "")
	runSpec := model.RunSpec{Change: parseChange(t, "services: [web]\nset: {max_retries: 1}"), Mode: spec.ModeStaged}
	end := spec.Duration(fleet.executeRun(runSpec).getRollout().Time)
	runSpec.PushDelay = 20 * minute
	delayed := fleet.executeRun(runSpec)
	expectBetween(t, "first stage", delayed.getFirstTime("web", model.RecordConfigPush), 25*minute, 26*minute)
	expectBetween(t, "delay of the end", spec.Duration(delayed.getRollout().Time)-end, 20*minute, 20*minute)
}
