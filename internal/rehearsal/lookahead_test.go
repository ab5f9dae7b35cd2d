package rehearsal

import (
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

const (
	failingVersion = "services: [db], set: {image: v2}, envelope: {cpu_cost: 1.4}"
	webSurge       = "faults: [{kind: traffic_surge, services: [web], factor: 1.7, at: 1h, duration: 1h}]"
	twoEdits       = "edits: [{services: [web], set: {max_retries: 0}}, {services: [api], multiply: {cpu_cost: 0.99}}]"
	calleeErrors   = "faults: [{kind: errors, services: callees_of_changed, max_services: 1, rate: 0.05, at: 1h, duration: 15m}]"
)

// evaluateInRounds executes all listed pairs in each round, as unlimited cores would.
func evaluateInRounds(t *testing.T, fleet *Fleet, change *spec.Change, source *spec.Scenario, looksAhead bool) (_ *verdict.Verdict, roundCount int) {
	t.Helper()
	rule, executor := testsupport.RequireValue(verdict.NewEvaluation(fleet.Prepared, fleet.resolver, change, source)), Executor{Cache: NewControlCache(1 << 30)}
	step := rule.Next()
	for ; step.Verdict == nil; step = rule.Next() {
		requests, isAdded := slices.Concat(step.Needed, step.Probable), map[verdict.PairKey]bool{}
		if roundCount++; looksAhead {
			requests = append(requests, rule.ListLaterPairs()...)
		}
		for index, request := range requests {
			if isAdded[request.Key] || index >= len(step.Needed) && (request.Key.IsFirst() || request.Probability < minProbability) {
				continue
			}
			pair, _, err := executor.ExecutePair(t.Context(), fleet, request.Run)
			if err == nil && pair.IsOversizedCone() {
				request.Run.Cone = nil
				pair, _, err = executor.ExecutePair(t.Context(), fleet, request.Run)
			}
			testsupport.RequireNoError(t, err)
			rule.Add(request, pair)
			isAdded[request.Key] = true
		}
	}
	return step.Verdict, roundCount
}

// newDilatedAccount returns an account in which every run is long.
func newDilatedAccount() *cpumeter.Account {
	var reading time.Duration // The meter serializes the calls.
	return cpumeter.New(func() time.Duration {
		reading += time.Minute
		return reading
	}).NewAccount()
}

func TestLaterPairsSaveRoundsAndKeepTheVerdict(t *testing.T) {
	fleet := newConeFleet(t, "defaults: {autoscaler.enabled: false}")
	for _, test := range [][2]string{{failingVersion, webSurge}, {twoEdits, calleeErrors}, {"services: [db], multiply: {cpu_cost: 1.02}", webSurge}} {
		change, source := parseInput(t, test[0], test[1])
		expected, serialCount := evaluateInRounds(t, fleet, change, source, false)
		actual, roundCount := evaluateInRounds(t, fleet, change, source, true)
		testsupport.AssertEqual(t, "verdict of "+test[0], actual, expected)
		if t.Logf("{%s}: %d rounds instead of %d", test[0], roundCount, serialCount); roundCount >= serialCount {
			t.Error("no round was saved")
		}
		cluster := &fakeCluster{}
		executor := cluster.newExecutor(t, fleet)
		executor.Cache, executor.Options.Account = NewControlCache(1<<30), newDilatedAccount()
		testsupport.AssertEqual(t, "verdict with remote pairs", testsupport.RequireValue(executor.Evaluate(t.Context(), fleet, change, source)).Verdict, *expected)
	}
}

func TestTheExactPairIsRequestedBesideAConeThatIsLikelyOversized(t *testing.T) {
	fleet := newConeFleet(t, "")
	change, source := parseInput(t, "services: [db], multiply: {cpu_cost: 1.02}", "")
	run := testsupport.RequireValue(fleet.PlanCandidate(change, source)).RunSpec
	run.Cone = &model.Cone{Services: []int{0}}
	newRequest := func(replicate int) verdict.PairRequest {
		run.Replicate = replicate
		return verdict.PairRequest{Key: verdict.PairKey{Replicate: replicate, Cone: 1}, Run: run, Probability: 1}
	}
	var probabilities map[bool]float64 // The key is true for the exact pair.
	executor := Executor{RequestPairs: func(pairs []*RemotePair, _ bool) {
		probabilities = map[bool]float64{}
		for _, pair := range pairs {
			if pair.Run.Replicate == 2 {
				probabilities[pair.Run.Cone == nil] = max(probabilities[pair.Run.Cone == nil], pair.Probability)
			}
		}
	}}
	current := &evaluation{
		execution: executor.newExecution(fleet), rule: testsupport.RequireValue(fleet.selectPart(change, source, 0)), hasFirstPair: true,
		pairs: map[verdict.PairKey]*startedPair{}, oversizedCones: newOversizedCones(), costs: PairCosts{Control: RunCost{Seconds: 10}},
	}
	current.rule.Next()
	for _, expected := range []map[bool]float64{{false: 1}, {false: 1, true: 0.5}} {
		testsupport.RequireNoError(t, current.startPairs(t.Context(), verdict.Step{Needed: []verdict.PairRequest{newRequest(2)}}))
		testsupport.AssertEqual(t, "probabilities of the cone and its exact pair", probabilities, expected)
		current.recordPair(&startedPair{request: newRequest(1), result: verdict.NewOversizedCone()})
	}
}

func TestReplacementsOfOversizedConesKeepTheVerdict(t *testing.T) {
	fleet, cluster := newConeFleet(t, "defaults: {platform.push_rate: 1}"), &fakeCluster{}
	change, source := parseInput(t, "services: [hub], set: {autoscaler.min_hosts: 13}", "")
	executor := cluster.newExecutor(t, fleet)
	executor.Cache, executor.Options.Account = NewControlCache(1<<30), newDilatedAccount()
	assertVerdictEqualsFullRuns(t, fleet, change, source, executor)
}

// A failure ends a verdict while the parts that ListLaterPairs has started are in this state.
func TestPairsAreListedBeforeTheFirstPairIsPlanned(t *testing.T) {
	fleet := newConeFleet(t, "")
	change, source := parseInput(t, "services: [db], multiply: {cpu_cost: 3}", webSurge)
	rule := testsupport.RequireValue(verdict.NewEvaluation(fleet.Prepared, fleet.resolver, change, source))
	request := rule.Next().Needed[0]
	testsupport.AssertEqual(t, "kind of the first request", request.Key.Kind, verdict.PairFaultFreeChange)
	pair, _, err := Executor{Cache: NewControlCache(1 << 30)}.ExecutePair(t.Context(), fleet, request.Run)
	testsupport.RequireNoError(t, err)
	if rule.Add(request, pair); len(pair.Measurements) == 0 {
		t.Fatal("the pair has no measurement, so ListPairs reads no first pair")
	}
	testsupport.AssertEqual(t, "listed pairs", len(rule.ListPairs()), 1)
}
