package scheduler

import (
	"slices"
	"time"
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

// placeOnFinishedHolder gives a differential task to the least loaded worker that has reported its control's log. If all of those
// are full, mustWait is true until another worker could have computed the log.
func (p *placement) placeOnFinishedHolder(t *task, needsIdleCore bool) (isPlaced, mustWait bool) {
	if !t.isDifferential() || t.lastFailedWorker != nil {
		return false, false
	}
	var best *worker
	hasHolder, holders := false, t.control.holders
	for range holders {
		t.control.fetchCount++ // The idle holders take turns.
		w := holders[t.control.fetchCount%len(holders)]
		if !w.takesTasks() || !slices.Contains(w.heartbeat.GetControlKeys(), t.control.key) {
			continue
		}
		hasHolder = true
		load := w.computeLoad(p.level)
		if !w.hasRoom(p.level, shortUsage) || needsIdleCore && load >= 1 || !p.mayExecute(t, w) {
			continue
		}
		if best == nil || load+w.computeLoad(lastLevel) < best.computeLoad(p.level)+best.computeLoad(lastLevel) {
			best = w
		}
		if best.computeLoad(lastLevel) == 0 {
			break
		}
	}
	return p.assignTask(t, best), hasHolder && (len(t.attempts) > 0 && needsIdleCore || p.now.Sub(t.readyAt).Seconds() < t.predictControlSeconds())
}
