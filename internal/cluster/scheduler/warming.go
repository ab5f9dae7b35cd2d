package scheduler

import (
	"cmp"
	"slices"
	"time"
)

// warmingTimeout ends the warming of a recording whose uploader has stopped polling.
const warmingTimeout = 15 * time.Second

// warming is the prewarming of a recording that is not current yet. Its job is empty while recordingID is.
type warming struct {
	*job
	recordingID string
	lastPoll    time.Time
}

// StartWarming is Prewarm for the next recording, beside that of the current one. It replaces the previous warming.
func (s *Scheduler) StartWarming(now time.Time, input Input, scenarios []Scenario) {
	s.stopWarming()
	s.warming.recordingID, s.warming.lastPoll = input.getRecordingID(), now
	s.addControlTasks(now, s.warming.job, input, scenarios)
}

// PollWarming keeps the warming of a recording alive, and reports whether waiting for it is of no further use.
// The optional controls count only while no job competes with them.
func (s *Scheduler) PollWarming(now time.Time, recordingID string) (isStarted, isFinished bool) {
	if s.warming.recordingID != recordingID {
		return false, false
	}
	s.warming.lastPoll = now
	isAwaited := func(t *task) bool { return t.backgroundProbability == 1 || len(s.jobs) == 0 }
	hasWorker := s.isAdopting || slices.ContainsFunc(s.workers, func(w *worker) bool { return w.isEligible })
	return true, !hasWorker || !slices.ContainsFunc(s.warming.pending, isAwaited)
}

func (s *Scheduler) stopWarming() {
	s.detachTasks(s.warming.job)
	s.warming.recordingID = ""
}

// getPreloadID returns the recording that every worker loads in advance.
func (s *Scheduler) getPreloadID() string { return cmp.Or(s.warming.recordingID, s.latestSnapshotID) }

func (s *Scheduler) countPrewarmingTasks() int {
	return len(s.prewarming.pending) + len(s.warming.pending)
}
