package rehearsal

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobaltline/twin/internal/base/runqueue"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

var testTicket = runqueue.New(1).NewTicket(0)

func newTestRun(context.Context, *runqueue.Ticket) (*storedControl, error) {
	return &storedControl{Control: verdict.NewControl(model.NewResult(make([]model.ServiceRecords, 1)))}, nil
}

func newTestKey(index byte) controlKey { return controlKey{run: RunID{index}} }

func TestCacheEvictsABaseAfterTheRunsThatShareItsMemory(t *testing.T) {
	sample, _ := newTestRun(t.Context(), testTicket)
	runBytes := sample.measureSize()
	cache := NewControlCache(3 * runBytes)
	base, _ := cache.getOrRun(t.Context(), testTicket, newTestKey(0), newTestRun)
	for index := range byte(5) {
		if _, err := cache.getOrRun(t.Context(), testTicket, newTestKey(index+1), func(context.Context, *runqueue.Ticket) (*storedControl, error) {
			run, err := newTestRun(t.Context(), testTicket)
			run.base = base
			return run, err
		}); err != nil || cache.sizeBytes > 3*runBytes {
			t.Fatalf("cache holds %d bytes with a limit of %d; error %v", cache.sizeBytes, 3*runBytes, err)
		}
	}
	if cache.Resize(runBytes); cache.controls.Len() != 1 || !cache.controls.Contains(newTestKey(0)) {
		t.Errorf("cache holds %v, expected only the base", cache.controls.Keys())
	}
	if cache.Resize(0); cache.sizeBytes != 0 {
		t.Errorf("empty cache counts %d bytes", cache.sizeBytes)
	}
}

func TestWaitingCallersShareOneExecutionAfterTheFirstFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := NewControlCache(1 << 20)
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			_, err := cache.getOrRun(ctx, testTicket, newTestKey(0), func(context.Context, *runqueue.Ticket) (*storedControl, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			})
			if !errors.Is(err, context.Canceled) {
				t.Errorf("canceled caller has error %v", err)
			}
		}()
		synctest.Wait()
		var executionCount, resultCount atomic.Int32
		for range 4 {
			go func() {
				if run, _ := cache.getOrRun(t.Context(), testTicket, newTestKey(0), func(context.Context, *runqueue.Ticket) (*storedControl, error) {
					executionCount.Add(1)
					return newTestRun(t.Context(), testTicket)
				}); run != nil {
					resultCount.Add(1)
				}
			}()
		}
		if synctest.Wait(); executionCount.Load() != 0 {
			t.Error("a caller executed a run that was in progress")
		}
		cancel()
		if synctest.Wait(); executionCount.Load() != 1 || resultCount.Load() != 4 {
			t.Errorf("%d executions gave %d results, expected 1 and 4", executionCount.Load(), resultCount.Load())
		}
	})
}

func TestExecutionEndsOnlyWithItsLastCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := NewControlCache(1 << 20)
		var executionCount atomic.Int32
		var cancelFunctions []context.CancelFunc
		for range 2 {
			ctx, cancel := context.WithCancel(t.Context())
			cancelFunctions = append(cancelFunctions, cancel)
			go func() {
				_, _ = cache.getOrRun(ctx, testTicket, newTestKey(0), func(ctx context.Context, _ *runqueue.Ticket) (*storedControl, error) {
					executionCount.Add(1)
					<-ctx.Done()
					return nil, ctx.Err()
				})
			}()
			synctest.Wait()
		}
		for index, cancel := range cancelFunctions {
			cancel()
			if synctest.Wait(); cache.contains(newTestKey(0)) != (index == 0) || executionCount.Load() != 1 {
				t.Errorf("after %d cancellations: %d executions, in progress: %v", index+1, executionCount.Load(), cache.contains(newTestKey(0)))
			}
		}
	})
}

func TestCacheFreesOldRecordingsAndOldFetchedResultsBelowItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := NewControlCache(1 << 20)
		useControl := func(key controlKey) {
			testsupport.RequireValue(cache.getOrRun(t.Context(), testTicket, key, newTestRun))
		}
		unused, used := controlKey{recordingID: "old"}, controlKey{recordingID: "old", run: RunID{1}}
		useControl(unused)
		useControl(used)
		time.Sleep(2 * otherRecordingRetention)
		useControl(controlKey{recordingID: "new", run: RunID{255}, isFetched: true})
		if !cache.contains(unused) {
			t.Error("the warming of a recording has evicted a control of the current one")
		}
		time.Sleep(2 * otherRecordingRetention)
		useControl(used)
		for index := range byte(2 * maxFetchedCount) {
			useControl(controlKey{recordingID: "new", run: RunID{index}, isFetched: true})
		}
		if cache.contains(unused) || !cache.contains(used) || cache.controls.Len() != 1+maxFetchedCount {
			t.Errorf("cache holds %v", cache.controls.Keys())
		}
	})
}

// Only the race detector fails this test reliably.
func TestWaitingCallerGetsAControlWithItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := NewControlCache(1 << 20)
		for index := range byte(200) {
			key, release := newTestKey(index+1), make(chan struct{})
			for range 4 {
				go func() {
					run, _ := cache.getOrRun(t.Context(), testTicket, key, func(context.Context, *runqueue.Ticket) (*storedControl, error) {
						<-release
						return newTestRun(t.Context(), testTicket)
					})
					if run.key != key {
						t.Errorf("key = %v; expected %v", run.key, key)
					}
				}()
			}
			synctest.Wait()
			close(release)
			synctest.Wait()
		}
	})
}

func TestRunsOfOneChangeEvictNoSharedControl(t *testing.T) {
	sample, _ := newTestRun(t.Context(), testTicket)
	cache := NewControlCache(6 * sample.measureSize())
	for index := range byte(20) {
		key := controlKey{run: RunID{index}, isTransient: index >= 4}
		testsupport.RequireValue(cache.getOrRun(t.Context(), testTicket, key, newTestRun))
	}
	expected := []controlKey{newTestKey(0), newTestKey(1), newTestKey(2), newTestKey(3), {run: RunID{18}, isTransient: true}, {run: RunID{19}, isTransient: true}}
	if actual := cache.controls.Keys(); !slices.Equal(actual, expected) {
		t.Errorf("cache holds %v; expected %v", actual, expected)
	}
}
