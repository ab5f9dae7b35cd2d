package scheduler

import "time"

const (
	// minHolderCount holders per control run let a rehearsal avoid a slow or failed one at no cost.
	minHolderCount = 2
	// While tasks wait for a control run, it gets a further holder per secondsPerHolder of its duration.
	secondsPerHolder = 2
	maxHolderCount   = 4
)

// replicateControlRuns uses an idle cluster to give each control run of the latest
// snapshot minHolderCount holders of normal speed.
func (s *Scheduler) replicateControlRuns(now time.Time) {
	for _, original := range s.prewarmTasks {
		if group := original.group; group.countResponsiveHolders() < minHolderCount && s.snapshots[original.input.SnapshotID] == group.snapshot {
			s.startReplica(now, original)
		}
	}
}

// replicateLongControlRuns gives free cores the long control runs for which several tasks wait, up to holderLimit
// each. In such a scenario some differential runs take nearly as long, and the loss of an only holder would double the wait.
func (p *placement) replicateLongControlRuns(holderLimit int) {
	for _, original := range p.scheduler.prewarmTasks {
		if len(original.attempts) == 0 || len(p.free) == 0 {
			continue
		}
		seconds := max(original.cost.control.value, p.now.Sub(original.attempts[0].startedAt).Seconds())
		if original.group.countResponsiveHolders() < min(1+int(seconds/secondsPerHolder), maxHolderCount, holderLimit, original.group.queuedCount) {
			p.scheduler.startReplica(p.now, original)
		}
	}
}

// startReplica repeats a prewarm task on a free core of a worker that lacks its control run, if there is one.
func (s *Scheduler) startReplica(now time.Time, original *task) {
	pass := s.newPlacement(now, func(w *worker) bool { return w.hasFreeSlot() && w.isResponsive() && w.holdings[original.group] == nil })
	target := pass.selectWorker(original)
	if target == nil {
		return
	}
	replica := newTask(original.identity.GetKind(), original.input, original.scenario, "")
	if replica.identity.Id += "@" + target.address; s.tasks[replica.identity.GetId()] == nil {
		s.addTask(now, replica, s.getFlow("", priorityBackground), now)
		pass.startTask(replica, target)
		s.sendAssignments(pass.started)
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
