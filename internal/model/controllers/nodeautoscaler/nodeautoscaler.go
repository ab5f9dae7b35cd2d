// Package nodeautoscaler is the stock node autoscaler. It launches machines for pending instances, and consolidates a
// pool with a low utilization. docs/reference/controllers.md gives the rules.
package nodeautoscaler

import (
	"encoding/binary"
	"fmt"

	"github.com/kobaltline/twin/controller"
)

const (
	// Removals are due at multiples of removalPeriod, in multiples of one in removalBatchDivisor machines. One more
	// instance in a pool then rarely changes which machines drain, or when.
	removalPeriod       controller.Millis = 10 * 60 * 1000
	removalBatchDivisor                   = 100
	// maxUnreachablePercent stops all actions, because so many lost machines indicate an outage of the zone.
	maxUnreachablePercent = 45
)

// Controller implements controller.NodeAutoscaler. Its state is the earliest time of the next removal.
type Controller struct{}

// Decide implements controller.Controller.
func (Controller) Decide(input *controller.NodeAutoscalerInput, decision *controller.Decision) error {
	settings, pool := &input.Settings, &input.Observation
	if !settings.Enabled {
		return nil
	}
	removalAt, size := binary.Varint(input.State)
	if size != len(input.State) {
		return fmt.Errorf("the state %x is not one time", input.State)
	}
	if removalAt == 0 {
		removalAt = roundUp(input.Now+1, removalPeriod)
	}
	isHealthy := 100*pool.Unreachable <= maxUnreachablePercent*pool.Total()
	if count := countLaunches(settings, pool); isHealthy && count > 0 {
		decision.Actions = append(decision.Actions, controller.Action{Kind: controller.ScaleUp, Count: count})
		removalAt = max(removalAt, roundUp(input.Now+settings.ScaleDownDelay+1, removalPeriod))
	} else if input.Now >= removalAt {
		if count := countRemovals(settings, pool); isHealthy && count > 0 {
			decision.Actions = append(decision.Actions, controller.Action{Kind: controller.ScaleDown, Count: count})
		}
		removalAt = roundUp(input.Now+1, removalPeriod)
	}
	decision.State, decision.Wake = binary.AppendVarint(decision.State, removalAt), controller.Wake{At: removalAt, OnChange: true}
	return nil
}

func roundUp(value, step int64) int64 { return (value + step - 1) / step * step }

// computeRequiredCapacity returns the requests of all instances plus the headroom.
func computeRequiredCapacity(settings *controller.NodeAutoscalerSettings, pool *controller.NodeAutoscalerObservation) controller.Millionths {
	requests := pool.Placed + pool.Pending
	return requests + requests/1000*settings.Headroom/1000
}

func countLaunches(settings *controller.NodeAutoscalerSettings, pool *controller.NodeAutoscalerObservation) int {
	if pool.PendingAge == 0 && settings.Headroom == 0 {
		return 0
	}
	missing := max(computeRequiredCapacity(settings, pool)-pool.Capacity, 0)
	count := int(roundUp(missing, controller.One) / controller.One)
	if pool.PendingAge > 0 {
		count = max(count, 1)
	}
	return min(count-pool.Launching, settings.MaxMachines-pool.Total())
}

func countRemovals(settings *controller.NodeAutoscalerSettings, pool *controller.NodeAutoscalerObservation) int {
	if pool.PendingAge > 0 || pool.Launching > 0 || settings.MinUtilization == 0 {
		return 0
	}
	kept := max(computeRequiredCapacity(settings, pool), pool.Placed*1000/settings.MinUtilization*1000)
	limit := int(roundUp(int64(pool.Total())*settings.MaxRemoving, controller.One)/controller.One) - pool.Removing
	count := min(int((pool.Capacity-kept)/controller.One), limit, pool.Ready-1)
	return count - count%max(min(pool.Total()/removalBatchDivisor, limit), 1)
}
