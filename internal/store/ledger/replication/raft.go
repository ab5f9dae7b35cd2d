package replication

import (
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

const (
	tickInterval   = 50 * time.Millisecond
	heartbeatTicks = 2
	// A follower grants pre-votes after minElectionTicks without a leader message, and campaigns
	// up to electionJitterTicks later.
	minElectionTicks    = 14
	electionJitterTicks = 6
	// retryElectionTicks replaces minElectionTicks when no leader is expected to exist.
	retryElectionTicks = 3
	// checkQuorumTicks is the period in which a leader must hear from a majority.
	checkQuorumTicks = 20
	// Each backoff level adds checkQuorumTicks to these timeouts. At maxBackoffLevel they exceed stallTimeout.
	maxBackoffLevel = 2
	// backoffRetentionTicks is how long a level lasts after the failed term that set it.
	backoffRetentionTicks = 1200

	logPinTicks = 600
	// maxPinnedLogBytes bounds the log when the transfers to a peer keep failing.
	maxPinnedLogBytes = 512 << 20

	defaultBatchBytes   = 1 << 20
	maxUncommittedBytes = 32 << 20
	maxInflightBytes    = 16 << 20
	maxInflightMessages = 256
	// maxAppliedBytes bounds the entries that one advance applies, while no message is sent or handled.
	maxAppliedBytes = 384 << 10
)

// electionTimer replaces the election timer of etcd raft, whose jitter cannot be seeded. Only a
// leader's RawNode is ticked.
type electionTimer struct {
	// startTick is the tick of the last leader message, granted vote or campaign.
	startTick    uint64
	timeoutTicks uint64
}

// electionBackoff lengthens the timeouts after consecutive terms that committed nothing. A replica is silent
// during an fsync, so with slow disks every candidate and leader would time out before its peers answer.
type electionBackoff struct {
	failedTermCount, level, endTick uint64
}

// recordTermEnd updates the backoff when the replica leaves term. One failed term is an ordinary split vote.
func (r *replica) recordTermEnd(term uint64) {
	if r.store.Applied().Term >= term {
		r.backoff.failedTermCount = 0
	} else if r.backoff.failedTermCount++; r.backoff.failedTermCount > 1 {
		r.backoff.level, r.backoff.endTick = min(r.getBackoffLevel()+1, maxBackoffLevel), r.tickCount+backoffRetentionTicks
	}
}

func (r *replica) getBackoffLevel() uint64 {
	if r.tickCount >= r.backoff.endTick {
		return 0
	}
	return r.backoff.level
}

func getRaftID(index int) uint64 { return uint64(index) + 1 }

func getPeerIndex(raftID uint64) int { return int(raftID) - 1 }

func getPosition(entry *raftpb.Entry) storage.Position {
	return storage.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

// raftStorage completes storage.Store to a raft.Storage with a fixed set of voters.
type raftStorage struct {
	*storage.Store
	voters *raftpb.ConfState
}

// InitialState uses the applied index as the commit index, which therefore needs no write. That is
// safe because the set of voters never changes.
func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	metadata := s.Metadata()
	return &raftpb.HardState{Term: &metadata.Term, Vote: &metadata.Vote, Commit: new(s.Applied().Index)}, s.voters, nil
}

// Snapshot returns no data: the follower downloads the state itself. See replica.stepRaft.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	compacted := s.Compacted()
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: s.voters, Index: &compacted.Index, Term: &compacted.Term}}, nil
}

// restartRaft discards Raft's volatile state, as a crash would. A replica that was leading or
// campaigning campaigns at once.
func (r *replica) restartRaft() (err error) {
	campaign := r.raft != nil && r.raft.BasicStatus().RaftState != raft.StateFollower
	voters := &raftpb.ConfState{AutoLeave: new(false)}
	for index := range r.peers {
		voters.Voters = append(voters.Voters, getRaftID(index))
	}
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        getRaftID(r.index),
		ElectionTick:              checkQuorumTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   raftStorage{Store: r.store, voters: voters},
		Applied:                   r.store.Applied().Index,
		MaxSizePerMsg:             r.maxBatchBytes,
		MaxCommittedSizePerReady:  min(r.maxBatchBytes, maxAppliedBytes),
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		Logger:                    &raft.DefaultLogger{Logger: slog.NewLogLogger(r.logger.Handler(), slog.LevelDebug)},
	})
	if err != nil {
		return fmt.Errorf("start raft: %w", err)
	}
	r.resetElectionTimer(retryElectionTicks)
	r.requests.leadership = leadership{}
	if campaign || len(r.peers) == 1 {
		return r.raft.Campaign()
	}
	return nil
}

// forgetPeer discards the votes and acknowledgements of a peer that has restarted. A leader keeps its
// term, so a peer that restarts again and again causes no election.
func (r *replica) forgetPeer(peer int) error {
	// Requests in flight carry the old boot IDs and are dropped, so they are submitted again.
	r.requests.leadership = leadership{}
	switch r.raft.BasicStatus().RaftState {
	case raft.StateLeader:
		// Removing and adding a voter is the only way to reset its match index. In between there are
		// 2f voters, whose majority is also f+1, so nothing commits with fewer copies.
		for _, change := range []raftpb.ConfChangeType{raftpb.ConfChangeRemoveNode, raftpb.ConfChangeAddNode} {
			r.raft.ApplyConfChange(&raftpb.ConfChange{Type: &change, NodeId: new(getRaftID(peer))})
		}
	case raft.StateCandidate, raft.StatePreCandidate:
		return r.restartRaft()
	}
	return nil
}

func (r *replica) resetElectionTimer(minTicks uint64) {
	r.election = electionTimer{startTick: r.tickCount, timeoutTicks: minTicks + 1 + r.random.Uint64N(electionJitterTicks)}
}

func (r *replica) tickRaft() error {
	level := r.getBackoffLevel()
	switch elapsedTicks := r.tickCount - r.election.startTick; {
	case r.raft.BasicStatus().RaftState == raft.StateLeader:
		r.resetElectionTimer(minElectionTicks)
		if r.tickCount%(level+1) == 0 {
			r.raft.Tick()
		}
	case elapsedTicks >= r.election.timeoutTicks+level*checkQuorumTicks:
		r.resetElectionTimer(retryElectionTicks) // A failed pre-vote disturbs nobody.
		return r.raft.Campaign()
	case elapsedTicks >= minElectionTicks+level*checkQuorumTicks:
		return r.raft.ForgetLeader()
	}
	return nil
}

func (r *replica) stepRaft(m message) {
	payload, before := m.payload, r.raft.BasicStatus()
	if payload.GetType() == raftpb.MsgSnap {
		metadata := payload.GetSnapshot().GetMetadata()
		position := storage.Position{Term: metadata.GetTerm(), Index: metadata.GetIndex()}
		if position.Index > r.store.Applied().Index {
			// Raft never sees a snapshot that it would restore. After the transfer, the leader's
			// next probe finds the new log position.
			r.startTransfer(int(m.From))
			return
		}
	}
	if err := r.raft.Step(payload); err != nil {
		r.logger.Debug("raft message dropped", "type", payload.GetType(), "error", err)
	}
	after := r.raft.BasicStatus()
	fromLeader := after.Lead == payload.GetFrom() && after.GetTerm() == payload.GetTerm()
	voted := after.GetVote() != raft.None && (after.GetVote() != before.GetVote() || after.GetTerm() != before.GetTerm())
	if fromLeader || voted {
		r.resetElectionTimer(minElectionTicks)
	}
}

func (r *replica) reportUnreachable(peer int) {
	if r.raft != nil {
		r.raft.ReportUnreachable(getRaftID(peer))
	}
}

// advance processes one batch of Raft's output, with at most one fsync, and reports whether more
// work is pending.
func (r *replica) advance() (bool, error) {
	if r.raft == nil {
		return false, nil
	}
	r.submitRequests()
	if r.raft.HasReady() {
		if err := r.processReady(r.raft.Ready()); err != nil {
			return false, err
		}
	}
	r.releaseReads()
	r.submitRequests() // This batch may have elected a leader or ended recovery.
	return r.raft.HasReady(), nil
}

func (r *replica) processReady(ready raft.Ready) error {
	if ready.MustSync {
		metadata := r.store.Metadata()
		if ready.HardState != nil {
			if ready.GetTerm() > metadata.Term {
				r.recordTermEnd(metadata.Term)
			}
			metadata.Term, metadata.Vote = ready.GetTerm(), ready.GetVote()
		}
		if err := r.store.Save(metadata, ready.Entries); err != nil {
			return err
		}
	}
	for _, payload := range ready.Messages {
		if err := r.send(getPeerIndex(payload.GetTo()), kindRaft, payload); err != nil {
			return err
		}
	}
	r.requests.confirmReads(ready.ReadStates)
	if err := r.applyEntries(ready.CommittedEntries); err != nil {
		return err
	}
	r.raft.Advance(ready)
	for _, payload := range ready.Messages {
		if payload.GetType() == raftpb.MsgSnap { // The leader keeps probing during the download.
			r.raft.ReportSnapshot(payload.GetTo(), raft.SnapshotFailure)
			r.pinLog()
		}
	}
	if r.tickCount < r.logPinEndTick {
		return r.store.CompactLog(maxPinnedLogBytes)
	}
	return r.store.CompactLog(0)
}

// pinLog defers compaction for a peer that needs a state transfer. If the entries that follow the
// transferred state were compacted, the peer would need one transfer after another.
func (r *replica) pinLog() { r.logPinEndTick = r.tickCount + logPinTicks }
