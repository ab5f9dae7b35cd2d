package replication

import (
	"fmt"
	"strings"

	"go.etcd.io/raft/v3"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

// States of a replica.
const (
	StateLeader    = "leader"
	StateFollower  = "follower"
	StateCandidate = "candidate"
	// StateRecovering lasts from a start until the replica has passed the barrier and caught up.
	StateRecovering = "recovering"
	// StateDiskFull means that the replica is suspended until its disk has free space.
	StateDiskFull = "disk_full"
	// StateStalled means that a write to the replica's disk does not return.
	StateStalled = "stalled"
	StateStopped = "stopped"
	// StateUnreachable is reported for a peer that did not answer.
	StateUnreachable = "unreachable"
)

// Status is the state of one replica.
type Status struct {
	Address string `json:"address"`
	State   string `json:"state"`
	// Leader is the address of the leader that this replica knows, or empty.
	Leader       string `json:"leader,omitempty"`
	Term         uint64 `json:"term"`
	LastIndex    uint64 `json:"last_index"`
	AppliedIndex uint64 `json:"applied_index"`
	// StateHash is storage.Store.StateHash at AppliedIndex. It is comparable within one ClusterID.
	StateHash uint64            `json:"state_hash,omitempty"`
	ClusterID storage.ClusterID `json:"cluster_id,omitzero"`
	// SupportedVersion is Config.SupportedVersion, or 0 for a release that reports none.
	SupportedVersion int `json:"supported_version,omitempty"`
	// WaitingFor describes what keeps the replica from answering, or is empty.
	WaitingFor string `json:"waiting_for,omitempty"`
}

// IsLeader reports whether the replica considers itself the leader. A deposed leader may do so for
// two more seconds, during which its commands and linearizable reads do not complete.
func (s Status) IsLeader() bool { return s.State == StateLeader }

func (r *replica) getStatus() Status {
	status := Status{
		Address: r.peers[r.index], State: StateRecovering, Term: r.store.Metadata().Term,
		LastIndex: r.store.Last().Index, AppliedIndex: r.store.Applied().Index,
		StateHash: r.store.StateHash(), ClusterID: r.store.Metadata().ClusterID,
	}
	if r.barrier != nil {
		status.WaitingFor = r.describeBarrier()
	} else {
		r.describeRaft(&status)
	}
	if r.transferDonor != noPeer {
		status.WaitingFor = "a state transfer from " + r.peers[r.transferDonor]
	}
	return status
}

func (r *replica) describeRaft(status *Status) {
	raftStatus := r.raft.BasicStatus()
	switch {
	case r.requests.completedRead < r.requests.recoveryRead:
		status.WaitingFor = "the entries up to the leader's commit index"
	case raftStatus.RaftState == raft.StateLeader:
		status.State = StateLeader
	case raftStatus.RaftState == raft.StateFollower:
		status.State = StateFollower
	default:
		status.State = StateCandidate
	}
	if raftStatus.Lead == raft.None {
		status.WaitingFor = fmt.Sprintf("a leader election, which needs %d of %d replicas", r.getFaultTolerance()+1, len(r.peers))
	} else {
		status.Leader = r.peers[getPeerIndex(raftStatus.Lead)]
	}
}

func (r *replica) describeBarrier() string {
	summary := r.summarizeReplies()
	switch {
	case r.barrier.donor != nil:
		return fmt.Sprintf("the log up to index %d from %s", r.barrier.donor.Last.Index, r.peers[r.barrier.donor.From])
	case summary.clusterConflict:
		return "peers of one cluster: their data directories come from different initializations, backups or restores; empty those that the last restore did not create"
	case summary.hasQuorum:
		return fmt.Sprintf("initialized disks: %d of %d are empty and at most %d may be; restore a backup, or initialize a new cluster",
			summary.emptyCount, len(r.peers), r.getFaultTolerance())
	}
	var details []string
	for peer, reply := range r.barrier.replies {
		switch {
		case peer == r.index:
		case r.foreignPeers[peer]:
			details = append(details, r.peers[peer]+" belongs to another cluster")
		case reply == nil:
			details = append(details, r.peers[peer]+" has not replied")
		case !reply.PastBarrier:
			details = append(details, r.peers[peer]+" is recovering")
		}
	}
	required := fmt.Sprintf("all %d peers", len(r.peers)-1)
	if recoveredCount := r.getFaultTolerance() + 1; recoveredCount < len(r.peers)-1 {
		required += fmt.Sprintf(" or %d recovered peers", recoveredCount)
	}
	return fmt.Sprintf("replies from %s (%s)", required, strings.Join(details, ", "))
}
