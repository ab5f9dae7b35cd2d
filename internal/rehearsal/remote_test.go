package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

const (
	harmfulChange     = "services: [api], set: {crash_after: 2h}"
	wideHarmfulChange = "services: all, set: {crash_after: 2h}"
)

var errInjected = errors.New("injected failure")

// fakeCluster executes requested pairs in this process after a random delay, through their encoding, and reports each twice.
type fakeCluster struct {
	// shouldFail selects the pairs that end with errInjected.
	shouldFail func(*RemotePair) bool
	goroutines sync.WaitGroup
	started    map[*RemotePair]bool
	// largestBatch is the largest number of pairs in one request.
	largestBatch int
}

func (c *fakeCluster) newExecutor(t *testing.T, fleet *Fleet) Executor {
	t.Cleanup(c.goroutines.Wait)
	c.started = map[*RemotePair]bool{}
	return Executor{RequestPairs: func(pairs []*RemotePair, _ bool) {
		c.largestBatch = max(c.largestBatch, len(pairs))
		for _, pair := range pairs {
			if c.started[pair] {
				continue
			}
			c.started[pair] = true
			if c.shouldFail != nil && c.shouldFail(pair) {
				pair.Finish(nil, verdict.Stats{}, errInjected)
				continue
			}
			c.goroutines.Go(func() {
				time.Sleep(rand.N(5 * time.Millisecond))
				result, stats, err := Executor{}.ExecutePair(context.Background(), fleet, pair.Run)
				decoded := &verdict.PairResult{}
				err = errors.Join(err, decoded.UnmarshalBinary(testsupport.RequireValue(result.MarshalBinary())))
				pair.Finish(decoded, stats, err)
				pair.Finish(decoded, stats, err)
			})
		}
	}}
}

func TestRemotePairsGiveTheSerialVerdictInBatches(t *testing.T) {
	fleet := newTestFleet(t, "")
	for _, changeFields := range []string{harmfulChange, wideHarmfulChange} {
		for _, scenarioFields := range []string{apiHostLoss, "change: staged"} {
			change, source := parseInput(t, changeFields, scenarioFields)
			cluster := &fakeCluster{}
			assertVerdictEqualsFullRuns(t, fleet, change, source, cluster.newExecutor(t, fleet))
			if cluster.largestBatch < 2 {
				t.Errorf("{%s} in {%s}: the largest request had %d pairs", changeFields, scenarioFields, cluster.largestBatch)
			}
		}
	}
}

func TestStatisticsCountEachRemotePairOnce(t *testing.T) {
	fleet, cluster := newTestFleet(t, ""), &fakeCluster{}
	change, source := parseInput(t, wideHarmfulChange, "")
	outcome := testsupport.RequireValue(cluster.newExecutor(t, fleet).Evaluate(t.Context(), fleet, change, source))
	if runCount := outcome.Stats.Runs; runCount < 2*outcome.Verdict.Replicates || runCount > 2*(1+len(cluster.started)) {
		t.Errorf("%d runs for %d replicates and %d requested pairs", runCount, outcome.Verdict.Replicates, len(cluster.started))
	}
}

func TestOnlyTheErrorOfANeededPairFailsAnEvaluation(t *testing.T) {
	fleet := newTestFleet(t, "")
	change, source := parseInput(t, harmfulChange, "")
	replicateCount := testsupport.RequireValue(ReferenceExecutor.Evaluate(t.Context(), fleet, change, source)).Verdict.Replicates
	cluster := &fakeCluster{shouldFail: func(pair *RemotePair) bool { return pair.Run.Replicate >= replicateCount }}
	assertVerdictEqualsFullRuns(t, fleet, change, source, cluster.newExecutor(t, fleet))
	cluster = &fakeCluster{shouldFail: func(pair *RemotePair) bool { return pair.Run.Replicate == replicateCount-1 }}
	_, err := cluster.newExecutor(t, fleet).Evaluate(t.Context(), fleet, change, source)
	testsupport.RequireError(t, err, errInjected)
}

func TestControlExecutesLocallyIfItsHolderFailsOrFreezes(t *testing.T) {
	fleet := newTestFleet(t, "")
	change, source := parseInput(t, wideHarmfulChange, apiHostLoss)
	control, _, err := Executor{}.StoreControl(t.Context(), fleet, testsupport.RequireValue(fleet.PlanControl(change, source)))
	testsupport.RequireNoError(t, err)
	for _, fetch := range []func(context.Context) (*model.Result, error){
		func(context.Context) (*model.Result, error) {
			return fleet.Prepared.DecodeResult(testsupport.RequireValue(control.MarshalBinary()))
		},
		func(context.Context) (*model.Result, error) { return nil, errInjected },
		func(ctx context.Context) (*model.Result, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
	} {
		var fetchCount atomic.Int64
		assertVerdictEqualsFullRuns(t, fleet, change, source, Executor{FetchControl: func(ctx context.Context, _ model.RunSpec) (*model.Result, bool, error) {
			fetchCount.Add(1)
			result, err := fetch(ctx)
			return result, true, err
		}})
		testsupport.AssertEqual(t, "fetches", fetchCount.Load(), 1)
	}
}

func TestLaterPairsAreSharedThroughTheCache(t *testing.T) {
	fleet, executor := newTestFleet(t, ""), Executor{Cache: NewControlCache(1 << 30)}
	change, source := parseInput(t, harmfulChange, "")
	assertVerdictEqualsFullRuns(t, fleet, change, source, executor)
	repeated := testsupport.RequireValue(executor.Evaluate(t.Context(), fleet, change, source))
	if repeated.Stats.Runs != 0 || repeated.Verdict.Replicates < 2 {
		t.Errorf("the second evaluation of %d replicates executed %d runs; expected none", repeated.Verdict.Replicates, repeated.Stats.Runs)
	}
}

func TestACallThatStopsOnSpreadNamesTheFullRunsOfItsRepetition(t *testing.T) {
	description := snapshottest.Fleet{Services: []snapshottest.Service{{Name: "hub", HostCount: 6, CPU: 0.4}}}
	for index := range 70 {
		name := fmt.Sprintf("caller-%d", index)
		description.Services = append(description.Services, snapshottest.Service{Name: name, HostCount: 1, CPU: 0.2})
		description.Calls = append(description.Calls, snapshottest.Call{Caller: name, Callee: "hub", Share: 0.01})
	}
	fleet := testsupport.RequireValue(NewFleet(snapshottest.New(t, description)))
	change, source := parseInput(t, "services: [hub], set: {crash: always}", "faults: [{kind: errors, services: changed, rate: 0.5, at: 1h, duration: 5m}]")
	executor := Executor{Cache: NewControlCache(1 << 30), StopsOnSpread: true}
	for _, expected := range []FullRuns{{Control: true}, {Control: true, Candidate: true}} {
		_, err := executor.Evaluate(t.Context(), fleet, change, source)
		spread, hasSpread := errors.AsType[*SpreadError](err)
		if !hasSpread || spread.FullRuns != expected {
			t.Fatalf("the error is %#v; expected one with %+v", err, expected)
		}
		executor.FullRuns = spread.FullRuns
	}
	assertVerdictEqualsFullRuns(t, fleet, change, source, executor)
}

func TestRemotePairsNeverChangeAVerdict(t *testing.T) {
	rapid.Check(t, func(drawer *rapid.T) {
		fleet, _ := generateFleet(drawer, rapid.IntRange(10, 16).Draw(drawer, "serviceCount"), rapid.Uint64().Draw(drawer, "seed"))
		source := rapid.SampledFrom(scenario.ListBuiltIn()).Draw(drawer, "scenario")
		cluster := &fakeCluster{}
		defer cluster.goroutines.Wait()
		executor := cluster.newExecutor(t, fleet)
		executor.Cache = NewControlCache(rapid.SampledFrom([]int64{1 << 30, 0}).Draw(drawer, "cacheBytes"))
		executor.NoReuse = rapid.IntRange(0, 4).Draw(drawer, "reuse") == 4
		assertVerdictEqualsFullRuns(drawer, fleet, drawChange(drawer, fleet), &source, executor)
	})
}

func TestOnlyShortConesExecuteOnTheWorkerOfTheirVerdict(t *testing.T) {
	fleet := newTestFleet(t, "")
	change, source := parseInput(t, "services: all, multiply: {cpu_cost: 1.01}", "")
	run := testsupport.RequireValue(fleet.PlanCandidate(change, source)).RunSpec
	current := &evaluation{execution: Executor{Cache: NewControlCache(1 << 30)}.newExecution(fleet), hasFirstPair: true}
	testsupport.RequireValue(current.getBoundary(t.Context(), run))
	testsupport.RequireValue(current.getBoundary(t.Context(), verdict.ControlOf(run)))
	run.Replicate, run.Cone = 6, &model.Cone{Services: []int{0}, IsWide: true}
	current.MaxInlineCost = 20 * time.Millisecond
	for controlSeconds, expected := range map[float64]bool{0.01: true, 12: false} {
		current.costs.Control.Seconds = controlSeconds
		testsupport.AssertEqual(t, fmt.Sprintf("short after a control of %v s", controlSeconds), current.isShort(verdict.PairRequest{Run: run}), expected)
	}
}

// A task that reports an execution keeps its core, so a worker would have none for the pairs that it waits for.
func TestAnEvaluationThatStartsWithAConeStopsReportingAnExecution(t *testing.T) {
	fleet, cluster := newConeFleet(t, ""), &fakeCluster{}
	change, source := parseInput(t, "services: [db], set: {crash: always}", "faults: [{kind: host_loss, services: [db], fraction: 0.3, at: 1h, duration: 10m}]")
	executor, waitingCount := cluster.newExecutor(t, fleet), 0
	requestPairs := executor.RequestPairs
	executor.Cache, executor.RequestPairs = NewControlCache(1<<30), func(pairs []*RemotePair, isExecuting bool) {
		if isExecuting && slices.ContainsFunc(pairs, func(pair *RemotePair) bool { return pair.Run.Replicate > 0 && pair.Probability == 1 }) {
			waitingCount++
		}
		requestPairs(pairs, isExecuting)
	}
	outcome := testsupport.RequireValue(executor.Evaluate(t.Context(), fleet, change, source))
	testsupport.AssertEqual(t, "first pair is a cone", outcome.Verdict.HasNote(verdict.NoteTargetsOnly), true)
	testsupport.AssertEqual(t, "requests of needed pairs that report an execution", waitingCount, 0)
}

func TestRemotePairsGiveTheSerialVerdictOfAPart(t *testing.T) {
	fleet, cluster := newConeFleet(t, ""), &fakeCluster{}
	change, source := parseInput(t, "edits: [{services: [web], set: {max_retries: 0}}, {services: [api], multiply: {cpu_cost: 0.99}}]",
		"faults: [{kind: errors, services: callees_of_changed, max_services: 1, rate: 0.05, at: 1h, duration: 15m}]")
	if outcome := testsupport.RequireValue(Executor{}.Evaluate(t.Context(), fleet, change, source)); outcome.Verdict.Part == 0 {
		t.Fatalf("the verdict is %+v; expected that of a part", outcome.Verdict)
	}
	assertVerdictEqualsFullRuns(t, fleet, change, source, cluster.newExecutor(t, fleet))
}

func TestTheExactPairOfAnOversizedConeIsRequested(t *testing.T) {
	fleet, cluster := newConeFleet(t, "defaults: {platform.push_rate: 1}"), &fakeCluster{}
	change, source := parseInput(t, "services: [hub], set: {autoscaler.min_hosts: 13}", "")
	executor, exactCount := cluster.newExecutor(t, fleet), 0
	executor.Cache, executor.MaxInlineCost = NewControlCache(1<<30), time.Hour
	assertVerdictEqualsFullRuns(t, fleet, change, source, executor)
	for pair := range cluster.started {
		if pair.Run.Cone == nil && pair.FullRuns.Candidate {
			exactCount++
		}
	}
	testsupport.AssertEqual(t, "requested exact pairs", exactCount, 3)
}

func TestALongNarrowConeIsRequestedAlthoughItsBoundaryIsHere(t *testing.T) {
	fleet := newConeFleet(t, "")
	change, source := parseInput(t, "services: [db], multiply: {cpu_cost: 1.01}", "")
	run := testsupport.RequireValue(fleet.PlanCandidate(change, source)).RunSpec
	current := &evaluation{execution: Executor{Cache: NewControlCache(1 << 30), MaxInlineCost: 20 * time.Millisecond}.newExecution(fleet), hasFirstPair: true}
	testsupport.RequireValue(current.getBoundary(t.Context(), verdict.ControlOf(run)))
	run.Replicate, run.Cone, current.costs.Control.Seconds = 6, &model.Cone{Services: []int{0}}, 0.1
	testsupport.AssertEqual(t, "short at first", current.isShort(verdict.PairRequest{Run: run}), true)
	current.coneCosts.add(0.1, 0.05)
	testsupport.AssertEqual(t, "short after a cone of 50 ms", current.isShort(verdict.PairRequest{Run: run}), false)
}

func TestAnEvaluationThatStartsWithAConeExecutesNoOtherBoundary(t *testing.T) {
	fleet, cluster := newConeFleet(t, ""), &fakeCluster{}
	change, source := parseInput(t, "services: [db], set: {crash: always}", "faults: [{kind: host_loss, services: [db], fraction: 0.3, at: 1h, duration: 10m}]")
	var laterRunCount atomic.Int64
	executor := cluster.newExecutor(t, fleet)
	executor.Options.Account = newDilatedAccount()
	executor.Cache, executor.OnRun = NewControlCache(1<<30), func(run model.RunSpec, _ verdict.Stats, _ error) { laterRunCount.Add(int64(min(run.Replicate, 1))) }
	outcome := testsupport.RequireValue(executor.Evaluate(t.Context(), fleet, change, source))
	testsupport.AssertEqual(t, "first pair is a cone", outcome.Verdict.HasNote(verdict.NoteTargetsOnly), true)
	testsupport.AssertEqual(t, "local runs of later replicates", laterRunCount.Load(), 0)
}
