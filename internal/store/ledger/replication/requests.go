package replication

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

const (
	proposalRetryTicks = 30
	readRetryTicks     = 6
	// tagBytes is the size of the process ID and sequence number that identify a request.
	tagBytes = 16
)

// requests tracks the proposals and reads of this process. Raft drops both silently, so they are
// submitted again after a leader change or a timeout.
type requests struct {
	// processID is random, so that answers to another replica or an earlier process never match.
	processID uint64
	// leadership is the leader that the pending requests were last submitted to.
	leadership leadership

	lastProposal uint64
	proposals    map[uint64]*proposal
	// queue holds the sequence numbers of the proposals to submit.
	queue []uint64

	// A read index that was requested after read n began is valid for all reads up to n. So reads
	// need only these sequence numbers, each at most the one before it.
	lastRead, submittedRead, completedRead uint64
	readTick                               uint64
	confirmedReads                         []confirmedRead
	// recoveryRead is the read that must complete before the replica answers clients.
	recoveryRead uint64
}

type leadership struct{ leader, term uint64 }

type proposal struct {
	data       []byte
	submitTick uint64
}

// confirmedRead completes the reads up to sequence once the entry at index is applied.
type confirmedRead struct{ sequence, index uint64 }

func (q *requests) encodeTag(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, q.processID), sequence)
}

// decodeTag returns the sequence number at the start of data, or 0 for another process's request.
func (q *requests) decodeTag(data []byte) uint64 {
	if len(data) < tagBytes || binary.BigEndian.Uint64(data) != q.processID {
		return 0
	}
	return binary.BigEndian.Uint64(data[8:])
}

// propose queues command and returns the sequence number for environment.completeProposal.
func (r *replica) propose(command []byte) uint64 {
	q := &r.requests
	q.lastProposal++
	q.proposals[q.lastProposal] = &proposal{data: append(q.encodeTag(q.lastProposal), command...), submitTick: r.tickCount}
	q.queue = append(q.queue, q.lastProposal)
	return q.lastProposal
}

// cancelProposal stops retrying a proposal. It may still commit.
func (r *replica) cancelProposal(sequence uint64) { delete(r.requests.proposals, sequence) }

// requestRead starts a linearizable read and returns the sequence number for environment.completeReads.
func (r *replica) requestRead() uint64 {
	r.requests.lastRead++
	return r.requests.lastRead
}

func (q *requests) requeueExpired(tick uint64) {
	for sequence, pending := range q.proposals {
		if tick-pending.submitTick > proposalRetryTicks {
			pending.submitTick = tick
			q.queue = append(q.queue, sequence)
		}
	}
	slices.Sort(q.queue)
	if tick-q.readTick > readRetryTicks {
		q.submittedRead = q.completedRead
	}
}

func (r *replica) getLeadership() leadership {
	status := r.raft.BasicStatus()
	return leadership{leader: status.Lead, term: status.GetTerm()}
}

// submitRequests passes the queued proposals, in batches, and one read index request to Raft.
func (r *replica) submitRequests() {
	q := &r.requests
	if current := r.getLeadership(); current != q.leadership {
		q.leadership, q.queue, q.submittedRead = current, slices.Sorted(maps.Keys(q.proposals)), q.completedRead
	}
	queue := q.queue
	q.queue = nil
	if q.leadership.leader == raft.None {
		return
	}
	if q.submittedRead < q.lastRead {
		q.submittedRead, q.readTick = q.lastRead, r.tickCount
		r.raft.ReadIndex(q.encodeTag(q.lastRead))
	}
	if q.completedRead < q.recoveryRead {
		q.queue = slices.Compact(queue) // A recovering replica acknowledges nothing.
		return
	}
	var entries []*raftpb.Entry
	var batchBytes uint64
	for i, sequence := range queue {
		if pending := q.proposals[sequence]; pending != nil {
			pending.submitTick = r.tickCount
			entries = append(entries, &raftpb.Entry{Data: pending.data})
			batchBytes += uint64(len(pending.data))
		}
		if len(entries) > 0 && (batchBytes >= r.maxBatchBytes || i == len(queue)-1) {
			if err := r.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(getRaftID(r.index)), Entries: entries}); err != nil {
				r.logger.Debug("proposals dropped until their retry", "count", len(entries), "error", err)
			}
			entries, batchBytes = nil, 0
		}
	}
}

func (q *requests) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		q.confirmedReads = append(q.confirmedReads, confirmedRead{sequence: q.decodeTag(state.RequestCtx), index: state.Index})
	}
}

func (r *replica) releaseReads() {
	q := &r.requests
	previous := q.completedRead
	q.confirmedReads = slices.DeleteFunc(q.confirmedReads, func(read confirmedRead) bool {
		applied := read.index <= r.store.Applied().Index
		if applied {
			q.completedRead = max(q.completedRead, read.sequence)
		}
		return applied
	})
	if q.completedRead > previous {
		r.environment.completeReads(q.completedRead)
	}
}

func applyCommand(apply ApplyFunc, batch *storage.Batch, entry *raftpb.Entry) ([]byte, error) {
	if len(entry.GetData()) < tagBytes { // A new leader appends an empty entry.
		return nil, nil
	}
	return apply(batch, entry.GetData()[tagBytes:])
}

// applyEntries applies committed entries and completes this process's proposals among them.
func (r *replica) applyEntries(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		var result []byte
		data := entry.GetData()
		err := r.store.Apply(getPosition(entry), &r.changedTables, func(batch *storage.Batch) (err error) {
			result, err = applyCommand(r.apply, batch, entry)
			return err
		})
		if err != nil {
			return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
		}
		r.stateHashes.addHash(entry.GetIndex(), r.store.StateHash())
		if sequence := r.requests.decodeTag(data); r.requests.proposals[sequence] != nil {
			delete(r.requests.proposals, sequence)
			r.environment.completeProposal(sequence, result)
		}
	}
	return nil
}
