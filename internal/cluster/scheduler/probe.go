package scheduler

import (
	"slices"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

const (
	// A worker is probed once it has been silent for an attempt's predicted duration plus probeDelaySeconds.
	// Probes are thus never more frequent than the predicted results.
	probeDelaySeconds = 0.05
	// A probe is overdue after minProbeTimeoutSeconds plus probeTimeoutFactor times the usual response time.
	minProbeTimeoutSeconds = 0.1
	probeTimeoutFactor     = 4
	probeSmoothing         = 0.05
)

var probeRequest = &twinv1.SessionResponse{Message: &twinv1.SessionResponse_Probe{Probe: &twinv1.Probe{}}}

// probeState is zero unless a probe is unanswered.
type probeState struct {
	sentAt    time.Time
	isOverdue bool
}

// probeWorkers distinguishes a task that is longer than predicted from a frozen worker,
// in less than a heartbeat interval.
func (s *Scheduler) probeWorkers(now time.Time) {
	isLate := func(a *attempt) bool {
		silence := min(now.Sub(a.startedAt), now.Sub(a.worker.lastHeard))
		return !a.task.isPaced() && silence.Seconds() > a.task.predictSeconds(a.isWarm)+probeDelaySeconds
	}
	for _, w := range s.workers {
		if !w.probe.sentAt.IsZero() {
			w.probe.isOverdue = now.Sub(w.probe.sentAt).Seconds() > minProbeTimeoutSeconds+probeTimeoutFactor*s.probeSeconds.value
		} else if slices.ContainsFunc(w.attempts, isLate) {
			w.probe.sentAt = now
			s.sendMessage(w, probeRequest)
		}
	}
}

// finishProbe handles a heartbeat of w.
func (s *Scheduler) finishProbe(now time.Time, w *worker) {
	if elapsed := now.Sub(w.probe.sentAt); elapsed < HeartbeatTimeout {
		s.probeSeconds.addSample(elapsed.Seconds(), probeSmoothing)
	}
	w.probe = probeState{}
}
