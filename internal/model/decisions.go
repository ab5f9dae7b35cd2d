package model

import (
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/sim"
)

// The controller instances of a service, in the order of their calls.
const (
	instanceRepair = iota
	instanceAutoscaler
	// instanceStagedAutoscaler runs on the new settings while a rollout is changing them.
	instanceStagedAutoscaler
	instancePusher
	instanceCount
)

// callStatus is the progress of a controller instance's decision within one step.
type callStatus uint8

const (
	callNone callStatus = iota
	callSuspended
	callDecided
	callFailed
)

// controllerInstance is the runtime's record of one controller instance.
type controllerInstance struct {
	// hasChange is true if the change condition has held since the last call, and isForced if the
	// instance is new or its settings may have changed.
	hasChange, isForced bool
	status              callStatus
	wake                controller.Wake
	state               []byte
	// decision is the buffer of the current step's decision. It is not state.
	decision *controller.Decision
}

func (c *controllerInstance) isDue(now tick, signal controller.Millionths) bool {
	return c.isForced || c.wake.IsDue(now.toMillis(), c.hasChange, signal)
}

// getDueTick returns the first tick after now at which the instance is due if signal stays constant.
func (c *controllerInstance) getDueTick(now tick, signal controller.Millionths) tick {
	switch {
	case c.isDue(now, signal):
		return now + 1
	case c.wake.At != 0:
		return ceilTicks(c.wake.At)
	default:
		return neverTick
	}
}

// invokeController completes input and starts a decision. A linked controller decides at once. For
// a process controller the LP suspends, and calls setOutcome when it resumes.
func invokeController[S, O any](ctx *sim.Context, instance *controllerInstance, invoker *controllers.Invoker[S, O],
	role controller.Role, random randomSource, input *controller.Input[S, O],
) {
	input.Now, input.Seed, input.State = int64(ctx.Now()-ctx.Now()%TickLength), uint32(random)+uint32(role), instance.state
	request, err := invoker.Invoke(input, instance.decision)
	if request != nil {
		instance.status = callSuspended
		ctx.Call(sim.Endpoint(role), request)
		return
	}
	instance.setOutcome(ctx, err)
}

// setOutcome records the result of a decision. An error fails the LP.
func (c *controllerInstance) setOutcome(ctx *sim.Context, err error) {
	c.status = callDecided
	if err != nil {
		c.status = callFailed
		ctx.Fail(err.Error())
	}
}

// takeActions commits this step's decision, if there is one, and returns its actions.
func (c *controllerInstance) takeActions() []controller.Action {
	if c.status != callDecided {
		return nil
	}
	c.state, c.wake = append(c.state[:0], c.decision.State...), c.decision.Wake
	c.status, c.hasChange, c.isForced = callNone, false, false
	return c.decision.Actions
}

// prepareInstance returns a controller instance with a decision buffer for this step.
func (s *service) prepareInstance(index int) *controllerInstance {
	s.controllers[index].decision = &s.step.decisions[index]
	return &s.controllers[index]
}

func (s *service) canDecide(role controller.Role) bool {
	return !s.run.isFrozen[role] && !s.epoch.isStalled[role]
}

// forceDecisions calls every controller at its next opportunity.
func (s *service) forceDecisions() {
	for index := range s.controllers {
		s.controllers[index].isForced = true
	}
}

// startDecisions calls the controllers that are due, and reports whether all have decided. They
// observe the same state, so process controllers cost one suspension per tick.
func (s *service) startDecisions() bool {
	s.refreshCensus()
	s.startRepairDecision()
	s.startScalingDecisions()
	s.startPusherDecision()
	return s.haveAllDecided()
}

// receiveDecisions decodes the replies of process controllers, and reports whether all are valid.
func (s *service) receiveDecisions(replies [][]byte) bool {
	set := s.run.controllers
	for index := range s.controllers {
		instance := &s.controllers[index]
		if instance.status != callSuspended {
			continue
		}
		var err error
		switch index {
		case instanceRepair:
			err = set.Repair.Finish(replies[0], instance.decision)
		case instancePusher:
			err = set.Pusher.Finish(replies[0], instance.decision)
		default:
			err = set.Autoscaler.Finish(replies[0], instance.decision)
		}
		instance.setOutcome(s.step.ctx, err)
		replies = replies[1:]
	}
	return s.haveAllDecided()
}

func (s *service) haveAllDecided() bool {
	for index := range s.controllers {
		if status := s.controllers[index].status; status == callSuspended || status == callFailed {
			return false
		}
	}
	return true
}

// applyDecisions applies the pusher's actions before the autoscaler's, whose membership changes
// the pusher has not observed.
func (s *service) applyDecisions() {
	s.applyPusherActions(s.controllers[instancePusher].takeActions())
	s.applyRepairActions(s.controllers[instanceRepair].takeActions())
	s.applyScalingDecisions()
}
