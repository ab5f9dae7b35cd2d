package scheduler

import (
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

// newBusyHolderSimulation has one-core workers that hold a control run and execute a fleet-wide task for 1 s.
// Other tasks take 10 s.
func newBusyHolderSimulation(t *testing.T, workerCount int) *simulation {
	s := newSimulation(t, workerCount, 1)
	s.getCosts = func(identity *twinv1.TaskIdentity) (float64, float64) {
		if identity.GetChangeDigest() == "fleet-wide" {
			return 0.1, 1
		}
		return 0.1, 10
	}
	s.scheduler.Prewarm(s.now, testSnapshotID, testHostCount, listScenarios(workerCount))
	s.advance(5 * time.Second)
	s.mustSubmit("fleet-wide", "alice", workerCount, makeFleetWide)
	s.advance(TickInterval)
	return s
}

func TestLongSpareAttemptKeepsTheCoreThatBecomesFree(t *testing.T) {
	s := newBusyHolderSimulation(t, 1)
	s.mustSubmit("diverging", "alice", 1)
	s.mustSubmit("next", "alice", 1, makeFleetWide)
	s.advance(5 * time.Second)
	testsupport.AssertEqual(t, "completed rehearsals", len(s.completed), 1)
	testsupport.AssertEqual(t, "queued tasks", s.scheduler.GetStatus().QueuedTasks, 1)
}

func TestOnlyShortRelativeTasksTakeASpareSlotInALargeCluster(t *testing.T) {
	for hostCount, expected := range map[int]int{testHostCount: 0, 10 * testHostCount: 1} {
		s := newBusyHolderSimulation(t, 40)
		s.mustSubmit("relative", "alice", 1, func(r *Rehearsal) { r.HostCount, r.Scenarios[0].IsRelative = hostCount, true })
		s.advance(TickInterval)
		testsupport.AssertEqual(t, "queued tasks", s.scheduler.GetStatus().QueuedTasks, expected)
	}
}
