package main

import (
	"slices"
	"sync"

	"github.com/kobaltline/twin/controller"
	stock "github.com/kobaltline/twin/internal/model/controllers/autoscaler"
)

// maxCachedKeys limits a recommendationCache to about 30 MiB.
const maxCachedKeys = 1 << 17

// recommendationCache memoizes recommendHosts, which takes about 0.3 µs per pod. The recommendation never falls
// as the CPU rises, so two CPU values with the same recommendation determine it for all values between them.
type recommendationCache struct {
	mutex  sync.Mutex
	source *podSource
	ranges map[recommendationKey][]cpuRange
}

// recommendationKey holds everything that recommendHosts reads, apart from the CPU.
type recommendationKey struct {
	readyCount, missingCount, pendingCount int32
	target, tolerance                      controller.Millionths
}

// cpuRange holds the lowest and the highest CPU at which Kubernetes has recommended hostCount.
type cpuRange struct {
	lowest, highest controller.Millionths
	hostCount       int
}

var recommendations = recommendationCache{source: newPodSource()}

// getHostCount returns the result of recommendHosts, within the host limits.
func (c *recommendationCache) getHostCount(input *controller.AutoscalerInput) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	input = scaleToWholePercent(input)
	if hostCount, isFound := findHostCountWithOnePod(c.source, input); isFound {
		return hostCount
	}
	return clampHosts(&input.Settings, c.getRecommendation(input))
}

// scaleToWholePercent multiplies the target and the CPU by one factor, so that the target is a whole percent of at
// least 10. twin's are fractions of a host's capacity, and Kubernetes' are percents of the request.
func scaleToWholePercent(input *controller.AutoscalerInput) *controller.AutoscalerInput {
	const percent = controller.One / 100
	target, scaled := max(input.Settings.TargetCPU, 1), *input
	wholeTarget := target
	// A larger factor keeps Kubernetes from truncating the CPU a second time, but would lower the weight of missing hosts.
	for wholeTarget < 10*percent || input.Observation.Missing == 0 && (wholeTarget < 30*percent || wholeTarget%percent != 0 && wholeTarget < 300*percent) {
		wholeTarget *= 10
	}
	// This is the resolution that fleet.yaml declares.
	step := stock.GetResolution(target)
	if input.Observation.Ready < input.Observation.Total() {
		step = max(step/10, 1)
	}
	wholeTarget = (wholeTarget + percent/2) / percent * percent
	scaled.Settings.TargetCPU, scaled.Observation.CPU = wholeTarget, input.Observation.CPU/step*step*wholeTarget/target
	return &scaled
}

func (c *recommendationCache) getRecommendation(input *controller.AutoscalerInput) int {
	hosts, cpu := &input.Observation, input.Observation.CPU
	key := recommendationKey{
		int32(hosts.Ready), int32(hosts.Missing), int32(hosts.Unready + hosts.Pending), input.Settings.TargetCPU, input.Settings.Tolerance,
	}
	ranges := c.ranges[key]
	for _, known := range ranges {
		if known.lowest <= cpu && cpu <= known.highest {
			return known.hostCount
		}
	}
	c.source.setObservation(hosts)
	hostCount := recommendHosts(c.source, &input.Settings, hosts.Total())
	if index := slices.IndexFunc(ranges, func(known cpuRange) bool { return known.hostCount == hostCount }); index >= 0 {
		known := &ranges[index]
		known.lowest, known.highest = min(known.lowest, cpu), max(known.highest, cpu)
		return hostCount
	}
	if c.ranges == nil || len(c.ranges) == maxCachedKeys {
		c.ranges = map[recommendationKey][]cpuRange{}
	}
	c.ranges[key] = append(ranges, cpuRange{cpu, cpu, hostCount})
	return hostCount
}
