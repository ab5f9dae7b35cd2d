package model

import (
	"slices"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/sim"
)

// rollout is the distributor's state of the staged push.
type rollout struct {
	plan   *rolloutPlan
	wakeAt tick
	// deliveryAt is when the latest stage has reached all of its hosts.
	deliveryAt tick
	outcome    RolloutOutcome
	progress   controller.Rollout
	// errorIncreases holds the latest report of each of plan.targets.
	errorIncreases []controller.Millionths
	pusher         controllerInstance

	input controller.PusherInput // reusable buffer
}

func newRollout(plan *rolloutPlan) *rollout {
	return &rollout{
		plan: plan, wakeAt: plan.start, errorIncreases: make([]controller.Millionths, len(plan.targets)),
		pusher:   controllerInstance{decision: new(controller.Decision)},
		progress: controller.Rollout{Stages: plan.stages, Groups: slices.Clone(plan.groups), ReverseBake: plan.reverseBake},
	}
}

func (r *rollout) isActive() bool {
	return r.outcome.Status == RolloutRunning || r.outcome.Status == RolloutReversing
}

func (r *rollout) setErrorIncrease(service sim.LPID, increase controller.Millionths) {
	if r.outcome.Status != RolloutRunning {
		return
	}
	report := &r.errorIncreases[findEdge(r.plan.targets, service)]
	wasLargest := *report == r.progress.ErrorIncrease
	*report = increase
	if increase >= r.progress.ErrorIncrease {
		r.progress.ErrorIncrease = increase
	} else if wasLargest {
		r.progress.ErrorIncrease = slices.Max(r.errorIncreases)
	}
}

func (r *rollout) setStatus(ctx *sim.Context, status RolloutStatus) {
	outcome := &r.outcome
	outcome.Status = status
	ctx.Trace(sim.Kind(RecordRollout), int64(status), int64(r.progress.StagesStarted),
		encodeBool(outcome.GateFailed), int64(outcome.Service), int64(outcome.ErrorIncrease))
}

func (r *rollout) startReversing(ctx *sim.Context) {
	clear(r.errorIncreases)
	r.progress.Reversing, r.progress.ErrorIncrease, r.pusher.hasChange = true, 0, true
	r.setStatus(ctx, RolloutReversing)
}

func (d *distributor) startRolloutDecision(ctx *sim.Context) {
	r, now := d.rollout, tick(ctx.Now()/TickLength)
	if r.outcome.Status == RolloutNone && now >= r.wakeAt {
		r.pusher.isForced = true
		r.setStatus(ctx, RolloutRunning)
	}
	if r.progress.InFlight > 0 && now >= r.deliveryAt {
		r.progress.InFlight, r.progress.AppliedAt, r.pusher.hasChange = 0, now.toMillis(), true
	}
	if r.isActive() && r.pusher.isDue(now, r.progress.ErrorIncrease) && r.plan.findUnstalledTick(now) == now {
		r.input.Settings, r.input.Observation.Rollout = r.plan.settings, &r.progress
		invokeController(ctx, &r.pusher, &d.run.controllers.Pusher, controller.RolePusher, randomSource(d.run.seed), &r.input)
	}
}

func (d *distributor) applyRolloutActions(ctx *sim.Context) {
	r, now := d.rollout, tick(ctx.Now()/TickLength)
	actions := r.pusher.takeActions()
	d.startStage(ctx, actions)
	for _, action := range actions {
		switch {
		case action.Kind == controller.Rollback && r.outcome.Status == RolloutRunning:
			r.outcome.GateFailed, r.outcome.ErrorIncrease = true, spec.Ratio(r.progress.ErrorIncrease)
			r.outcome.Service = int(r.plan.targets[slices.Index(r.errorIncreases, r.progress.ErrorIncrease)])
			r.startReversing(ctx)
		case action.Kind != controller.Complete || !r.isActive():
		case r.progress.Reversing:
			d.endRollout(ctx, RolloutReverted, versionOld)
		case r.plan.isReverted:
			r.pusher.isForced = true
			r.startReversing(ctx)
		default:
			d.endRollout(ctx, RolloutCompleted, versionNew)
		}
	}
	if r.isActive() {
		r.wakeAt = r.plan.findUnstalledTick(r.pusher.getDueTick(now, r.progress.ErrorIncrease))
		if r.progress.InFlight > 0 {
			r.wakeAt = min(r.wakeAt, r.deliveryAt)
		}
	}
}

// startStage delivers the Push or Revert actions of one decision, if it has any.
func (d *distributor) startStage(ctx *sim.Context, actions []controller.Action) {
	r, now := d.rollout, tick(ctx.Now()/TickLength)
	kind, version, direction, stageCount := controller.Push, versionNew, 1, &r.progress.StagesStarted
	if r.progress.Reversing {
		kind, version, direction, stageCount = controller.Revert, versionOld, -1, &r.progress.ReverseStagesStarted
	}
	hostCount := 0
	for _, action := range actions {
		if action.Kind != kind {
			continue
		}
		group := &r.progress.Groups[action.Target]
		group.Updated += direction * action.Count
		hostCount += action.Count
		d.addPushWork(now, int64(action.Count))
		// Quantized delays are not monotonic in time, and a stage must not overtake its predecessor.
		r.deliveryAt = max(r.deliveryAt, now+1+d.queue.getDelay(now))
		payload := sim.Payload{int64(group.Zone), int64(action.Count), int64(version)}
		ctx.Send(GetServiceLP(group.Service), getDelayUntil(ctx, r.deliveryAt), messageStage, payload)
	}
	if hostCount > 0 {
		r.progress.InFlight += hostCount
		*stageCount++
		r.setStatus(ctx, r.outcome.Status)
	}
}

func (d *distributor) endRollout(ctx *sim.Context, status RolloutStatus, version configVersion) {
	r := d.rollout
	delay := getDelayUntil(ctx, max(r.deliveryAt, tick(ctx.Now()/TickLength)+1))
	for _, target := range r.plan.targets {
		ctx.Send(target, delay, messageRolloutEnd, sim.Payload{int64(version)})
	}
	r.wakeAt = neverTick
	r.setStatus(ctx, status)
}

func (r *rollout) codeState(c *codec) {
	progress := &r.progress
	codeIndex(c, &r.outcome.Status, RolloutReverted+1)
	c.codeBools(&r.outcome.GateFailed, &progress.Reversing)
	codeIntegers(c, &r.wakeAt, &r.deliveryAt)
	codeIntegers(c, &r.outcome.Service, &progress.StagesStarted, &progress.ReverseStagesStarted, &progress.InFlight)
	codeIntegers(c, (*int64)(&r.outcome.ErrorIncrease), &progress.AppliedAt, &progress.ErrorIncrease)
	for index := range progress.Groups {
		codeInteger(c, &progress.Groups[index].Updated)
	}
	codeSparse(c, r.errorIncreases, func(value *controller.Millionths) { codeInteger(c, value) })
	c.codeController(&r.pusher)
}
