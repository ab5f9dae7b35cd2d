package accuracy

import (
	"math/rand/v2"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// An outlier is a service of three or four hosts whose config differs from that of every other one,
// so that a fleet-wide change can harm it alone.
const (
	minOutlierHostCount, maxOutlierHostCount = 3, 4
	// outlierPeakUtilization is what a cpu_cost of 1 makes of the cheap outlier's highest utilization.
	outlierPeakUtilization = 0.92
	// slowStartupTime is twice the longest repair.startup_grace that the generator gives a service.
	slowStartupTime = 12 * spec.Minute
)

// addOutliers makes one service slow to start, and another cheap and not autoscaled.
func addOutliers(fleet *snapshot.Fleet, seed uint64) {
	var candidates []*snapshot.Service
	for _, index := range rand.New(rand.NewPCG(seed, 1)).Perm(len(fleet.Services)) {
		service := &fleet.Services[index]
		if count := len(service.Slots); count >= minOutlierHostCount && count <= maxOutlierHostCount {
			candidates = append(candidates, service)
		}
	}
	if len(candidates) < 2 {
		return
	}
	slow, cheap := candidates[0], candidates[1]
	fleet.Config.Services[slow.Name] = setKeys("startup_time", slowStartupTime, "repair.startup_grace", 2*slowStartupTime).Set
	cost := findPeakUtilization(cheap, fleet.SampleCount) / outlierPeakUtilization
	fleet.Config.Services[cheap.Name] = setKeys("cpu_cost", cost, "autoscaler.enabled", false).Set
}

func findPeakUtilization(service *snapshot.Service, sampleCount int) float64 {
	sums := make([]int, sampleCount)
	for sample := range sums {
		for _, cpu := range service.CPURow(sample) {
			sums[sample] += int(cpu)
		}
	}
	return float64(slices.Max(sums)) / float64(len(service.Slots)) / snapshot.CPUScale
}
