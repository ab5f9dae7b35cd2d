package scenario

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// sampleServices reduces a selection to the fault's MaxServices, if it has that limit. Among changed services,
// those whose settings change most come first, so a service that is barely affected never displaces one. Among
// equals, the sample is evenly spaced by host count. effects may be nil.
func (r *Resolver) sampleServices(services []int, fault *spec.Fault, effects *Effects) []int {
	if fault.MaxServices == 0 || services != nil && len(services) <= fault.MaxServices {
		return services
	}
	getSize := func(service int) int {
		if fault.Services.Group == spec.GroupChanged && effects != nil {
			if effect := effects.Find(service); effect != nil {
				return effect.size
			}
		}
		return 0
	}
	ranked := slices.DeleteFunc(slices.Clone(r.getRankedServices(spec.RankByHosts)), func(service int) bool { return !isSelected(services, service) })
	slices.SortStableFunc(ranked, func(a, b int) int { return cmp.Compare(getSize(b), getSize(a)) })
	sample := []int{}
	for len(ranked) > 0 && len(sample) < fault.MaxServices {
		equalCount := 1
		for equalCount < len(ranked) && getSize(ranked[equalCount]) == getSize(ranked[0]) {
			equalCount++
		}
		count := min(equalCount, fault.MaxServices-len(sample))
		for stratum := range count {
			sample = append(sample, ranked[(2*stratum+1)*equalCount/(2*count)])
		}
		ranked = ranked[equalCount:]
	}
	slices.Sort(sample)
	return sample
}
