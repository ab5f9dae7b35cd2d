package rehearsal

import (
	"context"
	"time"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
)

// The verdict rule requests runs sequentially. Prefetching only changes where and when they execute.

// A differential run diverges if it executes over one in divergenceDivisor of its events. A full run
// beside the control then ends sooner than a differential one after it.
const divergenceDivisor = 3

// newJob returns the job of a run. isShared is false for a run that depends on the change's edit.
func (e *executor) newJob(run model.RunSpec, isShared bool) Job {
	isDifferential := e.options.isDifferential() && run.Change != nil && !run.Change.Services.IsAll() && !e.isDivergent
	return Job{
		Request: e.newRequest(run), Options: e.options,
		IsDifferential: isDifferential, IsShared: (isShared || isDifferential) && !e.options.NoReuse,
	}
}

// prefetchRun offers a run to the Delegator, unless it is cheap here or was offered before. The offer ends with ctx.
func (e *executor) prefetchRun(ctx context.Context, run model.RunSpec, isShared bool) {
	if e.options.Delegator == nil {
		return
	}
	job := e.newJob(run, isShared)
	// The scheduler has chosen this worker to hold the log of the first control.
	if job.IsDifferential && run.Replicate == 0 {
		return
	}
	key := computeRunKey(job.Request, storedResult)
	if offer := e.offers[key]; offer != nil {
		offer.raiseUrgency(e.urgency)
		return
	}
	if job.IsStored() || e.isStored(run, storedSummary) {
		return
	}
	if e.offers == nil {
		e.offers, e.speculationTime = map[runKey]*Offer{}, time.Now().Add(speculationDelay)
	}
	offer := newOffer(job, len(e.offers))
	offer.raiseUrgency(e.urgency)
	e.offers[key] = offer
	go offer.delegateJob(ctx, int(e.fleet.Prepared.GetDistributorLP())+1, e.speculationTime)
}

// prefetchPair offers a candidate run and its control. The first candidate stays on the evaluation's core.
func (e *executor) prefetchPair(ctx context.Context, candidate model.RunSpec) {
	if candidate.Replicate == 0 && e.options.Speed > 0 {
		return
	}
	if candidate.Replicate > 0 {
		e.prefetchRun(ctx, candidate, false)
	}
	if !e.newJob(candidate, false).IsDifferential {
		e.prefetchRun(ctx, e.newRequest(candidate).ToControl().RunSpec, true)
	}
}

func (e *executor) findOffer(run model.RunSpec) *Offer {
	if len(e.offers) == 0 {
		return nil
	}
	return e.offers[computeRunKey(e.newRequest(run), storedResult)]
}

// takeDelegated waits for a run that another core has started. It returns nil if none has.
func (e *executor) takeDelegated(run model.RunSpec) (*jobResult, error) {
	if offer := e.findOffer(run); offer != nil {
		return offer.waitForResult()
	}
	return nil, nil
}

// addDelegatedStats counts the work of the offers that have finished.
func (e *executor) addDelegatedStats() {
	for _, offer := range e.offers {
		select {
		case <-offer.finished:
			if offer.result != nil {
				AddStats(&e.stats, offer.result.stats)
			}
		default:
		}
	}
}

// getPair returns a candidate run and its control.
func (e *executor) getPair(ctx context.Context, run model.RunSpec) (control *storedRun, candidate *sim.Result, err error) {
	e.prefetchPair(ctx, run)
	controlRun := e.newRequest(run).ToControl().RunSpec
	delegated, err := e.takeDelegated(run)
	switch {
	case err != nil:
		return nil, nil, err
	case delegated != nil && delegated.control != nil:
		control, err = e.storeResult(ctx, controlRun, delegated.control)
		return control, delegated.run, err
	case delegated != nil:
		candidate = delegated.run
	case e.findOffer(controlRun) != nil || run.Change.Services.IsAll() && e.options.Speed == 0:
		// The candidate goes first, so that another core can take the control meanwhile.
		if candidate, err = e.executeRun(ctx, run, false); err != nil {
			return nil, nil, err
		}
	}
	if control, err = e.getControlOf(ctx, run); err == nil && candidate == nil {
		candidate, err = e.executeCandidate(ctx, run, control, run.Replicate == 0)
	}
	if err == nil && run.Replicate == 0 && e.options.Delegator != nil {
		e.isDivergent = e.isDivergent || candidate.Stats.EventsExecuted*divergenceDivisor > candidate.Stats.EventsCommitted
	}
	return control, candidate, err
}

// getControlOf returns the control of a run with a change. It has a log if that run is to be differential.
func (e *executor) getControlOf(ctx context.Context, run model.RunSpec) (*storedRun, error) {
	if !e.newJob(run, false).IsDifferential {
		controlRun := e.newRequest(run).ToControl().RunSpec
		switch delegated, err := e.takeDelegated(controlRun); {
		case err != nil:
			return nil, err
		case delegated != nil:
			return e.storeResult(ctx, controlRun, delegated.run)
		case !e.isStored(controlRun, storedLog) && e.isStored(controlRun, storedResult):
			return e.getSharedRun(ctx, controlRun)
		}
	}
	return e.getControl(ctx, run)
}

// getReferenceRun returns a run that does not depend on the change's edit. control is nil if run has no change.
func (e *executor) getReferenceRun(ctx context.Context, run model.RunSpec, control *storedRun) (*sim.Result, error) {
	e.prefetchRun(ctx, run, true)
	delegated, err := e.takeDelegated(run)
	switch {
	case err != nil:
		return nil, err
	case delegated != nil:
		return delegated.run, nil
	case canStartFromLog(run, control):
	case e.newJob(run, true).IsDifferential:
		if control, err = e.getControlOf(ctx, run); err != nil {
			return nil, err
		}
	case e.options.Delegator != nil: // Other workers ask this one for the result.
		stored, err := e.getSharedRun(ctx, run)
		if err != nil {
			return nil, err
		}
		return stored.control.Result, nil
	}
	return e.executeCandidate(ctx, run, control, false)
}

// getSharedRun returns the stored result of a full run, and executes the run if there is none.
func (e *executor) getSharedRun(ctx context.Context, run model.RunSpec) (*storedRun, error) {
	return e.getStoredRun(ctx, run, storedResult, func(ctx context.Context) (*storedRun, error) {
		result, err := e.executeRun(ctx, run, false)
		if err != nil {
			return nil, err
		}
		return newStoredRun(result), nil
	})
}

// storeResult stores the result of a run that another core executed.
func (e *executor) storeResult(ctx context.Context, run model.RunSpec, result *sim.Result) (*storedRun, error) {
	return e.getStoredRun(ctx, run, storedResult, func(context.Context) (*storedRun, error) { return newStoredRun(result), nil })
}
