// Package supervisor is a server's part of the live push. Every server runs a Hub, which
// broadcasts halts to the relays and grants permits. The leader also runs a Supervisor,
// which proposes stages.
package supervisor

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// ledgerTimeout bounds one attempt of a background ledger call.
const ledgerTimeout = 3 * time.Second

// Hub serves the relays.
type Hub struct {
	// Presence is what the relays report about their hosts.
	Presence *Presence
	// GetRecording returns, without waiting, the newest recording that the server has loaded.
	GetRecording func() *rollout.Recording
	// IsRecordingLost is set once the server has failed to load the newest recording.
	IsRecordingLost atomic.Bool

	ledger *ledger.Ledger
	logger *slog.Logger
	known  knownHosts
	// haltArrivals holds a value while Run has not seen a new halt.
	haltArrivals chan struct{}
	// stopped is closed when Run returns.
	stopped chan struct{}

	// mutex guards the path of a halt. Nothing waits for a disk or a socket while holding it.
	mutex sync.Mutex
	halts rollout.HaltSet
	// uncommitted holds, by ID, the held halts that the local replica does not have yet.
	uncommitted map[string]rollout.HaltRecord
	sessions    map[*relaySession]bool
}

// NewHub returns the hub of the server with the given replica.
func NewHub(replica *ledger.Ledger, logger *slog.Logger) *Hub {
	return &Hub{
		Presence: newPresence(), ledger: replica, logger: logger, haltArrivals: make(chan struct{}, 1), stopped: make(chan struct{}),
		uncommitted: map[string]rollout.HaltRecord{}, sessions: map[*relaySession]bool{},
	}
}

// ServeLink calls serve, and closes conn when that returns or Run does.
func (h *Hub) ServeLink(conn *link.Conn, serve func(*link.Conn)) {
	defer conn.Close()
	go func() {
		select {
		case <-h.stopped:
			conn.FlushAndClose()
		case <-conn.Context().Done():
		}
	}()
	serve(conn)
}

// ServePermits answers a relay's batches until conn ends.
func (h *Hub) ServePermits(conn *link.Conn) {
	link.ServeCalls(conn.Context(), conn, func(ctx context.Context, encoded []byte) ([]byte, error) {
		var batch twinv1.GrantPermitsRequest
		if err := proto.Unmarshal(encoded, &batch); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
		defer cancel()
		response, err := h.grantPermits(ctx, &batch)
		if err != nil {
			return nil, err
		}
		return proto.Marshal(response)
	})
}

// grantPermits answers a batch from a linearizable read, once its reports are committed.
func (h *Hub) grantPermits(ctx context.Context, batch *twinv1.GrantPermitsRequest) (*twinv1.GrantPermitsResponse, error) {
	if status := h.ledger.GetStatus(); status.Leader == "" {
		return nil, ledger.ErrUnavailable
	}
	var grant rollout.Grant
	var refusal error
	var deferredHosts []string
	err := h.ledger.Read(ctx, func(view *ledger.View) error {
		for _, request := range batch.GetRequests() {
			if h.haltIfLost(view, request.GetHost(), request.GetPositions()) {
				return errLossUncommitted
			}
		}
		recording := h.GetRecording()
		if refusal = h.checkMayReconcile(view, recording, batch); refusal != nil {
			for _, request := range batch.GetRequests() {
				request.Instance = "" // Only its halts count.
			}
		} else if recording.ID == "" && h.IsRecordingLost.Load() {
			deferredHosts = deferDriftedHosts(view, batch)
		}
		duplicates := h.refuseDuplicates(view, batch)
		grant = rollout.GrantPermits(view, recording, h.ListHalts(), batch)
		for _, index := range duplicates {
			grant.Response.Replies[index].Duplicate = true
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	h.holdReportedHalts(grant.UnknownHalts)
	if refusal != nil {
		return nil, refusal
	}
	if len(grant.Updates) > 0 {
		refusedHosts, err := h.ledger.UpdateHosts(ctx, grant.Updates)
		if err != nil {
			return nil, err
		}
		grant.VoidReplies(refusedHosts)
	}
	grant.VoidReplies(deferredHosts)
	position := h.ledger.GetPosition()
	for _, reply := range grant.Response.GetReplies() {
		reply.Position = position
		if permit := reply.GetPermit(); permit != nil {
			permit.IssuedUnixMs = time.Now().UnixMilli()
		}
	}
	return grant.Response, nil
}

// checkMayReconcile returns an error, which sends the relay to another server, if this one would misjudge the batch's hosts.
func (h *Hub) checkMayReconcile(view *ledger.View, recording *rollout.Recording, batch *twinv1.GrantPermitsRequest) error {
	if len(batch.GetRequests()) == 0 {
		return nil
	}
	if view.HasCurrentConfig() && !view.HasVersion3() { // Servers of ledger version 2 would misread the host records of this release.
		return ledger.ErrUpgradePending
	}
	if recording.ID == "" && !h.IsRecordingLost.Load() { // Without fleet.yaml, every drift would count as corrected.
		if latest, found := view.GetLatestRecording(); found {
			return fmt.Errorf("%w: this server has not loaded recording %.12s yet", ledger.ErrUnavailable, latest.ID)
		}
	}
	return nil
}

// deferDriftedHosts removes the instances of the requests whose drift a missing fleet.yaml would erase, and returns
// their hosts. It exempts the hosts of a rollback, which must work without any recording.
func deferDriftedHosts(view *ledger.View, batch *twinv1.GrantPermitsRequest) (hosts []string) {
	isDrifted := map[string]bool{}
	for name := range view.ScanDriftedHosts() {
		isDrifted[name] = true
	}
	for _, request := range batch.GetRequests() {
		isReverting := func(r rollout.Rollout) bool {
			_, hasRecord := view.GetRolloutHost(r.ID, request.GetHost())
			return r.IsReversing && hasRecord
		}
		if isDrifted[request.GetHost()] && !slices.ContainsFunc(view.ListOpenRollouts(), isReverting) {
			request.Instance, hosts = "", append(hosts, request.GetHost())
		}
	}
	return hosts
}

// refuseDuplicates returns the indexes of the requests whose host belongs to another agent: the one that the
// ledger knows, for as long as that is connected. It removes their instances, without which they get no permit.
func (h *Hub) refuseDuplicates(view *ledger.View, batch *twinv1.GrantPermitsRequest) (indexes []int) {
	for index, request := range batch.GetRequests() {
		others := h.Presence.listOtherInstances(request.GetHost(), request.GetInstance())
		if len(others) == 0 {
			continue
		}
		if known, _ := view.GetHostConfig(request.GetHost()); slices.Contains(others, known.Instance) {
			request.Instance, indexes = "", append(indexes, index)
		}
	}
	return indexes
}
