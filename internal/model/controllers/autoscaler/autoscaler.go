// Package autoscaler is the stock autoscaler: the Kubernetes horizontal pod
// autoscaler's algorithm, and target tracking.
package autoscaler

import (
	"fmt"
	"sort"

	"github.com/kobaltline/twin/controller"
)

// percent is one percentage point of utilization.
const percent = controller.One / 100

// GetResolution returns the unit to which utilization is truncated: a percent, or less for a target below 30%.
// Kubernetes truncates to a percent of the request, which may be a small part of a host's capacity.
func GetResolution(target controller.Millionths) controller.Millionths {
	const minTargetUnits = 30
	resolution := percent
	for resolution > 1 && target < minTargetUnits*resolution {
		resolution /= 10
	}
	return resolution
}

// Controller is the stock autoscaler.
type Controller struct{}

// Decide scales the service to the highest recommendation in the scale-down
// window. It does not poll: it asks to be woken when the recommendation would
// change, or when a higher one leaves the window.
func (Controller) Decide(input *controller.AutoscalerInput, decision *controller.Decision) error {
	settings := &input.Settings
	if !settings.Enabled {
		return nil
	}
	if settings.TargetCPU <= 0 {
		return fmt.Errorf("target_cpu is %d millionths: expected a positive value", settings.TargetCPU)
	}
	recommender := recommender{settings: settings, hosts: &input.Observation}
	switch settings.Algorithm {
	case controller.AlgorithmHPA:
	case controller.AlgorithmTargetTracking:
		recommender.targetTracking = true
	default:
		return fmt.Errorf("unknown algorithm %q", settings.Algorithm)
	}

	utilization := int(input.Observation.CPU / GetResolution(settings.TargetCPU))
	recommended := recommender.recommendHosts(utilization)
	current := input.Observation.Total()
	highest, err := advanceWindow(input, recommended, decision)
	if err != nil {
		return err
	}
	desired := max(recommended, min(highest, current))
	if !recommender.targetTracking {
		desired = min(highest, max(2*current, 4))
	}
	desired = recommender.clampHosts(desired)

	switch {
	case desired > current:
		decision.Actions = append(decision.Actions, controller.Action{Kind: controller.ScaleUp, Count: desired - current})
	case desired < current:
		decision.Actions = append(decision.Actions, controller.Action{Kind: controller.ScaleDown, Count: current - desired})
	case highest == current && recommended == current:
		decision.State = decision.State[:0]
	}
	if desired != current {
		// The platform may drop the request without changing any host count.
		decision.Wake.At = input.Now + 1
	}
	decision.Wake.OnChange = true
	decision.Wake.Below, decision.Wake.AtLeast = recommender.findStableRange(utilization, recommended)
	return nil
}

// findStableRange returns the wake thresholds around utilization between which
// the recommendation stays the same. It relies on recommendHosts being monotonic.
func (r *recommender) findStableRange(utilization, recommended int) (below, atLeast controller.Millionths) {
	resolution := GetResolution(r.settings.TargetCPU)
	lowest := sort.Search(utilization, func(candidate int) bool {
		return r.recommendHosts(candidate) >= recommended
	})
	stableSteps := sort.Search(max(int(controller.One/resolution)-utilization, 0), func(offset int) bool {
		return r.recommendHosts(utilization+1+offset) > recommended
	})
	return int64(lowest) * resolution, int64(utilization+1+stableSteps) * resolution
}
