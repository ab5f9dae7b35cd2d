package scheduler

import "time"

// minHolderCount holders per control run let a rehearsal avoid a slow or failed one at no cost.
const minHolderCount = 2

// replicateControlRuns uses an idle cluster to give each control run of the latest
// snapshot minHolderCount holders of normal speed.
func (s *Scheduler) replicateControlRuns(now time.Time) {
	for _, original := range s.prewarmTasks {
		group := original.group
		if group.countResponsiveHolders() >= minHolderCount || s.snapshots[original.input.SnapshotID] != group.snapshot {
			continue
		}
		pass := s.newPlacement(now, func(w *worker) bool { return w.isResponsive() && w.holdings[group] == nil })
		if target := pass.selectWorker(original); target != nil && s.tasks[original.identity.GetId()] == nil {
			replica := &task{identity: original.identity, input: original.input, scenario: original.scenario}
			s.addTask(now, replica, s.getFlow("", priorityBackground), now)
			pass.startTask(replica, target)
			s.sendAssignments(pass.started)
		}
	}
}

func (g *affinityGroup) countResponsiveHolders() (count int) {
	for _, held := range g.holdings {
		if held.worker.isResponsive() {
			count++
		}
	}
	return count
}
