package rehearsal

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/internal/base/wakeup"
)

// Delegator executes the jobs of one evaluation on other cores, in this process or another.
type Delegator interface {
	// Delegate returns the result of ExecuteJob for offer.Job. While it has no core for the job, it
	// releases the offer. It returns nil without an error to leave the job to the evaluation.
	Delegate(ctx context.Context, offer *Offer) ([]byte, error)
	// StartWaiting reports that the evaluation needs no core until stop is called.
	StartWaiting() (stop func())
	// HasFreeCore reports whether a waiting evaluation could start a run without sharing a core with a long one.
	HasFreeCore() bool
}

const (
	// speculationDelay is how long after its first offer an evaluation withholds speculative ones, so that short runs cause none.
	speculationDelay = 3 * time.Second
	// corePollInterval is the time between two calls of Delegator.HasFreeCore.
	corePollInterval = 50 * time.Millisecond
)

// Urgency says how soon an evaluation needs an offered run.
type Urgency int32

// The urgency of an offer only rises.
const (
	UrgencySpeculative Urgency = iota - 1
	UrgencyLikely
	UrgencyBlocking
)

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

	state, urgency atomic.Int32
	// released has a value after a call of Release. The others are closed; promoted once the offer is not speculative.
	released, promoted, withdrawn, finished chan struct{}
	// result and err are set before finished is closed.
	result *jobResult
	err    error
}

func newOffer(job Job, index int) *Offer {
	offer := &Offer{
		Job: job, Index: index,
		released: make(chan struct{}, 1), promoted: make(chan struct{}), withdrawn: make(chan struct{}), finished: make(chan struct{}),
	}
	offer.urgency.Store(int32(UrgencySpeculative))
	return offer
}

// GetUrgency returns the offer's current urgency.
func (o *Offer) GetUrgency() Urgency { return Urgency(o.urgency.Load()) }

func (o *Offer) raiseUrgency(urgency Urgency) {
	if urgency > o.GetUrgency() && Urgency(o.urgency.Swap(int32(urgency))) == UrgencySpeculative {
		close(o.promoted)
	}
}

// delegateJob passes the offer to its Delegator, and decodes the result for a model of lpCount LPs.
// A speculative offer waits until speculationTime.
func (o *Offer) delegateJob(ctx context.Context, lpCount int, speculationTime time.Time) {
	defer close(o.finished)
	select {
	case <-ctx.Done():
		return
	case <-o.promoted:
	case <-time.After(time.Until(speculationTime)):
	}
	var encoded []byte
	if encoded, o.err = o.Job.Options.Delegator.Delegate(ctx, o); len(encoded) > 0 {
		o.result, o.err = decodeJobResult(encoded, lpCount, o.Job.IsDifferential)
	}
}

// Release lets the evaluation execute the job itself once it needs the result.
func (o *Offer) Release() {
	o.state.CompareAndSwap(offerClaimed, offerReleased)
	wakeup.Send(o.released)
}

// Claim reverses Release. It reports false if the evaluation executes the job itself.
func (o *Offer) Claim() bool {
	return o.state.CompareAndSwap(offerReleased, offerClaimed) || o.state.Load() == offerClaimed
}

// Withdrawn is closed when the evaluation starts to execute the job itself.
func (o *Offer) Withdrawn() <-chan struct{} { return o.withdrawn }

// waitForResult returns nil without an error if the caller must execute the job.
func (o *Offer) waitForResult() (*jobResult, error) {
	o.raiseUrgency(UrgencyBlocking)
	delegator := o.Job.Options.Delegator
	defer delegator.StartWaiting()()
	for o.state.Load() != offerWithdrawn {
		if o.state.Load() == offerReleased && delegator.HasFreeCore() && o.state.CompareAndSwap(offerReleased, offerWithdrawn) {
			close(o.withdrawn)
			break
		}
		select {
		case <-o.finished:
			return o.result, o.err
		case <-o.released:
		case <-time.After(corePollInterval):
		}
	}
	return nil, nil
}
