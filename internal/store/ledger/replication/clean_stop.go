package replication

import (
	"context"
	"math"
	"slices"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

// cleanStopCheck lets a replica restart while f peers are down.
//
// A disk with a storage.CleanStop holds every write of the run that stored it. It is old only if a later run
// has passed the barrier. Each such run first told its boot ID to all f witnesses, or to enough peers to include
// one. Then f+1 replicas have that ID, so a witness that loses it learns it again in its own barrier. So the replica
// may skip the rest of the barrier, and restart as in plain Raft, after two rounds of replies from all witnesses:
//
//  1. Its boot ID has the counter of the stopped run and a greater nonce, which makes the replies fresh.
//     The ID of a later run would supersede it, and cancel the check.
//  2. Its boot ID has the next counter, which a start from a copy of the same disk would find in round 1.
type cleanStopCheck struct {
	witnesses []int
	// isFirstRound forbids passing the barrier with the current boot ID.
	isFirstRound bool
}

// storeCleanStop must be the replica's last step. recoveredPeers lists the peers that are likely to be up at the next start.
func (r *replica) storeCleanStop(recoveredPeers []int) error {
	metadata, witnessCount := r.store.Metadata(), r.getFaultTolerance()
	if r.barrier != nil || witnessCount == 0 || len(recoveredPeers) < witnessCount {
		return nil
	}
	metadata.CleanStop = &storage.CleanStop{Index: r.index, Witnesses: recoveredPeers[:witnessCount]}
	return r.store.Save(metadata, nil)
}

// enterFirstBarrier starts the barrier of a new process.
func (r *replica) enterFirstBarrier(bootIDs []storage.BootID) error {
	stop, previous := r.store.Metadata().CleanStop, bootIDs[r.index]
	// Near the end of its range, the nonce would have too few values left to be fresh.
	if stop == nil || stop.Index != r.index || previous.Nonce > math.MaxUint64-math.MaxUint32 {
		return r.enterBarrier(bootIDs, nil)
	}
	bootIDs[r.index].Nonce += 1 + r.random.Uint64N(math.MaxUint64-previous.Nonce)
	return r.storeBootIDs(bootIDs, &cleanStopCheck{witnesses: stop.Witnesses, isFirstRound: true})
}

// hasWitnessReplies reports whether the current round of the check is complete.
func (r *replica) hasWitnessReplies() bool {
	return r.cleanStop != nil && !slices.ContainsFunc(r.cleanStop.witnesses, func(peer int) bool {
		return r.barrier.replies[peer] == nil || !r.barrier.replies[peer].PastBarrier
	})
}

// storeCleanStop is replica.storeCleanStop with the peers that serve now. The event loop must have ended.
func (n *Node) storeCleanStop(r *replica) error {
	if r.barrier != nil {
		return nil
	}
	var recoveredPeers []int
	for peer, status := range n.ListReplicas(context.Background()) {
		if status.State == StateLeader || status.State == StateFollower || status.State == StateCandidate {
			recoveredPeers = append(recoveredPeers, peer)
		}
	}
	return r.storeCleanStop(recoveredPeers)
}
