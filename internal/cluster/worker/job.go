package worker

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/rehearsal"
)

// jobRequest is the work that a task delegates.
type jobRequest struct {
	Job rehearsal.Job `json:"job"`
	// HasCore reports that the leader has reserved a core of the receiver for the job's full run.
	HasCore bool `json:"has_core"`
}

// serveJob executes a jobRequest. It declines, with an empty result, if it has no core for a full run that it lacks.
func (w *Worker) serveJob(ctx context.Context, work []byte, account *cpumeter.Account) (_ []byte, err error) {
	defer w.recoverPanic(&err)
	var request jobRequest
	if err := json.Unmarshal(work, &request); err != nil {
		return nil, fmt.Errorf("decode delegated job: %w", err)
	}
	request.Job.Options.Cache = w.controls
	if w.checkAdmission() != nil || !request.HasCore && !request.Job.IsStored() && w.countIdleCores() == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	w.jobCancelFunctions.Store(&request, cancel)
	defer w.jobCancelFunctions.Delete(&request)
	w.jobCount.Add(1)
	defer w.jobCount.Add(-1)
	defer account.StartActivities(1)()
	fleet, err := w.fleets.getFleet(ctx, request.Job.Request.SnapshotID, nil)
	if err != nil {
		return nil, retryableError{err} // The task's worker could load the snapshot.
	}
	return rehearsal.ExecuteJob(ctx, w.logRuns(w.newLocalRunner(account), ""), fleet, &request.Job)
}

// abortJobs cancels the delegated jobs that no earlier call has canceled, and reports whether there were any.
func (w *Worker) abortJobs(cause error) (isAnyAborted bool) {
	for request, cancel := range w.jobCancelFunctions.Range {
		w.jobCancelFunctions.Delete(request)
		cancel.(context.CancelCauseFunc)(cause)
		isAnyAborted = true
	}
	return isAnyAborted
}
