package timewarp_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/timewarp"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/simtest"
)

// Partition 0 is stalled, so GVT stays at 0 and only the limit under test can stop partition 1.
func TestEachLimitStopsSpeculationWithoutDeadlock(t *testing.T) {
	const endTime = 5000
	for name, test := range map[string]struct {
		throttle timewarp.ThrottleOptions
		limited  bool
	}{
		"none":    {timewarp.ThrottleOptions{DisableCredits: true, DisableMemoryLimit: true, CreditBytes: 1, MemoryLimitBytes: 1}, false},
		"window":  {timewarp.ThrottleOptions{FixedWindow: 50}, true},
		"credits": {timewarp.ThrottleOptions{CreditBytes: 1000}, true},
		"memory":  {timewarp.ThrottleOptions{MemoryLimitBytes: 20_000}, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, simtest.NewScriptedModel(endTime, newRecorder(), newTicker(0)), timewarp.Options{Throttle: test.throttle})
			h.runPartition(1, sim.Never)
			if executed := h.partitions[1].Stats().EventsExecuted; executed == 0 || (executed < 200) != test.limited {
				t.Errorf("partition 1 executed %d of %d events, expected limited = %t", executed, endTime, test.limited)
			}
			h.finishRun()
		})
	}
}

func TestSinglePartitionSavesNoState(t *testing.T) {
	model := simtest.NewRandomModel(1)
	result, err := timewarp.RunLocal(t.Context(), model, simtest.NewBlockLayout(model.LPCount, 1), timewarp.Options{})
	testsupport.RequireNoError(t, err)
	if stats := result.Stats; stats.StatesSaved != 0 || stats.EventsExecuted != stats.EventsCommitted || stats.EventsExecuted == 0 {
		t.Errorf("stats are %+v, expected no saved state and no wasted event", stats)
	}
}

func TestPacedRunKeepsResultAndTakesItsTime(t *testing.T) {
	model := simtest.NewScriptedModel(101, newTicker(1), newTicker(0))
	start := time.Now()
	result, err := timewarp.RunLocal(t.Context(), model, simtest.NewBlockLayout(2, 2), timewarp.Options{UnitsPerSecond: 1000})
	testsupport.RequireNoError(t, err)
	if elapsed := time.Since(start); elapsed < 100*time.Millisecond {
		t.Errorf("100 units at 1000 per second took %v", elapsed)
	}
	testsupport.RequireNoError(t, simtest.CompareResults(runSequential(t, model), result))
}

func TestCancelledRunHasNoResult(t *testing.T) {
	cause := errors.New("peer lost")
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	model := simtest.NewScriptedModel(1<<40, newTicker(1), newTicker(0))
	result, err := timewarp.RunLocal(ctx, model, simtest.NewBlockLayout(2, 2),
		timewarp.Options{OnGVT: func(sim.Time, sim.Stats) { cancel(cause) }})
	if result != nil || !errors.Is(err, cause) {
		t.Errorf("result is %v and error %v, expected only the cause of the cancellation", result, err)
	}
}

func TestConservativeEngineNeverSpeculates(t *testing.T) {
	for seed := range uint64(100) {
		model := simtest.NewRandomModel(seed)
		network := simtest.NewRandomNetwork(seed, model.LPCount)
		network.Options.Throttle.Conservative = true
		stats := checkNetworkRun(t, network, model, runSequential(t, model)).Result.Stats
		if stats.StatesSaved+stats.Rollbacks+stats.AntiMessages != 0 || stats.EventsExecuted != stats.EventsCommitted {
			t.Fatalf("seed %d: stats are %+v, expected no speculation", seed, stats)
		}
	}
}

// GVT advances once, within the rate limit of OnGVT, and the pace then keeps the run idle for days.
func TestIdlePacedRunReportsItsLatestGVT(t *testing.T) {
	const timer = 1_000_000
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	model := simtest.NewScriptedModel(2*timer, newSender(0, timer, 1, 1), newRecorder())
	_, err := timewarp.RunLocal(ctx, model, simtest.NewBlockLayout(2, 2), timewarp.Options{
		UnitsPerSecond: 1,
		OnGVT: func(gvt sim.Time, _ sim.Stats) {
			if gvt == timer {
				cancel()
			}
		},
	})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected the cancellation by the report of GVT %d", err, timer)
	}
}
