package nodeautoscaler_test

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/model/controllers/nodeautoscaler"
)

const one, minute = controller.One, 60_000

type pool = controller.NodeAutoscalerObservation

// decideInOrder returns the change in machines that the controller requests at each time, with the state of the one before.
func decideInOrder(t *testing.T, headroom controller.Millionths, minutes []int64, pools ...pool) (deltas []int) {
	input := controller.NodeAutoscalerInput{Settings: controller.NodeAutoscalerSettings{
		Enabled: true, MinUtilization: one / 2, Headroom: headroom, ScaleDownDelay: 15 * minute, MaxRemoving: one / 10, MaxMachines: 1200,
	}}
	for index, at := range minutes {
		var decision controller.Decision
		input.Now, input.Observation = at*minute, pools[min(index, len(pools)-1)]
		if err := (nodeautoscaler.Controller{}).Decide(&input, &decision); err != nil || decision.Wake.At <= input.Now {
			t.Fatalf("the decision at minute %d is %+v, with the error %v", at, decision, err)
		}
		input.State, deltas = decision.State, append(deltas, 0)
		for _, action := range decision.Actions {
			deltas[index] += map[controller.ActionKind]int{controller.ScaleUp: 1, controller.ScaleDown: -1}[action.Kind] * action.Count
		}
	}
	return deltas
}

func TestDecisionOfOnePool(t *testing.T) {
	for name, test := range map[string]struct {
		pool     pool
		headroom controller.Millionths
		expected int
	}{
		"pending requests round up":      {pool{Ready: 10, Capacity: 10 * one, Placed: 10 * one, Pending: 5 * one / 2, PendingAge: 1}, 0, 3},
		"launching machines count":       {pool{Ready: 10, Launching: 2, Capacity: 10 * one, Placed: 10 * one, Pending: 3 * one, PendingAge: 1}, 0, 1},
		"a request without a charge":     {pool{Ready: 10, Capacity: 10 * one, Placed: 10 * one, PendingAge: 1}, 0, 1},
		"the largest size":               {pool{Ready: 1195, Capacity: 1195 * one, Placed: 1195 * one, Pending: 50 * one, PendingAge: 1}, 0, 5},
		"an outage of the zone":          {pool{Ready: 5, Unreachable: 5, Capacity: 5 * one, Placed: 10 * one, Pending: one, PendingAge: 1}, 0, 0},
		"a reimage without any pending":  {pool{Ready: 9, Reimaging: 1, Capacity: 9 * one, Placed: 10 * one}, 0, 0},
		"headroom":                       {pool{Ready: 10, Capacity: 10 * one, Placed: 10 * one}, one / 5, 2},
		"removals stop at the threshold": {pool{Ready: 50, Capacity: 50 * one, Placed: 24 * one}, 0, -2},
		"removals have a limit":          {pool{Ready: 48, Removing: 2, Capacity: 48 * one, Placed: one}, 0, -3},
		"removals come in batches":       {pool{Ready: 1000, Capacity: 1000 * one, Placed: 486 * one}, 0, -20},
		"the last machine stays":         {pool{Ready: 1, Capacity: one}, 0, 0},
	} {
		if actual := decideInOrder(t, test.headroom, []int64{0, 10}, test.pool); actual[1] != test.expected {
			t.Errorf("%s: the pool changes by %d machines; expected %d", name, actual[1], test.expected)
		}
	}
}

func TestRemovalsAreDueEveryTenMinutesAndNotSoonAfterALaunch(t *testing.T) {
	full, idle := pool{Ready: 10, Capacity: 10 * one, Placed: 10 * one, Pending: one, PendingAge: 1}, pool{Ready: 10, Capacity: 10 * one, Placed: one}
	actual := decideInOrder(t, 0, []int64{2, 10, 19, 20, 25, 30}, full, idle)
	if expected := []int{1, 0, 0, -1, 0, -1}; !slices.Equal(actual, expected) {
		t.Errorf("the pool changes by %v; expected %v", actual, expected)
	}
}
