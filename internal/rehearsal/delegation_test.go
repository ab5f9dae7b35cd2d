package rehearsal

import (
	"context"
	"encoding/json"
	"errors"
	"reflect"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/differential"
	"github.com/kobaltline/twin/internal/sim/wire"
	"github.com/kobaltline/twin/test/testsupport"
)

type delegateFunc func(context.Context, *Offer) ([]byte, error)

func (f delegateFunc) Delegate(ctx context.Context, offer *Offer) ([]byte, error) {
	return f(ctx, offer)
}

func (delegateFunc) StartWaiting() func() { return func() {} }

func (delegateFunc) HasFreeCore() bool { return true }

// newPeerDelegator executes every job as another worker would: from its JSON, and with its own cache.
func newPeerDelegator(runner Runner, fleet *Fleet) delegateFunc {
	cache := NewControlCache(1 << 30)
	return func(ctx context.Context, offer *Offer) ([]byte, error) {
		job := &Job{Options: Options{Cache: cache}}
		encoded, err := json.Marshal(offer.Job)
		if err := errors.Join(err, json.Unmarshal(encoded, job)); err != nil {
			return nil, err
		}
		return ExecuteJob(ctx, runner, fleet, job)
	}
}

// timedRunner counts runs, each of which takes one second of a synctest clock.
type timedRunner struct{ runCount atomic.Int32 }

func (r *timedRunner) Run(ctx context.Context, fleet *Fleet, request RunRequest, _ Options) (*sim.Result, verdict.Stats, error) {
	result, _, stats, err := r.RunDifferential(ctx, fleet, request, nil, false)
	return result, stats, err
}

func (r *timedRunner) RunDifferential(
	ctx context.Context, fleet *Fleet, request RunRequest, base *differential.Log, keepLog bool,
) (*sim.Result, *differential.Log, verdict.Stats, error) {
	r.runCount.Add(1)
	time.Sleep(time.Second)
	return LocalRunner{}.RunDifferential(ctx, fleet, request, base, keepLog)
}

func TestDelegationNeverChangesAVerdict(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fleet, _ := generateFleet(t, rapid.IntRange(10, 16).Draw(t, "serviceCount"), rapid.Uint64().Draw(t, "seed"))
		source := rapid.SampledFrom(scenario.ListBuiltIn()).Draw(t, "scenario")
		executeOnPeer := newPeerDelegator(LocalRunner{}, fleet)
		behaviors := rapid.SliceOfN(rapid.SampledFrom([]string{"execute", "fail", "claim later"}), 1, 7).Draw(t, "behaviors")
		options := Options{
			Cache:   NewControlCache(rapid.SampledFrom([]int64{1 << 30, 0}).Draw(t, "cacheBytes")),
			NoReuse: rapid.IntRange(0, 4).Draw(t, "reuse") == 4, ExpectsViolation: rapid.Bool().Draw(t, "expectsViolation"),
			Delegator: delegateFunc(func(ctx context.Context, offer *Offer) ([]byte, error) {
				switch behaviors[offer.Index%len(behaviors)] {
				case "fail":
					return nil, nil
				case "claim later":
					if offer.Release(); !offer.Claim() {
						return nil, nil
					}
				}
				return executeOnPeer(ctx, offer)
			}),
		}
		assertVerdictEqualsFullRuns(t, fleet, drawChange(t, fleet), &source, options)
	})
}

func TestIdleCoresShortenTheChainOfRunsAndNoCoreAddsNoRun(t *testing.T) {
	fleet := newTestFleet(t, "")
	findNoCore := delegateFunc(func(ctx context.Context, offer *Offer) ([]byte, error) {
		offer.Release()
		<-ctx.Done()
		return nil, ctx.Err()
	})
	for _, test := range []struct {
		services, scenario string
		expectsViolation   bool
		expectedDepth      time.Duration
	}{
		{"all", "", false, 2},
		{"all", "change: reverted", false, 3}, // A mild violation needs the second batch.
		{"all", "", true, 1},
		{"[api]", "", true, 1},
	} {
		change, source := parseInput(t, "services: "+test.services+", set: {crash: always}", test.scenario)
		synctest.Test(t, func(t *testing.T) {
			var serial, saturated, concurrent timedRunner
			evaluate := func(runner Runner, delegator Delegator) (verdict.Verdict, time.Duration) {
				start, options := time.Now(), Options{Cache: NewControlCache(1 << 30), Delegator: delegator, ExpectsViolation: test.expectsViolation}
				result, _, err := Evaluate(t.Context(), runner, fleet, change, source, options)
				testsupport.RequireNoError(t, err)
				defer time.Sleep(time.Minute) // Canceled runs end.
				return result, time.Since(start)
			}
			expected, _ := evaluate(&serial, nil)
			if actual, _ := evaluate(&saturated, findNoCore); !reflect.DeepEqual(actual, expected) || saturated.runCount.Load() != serial.runCount.Load() {
				t.Errorf("%+v without idle cores: %d runs gave %+v, expected %d and %+v", test, saturated.runCount.Load(), actual, serial.runCount.Load(), expected)
			}
			if actual, elapsed := evaluate(&concurrent, newPeerDelegator(&concurrent, fleet)); !reflect.DeepEqual(actual, expected) || elapsed != test.expectedDepth*time.Second {
				t.Errorf("%+v with idle cores: %v for %+v, expected %+v", test, elapsed, actual, expected)
			}
		})
	}
}

func TestStatisticsCountDelegatedRuns(t *testing.T) {
	fleet := newTestFleet(t, "")
	change, source := parseInput(t, "services: all, set: {crash: always}", "")
	synctest.Test(t, func(t *testing.T) {
		var local, peer timedRunner
		_, stats, err := Evaluate(t.Context(), &local, fleet, change, source, Options{Delegator: newPeerDelegator(&peer, fleet)})
		testsupport.RequireNoError(t, err)
		localCount, peerCount := int(local.runCount.Load()), int(peer.runCount.Load())
		if peerCount == 0 || stats.Runs != localCount+peerCount {
			t.Errorf("stats.Runs = %d; expected %d local and %d delegated runs", stats.Runs, localCount, peerCount)
		}
		time.Sleep(time.Minute) // Canceled runs end.
	})
}

func TestOnlyALongFirstPairCausesSpeculativeOffers(t *testing.T) {
	fleet := newTestFleet(t, "")
	change, source := parseInput(t, "services: all, set: {startup_time: 31s}", "")
	for _, duration := range []time.Duration{speculationDelay / 2, 2 * speculationDelay} {
		synctest.Test(t, func(t *testing.T) {
			var hasSpeculated atomic.Bool
			_, _, err := Evaluate(t.Context(), LocalRunner{}, fleet, change, source, Options{Delegator: delegateFunc(func(_ context.Context, offer *Offer) ([]byte, error) {
				if offer.Job.IsFirstControl() {
					time.Sleep(duration)
				}
				hasSpeculated.CompareAndSwap(false, offer.GetUrgency() == UrgencySpeculative)
				return nil, nil
			})})
			if err != nil || hasSpeculated.Load() != (duration > speculationDelay) {
				t.Errorf("first pair of %v: speculative offers %v, error %v", duration, hasSpeculated.Load(), err)
			}
		})
	}
}

// busyDelegator belongs to a worker whose cores execute other long runs.
type busyDelegator struct{ delegateFunc }

func (busyDelegator) HasFreeCore() bool { return false }

func TestEvaluationWithoutAFreeCoreWaitsForAnotherWorker(t *testing.T) {
	fleet := newTestFleet(t, "")
	change, source := parseInput(t, "services: all, set: {crash: always}", "")
	synctest.Test(t, func(t *testing.T) {
		var local timedRunner
		_, _, err := Evaluate(t.Context(), &local, fleet, change, source, Options{Delegator: busyDelegator{func(ctx context.Context, offer *Offer) ([]byte, error) {
			offer.Release()
			if time.Sleep(5 * time.Second); !offer.Claim() {
				return nil, nil
			}
			return ExecuteJob(ctx, LocalRunner{}, fleet, &Job{Request: offer.Job.Request})
		}}})
		if time.Sleep(time.Minute); err != nil || local.runCount.Load() != 1 {
			t.Errorf("%d local runs and error %v; expected only the first candidate", local.runCount.Load(), err)
		}
	})
}

func TestOnlyTheErrorOfANeededRunFailsAnEvaluation(t *testing.T) {
	fleet, errDelegated := newTestFleet(t, ""), errors.New("delegated run failed")
	options := Options{ExpectsViolation: true, Delegator: delegateFunc(func(ctx context.Context, offer *Offer) ([]byte, error) {
		if replicate := offer.Job.Request.Replicate; replicate == 0 {
			return nil, nil
		} else if replicate > 1 {
			<-ctx.Done()
		}
		return nil, errDelegated
	})}
	for edit, expected := range map[string]error{"services: [api], set: {crash: always}": errDelegated, harmlessChange: nil} {
		change, source := parseInput(t, edit, "")
		if _, _, err := Evaluate(t.Context(), LocalRunner{}, fleet, change, source, options); !errors.Is(err, expected) {
			t.Errorf("%s: error is %v, expected %v", edit, err, expected)
		}
	}
}

func FuzzJobResult(f *testing.F) {
	const lpCount = 3
	failure := &sim.Failure{LP: 1, Time: 7, Cause: sim.FailureEventBudget, Message: "over budget"}
	original := &jobResult{
		control: &sim.Result{Digest: sim.Digest{1}, LPs: []sim.LPResult{{Records: []byte{1}}, {ID: 1, Records: []byte{2}}, {ID: 2, Records: []byte{3}}}},
		run:     &sim.Result{Digest: sim.Digest{2}, LPs: []sim.LPResult{{}, {ID: 1, Records: []byte{2}, Failure: failure}, {ID: 2, Records: []byte{3}}}, Failure: failure},
		stats:   verdict.Stats{Runs: 2},
	}
	checkRoundTrip := func(t testing.TB, expected *jobResult) []byte {
		encoded, err := expected.encode()
		testsupport.RequireNoError(t, err)
		if actual, err := decodeJobResult(encoded, lpCount, true); !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
		return encoded
	}
	const sealBytes = 5
	encoded := checkRoundTrip(f, original)
	f.Add(encoded[:len(encoded)-sealBytes])
	f.Fuzz(func(t *testing.T, body []byte) {
		if decoded, err := decodeJobResult(wire.Seal(body, jobResultVersion), lpCount, true); err == nil {
			checkRoundTrip(t, decoded)
		}
	})
}
