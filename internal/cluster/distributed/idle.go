package distributed

import (
	"context"
	"slices"
	"sync"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

const (
	// reservationTimeout excludes a peer that is too slow to be of use.
	reservationTimeout = 200 * time.Millisecond
	// reservationPeriod lasts until the attempt of the reserving coordinator has arrived.
	reservationPeriod = 2 * reservationTimeout
)

// ReserveIdlePeers returns those of addresses that host no shard and for which Config.IsIdle holds. For a moment, they
// then appear busy to other coordinators.
func (n *Node) ReserveIdlePeers(ctx context.Context, addresses []string, snapshotID string) []string {
	ctx, cancel := context.WithTimeout(ctx, reservationTimeout)
	defer cancel()
	request := &twinv1.PeerRequest{Message: &twinv1.PeerRequest_ReserveSnapshotId{ReserveSnapshotId: snapshotID}}
	reserved := make([]string, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			response, _ := n.callPeer(ctx, address, request) // A peer that fails is not reserved.
			if response.GetIsReserved() {
				reserved[index] = address
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(reserved, func(address string) bool { return address == "" })
}

// EstimateRoundTime returns the time of an empty call to all addresses at once, which costs this worker as much as a
// round among them. It is at most reservationTimeout.
func (n *Node) EstimateRoundTime(ctx context.Context, addresses []string) time.Duration {
	const sampleCount = 3
	ctx, cancel := context.WithTimeout(ctx, reservationTimeout)
	defer cancel()
	shortest := reservationTimeout
	for range sampleCount {
		startTime := time.Now()
		var calls sync.WaitGroup
		for _, address := range addresses {
			calls.Go(func() { _, _ = n.callPeer(ctx, address, &twinv1.PeerRequest{}) }) // A refusal is an answer too.
		}
		calls.Wait()
		if ctx.Err() == nil {
			shortest = min(shortest, time.Since(startTime))
		}
	}
	return shortest
}

func (n *Node) tryReserve(snapshotID string) bool {
	isIdle := n.config.IsIdle != nil && n.PartitionCount() == 0 && n.config.IsIdle(snapshotID)
	if !isIdle || n.isReserved.Swap(true) {
		return false
	}
	time.AfterFunc(reservationPeriod, func() { n.isReserved.Store(false) })
	return true
}
