// Package supervisor is a server's part of the live push. Every server runs a Hub, which
// broadcasts halts to the relays and grants permits. The leader also runs a Supervisor,
// which performs the I/O of the gate.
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
	"github.com/kobaltline/twin/internal/push/permit"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/recordstore"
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
	store  *recordstore.Store
	// hasPresences is set once store has a presence of every host that is known.
	hasPresences atomic.Bool
	logger       *slog.Logger
	known        knownHosts
	// haltArrivals holds a value while Run has not seen a new halt.
	haltArrivals chan struct{}
	// stopped is closed when Run returns.
	stopped chan struct{}

	// mutex guards the path of a halt. Nothing waits for a disk or a socket while holding it.
	mutex sync.Mutex
	halts rollout.HaltSet
	// uncommitted holds, by ID, the held halts that the local replica does not have yet.
	uncommitted map[string]ledger.HaltRecord
	sessions    map[*relaySession]bool
}

// NewHub returns the hub of the server with the given replica.
func NewHub(replica *ledger.Ledger, store *recordstore.Store, logger *slog.Logger) *Hub {
	return &Hub{
		Presence: newPresence(), ledger: replica, store: store, logger: logger, haltArrivals: make(chan struct{}, 1), stopped: make(chan struct{}),
		uncommitted: map[string]ledger.HaltRecord{}, sessions: map[*relaySession]bool{},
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
	var grants batchGrants
	for _, request := range batch.GetRequests() {
		grants.held = append(grants.held, permit.DecodeHeldValues(request))
	}
	err := h.store.Read(ctx, func(view *ledger.View, mirror *records.Mirror) error {
		if h.haltIfAnyLost(view, batch.GetRequests()) {
			return errLossUncommitted
		}
		return h.answerBatch(&grants, view, mirror, batch)
	})
	if h.holdReportedHalts(grants.unknownHalts); err != nil {
		return nil, err
	}
	refused, err := h.ledger.RecordReports(ctx, grants.reports)
	if err != nil {
		return nil, err
	}
	// A host ignores an empty reply, and asks again.
	for _, index := range refused {
		grants.reportReplies[index].Reset()
	}
	position := h.ledger.GetPosition()
	for _, reply := range grants.response.GetReplies() {
		reply.Position = position
	}
	return &grants.response, nil
}

// batchGrants collects the results of a batch. reportReplies holds the reply that depends on each of reports.
type batchGrants struct {
	// held has the values of each request, which are decoded outside the store's mutex.
	held          []*plan.Report
	response      twinv1.GrantPermitsResponse
	reports       []ledger.Report
	reportReplies []*twinv1.PermitReply
	unknownHalts  []*twinv1.Halt
}

// answerBatch fills in the unknown halts also if it returns an error.
func (h *Hub) answerBatch(grants *batchGrants, view *ledger.View, mirror *records.Mirror, batch *twinv1.GrantPermitsRequest) error {
	for _, halt := range batch.GetHalts() {
		if record, found := view.GetHalt(halt.GetId()); !found {
			grants.unknownHalts = append(grants.unknownHalts, halt)
		} else if record.IsCleared {
			grants.response.ClearedHalts = append(grants.response.ClearedHalts, halt.GetId())
		}
	}
	recording, pathHalts, now := h.GetRecording(), slices.Concat(h.ListHalts(), batch.GetHalts()), time.Now()
	var refusal error
	if len(batch.GetRequests()) > 0 {
		refusal = h.checkMayPlan(view, recording)
	}
	for index, request := range batch.GetRequests() {
		isDuplicate := h.isDuplicate(mirror.State, request)
		if refusal != nil || isDuplicate {
			request.Instance = "" // Only its halts count.
		}
		identified := permit.Request{PermitRequest: request, Held: grants.held[index], Identity: permit.IdentifyHost(mirror.State, recording, request), PathHalts: pathHalts}
		grant, err := permit.AnswerRequest(mirror, view, identified, now)
		if err != nil {
			return err
		}
		grant.Reply.Duplicate = isDuplicate
		grants.response.Replies, grants.unknownHalts = append(grants.response.Replies, grant.Reply), append(grants.unknownHalts, grant.UnknownHalts...)
		if grant.Report != nil {
			grants.reports, grants.reportReplies = append(grants.reports, *grant.Report), append(grants.reportReplies, grant.Reply)
		}
	}
	return refusal
}

// checkMayPlan returns an error if this server would misjudge the hosts. That sends a relay to another server.
func (h *Hub) checkMayPlan(view *ledger.View, recording *rollout.Recording) error {
	if !view.HasPushRecords() {
		return ledger.ErrUpgradePending
	}
	if recording.ID == "" && !h.IsRecordingLost.Load() { // Without fleet.yaml, no key would be secret and no host recorded.
		if latest, found := view.GetLatestRecording(); found {
			return fmt.Errorf("%w: this server has not loaded recording %.12s yet", ledger.ErrUnavailable, latest.ID)
		}
	}
	return nil
}

// isDuplicate reports whether the host of request belongs to another agent: the one that the ledger knows, for as long as that is connected.
func (h *Hub) isDuplicate(state *plan.State, request *twinv1.PermitRequest) bool {
	known := state.GetHost(request.GetHost())
	return known != nil && known.Instance != request.GetInstance() && slices.Contains(h.Presence.listOtherInstances(request.GetHost(), request.GetInstance()), known.Instance)
}
