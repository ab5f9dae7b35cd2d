package model_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// firstMachineSeed is the lowest seed whose fleet has shared machines.
const firstMachineSeed = 1 << 32

// listSeeds returns count seeds of fleets without machines, and a quarter as many of fleets with them.
func listSeeds(count uint64) (seeds []uint64) {
	for seed := range count {
		seeds = append(seeds, seed)
		if seed%4 == 0 {
			seeds = append(seeds, firstMachineSeed+seed/4)
		}
	}
	return seeds
}

var machineKeyValues = map[string][]string{
	"disruption_budget": {"0", "0.25", "0.5"}, "platform.launch_time": {"20m", "0s"}, "platform.drain_timeout": {"0s", "25m"},
	"node_autoscaler.enabled": {"false", "true"}, "node_autoscaler.min_utilization": {"1", "0.9", "0"}, "node_autoscaler.headroom": {"0.5", "0.05"},
	"node_autoscaler.scale_down_delay": {"1h", "0s"}, "node_autoscaler.max_removing": {"1", "0.5"}, "node_autoscaler.max_growth": {"1", "4"},
}

// newRandomFleet places the hosts on machines if seed is at least firstMachineSeed. Pools of 200 machines have rounded charges.
func newRandomFleet(t testing.TB, seed uint64, description snapshottest.Fleet) testFleet {
	if seed < firstMachineSeed {
		return newTestFleet(t, description)
	}
	random, hostCount, settings := rand.New(rand.NewPCG(seed, 4)), 0, ""
	for _, service := range description.Services {
		hostCount += service.HostCount
	}
	description.SparesPerZone, description.MachineCapacity = 0, pickOne(random, 0.5, 1, 2.5, 4, 4, 12, 12)
	description.MachinesPerZone = pickOne(random, 200, 1+int(float64(hostCount)/3/description.MachineCapacity*pickOne(random, 0.9, 1.1, 2)))
	for _, key := range spec.ListKeys() {
		if spec.IsMachineKey(key.Name) && random.IntN(2) == 0 {
			settings += key.Name + ": " + pickOne(random, machineKeyValues[key.Name]...) + ", "
		}
	}
	description.ConfigYAML = strings.Replace(description.ConfigYAML, "defaults: {", "defaults: {"+settings, 1)
	return newTestFleet(t, description)
}

// addMachineInputs adds faults on machines to a run, and may replace its change by one of a key for machines.
func addMachineInputs(t testing.TB, random *rand.Rand, runSpec *model.RunSpec) {
	for range random.IntN(3) {
		fault := pickOne(random,
			model.Fault{Kind: spec.FaultMaintenance, Rate: pickOne(random, spec.One/10, spec.One)},
			model.Fault{Kind: spec.FaultHostLoss, Racks: pickOne(random, nil, []string{"east-1-r0"})},
			model.Fault{Kind: spec.FaultControllerStall, Controller: spec.NodeAutoscaler})
		fault.At, fault.Duration = spec.Duration(random.IntN(20))*145*spec.Second, pickOne(random, 0, 4*minute, 40*minute)
		fault.Zones, fault.Fraction = pickOne(random, nil, []int{0}), pickOne(random, 0, spec.One/3)
		runSpec.Faults = append(runSpec.Faults, fault)
	}
	if key := pickOne(random, spec.ListKeys()...).Name; spec.IsMachineKey(key) {
		targets := "all"
		if !spec.IsPlatformKey(key) {
			targets = "[s0]"
		}
		runSpec.Change = parseChange(t, "services: "+targets+"\nset: {"+key+": "+pickOne(random, machineKeyValues[key]...)+"}")
	}
}
