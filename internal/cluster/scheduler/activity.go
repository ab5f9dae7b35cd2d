package scheduler

import (
	"cmp"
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

// AnalysisTarget describes the verdict whose runs an analysis executes again.
type AnalysisTarget struct {
	Input
	// ScenarioDigest and Reporter are empty if the analysis cannot use the verdict's control run.
	ScenarioDigest, Reporter string
}

// SelectAnalysisSession returns the session of a worker for an analysis, or zero if there is none.
// It prefers, in this order, a holder of the control run, the reporter, a worker with the snapshot in
// memory, and the fewest analyses and tasks. A reporter that fetched the control's result lacks its log.
func (s *Scheduler) SelectAnalysisSession(target AnalysisTarget, analysisCounts map[SessionID]int) (selected SessionID) {
	var group *affinityGroup
	if snapshot := s.snapshots[cmp.Or(target.BaseID, target.SnapshotID)]; snapshot != nil {
		group = snapshot.groups[target.ScenarioDigest]
	}
	var lowestCost []int
	for _, w := range s.workers {
		if !w.isEligible {
			continue
		}
		cost := []int{3, analysisCounts[w.session], len(w.attempts) - w.countCores()}
		switch held := w.holdings[group]; {
		case held != nil && held.isReady && !w.speed.isSlow:
			cost[0] = 0
		case w.address == target.Reporter:
			cost[0] = 1
		case slices.Contains(w.heartbeat.GetSnapshotIds(), target.SnapshotID):
			cost[0] = 2
		}
		if selected == 0 || slices.Compare(cost, lowestCost) < 0 {
			selected, lowestCost = w.session, cost
		}
	}
	return selected
}
