package scheduler

import (
	"fmt"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

const (
	initialRetryBackoff = 25 * time.Millisecond
	maxRetryBackoff     = 2 * time.Second
)

// maxFailureCounts gives the number of failed attempts that ends a task. It is
// one for the other kinds. Attempts that are lost with their worker do not count.
var maxFailureCounts = map[twinv1.FailureKind]int{
	twinv1.FailureKind_FAILURE_KIND_RETRYABLE:        12,
	twinv1.FailureKind_FAILURE_KIND_CONTROLLER_FAULT: 3,
}

// ReceiveResult handles a result, which may be a duplicate or belong to a task
// that is no longer needed.
func (s *Scheduler) ReceiveResult(now time.Time, session SessionID, result *twinv1.TaskResult) {
	w := s.sessions[session]
	if w == nil {
		return
	}
	save, taskID := Save{Result: result, Reporter: w.address}, result.GetTask().GetId()
	t := s.tasks[taskID]
	if t == nil {
		w.finishLoad(result)
		if isEvidence(result) {
			s.output.Saves = append(s.output.Saves, save)
		} else {
			s.sendResultAck(w, taskID)
		}
		return
	}
	if t.savingResult != nil {
		// A worker keeps a result that needs saving until the ledger holds one.
		if !needsSave(result) {
			t.chargeRehearsal(result.GetCpuSeconds())
			s.sendResultAck(w, taskID)
		}
		return
	}
	t.chargeRehearsal(result.GetCpuSeconds())
	a := t.findAttempt(w)
	switch {
	case needsSave(result):
		a.finish(now, result)
		s.stopTask(t)
		t.savingResult, save.InterruptedAttempts = result, t.interruptionCount
		s.output.Saves = append(s.output.Saves, save)
		return
	case t.isPrewarm():
		a.finish(now, result)
		s.removeTask(t)
	case a != nil:
		s.failAttempt(now, a, result.GetFailure())
	}
	s.sendResultAck(w, taskID)
}

func isNondeterministic(result *twinv1.TaskResult) bool {
	return result.GetFailure().GetKind() == twinv1.FailureKind_FAILURE_KIND_NONDETERMINISTIC_CONTROLLER
}

// needsSave reports whether result carries a verdict or a quarantine.
func needsSave(result *twinv1.TaskResult) bool {
	return isNondeterministic(result) || result.GetFailure() == nil && result.GetTask().GetKind() != twinv1.TaskKind_TASK_KIND_PREWARM
}

// isEvidence reports whether result can close the gate, and so matters even if nothing waits for it.
func isEvidence(result *twinv1.TaskResult) bool {
	return isNondeterministic(result) || needsSave(result) && result.GetTask().GetKind() == twinv1.TaskKind_TASK_KIND_AUDIT
}

// chargeRehearsal attributes CPU time to the first rehearsal that requested t,
// so that shared work is counted once.
func (t *task) chargeRehearsal(cpuSeconds float64) {
	if len(t.rehearsals) > 0 {
		t.rehearsals[0].cpuSeconds += cpuSeconds
	}
}

// finish ends an attempt that is not repeated. a is nil if a previous leader assigned it.
func (a *attempt) finish(now time.Time, result *twinv1.TaskResult) {
	if a == nil {
		return
	}
	a.detach()
	if result.GetFailure() != nil {
		return
	}
	if held := a.worker.holdings[a.task.group]; held != nil {
		held.isReady = true
	}
	a.recordCost(result.GetCpuSeconds())
	a.recordSpeed(now, result)
}

func (s *Scheduler) failAttempt(now time.Time, a *attempt, failure *twinv1.TaskFailure) {
	t := a.task
	if failure.GetKind() == twinv1.FailureKind_FAILURE_KIND_CANCELED {
		a.interrupt(now.Add(initialRetryBackoff))
		return
	}
	s.counters.FailedAttempts++
	t.failureCount++
	t.lastFailedWorker = a.worker
	a.interrupt(now.Add(min(maxRetryBackoff, initialRetryBackoff<<t.failureCount)))
	if t.failureCount >= maxFailureCounts[failure.GetKind()] {
		s.finishTask(t, fmt.Sprintf("scenario %q has no verdict: attempt %d on worker %s failed: %s",
			t.scenario.Name, t.failureCount, a.worker.address, failure.GetMessage()))
	}
}

// ConfirmSave reports that the ledger has committed a Save, or with a non-nil
// refusal that it never will.
func (s *Scheduler) ConfirmSave(save Save, refusal error) {
	s.saves.recordConfirmation()
	taskID := save.Result.GetTask().GetId()
	if index, isKnown := s.findWorkerIndex(save.Reporter); isKnown {
		s.sendResultAck(s.workers[index], taskID)
	}
	switch t := s.tasks[taskID]; {
	case t == nil || t.savingResult != save.Result:
	case save.Result.GetFailure() != nil:
		s.finishTask(t, fmt.Sprintf("scenario %q has no verdict: %s", t.scenario.Name, save.Result.GetFailure().GetMessage()))
	case refusal != nil:
		s.finishTask(t, fmt.Sprintf("the verdict of scenario %q was not saved: %v", t.scenario.Name, refusal))
	default:
		s.finishTask(t, "")
	}
}
