package worker

import (
	"encoding/json"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestLargeSnapshotIsMappedAndGivesTheSameResult(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	worker := leader.startWorker()
	worker.fleets.maxUnmappedBytes = 0
	mapped := testsupport.RequireValue(worker.fleets.getFleet(t.Context(), leader.input.snapshot.ID, nil))
	plain := testsupport.RequireValue(rehearsal.NewFleet(leader.input.snapshot))
	run := model.RunSpec{Change: &leader.input.change}
	expected := testsupport.RequireValue(rehearsal.ReferenceExecutor.ExecuteRun(t.Context(), plain, run))
	actual := testsupport.RequireValue(rehearsal.Executor{Cache: rehearsal.NewControlCache(1 << 30)}.ExecuteRun(t.Context(), mapped, run))
	testsupport.AssertEqual(t, "digest", actual.Digest, expected.Digest)
	if len(listTemporaryFiles(worker)) == 0 {
		t.Error("the worker has no temporary file")
	}
}

func listTemporaryFiles(worker *Worker) []string {
	return slices.DeleteFunc(testsupport.RequireValue(filepath.Glob("/proc/self/fd/*")), func(path string) bool {
		target, _ := os.Readlink(path)
		return !strings.HasPrefix(target, filepath.Join(worker.config.DataDirectory, "spill-"))
	})
}

// The test is not parallel, because every worker of the process reacts to the damage.
func TestDamagedTemporaryFileCostsAnAttemptAndIsReplaced(t *testing.T) {
	leader := startLeader(t)
	worker := leader.startWorker()
	worker.fleets.maxUnmappedBytes = 0
	leader.assignTask("intact", &twinv1.Assignment{})
	expected := leader.waitForResult("intact", noFailure)
	for _, path := range listTemporaryFiles(worker) {
		testsupport.RequireNoError(t, os.WriteFile(path, make([]byte, testsupport.RequireValue(os.Stat(path)).Size()), 0o600))
	}
	leader.assignTask("damaged", &twinv1.Assignment{NoReuse: true})
	leader.waitForResult("damaged", twinv1.FailureKind_FAILURE_KIND_RETRYABLE)
	testsupport.WaitUntil(t, "the snapshot is evicted", func() bool { return len(worker.fleets.listSnapshotIDs()) == 0 })
	leader.assignTask("retry", &twinv1.Assignment{NoReuse: true})
	testsupport.AssertEqual(t, "verdict", string(leader.waitForResult("retry", noFailure).GetOutput()), string(expected.GetOutput()))
}

func TestFleetLargerThanAWorkerIsDividedAndGivesTheSameVerdict(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	var peers []string
	workers := []*Worker{leader.startWorker(), leader.startSibling().startWorker(), leader.startSibling().startWorker()}
	for _, worker := range workers {
		worker.fleets.maxUndividedBytes = 0
		peers = append(peers, worker.config.Address)
	}
	leader.assignTask("a", &twinv1.Assignment{Peers: peers[1:]})
	timeout := time.Minute
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		timeout *= 4 // With the race detector, this verdict takes 35 s on an idle machine.
	}
	t.Log("timeout:", timeout)
	result := leader.waitForResultWithin(timeout, "a", noFailure)

	whole := testsupport.RequireValue(rehearsal.NewFleet(leader.input.snapshot))
	var coneEventCount atomic.Int64
	reference := rehearsal.ReferenceExecutor
	reference.OnRun = func(_ model.RunSpec, stats verdict.Stats, _ error) {
		if stats.Engine == engine.Differential { // Its other runs are sequential.
			coneEventCount.Add(stats.EventsCommitted)
		}
	}
	expected := testsupport.RequireValue(reference.Evaluate(t.Context(), whole, &leader.input.change, &leader.input.scenario))
	testsupport.AssertEqual(t, "verdict", string(result.GetOutput()), string(testsupport.RequireValue(json.Marshal(expected.Verdict))))
	var stats verdict.Stats
	testsupport.RequireNoError(t, json.Unmarshal(result.GetStatsJson(), &stats))
	if stats.Workers != len(workers) || stats.MultiWorkerEvents != stats.EventsCommitted-coneEventCount.Load() || stats.MultiWorkerEvents <= coneEventCount.Load() {
		t.Errorf("stats = %+v; expected all events but the %d of cones on %d workers", stats, coneEventCount.Load(), len(workers))
	}
	_, busyTime := workers[0].queue.ReadUsage()
	if reported := workers[0].BuildHeartbeat().GetBusyCoreSeconds(); reported >= busyTime.Seconds() {
		t.Errorf("the coordinator reports %g of %g busy seconds; expected it to omit its waits for peers", reported, busyTime.Seconds())
	}
	for _, worker := range workers {
		testsupport.AssertEqual(t, "bytes of chunks in memory", worker.chunks.cache.PinnedBytes(), 0)
	}
}
