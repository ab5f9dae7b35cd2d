package replication

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

const (
	probeIntervalTicks = 2
	// The fetch timeout doubles each time that it expires. On a slow link, a repeated page would delay the next.
	minFetchTimeoutTicks = 20
	maxFetchTimeoutTicks = 160
)

// recoveryBarrier is the state of the recovery barrier, which every start passes before Raft runs. Raft assumes
// that a disk retains every synced write, and an old disk looks like a clean restart. So the replica
// first collects the term and log position of enough peers to cover anything that it may have
// acknowledged or voted for, and copies the most up-to-date log. See docs/internals/replication.md.
type recoveryBarrier struct {
	// replies holds, by peer, a probe reply that carried the current boot IDs.
	replies []*header
	// donor is the reply with the most up-to-date log, while that log is fetched.
	donor *header
	// fetchTick is the tick of the last fetch request.
	fetchTick uint64
}

// enterBarrier stops Raft, and stores bootIDs with a new, greater ID for this replica.
func (r *replica) enterBarrier(bootIDs []storage.BootID) error {
	bootIDs[r.index] = storage.BootID{Counter: bootIDs[r.index].Counter + 1, Nonce: r.random.Uint64()}
	metadata := r.store.Metadata()
	metadata.BootIDs = bootIDs
	if err := r.store.Save(metadata, nil); err != nil {
		return err
	}
	r.raft = nil
	r.requests.recoveryRead = r.requestRead()
	if err := r.resetBarrier(); err != nil {
		return err
	}
	return r.evaluateBarrier()
}

func (r *replica) resetBarrier() error {
	r.barrier = &recoveryBarrier{replies: make([]*header, len(r.peers))}
	return r.sendProbes()
}

func (r *replica) sendProbes() error {
	for peer := range r.peers {
		if peer == r.index {
			continue
		}
		if err := r.send(peer, kindProbe, nil); err != nil {
			return err
		}
	}
	return nil
}

func (r *replica) tickBarrier() error {
	if r.barrier.donor != nil && r.tickCount-r.barrier.fetchTick > r.fetchTimeoutTicks {
		r.fetchTimeoutTicks = min(2*r.fetchTimeoutTicks, maxFetchTimeoutTicks)
		return r.resetBarrier()
	}
	if r.tickCount%probeIntervalTicks == 0 {
		return r.sendProbes()
	}
	return nil
}

func (r *replica) stepBarrier(m message) error {
	switch m.Kind {
	case kindProbeReply:
		if r.barrier.donor == nil {
			r.barrier.replies[m.From] = &m.header
			return r.evaluateBarrier()
		}
	case kindCommittedEntries:
		return r.storeCommittedEntries(m)
	case kindLogSuffix:
		return r.storeLogSuffix(m)
	case kindCompacted:
		if m.payload.GetIndex() == r.store.Applied().Index {
			r.startTransfer(int(m.From))
		}
	default: // A recovering replica takes no part in Raft.
	}
	return nil
}

// replySummary aggregates the probe replies and the replica's own disk.
type replySummary struct {
	hasQuorum       bool
	emptyCount      int
	clusterConflict bool
	maxTerm         uint64
	// donor is the reply with the most up-to-date log, or nil if none exceeds the replica's own.
	donor *header
}

func (r *replica) summarizeReplies() replySummary {
	metadata := r.store.Metadata()
	summary := replySummary{maxTerm: metadata.Term}
	if !metadata.Initialized {
		summary.emptyCount++
	}
	clusterID, last := metadata.ClusterID, r.store.Last()
	replyCount, pastBarrierCount := 0, 0
	// restoredCount counts the replicas that cannot have the entry which completes the cluster ID.
	restoredCount := 0
	if clusterID.IsProvisional() && last.Index == r.store.Applied().Index {
		restoredCount++
	}
	for _, reply := range r.barrier.replies {
		if reply == nil {
			continue
		}
		replyCount++
		if reply.PastBarrier {
			pastBarrierCount++
		}
		if !reply.Initialized {
			summary.emptyCount++
		}
		summary.clusterConflict = summary.clusterConflict || clusterID.ConflictsWith(reply.ClusterID)
		if reply.ClusterID != (storage.ClusterID{}) && (clusterID == storage.ClusterID{} || clusterID.IsProvisional()) {
			clusterID = reply.ClusterID
		}
		if reply.ClusterID.IsProvisional() && reply.Last.Index == reply.AppliedIndex {
			restoredCount++
		}
		summary.maxTerm = max(summary.maxTerm, reply.Term)
		if last.Less(reply.Last) {
			summary.donor, last = reply, reply.Last
		}
	}
	// An entry that a majority lacks was not committed, so a complete ID comes from an earlier restore.
	summary.clusterConflict = summary.clusterConflict || restoredCount > r.getFaultTolerance() && !clusterID.IsProvisional()
	summary.hasQuorum = pastBarrierCount > r.getFaultTolerance() || replyCount == len(r.peers)-1
	return summary
}

func (r *replica) evaluateBarrier() error {
	summary := r.summarizeReplies()
	if !summary.hasQuorum || summary.emptyCount > r.getFaultTolerance() || summary.clusterConflict {
		return nil
	}
	if summary.donor == nil {
		return r.passBarrier(summary.maxTerm, nil)
	}
	r.barrier.donor = summary.donor
	return r.sendFetch()
}

func (r *replica) sendFetch() error {
	if r.barrier.donor == nil {
		return nil
	}
	r.barrier.fetchTick = r.tickCount
	return r.send(int(r.barrier.donor.From), kindFetch, nil)
}

// answerFetch sends the log after the requester's applied index. Committed entries are paged. The
// uncommitted suffix is one message, because the requester must store it atomically.
func (r *replica) answerFetch(request message) (err error) {
	from, after := int(request.From), request.AppliedIndex
	answer := &raftpb.Message{Index: &after}
	if after < r.store.Compacted().Index {
		r.pinLog()
		return r.send(from, kindCompacted, answer)
	}
	appliedIndex := r.store.Applied().Index
	if answer.Entries, err = r.store.Entries(after+1, appliedIndex+1, r.maxBatchBytes); err != nil {
		return err
	}
	if after+uint64(len(answer.Entries)) < appliedIndex {
		return r.send(from, kindCommittedEntries, answer)
	}
	if answer.Entries, err = r.store.Entries(after+1, r.store.Last().Index+1, math.MaxUint64); err != nil {
		return err
	}
	return r.send(from, kindLogSuffix, answer)
}

// skipStoredEntries returns the entries from the first one that the log does not contain, so that
// storing them truncates the log only at a conflict.
func (r *replica) skipStoredEntries(entries []*raftpb.Entry) []*raftpb.Entry {
	for len(entries) > 0 && r.store.Contains(getPosition(entries[0])) {
		entries = entries[1:]
	}
	return entries
}

func (r *replica) storeCommittedEntries(m message) error {
	if m.payload.GetIndex() != r.store.Applied().Index {
		return nil
	}
	entries := m.payload.GetEntries()
	if err := r.store.Save(r.store.Metadata().WithMinimumTerm(m.Term), r.skipStoredEntries(entries)); err != nil {
		return err
	}
	if err := r.applyEntries(entries); err != nil {
		return err
	}
	return r.sendFetch()
}

func (r *replica) storeLogSuffix(m message) error {
	donor := r.barrier.donor
	if donor == nil || m.Last.Less(donor.Last) || m.payload.GetIndex() != r.store.Applied().Index {
		return nil
	}
	var entries []*raftpb.Entry
	if r.store.Last().Less(m.Last) {
		entries = r.skipStoredEntries(m.payload.GetEntries())
	}
	return r.passBarrier(max(r.summarizeReplies().maxTerm, m.Term), entries)
}

// passBarrier atomically stores the log suffix and term, and starts Raft. The vote for itself keeps
// the replica from voting a second time in a term whose vote the disk has lost.
func (r *replica) passBarrier(term uint64, entries []*raftpb.Entry) error {
	metadata := r.store.Metadata()
	metadata.Term, metadata.Vote = term, getRaftID(r.index)
	metadata.Initialized = true
	if err := r.store.Save(metadata, entries); err != nil {
		return err
	}
	r.barrier = nil
	return r.restartRaft()
}
