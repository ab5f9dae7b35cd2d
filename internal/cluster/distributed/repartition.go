package distributed

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/sim"
)

const (
	// meanReviewInterval is the mean time between two reviews of an attempt's layout.
	// It varies, so that runs which started together do not take the same idle cores.
	meanReviewInterval = 2 * reportInterval
	// hotPartitionFactor times the mean event rate makes a partition hot.
	hotPartitionFactor = 3
	// idleCoresTimeout excludes a peer that is too slow to be of use.
	idleCoresTimeout = 100 * time.Millisecond
)

// reviewLayout requests a checkpoint ahead of the interval when the run should be
// split or has a hot partition. It returns when the attempt ends.
func (a *attempt) reviewLayout() {
	reviewedStats := make([]sim.Stats, len(a.addresses))
	// A hot partition that no checkpoint can fix causes ever fewer checkpoints.
	hotReviewCount, requiredCount := 0, 1
	for {
		select {
		case <-a.ctx.Done():
			return
		case <-time.After(meanReviewInterval*3/4 + rand.N(meanReviewInterval/2)):
		}
		if a.job.IsSplitLater && len(a.addresses) == 1 && len(a.job.PlacePartitions(a.isUsable)) > 1 {
			a.isSplitPending.Store(true)
			a.isCheckpointRequested.Store(true)
		}
		if !a.job.DisableRebalancing && a.hasHotPartition(reviewedStats) {
			if hotReviewCount++; hotReviewCount == requiredCount {
				requiredCount *= 2
				a.isCheckpointRequested.Store(true)
			}
		}
	}
}

// hasHotPartition compares the events executed since reviewedStats, and updates those. It waits
// for a new report of every partition, or the first to report would look hot.
func (a *attempt) hasHotPartition(reviewedStats []sim.Stats) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var total, maximum int64
	for index, stats := range a.stats {
		if stats.GVTRounds == reviewedStats[index].GVTRounds {
			return false
		}
		recent := stats.EventsExecuted - reviewedStats[index].EventsExecuted
		total, maximum = total+recent, max(maximum, recent)
	}
	copy(reviewedStats, a.stats)
	return maximum*int64(len(a.stats)) > hotPartitionFactor*total
}

// isRepartitionDue decides, at a complete checkpoint, whether to restart from it.
func (a *attempt) isRepartitionDue() bool {
	return a.isSplitPending.Load() ||
		!a.job.DisableRebalancing && a.recentProfile.IsRebalanceWorthwhile(a.assignment, len(a.addresses), a.outcome.RebalanceCount)
}

// ListIdleCores asks each worker, which may be this one, for Config.CountIdleCores.
// A worker that does not answer promptly has none.
func (n *Node) ListIdleCores(ctx context.Context, addresses []string) []int {
	ctx, cancel := context.WithTimeout(ctx, idleCoresTimeout)
	defer cancel()
	request := &twinv1.PeerRequest{Message: &twinv1.PeerRequest_CountIdleCores{CountIdleCores: &twinv1.PeerSignal{}}}
	idleCores := make([]int, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		group.Go(func() {
			if address == n.config.Address {
				idleCores[index] = n.config.CountIdleCores()
			} else if response, err := n.callPeer(ctx, address, request); err == nil {
				idleCores[index] = int(response.GetIdleCores())
			}
		})
	}
	group.Wait()
	return idleCores
}
