package worker

import (
	"os"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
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
	if !strings.Contains(string(testsupport.RequireValue(os.ReadFile("/proc/self/maps"))), worker.config.DataDirectory) {
		t.Error("the process maps no file of the data directory")
	}
}
