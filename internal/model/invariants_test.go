package model_test

import (
	"flag"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func forEachRandomRun(t *testing.T, check func(t *testing.T, fleet testFleet, runSpec model.RunSpec)) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		fleet, runSpec := drawRun(t, seed)
		check(t, fleet, runSpec)
	})
}

func forEachSeed(t *testing.T, check func(t *testing.T, seed uint64)) {
	runCount := *randomRunCount
	if testing.Short() {
		runCount /= 4
	}
	for _, seed := range listSeeds(runCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			check(t, seed)
		})
	}
}

var randomRunCount = flag.Uint64("random-runs", 200, "count of random runs in each test of an invariant")

func expectEqualRuns(t *testing.T, expected, actual testRun) {
	t.Helper()
	for _, service := range actual.ListDifferences(expected.Result) {
		name := expected.Snapshot.Services[service].Name
		t.Fatalf("service %s differs:\n%s", name, describeDifference(expected.getReport(name), actual.getReport(name)))
	}
	if actual.Digest != expected.Digest || actual.Rollout != expected.Rollout || actual.eventCount != expected.eventCount {
		t.Fatalf("the run has the digest %v, %+v and %d events: expected %v, %+v and %d",
			actual.Digest, actual.Rollout, actual.eventCount, expected.Digest, expected.Rollout, expected.eventCount)
	}
}

// With 9 shards, every service is alone in its block.
func TestResultDoesNotDependOnShardCount(t *testing.T) {
	forEachRandomRun(t, func(t *testing.T, fleet testFleet, runSpec model.RunSpec) {
		expected := fleet.executeRun(runSpec)
		for _, shardCount := range []int{2, 9} {
			expectEqualRuns(t, expected, fleet.executeSimulation(fleet.newSimulation(runSpec, model.Options{ShardCount: shardCount})))
		}
	})
}

// A measured service computes its latency in every tick. Any other omits it while bounds show that it has no effect.
func TestOmittedLatenciesHaveNoEffect(t *testing.T) {
	forEachRandomRun(t, func(t *testing.T, fleet testFleet, runSpec model.RunSpec) {
		actual := fleet.executeRun(runSpec)
		runSpec.MeasureTicks = true
		if expected := fleet.executeRun(runSpec); actual.Digest != expected.Digest {
			t.Errorf("the digest is %v: expected %v, as with every latency", actual.Digest, expected.Digest)
		}
	})
}

// interceptedShard calls beforeStep, which may replace the shard, before each step.
type interceptedShard struct {
	sim.Shard
	beforeStep func(shard sim.Shard, step int) sim.Shard
}

func (s *interceptedShard) Step(step int, inputs []sim.Batch, output *sim.Output) error {
	s.Shard = s.beforeStep(s.Shard, step)
	return s.Shard.Step(step, inputs, output)
}

func TestSavedStateIsComplete(t *testing.T) {
	forEachRandomRun(t, func(t *testing.T, fleet testFleet, runSpec model.RunSpec) {
		simulation := fleet.newSimulation(runSpec, model.Options{ShardCount: 1 + runSpec.Replicate})
		newShard := simulation.NewShard
		simulation.NewShard = func(index int) (sim.Shard, error) {
			// The run moves in every step, alternately to a new shard and to one whose state is out of date.
			shards := make([]sim.Shard, 7)
			first, err := newShard(index)
			return &interceptedShard{first, func(current sim.Shard, step int) sim.Shard {
				next := &shards[step%len(shards)]
				if *next == nil || step%10 == 0 {
					*next, err = newShard(index)
					checkError(t, err)
				}
				checkError(t, (*next).Restore(current.Save(nil)))
				return *next
			}}, err
		}
		expectEqualRuns(t, fleet.executeRun(runSpec), fleet.executeSimulation(simulation))
	})
}

func TestRestoreRejectsTruncatedState(t *testing.T) {
	shard, err := newChainFleet(t, "").newSimulation(model.RunSpec{}, model.Options{}).NewShard(0)
	checkError(t, err)
	state := shard.Save(nil)
	for _, invalid := range [][]byte{nil, state[:len(state)/2], append(slices.Clone(state), 0)} {
		if shard.Restore(invalid) == nil {
			t.Errorf("Restore accepted %d bytes of a state that has %d", len(invalid), len(state))
		}
	}
}

// The masks that skip work must skip only work without an effect, and no column may hold a number on which the back
// ends of package vec differ.
func TestEvaluatingEveryLaneChangesNothing(t *testing.T) {
	forEachRandomRun(t, func(t *testing.T, fleet testFleet, runSpec model.RunSpec) {
		expectEqualRuns(t, fleet.executeRun(runSpec), fleet.executeExhaustively(runSpec))
	})
}

func (f testFleet) executeExhaustively(runSpec model.RunSpec) testRun {
	simulation := f.newSimulation(runSpec, model.Options{})
	shard, err := simulation.NewShard(0)
	simulation.NewShard = func(int) (sim.Shard, error) {
		return &interceptedShard{shard, func(shard sim.Shard, step int) sim.Shard {
			checkError(f.t, model.CheckSkippedCalls(shard))
			for _, block := range model.InvalidateLanes(shard) {
				if step%31 == 0 {
					expectNormalNumbers(f.t, "block", reflect.ValueOf(block))
				}
			}
			return shard
		}}, err
	}
	return f.executeSimulation(simulation)
}

func expectNormalNumbers(t testing.TB, name string, value reflect.Value) {
	switch value.Kind() {
	case reflect.Float32:
		number := value.Float()
		if isNormal := math.Abs(number) >= 0x1p-126 && !math.IsInf(number, 0); !isNormal && math.Float64bits(number) != 0 {
			t.Fatalf("%s holds %v", name, number)
		}
	case reflect.Pointer:
		expectNormalNumbers(t, name, value.Elem())
	case reflect.Struct:
		for field, element := range value.Fields() {
			expectNormalNumbers(t, field.Name, element)
		}
	case reflect.Array, reflect.Slice:
		for index := range value.Len() {
			expectNormalNumbers(t, name, value.Index(index))
		}
	}
}

func TestExtremeSettingsStayFinite(t *testing.T) {
	surge := model.Fault{Kind: spec.FaultTrafficSurge, Factor: 1000 * spec.One, At: 5 * minute, Duration: 30 * minute}
	trafficDrop := model.Fault{Kind: spec.FaultTrafficSurge, Factor: 1, At: 50 * minute}
	faults := append(slices.Repeat([]model.Fault{surge, trafficDrop}, 20), model.Fault{Kind: spec.FaultMassRestart, At: 10 * minute})
	const low = "cpu_cost: 0.001, call_factor: 0.001, concurrency: 100000, queue_limit: 0, request_timeout: 1ms, "
	const high = "cpu_cost: 1000, call_factor: 1000, concurrency: 1, queue_limit: 10000000, request_timeout: 720h, "
	const common = "max_retries: 100, retry_budget: 100, warmup_time: 720h, warmup_cpu_cost: 100, cold_call_factor: 100, reload_cpu_cost: 100"
	for recorded, changed := range map[string]string{low: high, high: low} {
		runSpec := model.RunSpec{Change: parseChange(t, "services: all\nset: {"+changed+common+"}"), Faults: faults}
		run := newChainFleet(t, "defaults: {"+recorded+common+"}").executeExhaustively(runSpec)
		expectBetween(t, "errors under the surge", run.getErrorRate("web", 20*minute), 0.9, 1)
	}
}

func describeDifference(expected, actual model.ServiceReport) (text string) {
	for index := range min(len(expected.Activities), len(actual.Activities)) {
		if !reflect.DeepEqual(expected.Activities[index], actual.Activities[index]) {
			text = fmt.Sprintf("%+v: expected\n%+v\n", actual.Activities[index], expected.Activities[index])
			break
		}
	}
	for index, span := range actual.Spans {
		if span != expected.Spans[index] {
			return text + fmt.Sprintf("span %d is %+v: expected %+v", index, span, expected.Spans[index])
		}
	}
	return text
}

// Repair acts on some hosts in the tick of their recovery, and the platform's limit leaves their reimages waiting.
func TestHostThatRecoversDuringRepairIsProbedAgain(t *testing.T) {
	fleet := newTestFleet(t, snapshottest.Fleet{
		Duration: time.Hour, ConfigYAML: "defaults: {autoscaler.enabled: false, repair.restarts_before_reimage: 0}",
		Services: []snapshottest.Service{{Name: "web", HostCount: 70, CPU: 0.2}},
	})
	runSpec := model.RunSpec{Faults: []model.Fault{{Kind: spec.FaultFalseHealth, At: 10 * minute, Duration: 10 * minute}}}
	expectEqualRuns(t, fleet.executeExhaustively(runSpec), fleet.executeRun(runSpec))
}
