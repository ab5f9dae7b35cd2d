package gate

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kobaltline/twin/internal/push/plan"
)

// maxRepeatCount bounds the passed rehearsals of one step that any new recording or intervention voids, because those never stop in
// a large fleet. A change of the modelled values that can affect it voids every pass.
const maxRepeatCount = 1

// maxStepRehearsalCount bounds the rehearsals that one Step starts, so that building their mixes delays no rollback.
const maxStepRehearsalCount = 2

// Rehearsal asks for the verdicts of all required scenarios on each of Mixes, and of the rollback scenario for a start.
type Rehearsal struct {
	ID        uint64
	Step      *plan.Step
	Recording string
	Mixes     []plan.Mix
	// Measurements are those of all stages of the step's rollout.
	Measurements map[string]plan.Measurement
}

// Result is the end of a rehearsal. With neither field, as after a timeout, the rehearsal is repeated later.
type Result struct {
	// Evidence has an entry for each mix if all have passed.
	Evidence []plan.Rehearsed
	// Start, if the step is a start, replaces what was queued.
	Start *plan.Start
	// Narrowing is set if Evidence is for a narrower envelope than the rollout's.
	Narrowing *plan.Narrowing
	// Failure says why the step must not be taken.
	Failure string
	// IsFinal is true if no other recording can end the failure, as when the change no longer fits the fleet.
	IsFinal bool
	// Obstacle says why there is neither.
	Obstacle string
}

// entry is a claim's place in the queue.
type entry struct {
	claim    plan.Claim
	queuedAt time.Duration
	// reportsDeferredAt is the last time at which a host of a start may have lacked its invitation to report.
	reportsDeferredAt time.Duration
	// isIncident is true for the start and the forward steps of a rollout with a plan.Incident.
	isIncident bool
	// step is nil until the claim has reserved its hosts and budgets. rehearsal is nil until its turn.
	step      *plan.Step
	rehearsal *rehearsal
	// repeatCount counts the voided passes, and recordingRepeatCount those that a new recording has voided.
	repeatCount, recordingRepeatCount int
	// rollbackDelay is 0 until a reverse stage has voided a pass. It is how long a later rehearsal of an incident defers such stages.
	rollbackDelay time.Duration
	// isReduced is true once a rehearsed stage has lost a write.
	isReduced bool
	// The entry waits until retryAt, unless the newest recording differs from retryRecording.
	retryAt, retryDelay time.Duration
	retryRecording      string
	// isIsolated is true for a catch-up that has failed, and shares no rehearsal with other services.
	isIsolated bool
	// obstacle says why the last attempt had no result.
	obstacle string
	// blockedSources are those of the catch-up that has had the obstacle.
	blockedSources []plan.Source
	pusher         pusherProgress
}

type rehearsal struct {
	id                uint64
	step              *plan.Step
	recording         string
	interventionCount uint64
	startedAt         time.Duration
	// modelDigest is the result of plan.State.DigestModel at its start. hasMissedRollback is true once a reverse stage has changed its live mix.
	modelDigest       string
	hasMissedRollback bool
	// supersededCount is the result of countSuperseded at its start.
	supersededCount int
	// result is nil while the rehearsal runs.
	result *Result
	// predecessors are the rehearsals of the stages that its mixes assume. hasStartedStage is true once the ledger has its own stage.
	predecessors    []*rehearsal
	hasStartedStage bool
}

// FinishRehearsal records the result of a rehearsal. It ignores a canceled one.
func (g *Gate) FinishRehearsal(id uint64, result Result) {
	for _, e := range g.queue {
		if e.rehearsal != nil && e.rehearsal.id == id && e.rehearsal.result == nil {
			e.rehearsal.result = &result
		}
	}
}

func (g *Gate) removeEntry(removed *entry) {
	g.queue = slices.DeleteFunc(g.queue, func(e *entry) bool { return e == removed })
}

// advanceQueue starts the rehearsals whose turn has come, and returns the decision that follows from the first finished one, or nil.
func (g *Gate) advanceQueue() (decision *plan.Decision) {
	g.updateClaims()
	g.cancelOrphanedRehearsals()
	for _, e := range slices.Clone(g.queue) {
		if decision == nil && e.rehearsal != nil && e.rehearsal.isConclusive() {
			if decision = g.concludeRehearsal(e); decision != nil {
				g.proposed, g.output.WaitTime, g.output.TurnTime = e, g.clock-e.queuedAt, g.clock-e.rehearsal.startedAt
				g.proposesStage = decision.Charge != nil
			}
		}
		if decision == nil && e.pusher.hasReversed {
			decision, g.proposed = g.beginDecision(), e
			decision.ReverseByPusher(e.claim.Rollout)
		}
	}
	g.reserveSteps()
	for index, e := range g.queue {
		if len(g.output.Rehearsals) < maxStepRehearsalCount && e.step != nil && e.rehearsal == nil && !g.isBlocked(index) {
			g.startRehearsal(index)
		}
	}
	return decision
}

// updateClaims drops the entries whose claims have ended, as by a halt, and appends the new ones.
func (g *Gate) updateClaims() {
	claims, isUnqueued := g.state.ListClaims(), map[plan.Claim]bool{}
	for _, claim := range claims {
		isUnqueued[claim] = true
	}
	g.queue = slices.DeleteFunc(g.queue, func(e *entry) bool {
		exists := isUnqueued[e.claim]
		if delete(isUnqueued, e.claim); !exists {
			g.cancelRehearsal(e)
		}
		return !exists
	})
	for _, claim := range claims {
		if isUnqueued[claim] {
			g.queue = append(g.queue, &entry{claim: claim, queuedAt: g.clock})
		}
	}
	g.moveIncidentsForward()
}

func (g *Gate) isDeferred(e *entry) bool {
	awaitsReports := e.claim.Status == plan.StatusQueued && g.clock-max(e.queuedAt, e.reportsDeferredAt) < g.config.Timeouts.Report && g.state.AwaitsReports(e.claim.Rollout)
	return awaitsReports || g.clock < e.retryAt && g.state.GetRecordingID() == e.retryRecording
}

// deferUsage returns a function that counts the open stages and the reserved steps at its first call.
func (g *Gate) deferUsage() func() *plan.Usage {
	return sync.OnceValue(func() *plan.Usage {
		return g.state.NewUsage(g.listReservedSteps(func(*entry) bool { return true })...)
	})
}

// reserveSteps offers what is free of the budgets to the entries in their order. The oldest rollout to a single service may go first
// at every other turn of that service. It would otherwise wait, before each of its stages, for a bake of every fleet-wide rollout.
func (g *Gate) reserveSteps() {
	for _, e := range g.queue {
		if e.step == nil && e.isIncident && !g.isDeferred(e) {
			g.planStep(e, g.deferEntryUsage(e))
		}
	}
	getUsage := g.deferUsage()
	for _, e := range g.queue {
		if e.step == nil && e.claim.Status == plan.StatusForward && e.claim.Service != "" && !g.wasOutOfOrder[e.claim.Service] && !g.isDeferred(e) {
			if g.planStep(e, getUsage); e.step != nil && len(e.step.Writes) > 0 {
				g.wasOutOfOrder[e.claim.Service] = true
			}
		}
	}
	for _, e := range g.queue {
		if e.step != nil || g.isDeferred(e) {
			continue
		}
		if g.planStep(e, getUsage); e.step != nil {
			for _, write := range e.step.Writes {
				delete(g.wasOutOfOrder, write.Service)
			}
		}
	}
}

func (g *Gate) planStep(e *entry, getUsage func() *plan.Usage) {
	var isIsolated map[string]bool
	e.step = g.state.PlanStep(e.claim, getUsage, func(service string) bool {
		if isIsolated == nil {
			isIsolated = map[string]bool{}
			for _, other := range g.queue {
				isIsolated[other.claim.Service] = isIsolated[other.claim.Service] || other.isIsolated
			}
		}
		return !e.isIsolated && !isIsolated[service]
	})
}

// startRehearsal plans the step at index again, because the steps before it have changed the hosts.
func (g *Gate) startRehearsal(index int) {
	e := g.queue[index]
	e.step = nil
	if g.planStep(e, g.deferEntryUsage(e)); e.step == nil || g.isBlocked(index) {
		return
	}
	if e.step.Kind == plan.StepStage && (!g.callPusher(e) || g.isBlocked(index)) {
		return
	}
	predecessors, _ := g.findPredecessors(index)
	g.requestRehearsal(e, predecessors...)
}

func (g *Gate) requestRehearsal(e *entry, predecessors ...*rehearsal) {
	g.preemptSteps(e)
	g.lastRehearsalID++
	e.rehearsal = &rehearsal{id: g.lastRehearsalID, startedAt: g.clock, recording: g.state.GetRecordingID(), interventionCount: g.state.GetProgress().InterventionCount}
	e.rehearsal.step, e.rehearsal.predecessors, e.rehearsal.supersededCount = e.step, predecessors, g.countSuperseded(e)
	e.rehearsal.modelDigest = g.state.DigestModel(e.step)
	mixes, err := g.state.ListRequiredMixes(e.step, e.rehearsal.listAssumedSteps()...)
	if err != nil {
		e.rehearsal.result = &Result{Failure: err.Error()}
		return
	}
	g.output.Rehearsals = append(g.output.Rehearsals, Rehearsal{
		ID: e.rehearsal.id, Step: e.step, Recording: e.rehearsal.recording, Mixes: mixes, Measurements: g.state.GetMeasurements(e.step.Rollout),
	})
}

// recordRollbacks marks the rehearsals whose live mixes lack the writes of a new reverse stage. stages is sorted by ID.
func (g *Gate) recordRollbacks(stages []*plan.Stage) {
	for _, stage := range stages {
		if !stage.IsReverse || stage.ID <= g.lastRollbackID {
			continue
		}
		footprint := g.state.ComputeStageFootprint(stage)
		for _, e := range g.queue {
			if e.rehearsal != nil && footprint.CanAffect(e.rehearsal.step.Footprint) {
				e.rehearsal.hasMissedRollback = true
			}
		}
		g.lastRollbackID = stage.ID
	}
}

// concludeRehearsal returns the decision that follows from the result of e, or else prepares the next attempt and returns nil.
func (g *Gate) concludeRehearsal(e *entry) *plan.Decision {
	decision, done, result := g.beginDecision(), e.rehearsal, e.rehearsal.result
	switch {
	case result.Failure != "" && e.claim.Rollout != "":
		decision.RejectStep(e.step, done.recording, result.Failure, result.IsFinal)
		return decision
	case result.Failure != "":
		e.setObstacle(result.Failure)
		g.isolateCatchUps(e)
	case len(result.Evidence) == 0:
		e.setObstacle(result.Obstacle)
		g.deferEntry(e)
	case g.countSuperseded(e) < done.supersededCount: // Its completion may have replaced the old values of the start.
		e.rehearsal = nil
	case done.hasMissedRollback:
		e.rehearsal, e.rollbackDelay = nil, min(2*(g.clock-done.startedAt), maxRollbackDelay)
	case done.modelDigest != g.state.DigestModel(e.step):
		e.rehearsal = nil
	case done.recording != g.state.GetRecordingID() && e.recordingRepeatCount < maxRepeatCount:
		e.rehearsal, e.repeatCount, e.recordingRepeatCount = nil, e.repeatCount+1, e.recordingRepeatCount+1
	case g.isLoadingRecording && e.recordingRepeatCount < maxRepeatCount: // The previous case follows once it is loaded.
	case done.interventionCount != g.state.GetProgress().InterventionCount && e.repeatCount < maxRepeatCount:
		e.rehearsal, e.repeatCount = nil, e.repeatCount+1
	default:
		var err error
		if result.Start != nil {
			err = decision.TakeStart(result.Start, result.Evidence)
		} else {
			err = decision.TakeStep(e.step, done.recording, result.Evidence)
		}
		if err == nil {
			if result.Narrowing != nil {
				decision.NarrowEnvelope(e.step.Rollout, result.Narrowing)
			}
			return decision
		}
		if errors.Is(err, plan.ErrRefused) {
			result.Failure = err.Error()
			return g.concludeRehearsal(e)
		}
		g.reduceEntry(e)
	}
	return nil
}

// reduceEntry rehearses what is left of an outdated stage in the same turn, or else requeues e. From the second time on it keeps at most
// half of the writes, so a stage starts after a logarithmic number of rehearsals even if some host changes during each.
func (g *Gate) reduceEntry(e *entry) {
	maxWriteCount := len(e.step.Writes)
	if e.isReduced {
		maxWriteCount /= 2
	}
	if reduced := g.state.ReduceStep(e.step, maxWriteCount, g.clock); reduced != nil {
		e.step, e.isReduced = reduced, true
		g.requestRehearsal(e)
	} else {
		g.requeueEntry(e)
	}
}

// countSuperseded counts the open rollouts that the start of e would abort.
func (g *Gate) countSuperseded(e *entry) (count int) {
	if rollout, _ := g.state.GetRollout(e.claim.Rollout); rollout != nil && rollout.Status == plan.StatusQueued {
		for _, id := range rollout.Supersedes {
			if superseded, _ := g.state.GetRollout(id); superseded != nil {
				count++
			}
		}
	}
	return count
}

func (e *entry) setObstacle(obstacle string) {
	if e.obstacle = obstacle; e.step.Kind == plan.StepCatchUp && obstacle != "" {
		e.blockedSources = e.step.Writes[0].Sources
	}
}

// requeueEntry gives up the turn and the reservation of e, so that it delays no other entry twice.
func (g *Gate) requeueEntry(e *entry) {
	g.removeEntry(e)
	e.step, e.rehearsal, e.isReduced, g.queue = nil, nil, false, append(g.queue, e)
}

func (g *Gate) deferEntry(e *entry) {
	e.retryDelay = min(max(2*e.retryDelay, time.Second), g.config.Timeouts.Retry)
	e.retryAt, e.retryRecording = g.clock+e.retryDelay, e.rehearsal.recording
	g.requeueEntry(e)
}

// isolateCatchUps rehearses each service of a failed catch-up by itself from now on. One that has failed alone waits.
func (g *Gate) isolateCatchUps(failed *entry) {
	services := failed.step.Footprint.Services
	for _, e := range g.queue {
		if _, found := slices.BinarySearch(services, e.claim.Service); found && e.claim.Rollout == "" {
			e.isIsolated = true
		}
	}
	if len(services) == 1 {
		failed.retryDelay = g.config.Timeouts.Retry
		g.deferEntry(failed)
	} else {
		g.requeueEntry(failed)
	}
}
