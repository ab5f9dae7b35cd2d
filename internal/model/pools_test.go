package model_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestPoolCountersFollowFromMachinesAndPlacements(t *testing.T) {
	forEachRandomRun(t, func(t *testing.T, fleet testFleet, runSpec model.RunSpec) {
		if !fleet.Snapshot.HasMachines() {
			return
		}
		simulation := fleet.newSimulation(runSpec, model.Options{})
		shard, err := simulation.NewShard(0)
		simulation.NewShard = func(int) (sim.Shard, error) {
			return &interceptedShard{shard, func(shard sim.Shard, _ int) sim.Shard {
				checkError(t, model.CheckPools(shard))
				return shard
			}}, err
		}
		fleet.executeSimulation(simulation)
	})
}

// newPooledFleet returns 18 instances of web and 6 of db on 3 pools of machineCount machines for 4 instances.
func newPooledFleet(t *testing.T, machineCount int, defaults string) testFleet {
	return newTestFleet(t, snapshottest.Fleet{
		Duration: 4 * time.Hour, MachinesPerZone: machineCount, MachineCapacity: 4,
		Services:   []snapshottest.Service{{Name: "web", HostCount: 18, CPU: 0.5}, {Name: "db", HostCount: 6, CPU: 0.2}},
		ConfigYAML: "defaults: {platform.provision_time: 30s, autoscaler.max_hosts: 100, " + defaults + "}\nservices: {db: {autoscaler.enabled: false}}",
	})
}

func TestEveryMachineKeyHasAnEffect(t *testing.T) {
	surge := model.Fault{Kind: spec.FaultTrafficSurge, Factor: 4 * spec.One, At: 10 * minute, Duration: 20 * minute}
	faults := []model.Fault{surge, {Kind: spec.FaultMaintenance, Rate: spec.One / 2, At: 2 * hour}}
	fleet := newPooledFleet(t, 4, "node_autoscaler.min_utilization: 0.7, disruption_budget: 0.1, startup_time: 90s")
	computeDigest := func(setting string) sim.Digest {
		return fleet.executeRun(model.RunSpec{Change: parseChange(t, "services: all\nset: {"+setting+"}"), Faults: faults}).Digest
	}
	for _, key := range spec.ListKeys() {
		if spec.IsMachineKey(key.Name) && !slices.ContainsFunc(machineKeyValues[key.Name], func(value string) bool {
			return computeDigest(key.Name+": "+value) != computeDigest("cpu_cost: 1")
		}) {
			t.Errorf("no value of %s changes the trace", key.Name)
		}
	}
}

func TestPoolsLimitTheInstancesOfASurge(t *testing.T) {
	surge := model.Fault{Kind: spec.FaultTrafficSurge, Factor: 4 * spec.One, At: 10 * minute}
	// The 6 recorded machines hold 24 instances, of which db has 6.
	for defaults, expected := range map[string]float64{"node_autoscaler.enabled: false": 18, "node_autoscaler.max_growth: 1.5": 30, "node_autoscaler.max_growth: 2": 42} {
		expectBetween(t, "hosts with "+defaults, newPooledFleet(t, 2, defaults).injectFaults(surge).getHostCount("web", 3*hour), expected-0.5, expected)
	}
}

func TestDrainsKeepTheDisruptionBudget(t *testing.T) {
	maintenance := model.Fault{Kind: spec.FaultMaintenance, Rate: spec.One / 2, At: 10 * minute}
	for budget, expected := range map[string]int{"0.1": 5, "0.5": 3, "1, pod.min_available: 5": 5} {
		run := newPooledFleet(t, 4, "node_autoscaler.min_utilization: 0, disruption_budget: "+budget).executeRun(model.RunSpec{Faults: []model.Fault{maintenance}, MeasureTicks: true})
		lowest := slices.MinFunc(run.getReport("db").Ticks, func(a, b model.TickMetrics) int { return cmp.Compare(a.ReadyHosts, b.ReadyHosts) })
		expectBetween(t, "fewest ready hosts with the budget "+budget, lowest.ReadyHosts, expected, expected)
		expectBetween(t, "evictions", run.countHosts("db", model.RecordEviction), 6, 12)
		expectBetween(t, "blocked drains", run.countHosts("db", model.RecordDrainBlocked), 0, 0)
	}
}

func TestAnEmptyBudgetPreventsConsolidationAndDelaysMaintenance(t *testing.T) {
	const consolidation = "node_autoscaler.min_utilization: 0.9, disruption_budget: "
	expectBetween(t, "evictions within a budget", newPooledFleet(t, 6, consolidation+"0.5").injectFaults().countHosts("web", model.RecordConsolidation), 6, 40)
	protected := newPooledFleet(t, 6, consolidation+"0")
	expectBetween(t, "evictions without a budget", protected.injectFaults().countHosts("web", model.RecordConsolidation), 0, 0)
	run := protected.injectFaults(model.Fault{Kind: spec.FaultMaintenance, Rate: spec.One / 5, At: 10 * minute})
	if first := run.listActivities("web", model.RecordEviction)[0]; first.Reason != model.ReasonDrainTimeout || first.Time != sim.Time(70*minute)+model.TickLength {
		t.Errorf("the first eviction is %+v: expected one at platform.drain_timeout", first)
	}
}

func TestALostMachineTakesTheInstancesOfAllItsServices(t *testing.T) {
	run := newPooledFleet(t, 2, "repair.max_unhealthy: 1").injectFaults(model.Fault{Kind: spec.FaultHostLoss, Zones: []int{0}, Fraction: spec.One / 2, At: 10 * minute})
	expectBetween(t, "lost instances of web", run.countHosts("web", model.RecordFault), 3, 3)
	expectBetween(t, "lost instances of db", run.countHosts("db", model.RecordFault), 1, 1)
	expectBetween(t, "hosts of db after their replacement", run.getHostCount("db", hour), 6, 6)
}

var (
	spreadMachineCount = flag.Int("spread-machines", 1250, "machines of the fleet in TestMostNarrowRunsReachNoServiceThroughAPool")
	spreadChangeCount  = flag.Int("spread-changes", 8, "changes for each scenario of that test")
)

func TestMostNarrowRunsReachNoServiceThroughAPool(t *testing.T) {
	hostCount := *spreadMachineCount * 47 / 4
	source, err := generator.GenerateSnapshot(t.Context(), generator.Options{
		Profile: generator.ProfileBusy, HostCount: hostCount, MachineCount: *spreadMachineCount, ServiceCount: hostCount * 28 / 470, CallCount: hostCount * 56 / 47,
		Seed: 3, Interval: time.Minute, End: time.Date(2026, time.January, 5, 12, 0, 0, 0, time.UTC),
	})
	checkError(t, err)
	fleet, random, isolatedCount := prepareFleet(t, source), rand.New(rand.NewPCG(1, 1)), 0
	scenarios := [][]model.Fault{
		nil, {{Kind: spec.FaultHostLoss, Fraction: spec.One / 10, At: hour, Duration: 40 * minute}},
		{{Kind: spec.FaultTrafficSurge, Factor: spec.One * 3 / 2, At: 3 * hour, Duration: 30 * minute}},
		{{Kind: spec.FaultMaintenance, Rate: spec.One / 10, At: hour, Duration: 3 * hour}},
	}
	for _, faults := range scenarios {
		control, reachedCounts := fleet.recordRun(model.RunSpec{Faults: faults}, model.Options{}, nil), []int{}
		for range *spreadChangeCount {
			edit := pickOne(random, "cpu_cost: 1.01", "cpu_cost: 1.05", "cpu_cost: 1.2", "startup_time: 1.5")
			change := parseChange(t, fmt.Sprintf("services: [%s]\nmultiply: {%s}", pickOne(random, source.Services...).Name, edit))
			candidate := fleet.recordRun(model.RunSpec{Change: change, Faults: faults}, model.Options{}, nil)
			count := len(model.ListServicesReachedThroughPools(candidate, control))
			if reachedCounts = append(reachedCounts, count); count == 0 {
				isolatedCount++
			}
		}
		t.Logf("services reached under %d faults: %v", len(faults), reachedCounts)
	}
	runCount := len(scenarios) * *spreadChangeCount
	expectBetween(t, "runs that reach no service", isolatedCount, runCount*3/4, runCount)
}
