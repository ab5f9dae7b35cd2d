package scenario

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
)

// sampleServices reduces a selection to the fault's MaxServices, if it has that limit. Among changed
// services, the effect groups share the sample equally, so a small group is included whole.
// Within a group, the sample is evenly spaced by host count. getGroups may be nil.
func (r *Resolver) sampleServices(services []int, fault *spec.Fault, getGroups func() model.EffectGroups) []int {
	if fault.MaxServices == 0 || services != nil && len(services) <= fault.MaxServices {
		return services
	}
	ranked := slices.DeleteFunc(slices.Clone(r.getRankedServices(spec.RankByHosts)), func(service int) bool { return !isSelected(services, service) })
	groups := [][]int{ranked}
	if fault.Services.Group == spec.GroupChanged && getGroups != nil {
		groups = splitServices(ranked, getGroups())
	}
	sample := []int{}
	for index, group := range groups {
		remainingGroupCount := len(groups) - index
		count := min(len(group), (fault.MaxServices-len(sample)+remainingGroupCount-1)/remainingGroupCount)
		for stratum := range count {
			sample = append(sample, group[(2*stratum+1)*len(group)/(2*count)])
		}
	}
	slices.Sort(sample)
	return sample
}

// splitServices returns the services of each group, the smallest group first.
func splitServices(services []int, effects model.EffectGroups) [][]int {
	groups := make([][]int, len(effects.Sizes))
	for _, service := range services {
		group := effects.GroupByService[service]
		groups[group] = append(groups[group], service)
	}
	slices.SortStableFunc(groups, func(a, b []int) int { return len(a) - len(b) })
	return groups
}
