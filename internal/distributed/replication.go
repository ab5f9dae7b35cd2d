package distributed

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/store/swarm"
)

const (
	// checkpointCopyCount covers the failure of a coordinator together with one holder.
	checkpointCopyCount = 2
	// maxCheckpointCount bounds the runs whose checkpoint a Node can locate for a new coordinator.
	maxCheckpointCount = 256
)

// Replication says which workers learn the location of a run's checkpoints, so that another can resume the run if its
// coordinator fails. They also hold the copies for which the run's own workers do not suffice. The zero value names none.
type Replication struct {
	// Key identifies the run on all workers. Runs with equal keys must have equal models.
	Key string
	// Candidates lists the peers that may hold copies, most preferred first.
	Candidates []string
	// OnStored, which is optional, is called after a peer has stored a copy. It must not block.
	OnStored func(holderAddress string)
}

// replicator copies a run's checkpoints in the background, skipping those that are
// superseded before their turn.
type replicator struct {
	node        *Node
	replication Replication
	latest      chan *twinv1.RunCheckpoint
	// runSucceeded is written before latest is closed.
	runSucceeded bool
}

func (n *Node) startReplicator(replication Replication) *replicator {
	r := &replicator{node: n, replication: replication, latest: make(chan *twinv1.RunCheckpoint, 1)}
	go r.replicateCheckpoints()
	return r
}

// offerCheckpoint never blocks. Calls must not be concurrent.
func (r *replicator) offerCheckpoint(checkpoint *twinv1.RunCheckpoint) {
	r.discardPending()
	r.latest <- checkpoint
}

func (r *replicator) discardPending() {
	select {
	case <-r.latest:
	default:
	}
}

// stop deletes the copies, in the background, if the run has succeeded.
func (r *replicator) stop(runSucceeded bool) {
	r.discardPending()
	r.runSucceeded = runSucceeded
	close(r.latest)
}

func (r *replicator) replicateCheckpoints() {
	// The link's timeout bounds every call.
	ctx := context.Background()
	holders := map[string]bool{}
	for checkpoint := range r.latest {
		request := &twinv1.PeerRequest{Message: &twinv1.PeerRequest_StoreCheckpoint{StoreCheckpoint: checkpoint}}
		copyCount := 0
		for _, address := range orderByMachine(r.node.config.Address, r.replication.Candidates) {
			if copyCount == checkpointCopyCount || r.node.IsSuspected(address) {
				continue
			}
			if _, err := r.node.callPeer(ctx, address, request); err != nil {
				r.node.config.Logger.Warn("checkpoint was not copied", "error", err)
				continue
			}
			copyCount++
			holders[address] = true
			if r.replication.OnStored != nil {
				r.replication.OnStored(address)
			}
			r.node.counters.ReplicatedCheckpoints.Add(1)
		}
	}
	if !r.runSucceeded {
		return
	}
	for address := range holders {
		// A copy that is not deleted is evicted later.
		_, _ = r.node.callPeer(ctx, address, &twinv1.PeerRequest{Message: &twinv1.PeerRequest_DeleteCheckpointKey{DeleteCheckpointKey: r.replication.Key}})
	}
}

// orderByMachine moves to the front one candidate of each machine other than ownAddress's.
func orderByMachine(ownAddress string, candidates []string) []string {
	distinct, others := []string{ownAddress}, []string(nil)
	for _, candidate := range candidates {
		if slices.ContainsFunc(distinct, func(address string) bool { return swarm.IsSameMachine(address, candidate) }) {
			others = append(others, candidate)
		} else {
			distinct = append(distinct, candidate)
		}
	}
	return append(distinct[1:], others...)
}

// FindCheckpoint returns the latest checkpoint with key that one of holders has, or nil. Once it has a copy it does
// not wait long for other holders, which may have failed.
func (n *Node) FindCheckpoint(ctx context.Context, key string, holders []string) *twinv1.RunCheckpoint {
	const laterCopyTimeout = 100 * time.Millisecond
	if len(holders) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := &twinv1.PeerRequest{Message: &twinv1.PeerRequest_LoadCheckpointKey{LoadCheckpointKey: key}}
	copies := make([]*twinv1.RunCheckpoint, len(holders))
	var group sync.WaitGroup
	for index, address := range holders {
		group.Go(func() {
			if response, err := n.callPeer(ctx, address, request); err == nil {
				copies[index] = response.GetCheckpoint()
			}
			if len(copies[index].GetParts()) > 0 {
				time.AfterFunc(laterCopyTimeout, cancel)
			}
		})
	}
	group.Wait()
	latest := slices.MaxFunc(copies, func(left, right *twinv1.RunCheckpoint) int { return cmp.Compare(left.GetStep(), right.GetStep()) })
	if len(latest.GetParts()) == 0 {
		return nil
	}
	return latest
}

// storeCheckpoint keeps the later of checkpoint and the stored one, so that a stale coordinator cannot set a run back.
func (n *Node) storeCheckpoint(checkpoint *twinv1.RunCheckpoint) {
	n.checkpointsMutex.Lock()
	defer n.checkpointsMutex.Unlock()
	stored := n.loadCheckpoint(checkpoint.GetKey())
	if stored.GetStep() <= checkpoint.GetStep() {
		n.checkpoints.Add(checkpoint.GetKey(), storedCheckpoint{checkpoint, time.Now()})
	}
}

type storedCheckpoint struct {
	*twinv1.RunCheckpoint
	storeTime time.Time
}

// loadCheckpoint returns nil for an unknown key, and for a checkpoint whose parts have expired.
func (n *Node) loadCheckpoint(key string) *twinv1.RunCheckpoint {
	stored, _ := n.checkpoints.Get(key)
	if time.Since(stored.storeTime) > checkpointRetention {
		return nil
	}
	return stored.RunCheckpoint
}
