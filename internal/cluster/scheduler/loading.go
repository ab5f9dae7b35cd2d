package scheduler

import (
	"slices"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// snapshotLoad is a worker's load of the latest snapshot. It occupies no slot.
type snapshotLoad struct {
	identity *twinv1.TaskIdentity
	session  SessionID
	isActive bool
	// cpuSeconds is 0 unless the load succeeded. It is the same work everywhere, so it ranks processors by speed.
	cpuSeconds float64
}

// startLoads makes every active worker load the latest snapshot, those that joined later too.
func (s *Scheduler) startLoads() {
	if s.loadTask == nil {
		return
	}
	identity := s.loadTask.identity
	for _, w := range s.workers {
		if w.takesTasks() && (w.load.identity != identity || w.load.session != w.session) {
			isActive := !slices.Contains(w.heartbeat.GetSnapshotIds(), identity.GetSnapshotId())
			w.load = snapshotLoad{identity: identity, session: w.session, isActive: isActive}
			s.sendAssignment(w, s.buildAssignment(s.loadTask, w))
		}
	}
}

// finishLoad ignores a result other than that of w's load.
func (w *worker) finishLoad(result *twinv1.TaskResult) {
	if w.load.isActive && result.GetTask().GetId() == w.load.identity.GetId() {
		if w.load.isActive = false; result.GetFailure() == nil {
			w.load.cpuSeconds = max(minPredictedSeconds, result.GetCpuSeconds())
		}
	}
}

func (input *Input) usesSnapshot(snapshotID string) bool {
	return snapshotID == input.SnapshotID || snapshotID == input.BaseID
}

// isLoading reports whether a task of input would wait on w. It rather takes the first worker that has finished.
func (w *worker) isLoading(input *Input) bool {
	return w.load.isActive && input.usesSnapshot(w.load.identity.GetSnapshotId())
}

func (w *worker) hasSnapshot(input *Input) bool {
	return w.load.cpuSeconds > 0 && input.usesSnapshot(w.load.identity.GetSnapshotId()) ||
		slices.ContainsFunc(w.heartbeat.GetSnapshotIds(), input.usesSnapshot)
}
