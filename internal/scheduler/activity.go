package scheduler

import (
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
)

// ListRunningTasks describes the limit attempts that started first.
func (s *Scheduler) ListRunningTasks(now time.Time, limit int) []api.RunningTask {
	var oldest []*attempt
	for _, w := range s.workers {
		for _, a := range w.attempts {
			if len(oldest) == limit && !a.startedAt.Before(oldest[limit-1].startedAt) {
				continue
			}
			index, _ := slices.BinarySearchFunc(oldest, a, func(a, b *attempt) int { return a.startedAt.Compare(b.startedAt) })
			oldest = slices.Insert(oldest, index, a)[:min(len(oldest)+1, limit)]
		}
	}
	tasks := make([]api.RunningTask, len(oldest))
	for index, a := range oldest {
		tasks[index] = api.RunningTask{
			PendingScenario: a.describeProgress(), ElapsedSeconds: now.Sub(a.startedAt).Seconds(),
			PeerCount: len(a.progress.GetPeerAddresses()), Rollbacks: a.progress.GetRollbacks(),
		}
		if len(a.task.rehearsals) > 0 {
			tasks[index].Rehearsal = a.task.rehearsals[0].id
		}
	}
	return tasks
}

func (a *attempt) describeProgress() api.PendingScenario {
	return api.PendingScenario{
		Scenario: a.task.scenario.Name, Worker: a.worker.address,
		RunsCompleted: int(a.progress.GetRunsCompleted()), GVTFraction: a.computeGVTFraction(),
	}
}

// SelectAnalysisSession returns the session of a worker for an analysis, or zero if there is
// none. It prefers the worker at preferredAddress, then workers with the snapshot in memory, and
// among those the one with the fewest analyses and tasks.
func (s *Scheduler) SelectAnalysisSession(snapshotID, preferredAddress string, analysisCounts map[SessionID]int) (selected SessionID) {
	var lowestCost []int
	for _, w := range s.workers {
		if !w.isEligible {
			continue
		}
		if w.address == preferredAddress {
			return w.session
		}
		cost := []int{1, analysisCounts[w.session], len(w.attempts) - w.countCores()}
		if slices.Contains(w.heartbeat.GetSnapshotIds(), snapshotID) {
			cost[0] = 0
		}
		if selected == 0 || slices.Compare(cost, lowestCost) < 0 {
			selected, lowestCost = w.session, cost
		}
	}
	return selected
}
