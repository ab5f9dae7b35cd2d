package worker

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/rehearsal"
)

const (
	// reportDelay lets the demands of one batch share a heartbeat.
	reportDelay = time.Millisecond
	// A task that has waited for minWaitDuration gives its core back to the leader.
	minWaitDuration = 30 * time.Millisecond
	// After grantTimeout without an answer of the leader, the task may execute a run itself.
	grantTimeout = 300 * time.Millisecond
	// maxDelegationCount workers are tried for one run.
	maxDelegationCount = 4
	// Work that has used a core for longWorkDuration is expected to keep it.
	longWorkDuration = 250 * time.Millisecond
)

// delegator is the rehearsal.Delegator of one task. It lists the task's demands in heartbeats, and
// sends each job to the worker that the leader grants.
type delegator struct {
	worker        *Worker
	account       *cpumeter.Account
	controlHolder string

	mutex       sync.Mutex
	demands     []*demand
	nextID      uint32
	isWaiting   bool
	isReportDue bool
}

// demand is one search for a worker. Its state is guarded by the delegator's mutex.
type demand struct {
	id            uint32
	offer         *rehearsal.Offer
	key           []byte
	failedAddress string
	state         twinv1.DemandState
	// grants receives at most an empty grant and then one with an address, per leader.
	grants chan *twinv1.RunGrant
}

// Delegate implements rehearsal.Delegator.
func (d *delegator) Delegate(ctx context.Context, offer *rehearsal.Offer) (result []byte, err error) {
	grant := &twinv1.RunGrant{}
	if d.controlHolder != "" && offer.Job.IsFirstControl() {
		grant = &twinv1.RunGrant{Address: d.controlHolder, HasCore: true}
		result, err = d.sendJob(ctx, offer, grant)
	}
	for count := 0; count < maxDelegationCount && len(result) == 0 && err == nil; count++ {
		current := d.addDemand(offer, grant.GetAddress())
		if grant = d.waitForGrant(ctx, current); grant == nil {
			return nil, context.Cause(ctx)
		}
		result, err = d.sendJob(ctx, offer, grant)
		d.updateState(grant.GetHasCore() && ctx.Err() == nil, func() {
			d.demands = slices.DeleteFunc(d.demands, func(other *demand) bool { return other == current })
		})
	}
	return result, err
}

// sendJob returns nil without an error if the granted worker declines or fails.
func (d *delegator) sendJob(ctx context.Context, offer *rehearsal.Offer, grant *twinv1.RunGrant) ([]byte, error) {
	work, err := json.Marshal(jobRequest{offer.Job, grant.GetHasCore()})
	if err != nil {
		return nil, err
	}
	result, err := d.worker.node.Delegate(ctx, grant.GetAddress(), work, d.account)
	if err == nil || ctx.Err() != nil {
		return result, context.Cause(ctx)
	}
	if classifyError(err).GetKind() != twinv1.FailureKind_FAILURE_KIND_RETRYABLE {
		return nil, err
	}
	d.worker.config.Logger.Warn("delegated run failed", "worker", grant.GetAddress(), "error", err)
	return nil, nil
}

func (d *delegator) addDemand(offer *rehearsal.Offer, failedAddress string) *demand {
	added := &demand{offer: offer, key: offer.Job.ComputeKey(), failedAddress: failedAddress, grants: make(chan *twinv1.RunGrant, 2)}
	d.updateState(true, func() {
		added.id, d.nextID = d.nextID, d.nextID+1
		d.demands = append(d.demands, added)
		slices.SortFunc(d.demands, func(a, b *demand) int { return cmp.Compare(a.offer.Index, b.offer.Index) })
	})
	return added
}

// waitForGrant returns nil if ctx ends, or if the task executes the job itself.
func (d *delegator) waitForGrant(ctx context.Context, current *demand) *twinv1.RunGrant {
	for timeout := time.After(grantTimeout); ; {
		select {
		case <-ctx.Done():
			d.updateState(false, func() { current.state = twinv1.DemandState_DEMAND_STATE_SETTLED })
			return nil
		case <-current.offer.Withdrawn():
			d.updateState(true, func() { current.state = twinv1.DemandState_DEMAND_STATE_LOCAL })
			return nil
		case <-timeout:
			current.offer.Release()
		case grant := <-current.grants:
			if grant.GetAddress() == "" {
				current.offer.Release()
			} else if current.offer.Claim() {
				d.updateState(false, func() { current.state = twinv1.DemandState_DEMAND_STATE_SETTLED })
				return grant
			}
		}
	}
}

// receiveGrants never blocks.
func (table *taskTable) receiveGrants(message *twinv1.RunGrants) {
	table.mutex.Lock()
	receiver := table.tasks[message.GetTaskId()]
	table.mutex.Unlock()
	if receiver == nil {
		return
	}
	d := &receiver.delegator
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, grant := range message.GetGrants() {
		for _, current := range d.demands {
			if current.id == grant.GetDemandId() && len(current.grants) < cap(current.grants) {
				current.grants <- grant
			}
		}
	}
}

// StartWaiting implements rehearsal.Delegator.
func (d *delegator) StartWaiting() (stop func()) {
	resumeActivity, isStopped := d.account.StartActivities(-1), false
	timer := time.AfterFunc(minWaitDuration, func() { d.updateState(true, func() { d.isWaiting = !isStopped }) })
	return func() {
		timer.Stop()
		resumeActivity()
		d.updateState(false, func() { d.isWaiting, isStopped = false, true })
	}
}

// HasFreeCore implements rehearsal.Delegator.
func (d *delegator) HasFreeCore() bool {
	busyCount := int(d.worker.jobCount.Load())
	for _, other := range d.worker.tasks.listTasks() {
		isLong := time.Since(other.startTime) > longWorkDuration && other.assignment.GetSpeed() == 0
		if isLong && &other.delegator != d && !other.isFinished() && !other.delegator.isTaskWaiting() {
			busyCount++
		}
	}
	return busyCount < d.worker.config.Cores
}

// updateState calls update under the mutex. With isUrgent, the leader learns of it at once.
func (d *delegator) updateState(isUrgent bool, update func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if update(); isUrgent && !d.isReportDue {
		d.isReportDue = true
		time.AfterFunc(reportDelay, d.worker.link.requestHeartbeat)
	}
}

func (d *delegator) isTaskWaiting() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isWaiting
}

func (d *delegator) reportDemands(progress *twinv1.TaskProgress) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	progress.Waiting, d.isReportDue = d.isWaiting, false
	for _, current := range d.demands {
		job, urgency := &current.offer.Job, current.offer.GetUrgency()
		progress.RunDemands = append(progress.RunDemands, &twinv1.RunDemand{
			Id: current.id, Key: current.key, State: current.state, FailedAddress: current.failedAddress,
			Shared: job.IsShared, NeedsLog: job.IsDifferential, FirstControl: job.IsFirstControl(),
			Blocking: urgency == rehearsal.UrgencyBlocking, Speculative: urgency == rehearsal.UrgencySpeculative,
		})
	}
}
