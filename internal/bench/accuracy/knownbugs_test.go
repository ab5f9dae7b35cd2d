package accuracy

import (
	"math/rand/v2"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/bench/accuracy/oracle"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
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

// newOutcome states the default stages, so that no fit replaces them.
func newOutcome(fields string) *Outcome {
	change := testsupport.RequireValue(spec.ParseChange("change", []byte("{"+fields+"}")))
	change.Rollout = change.GetStages()
	return &Outcome{Case: Case{Change: change}}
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
	testsupport.AssertEqual(t, "failure", failure != nil, true)
}

// Each of these failed by chance under model version 6.
func TestALowerCostDoesNotFail(t *testing.T) {
	for seed, fields := range map[uint64]string{20001: "services: all, multiply: {cpu_cost: 0.819}", 30018: "services: [email-gateway], multiply: {cpu_cost: 0.858}"} {
		testsupport.AssertEqual(t, "failed scenario of "+fields, rehearseFields(t, seed, "changed-restart-loop", fields).BlockedBy, "")
	}
}

// The callers stay up in a surge, so a shared callee sheds more requests of its other callers.
func TestALowerCostThatHarmsAnotherServiceIsBlocked(t *testing.T) {
	b, outcome := newBenchmark(t, 417306), newOutcome(`multiply: {cpu_cost: 0.523}, services: [fraud-ranker, pricing-store, shipping-worker,
		order-gateway, session-sync, mobile-api, auth-db, review-api, auth-store, review-cache, message-db]`)
	testsupport.RequireNoError(t, b.judgeCase(t.Context(), outcome))
	if outcome.Oracle.Score < severeScore || outcome.BlockedBy == "" {
		t.Errorf("the oracle finds %+v, and the failed scenario is %q: expected severe harm and a failure", outcome.Oracle, outcome.BlockedBy)
	}
}

// Only a delay between the old timeout and the new one makes a difference, and none of the first four pairs has one.
func TestATimeoutThatOnlySomeDelaysReachIsBlocked(t *testing.T) {
	outcome := rehearseFields(t, 70002, "hub-slowdown", "services: all, multiply: {request_timeout: 0.854}")
	testsupport.AssertEqual(t, "failed scenario", outcome.BlockedBy, "hub-slowdown")
}

func TestASlightlyLowerCostNeedsNoApproval(t *testing.T) {
	outcome := rehearseFields(t, 50012, "changed-restart-loop", "services: [auth-db], multiply: {cpu_cost: 0.971}")
	testsupport.AssertEqual(t, "failed scenario", outcome.BlockedBy, "")
	knownbug.Expect(t, "chance-requires-approval", len(outcome.Unverified) > 0, "3% less CPU needs an approval")
}

func rehearseFields(t *testing.T, seed uint64, scenarioName, fields string) *Outcome {
	t.Helper()
	b, outcome := newBenchmark(t, seed, scenarioName), newOutcome(fields)
	_, _, err := b.rehearseCase(t.Context(), b.fleet, outcome)
	testsupport.RequireNoError(t, err)
	return outcome
}

func TestOscillationThatSmallerStagesAvoidIsNotExcused(t *testing.T) {
	testsupport.AssertEqual(t, "failed scenario", rehearseFields(t, 50029, "no-fault", "services: [web], multiply: {cpu_cost: 1.545}").BlockedBy, "no-fault")
}

func TestAFixOfTheCurrentConfigExcusesNoOscillation(t *testing.T) {
	testsupport.AssertEqual(t, "failed scenario", rehearseFields(t, 50013, "no-fault", "services: [user-cache], multiply: {cpu_cost: 1.364}").BlockedBy, "no-fault")
}

// Three of eight replicates are under the absolute limit, which the first pair exceeds.
func TestHarmAroundTheAbsoluteLimitIsBlocked(t *testing.T) {
	outcome := rehearseFields(t, 50017, "zone-loss-1", "services: [session-gateway], multiply: {cpu_cost: 1.023}")
	testsupport.AssertEqual(t, "failed scenario", outcome.BlockedBy, "zone-loss-1")
}

func TestHarmWithinTheWiderMarginOfAnOutageIsBlocked(t *testing.T) {
	b, outcome := newBenchmark(t, 30002), newOutcome("services: all, multiply: {startup_time: 1.195}")
	_, failure, err := b.rehearseCase(t.Context(), b.fleet, outcome)
	testsupport.RequireNoError(t, err)
	harmful := testsupport.RequireValue(spec.SelectScenarios(b.scenarios, []string{"caller-outage"}))
	finding := testsupport.RequireValue((&oracle.Oracle{Fleet: b.fleet, Executor: b.executor}).JudgeScenario(t.Context(), &outcome.Change, &harmful[0]))
	testsupport.AssertEqual(t, "label", finding.Label, oracle.Harmful)
	testsupport.AssertEqual(t, "failure", failure != nil, true)
	withVersion := rehearseFields(t, 30002, "caller-outage", "services: all, multiply: {startup_time: 1.195}, set: {image: v2}, envelope: {cpu_cost: 1, startup_time: 1}")
	testsupport.AssertEqual(t, "failed scenario beside an opaque key", withVersion.BlockedBy, "caller-outage")
}

// The replica takes a spare that another service needs in the surge.
func TestOneMoreReplicaPasses(t *testing.T) {
	b, outcome := newBenchmark(t, 30025, "surge-entry-points"), newOutcome("services: [pricing-store], set: {replicas: 3}")
	_, failure, err := b.rehearseCase(t.Context(), b.fleet, outcome)
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "failure", failure, nil)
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
	b := newBenchmark(t, 70015, "zone-loss-1")
	for _, lacksApproval := range []bool{false, true} {
		fleet := testsupport.RequireValue(b.fleet.Derive(testsupport.RequireValue(b.fleet.Snapshot.DeriveMix(snapshot.Mix{LacksApproval: lacksApproval}))))
		outcome := newOutcome("services: [auth-store], multiply: {cpu_cost: 1.289}")
		_, failure, err := b.rehearseCase(t.Context(), fleet, outcome)
		testsupport.RequireNoError(t, err)
		testsupport.AssertEqual(t, "failure and need of an approval", [2]bool{failure != nil, outcome.ExceedsMargin && len(outcome.Unverified) > 0}, [2]bool{lacksApproval, !lacksApproval})
	}
}

func TestStepsAddUpInAChaoticFleet(t *testing.T) {
	b, outcome := newBenchmark(t, 40001, "rack-loss"), newOutcome("services: [auth-store], multiply: {cpu_cost: 1.39}")
	outcome.Template = "cpu_cost"
	testsupport.AssertEqual(t, "failure of some step", *testsupport.RequireValue(b.rehearseSteps(t.Context(), &outcome.Case)), true)
}

// The first four pairs score 0, and 7 of 32 over 100.
func TestSevereHarmThatFourPairsLackIsBlocked(t *testing.T) {
	outcome := rehearseFields(t, 60026, "random-6-hang", "services: [inventory-db], multiply: {repair.probe_period: 0.436}")
	testsupport.AssertEqual(t, "failed scenario", outcome.BlockedBy, "random-6-hang")
}

func TestMildHarmThatTheOracleFindsIsNoPlainPass(t *testing.T) {
	b, outcome := newBenchmark(t, 60019, "rollback-during-surge"), newOutcome("services: [web], multiply: {replicas: 1.027}")
	_, failure, err := b.rehearseCase(t.Context(), b.fleet, outcome)
	testsupport.RequireNoError(t, err)
	finding := testsupport.RequireValue((&oracle.Oracle{Fleet: b.fleet, Executor: b.executor}).JudgeScenario(t.Context(), &outcome.Change, &b.scenarios[0]))
	testsupport.AssertEqual(t, "label", finding.Label, oracle.Harmful)
	testsupport.AssertEqual(t, "plain pass", failure == nil && len(outcome.Unverified) == 0, false)
}

// No score of the first four pairs is above 1.2, and the oracle finds a mean of 5.9.
func TestSevereHarmWithLowScoresInFourPairsIsBlocked(t *testing.T) {
	outcome := rehearseFields(t, 551207, "surge-entry-points", "services: all, multiply: {retry_budget: 2.396}")
	testsupport.AssertEqual(t, "failed scenario", outcome.BlockedBy, "surge-entry-points")
}

func TestTheOracleJudgesAFailureUnderTheFaultsOfItsPart(t *testing.T) {
	b, outcome := newBenchmark(t, 1310002, "callee-slowdown"), newOutcome(`multiply: {request_timeout: 2.452}, services: [billing-ranker, checkout, email-gateway,
		inventory-db, inventory-store, mobile-api, pricing-cache, pricing-store, search-cache, session-gateway, shipping-worker, user-cache, web]`)
	testsupport.RequireNoError(t, b.judgeCase(t.Context(), outcome))
	if outcome.Part == 0 || outcome.Oracle.Label != oracle.Harmful {
		t.Errorf("part %d fails, and the oracle finds %+v: expected harm under the faults of a part", outcome.Part, outcome.Oracle)
	}
	t.Log(outcome.Oracle)
}

// The first pair's control fails 5.01% of the requests, and the mean of all is under the absolute limit of 5%.
func TestAHarmlessChangeAtTheAbsoluteLimitPasses(t *testing.T) {
	b, outcome := newBenchmark(t, 1310009, "surge-entry-points"), newOutcome("services: [review-cache], multiply: {cpu_cost: 1.061}")
	testsupport.RequireNoError(t, b.judgeCase(t.Context(), outcome))
	testsupport.AssertEqual(t, "label", outcome.Oracle.Label, oracle.Harmless)
	knownbug.Expect(t, "absolute-limit-blocks-harmless-change", outcome.BlockedBy != "", "6% more CPU fails the surge")
}
