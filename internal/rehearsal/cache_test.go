package rehearsal

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

func newTestRun(context.Context) (*storedRun, error) {
	return &storedRun{fidelity: &verdict.Fidelity{Services: make([]verdict.ServiceFidelity, 1)}}, nil
}

func newTestKey(index byte) runKey { return runKey{request: [32]byte{index}} }

func TestCacheEvictsABaseAfterTheRunsThatShareItsMemory(t *testing.T) {
	sample, _ := newTestRun(t.Context())
	runBytes := sample.measureSize(false)
	cache := NewControlCache(3 * runBytes)
	base, _ := cache.getOrRun(t.Context(), newTestKey(0), newTestRun)
	for index := range byte(5) {
		if _, err := cache.getOrRun(t.Context(), newTestKey(index+1), func(context.Context) (*storedRun, error) {
			run, err := newTestRun(t.Context())
			run.base = base
			return run, err
		}); err != nil || cache.sizeBytes > 3*runBytes {
			t.Fatalf("cache holds %d bytes with a limit of %d; error %v", cache.sizeBytes, 3*runBytes, err)
		}
	}
	if cache.Resize(runBytes); cache.runs.Len() != 1 || !cache.runs.Contains(newTestKey(0)) {
		t.Errorf("cache holds %v, expected only the base", cache.runs.Keys())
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
			_, err := cache.getOrRun(ctx, newTestKey(0), func(context.Context) (*storedRun, error) {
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
				if run, _ := cache.getOrRun(t.Context(), newTestKey(0), func(context.Context) (*storedRun, error) {
					executionCount.Add(1)
					return newTestRun(t.Context())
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
				_, _ = cache.getOrRun(ctx, newTestKey(0), func(ctx context.Context) (*storedRun, error) {
					executionCount.Add(1)
					<-ctx.Done()
					return nil, ctx.Err()
				})
			}()
			synctest.Wait()
		}
		for index, cancel := range cancelFunctions {
			cancel()
			if synctest.Wait(); cache.containsRun(newTestKey(0)) != (index == 0) || executionCount.Load() != 1 {
				t.Errorf("after %d cancellations: %d executions, in progress: %v", index+1, executionCount.Load(), cache.containsRun(newTestKey(0)))
			}
		}
	})
}
