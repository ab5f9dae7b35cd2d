package snapshot

import (
	"maps"
	"slices"

	"github.com/kobaltline/twin/api/spec"
)

// UnrecordedCost is a factor by which a service's CPU per request exceeds the recorded one, between two offsets into the recording.
type UnrecordedCost struct {
	Start, End spec.Duration
	Factor     spec.Ratio
}

const maxCostFactor = 100 * spec.One

// ListUnrecordedCosts is AccumulateCosts for the MeasuredCPUCost of a service's pushes.
func (f *Fleet) ListUnrecordedCosts(service string) []UnrecordedCost {
	factorsBySample := map[int][]spec.Ratio{}
	for _, push := range f.pushIndex.listPushes(service) {
		if sample := f.findSampleFrom(push.AppliedUnixMilli); push.MeasuredCPUCost > 0 {
			factorsBySample[sample] = append(factorsBySample[sample], push.MeasuredCPUCost)
		}
	}
	return f.AccumulateCosts(factorsBySample)
}

// ListUnmeasuredSamples returns the sorted first samples of a service's pushes with IsUnmeasured, and those at which its other pushes begin or end.
func (f *Fleet) ListUnmeasuredSamples(service string) (unmeasured, others []int) {
	for _, push := range f.recordedIndex.listPushes(service) {
		if sample := f.findSampleFrom(push.AppliedUnixMilli); push.IsUnmeasured {
			unmeasured = append(unmeasured, sample)
		} else {
			others = append(others, sample, f.findSampleFrom(push.RemovedUnixMilli))
		}
	}
	slices.Sort(unmeasured)
	slices.Sort(others)
	return unmeasured, others
}

// AccumulateCosts returns the periods for which the product of the later samples' factors is above 1, the latest first. It modifies factorsBySample.
func (f *Fleet) AccumulateCosts(factorsBySample map[int][]spec.Ratio) (costs []UnrecordedCost) {
	factorsBySample[0] = nil
	samples, product := slices.Sorted(maps.Keys(factorsBySample)), spec.One
	for index := len(samples) - 1; index > 0; index-- {
		for _, factor := range factorsBySample[samples[index]] {
			product = min(product*min(factor, maxCostFactor)/spec.One, maxCostFactor)
		}
		if product > spec.One {
			costs = append(costs, UnrecordedCost{spec.Duration(samples[index-1]) * f.Interval, spec.Duration(samples[index]) * f.Interval, product})
		}
	}
	return costs
}
