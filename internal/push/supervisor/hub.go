// Package supervisor is a server's part of the live push. Every server runs a Hub, which
// broadcasts halts to the relays and grants permits. The leader also runs a Supervisor,
// which proposes stages.
package supervisor

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/api/twin/v1/twinv1connect"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rpc/agentlink"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	maxRelayMessageBytes = 64 << 20
	// relayTimeout ends the stream of a relay that sends nothing.
	relayTimeout = 3 * time.Second
	// ledgerTimeout bounds one attempt of a background ledger call.
	ledgerTimeout = 3 * time.Second
)

type watchStream = connect.BidiStream[twinv1.WatchRequest, twinv1.WatchResponse]

// Hub serves the relays. It implements twinv1connect.RelayServiceHandler.
type Hub struct {
	// Presence is what the relays report about their hosts.
	Presence *Presence
	// GetRecording returns, without waiting, the newest recording that the server has loaded.
	GetRecording func() *rollout.Recording

	ledger *ledger.Ledger
	logger *slog.Logger
	// haltArrivals holds a value while Run has not seen a new halt.
	haltArrivals chan struct{}

	// mutex guards the path of a halt. Nothing waits for a disk or a socket while holding it.
	mutex sync.Mutex
	halts rollout.HaltSet
	// uncommitted holds, by ID, the held halts that the local replica does not have yet.
	uncommitted map[string]rollout.HaltRecord
	sessions    map[*relaySession]bool
}

// relaySession is the server's end of one Watch stream.
type relaySession struct {
	outbox *agentlink.Queue[*twinv1.WatchResponse]
	// Presence.mutex guards address and services, which maps connected hosts to their services.
	address  string
	services map[string]string
}

// NewHub returns the hub of the server with the given replica.
func NewHub(replica *ledger.Ledger, logger *slog.Logger) *Hub {
	return &Hub{
		Presence: newPresence(), ledger: replica, logger: logger, haltArrivals: make(chan struct{}, 1),
		uncommitted: map[string]rollout.HaltRecord{}, sessions: map[*relaySession]bool{},
	}
}

// NewHandler returns the handler of the relays' calls. The caller authenticates them.
func (h *Hub) NewHandler() (path string, handler http.Handler) {
	return twinv1connect.NewRelayServiceHandler(h, connect.WithReadMaxBytes(maxRelayMessageBytes), connect.WithCompression("gzip", nil, nil))
}

// Watch sends the held halts and every later change to a relay, and records its hosts.
func (h *Hub) Watch(ctx context.Context, stream *watchStream) error {
	session := &relaySession{outbox: agentlink.NewQueue[*twinv1.WatchResponse](), services: map[string]string{}}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	h.addSession(session)
	// A Send to a paused relay can block, so the session's removal does not wait for it.
	context.AfterFunc(ctx, func() { h.removeSession(session) })
	go func() {
		timeout := time.AfterFunc(relayTimeout, func() { cancel(errors.New("the relay missed its heartbeats")) })
		defer timeout.Stop()
		request, err := stream.Receive()
		for ; err == nil; request, err = stream.Receive() {
			timeout.Reset(relayTimeout)
			h.Presence.updateSession(session, request)
		}
		cancel(err)
	}()
	for {
		select {
		case <-ctx.Done():
			return connect.NewError(connect.CodeUnavailable, context.Cause(ctx))
		case <-session.outbox.Ready():
		}
		for _, response := range session.outbox.PopAll() {
			if err := stream.Send(response); err != nil {
				return err
			}
		}
	}
}

func (h *Hub) addSession(session *relaySession) {
	h.mutex.Lock()
	h.sessions[session] = true
	session.outbox.Push(&twinv1.WatchResponse{Notices: h.halts.ListNotices()})
	h.mutex.Unlock()
	h.Presence.addSession(session)
}

func (h *Hub) removeSession(session *relaySession) {
	h.mutex.Lock()
	delete(h.sessions, session)
	h.mutex.Unlock()
	h.Presence.removeSession(session)
}

// GrantPermits answers a relay's batch from a linearizable read, once its reports are committed.
func (h *Hub) GrantPermits(ctx context.Context, request *connect.Request[twinv1.GrantPermitsRequest]) (*connect.Response[twinv1.GrantPermitsResponse], error) {
	if status := h.ledger.GetStatus(); status.Leader == "" {
		return nil, connect.NewError(connect.CodeUnavailable, ledger.ErrUnavailable)
	}
	var grant rollout.Grant
	err := h.ledger.Read(ctx, func(view *ledger.View) error {
		grant = rollout.GrantPermits(view, h.GetRecording(), h.ListHalts(), request.Msg)
		return nil
	})
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	for _, halt := range grant.UnknownHalts {
		if rollout.ValidateHalt(halt) == nil {
			h.HoldHalt(rollout.HaltRecord{ID: halt.GetId(), Rollout: halt.GetRollout(), CreatedBy: "a relay or an agent that held it"})
		}
	}
	if len(grant.Updates) > 0 {
		refusedHosts, err := h.ledger.UpdateHosts(ctx, grant.Updates)
		if err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
		grant.VoidReplies(refusedHosts)
	}
	return connect.NewResponse(grant.Response), nil
}
