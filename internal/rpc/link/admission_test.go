package link

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestHandshakeWaitsForTheBacklogButNotForever(t *testing.T) {
	for backlogSampleCount, expected := range map[int]int{0: 1, 10: 11, 1 << 30: maxYieldCount} {
		admission, sampleCount := NewAdmission(), 0
		admission.countRunnable = func() int {
			if sampleCount++; sampleCount <= backlogSampleCount {
				return 1 << 20
			}
			return 1
		}
		admission.WaitForCPU(t.Context())
		testsupport.AssertEqual(t, "samples of the run queue", sampleCount, expected)
	}
}

func TestHandshakeStartsAfterTheRunnableGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var running sync.WaitGroup
	defer running.Wait()
	var remainingCount atomic.Int64
	for range 50 {
		remainingCount.Add(1)
		running.Go(func() { remainingCount.Add(-1) })
	}
	NewAdmission().WaitForCPU(t.Context())
	if count := remainingCount.Load(); count > maxRunnablePerCore {
		t.Errorf("%d goroutines have yet to run; expected at most %d", count, maxRunnablePerCore)
	}
}

func TestCanceledHandshakeLeavesTheQueue(t *testing.T) {
	admission := NewAdmission()
	admission.lock <- struct{}{}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	admission.WaitForCPU(ctx)
	testsupport.AssertEqual(t, "holders of the lock", len(admission.lock), 1)
}
