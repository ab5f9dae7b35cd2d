package sim_test

import (
	"crypto/sha256"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/sequential"
	"github.com/kobaltline/twin/test/testsupport/simtest"
)

func runModel(t *testing.T, model sim.Model) *sim.Result {
	t.Helper()
	result, err := sequential.Run(t.Context(), model, sequential.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

type stepFunc func(lp *simtest.ScriptedLP, ctx *sim.Context)

// runSingleStep runs step at time 5 in a model that ends at time 6.
func runSingleStep(t *testing.T, step stepFunc) *sim.Result {
	t.Helper()
	model := simtest.NewScriptedModel(6, simtest.ScriptedLP{
		Timer: 5, OnStep: func(lp *simtest.ScriptedLP, ctx *sim.Context, _ []sim.Event) { step(lp, ctx) },
	})
	model.Subscribers = [][]sim.LPID{nil}
	return runModel(t, model)
}

// The digest is pinned, so it fails if map order or the CPU architecture affects a result.
func TestGoldenDigestOfRandomModels(t *testing.T) {
	const expected = "66705f27439e8a067446b6d6b6f8540051aee0d4a61e5fa716fe027700ebf625"
	hasher := sha256.New()
	for seed := range uint64(50) {
		hasher.Write(runModel(t, simtest.NewRandomModel(seed)).Digest[:])
	}
	if actual := sim.Digest(hasher.Sum(nil)).String(); actual != expected {
		t.Errorf("digest is %s, expected %s; an intended change also requires a new model version", actual, expected)
	}
}

func TestDigestCoversTraceButNotOutputs(t *testing.T) {
	steps := []stepFunc{
		func(*simtest.ScriptedLP, *sim.Context) {},
		func(lp *simtest.ScriptedLP, _ *sim.Context) { lp.Value++ },
		func(_ *simtest.ScriptedLP, ctx *sim.Context) { ctx.Fail("") },
		func(_ *simtest.ScriptedLP, ctx *sim.Context) { ctx.Trace(0) },
		func(_ *simtest.ScriptedLP, ctx *sim.Context) { ctx.Trace(0, 0) },
		func(_ *simtest.ScriptedLP, ctx *sim.Context) { ctx.Trace(0); ctx.Trace(1) },
		func(_ *simtest.ScriptedLP, ctx *sim.Context) { ctx.Trace(1); ctx.Trace(0) },
		func(_ *simtest.ScriptedLP, ctx *sim.Context) { ctx.Publish(0, 1, 0, sim.Payload{}) },
		func(_ *simtest.ScriptedLP, ctx *sim.Context) { ctx.Send(0, 2, 0, sim.Payload{}) },
		func(_ *simtest.ScriptedLP, ctx *sim.Context) { ctx.Send(0, 1, 1, sim.Payload{}) },
	}
	for _, payload := range []sim.Payload{{}, {1}, {0, 1}, {0, 0, 1}, {0, 0, 0, 1}} {
		steps = append(steps, func(_ *simtest.ScriptedLP, ctx *sim.Context) { ctx.Send(0, 1, 0, payload) })
	}
	var digests []sim.Digest
	for index, step := range steps {
		digest := runSingleStep(t, step).Digest
		if other := slices.Index(digests, digest); other >= 0 {
			t.Errorf("steps %d and %d have the same digest", other, index)
		}
		digests = append(digests, digest)
	}
	result := runSingleStep(t, func(_ *simtest.ScriptedLP, ctx *sim.Context) { ctx.Output(9, math.MinInt64, math.MaxInt64) })
	expected := []sim.Record{{Time: 5, Kind: 9, ValueCount: 2, Values: [sim.MaxRecordValues]int64{math.MinInt64, math.MaxInt64}}}
	if actual := result.DecodeRecords(0); result.Digest != digests[0] || !slices.Equal(actual, expected) {
		t.Errorf("records are %v with digest %s, expected %v with %s", actual, result.Digest, expected, digests[0])
	}
}

func TestContractViolationFailsTheLPAndDiscardsItsStep(t *testing.T) {
	for message, step := range map[string]stepFunc{
		"below the lookahead":   func(_ *simtest.ScriptedLP, ctx *sim.Context) { ctx.Send(0, 0, 0, sim.Payload{}) },
		"destination 1 is out":  func(_ *simtest.ScriptedLP, ctx *sim.Context) { ctx.Send(1, 1, 0, sim.Payload{}) },
		"topic 1 is out":        func(_ *simtest.ScriptedLP, ctx *sim.Context) { ctx.Publish(1, 1, 0, sim.Payload{}) },
		"requires Model.Caller": func(_ *simtest.ScriptedLP, ctx *sim.Context) { ctx.Call(0, nil) },
		"the maximum is":        func(_ *simtest.ScriptedLP, ctx *sim.Context) { ctx.Trace(0, make([]int64, 99)...) },
		"WakeTime 5":            func(lp *simtest.ScriptedLP, _ *sim.Context) { lp.Timer = 5 },
	} {
		result := runSingleStep(t, func(lp *simtest.ScriptedLP, ctx *sim.Context) { ctx.Trace(1); step(lp, ctx) })
		if result.Failure == nil || !strings.Contains(result.Failure.Error(), message) || len(result.LPs[0].Records) > 0 {
			t.Errorf("failure is %#v with records %v, expected %q and none", result.Failure, result.LPs[0].Records, message)
		}
	}
}

func TestEventBudgetAppliesPerSpan(t *testing.T) {
	model := simtest.NewScriptedModel(100, simtest.ScriptedLP{
		OnStep: func(lp *simtest.ScriptedLP, ctx *sim.Context, _ []sim.Event) { lp.Timer = ctx.Now() + 1 },
	})
	model.SpanLength, model.EventBudget = 10, 10
	if result := runModel(t, model); result.Failure != nil || result.Stats.EventsCommitted != 100 {
		t.Errorf("at the budget: failure %v after %d events", result.Failure, result.Stats.EventsCommitted)
	}
	model.EventBudget = 9
	if failure := runModel(t, model).Failure; failure == nil || failure.Cause != sim.FailureEventBudget || failure.Time != 9 {
		t.Errorf("over the budget: failure is %#v, expected the event budget at time 9", failure)
	}
}

// faultyCaller returns the configured errors.
type faultyCaller struct {
	simtest.HashCaller
	callErr, verifyErr error
}

func (c *faultyCaller) CallBatch(calls []sim.Call) error {
	return errors.Join(c.HashCaller.CallBatch(calls), c.callErr)
}
func (c *faultyCaller) Verify() error { return c.verifyErr }

func TestCallerErrorAbortsTheRun(t *testing.T) {
	var model sim.Model
	for seed, probe := uint64(0), new(simtest.HashCaller); probe.CommittedChecksum.Load() == 0; seed++ {
		model = simtest.NewRandomModel(seed)
		model.Caller = probe
		runModel(t, model)
	}
	cause := errors.New("controller exited")
	for _, model.Caller = range []sim.Caller{&faultyCaller{callErr: cause}, &faultyCaller{verifyErr: cause}} {
		if result, err := sequential.Run(t.Context(), model, sequential.Options{}); result != nil || !errors.Is(err, cause) {
			t.Errorf("result is %v and error %v, expected only the caller's error", result, err)
		}
	}
}

func TestDrawBelowIsUniformOverConsecutiveArguments(t *testing.T) {
	var counts [10]int
	for index := range uint64(100_000) {
		counts[sim.NewSeed(1, index%2).DrawBelow(index/2%50, index/100%10, sim.Time(index/1000), int64(len(counts)))]++
	}
	if slices.Min(counts[:]) < 9600 || slices.Max(counts[:]) > 10400 {
		t.Errorf("counts are %v, expected about 10000 each", counts)
	}
}

func TestEventSorterMatchesStableSort(t *testing.T) {
	var sorter sim.EventSorter
	random := simtest.NewRandom(1)
	for length := range 300 {
		actual := make([]sim.Event, length)
		for index := range actual {
			actual[index] = sim.Event{Sender: sim.LPID(index % (1 + length%40)), Payload: sim.Payload{int64(index)}}
			actual[index].ReceiveTime = sim.Time(random.IntN(1 + length%3))
		}
		expected := slices.Clone(actual)
		slices.SortStableFunc(expected, func(a, b sim.Event) int { return sim.CompareEvents(&a, &b) })
		if sorter.SortEvents(actual); !slices.Equal(actual, expected) {
			t.Fatalf("%d events are sorted as %v, expected %v", length, actual, expected)
		}
	}
}
