// Package autoscaler is the stock autoscaler: the Kubernetes horizontal pod
// autoscaler's algorithm, and target tracking.
package autoscaler

import (
	"fmt"
	"math"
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
	recommender := newRecommender(settings, &input.Observation)
	if !recommender.targetTracking && settings.Algorithm != controller.AlgorithmHPA {
		return fmt.Errorf("unknown algorithm %q", settings.Algorithm)
	}

	utilization := int(input.Observation.CPU / recommender.resolution)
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
	lowest := r.findUtilizationAbove(recommended-1, 0, utilization)
	end := r.findUtilizationAbove(recommended, utilization+1, max(int(controller.One/r.resolution), utilization)+1)
	return int64(lowest) * r.resolution, int64(end) * r.resolution
}

// findUtilizationAbove returns the lowest utilization from start to before end whose recommendation exceeds hostCount, or end.
func (r *recommender) findUtilizationAbove(hostCount, start, end int) int {
	guess := min(max(r.guessUtilizationAbove(hostCount), start), end)
	switch {
	case guess > start && r.recommendHosts(guess-1) > hostCount:
		end = guess - 1
	case guess < end && r.recommendHosts(guess) <= hostCount:
		start = guess + 1
	default:
		return guess
	}
	return start + sort.Search(end-start, func(offset int) bool { return r.recommendHosts(start+offset) > hostCount })
}

// guessUtilizationAbove is usually the result of findUtilizationAbove if all hosts are ready. It affects only speed.
func (r *recommender) guessUtilizationAbove(hostCount int) int {
	target, total := r.settings.TargetCPU, r.hosts.Total()
	switch {
	case hostCount < r.settings.MinHosts:
		return 0
	case hostCount >= r.settings.MaxHosts || total == 0:
		return math.MaxInt
	}
	required, tolerated := target*int64(hostCount)/int64(total), target*r.settings.Tolerance/controller.One
	if hostCount >= total {
		return int(max(required, target+tolerated)/r.resolution) + 1
	}
	return int(min(required, target-tolerated-1)/r.resolution) + 1
}
