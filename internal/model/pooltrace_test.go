package model_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// expectEqualPoolsWithTrace reports whether the scoped run has used the trace until its end.
func (f testFleet) expectEqualPoolsWithTrace(runSpec model.RunSpec, boundary *model.Log, scope []int) (isReplayed bool) {
	f.t.Helper()
	var options model.Options
	if scope[0]%2 != 0 {
		options = model.Options{Controllers: controllers.NewSet(controller.RoleNodeAutoscaler), Caller: callerFunc(callStockController)}
	}
	expected, _, err := model.DescribeScopedPools(f.Prepared, runSpec, boundary, scope, options, false)
	checkError(f.t, err)
	actual, isReplayed, err := model.DescribeScopedPools(f.Prepared, runSpec, boundary, scope, options, true)
	checkError(f.t, err)
	if !bytes.Equal(actual, expected) {
		f.t.Errorf("scope %v in replicate %d differs with the trace; replayed until the end: %v", scope, runSpec.Replicate, isReplayed)
	}
	return isReplayed
}

func TestATraceOfThePoolsChangesNoScopedRun(t *testing.T) {
	var runCount, replayedCount atomic.Int64
	t.Cleanup(func() { expectBetween(t, "replayed runs", replayedCount.Load(), runCount.Load()/4, runCount.Load()-1) })
	forEachSeed(t, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 5))
		fleet := newRandomFleet(t, seed, drawFleet(random, 24, pickOne(random, 2, 8, 20)))
		if !fleet.Snapshot.HasMachines() {
			return
		}
		runSpec, serviceCount := drawRunSpec(t, random, fleet), len(fleet.Snapshot.Services)
		boundarySpec := runSpec
		boundarySpec.Change, boundarySpec.Faults = pickOne(random, runSpec.Change, nil), pickOne(random, runSpec.Faults, runSpec.Faults, nil)
		boundary := fleet.recordRun(boundarySpec, model.Options{}, nil)
		for range 6 {
			runSpec.Replicate = pickOne(random, boundarySpec.Replicate, 5)
			runCount.Add(1)
			if fleet.expectEqualPoolsWithTrace(runSpec, boundary, model.MergeServices(random.Perm(serviceCount)[:1+random.IntN(min(serviceCount, 3))])) {
				replayedCount.Add(1)
			}
		}
	})
}

func TestMostSmallScopesReplayTheTraceOfABusyFleet(t *testing.T) {
	const scopeCount = 16
	source, err := generator.GenerateSnapshot(t.Context(), generator.Options{
		Profile: generator.ProfileBusy, HostCount: 16000, MachineCount: 1360, ServiceCount: 950, CallCount: 9500,
		Seed: 3, Interval: time.Minute, End: time.Date(2026, time.January, 5, 12, 0, 0, 0, time.UTC),
	})
	checkError(t, err)
	fleet, random := prepareFleet(t, source), rand.New(rand.NewPCG(1, 1))
	for _, fault := range []model.Fault{
		{Kind: spec.FaultHostLoss, Zones: []int{0}, At: hour, Duration: 30 * minute},
		{Kind: spec.FaultTrafficSurge, Factor: spec.One * 3 / 2, At: 3 * hour, Duration: 30 * minute},
		{Kind: spec.FaultMaintenance, Rate: spec.One / 10, At: hour, Duration: 3 * hour},
	} {
		faults, replayedCount := []model.Fault{fault}, 0
		boundary := fleet.recordRun(model.RunSpec{Faults: faults}, model.Options{}, nil)
		for index := range scopeCount {
			runSpec := model.RunSpec{Faults: faults, Replicate: 4 + index, LoadJitter: true}
			if fleet.expectEqualPoolsWithTrace(runSpec, boundary, []int{random.IntN(len(source.Services))}) {
				replayedCount++
			}
		}
		expectBetween(t, "replayed runs under "+string(fault.Kind), replayedCount, scopeCount/3, scopeCount)
	}
}

// Without a node autoscaler, no machine changes. Only the decisions for the other service can then end a replay.
func TestAScopeThatTakesOtherCapacityEndsTheReplay(t *testing.T) {
	fleet := newTestFleet(t, snapshottest.Fleet{
		Duration: 2 * time.Hour, MachinesPerZone: 3, MachineCapacity: 4,
		Services:   []snapshottest.Service{{Name: "web", HostCount: 12, CPU: 0.5}, {Name: "db", HostCount: 12, CPU: 0.5}},
		ConfigYAML: "defaults: {autoscaler.min_hosts: 1, autoscaler.max_hosts: 100, node_autoscaler.enabled: false}",
	})
	for _, factor := range []spec.Ratio{spec.One * 3 / 2, 4 * spec.One} {
		faults := []model.Fault{{Kind: spec.FaultTrafficSurge, Factor: factor, Services: fleet.findServices("db"), At: hour, Duration: 30 * minute}}
		boundary := fleet.recordRun(model.RunSpec{Faults: faults}, model.Options{}, nil)
		for _, edit := range []string{"cpu_cost: 0.5", "cpu_cost: 2"} {
			runSpec := model.RunSpec{Faults: faults, Change: parseChange(t, "services: [web]\nset: {"+edit+"}"), Mode: spec.ModeDeployed}
			isReplayed := fleet.expectEqualPoolsWithTrace(runSpec, boundary, fleet.findServices("web"))
			if expected := factor < 2*spec.One && edit == "cpu_cost: 0.5"; isReplayed != expected {
				t.Errorf("%s under a surge of %v: replayed until the end: %v; expected %v", edit, factor, isReplayed, expected)
			}
		}
	}
}

// Each run differs little from its boundary in pools that are nearly full, so few comparisons can end its replay.
func TestATraceOfFullPoolsChangesNoScopedRun(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 7))
		description := snapshottest.Fleet{
			Duration: 90 * time.Minute, MachinesPerZone: 3, MachineCapacity: 4,
			ConfigYAML: fmt.Sprintf("defaults: {autoscaler.min_hosts: 1, autoscaler.max_hosts: 30, platform.request_timeout: %s, node_autoscaler.enabled: %v}",
				pickOne(random, "1m", "1h"), random.IntN(3) == 0),
		}
		var faults []model.Fault
		for service := range 3 {
			description.Services = append(description.Services, snapshottest.Service{Name: fmt.Sprint("s", service), HostCount: 9, CPU: 0.5})
			faults = append(faults, model.Fault{
				Kind: spec.FaultTrafficSurge, Factor: pickOne(random, spec.One*3/2, 2*spec.One), Services: []int{service},
				At: spec.Duration(1+random.IntN(40)) * minute, Duration: spec.Duration(1+random.IntN(40)) * minute,
			})
		}
		faults = append(faults, model.Fault{
			Kind: pickOne(random, spec.FaultHostLoss, spec.FaultMaintenance), Rate: spec.One / 3, Fraction: spec.One / 3, At: 20 * minute, Duration: 20 * minute,
		})
		fleet, faults := newTestFleet(t, description), faults[:3+random.IntN(2)]
		boundary := fleet.recordRun(model.RunSpec{Faults: faults}, model.Options{}, nil)
		for service := range 3 {
			edit := pickOne(random, "cpu_cost: 0.9", "cpu_cost: 1.1", "autoscaler.scale_down_window: 4m", "autoscaler.scale_down_window: 7m")
			change := parseChange(t, fmt.Sprintf("services: [s%d]\nset: {%s}", service, edit))
			fleet.expectEqualPoolsWithTrace(model.RunSpec{Faults: faults, Change: change, Mode: spec.ModeDeployed}, boundary, []int{service})
		}
	})
}

// checkTraceOfSmallMachines has one or two instances on a machine, so the scope alone decides whether a machine returns empty
// from a loss, and which instance is the first of a queue.
func checkTraceOfSmallMachines(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 9))
	capacity := 1 + random.IntN(2)
	description := snapshottest.Fleet{
		Duration: time.Hour, Zones: []string{"east-1", "east-2"}[:1+random.IntN(2)], MachineCapacity: float64(capacity),
		ConfigYAML: fmt.Sprintf("defaults: {autoscaler.min_hosts: 1, autoscaler.max_hosts: 12, platform.request_timeout: %s, node_autoscaler.enabled: false}",
			pickOne(random, "1m", "5m", "1h")),
	}
	description.MachinesPerZone = 12/capacity/len(description.Zones) + random.IntN(2)
	drawDuration := func() spec.Duration { return spec.Duration(1+random.IntN(20)) * minute }
	faults := []model.Fault{{Kind: spec.FaultHostLoss, Fraction: spec.One / 3, At: drawDuration(), Duration: drawDuration()}}
	for service := range 3 {
		description.Services = append(description.Services, snapshottest.Service{Name: fmt.Sprint("s", service), HostCount: 4, CPU: 0.5})
		faults = append(faults, model.Fault{Kind: spec.FaultTrafficSurge, Factor: spec.One * 3 / 2, Services: []int{service}, At: drawDuration(), Duration: drawDuration()})
	}
	fleet, faults := newTestFleet(t, description), faults[random.IntN(2):]
	boundary := fleet.recordRun(model.RunSpec{Faults: faults}, model.Options{}, nil)
	for service := range 3 {
		edit := pickOne(random, "cpu_cost: 0.8", "cpu_cost: 1.2", "repair.enabled: false", "repair.failure_threshold: 30", "autoscaler.enabled: false")
		change := parseChange(t, fmt.Sprintf("services: [s%d]\nset: {%s}", service, edit))
		fleet.expectEqualPoolsWithTrace(model.RunSpec{Faults: faults, Change: change, Mode: spec.ModeDeployed}, boundary, []int{service})
	}
}

func TestATraceOfSmallMachinesChangesNoScopedRun(t *testing.T) {
	forEachSeed(t, checkTraceOfSmallMachines)
}

// In this seed, the next operation of the trace is for the queue of another pool.
func TestAnOperationForAnotherQueueEndsTheReplay(t *testing.T) { checkTraceOfSmallMachines(t, 474) }
