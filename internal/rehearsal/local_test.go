package rehearsal

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal/causes"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

func withPartitions(count int) engine.Options {
	return engine.Options{Settings: engine.Settings{Partitions: count}}
}

func evaluateScenario(ctx context.Context, fleet *Fleet, change *spec.Change, source *spec.Scenario, executor Executor) (verdict.Verdict, verdict.Stats, error) {
	outcome, err := executor.Evaluate(ctx, fleet, change, source)
	return outcome.Verdict, outcome.Stats, err
}

func generateFleet(t testsupport.Failer, serviceCount int, seed uint64) (*Fleet, map[string]string) {
	t.Helper()
	return prepareFleet(t, generator.Options{HostCount: serviceCount * 40 / 3, ServiceCount: serviceCount, CallCount: 4 * serviceCount, Seed: seed})
}

func prepareFleet(t testsupport.Failer, options generator.Options) (*Fleet, map[string]string) {
	t.Helper()
	options.End = time.Unix(1_767_600_000, 0)
	generated, err := generator.Generate(context.Background(), options)
	testsupport.RequireNoError(t, err)
	source, err := snapshot.New(generated.Fleet, nil)
	testsupport.RequireNoError(t, err)
	fleet, err := NewFleet(source)
	testsupport.RequireNoError(t, err)
	return fleet, generated.Files
}

func TestSampleChangesGetTheirVerdictsUnderTheBuiltInScenarios(t *testing.T) {
	fleet, files := generateFleet(t, 30, 1)
	for name, isHarmful := range map[string]bool{"safe": false, "fleet-wide": false, "memory-leak": true, "slow-start": true} {
		change, err := spec.ParseChange(name, []byte(files["changes/"+name+".yaml"]))
		testsupport.RequireNoError(t, err)
		reportedCount := 0
		outcomes, err := Executor{}.Rehearse(t.Context(), fleet, &change, scenario.ListBuiltIn(), func(Outcome) { reportedCount++ })
		testsupport.RequireNoError(t, err)
		isBlocked := slices.ContainsFunc(outcomes, func(outcome Outcome) bool { return outcome.Verdict.Result != verdict.Pass })
		if isBlocked != isHarmful || reportedCount != 50 {
			t.Errorf("%s: blocked is %t after %d verdicts, expected %t after 50", name, isBlocked, reportedCount, isHarmful)
		}
	}
}

func TestSlowStartShowsTheCycleThroughAllControllers(t *testing.T) {
	fleet, files := generateFleet(t, 30, 1)
	change, err := spec.ParseChange("slow-start", []byte(files["changes/slow-start.yaml"]))
	testsupport.RequireNoError(t, err)
	scenarios, err := spec.SelectScenarios(scenario.ListBuiltIn(), []string{"changed-restart"})
	testsupport.RequireNoError(t, err)
	result, _, err := evaluateScenario(t.Context(), fleet, &change, &scenarios[0], Executor{})
	testsupport.RequireNoError(t, err)
	expected := []string{"repair.restart", "autoscaler.scale_up", "pusher.push"}
	if len(result.Interactions) == 0 || !slices.Equal(result.Interactions[0].Chain, expected) || !result.Interactions[0].Cyclic {
		t.Fatalf("interactions are %+v, expected first the cycle %v", result.Interactions, expected)
	}

	request, err := fleet.PlanCandidate(&change, &scenarios[0])
	testsupport.RequireNoError(t, err)
	run, err := Executor{}.ExecuteRun(t.Context(), fleet, request.RunSpec)
	testsupport.RequireNoError(t, err)
	var services []int
	for index := range fleet.Snapshot.Services {
		services = append(services, index)
	}
	steps := causes.NewGraph(fleet.Prepared, run, &change).TraceChain(causes.ParseChain(expected), services, 6)
	if run.Digest.String() != result.TraceDigest || len(steps) <= len(expected) {
		t.Fatalf("planned run has digest %s and timeline %+v, expected %s and more than one round", run.Digest, steps, result.TraceDigest)
	}
	for index, step := range steps {
		expectedKind := expected[(6-len(steps)+index)%3]
		if step.Kind.String() != expectedKind || index > 0 && step.Activity.Time < steps[index-1].Activity.Time {
			t.Errorf("step %d is %+v, expected %s no earlier than its cause", index, step, expectedKind)
		}
	}
}

var randomEdits = []string{
	"multiply: {cpu_cost: 1.02}", "multiply: {cpu_cost: 0.9}", "multiply: {cpu_cost: 1.8}", "set: {startup_time: 240s}",
	"set: {crash_after: 50m}", "set: {crash: on_boot}", "set: {reload: restart}", "set: {request_timeout: 100ms, retry_budget: 3}",
	"set: {autoscaler.min_hosts: 40}", "set: {autoscaler.target_cpu: 0.9}", "set: {repair.failure_threshold: 1, health_check: deep}",
	"set: {banner_text: hello}", "set: {cold_call_factor: 8, load_shedding: false}, rollout: [{budget: 50%}]",
}

func drawChange(t *rapid.T, fleet *Fleet) *spec.Change {
	services := "all"
	if names := rapid.SliceOfN(rapid.SampledFrom(fleet.Snapshot.ServiceNames()), 0, 3).Draw(t, "services"); len(names) > 0 {
		services = "[" + strings.Join(names, ", ") + "]"
	}
	change, err := spec.ParseChange("change", fmt.Appendf(nil, "{services: %s, %s}", services, rapid.SampledFrom(randomEdits).Draw(t, "edit")))
	testsupport.RequireNoError(t, err)
	return &change
}

// Several changes share one cache, which is sometimes too small to keep a control or its base.
func TestVerdictsDoNotDependOnReuseOrEngine(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fleet, _ := generateFleet(t, rapid.IntRange(10, 24).Draw(t, "serviceCount"), rapid.Uint64().Draw(t, "seed"))
		cache := NewControlCache(rapid.SampledFrom([]int64{1 << 30, 1 << 17, 0}).Draw(t, "cacheBytes"))
		source := rapid.SampledFrom(scenario.ListBuiltIn()).Draw(t, "scenario")
		source.Mode = rapid.SampledFrom([]spec.ChangeMode{source.Mode, spec.ModeStaged, spec.ModeReverted}).Draw(t, "mode")
		for _, options := range []Executor{{Cache: cache}, {Cache: cache}, {Cache: cache, Options: withPartitions(rapid.IntRange(1, 3).Draw(t, "partitions"))}} {
			assertVerdictEqualsFullRuns(t, fleet, drawChange(t, fleet), &source, options)
		}
	})
}

// A zone matches the log once, stays idle while state comparisons are suspended, and differs afterwards.
func TestIdleZoneDoesNotRejoinAChangedControl(t *testing.T) {
	fleet, _ := generateFleet(t, 14, 0x44c05573e6f)
	change, err := spec.ParseChange("change", []byte("{services: [review-api, mobile-api, billing-worker], set: {cold_call_factor: 8, load_shedding: false}}"))
	testsupport.RequireNoError(t, err)
	scenarios, err := spec.SelectScenarios(scenario.ListBuiltIn(), []string{"bad-value-1"})
	testsupport.RequireNoError(t, err)
	assertVerdictEqualsFullRuns(t, fleet, &change, &scenarios[0], Executor{Cache: NewControlCache(0)})
}

func assertVerdictEqualsFullRuns(t rapid.TB, fleet *Fleet, change *spec.Change, source *spec.Scenario, options Executor) {
	t.Helper()
	expected, _, err := evaluateScenario(context.Background(), fleet, change, source, ReferenceExecutor)
	testsupport.RequireNoError(t, err)
	actual, _, err := evaluateScenario(context.Background(), fleet, change, source, options)
	testsupport.RequireNoError(t, err)
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("verdict with %+v is\n%+v, expected\n%+v", options, actual, expected)
	}
}
