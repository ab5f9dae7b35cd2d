package scheduler

import (
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// addSearchTask queues one step of a search at batch priority. It needs no admission, because the leader bounds its
// searches and their unfinished steps.
func (s *Scheduler) addSearchTask(now time.Time, analysis Analysis) {
	s.detachTasks(s.auditing)
	s.jobs[analysis.ID] = s.getFlow(flowKey{searchJob, analysis.Caller, batchPriority}).addJob(analysis.ID, now)
	t := s.newTask(twinv1.TaskKind_TASK_KIND_ANALYSIS, &analysis.Input, analysis.Scenario, "")
	t.identity.Id = computeTaskID(t.identity.Id, string(analysis.Request.GetSearchTaskJson()))
	t.analysis = analysis.Request
	s.addPendingTasks(now, s.jobs[analysis.ID], t)
}

// CountCores returns the core count of the workers that take tasks.
func (s *Scheduler) CountCores() (count int) {
	for _, w := range s.workers {
		if w.isEligible {
			count += w.countCores()
		}
	}
	return count
}
