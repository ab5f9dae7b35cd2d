package scheduler

import (
	"fmt"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

const (
	initialRetryBackoff = 25 * time.Millisecond
	maxRetryBackoff     = 2 * time.Second
	// maxLostAttemptCount ends a task whose workers keep restarting, because it may be what crashes them.
	maxLostAttemptCount = 50
)

// maxFailureCounts gives the number of failed attempts that ends a task. It is one for the other kinds.
var maxFailureCounts = map[twinv1.FailureKind]int{
	twinv1.FailureKind_FAILURE_KIND_RETRYABLE:        12,
	twinv1.FailureKind_FAILURE_KIND_CONTROLLER_FAULT: 3,
}

// ReceiveResult handles a result, which may be a duplicate or belong to a task that is no longer needed.
func (s *Scheduler) ReceiveResult(now time.Time, session SessionID, result *twinv1.TaskResult) {
	w := s.recordActivity(now, session)
	if w == nil {
		return
	}
	taskID := result.GetTask().GetId()
	if result.GetSpread() != nil {
		s.sendResultAck(w, taskID)
		s.requeueSpreadTask(w, result)
		return
	}
	t, save := s.tasks[taskID], Save{Result: result, Reporter: w.address}
	// A worker keeps a result that needs saving until the ledger holds one.
	if !needsSave(result) || t == nil && !isEvidence(result) {
		s.sendResultAck(w, taskID)
	}
	if result.GetTask().GetKind() == twinv1.TaskKind_TASK_KIND_PAIR && result.GetFailure() == nil {
		s.pairResults.addResult(result)
	}
	if t == nil && isEvidence(result) {
		s.output.Saves = append(s.output.Saves, save)
	}
	if t == nil || t.result != nil {
		return
	}
	t.recordCosts(result.GetCosts())
	t.recordPairSeconds(result)
	s.chargeJob(t, result.GetCpuSeconds())
	// There is no attempt if a previous leader assigned the task.
	a := t.findAttempt(w)
	isDisplaced := a != nil && a.isDisplacedBy(result.GetFailure())
	if a != nil {
		a.recordResult(result)
		s.endAttempt(a)
	}
	w.isFailing = w.isFailing && result.GetFailure() != nil
	switch {
	case needsSave(result):
		save.InterruptedAttempts = max(0, t.startCount-1)
		s.recordAffinity(t, w)
		s.saveResult(now, t, save)
	case result.GetFailure() == nil:
		s.stopTask(t, result)
		s.finishTask(t, "")
	case isDisplaced || a != nil && isMemoryAbort(result.GetFailure()) && s.halveVerdicts(now, t, w):
		t.displacementCount++
		s.delayRetry(now, t, w)
		s.updateTask(t)
	case a != nil && t.hasLostItsSnapshot():
		s.resubmitRun(t)
	case a != nil:
		s.retryTask(now, t, w, result.GetFailure())
	}
}

// requeueSpreadTask ends a short attempt that needs a full run, which may then execute on any free core.
func (s *Scheduler) requeueSpreadTask(w *worker, result *twinv1.TaskResult) {
	t := s.tasks[result.GetTask().GetId()]
	if t == nil || t.result != nil {
		return
	}
	s.chargeJob(t, result.GetCpuSeconds())
	if a := t.findAttempt(w); a != nil {
		t.startCount-- // The attempt was not interrupted.
		s.endAttempt(a)
	}
	// Another attempt still has the previous control, and will report the same.
	if activeCount, _ := t.countActiveAttempts(); activeCount == 0 {
		t.dequeue()
		s.detachControl(t)
		t.reuse = result.GetSpread()
		s.attachControl(t)
	}
	s.updateTask(t)
}

func isNondeterministic(result *twinv1.TaskResult) bool {
	return result.GetFailure().GetKind() == twinv1.FailureKind_FAILURE_KIND_NONDETERMINISTIC_CONTROLLER
}

// isEvidence reports whether result can close the gate, and so matters even if nothing waits for it.
func isEvidence(result *twinv1.TaskResult) bool {
	return isNondeterministic(result) || result.GetFailure() == nil && result.GetTask().GetKind() == twinv1.TaskKind_TASK_KIND_AUDIT
}

// needsSave reports whether result carries a verdict or a quarantine.
func needsSave(result *twinv1.TaskResult) bool {
	return isEvidence(result) || result.GetFailure() == nil && result.GetTask().GetKind() == twinv1.TaskKind_TASK_KIND_EVALUATE
}

func (t *task) markBlockedJobs(now time.Time) {
	for _, j := range t.jobs {
		if !t.result.GetPassed() && j.blockedAt.IsZero() && j.flow.kind != speculationJob {
			j.blockedAt = now
		}
	}
}

// retryTask queues t again after its attempt on w has failed, or ends it after too many failures.
func (s *Scheduler) retryTask(now time.Time, t *task, w *worker, failure *twinv1.TaskFailure) {
	// A canceled result belongs to an earlier task with the same ID, which the worker had not yet forgotten.
	if failure.GetKind() != twinv1.FailureKind_FAILURE_KIND_CANCELED {
		t.failureCount++
		if isMemoryAbort(failure) {
			t.exceededMemoryBytes = max(t.exceededMemoryBytes, w.heartbeat.GetMemoryLimitBytes())
		}
		s.delayRetry(now, t, w)
		if t.failureCount >= maxFailureCounts[failure.GetKind()] {
			s.failTask(t, failure, fmt.Sprintf("attempt %d on worker %s failed: %s", t.failureCount, w.address, failure.GetMessage()))
			return
		}
	}
	s.updateTask(t)
}

// delayRetry starts the backoff of t, and makes it avoid w, on which it has failed.
func (s *Scheduler) delayRetry(now time.Time, t *task, w *worker) {
	const maxDoublingCount = 16
	s.counters.FailedAttempts++
	t.lastFailedWorker, t.failedWorkers, w.isFailing = w, append(removeElement(t.failedWorkers, w), w), true
	t.readyAt = now.Add(min(maxRetryBackoff, initialRetryBackoff<<min(maxDoublingCount, t.failureCount+t.displacementCount)))
}

func isMemoryAbort(failure *twinv1.TaskFailure) bool {
	return failure.GetKind() == twinv1.FailureKind_FAILURE_KIND_RETRYABLE && api.ErrorCode(failure.GetErrorCode()) == api.CodeTooLarge
}

// isDisplacedBy reports whether failure is due to the memory of other tasks. The worker has then refused a, or aborted it
// in favor of a more urgent attempt or an older one of equal priority.
func (a *attempt) isDisplacedBy(failure *twinv1.TaskFailure) bool {
	code := api.ErrorCode(failure.GetErrorCode())
	if failure.GetKind() != twinv1.FailureKind_FAILURE_KIND_RETRYABLE {
		return false
	}
	if code != api.CodeTooLarge {
		return code == api.CodeOverloaded
	}
	isOlder := true
	for _, other := range a.worker.attempts {
		isOlder = isOlder && other != a
		if other.usage != noUsage && (other.level < a.level || other.level == a.level && isOlder) {
			return true
		}
	}
	return false
}

// loseAttempt queues the task of an attempt that has ended without a result.
func (s *Scheduler) loseAttempt(a *attempt) {
	s.counters.LostAttempts++
	a.releaseWorker()
	t := a.task
	t.lostAttempts = append(t.lostAttempts, a)
	if t.startCount-t.failureCount-t.displacementCount < maxLostAttemptCount {
		s.updateTask(t)
		return
	}
	message := fmt.Sprintf("%d attempts were lost with their workers, the last on %s", maxLostAttemptCount, a.worker.address)
	s.failTask(t, &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_PERMANENT, Message: message}, message)
}

func (s *Scheduler) failTask(t *task, failure *twinv1.TaskFailure, cause string) {
	// Neither a requester nor a client is to take the final failure for a displacement.
	if failure.GetKind() == twinv1.FailureKind_FAILURE_KIND_RETRYABLE {
		failure = &twinv1.TaskFailure{Kind: failure.GetKind(), Message: failure.GetMessage()}
	}
	s.stopTask(t, &twinv1.TaskResult{Task: t.identity, Failure: failure})
	s.finishTask(t, fmt.Sprintf("scenario %q has no verdict: %s", t.scenario.Name, cause))
}

// finishTask passes the result of a stopped task to all that wait for it. Unless incompleteReason is empty, it
// ends the task's rehearsals.
func (s *Scheduler) finishTask(t *task, incompleteReason string) {
	s.removeTask(t)
	s.deliverRunResult(t)
	// A rehearsal that ends removes its promotion from t.jobs.
	for _, j := range slices.Clone(t.jobs) {
		j.pending = removeElement(j.pending, t)
		s.recordFitUpdate(j, t)
		if t.analysis != nil && j.promoted == nil {
			s.output.Analyses = append(s.output.Analyses, AnalysisResult{ID: j.id, Result: t.result})
		}
		if j.flow.kind == rehearsalJob && (len(j.pending) == 0 || incompleteReason != "") {
			s.completeRehearsal(j, incompleteReason)
		}
	}
}

func (s *Scheduler) acknowledgeSave(save Save) {
	if index, isKnown := s.findWorkerIndex(save.Reporter); isKnown {
		s.sendResultAck(s.workers[index], save.Result.GetTask().GetId())
	}
}

// ConfirmSave reports that the ledger has committed a Save, or with a non-nil refusal that it never will.
func (s *Scheduler) ConfirmSave(save Save, refusal error) {
	s.saves.recordConfirmation()
	s.acknowledgeSave(save)
	switch t := s.tasks[save.Result.GetTask().GetId()]; {
	case t == nil || t.result != save.Result:
	case save.Result.GetFailure() != nil:
		s.finishTask(t, fmt.Sprintf("scenario %q has no verdict: %s", t.scenario.Name, save.Result.GetFailure().GetMessage()))
	case refusal != nil:
		s.finishTask(t, fmt.Sprintf("the verdict of scenario %q was not saved: %v", t.scenario.Name, refusal))
	default:
		s.finishTask(t, "")
	}
}
