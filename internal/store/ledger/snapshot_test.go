package ledger_test

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/ledgertest"
)

func TestDerivedSnapshotKeepsItsChunksAndThoseOfItsRecording(t *testing.T) {
	cluster := ledgertest.Start(t, 1)
	server, ctx := cluster.Servers[0], ledgertest.NewContext(t)
	shared := server.AddSnapshot(t, "recording", "telemetry")
	own := server.PutChunks(t, "first mix", "second mix")
	assertChunks := func(expected ...string) {
		t.Helper()
		slices.Sort(expected)
		cluster.Read(0, func(view *ledger.View) { testsupport.AssertEqual(t, "chunks", view.ListChunks(), expected) })
	}
	derived := ledger.Snapshot{ID: "derived", Parent: "recording"}
	testsupport.RequireValue(server.Ledger.AddSnapshot(ctx, "", derived, []string{shared[0], own[0]}, server.Blobs))
	assertChunks(shared[0], own[0])

	// Without its recording, a derived snapshot references all chunks itself.
	testsupport.RequireValue(server.Ledger.DeleteSnapshot(ctx, "", "recording"))
	testsupport.RequireValue(server.Ledger.AddSnapshot(ctx, "", derived, []string{shared[0], own[1]}, server.Blobs))
	assertChunks(shared[0], own[1])
}
