package model_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// The expected values are those of kube-scheduler and Karpenter on KWOK's nodes. journal/shared-machines.md has the method.
func TestPoolFollowsKarpenter(t *testing.T) {
	description := snapshottest.Fleet{
		Zones: []string{"a"}, MachinesPerZone: 19, MachineCapacity: 15.9, Duration: 2 * time.Hour,
		ConfigYAML: "defaults: {autoscaler.enabled: false, platform.provision_time: 0s, platform.launch_time: 60s, node_autoscaler.min_utilization: 1}",
	}
	for index := range 12 {
		description.Services = append(description.Services, snapshottest.Service{Name: fmt.Sprintf("s%02d", index), HostCount: 24, CPU: 0.2})
	}
	source := snapshottest.New(t, description).Fleet
	for index := range source.Services {
		source.Services[index].Request = spec.One / 2 * spec.Ratio(1+index%3)
	}
	built, err := snapshot.New(source, nil)
	checkError(t, err)
	fleet := prepareFleet(t, built)
	surge := model.RunSpec{Faults: []model.Fault{{Kind: spec.FaultBadValue, Set: spec.Settings{"replicas": "36"}, At: minute, Duration: 4 * minute}}}
	var machineCounts []int
	fleet.executeWithProcesses(surge, func(call *sim.Call) error {
		var input controller.NodeAutoscalerInput
		checkError(t, wire.NodeAutoscaler.ParseInput(call.Request, &input))
		machineCounts = append(machineCounts, input.Observation.Total())
		return callStockController(call)
	}, controller.RoleNodeAutoscaler)
	pendingCount, pendingTime := 0, sim.Time(0)
	pendingSince := map[[2]int64]sim.Time{}
	run := fleet.executeRun(surge)
	for _, m := range run.messages {
		instance := [2]int64{int64(m.Service), m.Values[1]}
		if since, isPending := pendingSince[instance]; m.Name == "grant" && isPending && since < sim.Time(5*minute) {
			pendingCount, pendingTime = pendingCount+1, pendingTime+m.Time-since
			delete(pendingSince, instance)
		} else if m.Name == "pending" {
			pendingSince[instance] = m.Time
		}
	}
	expectBetween(t, "pending instances", pendingCount, 133-2, 133+2)
	expectBetween(t, "pending instance-seconds", pendingTime/1000, 8306*9/10, 8306*11/10)
	evictionCount := 0
	for _, service := range description.Services {
		evictionCount += run.countHosts(service.Name, model.RecordConsolidation)
	}
	expectBetween(t, "evictions of the consolidation", evictionCount, 44*9/10, 44*11/10)
	if actual, expected := slices.Compact(machineCounts), []int{19, 28, 25, 22, 19}; !slices.Equal(actual, expected) {
		t.Errorf("the pool has %v machines: expected %v", actual, expected)
	}
}
