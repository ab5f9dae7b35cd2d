package scheduler

import (
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// Prewarm makes the workers load a new snapshot, and queues its control runs at
// the lowest priority. It supersedes the queued control runs of earlier snapshots.
func (s *Scheduler) Prewarm(now time.Time, snapshotID string, hostCount int, scenarios []Scenario) {
	background := s.getFlow("", priorityBackground)
	for len(background.queue) > 0 {
		s.removeTask(background.queue[0])
	}
	input := &Input{SnapshotID: snapshotID, HostCount: hostCount}
	s.loadTask = newTask(twinv1.TaskKind_TASK_KIND_PREWARM, input, Scenario{}, "")
	s.startLoads()
	s.prewarmTasks = nil
	for _, scenario := range scenarios {
		t := newTask(twinv1.TaskKind_TASK_KIND_PREWARM, input, scenario, "")
		if !t.hasAffinity() {
			continue
		}
		if s.tasks[t.identity.Id] == nil {
			s.addTask(now, t, background, now)
		}
		t = s.tasks[t.identity.Id]
		s.prewarmTasks, t.group.prewarm = append(s.prewarmTasks, t), t
	}
}

// GetIdleDuration returns how long there has been no rehearsal and no task.
func (s *Scheduler) GetIdleDuration(now time.Time) time.Duration {
	if len(s.rehearsals)+len(s.tasks) > 0 {
		return 0
	}
	return now.Sub(s.lastBusy)
}

// AddAudit executes a saved verdict again without reuse, unless the cluster has
// other work. The next rehearsal cancels it.
func (s *Scheduler) AddAudit(now time.Time, input Input, scenario Scenario) {
	if s.GetIdleDuration(now) > 0 {
		input.Options.NoReuse = true
		s.addTask(now, newTask(twinv1.TaskKind_TASK_KIND_AUDIT, &input, scenario, ""), s.getFlow("", priorityBackground), now)
	}
}

func (s *Scheduler) cancelAudits() {
	for _, t := range s.tasks {
		if t.identity.Kind == twinv1.TaskKind_TASK_KIND_AUDIT && t.savingResult == nil {
			s.removeTask(t)
		}
	}
}
