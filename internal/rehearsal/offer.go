package rehearsal

import (
	"context"
	"sync/atomic"
)

// Delegator executes the jobs of one evaluation on other cores, in this process or another.
type Delegator interface {
	// Delegate returns the result of ExecuteJob for offer.Job. While it has no core for the job, it
	// releases the offer. It returns nil without an error to leave the job to the evaluation.
	Delegate(ctx context.Context, offer *Offer) ([]byte, error)
	// StartWaiting reports that the evaluation needs no core until stop is called.
	StartWaiting() (stop func())
}

// The states of an Offer.
const (
	offerClaimed = iota
	offerReleased
	offerWithdrawn
)

// Offer is a job that either a Delegator or the evaluation executes. It starts as claimed by the Delegator.
type Offer struct {
	Job Job
	// Index counts the evaluation's earlier offers, which it needs sooner.
	Index int

	state atomic.Int32
	// released has a value after a call of Release. withdrawn and finished are closed.
	released, withdrawn, finished chan struct{}
	// result and err are set before finished is closed.
	result *jobResult
	err    error
}

// Release lets the evaluation execute the job itself once it needs the result.
func (o *Offer) Release() {
	o.state.CompareAndSwap(offerClaimed, offerReleased)
	select {
	case o.released <- struct{}{}:
	default:
	}
}

// Claim reverses Release. It reports false if the evaluation executes the job itself.
func (o *Offer) Claim() bool {
	return o.state.CompareAndSwap(offerReleased, offerClaimed) || o.state.Load() == offerClaimed
}

// Withdrawn is closed when the evaluation starts to execute the job itself.
func (o *Offer) Withdrawn() <-chan struct{} { return o.withdrawn }

// tryWithdraw withdraws a released offer, and reports whether the offer is withdrawn.
func (o *Offer) tryWithdraw() bool {
	if o.state.CompareAndSwap(offerReleased, offerWithdrawn) {
		close(o.withdrawn)
	}
	return o.state.Load() == offerWithdrawn
}

// waitForResult returns nil without an error if the caller must execute the job.
func (o *Offer) waitForResult(delegator Delegator) (*jobResult, error) {
	defer delegator.StartWaiting()()
	for !o.tryWithdraw() {
		select {
		case <-o.finished:
			return o.result, o.err
		case <-o.released:
		}
	}
	return nil, nil
}
