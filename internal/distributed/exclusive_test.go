package distributed

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobaltline/twin/internal/sim/timewarp"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/simtest"
)

func TestExclusiveSlotGoesToTheMostUrgentWaiterAfterItsHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slot exclusiveSlot
		var order []int
		releaseHolder := testsupport.RequireValue(slot.acquire(t.Context(), 3))
		for index, priority := range []int{2, 1, 2, 0} {
			go func() {
				defer testsupport.RequireValue(slot.acquire(t.Context(), priority))()
				order = append(order, index)
			}()
			synctest.Wait()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := slot.acquire(ctx, 0)
		testsupport.RequireError(t, err, context.DeadlineExceeded)
		releaseHolder()
		synctest.Wait()
		testsupport.AssertEqual(t, "order", order, []int{3, 1, 0, 2})
	})
}

func TestRaisedPriorityReachesTheWaitForAnExclusiveSlot(t *testing.T) {
	runInCluster(t, 2, func(t *testing.T, cluster *testCluster) {
		for _, busyNode := range cluster.nodes {
			slot := &busyNode.exclusiveSlot
			releaseHolder := testsupport.RequireValue(slot.acquire(t.Context(), 0))
			var priority atomic.Int64
			priority.Store(2)
			waiting := cluster.startRun(0, simtest.NewRandomModel(1, 2), func(config *RunConfig) {
				config.Settings.IsExclusive, config.GetPriority = true, func() int { return int(priority.Load()) }
			})
			for _, expected := range []int{2, 0} {
				priority.Store(int64(expected))
				testsupport.WaitUntil(t, "the run waits at its current priority", func() bool {
					slot.mutex.Lock()
					defer slot.mutex.Unlock()
					return len(slot.requests) == 2 && slot.requests[1].priority == expected
				})
			}
			releaseHolder()
			testsupport.AssertEqual(t, "attempt count", waiting.finish().AttemptCount, 1)
		}
	})
}

func TestRunsContinueWithoutASuspendedNode(t *testing.T) {
	runInCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		// The first run holds all slots, and its coordinator blocks as in a read from a stalled disk.
		blocked, unblock := make(chan struct{}), make(chan struct{})
		stalled := cluster.startRun(0, newSlowModel(3), func(config *RunConfig) {
			config.Settings.IsExclusive = true
			block := sync.OnceFunc(func() { close(blocked); <-unblock })
			config.BeforeRound = func(*timewarp.Node, []string) error { block(); return nil }
		})
		<-blocked
		waiting := cluster.startRun(1, simtest.NewRandomModel(1, 3), func(config *RunConfig) {
			config.Settings.IsExclusive, config.Peers = true, []string{cluster.addresses[0], cluster.addresses[2]}
		})
		cluster.nodes[0].SuspendLinks(errRefused)
		testsupport.AssertEqual(t, "workers", waiting.finish().WorkerCount, 2)
		close(unblock)
		<-stalled.done
		testsupport.RequireError(t, stalled.err, ErrClosed)
		cluster.nodes[0].ResumeLinks()
		testsupport.AssertEqual(t, "workers after the stall", cluster.startRun(0, simtest.NewRandomModel(2, 3)).finish().WorkerCount, 3)
	})
}
