package relay

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/pushlink"
)

const (
	// presenceDelay batches the presence changes of many hosts.
	presenceDelay = 20 * time.Millisecond
	// A message with presenceBatchBytes gets no further presence.
	presenceBatchBytes    = 128 << 10
	leaderWatchRetryDelay = 200 * time.Millisecond
	// leaderTimeout is how long a relay waits for a server to announce that it leads.
	leaderTimeout = 3 * pushlink.LeaderAnnouncementInterval
)

// leaderContact records the leader's announcements on the direct links.
type leaderContact struct {
	contact
	// conn is the link of the last announcement, until it ends or continues without further ones.
	conn atomic.Pointer[link.Conn]
}

func (c *leaderContact) recordResponse(conn *link.Conn, isLeader bool) {
	if isLeader {
		c.recordMessage()
		c.conn.Store(conn)
	} else if !c.isWithin(leaderTimeout) {
		c.removeLink(conn)
	}
}

func (c *leaderContact) removeLink(conn *link.Conn) { c.conn.CompareAndSwap(conn, nil) }

// hasDirectLink is also true while the leader is silent, until its link times out. A second link repeats every
// presence, which would make a slow leader or relay slower still.
func (c *leaderContact) hasDirectLink() bool {
	return c.conn.Load() != nil || c.isWithin(leaderTimeout)
}

func (r *Relay) dialServer(ctx context.Context, address, path string) (*link.Conn, error) {
	return link.DialHTTP(ctx, address, path, r.config.Identity.ClientTLS(pki.RoleServer), pushlink.RelayConfig)
}

// maintainWatch keeps a link to one server until ctx ends. Permits have another link, so no batch delays a halt.
func (r *Relay) maintainWatch(ctx context.Context, address string) {
	for ; ; time.Sleep(retryDelay) {
		err := r.runWatch(ctx, address, pushlink.WatchPath)
		if ctx.Err() != nil {
			return
		}
		r.serverWarnings.Do(func() { r.config.Logger.Warn("no stream to a server", "server", address, "error", err) })
	}
}

// maintainLeaderWatch reaches the leader through a follower for as long as no direct link does. Only
// the leader plans stages, and it cannot stage or revert hosts whose presence it lacks.
func (r *Relay) maintainLeaderWatch(ctx context.Context) {
	for attempt := 0; ctx.Err() == nil; time.Sleep(retryDelay) {
		if !r.leaderContact.hasDirectLink() {
			// maintainWatch reports unreachable servers, and a server without a leader is no fault of the link.
			_ = r.runWatch(ctx, r.config.Servers[attempt%len(r.config.Servers)], pushlink.LeaderWatchPath)
			attempt++
			time.Sleep(leaderWatchRetryDelay)
		}
	}
}

// runWatch returns when the link has ended, or is no longer needed.
func (r *Relay) runWatch(ctx context.Context, address, path string) error {
	conn, err := r.dialServer(ctx, address, path)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	// A follower without a leader closes the link before it sends anything.
	probes := newQueue[int64]()
	startPresences := sync.OnceFunc(func() { go r.sendPresences(conn, probes) })
	isDirect := path == pushlink.WatchPath
	if isDirect {
		r.addWatch(conn)
		defer r.removeWatch(conn)
		defer r.leaderContact.removeLink(conn)
	}
	for isDirect || !r.leaderContact.hasDirectLink() {
		var response twinv1.WatchResponse
		if err := conn.ReceiveMessage(&response); err != nil {
			return err
		}
		startPresences()
		for _, notice := range response.GetNotices() {
			r.applyNotice(notice)
		}
		for _, invitation := range response.GetInvitations() {
			r.presence.forwardInvitation(invitation)
		}
		if response.GetProbe() > 0 {
			probes.pushItem(response.GetProbe())
		}
		r.serverContact.recordMessage()
		if response.GetHasLeader() || response.GetLeader() {
			r.majorityContact.recordMessage()
		}
		if isDirect {
			r.leaderContact.recordResponse(conn, response.GetLeader())
		}
	}
	return nil
}

func (r *Relay) addWatch(conn *link.Conn) {
	r.haltMutex.Lock()
	defer r.haltMutex.Unlock()
	if len(r.watches) == 0 {
		r.halts.ResetCleared()
		for agent := range r.connections {
			agent.conn.QueueMessage(&twinv1.RelayMessage{ResetClearedHalts: true})
		}
	}
	r.watches[conn] = true
}

func (r *Relay) removeWatch(conn *link.Conn) {
	r.haltMutex.Lock()
	defer r.haltMutex.Unlock()
	delete(r.watches, conn)
}

func (r *Relay) countWatches() int {
	r.haltMutex.RLock()
	defer r.haltMutex.RUnlock()
	return len(r.watches)
}

func (r *Relay) sendPresences(conn *link.Conn, probes *queue[int64]) {
	changes, unsubscribe := r.presence.subscribe()
	defer unsubscribe()
	conn.SendMessage(&twinv1.WatchRequest{RelayAddress: r.config.Address})
	for {
		dueProbes := probes.popAll()
		for _, message := range batchPresences(changes.popAll()) {
			// The backlog stays in changes, where it is bounded, and a halt does not wait behind it.
			for conn.GetQueuedByteCount() > presenceBatchBytes && conn.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			conn.SendMessage(message)
		}
		if len(dueProbes) > 0 {
			conn.SendMessage(&twinv1.WatchRequest{Probe: slices.Max(dueProbes)})
		}
		select {
		case <-conn.Context().Done():
			return
		case <-probes.ready:
		case <-changes.ready:
			time.Sleep(presenceDelay)
		}
	}
}

// batchPresences returns the messages that carry presences, in their order.
func batchPresences(presences []*twinv1.HostPresence) (messages []*twinv1.WatchRequest) {
	start, byteCount := 0, 0
	for index, presence := range presences {
		if byteCount += proto.Size(presence); byteCount >= presenceBatchBytes || index == len(presences)-1 {
			messages = append(messages, &twinv1.WatchRequest{Hosts: presences[start : index+1]})
			start, byteCount = index+1, 0
		}
	}
	return messages
}
