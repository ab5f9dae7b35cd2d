package differential_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/differential"
	"github.com/kobaltline/twin/internal/sim/sequential"
	"github.com/kobaltline/twin/internal/sim/simtest"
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
