package rehearsal

import (
	"context"
	"errors"
	"reflect"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/verdict"
)

// yieldingRunner lets every delegation finish or block before it starts a run.
type yieldingRunner struct{ LocalRunner }

func (r yieldingRunner) Run(ctx context.Context, fleet *Fleet, request RunRequest, options Options) (*sim.Result, verdict.Stats, error) {
	synctest.Wait()
	return r.LocalRunner.Run(ctx, fleet, request, options)
}

func TestDelegationChangesNeitherVerdictNorRunCount(t *testing.T) {
	fleet, options := newTestFleet(t, ""), Options{Engine: EngineSequential}
	change, source := parseInput(t, "services: [api], set: {crash_after: 2h}", apiHostLoss)
	expected, expectedStats, err := Evaluate(t.Context(), LocalRunner{}, fleet, change, source, options)
	requireNoError(t, err)
	for acceptedMask := 0b010; acceptedMask <= 0b110; acceptedMask += 0b010 {
		synctest.Test(t, func(t *testing.T) {
			var delegatedCount atomic.Int32
			options.Delegate = func(ctx context.Context, candidate RunRequest, options Options) (*Replicate, error) {
				if acceptedMask>>candidate.Replicate&1 == 0 {
					return nil, nil
				}
				delegatedCount.Add(1)
				return EvaluateReplicate(ctx, LocalRunner{}, fleet, candidate.RunSpec, options)
			}
			actual, stats, err := Evaluate(t.Context(), yieldingRunner{}, fleet, change, source, options)
			requireNoError(t, err)
			if !reflect.DeepEqual(actual, expected) || stats.Runs != expectedStats.Runs || delegatedCount.Load() == 0 {
				t.Errorf("%d delegations and %d runs gave\n%+v, expected %d runs and\n%+v", delegatedCount.Load(), stats.Runs, actual, expectedStats.Runs, expected)
			}
		})
	}
}

func TestOnlyTheErrorOfANeededReplicateFailsAnEvaluation(t *testing.T) {
	fleet, errDelegated := newTestFleet(t, ""), errors.New("delegated replicate failed")
	options := Options{Engine: EngineSequential, Delegate: func(ctx context.Context, candidate RunRequest, _ Options) (*Replicate, error) {
		if candidate.Replicate > 1 {
			<-ctx.Done()
		}
		return nil, errDelegated
	}}
	// The placebo dismisses the violations of the second change, so its replicates are not needed.
	for edit, expected := range map[string]error{"set: {crash: always}": errDelegated, "multiply: {cpu_cost: 1.02}": nil} {
		change, source := parseInput(t, "services: [batch], "+edit, "")
		synctest.Test(t, func(t *testing.T) {
			if _, _, err := Evaluate(t.Context(), yieldingRunner{}, fleet, change, source, options); !errors.Is(err, expected) {
				t.Errorf("%s: error is %v, expected %v", edit, err, expected)
			}
		})
	}
}
