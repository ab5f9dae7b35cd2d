package relay

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rpc/agentlink"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

// connection is one TLS connection from an agent process.
type connection struct {
	relay  *Relay
	peer   pki.Peer
	outbox *agentlink.Queue[*twinv1.RelayMessage]
	// Only the connection's reader writes these fields, and holds Relay.haltMutex for reading.
	streams     []*stream
	isSecondary bool
}

// stream is one host's share of a connection.
type stream struct {
	outbox        *agentlink.Queue[*twinv1.RelayMessage]
	index         uint32
	host, service string
	// queued is the request that waits for a batch. A newer one replaces it.
	queued atomic.Pointer[pendingRequest]
}

func (r *Relay) serveConnection(ctx context.Context, tlsConnection *tls.Conn, onHandshakeEnd func()) error {
	defer tlsConnection.Close()
	err := agentlink.CompleteHandshake(ctx, tlsConnection)
	onHandshakeEnd()
	if err != nil {
		return err
	}
	c := &connection{relay: r, outbox: agentlink.NewQueue[*twinv1.RelayMessage]()}
	c.peer, _ = pki.PeerIdentity(tlsConnection.ConnectionState())
	r.haltMutex.Lock()
	r.connections[c] = true
	r.haltMutex.Unlock()
	defer func() {
		r.haltMutex.Lock()
		delete(r.connections, c)
		r.haltMutex.Unlock()
		r.presence.removeStreams(c.streams)
	}()
	return agentlink.ExchangeMessages(ctx, tlsConnection, c.outbox, c.handleMessage)
}

func (c *connection) handleMessage(message *twinv1.AgentMessage) error {
	presence, request, index := message.GetPresence(), message.GetRequest(), int(message.GetStream())
	if presence == nil && request == nil {
		// Any message answers a heartbeat, so an agent that does not read cannot grow the queue.
		c.outbox.PushIfEmpty(&twinv1.RelayMessage{})
		return nil
	}
	if presence != nil && index == len(c.streams) {
		if err := c.openStream(presence.GetHost(), presence.GetService(), message.GetSecondary()); err != nil {
			return err
		}
	}
	if index >= len(c.streams) {
		return fmt.Errorf("stream %d is not open", index)
	}
	s := c.streams[index]
	if presence != nil {
		c.relay.presence.updateStream(s, presence.GetHalts())
	}
	if request == nil {
		return nil
	}
	if err := rollout.ValidateRequest(request); err != nil {
		return err
	}
	request.Host, request.Service = s.host, s.service
	if s.queued.Swap(&pendingRequest{stream: s, request: request, receivedAt: time.Now()}) == nil {
		c.relay.requests.Push(s)
	}
	return nil
}

// openStream admits a host that the certificate covers. The held halts are the stream's first messages.
func (c *connection) openStream(host, service string, isSecondary bool) error {
	if err := rollout.ValidateMember(rollout.Member{Name: host, Service: service}); err != nil {
		return err
	}
	if !c.peer.CoversHost(host) {
		return fmt.Errorf("certificate %q does not cover host %q", c.peer.Name, host)
	}
	if len(c.streams) == agentlink.MaxStreamCount {
		return fmt.Errorf("a connection has at most %d streams", agentlink.MaxStreamCount)
	}
	s := &stream{outbox: c.outbox, index: uint32(len(c.streams)), host: host, service: service}
	c.relay.haltMutex.RLock()
	defer c.relay.haltMutex.RUnlock()
	c.streams, c.isSecondary = append(c.streams, s), isSecondary
	for _, notice := range c.relay.halts.ListNotices() {
		c.outbox.Push(&twinv1.RelayMessage{Stream: s.index, Notice: notice})
	}
	return nil
}

// broadcastNotice needs Relay.haltMutex for writing. The notice of a resume waits for the next
// message: no apply needs it, because a permit names the halts that it clears.
func (c *connection) broadcastNotice(notice *twinv1.HaltNotice) {
	messages := make([]*twinv1.RelayMessage, len(c.streams))
	for index := range messages {
		messages[index] = &twinv1.RelayMessage{Stream: uint32(index), Notice: notice}
	}
	if notice.GetCleared() {
		c.outbox.PushDeferred(messages...)
	} else {
		c.outbox.Push(messages...)
	}
}
