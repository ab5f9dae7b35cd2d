package verdict_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// isStoppedByEarlierSteps reports whether the change fails, or needs an approval because its baseline is outdated.
func (r rehearsalResult) isStoppedByEarlierSteps() bool {
	return len(r.failed) > 0 || slices.ContainsFunc(r.Unverified, func(key verdict.UnverifiedKey) bool { return strings.Contains(key.Reason, "baseline") })
}

func TestOutdatedBaselineOfOneKeyHidesNoStepsOfOthers(t *testing.T) {
	const autoscaled = "services: {db: {autoscaler.enabled: true, autoscaler.min_hosts: 12, autoscaler.max_hosts: 12}}"
	for name, test := range map[string]struct{ config, key, baseline, value, step string }{
		"outgrown size":              {"", "replicas", "6", "12", "cpu_cost: 1.16"},
		"outgrown size, another key": {"", "replicas", "6", "12", "load_weight: 1.01"},
		"outgrown memory limit":      {"", "memory_limit", "0.5", "1", "cpu_cost: 1.16"},
		"contradicted limit":         {autoscaled, "autoscaler.min_hosts", "14", "12", "cpu_cost: 1.16"},
	} {
		fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.65, PeakMemory: 0.8}, "keys: {load_weight: {effects: {cpu_cost: value}}}\n"+test.config)
		earlier := newPush("db", test.key, test.value)
		earlier.AppliedUnixMilli, earlier.Baseline.Set = 1, spec.Settings{test.key: spec.Value(test.baseline)}
		pushed := deriveFleet(fleet, snapshot.Mix{Pushes: []snapshot.Push{earlier, newPush("db", "cpu_cost", "1.15")}})
		result := rehearseChange(t, pushed, parseChange(pushed, "services: [db], set: {"+test.step+"}"), "surge-fleet")
		testsupport.AssertEqual(t, "failure or approval with "+name, result.isStoppedByEarlierSteps(), true)
		result = rehearseChange(t, pushed, parseChange(pushed, "services: [db], set: {cpu_cost: 1.14}"), "surge-fleet")
		testsupport.AssertEqual(t, "failure or approval of an improvement with "+name, result.isStoppedByEarlierSteps(), false)
	}
}

func TestStepsOfDifferentKeysAddUpBehindAnOutgrownMemoryLimit(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 120, CPU: 0.65, PeakMemory: 0.8}, "")
	isBlocked := func(baselineLimit spec.Value) bool {
		earlier := newPush("db", "memory_limit", "1")
		earlier.AppliedUnixMilli, earlier.Baseline.Set = 1, spec.Settings{"memory_limit": baselineLimit}
		pushed := deriveFleet(fleet, snapshot.Mix{Pushes: []snapshot.Push{earlier, newPush("db", "cpu_cost", "1.15")}})
		return rehearseChange(t, pushed, parseChange(pushed, "services: [db], set: {replicas: 119}"), "surge-fleet").isStoppedByEarlierSteps()
	}
	if !isBlocked("1") {
		t.Fatal("the step passes without an outgrown limit")
	}
	testsupport.AssertEqual(t, "failure or approval with an outgrown limit", isBlocked("0.5"), true)
}

func TestOnlyOutgrownKeysLeaveTheBaseline(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 120, CPU: 0.65, PeakMemory: 0.8},
		"keys: {first_weight: {effects: {cpu_cost: value}}, second_weight: {effects: {cpu_cost: value}}}")
	for _, test := range []struct {
		baseline  spec.Settings
		isBlocked bool
	}{
		{spec.Settings{"first_weight": "3"}, true},
		{spec.Settings{"first_weight": "3", "memory_cost": "2", "memory_limit": "0.5"}, true},
		{spec.Settings{"memory_cost": "1.2", "memory_limit": "0.85"}, true},
		{spec.Settings{"first_weight": "1.3"}, false}, // This saving pays for the later steps.
	} {
		earlier := snapshot.Push{Service: "db", AppliedUnixMilli: 1, Edit: spec.Edit{Set: spec.Settings{}}, Baseline: spec.Edit{Set: test.baseline}}
		for key := range test.baseline {
			earlier.Set[key] = "1"
		}
		pushed := derivePushes(fleet, earlier, newPush("db", "cpu_cost", "1.15"))
		for step, isBlocked := range map[string]bool{"replicas: 119": test.isBlocked, "replicas: 121": false, "cpu_cost: 1.14": false, "drain_time: 4m": false} {
			result := rehearseChange(t, pushed, parseChange(pushed, "services: [db], set: {"+step+"}"), "no-fault", "surge-fleet")
			testsupport.AssertEqual(t, fmt.Sprint("failure or approval of ", step, " with the baseline ", test.baseline), result.isStoppedByEarlierSteps(), isBlocked)
		}
	}
}

func TestAFixReplacesAnOutgrownBaseline(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 120, CPU: 0.65, PeakMemory: 0.8}, "")
	fix := newPush("db", "memory_limit", "1")
	fix.AppliedUnixMilli, fix.Baseline.Set, fix.LatestFix = 1, spec.Settings{"memory_limit": "0.5"}, []snapshot.Push{{Edit: fix.Edit}}
	for earlierCost, isBlocked := range map[string]bool{"1": false, "1.002": false, "1.15": true} {
		pushed := derivePushes(fleet, fix, newPush("db", "cpu_cost", earlierCost))
		result := rehearseChange(t, pushed, parseChange(pushed, "services: [db], set: {replicas: 119}"), "surge-fleet")
		testsupport.AssertEqual(t, "failure after the cost "+earlierCost, len(result.failed) > 0, isBlocked)
		testsupport.AssertEqual(t, "failure or approval after the cost "+earlierCost, result.isStoppedByEarlierSteps(), isBlocked)
	}
}
