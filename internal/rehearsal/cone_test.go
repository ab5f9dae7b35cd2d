package rehearsal

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// newConeFleet returns a fleet in which web calls api, api calls db, 100 services call hub, and batch has no calls.
func newConeFleet(t *testing.T, config string) *Fleet {
	t.Helper()
	description := snapshottest.Fleet{
		Calls:         []snapshottest.Call{{Caller: "web", Callee: "api", Share: 0.9}, {Caller: "api", Callee: "db", Share: 0.9}},
		SparesPerZone: 8, ConfigYAML: config,
	}
	for _, name := range []string{"web", "api", "db", "hub", "batch"} {
		description.Services = append(description.Services, snapshottest.Service{Name: name, HostCount: 12, CPU: 0.5})
	}
	for index := range 100 {
		name := fmt.Sprintf("caller-%d", index)
		description.Services = append(description.Services, snapshottest.Service{Name: name, HostCount: 2, CPU: 0.2})
		description.Calls = append(description.Calls, snapshottest.Call{Caller: name, Callee: "hub", Share: 0.009})
	}
	return testsupport.RequireValue(NewFleet(snapshottest.New(t, description)))
}

// listViolatedServices returns the names of the services with a score above 1.
func listViolatedServices(fleet *Fleet, pair *verdict.PairResult) (names []string) {
	for _, m := range pair.Measurements {
		if m.ComputeScore() > spec.One {
			names = append(names, fleet.Snapshot.Services[m.Service].Name)
		}
	}
	return slices.Compact(names)
}

func TestAConeOfTheTargetsFindsTheHarmOfAnExactPair(t *testing.T) {
	const batchSurge = "faults: [{kind: traffic_surge, services: [batch], factor: 3, at: 2h, duration: 2h}]"
	for _, test := range []struct {
		name, config, change, scenario, victim string
		coneSize                               int
	}{
		{name: "none", change: "services: [db], multiply: {cpu_cost: 1.02}", coneSize: 1},
		{name: "a distant caller", config: "defaults: {repair.enabled: false, autoscaler.enabled: false}", change: "services: [db], set: {crash: always}", victim: "web", coneSize: 3},
		{
			name: "a distant callee", config: "defaults: {autoscaler.enabled: false}\nservices: {db: {replicas: 8}}",
			change: "services: [web], set: {call_factor: 1.7}", victim: "db", coneSize: 3,
		},
		{name: "too many callers", change: "services: [hub], set: {crash: always}", victim: "caller-7"},
		{name: "the spares", change: "services: [web], set: {autoscaler.min_hosts: 36, autoscaler.max_hosts: 36}", scenario: batchSurge, victim: "batch"},
		{name: "an idle push queue", change: "services: [hub], set: {autoscaler.min_hosts: 13}", coneSize: 1},
		{name: "the push queue", config: "defaults: {platform.push_rate: 1}", change: "services: [hub], set: {autoscaler.min_hosts: 13}"},
	} {
		fleet := newConeFleet(t, test.config)
		change, source := parseInput(t, test.change, test.scenario)
		run := testsupport.RequireValue(fleet.PlanCandidate(change, source)).RunSpec
		exact, _, err := Executor{}.ExecutePair(t.Context(), fleet, run)
		testsupport.RequireNoError(t, err)
		target, _ := fleet.Snapshot.FindService(change.Services.Names[0])
		run.Cone = &model.Cone{Services: []int{target}, Faults: run.Faults}
		cone, _, err := Executor{}.ExecutePair(t.Context(), fleet, run)
		testsupport.RequireNoError(t, err)
		if testsupport.AssertEqual(t, "oversized cone for harm through "+test.name, cone.IsOversizedCone(), test.coneSize == 0); cone.IsOversizedCone() {
			cone = exact
		}
		testsupport.AssertEqual(t, "size of the cone for harm through "+test.name, cone.ConeSize, test.coneSize)
		testsupport.AssertEqual(t, "victims of harm through "+test.name, listViolatedServices(fleet, cone), listViolatedServices(fleet, exact))
		if test.victim != "" && !slices.Contains(listViolatedServices(fleet, cone), test.victim) {
			t.Errorf("harm through %s does not reach %s", test.name, test.victim)
		}
	}
}

// The change passes if the rule gets the oversized cones instead of their exact pairs.
func TestAVerdictWithOversizedConesHasTheHarmOfExactPairs(t *testing.T) {
	fleet := newConeFleet(t, "defaults: {autoscaler.enabled: false}")
	change, source := parseInput(t, "services: [hub], multiply: {cpu_cost: 1.25}", "faults: [{kind: traffic_surge, factor: 1.6, at: 2h, duration: 1h}]")
	expected := evaluateExactly(t, fleet, change, source)
	testsupport.AssertEqual(t, "result of exact pairs", expected.Result, verdict.Fail)
	for _, executor := range []Executor{{Cache: NewControlCache(1 << 30)}, (&fakeCluster{}).newExecutor(t, fleet)} {
		actual := testsupport.RequireValue(executor.Evaluate(t.Context(), fleet, change, source)).Verdict
		testsupport.AssertEqual(t, "result", actual.Result, expected.Result)
		testsupport.AssertEqual(t, "count of violations", actual.ViolationCount, expected.ViolationCount)
	}
}

func TestAWidePairWhoseControlSpreadsNamesItsFullRuns(t *testing.T) {
	fleet := newConeFleet(t, "")
	change, source := parseInput(t, "services: all, multiply: {cpu_cost: 1.01}", "faults: [{kind: errors, services: [hub], rate: 0.5, at: 1h, duration: 5m}]")
	run := testsupport.RequireValue(fleet.PlanCandidate(change, source)).RunSpec
	_, _, err := Executor{Cache: NewControlCache(1 << 30), StopsOnSpread: true}.ExecutePair(t.Context(), fleet, run)
	if spread, hasSpread := errors.AsType[*SpreadError](err); !hasSpread || spread.FullRuns != (FullRuns{Control: true, Candidate: true}) {
		t.Errorf("the error is %#v; expected a SpreadError with both full runs", err)
	}
}

// evaluateExactly returns the verdict that the rule gives if every pair is exact.
func evaluateExactly(t *testing.T, fleet *Fleet, change *spec.Change, source *spec.Scenario) *verdict.Verdict {
	t.Helper()
	rule, executor := testsupport.RequireValue(verdict.NewEvaluation(fleet.Prepared, fleet.resolver, change, source)), Executor{Cache: NewControlCache(1 << 30)}
	for step := rule.Next(); ; step = rule.Next() {
		if step.Verdict != nil {
			return step.Verdict
		}
		for _, request := range step.Needed {
			request.Run.Cone = nil
			pair, _, err := executor.ExecutePair(t.Context(), fleet, request.Run)
			testsupport.RequireNoError(t, err)
			rule.Add(request, pair)
		}
	}
}

func TestConesGiveTheResultOfExactPairsOnAnyExecutor(t *testing.T) {
	const (
		dbHostLoss = "faults: [{kind: host_loss, services: [db], fraction: 0.25, at: 1h, duration: 30m}]"
		surge      = "faults: [{kind: traffic_surge, services: [web], factor: 1.7, at: 1h, duration: 1h}]"
	)
	recorded := newConeFleet(t, "defaults: {autoscaler.enabled: false}")
	deriveFleet := func(mix snapshot.Mix) *Fleet {
		return testsupport.RequireValue(recorded.Derive(testsupport.RequireValue(recorded.Snapshot.DeriveMix(mix))))
	}
	newPushes := func(cost spec.Value, zones ...string) []snapshot.Push {
		return []snapshot.Push{{Service: "db", Zones: zones, Edit: spec.Edit{Set: spec.Settings{"cpu_cost": cost}}}}
	}
	pushed := deriveFleet(snapshot.Mix{Pushes: newPushes("1.3")})
	deriveStage := func(cost spec.Value) *Fleet {
		return deriveFleet(snapshot.Mix{Stage: newPushes(cost, recorded.Snapshot.Zones[0].Name), LacksApproval: true})
	}
	for _, test := range []struct {
		name, change, scenario string
		fleet                  *Fleet
		result                 verdict.Result
		hasExactPair           bool
	}{
		{"a harmless change", "services: [db], multiply: {cpu_cost: 1.02}", dbHostLoss, recorded, verdict.Pass, true},
		{"its push", "services: [db], multiply: {cpu_cost: 1.02}", "change: reverted", recorded, verdict.Pass, true},
		{"a fault on its targets", "services: [db], multiply: {cpu_cost: 1.02}", "faults: [{kind: hang, services: changed, fraction: 0.2, at: 1h}]", recorded, verdict.Pass, true},
		{"harm in a fault", "services: [db], multiply: {cpu_cost: 1.4}", surge, recorded, verdict.Fail, true},
		{"an opaque key", "services: [db], set: {image: v2}, envelope: {cpu_cost: 1.4}", surge, recorded, verdict.Fail, true},
		{"a step after another", "services: [db], multiply: {cpu_cost: 1.01}", surge, pushed, verdict.Fail, true},
		{"a harmless stage", "services: [db], set: {cpu_cost: 1.02}", surge, deriveStage("1.02"), verdict.Pass, true},
		{"a harmful stage", "services: [db], set: {cpu_cost: 1.7}", surge, deriveStage("1.7"), verdict.Fail, true},
		{"a wide change", "services: all, multiply: {cpu_cost: 1.22}", surge, recorded, verdict.Fail, true},
		{"an outage without faults", "services: [db], set: {crash: always}", "", recorded, verdict.Fail, true},
		{"that outage in a fault", "services: [db], set: {crash: always}", dbHostLoss, recorded, verdict.Fail, false},
		{"its push", "services: [db], set: {crash: always}", "change: staged", recorded, verdict.Fail, false},
		{"its rollback", "services: [db], set: {crash_after: 30m, restart_on_exit: false}", "change: reverted", recorded, verdict.Pass, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			change, source := parseInput(t, test.change, test.scenario)
			outcome := testsupport.RequireValue(Executor{Cache: NewControlCache(1 << 30)}.Evaluate(t.Context(), test.fleet, change, source))
			actual, hasCones := outcome.Verdict, outcome.Verdict.ConePairs > 0
			if test.fleet == pushed {
				// Exact pairs replace the cones of this subject, which is near its margin, so the verdict's count omits them.
				hasCones = slices.ContainsFunc(outcome.Pairs, func(pair verdict.PairSummary) bool { return pair.ConeSize > 0 })
			}
			testsupport.AssertEqual(t, "results of cones and of exact pairs",
				[2]verdict.Result{actual.Result, evaluateExactly(t, test.fleet, change, source).Result}, [2]verdict.Result{test.result, test.result})
			if !hasCones || actual.HasNote(verdict.NoteTargetsOnly) == test.hasExactPair || test.hasExactPair && actual.ConePairs == actual.Replicates {
				t.Errorf("%d of %d pairs are cones, with the notes %v", actual.ConePairs, actual.Replicates, actual.Notes)
			}
			lookahead, _ := evaluateInRounds(t, test.fleet, change, source, true)
			testsupport.AssertEqual(t, "verdict with later pairs", *lookahead, actual)
			for _, executor := range []Executor{ReferenceExecutor, (&fakeCluster{}).newExecutor(t, test.fleet), {Options: engine.Options{Settings: engine.Settings{Partitions: 3}}}} {
				testsupport.AssertEqual(t, "verdict", testsupport.RequireValue(executor.Evaluate(t.Context(), test.fleet, change, source)).Verdict, actual)
			}
		})
	}
}

func TestABoundaryWithoutAStoredBaseIsOneFullRun(t *testing.T) {
	fleet, runCount := newConeFleet(t, ""), 0
	change, source := parseInput(t, "services: [db], multiply: {cpu_cost: 1.02}", "faults: [{kind: traffic_surge, services: [batch], factor: 3, at: 2h, duration: 2h}]")
	control := verdict.ControlOf(testsupport.RequireValue(fleet.PlanCandidate(change, source)).RunSpec)
	executor := Executor{Cache: NewControlCache(1 << 30), OnRun: func(model.RunSpec, verdict.Stats, error) { runCount++ }}
	testsupport.RequireValue(executor.newExecution(fleet).loadBoundary(t.Context(), control))
	testsupport.AssertEqual(t, "runs", runCount, 1)
}
