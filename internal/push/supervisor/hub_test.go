package supervisor

import (
	"log/slog"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/recordstore"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/ledgertest"
)

// newTestHub returns the hub of a ledger with a recording and a first decision.
func newTestHub(t *testing.T) *Hub {
	server := ledgertest.Start(t, 1).Servers[0]
	server.AddSnapshot(t, "recording", "chunk")
	mirror := records.NewMirror(0)
	first := testsupport.RequireValue(mirror.EncodeDecision(mirror.State.BeginDecision(time.Now()), ledger.BuiltInScenarios{}))
	testsupport.RequireNoError(t, server.Ledger.CommitDecision(ledgertest.NewContext(t), "", first))
	return NewHub(server.Ledger, recordstore.New(server.Ledger, ledger.BuiltInScenarios{}, 0), slog.New(slog.DiscardHandler))
}

func TestHostsAreNotAnsweredBeforeARecordingIsLoaded(t *testing.T) {
	hub, ctx, loaded := newTestHub(t), ledgertest.NewContext(t), &rollout.Recording{}
	hub.GetRecording = func() *rollout.Recording { return loaded }
	grantPermit := func() error {
		request := &twinv1.PermitRequest{Host: "api-0", Service: "api", Instance: "instance", Halts: []*twinv1.Halt{{Id: "incident"}}}
		_, err := hub.grantPermits(ctx, &twinv1.GrantPermitsRequest{Requests: []*twinv1.PermitRequest{request}})
		return err
	}
	testsupport.RequireError(t, grantPermit(), ledger.ErrUnavailable)
	testsupport.AssertEqual(t, "held halts", len(hub.ListHalts()), 1)
	loaded = &rollout.Recording{ID: "recording"}
	testsupport.RequireNoError(t, grantPermit())
}

func TestHostsAreServedIfTheRecordingIsLost(t *testing.T) {
	hub := newTestHub(t)
	hub.GetRecording = func() *rollout.Recording { return &rollout.Recording{} }
	hub.IsRecordingLost.Store(true)
	batch := &twinv1.GrantPermitsRequest{Requests: []*twinv1.PermitRequest{{Id: 1, Host: "api-0", Service: "api", Instance: "first"}}}
	response := testsupport.RequireValue(hub.grantPermits(ledgertest.NewContext(t), batch))
	testsupport.AssertEqual(t, "request ID in the reply", response.Replies[0].GetRequestId(), 1)
}

func TestReplyIsVoidUnlessTheLedgerAcceptsItsReport(t *testing.T) {
	hub := newTestHub(t)
	hub.GetRecording = func() *rollout.Recording { return &rollout.Recording{ID: "recording"} }
	batch := &twinv1.GrantPermitsRequest{Requests: []*twinv1.PermitRequest{
		{Id: 1, Host: "api-0", Service: "api", Instance: "first"}, {Id: 2, Host: "api-0", Service: "api", Instance: "clone"},
	}}
	replies := testsupport.RequireValue(hub.grantPermits(ledgertest.NewContext(t), batch)).GetReplies()
	testsupport.AssertEqual(t, "request IDs in the replies", []uint64{replies[0].GetRequestId(), replies[1].GetRequestId()}, []uint64{1, 0})
}

func TestUndecodableValuesFailOnlyTheirOwnHost(t *testing.T) {
	hub, ctx := newTestHub(t), ledgertest.NewContext(t)
	hub.GetRecording = func() *rollout.Recording { return &rollout.Recording{ID: "recording"} }
	testsupport.RequireValue(hub.grantPermits(ctx, &twinv1.GrantPermitsRequest{Requests: []*twinv1.PermitRequest{
		{Host: "damaged", Service: "api", Instance: "first", HeldEntries: [][]byte{{0xff}}}, {Host: "intact", Service: "api", Instance: "first"},
	}}))
	testsupport.RequireNoError(t, hub.store.Read(ctx, func(_ *ledger.View, mirror *records.Mirror) error {
		testsupport.AssertEqual(t, "unreadable hosts", []bool{mirror.State.GetHost("damaged").IsUnreadable, mirror.State.GetHost("intact").IsUnreadable}, []bool{true, false})
		return nil
	}))
}
