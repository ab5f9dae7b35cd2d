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
