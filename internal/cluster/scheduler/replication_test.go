package scheduler

import (
	"fmt"
	"strings"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

// newLongControlSimulation has changeCount single-service changes that wait for one control run of 9 s.
func newLongControlSimulation(t *testing.T, workerCount, changeCount int, candidateSeconds float64) *simulation {
	s := newLoadedSimulation(t, workerCount)
	s.getCosts = func(identity *twinv1.TaskIdentity) (float64, float64) {
		if strings.HasPrefix(identity.GetChangeDigest(), "short") {
			return 0, 1
		}
		return 9, candidateSeconds
	}
	s.scheduler.Prewarm(s.now, testSnapshotID, 10*testHostCount, listScenarios(1))
	for index := range changeCount {
		s.mustSubmit(fmt.Sprint(index), "alice", 1, func(r *Rehearsal) { r.HostCount *= 10 })
	}
	return s
}

func TestReplicasOfALongControlRunPrecedeQueuedTasks(t *testing.T) {
	s := newLongControlSimulation(t, 8, maxHolderCount, 0.01)
	s.mustSubmit("short", "bob", 100, func(r *Rehearsal) { r.Options.NoReuse, r.Scenarios = true, r.Scenarios[1:] })
	if s.advance(8 * time.Second); s.scheduler.GetStatus().QueuedTasks <= maxHolderCount {
		t.Fatal("the cluster is not saturated")
	}
	testsupport.AssertEqual(t, "holders", len(s.scheduler.prewarmTasks[0].group.holdings), maxHolderCount)
}

func TestDifferentialRunsOfALongControlDoNotShareACore(t *testing.T) {
	s := newLongControlSimulation(t, maxHolderCount, maxHolderCount, 6)
	for len(s.completed) < maxHolderCount {
		s.advance(TickInterval)
		for _, w := range s.scheduler.workers {
			if len(w.attempts) > 1 {
				t.Fatalf("worker %s has %d attempts on its core", w.address, len(w.attempts))
			}
		}
	}
}
