package worker

import (
	"maps"
	"slices"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/generator"
	"github.com/kobaltline/twin/internal/peertree"
	"github.com/kobaltline/twin/internal/snapshot"
	"github.com/kobaltline/twin/internal/testsupport"
	"github.com/kobaltline/twin/internal/transport/transporttest"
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
	worker.fleets.limitBytes = 0 // The first window is evicted before the next is downloaded.
	for _, id := range []string{first.ID, next.ID} {
		testsupport.RequireValue(worker.fleets.getFleet(t.Context(), id, nil))
	}
	testsupport.AssertEqual(t, "loaded snapshots", worker.fleets.listSnapshotIDs(), []string{next.ID})
	if count := int(leader.fetchCount.Load()); count != len(first.Chunks()) || count > len(next.Chunks())*11/10 {
		t.Errorf("%d chunks were fetched for two windows of %d; expected each of %d once", count, len(next.Chunks()), len(first.Chunks()))
	}
}

func TestEachStripeComesFromItsNearestLiveAncestor(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	silentParent := transporttest.Listen(t) // Its kernel accepts connections, and nothing answers.
	defer silentParent.Close()
	var sources chunkSources
	var rootLeaders []*fakeLeader
	for range peertree.StripeCount {
		rootLeader := leader.startSibling()
		rootLeaders = append(rootLeaders, rootLeader)
		sources = append(sources, &twinv1.ChunkSources{Addresses: []string{rootLeader.startWorker().config.Address}})
	}
	sources[1].Addresses = slices.Insert(sources[1].Addresses, 0, silentParent.Addr().String())
	testsupport.RequireValue(leader.startWorker().fleets.getFleet(t.Context(), leader.input.snapshot.ID, sources))
	var expectedCounts [peertree.StripeCount]int64
	for digest := range leader.input.snapshot.Chunks() {
		expectedCounts[peertree.SelectStripe(digest)]++
	}
	for stripe, rootLeader := range rootLeaders {
		testsupport.AssertEqual(t, "chunks that a root fetched", rootLeader.fetchCount.Load(), expectedCounts[stripe])
	}
	testsupport.AssertEqual(t, "chunks that the worker fetched from its server", leader.fetchCount.Load(), 0)
}

func TestDownloadOnlyTaskFetchesWhatTheLoadNeeds(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	worker, chunkCount := leader.startWorker(), int64(len(leader.input.snapshot.Chunks()))
	leader.assignTask("download", &twinv1.Assignment{DownloadOnly: true})
	leader.waitForResult("download", noFailure)
	testsupport.AssertEqual(t, "loaded snapshots", len(worker.fleets.listSnapshotIDs()), 0)
	testsupport.AssertEqual(t, "fetches", leader.fetchCount.Load(), chunkCount)
	testsupport.RequireValue(worker.fleets.getFleet(t.Context(), leader.input.snapshot.ID, nil))
	testsupport.AssertEqual(t, "fetches after the load", leader.fetchCount.Load(), chunkCount)
}

func TestOnlyTheRootAsksTheServersForAMissingChunk(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	sources := chunkSources{{Addresses: []string{leader.startSibling().startWorker().config.Address}}}
	_, err := leader.startWorker().fleets.getFleet(t.Context(), snapshot.ComputeDigest([]byte("absent")), sources)
	testsupport.AssertEqual(t, "failure kind", classifyError(err).GetKind(), twinv1.FailureKind_FAILURE_KIND_RETRYABLE)
	testsupport.AssertEqual(t, "requests of the child to its server", leader.fetchCount.Load(), 0)
}
