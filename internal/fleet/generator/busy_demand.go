package generator

import (
	"math"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

const (
	// peakDemand is above the autoscaler's target but, with the service's drift, within its tolerance.
	peakDemand          = 1.06
	autoscalerTolerance = 0.1

	// An elastic service adds its groups one by one, and removes them one window length later. Each
	// host is therefore a member for exactly one run of samples in every window.
	scalingStepMillis    = 50 * minuteMillis
	maxScalingGroupCount = 3

	// The overload recurs, so that every window has at least two consecutive hours of it.
	overloadPeriodMillis   = 6 * hourMillis
	overloadDurationMillis = 4*hourMillis + 2*overloadRampMillis
	overloadRampMillis     = 10 * minuteMillis
	overloadUtilization    = 0.96
)

// busyDemand describes the demand of an ordinary service in a busy or incident fleet.
type busyDemand struct {
	amplitude    float64 // from peak to trough, relative to the peak
	periodMillis int64
	phaseMillis  int64
	isOverloaded bool // an autoscaled service is then held at autoscaler.max_hosts
}

// planBusyDemand returns the demand at each sample, in hosts at source.utilization, and sets the
// membership that the service's autoscaler settings give for that demand.
func planBusyDemand(source *serviceTraits, service *snapshot.Service, window snapshot.Window) []float64 {
	if source.isElastic {
		return planScaling(source, service, window)
	}
	demands := make([]float64, window.SampleCount)
	for sample := range demands {
		unixMilli := window.SampleTime(sample).UnixMilli()
		cycle := float64((unixMilli+source.busy.phaseMillis)%source.busy.periodMillis) / float64(source.busy.periodMillis)
		demand := peakDemand * (1 - source.busy.amplitude*(1+math.Cos(2*math.Pi*cycle))/2)
		if source.busy.isOverloaded {
			sinceOnset := unixMilli % overloadPeriodMillis
			progress := computeRamp(min(sinceOnset, overloadDurationMillis-sinceOnset), overloadRampMillis)
			demand += progress * (overloadUtilization/source.utilization - demand)
		}
		demands[sample] = demand * float64(source.hostCount)
	}
	return demands
}

// computeRamp rises linearly from 0 to 1 as elapsedMillis goes from 0 to durationMillis.
func computeRamp(elapsedMillis, durationMillis int64) float64 {
	return min(1, max(0, float64(elapsedMillis)/float64(durationMillis)))
}

// getScalingGroups returns the number and size of the groups that an elastic service adds and removes.
// A group is the step that an autoscaler takes when utilization leaves its tolerance.
func getScalingGroups(hostCount int) (groupCount, groupSize int) {
	return min(maxScalingGroupCount, hostCount/minBusyElasticHostCount), (hostCount + 11) / 12
}

// planScaling moves the demand, before each scaling step, to the level at which the autoscaler takes that step.
func planScaling(source *serviceTraits, service *snapshot.Service, window snapshot.Window) []float64 {
	groupCount, groupSize := getScalingGroups(source.hostCount)
	minHostCount := source.hostCount - groupCount*groupSize
	halfPeriodMillis := int64(window.Duration())
	presenceMillis := halfPeriodMillis + int64(window.Interval)
	stepMillis, stepDemands := make([]int64, 2*groupCount), make([]float64, 2*groupCount)
	for group := range groupCount {
		stepMillis[group] = int64(group+1) * scalingStepMillis
		stepDemands[group] = (1 + autoscalerTolerance) * float64(minHostCount+group*groupSize)
		hostCount := float64(source.hostCount - group*groupSize)
		stepMillis[groupCount+group] = stepMillis[group] + presenceMillis
		stepDemands[groupCount+group] = min((1-autoscalerTolerance)*hostCount, hostCount-float64(groupSize))
	}
	// The last step in each direction overshoots, so that the service's drift cannot prevent it.
	stepDemands[groupCount-1] *= 1 + serviceDrift
	stepDemands[2*groupCount-1] *= 1 - serviceDrift
	for index := minHostCount; index < source.hostCount; index++ {
		service.Slots[index].FirstSample, service.Slots[index].LastSample = window.SampleCount, 0
	}
	demands := make([]float64, window.SampleCount)
	for sample := range demands {
		offsetMillis := (window.SampleTime(sample).UnixMilli() + source.busy.phaseMillis) % (2 * halfPeriodMillis)
		demands[sample] = stepDemands[len(stepDemands)-1]
		for step, demand := range stepDemands {
			progress := computeRamp(offsetMillis-stepMillis[step]+scalingStepMillis, scalingStepMillis)
			demands[sample] += progress * (demand - demands[sample])
		}
		for index := minHostCount; index < source.hostCount; index++ {
			sinceJoin := offsetMillis - stepMillis[(index-minHostCount)/groupSize]
			if slot := &service.Slots[index]; sinceJoin >= 0 && sinceJoin < presenceMillis {
				slot.FirstSample, slot.LastSample = min(slot.FirstSample, sample), sample
			}
		}
	}
	return demands
}
