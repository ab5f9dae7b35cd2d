package blobstore_test

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobaltline/twin/internal/store/blobstore"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/ledgertest"
)

func getChunkPath(server *ledgertest.Server, digest string) string {
	return filepath.Join(server.DataDirectory, "blobs", "v1", "chunks", digest)
}

// collectChunks ends the grace period of all chunks and reconciles the server.
func collectChunks(t *testing.T, server *ledgertest.Server) {
	t.Helper()
	paths, _ := filepath.Glob(getChunkPath(server, "*"))
	for _, path := range paths {
		testsupport.RequireNoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	}
	testsupport.RequireNoError(t, server.Blobs.Reconcile(ledgertest.NewContext(t), server.Ledger, false))
}

func requireChunkCount(t *testing.T, server *ledgertest.Server, digests []string, expected int) {
	t.Helper()
	if count := server.CountChunks(digests); count != expected {
		t.Fatalf("server %s has %d of the chunks, expected %d", server.Address, count, expected)
	}
}

func TestInvalidChunksAreRefused(t *testing.T) {
	store, err := blobstore.Open(blobstore.Config{DataDirectory: t.TempDir(), ReservedBytes: 1})
	testsupport.RequireNoError(t, err)
	stored, absent := blobstore.ComputeDigest([]byte("a")), blobstore.ComputeDigest([]byte("b"))
	testsupport.RequireNoError(t, store.Put(stored, []byte("a")))
	testsupport.RequireError(t, store.Put(absent, []byte("a")), blobstore.ErrInvalidChunk)
	for _, digest := range []string{"", strings.ToUpper(stored), stored[:30] + "/../" + stored[:30]} {
		_, err := store.Get(t.Context(), digest)
		testsupport.RequireError(t, err, blobstore.ErrInvalidChunk)
	}
	if missing, err := store.FindMissing([]string{stored, absent}); err != nil || !slices.Equal(missing, []string{absent}) {
		t.Errorf("FindMissing = %q, %v; expected %q", missing, err, absent)
	}
	testsupport.RequireError(t, store.Replicate(t.Context(), []string{stored, absent}, 0), blobstore.ErrNotFound)
}

func TestReservedSpaceRefusesUploads(t *testing.T) {
	store, err := blobstore.Open(blobstore.Config{DataDirectory: t.TempDir(), ReservedBytes: math.MaxInt64})
	testsupport.RequireNoError(t, err)
	testsupport.RequireError(t, store.Put(blobstore.ComputeDigest([]byte("a")), []byte("a")), blobstore.ErrDiskFull)
}

func TestRollbackMayUseMostOfTheReservedSpace(t *testing.T) {
	directory, data := t.TempDir(), []byte("a")
	usage := testsupport.RequireValue(vfs.Default.GetDiskUsage(directory))
	store := testsupport.RequireValue(blobstore.Open(blobstore.Config{DataDirectory: directory, ReservedBytes: 2 * usage.AvailBytes}))
	testsupport.RequireError(t, store.Put(blobstore.ComputeDigest(data), data), blobstore.ErrDiskFull)
	testsupport.RequireNoError(t, store.PutContext(blobstore.WithReserve(t.Context()), blobstore.ComputeDigest(data), data))
}

func TestReplicateNeedsMajority(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	server := cluster.Servers[0]
	cluster.StopServer(2)
	requireChunkCount(t, cluster.Servers[1], server.AddSnapshot(t, "snapshot", "a", "b"), 2)
	cluster.StopServer(1)
	testsupport.RequireError(t, server.Blobs.Replicate(t.Context(), server.PutChunks(t, "c"), 0), blobstore.ErrNoMajority)
}

func TestSnapshotSurvivesWipingEachServer(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	cluster.StopServer(2)
	digests := cluster.Servers[0].AddSnapshot(t, "snapshot", "a", "b", "c")
	cluster.StartServer(2)
	for _, index := range []int{0, 1, 2, 0, 1, 2} {
		server := cluster.Servers[index]
		cluster.WipeServer(index)
		ctx, cancel := context.WithCancel(t.Context())
		var maintenance sync.WaitGroup
		maintenance.Go(func() { server.Blobs.Maintain(ctx, server.Ledger) })
		// The status alone must tell an operator when the next server can be wiped.
		testsupport.WaitUntil(t, "the server waits for nothing", func() bool {
			return server.Ledger.ListReplicas(ctx)[index].WaitingFor == ""
		})
		cancel()
		maintenance.Wait()
		requireChunkCount(t, server, digests, 3)
	}
}

func TestCorruptChunksAreReplaced(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	cluster.StopServer(2)
	server := cluster.Servers[0]
	digests := server.AddSnapshot(t, "snapshot", "a", "b")
	for _, digest := range digests {
		testsupport.RequireNoError(t, os.WriteFile(getChunkPath(server, digest), []byte("x"), 0o600))
	}
	if data, err := server.Blobs.Get(t.Context(), digests[0]); err != nil || string(data) != "a" {
		t.Errorf("Get = %q, %v; expected the peer's copy", data, err)
	}
	testsupport.RequireNoError(t, server.Blobs.Reconcile(t.Context(), server.Ledger, true))
	requireChunkCount(t, server, digests, 2)
}

func TestDeletionCollectsOnlyUnsharedChunks(t *testing.T) {
	t.Parallel()
	server := ledgertest.Start(t, 1).Servers[0]
	deleted, kept := server.AddSnapshot(t, "deleted", "a", "b"), server.AddSnapshot(t, "kept", "b", "c")
	uploading := server.PutChunks(t, "d")
	deleteSnapshot(t, server, "deleted")
	testsupport.RequireNoError(t, server.Blobs.Reconcile(t.Context(), server.Ledger, false))
	requireChunkCount(t, server, uploading, 1)
	collectChunks(t, server)
	requireChunkCount(t, server, deleted[:1], 0)
	requireChunkCount(t, server, kept, 2)
}

// interruptedReplicator calls interrupt between a replication and the commit that follows it.
type interruptedReplicator struct {
	store     *blobstore.Store
	interrupt func()
}

func (r interruptedReplicator) Replicate(ctx context.Context, chunks []string, epoch uint64) error {
	defer r.interrupt()
	return r.store.Replicate(ctx, chunks, epoch)
}

func TestUploadFailsIfConcurrentDeletionCollectsItsChunks(t *testing.T) {
	t.Parallel()
	server := ledgertest.Start(t, 1).Servers[0]
	digests := server.AddSnapshot(t, "old", "a")
	_, err := server.Ledger.AddSnapshot(t.Context(), "", ledger.Snapshot{ID: "new"}, digests, interruptedReplicator{server.Blobs, sync.OnceFunc(func() {
		deleteSnapshot(t, server, "old")
		collectChunks(t, server)
	})})
	testsupport.RequireError(t, err, blobstore.ErrNotFound)
	if chunks, _, err := server.Ledger.ListChunkReferences(t.Context()); err != nil || len(chunks) > 0 {
		t.Errorf("references = %q, %v; expected none", chunks, err)
	}
}

func TestPinProtectsUploadAcrossRestart(t *testing.T) {
	t.Parallel()
	server := ledgertest.Start(t, 1).Servers[0]
	digests := server.AddSnapshot(t, "old", "a")
	deleteSnapshot(t, server, "old")
	_, err := server.Ledger.AddSnapshot(t.Context(), "", ledger.Snapshot{ID: "new"}, digests, interruptedReplicator{server.Blobs, func() {
		reopened, err := blobstore.Open(blobstore.Config{DataDirectory: server.DataDirectory})
		testsupport.RequireNoError(t, err)
		server.Blobs = reopened
		collectChunks(t, server)
	}})
	testsupport.RequireNoError(t, err)
	requireChunkCount(t, server, digests, 1)
}

func deleteSnapshot(t *testing.T, server *ledgertest.Server, id string) {
	t.Helper()
	_, err := server.Ledger.DeleteSnapshot(t.Context(), "", id)
	testsupport.RequireNoError(t, err)
}

func TestAwaitReturnsAChunkThatArrivesOnAnyServer(t *testing.T) {
	t.Parallel()
	cluster, digest := ledgertest.Start(t, 3), blobstore.ComputeDigest([]byte("late"))
	var waiters sync.WaitGroup
	for _, server := range slices.Repeat(cluster.Servers, 2) {
		waiters.Go(func() {
			if data, err := server.Blobs.Await(t.Context(), digest); err != nil || string(data) != "late" {
				t.Errorf("Await on %s = %q, %v; expected the chunk", server.Address, data, err)
			}
		})
	}
	time.Sleep(50 * time.Millisecond) // Lets the calls start to wait; the result is the same otherwise.
	cluster.Servers[2].PutChunks(t, "late")
	waiters.Wait()
	requireChunkCount(t, cluster.Servers[0], []string{digest}, 1)
	_, err := cluster.Servers[0].Blobs.Await(t.Context(), blobstore.ComputeDigest([]byte("absent")))
	testsupport.RequireError(t, err, blobstore.ErrNotFound)
}

func TestServerWhoseChunkWritesFailStoresSnapshotsOnItsPeers(t *testing.T) {
	t.Parallel()
	server := ledgertest.Start(t, 3).Servers[0]
	digests := []string{blobstore.ComputeDigest([]byte("a"))}
	directory := filepath.Dir(getChunkPath(server, digests[0]))
	testsupport.RequireNoError(t, os.Remove(directory))
	testsupport.RequireNoError(t, os.WriteFile(directory, nil, 0o600))
	missing, err := server.Blobs.FindMissing(digests)
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "missing chunks", missing, digests)
	server.AddSnapshot(t, "snapshot", "a")
	testsupport.AssertEqual(t, "chunk", string(testsupport.RequireValue(server.Blobs.Get(t.Context(), digests[0]))), "a")
}

// recordingReplicator keeps the chunks of its last call.
type recordingReplicator struct{ chunks []string }

func (r *recordingReplicator) Replicate(_ context.Context, chunks []string, _ uint64) error {
	r.chunks = chunks
	return nil
}

func TestDerivedSnapshotReplicatesOnlyItsOwnChunks(t *testing.T) {
	t.Parallel()
	server, replicator := ledgertest.Start(t, 1).Servers[0], &recordingReplicator{}
	own := blobstore.ComputeDigest([]byte("pushes"))
	chunks := append(server.AddSnapshot(t, "recording", "a", "b"), own)
	testsupport.RequireValue(server.Ledger.AddSnapshot(t.Context(), "", ledger.Snapshot{ID: "stage", Parent: "recording", Source: "recording"}, chunks, replicator))
	testsupport.AssertEqual(t, "replicated chunks", replicator.chunks, []string{own})
}
