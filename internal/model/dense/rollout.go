package dense

import (
	"slices"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/sim"
)

// rollout is the distributor's state of one staged push.
type rollout struct {
	plan *rolloutPlan
	rolloutState
	groups []controller.HostGroup
	// errorIncreases holds the latest report of each of plan.targets, in millionths.
	errorIncreases []int32
	pusherState    []byte
}

// rolloutState is the part of a rollout that has a fixed size. The exported counterparts of most fields are in controller.Rollout.
type rolloutState struct {
	status RolloutStatus
	// deliveryAt is when the latest stage has reached all of its hosts.
	deliveryAt, appliedAt                         tick
	stagesStarted, reverseStagesStarted, inFlight int
	// errorIncrease is the largest element of errorIncreases.
	errorIncrease int32
	// If the health gate started the rollback, these describe the service with the largest increase.
	gateFailed                    bool
	failedService, failedIncrease int32
	pusher                        controllerInstance
}

func newRollout(plan *rolloutPlan) rollout {
	return rollout{plan: plan, groups: slices.Clone(plan.groups), errorIncreases: make([]int32, len(plan.targets))}
}

func (r *rollout) isActive() bool { return r.status == RolloutRunning || r.status == RolloutReversing }

func (p *platform) receiveStageHealth(report message) {
	r := &p.rolloutStates[slices.IndexFunc(p.rollouts, func(plan *rolloutPlan) bool { return plan.layer == layer(report.index) })]
	if r.status != RolloutRunning {
		return
	}
	target, _ := slices.BinarySearch(r.plan.targets, report.service)
	wasLargest := r.errorIncreases[target] == r.errorIncrease
	r.errorIncreases[target] = report.first
	if report.first >= r.errorIncrease {
		r.errorIncrease = report.first
	} else if wasLargest {
		r.errorIncrease = slices.Max(r.errorIncreases)
	}
}

func (p *platform) setRolloutStatus(r *rollout, status RolloutStatus) {
	r.status = status
	if p.isReporting && r.plan.layer == changeLayer {
		p.shard.recordRollout(p.now, &r.rolloutState)
	}
}

// advanceRollout calls the pusher if it is due, and applies its actions.
func (p *platform) advanceRollout(r *rollout) error {
	now := p.now
	if r.status == RolloutNone && now >= r.plan.start {
		r.pusher.isForced = true
		p.setRolloutStatus(r, RolloutRunning)
	}
	if r.inFlight > 0 && now >= r.deliveryAt {
		r.inFlight, r.appliedAt, r.pusher.hasChange = 0, now, true
	}
	isStalled := slices.ContainsFunc(r.plan.stalls, func(stall *compiledFault) bool { return stall.isActive(now) })
	if !r.isActive() || now >= r.plan.end || isStalled || !r.pusher.isDue(now, int64(r.errorIncrease)) {
		return nil
	}
	input := controller.PusherInput{
		Now: now.toMillis(), Seed: uint32(p.shard.seed) + uint32(controller.RolePusher), State: r.pusherState, Settings: r.plan.settings,
	}
	input.Observation.Rollout = &controller.Rollout{
		Stages: r.plan.stages, Groups: r.groups, ReverseBake: r.plan.reverseBake, Reversing: r.status == RolloutReversing,
		StagesStarted: r.stagesStarted, ReverseStagesStarted: r.reverseStagesStarted,
		InFlight: r.inFlight, AppliedAt: r.appliedAt.toMillis(), ErrorIncrease: int64(r.errorIncrease),
	}
	var decision controller.Decision
	invoker := &p.shard.decider.controllers.Pusher
	request, decisionErr := invoker.Invoke(&input, &decision)
	if request != nil {
		calls := []sim.Call{{Endpoint: sim.Endpoint(controller.RolePusher), Request: request}}
		if err := p.shard.decider.callBatch(calls); err != nil {
			return err
		}
		decisionErr = invoker.Finish(calls[0].Reply, &decision)
	}
	if decisionErr != nil {
		decision = controller.Decision{}
		if p.isReporting {
			p.shard.recordFailure(NoService, decisionErr)
		}
	}
	r.pusher, r.pusherState = controllerInstance{wake: decision.Wake}, decision.State
	p.startStage(r, decision.Actions)
	p.applyRolloutActions(r, decision.Actions)
	return nil
}

func (p *platform) applyRolloutActions(r *rollout, actions []controller.Action) {
	for _, action := range actions {
		switch {
		case action.Kind == controller.Rollback && r.status == RolloutRunning:
			r.gateFailed, r.failedIncrease = true, r.errorIncrease
			r.failedService = r.plan.targets[slices.Index(r.errorIncreases, r.errorIncrease)]
			p.startReversing(r)
		case action.Kind != controller.Complete || !r.isActive():
		case r.status == RolloutReversing:
			p.endRollout(r, RolloutReverted)
		case r.plan.isReverted:
			r.pusher.isForced = true
			p.startReversing(r)
		default:
			p.endRollout(r, RolloutCompleted)
		}
	}
}

func (p *platform) startReversing(r *rollout) {
	r.errorIncrease, r.pusher.hasChange = 0, true
	p.setRolloutStatus(r, RolloutReversing)
}

// startStage delivers the Push or Revert actions of one decision, if it has any.
func (p *platform) startStage(r *rollout, actions []controller.Action) {
	kind, direction, stageCount := controller.Push, 1, &r.stagesStarted
	if r.status == RolloutReversing {
		kind, direction, stageCount = controller.Revert, -1, &r.reverseStagesStarted
	}
	hostCount := 0
	for _, action := range actions {
		if action.Kind != kind {
			continue
		}
		group := &r.groups[action.Target]
		group.Updated += direction * action.Count
		hostCount += action.Count
		p.addPushWork(action.Count)
		// Quantized delays are not monotonic in time, and a stage must not overtake its predecessor.
		r.deliveryAt = max(r.deliveryAt, p.now+1+p.pushQueue.getDelay(p.now))
		stage := message{int32(group.Service), messageStage, uint16(group.Zone), int32(direction * action.Count), int32(r.plan.layer)}
		p.deliveries = append(p.deliveries, delivery{stage, r.deliveryAt})
	}
	if hostCount > 0 {
		r.inFlight += hostCount
		*stageCount++
		p.setRolloutStatus(r, r.status)
	}
}

func (p *platform) endRollout(r *rollout, status RolloutStatus) {
	for _, target := range r.plan.targets {
		end := message{target, messageRolloutEnd, uint16(encodeBool(status == RolloutCompleted)), 0, int32(r.plan.layer)}
		p.deliveries = append(p.deliveries, delivery{end, max(r.deliveryAt, p.now+1)})
	}
	p.setRolloutStatus(r, status)
}
