package autoscaler

import "github.com/kobaltline/twin/controller"

// recommender maps a utilization to a host count, for fixed settings and hosts.
type recommender struct {
	settings       *controller.AutoscalerSettings
	hosts          *controller.AutoscalerObservation
	targetTracking bool
	// resolution is GetResolution of the target.
	resolution controller.Millionths
}

func newRecommender(settings *controller.AutoscalerSettings, hosts *controller.AutoscalerObservation) recommender {
	return recommender{settings, hosts, settings.Algorithm == controller.AlgorithmTargetTracking, GetResolution(settings.TargetCPU)}
}

// recommendHosts returns the host count for a utilization in units of GetResolution,
// before the scale-down window and the growth limit apply.
func (r *recommender) recommendHosts(utilization int) int {
	switch {
	case r.hosts.Ready == 0 || r.compareWithTarget(utilization) == 0:
		return r.clampHosts(r.hosts.Total())
	case r.targetTracking:
		return r.clampHosts(r.recommendTargetTracking(utilization))
	default:
		return r.clampHosts(r.recommendHPA(utilization))
	}
}

// recommendHPA assumes for each host without a sample the value that opposes
// the change, and holds if that removes or reverses the need for it.
func (r *recommender) recommendHPA(utilization int) int {
	current := r.hosts.Total()
	if r.compareWithTarget(utilization) > 0 {
		adjusted := utilization * r.hosts.Ready / current
		if r.compareWithTarget(adjusted) <= 0 {
			return current
		}
		return max(current, r.countRequiredHosts(adjusted, current))
	}
	counted := r.hosts.Ready + r.hosts.Missing
	adjusted := (utilization*r.hosts.Ready + int(max(controller.One, r.settings.TargetCPU)/r.resolution)*r.hosts.Missing) / counted
	if r.compareWithTarget(adjusted) >= 0 {
		return current
	}
	return min(current, r.countRequiredHosts(adjusted, counted))
}

// recommendTargetTracking multiplies the ready hosts' utilization by every
// provisioned host, so unready hosts cause a scale-up. Pending hosts count
// toward the result but are not multiplied, so a request does not compound
// while it is being provisioned.
func (r *recommender) recommendTargetTracking(utilization int) int {
	current := r.hosts.Total()
	required := r.countRequiredHosts(utilization, current-r.hosts.Pending)
	if r.compareWithTarget(utilization) > 0 {
		return max(current, required)
	}
	return min(current, required)
}

// compareWithTarget returns -1, 0 or 1 as utilization is below, within or
// above the tolerance around the target.
func (r *recommender) compareWithTarget(utilization int) int {
	difference := (int64(utilization)*r.resolution - r.settings.TargetCPU) * controller.One
	tolerated := r.settings.Tolerance * r.settings.TargetCPU
	switch {
	case difference > tolerated:
		return 1
	case difference < -tolerated:
		return -1
	default:
		return 0
	}
}

// countRequiredHosts returns ceil(utilization / target * hostCount).
func (r *recommender) countRequiredHosts(utilization, hostCount int) int {
	load := int64(utilization) * r.resolution * int64(hostCount)
	return int((load + r.settings.TargetCPU - 1) / r.settings.TargetCPU)
}

// clampHosts applies the host limits. MinHosts takes precedence over MaxHosts.
func (r *recommender) clampHosts(hostCount int) int {
	return max(min(hostCount, r.settings.MaxHosts), r.settings.MinHosts)
}
