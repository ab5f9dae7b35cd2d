package scheduler

import (
	"cmp"
	"slices"
	"time"
)

// A worker that divides a fleet has memory for one recording, and its runs need that of its peers. So all such workers execute
// one recording at a time: that of the first job, until that job ends or a more urgent one arrives.

// recordDivision keeps w.holdsOneRecording while w replaces its recording, and so lists none.
func (w *worker) recordDivision() {
	if len(w.heartbeat.GetSnapshotIds()) > 0 {
		w.holdsOneRecording = len(w.heartbeat.GetDividedSnapshotIds()) > 0
	}
}

// mayLoad reports whether w may get a task or a preload of a recording now.
func (s *Scheduler) mayLoad(w *worker, recordingID string) bool {
	return !w.holdsOneRecording || s.turnRecordingID == "" || recordingID == s.turnRecordingID
}

// updateTurn selects turnRecordingID, and displaces the attempts that would keep another recording in memory.
func (s *Scheduler) updateTurn(now time.Time) {
	if !slices.ContainsFunc(s.workers, func(w *worker) bool { return w.holdsOneRecording }) {
		return
	}
	s.turnRecordingID = s.getPreloadID()
	if first := s.findFirstJob(); first != nil {
		s.turnRecordingID = first.pending[0].input.getRecordingID()
	}
	for _, w := range s.workers {
		isOutOfTurn := func(a *attempt) bool { return !a.awaitsPace() && !s.mayLoad(w, a.task.input.getRecordingID()) }
		// The end of one attempt can end others, those of its requested runs.
		for index := slices.IndexFunc(w.attempts, isOutOfTurn); index >= 0; index = slices.IndexFunc(w.attempts, isOutOfTurn) {
			s.displaceAttempt(now, w.attempts[index])
		}
	}
}

// findFirstJob returns the job whose recording has the turn, or nil if that is the preloaded one.
func (s *Scheduler) findFirstJob() (first *job) {
	for _, f := range s.flows {
		for _, j := range f.jobs {
			if slices.ContainsFunc(j.pending, (*task).needsWork) && f != s.prewarming.flow && (first == nil || compareTurns(j, first) < 0) {
				first = j
			}
		}
	}
	return first
}

func compareTurns(a, b *job) int {
	return cmp.Or(a.rankTurn()-b.rankTurn(), a.acceptedAt.Compare(b.acceptedAt))
}

// rankTurn is the priority, except that the verdict of a starved rehearsal goes first. An audit has no client, so it goes last.
func (j *job) rankTurn() int {
	switch {
	case j.promoted != nil:
		return -1
	case j.flow.kind == backgroundJob:
		return priorityCount
	}
	return j.flow.priority
}

func (a *attempt) awaitsPace() bool { return a.progress.GetAwaitsPace() }

// needsWork is false once an attempt has the result, and withholds it for its pace.
func (t *task) needsWork() bool { return !slices.ContainsFunc(t.attempts, (*attempt).awaitsPace) }
