package accuracy

import (
	"math/rand/v2"
	"testing"

	"github.com/kobaltline/twin/internal/bench/accuracy/oracle"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

// newBenchmark returns the benchmark of `twin bench accuracy --seed`, with the named scenarios or all of them.
func newBenchmark(t *testing.T, seed uint64, scenarioNames ...string) *benchmark {
	t.Helper()
	scenarios := append(scenario.ListBuiltIn(), drawScenarios(rand.New(rand.NewPCG(seed, 0)), randomScenarioCount)...)
	return &benchmark{
		fleet:     testsupport.RequireValue(generateFleet(t.Context(), generator.Options{Seed: seed, HostCount: 400, ServiceCount: 32, CallCount: 120}, 0)),
		scenarios: testsupport.RequireValue(spec.SelectScenarios(scenarios, scenarioNames)),
		executor:  rehearsal.Executor{Options: rehearsal.ReferenceExecutor.Options, Cache: rehearsal.NewControlCache(minCacheBytes)},
	}
}

func newOutcome(fields string) *Outcome {
	return &Outcome{Case: Case{Change: testsupport.RequireValue(spec.ParseChange("change", []byte("{"+fields+"}")))}}
}

func TestHarmThatTheFirstPairLacksIsBlocked(t *testing.T) {
	b, outcome := newBenchmark(t, 30028), newOutcome("services: all, multiply: {repair.probe_period: 0.774}")
	_, failure, err := b.rehearseCase(t.Context(), b.fleet, outcome)
	testsupport.RequireNoError(t, err)
	harmful := testsupport.RequireValue(spec.SelectScenarios(b.scenarios, []string{"hub-errors"}))
	finding := testsupport.RequireValue((&oracle.Oracle{Fleet: b.fleet, Executor: b.executor}).JudgeScenario(t.Context(), &outcome.Change, &harmful[0]))
	testsupport.AssertEqual(t, "label", finding.Label, oracle.Harmful)
	testsupport.AssertEqual(t, "failure", failure != nil, true)
}

func TestHarmIsFoundWhereTheFirstPairsFaultMissesTheService(t *testing.T) {
	b, outcome := newBenchmark(t, 40012, "false-health-zone"), newOutcome("services: [shipping-worker], multiply: {repair.backoff: 0.299}")
	_, failure, err := b.rehearseCase(t.Context(), b.fleet, outcome)
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "failure", failure != nil, true)
}

// The first two pairs score 0, and a third of the others 11.
func TestHarmOfWhichTheFirstPairShowsNoSignIsBlocked(t *testing.T) {
	b, outcome := newBenchmark(t, 50023, "callee-slowdown"), newOutcome("services: [mobile-api], multiply: {request_timeout: 0.71}")
	_, failure, err := b.rehearseCase(t.Context(), b.fleet, outcome)
	testsupport.RequireNoError(t, err)
	knownbug.Expect(t, "rare-harm-passes", failure == nil, "a change with a mean harm of four margins passes")
}

func TestALowerCostOfAllServicesPasses(t *testing.T) {
	b, outcome := newBenchmark(t, 20001, "changed-restart-loop"), newOutcome("services: all, multiply: {cpu_cost: 0.819}")
	_, failure, err := b.rehearseCase(t.Context(), b.fleet, outcome)
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "failure", failure != nil, false)
	t.Run("without an approval", func(t *testing.T) {
		knownbug.Expect(t, "chance-requires-approval", len(outcome.Unverified) > 0, "a change that the oracle calls harmless needs an approval")
	})
}

func TestHarmWithinTheWiderMarginOfAnOutageIsBlocked(t *testing.T) {
	b, outcome := newBenchmark(t, 30002), newOutcome("services: all, multiply: {startup_time: 1.195}")
	_, failure, err := b.rehearseCase(t.Context(), b.fleet, outcome)
	testsupport.RequireNoError(t, err)
	harmful := testsupport.RequireValue(spec.SelectScenarios(b.scenarios, []string{"caller-outage"}))
	finding := testsupport.RequireValue((&oracle.Oracle{Fleet: b.fleet, Executor: b.executor}).JudgeScenario(t.Context(), &outcome.Change, &harmful[0]))
	testsupport.AssertEqual(t, "label", finding.Label, oracle.Harmful)
	knownbug.Expect(t, "mild-harm-passes", failure == nil && len(outcome.Unverified) == 0, "a change with a mean harm of 1.2 margins passes")
}

func TestOneMoreReplicaPasses(t *testing.T) {
	b, outcome := newBenchmark(t, 30025, "surge-entry-points"), newOutcome("services: [pricing-store], set: {replicas: 3}")
	_, failure, err := b.rehearseCase(t.Context(), b.fleet, outcome)
	testsupport.RequireNoError(t, err)
	knownbug.Expect(t, "side-effect-blocks-improvement", failure != nil, "the replica takes a spare that another service needs in the surge")
}

func TestAFailureThatNeedsTwoControllersHasAChainThroughBoth(t *testing.T) {
	b, outcome := newBenchmark(t, 30025, "surge-entry-points"), newOutcome("services: all, multiply: {cold_call_factor: 1.508}")
	_, failure, err := b.rehearseCase(t.Context(), b.fleet, outcome)
	if err != nil || failure == nil {
		t.Fatalf("the change passes, with error %v: expected a failure", err)
	}
	ablation := testsupport.RequireValue(b.ablateFailure(t.Context(), b.fleet, &outcome.Change, &b.scenarios[0], failure))
	testsupport.AssertEqual(t, "failures that need two controllers", ablation.JointFailureCount, 1)
	knownbug.Expect(t, "explanation-lacks-joint-chain", ablation.ExplainedFailureCount == 0, "no interaction has both necessary controllers")
}

func TestAddedCapacityIsNotChargedWithTheOverloadThatItRelieves(t *testing.T) {
	b, outcome := newBenchmark(t, 30026, "steady-state"), newOutcome("services: [checkout], set: {replicas: 30}")
	outcome.Earlier = spec.Edit{Set: spec.Settings{"autoscaler.enabled": "false"}, Multiply: multiplyKey("cpu_cost", 2.812).Multiply}
	if _, failure, err := b.rehearseCase(t.Context(), b.fleet, outcome); err != nil || failure != nil {
		t.Errorf("the change has the violation %v and the error %v: expected a pass", outcome.Violation, err)
	}
}

func TestProbableHarmFailsWhereNobodyCanApproveIt(t *testing.T) {
	b := newBenchmark(t, 30018, "changed-restart-loop")
	for _, lacksApproval := range []bool{false, true} {
		fleet := testsupport.RequireValue(b.fleet.Derive(testsupport.RequireValue(b.fleet.Snapshot.DeriveMix(snapshot.Mix{LacksApproval: lacksApproval}))))
		outcome := newOutcome("services: [email-gateway], multiply: {cpu_cost: 0.858}")
		_, failure, err := b.rehearseCase(t.Context(), fleet, outcome)
		testsupport.RequireNoError(t, err)
		testsupport.AssertEqual(t, "failure and need of an approval", [2]bool{failure != nil, len(outcome.Unverified) > 0}, [2]bool{lacksApproval, !lacksApproval})
	}
}
