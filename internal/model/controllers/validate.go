package controllers

import (
	"fmt"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
)

// MaxStateBytes limits the state of one controller instance, which is copied
// into every saved state of its shard.
const MaxStateBytes = 1 << 20

// Validator checks a process controller's decisions against their inputs, so
// that the model can apply actions without checking them again. The zero value
// is ready to use. It is not safe for concurrent use.
type Validator struct {
	autoscaler     controller.AutoscalerInput
	repair         controller.RepairInput
	pusher         controller.PusherInput
	nodeAutoscaler controller.NodeAutoscalerInput
}

// ParseInput decodes request, and returns a pointer to the role's input type
// that is valid until the next call.
func (v *Validator) ParseInput(role controller.Role, request []byte) (any, error) {
	switch role {
	case controller.RoleAutoscaler:
		return &v.autoscaler, wire.Autoscaler.ParseInput(request, &v.autoscaler)
	case controller.RoleRepair:
		return &v.repair, wire.Repair.ParseInput(request, &v.repair)
	case controller.RoleNodeAutoscaler:
		return &v.nodeAutoscaler, wire.NodeAutoscaler.ParseInput(request, &v.nodeAutoscaler)
	default:
		return &v.pusher, wire.Pusher.ParseInput(request, &v.pusher)
	}
}

// GetInput returns a pointer to the role's input that was parsed last.
func (v *Validator) GetInput(role controller.Role) any {
	return [controller.RoleCount]any{&v.autoscaler, &v.repair, &v.pusher, &v.nodeAutoscaler}[role]
}

// GetState returns the state in the role's input that was parsed last.
func (v *Validator) GetState(role controller.Role) []byte {
	return [controller.RoleCount][]byte{v.autoscaler.State, v.repair.State, v.pusher.State, v.nodeAutoscaler.State}[role]
}

// CheckDecision returns an error if decision violates the contract for request.
func (v *Validator) CheckDecision(role controller.Role, request []byte, decision *controller.Decision) error {
	if _, err := v.ParseInput(role, request); err != nil {
		return err
	}
	switch role {
	case controller.RoleAutoscaler:
		return checkDecision(&v.autoscaler, decision, checkAutoscalerActions)
	case controller.RoleRepair:
		return checkDecision(&v.repair, decision, checkRepairActions)
	case controller.RoleNodeAutoscaler:
		return checkDecision(&v.nodeAutoscaler, decision, checkNodeAutoscalerActions)
	default:
		return checkDecision(&v.pusher, decision, checkPusherActions)
	}
}

func checkDecision[S, O any](
	input *controller.Input[S, O], decision *controller.Decision,
	checkActions func(*controller.Input[S, O], []controller.Action) error,
) error {
	switch {
	case len(decision.State) > MaxStateBytes:
		return fmt.Errorf("state has %d bytes: the limit is %d", len(decision.State), MaxStateBytes)
	case decision.Wake.At != 0 && decision.Wake.At <= input.Now:
		return fmt.Errorf("wake.at is %d: expected 0 or a time after now (%d)", decision.Wake.At, input.Now)
	case decision.Wake.At > controller.MaxTime:
		return fmt.Errorf("wake.at is %d: the limit is %d", decision.Wake.At, controller.MaxTime)
	case len(decision.Actions) == 0:
		return nil
	}
	return checkActions(input, decision.Actions)
}

func checkAutoscalerActions(input *controller.AutoscalerInput, actions []controller.Action) error {
	total := input.Observation.Total()
	return checkScalingActions(actions, max(input.Settings.MinHosts, input.Settings.MaxHosts)-total, total)
}

func checkNodeAutoscalerActions(input *controller.NodeAutoscalerInput, actions []controller.Action) error {
	return checkScalingActions(actions, input.Settings.MaxMachines-input.Observation.Total(), input.Observation.Ready)
}

func checkScalingActions(actions []controller.Action, maxAddedCount, maxRemovedCount int) error {
	action, limit := actions[0], maxRemovedCount
	if action.Kind == controller.ScaleUp {
		limit = maxAddedCount
	}
	switch {
	case len(actions) > 1 || action.Kind != controller.ScaleUp && action.Kind != controller.ScaleDown:
		return rejectAction(actions[len(actions)-1], "expected at most one scale_up or scale_down")
	case action.Count < 1 || action.Count > limit:
		return rejectAction(action, fmt.Sprintf("count must be from 1 to %d", limit))
	}
	return nil
}

func checkRepairActions(input *controller.RepairInput, actions []controller.Action) error {
	isAvailable := make(map[int]bool, len(input.Observation.Failing))
	for _, host := range input.Observation.Failing {
		isAvailable[host.Host] = true
	}
	for _, action := range actions {
		if action.Kind < controller.Restart || action.Kind > controller.Replace {
			return rejectAction(action, "not a repair action")
		}
		if action.Count < 0 || int64(action.Count) > controller.MaxTime {
			return rejectAction(action, "count is not a valid delay")
		}
		if !isAvailable[action.Target] {
			return rejectAction(action, "target is repeated or is not a failing host")
		}
		isAvailable[action.Target] = false
	}
	return nil
}

func checkPusherActions(input *controller.PusherInput, actions []controller.Action) error {
	isAvailable := make(map[int]bool, len(input.Observation.Membership))
	for _, change := range input.Observation.Membership {
		isAvailable[change.Service] = true
	}
	var rolloutActions []controller.Action
	for _, action := range actions {
		switch {
		case action.Kind != controller.PushMembership:
			rolloutActions = append(rolloutActions, action)
		case !isAvailable[action.Target]:
			return rejectAction(action, "target is repeated or has no membership change")
		default:
			isAvailable[action.Target] = false
		}
	}
	if len(rolloutActions) == 0 {
		return nil
	}
	return checkRolloutActions(input.Observation.Rollout, rolloutActions)
}

func checkRolloutActions(rollout *controller.Rollout, actions []controller.Action) error {
	first := actions[0]
	switch {
	case rollout == nil:
		return rejectAction(first, "no rollout is under way")
	case len(actions) == 1 && first.Kind == controller.Rollback && !rollout.Reversing:
		return nil
	case rollout.InFlight > 0:
		return rejectAction(first, "the previous stage is still in flight")
	case len(actions) == 1 && first.Kind == controller.Complete && !rollout.HasEligibleHosts():
		return nil
	}
	budget, isUsed := rollout.GetNextBudget(), make([]bool, len(rollout.Groups))
	for _, action := range actions {
		switch {
		case action.Kind != rollout.GetStageKind():
			return rejectAction(action, "expected "+rollout.GetStageKind().String())
		case action.Target < 0 || action.Target >= len(isUsed) || isUsed[action.Target]:
			return rejectAction(action, "target is repeated or is not a group index")
		case action.Count < 1 || action.Count > min(budget, rollout.Groups[action.Target].CountEligible(rollout.Reversing)):
			return rejectAction(action, "count must be positive, and within the stage's budget and the group's remaining hosts")
		}
		isUsed[action.Target] = true
		budget -= action.Count
	}
	return nil
}

func rejectAction(action controller.Action, reason string) error {
	return fmt.Errorf("invalid action %s (target %d, count %d): %s", action.Kind, action.Target, action.Count, reason)
}
