package model_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/sim/sequential"
)

func (f testFleet) executeScoped(runSpec model.RunSpec, boundary *model.Log, scope []int) *model.Log {
	f.t.Helper()
	log, _, err := model.ExecuteScoped(f.Prepared, runSpec, boundary, scope, model.DifferentialOptions{})
	checkError(f.t, err)
	return log
}

// buildLog returns the log of a full run whose messages are in its records.
func (f testFleet) buildLog(runSpec model.RunSpec, shardCount int) *model.Log {
	f.t.Helper()
	outcome, err := sequential.Execute(f.newSimulation(runSpec, model.Options{ShardCount: shardCount, RecordsMessages: true}), nil)
	checkError(f.t, err)
	_, log, err := model.BuildLog(f.Prepared, runSpec, outcome.EventCount, shardCount, func(shard int) ([]byte, error) { return outcome.Records[shard], nil }, nil)
	checkError(f.t, err)
	return log
}

func TestAScopedRunOnItsOwnLogEqualsTheFullRun(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 2))
		fleet := newRandomFleet(t, seed, drawFleet(random, 24, pickOne(random, 2, 8, 20)))
		runSpec, serviceCount := drawRunSpec(t, random, fleet), len(fleet.Snapshot.Services)
		expected := fleet.executeSimulation(fleet.newSimulation(runSpec, model.Options{}))
		scope := model.MergeServices(random.Perm(serviceCount)[:1+random.IntN(serviceCount)])
		stale := model.MarkPlatformStale(fleet.recordRun(runSpec, model.Options{}, nil))
		for _, boundary := range []*model.Log{fleet.recordRun(runSpec, model.Options{}, nil), fleet.buildLog(runSpec, 1+random.IntN(3)), stale} {
			log := fleet.executeScoped(runSpec, boundary, scope)
			expectEqualRuns(t, expected, testRun{testFleet: fleet, Result: log.GetResult(), eventCount: log.CountEvents()})
			if comparison := fleet.CompareLogs(log, boundary); comparison.AffectsPlatform(scope) || !slices.Equal(comparison.ListCauses(scope), scope) {
				t.Error("equal runs differ materially")
			}
		}
	})
}

func TestLoggedRepliesEqualThoseOfAnExecutedPlatform(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 4))
		fleet := newRandomFleet(t, seed, drawFleet(random, 24, pickOne(random, 2, 8, 20)))
		runSpec, serviceCount := drawRunSpec(t, random, fleet), len(fleet.Snapshot.Services)
		runSpec.Mode = ""
		control := runSpec
		control.Change = nil
		boundary, scope := fleet.recordRun(control, model.Options{}, nil), model.MergeServices(random.Perm(serviceCount)[:1+random.IntN(serviceCount)])
		execute := func(boundary *model.Log) testRun {
			log := fleet.executeScoped(runSpec, boundary, scope)
			return testRun{testFleet: fleet, Result: log.GetResult(), eventCount: log.CountEvents()}
		}
		actual := execute(boundary)
		expectEqualRuns(t, execute(model.MarkPlatformStale(boundary)), actual)
	})
}

func TestAScopeOfAllServicesReadsNothingOfItsBoundary(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 3))
		fleet := newRandomFleet(t, seed, drawFleet(random, 24, pickOne(random, 2, 8, 20)))
		boundary, runSpec := fleet.recordRun(drawRunSpec(t, random, fleet), model.Options{}, nil), drawRunSpec(t, random, fleet)
		var options model.DifferentialOptions
		if seed%2 == 0 {
			options.Controllers = controllers.NewSet(controller.RoleRepair, controller.RolePusher, controller.RoleAutoscaler)
			options.Caller = callerFunc(callStockController)
		}
		log, _, err := model.ExecuteScoped(fleet.Prepared, runSpec, boundary, model.MergeServices(random.Perm(len(fleet.Snapshot.Services))), options)
		checkError(t, err)
		expectEqualRuns(t, fleet.executeSimulation(fleet.newSimulation(runSpec, model.Options{})), testRun{testFleet: fleet, Result: log.GetResult(), eventCount: log.CountEvents()})
	})
}

func TestOnlyAMaterialDifferenceAffectsANeighbor(t *testing.T) {
	fleet := newChainFleet(t, "")
	api, boundary := fleet.findServices("api"), fleet.recordRun(model.RunSpec{}, model.Options{}, nil)
	for edit, expected := range map[string][]string{
		"cpu_cost: 1.02": nil, "repair.max_backoff: 1h": nil, "call_factor: 2": {"db"}, "max_retries: 7": {"db"}, "crash: always": {"db", "registry", "web"},
	} {
		candidate := fleet.executeScoped(model.RunSpec{Change: parseChange(t, "services: [api]\nset: {"+edit+"}"), Mode: spec.ModeDeployed}, boundary, api)
		actual := model.MergeServices(fleet.CompareLogs(candidate, boundary).ListAffected(api[0]))
		if !slices.Equal(actual, model.MergeServices(fleet.findServices(expected...))) {
			t.Errorf("{%s} affects the services %v: expected %v", edit, actual, expected)
		}
	}
}

func TestASlightlyLongerOutageIsMaterialOnlyAtTheEndOfARun(t *testing.T) {
	fleet := newChainFleet(t, "")
	window := fleet.Snapshot.Duration()
	for start, expectedCount := range map[spec.Duration]int{minute: 0, window - 20*minute: 1} {
		recordOutage := func(duration spec.Duration) *model.Log {
			return fleet.recordRun(model.RunSpec{Faults: []model.Fault{{Kind: spec.FaultErrors, Services: onAPI, Rate: spec.One, At: start, Duration: duration}}}, model.Options{}, nil)
		}
		affected := fleet.CompareLogs(recordOutage(11*minute), recordOutage(10*minute)).ListAffected(onAPI[0])
		expectBetween(t, "affected callers", len(slices.DeleteFunc(affected, func(service int) bool { return service != onWeb[0] })), expectedCount, expectedCount)
	}
}

func TestScopedRunsShareAWiringOnlyWithEqualRetryPolicies(t *testing.T) {
	fleet := newChainFleet(t, "")
	scope, countWirings := fleet.findServices("api"), model.RetainPacking(fleet.Prepared, fleet.findServices("api"))
	for _, step := range []struct {
		change              string
		expectedWiringCount int
	}{
		{"services: [api]\nset: {cpu_cost: 3}", 1},
		{"services: [api]\nset: {cpu_cost: 4}", 1},
		{"services: [api]\nset: {cpu_cost: 4, call_factor: 3}", 2},
		{"services: [api, web]\nset: {cpu_cost: 4, max_retries: 7, retry_budget: 3}", 3},
		{"services: [web]\nset: {call_factor: 3, request_timeout: 50ms}", 4},
		{"services: [api]\nset: {cpu_cost: 5}", 4},
	} {
		runSpec := model.RunSpec{Change: parseChange(t, step.change), Mode: spec.ModeDeployed}
		boundary := fleet.recordRun(runSpec, model.Options{}, nil)
		if actual := fleet.executeScoped(runSpec, boundary, scope).GetResult().Digest; actual != boundary.GetResult().Digest {
			t.Errorf("%q: the scoped run differs from the full run", step.change)
		}
		if count := countWirings(); count != step.expectedWiringCount {
			t.Errorf("%q: %d wirings; expected %d", step.change, count, step.expectedWiringCount)
		}
	}
}
