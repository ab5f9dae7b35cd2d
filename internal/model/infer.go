package model

import (
	"math"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

const (
	cpuPercent = snapshot.CPUScale / 100
	// minStaticTarget is the lowest inferred target of a service whose size does not follow its
	// demand. Without it a nearly idle service would scale up at a few percent of utilization.
	minStaticTarget = 30 * cpuPercent
	// inferenceTolerancePercent is the default of autoscaler.tolerance.
	inferenceTolerancePercent = 10
)

// inferDefaults returns the autoscaler settings under which a replay stays closest to the recorded
// host counts. The peak utilization is a target that never scales; a lower quantile replaces it
// only if it explains the recorded scaling better.
func (s *summarizer) inferDefaults(r *recording) spec.Inferred {
	inferred := spec.Inferred{MinHosts: math.MaxInt, Replicas: int(r.latestHostCount)}
	meanCPUs := make([]int64, 0, len(s.demands))
	target := int64(minStaticTarget)
	for index, count := range s.memberCounts {
		if count > 0 {
			inferred.MinHosts, inferred.MaxHosts = min(inferred.MinHosts, count), max(inferred.MaxHosts, 2*count)
			meanCPUs = append(meanCPUs, min(s.demands[index]/int64(count), snapshot.CPUScale))
		}
	}
	target = max(target, slices.Max(meanCPUs))
	if 2*inferred.MinHosts != inferred.MaxHosts {
		slices.Sort(meanCPUs)
		lowestError := s.measureScalingError(r, inferred, target)
		for decile := 9; decile > 0; decile-- {
			candidate := max(meanCPUs[len(meanCPUs)*decile/10], cpuPercent)
			if scalingError := s.measureScalingError(r, inferred, candidate); scalingError < lowestError {
				target, lowestError = candidate, scalingError
			}
		}
	}
	inferred.TargetCPU = spec.Ratio(target) * spec.One / snapshot.CPUScale
	return inferred
}

// measureScalingError sums, over the samples, the distance between the recorded host count and
// that of an autoscaler without delays.
func (s *summarizer) measureScalingError(r *recording, limits spec.Inferred, target int64) int64 {
	hostCount, total := int64(r.initialHostCount), int64(0)
	for index, recorded := range s.memberCounts {
		demand, targetDemand := s.demands[index], hostCount*target
		if 100*max(demand-targetDemand, targetDemand-demand) > inferenceTolerancePercent*targetDemand {
			hostCount = clamp((demand+target-1)/target, int64(limits.MinHosts), int64(limits.MaxHosts))
		}
		total += max(hostCount-int64(recorded), int64(recorded)-hostCount)
	}
	return total
}

func clamp[T ~int | ~int32 | ~int64](value, lowest, highest T) T {
	return max(min(value, highest), lowest)
}
