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

// ListUnrecordedCosts returns the periods for which the product of the later pushes' MeasuredCPUCost is above 1, the latest first.
func (f *Fleet) ListUnrecordedCosts(service string) (costs []UnrecordedCost) {
	const maxFactor = 100 * spec.One
	factorsBySample := map[int][]spec.Ratio{0: nil}
	for _, push := range f.pushIndex.listPushes(service) {
		if sample := f.findSampleFrom(push.AppliedUnixMilli); push.MeasuredCPUCost > 0 {
			factorsBySample[sample] = append(factorsBySample[sample], min(push.MeasuredCPUCost, maxFactor))
		}
	}
	samples, product := slices.Sorted(maps.Keys(factorsBySample)), spec.One
	for index := len(samples) - 1; index > 0; index-- {
		for _, factor := range factorsBySample[samples[index]] {
			product = min(product*factor/spec.One, maxFactor)
		}
		if product > spec.One {
			costs = append(costs, UnrecordedCost{spec.Duration(samples[index-1]) * f.Interval, spec.Duration(samples[index]) * f.Interval, product})
		}
	}
	return costs
}
