package dispatch

import (
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

const maxListedTaskCount = 50

// eventTotals sums the statistics of reported verdicts.
type eventTotals struct{ committed, executed, rollbacks atomic.Int64 }

func (t *eventTotals) addStats(stats verdict.Stats) {
	t.committed.Add(stats.EventsCommitted)
	t.executed.Add(stats.EventsExecuted)
	t.rollbacks.Add(stats.Rollbacks)
}

// GetActivity returns the running tasks, and the event counts of this term.
func (d *Dispatcher) GetActivity() api.Activity {
	return api.Activity{
		Tasks: readScheduler(d, func(s *scheduler.Scheduler) []api.RunningTask {
			return s.ListRunningTasks(time.Now(), maxListedTaskCount)
		}),
		EventsCommitted: d.eventTotals.committed.Load(), EventsExecuted: d.eventTotals.executed.Load(), Rollbacks: d.eventTotals.rollbacks.Load(),
	}
}

// GetStatus returns the scheduler's part of the cluster's status.
func (d *Dispatcher) GetStatus() api.Status {
	return readScheduler(d, (*scheduler.Scheduler).GetStatus)
}

// GetCounters returns the scheduler's counters of this term.
func (d *Dispatcher) GetCounters() scheduler.Counters {
	return readScheduler(d, (*scheduler.Scheduler).Counters)
}

// CountCores counts those of the workers that take tasks.
func (d *Dispatcher) CountCores() int {
	return readScheduler(d, (*scheduler.Scheduler).CountCores)
}
