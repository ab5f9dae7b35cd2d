package distributed

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

const (
	maxConcurrentDials = 8
	// maxInlineFrameBytes is small enough that the socket buffers hold the two frames that can be unread. A larger frame
	// is written in the background, or two nodes could wait for each other to read.
	maxInlineFrameBytes = 16 << 10
	// rendezvousTimeout is how long two neighbors wait for each other. Their plans can hold large checkpoints.
	rendezvousTimeout = 30 * time.Second
)

// mesh is the timewarp.Network of one node in one attempt. Its links carry nothing else and end with ctx, so no frame
// of an earlier attempt can arrive.
type mesh struct {
	node      *Node
	ctx       context.Context
	addresses []string
	// links is indexed by node, and is nil for those that are no neighbors.
	links []*link.Conn

	addedDelay time.Duration
	isDelayDue bool
}

// connectMesh links node index of plan to its neighbors. The lower index of each pair dials.
func (n *Node) connectMesh(ctx context.Context, plan *twinv1.AttemptPlan, index int) (*mesh, error) {
	addresses := plan.GetAddresses()
	m := &mesh{node: n, ctx: ctx, addresses: addresses, links: make([]*link.Conn, len(addresses))}
	hello := &twinv1.PeerHello_Mesh{Mesh: &twinv1.MeshLink{AttemptId: plan.GetAttemptId(), NodeIndex: uint32(index)}}
	group, groupContext := errgroup.WithContext(ctx)
	dialSlots := make(chan struct{}, maxConcurrentDials)
	connect := func(neighbor int) (*link.Conn, error) {
		if neighbor < index {
			return n.meshLinks.claimLink(groupContext, meshKey{plan.GetAttemptId(), neighbor})
		}
		dialSlots <- struct{}{}
		defer func() { <-dialSlots }()
		conn, err := n.dialPeer(groupContext, addresses[neighbor], meshHandshakeTimeout)
		if err != nil {
			return nil, err
		}
		n.sendMessage(conn, &twinv1.PeerHello{Purpose: hello})
		// Awaiting the acknowledgement detects a lost hello long before the neighbor's rendezvousTimeout.
		_, err = receiveFrame(conn)
		return conn, err
	}
	for _, neighbor := range timewarp.ListNeighbors(index, len(addresses)) {
		group.Go(func() error {
			conn, err := connect(neighbor)
			if err != nil {
				return n.wrapLinkError(groupContext, addresses[neighbor], err)
			}
			context.AfterFunc(ctx, conn.Close)
			m.links[neighbor] = conn
			return nil
		})
	}
	return m, group.Wait()
}

func (m *mesh) Send(node int, frame []byte) {
	m.node.sentBytes.Add(int64(len(frame)))
	m.isDelayDue = true
	conn := m.links[node]
	conn.Queue(frame)
	if len(frame) <= maxInlineFrameBytes {
		conn.FlushInline()
	} else {
		conn.Flush()
	}
}

func (m *mesh) Receive(node int) ([]byte, error) {
	if m.isDelayDue {
		m.isDelayDue = false
		time.Sleep(m.addedDelay)
	}
	frame, err := receiveFrame(m.links[node])
	if err != nil {
		return nil, m.node.wrapLinkError(m.ctx, m.addresses[node], err)
	}
	return frame, nil
}

// meshKey identifies an inbound mesh link.
type meshKey struct {
	attemptID   uint64
	dialerIndex int
}

// meshRendezvous hands inbound mesh links to their attempts. Either may come first.
type meshRendezvous struct {
	// channels maps a meshKey to an unbuffered chan *link.Conn.
	channels sync.Map
}

func (r *meshRendezvous) getChannel(key meshKey) chan *link.Conn {
	channel, _ := r.channels.LoadOrStore(key, make(chan *link.Conn))
	return channel.(chan *link.Conn)
}

// offerLink acknowledges the hello of conn, and closes conn unless claimLink takes it in time.
func (r *meshRendezvous) offerLink(key meshKey, conn *link.Conn) {
	defer r.channels.Delete(key)
	conn.Send([]byte{0})
	select {
	case r.getChannel(key) <- conn:
	case <-conn.Context().Done():
	case <-time.After(rendezvousTimeout):
		conn.Close()
	}
}

func (r *meshRendezvous) claimLink(ctx context.Context, key meshKey) (*link.Conn, error) {
	defer r.channels.Delete(key)
	select {
	case conn := <-r.getChannel(key):
		return conn, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-time.After(rendezvousTimeout):
		return nil, fmt.Errorf("it opened no link within %v", rendezvousTimeout)
	}
}
