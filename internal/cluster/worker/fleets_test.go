package worker

import (
	"fmt"
	"maps"
	"runtime"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

func TestNextWindowFetchesOnlyItsNewChunks(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	first := leader.input.snapshot
	next := testsupport.RequireValue(generator.GenerateSnapshot(t.Context(), generator.Options{
		HostCount: 400, ServiceCount: first.Manifest.ServiceCount, CallCount: first.Manifest.CallCount, Seed: 1, End: first.EndTime().Add(15 * time.Minute),
	}))
	// The leader serves the chunks of its input.
	maps.Copy(first.Chunks(), next.Chunks())
	worker := leader.startWorker()
	worker.fleets.limitBytes, worker.fleets.twoFleetsLimitBytes = 0, 0 // The first window is evicted before the next is downloaded.
	for _, id := range []string{first.ID, next.ID} {
		testsupport.RequireValue(worker.fleets.getFleet(t.Context(), id, nil))
	}
	testsupport.AssertEqual(t, "loaded snapshots", worker.fleets.listSnapshotIDs(), []string{next.ID})
	if count := int(leader.fetchCount.Load()); count != len(first.Chunks()) || count > len(next.Chunks())*6/5 {
		t.Errorf("%d chunks were fetched for two windows of %d; expected each of %d once", count, len(next.Chunks()), len(first.Chunks()))
	}
}

func TestDerivedSnapshotDoesNotEvictItsBase(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	base := leader.input.snapshot
	derived := snapshottest.CommitChange(t, base, &leader.input.change)
	maps.Copy(base.Chunks(), derived.Chunks())
	worker := leader.startWorker()
	worker.fleets.limitBytes, worker.fleets.twoFleetsLimitBytes = 0, 0
	testsupport.RequireValue(worker.fleets.getFleet(t.Context(), derived.ID, nil))
	if worker.fleets.findFleet(base.ID) == nil || worker.fleets.findFleet(derived.ID) == nil {
		t.Error("the worker does not hold both snapshots")
	}
}

func TestChunksComeFromLivePeersFirst(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	snapshotID := leader.input.snapshot.ID
	holder, idle, stopped := leader.startSibling().startWorker(), leader.startSibling().startWorker(), leader.startSibling().startWorker()
	testsupport.RequireValue(holder.fleets.getFleet(t.Context(), snapshotID, nil))
	_ = stopped.Close()
	silent := transporttest.Listen(t) // Its kernel accepts connections, and nothing answers.
	defer silent.Close()
	leader.startWorker()
	leader.assignTask("a", &twinv1.Assignment{ChunkSources: &twinv1.ChunkSources{
		Addresses: []string{silent.Addr().String(), stopped.config.Address, idle.config.Address, holder.config.Address},
	}})
	leader.waitForResult("a", noFailure)
	testsupport.AssertEqual(t, "chunks from the server, the manifest included", leader.fetchCount.Load(), 1)
}

func TestChunksComeFromTheServersIfNoPeerLoadsTheSnapshot(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	sources := &twinv1.ChunkSources{Addresses: []string{leader.startSibling().startWorker().config.Address}}
	testsupport.RequireValue(leader.startWorker().fleets.getFleet(t.Context(), leader.input.snapshot.ID, sources))
	testsupport.AssertEqual(t, "chunks from the server", int(leader.fetchCount.Load()), len(leader.input.snapshot.Chunks()))
}

func TestDownloadOnlyPreloadFetchesWhatTheLoadNeeds(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	worker, chunkCount := leader.startWorker(), int64(len(leader.input.snapshot.Chunks()))
	worker.StartPreload(&twinv1.Preload{SnapshotId: leader.input.snapshot.ID, DownloadOnly: true})
	testsupport.WaitUntil(t, "every chunk is fetched", func() bool { return leader.fetchCount.Load() >= chunkCount })
	testsupport.AssertEqual(t, "loaded snapshots", len(worker.fleets.listSnapshotIDs()), 0)
	testsupport.AssertEqual(t, "fetches", leader.fetchCount.Load(), chunkCount)
	testsupport.RequireValue(worker.fleets.getFleet(t.Context(), leader.input.snapshot.ID, nil))
	testsupport.AssertEqual(t, "fetches after the load", leader.fetchCount.Load(), chunkCount)
}

func TestMissingChunkIsARetryableFailure(t *testing.T) {
	t.Parallel()
	_, err := startLeader(t).startWorker().fleets.getFleet(t.Context(), snapshot.ComputeDigest([]byte("absent")), nil)
	testsupport.AssertEqual(t, "failure kind", classifyError(err).GetKind(), twinv1.FailureKind_FAILURE_KIND_RETRYABLE)
}

func TestMemoryPressureEvictsDerivedSnapshots(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	base := leader.input.snapshot
	first := snapshottest.CommitChange(t, base, &leader.input.change)
	second := snapshottest.CommitChange(t, first, &leader.input.change)
	maps.Copy(base.Chunks(), first.Chunks())
	maps.Copy(base.Chunks(), second.Chunks())
	worker := leader.startWorker()
	for _, id := range []string{first.ID, second.ID} {
		testsupport.RequireValue(worker.fleets.getFleet(t.Context(), id, nil))
	}
	worker.resizeCaches(-1)
	for id, expected := range map[string]bool{base.ID: true, first.ID: false, second.ID: true} {
		testsupport.AssertEqual(t, "is loaded", worker.fleets.findFleet(id) != nil, expected)
	}
}

func TestEvictedSnapshotIsNotDecodedAgainWhileATaskUsesIt(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	base := leader.input.snapshot
	derived := snapshottest.CommitChange(t, base, &leader.input.change)
	maps.Copy(base.Chunks(), derived.Chunks())
	worker := leader.startWorker()
	used := testsupport.RequireValue(worker.fleets.getFleet(t.Context(), derived.ID, nil))
	for _, isDamaged := range []bool{false, true} {
		if worker.fleets.evictDownTo(0, 0); isDamaged {
			worker.fleets.discardFleets()
		}
		runtime.GC()
		loaded := testsupport.RequireValue(worker.fleets.getFleet(t.Context(), base.ID, nil))
		testsupport.AssertEqual(t, "shares the memory", &loaded.Prepared.GetRecordedSpans(0)[0] == &used.Prepared.GetRecordedSpans(0)[0], !isDamaged)
	}
}

func TestDerivedSnapshotsStayWithinTheirShareOfTheMemory(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	base, worker := leader.input.snapshot, leader.startWorker()
	worker.fleets.derivedLimitBytes = 0
	var ids []string
	for index := range minDerivedFleetCount + 1 {
		change := testsupport.RequireValue(spec.ParseChange("", fmt.Appendf(nil, "{services: [catalog], set: {startup_time: %ds}}", 10+index)))
		derived := snapshottest.CommitChange(t, base, &change)
		maps.Copy(base.Chunks(), derived.Chunks())
		ids = append(ids, derived.ID)
	}
	for _, id := range ids {
		testsupport.RequireValue(worker.fleets.getFleet(t.Context(), id, nil))
	}
	for index, id := range ids {
		testsupport.AssertEqual(t, "is loaded", worker.fleets.findFleet(id) != nil, index > 0)
	}
}
