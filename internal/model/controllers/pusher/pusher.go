// Package pusher is the stock config pusher. It proposes the stages of both
// simulated and live rollouts, and debounces membership pushes.
//
// It keeps no state, so any server can continue a live rollout from the ledger.
package pusher

import (
	"fmt"

	"github.com/kobaltline/twin/controller"
)

// retryDelay is the wait before the pusher tries again to start a stage for
// which the policy's limits left no host.
const retryDelay controller.Millis = 1000

// Controller is the stock pusher.
type Controller struct{}

// Decide pushes the membership changes whose debounce has elapsed, and advances
// the rollout by at most one stage.
func (Controller) Decide(input *controller.PusherInput, decision *controller.Decision) error {
	decision.Wake.OnChange = true
	for _, change := range input.Observation.Membership {
		if !waitUntil(input.Now, change.Since+input.Settings.MembershipDebounce, decision) {
			decision.Actions = append(decision.Actions, controller.Action{Kind: controller.PushMembership, Target: change.Service})
		}
	}
	rollout := input.Observation.Rollout
	switch {
	case rollout == nil:
	case len(rollout.Stages) == 0 || rollout.StagesStarted < 0:
		return fmt.Errorf("rollout has %d stages and stages_started %d", len(rollout.Stages), rollout.StagesStarted)
	case rollout.Reversing:
		advanceReverse(input.Now, rollout, decision)
	default:
		advanceForward(input, decision)
	}
	return nil
}

// advanceForward applies the health gate, and starts the next stage once the
// current one has baked. Without AutoRollback, a failed gate pauses the rollout
// until the error rate falls.
func advanceForward(input *controller.PusherInput, decision *controller.Decision) {
	rollout := input.Observation.Rollout
	failingRate := input.Settings.MaxErrorRate + 1
	if rollout.StagesStarted > 0 && rollout.ErrorIncrease >= failingRate {
		if input.Settings.AutoRollback {
			decision.Actions = append(decision.Actions, controller.Action{Kind: controller.Rollback})
		} else {
			decision.Wake.Below = failingRate
		}
		return
	}
	decision.Wake.AtLeast = failingRate
	if rollout.InFlight > 0 {
		return
	}
	if rollout.StagesStarted > 0 {
		bakeEnd := rollout.AppliedAt + getStage(rollout, rollout.StagesStarted-1).Bake
		if waitUntil(input.Now, bakeEnd, decision) {
			return
		}
	}
	startStage(input.Now, rollout, decision)
}

// advanceReverse starts the next reverse stage. It has no health gate.
func advanceReverse(now controller.Millis, rollout *controller.Rollout, decision *controller.Decision) {
	if rollout.InFlight > 0 {
		return
	}
	if rollout.ReverseStagesStarted > 0 && rollout.HasEligibleHosts() &&
		waitUntil(now, rollout.AppliedAt+rollout.ReverseBake, decision) {
		return
	}
	startStage(now, rollout, decision)
}

// startStage appends the next stage, or Complete if no host is left.
func startStage(now controller.Millis, rollout *controller.Rollout, decision *controller.Decision) {
	if !rollout.HasEligibleHosts() {
		decision.Actions = append(decision.Actions, controller.Action{Kind: controller.Complete})
		decision.Wake.AtLeast = 0
		return
	}
	kind, previousCount := rollout.GetStageKind(), len(decision.Actions)
	for group, count := range spreadStage(rollout) {
		if count > 0 {
			decision.Actions = append(decision.Actions, controller.Action{Kind: kind, Target: group, Count: count})
		}
	}
	if len(decision.Actions) == previousCount {
		waitUntil(now, now+retryDelay, decision)
	}
}

func getStage(rollout *controller.Rollout, index int) controller.Stage {
	return rollout.Stages[min(index, len(rollout.Stages)-1)]
}

// waitUntil reports whether deadline is in the future, and if so makes sure
// that the wake timer fires no later.
func waitUntil(now, deadline controller.Millis, decision *controller.Decision) bool {
	if deadline <= now {
		return false
	}
	if decision.Wake.At == 0 || deadline < decision.Wake.At {
		decision.Wake.At = deadline
	}
	return true
}
