package replication

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// handOver asks peer to take the leadership once it has the whole log. Raft abandons that after checkQuorumTicks, and drops proposals until then.
func (r *replica) handOver(peer int) {
	if r.raft != nil && r.raft.BasicStatus().RaftState == raft.StateLeader {
		r.raft.TransferLeader(getRaftID(peer))
	}
}

// TransferLeadership makes this leader's peer at address lead, without an election timeout. It returns once this replica follows it.
func (n *Node) TransferLeadership(ctx context.Context, address string) error {
	peer := slices.Index(n.config.Peers, address)
	if peer < 0 {
		return fmt.Errorf("%s is not one of the peers %q", address, n.config.Peers)
	}
	n.enqueueEvent(ctx, func(loop *eventLoop) error {
		loop.replica.handOver(peer)
		return nil
	})
	for n.GetStatus().Leader != address {
		select {
		case <-time.After(tickInterval / 10):
		case <-ctx.Done():
			return fmt.Errorf("%w: %s has not taken the leadership", ErrUnavailable, address)
		}
	}
	return nil
}
