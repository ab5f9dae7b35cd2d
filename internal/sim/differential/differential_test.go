package differential_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/differential"
	"github.com/kobaltline/twin/internal/sim/sequential"
	"github.com/kobaltline/twin/test/testsupport/simtest"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "seed of the first random model")
	seedCount = flag.Uint64("seed-count", 2000, "count of random models")
)

// checkAgainstFullRun requires that Run and Record from base both equal the sequential engine.
func checkAgainstFullRun(t *testing.T, seed uint64, model sim.Model, base *differential.Log) (*sim.Result, *differential.Log) {
	t.Helper()
	requireNoError := func(operation string, err error) {
		t.Helper()
		if err != nil {
			t.Fatalf("seed %d: %s: %v", seed, operation, err)
		}
	}
	expected, err := sequential.Run(t.Context(), model, sequential.Options{})
	requireNoError("sequential", err)
	actual, err := differential.Run(t.Context(), model, base)
	requireNoError("Run", err)
	requireNoError("Run", simtest.CompareResults(expected, actual))
	recorded, log, err := differential.Record(t.Context(), model, base)
	requireNoError("Record", err)
	requireNoError("Record", simtest.CompareResults(expected, recorded))
	return actual, log
}

// mutatePerturbations returns a copy with one perturbation more or fewer.
func mutatePerturbations(random *rand.Rand, model sim.Model, perturbations []simtest.Perturbation) []simtest.Perturbation {
	if len(perturbations) > 0 && random.IntN(4) == 0 {
		return perturbations[1:]
	}
	start := sim.Time(random.Int64N(int64(model.EndTime)))
	return append(slices.Clip(perturbations), simtest.Perturbation{
		LP: sim.LPID(random.IntN(model.LPCount)), Start: start, End: start + 1 + sim.Time(random.IntN(12)),
	})
}

// Each run starts from a random earlier log, so logs are derived from derived logs and used repeatedly.
func TestRandomDifferencesMatchFullRuns(t *testing.T) {
	t.Parallel()
	var total sim.Stats
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		random, model := simtest.NewRandom(seed+1<<32), simtest.NewRandomModel(seed)
		_, rootLog := checkAgainstFullRun(t, seed, model, nil)
		logs, variants := []*differential.Log{rootLog}, [][]simtest.Perturbation{nil}
		for range 4 {
			parent := max(random.IntN(len(logs)), random.IntN(len(logs)))
			perturbations := mutatePerturbations(random, model, variants[parent])
			result, log := checkAgainstFullRun(t, seed, simtest.NewRandomModel(seed, perturbations...), logs[parent])
			logs, variants = append(logs, log), append(variants, perturbations)
			total.Add(result.Stats)
		}
	}
	t.Logf("%+v", total)
	if *seedCount >= 100 && (total.EventsReused < total.EventsCommitted/4 || total.EventsCoasted == 0) {
		t.Errorf("the runs reused or woke too little: %+v", total)
	}
}

// newPipelineModel returns 20 LPs that tick every 10 units. LP 0 sends each tick's number to LP 1,
// plus offset at time 500. LP 1 remembers only its latest input.
func newPipelineModel(offset int64) sim.Model {
	lp := simtest.ScriptedLP{OnStep: func(lp *simtest.ScriptedLP, ctx *sim.Context, inbox []sim.Event) {
		lp.Timer = ctx.Now() + 10
		for _, event := range inbox {
			lp.Value = event.Payload[0]
		}
		ctx.Trace(0, lp.Value)
		if value := int64(ctx.Now()); ctx.Self() == 0 && value == 500 {
			ctx.Send(1, 10, 0, sim.Payload{value + offset})
		} else if ctx.Self() == 0 {
			ctx.Send(1, 10, 0, sim.Payload{value})
		}
	}}
	model := simtest.NewScriptedModel(2400, slices.Repeat([]simtest.ScriptedLP{lp}, 20)...)
	model.SpanLength = 100
	model.AppendParameters = func(buffer []byte, id sim.LPID) []byte {
		if id == 0 {
			return append(buffer, byte(offset))
		}
		return buffer
	}
	return model
}

func TestOnlyReachedLPsExecuteUntilTheyRejoin(t *testing.T) {
	_, base := checkAgainstFullRun(t, 0, newPipelineModel(0), nil)
	if result, _ := checkAgainstFullRun(t, 0, newPipelineModel(0), base); result.Stats.EventsExecuted != 0 {
		t.Errorf("an identical run executed %d events", result.Stats.EventsExecuted)
	}
	result, log := checkAgainstFullRun(t, 0, newPipelineModel(1), base)
	// LP 0 has 240 timers. LP 1 has a timer and an event at each of the 9 ticks from 510 to 590.
	if expected := int64(240 + 2*9); result.Stats.EventsExecuted != expected {
		t.Errorf("the run executed %d events, expected %d", result.Stats.EventsExecuted, expected)
	}
	if 4*log.OwnSizeBytes() > log.SizeBytes() {
		t.Errorf("the derived log owns %d of %d bytes although 2 of 20 LPs differ", log.OwnSizeBytes(), log.SizeBytes())
	}
}

func TestLogOfAnotherShapeIsIgnored(t *testing.T) {
	_, base := checkAgainstFullRun(t, 0, newPipelineModel(0), nil)
	model := newPipelineModel(0)
	model.EventBudget = 15
	if base.CanAccelerate(model) || !base.CanAccelerate(newPipelineModel(1)) {
		t.Error("CanAccelerate must hold exactly for the model with the log's event budget")
	}
	if result, _ := checkAgainstFullRun(t, 0, model, base); result.Failure == nil {
		t.Error("the run reused a log that had no event budget")
	}
}

// LP 1 wakes twice, so it needs two matching boundaries. Between them it is idle, but only because
// it misses an event that the logged run received.
func TestIdleLPDoesNotRejoinALogThatMovedOn(t *testing.T) {
	newModel := func(values map[sim.Time]int64) sim.Model {
		model := newPipelineModel(int64(len(values)))
		newLP := model.NewLP
		model.NewLP = func(id sim.LPID) sim.LP {
			switch id {
			case 0:
				return &simtest.ScriptedLP{OnStep: func(_ *simtest.ScriptedLP, ctx *sim.Context, _ []sim.Event) {
					for time, value := range values {
						ctx.Send(1, time, 0, sim.Payload{value})
					}
				}}
			case 1:
				return &simtest.ScriptedLP{Timer: sim.Never, OnStep: func(lp *simtest.ScriptedLP, _ *sim.Context, inbox []sim.Event) {
					lp.Value = inbox[0].Payload[0]
				}}
			}
			return newLP(id)
		}
		return model
	}
	_, base := checkAgainstFullRun(t, 0, newModel(map[sim.Time]int64{110: 1, 120: 0, 210: 1, 220: 0, 350: 9}), nil)
	checkAgainstFullRun(t, 0, newModel(map[sim.Time]int64{110: 2, 120: 0, 210: 2, 220: 0}), base)
}
