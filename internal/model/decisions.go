package model

import (
	"slices"
	"unsafe"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/model/vec"
	"github.com/kobaltline/twin/internal/sim"
)

// The controller instances of a service.
const (
	instancePusher = iota
	instanceRepair
	instanceAutoscaler
	// instanceStagedAutoscaler runs on the new settings while a rollout is changing them.
	instanceStagedAutoscaler
	instanceCount
)

var instanceRoles = [instanceCount]controller.Role{
	controller.RolePusher, controller.RoleRepair, controller.RoleAutoscaler, controller.RoleAutoscaler,
}

// instanceActions holds one tick's actions of each instance.
type instanceActions [instanceCount][]controller.Action

// controllerKinds connects each controller to the model. start calls invokeController for each instance that is due.
// All controllers of a service observe the same state, and then apply executes in this order. The pusher precedes the
// autoscaler, whose membership changes it has not observed.
var controllerKinds = [...]struct {
	role  controller.Role
	start func(*service)
	apply func(*service, *instanceActions)
}{
	{controller.RolePusher, (*service).startPusherDecision, (*service).applyPusherDecision},
	{controller.RoleRepair, (*service).startRepairDecision, (*service).applyRepairDecision},
	{controller.RoleAutoscaler, (*service).startScalingDecisions, (*service).applyScalingDecisions},
}

// controllerInstance is the runtime's record of one controller instance, apart from the controller's own state.
type controllerInstance struct {
	wake controller.Wake
	// hasChange is true if the change condition has held since the last call, and isForced if the instance is new or
	// its settings may have changed.
	hasChange, isForced bool
}

func (c *controllerInstance) isDue(now controller.Millis, signal controller.Millionths) bool {
	return c.isForced || c.wake.IsDue(now, c.hasChange, signal)
}

// getDueTick returns the tick from which the instance is due whatever its signal is.
func (c *controllerInstance) getDueTick() tick {
	switch {
	case c.isForced || c.hasChange && c.wake.OnChange:
		return 0
	case c.wake.At != 0:
		return ceilTicks(c.wake.At)
	default:
		return neverTick
	}
}

// decider obtains the decisions of one shard. It sends all of a tick's calls to process controllers as one batch.
type decider struct {
	controllers *controllers.Set
	caller      sim.Caller
	// pending holds the decisions that have not been applied, by service. calls holds the requests among them.
	pending []pendingDecision
	calls   []sim.Call
	// requests is the memory of the requests in calls.
	requests []byte

	// These are reusable buffers.
	repairInput     controller.RepairInput
	autoscalerInput controller.AutoscalerInput
	pusherInput     controller.PusherInput
	metrics         controller.ServiceMetrics
	actions         instanceActions
}

type pendingDecision struct {
	controller.Decision
	service  *service
	instance int
	err      error
	// isProcess is true if the decision awaits the reply to a call.
	isProcess bool
}

func (d *decider) reset() {
	d.pending, d.calls, d.requests = d.pending[:0], d.calls[:0], d.requests[:0]
}

func (s *service) canDecide(role controller.Role) bool {
	return !s.shard.isFrozen[role] && !s.isStalled[role] && !s.hasFailed
}

// forceDecisions calls every controller at its next opportunity.
func (s *service) forceDecisions() {
	for index := range s.controllers {
		s.controllers[index].isForced = true
	}
	s.storeWakeConditions()
}

// findNextDecision returns the next tick in which repair or the pusher is due. The traffic formulas wake the autoscaler.
func (s *service) findNextDecision() tick {
	next := neverTick
	if s.canDecide(controller.RolePusher) {
		next = s.controllers[instancePusher].getDueTick()
	}
	if s.canDecide(controller.RoleRepair) {
		next = min(next, s.controllers[instanceRepair].getDueTick())
	}
	return max(next, s.shard.now+1)
}

// startDecisions calls the controllers that are due, and finishes the service's tick unless it must wait for a process.
func (s *service) startDecisions() {
	d := &s.shard.decider
	firstPending := len(d.pending)
	for index := range controllerKinds {
		if kind := &controllerKinds[index]; s.canDecide(kind.role) {
			kind.start(s)
		}
	}
	if !slices.ContainsFunc(d.pending[firstPending:], func(pending pendingDecision) bool { return pending.isProcess }) {
		s.applyDecisions(d.pending[firstPending:])
		d.pending = d.pending[:firstPending]
	}
}

// invokeController completes input and starts a decision. A linked controller decides at once.
func invokeController[S, O any](s *service, instance int, invoker *controllers.Invoker[S, O], input *controller.Input[S, O]) {
	d, role := &s.shard.decider, instanceRoles[instance]
	input.Seed, input.State = uint32(s.random)+uint32(role), s.controllerStates[instance]
	if invoker.ReadsInput(spec.InputService) {
		input.Service = s.name
	}
	if len(d.pending) == cap(d.pending) {
		d.pending = append(d.pending, pendingDecision{})
	} else {
		d.pending = d.pending[:len(d.pending)+1] // reuses the buffers of the element
	}
	pending := &d.pending[len(d.pending)-1]
	pending.service, pending.instance, pending.isProcess = s, instance, invoker.IsProcess()
	if !pending.isProcess {
		_, pending.err = invoker.Invoke(input, &pending.Decision)
		return
	}
	start := len(d.requests)
	d.requests = invoker.AppendRequest(d.requests, input)
	d.calls = append(d.calls, sim.Call{Endpoint: sim.Endpoint(role), Request: d.requests[start:]})
}

// callProcesses obtains the outstanding replies, and finishes the tick of the services that awaited them.
func (d *decider) callProcesses() error {
	if err := d.callBatch(d.calls); err != nil {
		return err
	}
	calls, first := d.calls, 0
	for index := range d.pending {
		if index+serviceLookahead < len(d.pending) {
			vec.Prefetch(unsafe.Slice(d.pending[index+serviceLookahead].service, 1))
		}
		pending := &d.pending[index]
		if pending.isProcess {
			pending.err = controllers.ParseReply(instanceRoles[pending.instance], calls[0].Reply, &pending.Decision)
			calls = calls[1:]
		}
		if index+1 == len(d.pending) || d.pending[index+1].service != pending.service {
			pending.service.applyDecisions(d.pending[first : index+1])
			first = index + 1
		}
	}
	return nil
}

func (d *decider) callBatch(calls []sim.Call) error {
	if len(calls) == 0 {
		return nil
	}
	return d.caller.CallBatch(calls)
}

// invokePlatformController returns a decision at once. After an error of the controller, that is empty, and the run has a failure.
func invokePlatformController[S, O any](
	p *platform, invoker *controllers.Invoker[S, O], role controller.Role, input *controller.Input[S, O],
) (decision controller.Decision, _ error) {
	request, decisionErr := invoker.Invoke(input, &decision)
	if request != nil {
		calls := []sim.Call{{Endpoint: sim.Endpoint(role), Request: request}}
		if err := p.shard.decider.callBatch(calls); err != nil {
			return decision, err
		}
		decisionErr = invoker.Finish(calls[0].Reply, &decision)
	}
	if decisionErr != nil {
		decision = controller.Decision{}
		if p.isReporting {
			p.shard.recordFailure(NoService, decisionErr)
		}
	}
	return decision, nil
}

// applyDecisions commits this tick's decisions of the service, and finishes its tick.
func (s *service) applyDecisions(decisions []pendingDecision) {
	if len(decisions) > 0 {
		var hasDecided [controller.RoleCount]bool
		actions := &s.shard.decider.actions
		clear(actions[:])
		for index := range decisions {
			decision := &decisions[index]
			if decision.err != nil {
				s.hasFailed = true
				s.shard.recordFailure(s.id, decision.err)
				continue
			}
			s.controllers[decision.instance] = controllerInstance{wake: decision.Wake}
			s.controllerStates[decision.instance] = append(s.controllerStates[decision.instance][:0], decision.State...)
			actions[decision.instance], hasDecided[instanceRoles[decision.instance]] = decision.Actions, true
		}
		for index := range controllerKinds {
			if kind := &controllerKinds[index]; hasDecided[kind.role] {
				kind.apply(s, actions)
			}
		}
	}
	s.finishTick()
}
