package supervisor

import (
	"crypto/tls"
	"slices"
	"time"

	"golang.org/x/time/rate"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pushlink"
)

// relaySession is the server's end of one relay's link.
type relaySession struct {
	conn *link.Conn
	// Presence.mutex guards address, agents and probedAt.
	address string
	agents  map[agentKey]*connectedAgent
	// probedAt is the time of the latest probe that has returned, or zero. A relay of an older release returns none.
	probedAt time.Time
}

// ServeWatch sends the held halts and every later change to a relay, and records its hosts, until conn ends.
func (h *Hub) ServeWatch(conn *link.Conn) {
	session := &relaySession{conn: conn, agents: map[agentKey]*connectedAgent{}}
	h.addSession(session)
	defer h.removeSession(session)
	go repeatWhileOpen(conn, func() {
		status := h.ledger.GetStatus()
		conn.SendMessage(&twinv1.WatchResponse{Leader: status.IsLeader(), HasLeader: h.ledger.HasLeaderContact(), Probe: max(1, int64(time.Since(h.Presence.probeOrigin)))})
	})
	warnings := rate.Sometimes{Interval: time.Minute}
	for {
		var request twinv1.WatchRequest
		if conn.ReceiveMessage(&request) != nil {
			return
		}
		h.holdReportedHalts(request.GetHalts())
		// A relay of an earlier release still accepts such agents.
		request.Hosts = slices.DeleteFunc(request.GetHosts(), func(presence *twinv1.HostPresence) bool {
			err := rollout.CheckAgentRelease(presence)
			if err != nil {
				warnings.Do(func() { h.logger.Warn("agent refused", "error", err) })
			}
			return err != nil
		})
		h.Presence.updateSession(session, &request)
	}
}

func repeatWhileOpen(conn *link.Conn, action func()) {
	for {
		action()
		select {
		case <-conn.Context().Done():
			return
		case <-time.After(pushlink.LeaderAnnouncementInterval):
		}
	}
}

func (h *Hub) addSession(session *relaySession) {
	h.mutex.Lock()
	h.sessions[session] = true
	session.conn.SendMessage(&twinv1.WatchResponse{Notices: h.halts.ListNotices()})
	h.mutex.Unlock()
	h.Presence.addSession(session)
}

func (h *Hub) removeSession(session *relaySession) {
	h.mutex.Lock()
	delete(h.sessions, session)
	h.mutex.Unlock()
	h.Presence.removeSession(session)
}

// ForwardWatch connects a relay that cannot reach the leader to it, until either link ends or the leader changes.
func (h *Hub) ForwardWatch(conn *link.Conn, tlsConfig *tls.Config) {
	status := h.ledger.GetStatus()
	if status.Leader == "" || status.IsLeader() {
		return
	}
	leader, err := link.DialHTTP(conn.Context(), status.Leader, pushlink.ForwardedWatchPath, tlsConfig, pushlink.RelayConfig)
	if err != nil {
		return
	}
	defer leader.Close()
	go repeatWhileOpen(conn, func() {
		if h.ledger.GetStatus().Leader != status.Leader {
			conn.Close()
		}
	})
	link.Splice(conn, leader)
}
