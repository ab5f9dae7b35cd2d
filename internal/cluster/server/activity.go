package server

import (
	"net/http"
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

func (l *leaderState) getActivity(*http.Request) (api.Activity, error) {
	return api.Activity{
		Tasks: readScheduler(l, func(s *scheduler.Scheduler) []api.RunningTask {
			return s.ListRunningTasks(time.Now(), maxListedTaskCount)
		}),
		EventsCommitted: l.eventTotals.committed.Load(), EventsExecuted: l.eventTotals.executed.Load(), Rollbacks: l.eventTotals.rollbacks.Load(),
	}, nil
}
