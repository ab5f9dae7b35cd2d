package supervisor

import (
	"log/slog"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/ledgertest"
)

func TestHostsAreNotReconciledBeforeARecordingIsLoaded(t *testing.T) {
	server, ctx := ledgertest.Start(t, 1).Servers[0], ledgertest.NewContext(t)
	server.AddSnapshot(t, "recording", "chunk")
	hub, loaded := NewHub(server.Ledger, slog.New(slog.DiscardHandler)), &rollout.Recording{}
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
	server, ctx := ledgertest.Start(t, 1).Servers[0], ledgertest.NewContext(t)
	server.AddSnapshot(t, "recording", "chunk")
	hub := NewHub(server.Ledger, slog.New(slog.DiscardHandler))
	hub.GetRecording = func() *rollout.Recording { return &rollout.Recording{} }
	hub.IsRecordingLost.Store(true)
	drifted := rollout.HostConfig{Member: rollout.Member{Name: "api-1", Service: "api"}, Revision: 1, Keys: map[string]rollout.KeyState{"threads": {HasDrifted: true}}}
	testsupport.RequireValue(server.Ledger.UpdateHosts(ctx, []rollout.HostUpdate{{Config: drifted}}))
	response := testsupport.RequireValue(hub.grantPermits(ctx, &twinv1.GrantPermitsRequest{Requests: []*twinv1.PermitRequest{
		{Id: 1, Host: "api-0", Service: "api", Instance: "first"}, {Id: 2, Host: "api-1", Service: "api", Instance: "second"},
	}}))
	testsupport.AssertEqual(t, "request ID in the reply to api-0", response.Replies[0].GetRequestId(), 1)
	testsupport.AssertEqual(t, "request ID in the void reply to the drifted host", response.Replies[1].GetRequestId(), 0)
}
