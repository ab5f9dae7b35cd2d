package scheduler

import (
	"cmp"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// A control of a large fleet takes up to 30 s, and the runs that need its log a second. So no task should wait for a log that
// another worker has, or that idle cores could have restored. journal/large-size.md has the measurements.

// rewarmingInterval lets the workers that fail or join together cause one prewarming.
const rewarmingInterval = 2 * time.Second

// rewarming holds the arguments of the latest Prewarm, and the sessions that it or restoreHolders has planned for.
type rewarming struct {
	input        Input
	scenarios    []Scenario
	sessionCount int
	lastSession  SessionID
	lastTime     time.Time
}

func (s *Scheduler) findLastSession() (last SessionID) {
	for _, w := range s.workers {
		last = max(last, w.session)
	}
	return last
}

// restoreHolders prewarms a large fleet again after workers have left or joined. The tasks whose controls have their holders end at once.
func (s *Scheduler) restoreHolders(now time.Time) {
	state := &s.rewarming
	if state.input.HostCount < largeFleetHostCount || now.Sub(state.lastTime) < rewarmingInterval || s.countPrewarmingTasks() > 0 {
		return
	}
	state.lastTime = now
	if lastSession := s.findLastSession(); len(s.sessions) != state.sessionCount || lastSession != state.lastSession {
		state.sessionCount, state.lastSession = len(s.sessions), lastSession
		s.addControlTasks(now, s.prewarming, state.input, state.scenarios)
	}
}

// recordPairSeconds keeps the least time, because some pairs include the control.
func (t *task) recordPairSeconds(result *twinv1.TaskResult) {
	if seconds := result.GetCpuSeconds(); t.run != nil && t.isDifferential() && result.GetFailure() == nil && result.GetSpread() == nil {
		t.control.minPairSeconds = min(cmp.Or(t.control.minPairSeconds, seconds), seconds)
	}
}

// exceedsHolders reports whether a new holder would finish t before the finished ones get to it. Every other holder has one task.
func (t *task) exceedsHolders(finishedCount, finishedCoreCount int) bool {
	c := t.control
	backlogSeconds := float64(c.taskCount-(len(c.holders)-finishedCount)) * c.minPairSeconds / float64(finishedCoreCount)
	return t.run != nil && len(t.attempts) == 0 && backlogSeconds > t.predictControlSeconds()+c.minPairSeconds
}

// placeOnFinishedHolder gives a differential task to the least loaded worker that has reported its control's log. If all of those
// are full, an idle core takes the pairs that they would finish later. Otherwise mustWait is true until another worker could have computed the log.
func (p *placement) placeOnFinishedHolder(t *task, needsIdleCore bool) (isPlaced, mustWait bool) {
	if !t.isDifferential() || t.lastFailedWorker != nil {
		return false, false
	}
	var best *worker
	holders, finishedCount, finishedCoreCount := t.control.holders, 0, 0
	for range holders {
		t.control.fetchCount++ // The idle holders take turns.
		w := holders[t.control.fetchCount%len(holders)]
		if !w.takesTasks() || !t.control.isReportedBy(w) {
			continue
		}
		finishedCount, finishedCoreCount = finishedCount+1, finishedCoreCount+w.countCores()
		load := w.computeLoad(p.level)
		if !w.hasCapacity(p.level, shortUsage) || needsIdleCore && load >= 1 || !p.mayExecute(t, w) {
			continue
		}
		if best == nil || load+w.computeLoad(lastLevel) < best.computeLoad(p.level)+best.computeLoad(lastLevel) {
			best = w
		}
		if best.computeLoad(lastLevel) == 0 {
			break
		}
	}
	if best == nil && finishedCount > 0 && t.exceedsHolders(finishedCount, finishedCoreCount) {
		best = p.selectWorker(t, true)
	}
	return p.assignTask(t, best), finishedCount > 0 && (len(t.attempts) > 0 && needsIdleCore || p.now.Sub(t.readyAt).Seconds() < t.predictControlSeconds())
}
