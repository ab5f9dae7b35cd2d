package scenario

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/api/spec"
)

// sampleServices reduces a selection to the fault's MaxServices, if it has that limit. Among changed services,
// those that the change exposes to the fault come first, and then those whose settings change most. Among
// equals, the sample is evenly spaced by host count. effects may be nil.
func (r *Resolver) sampleServices(services []int, fault *spec.Fault, effects *Effects) []int {
	if fault.MaxServices == 0 || services != nil && len(services) <= fault.MaxServices {
		return services
	}
	computeSize := func(service int) int {
		if fault.Services.Group == spec.GroupChanged && effects != nil {
			if effect := effects.Find(service); effect != nil {
				const exposedSize = 11 // above any Effect.size
				if slices.ContainsFunc(effects.ListGroups(service), func(group Effect) bool { return group.isExposedTo(fault.Kind) }) {
					return exposedSize + effect.size
				}
				return effect.size
			}
		}
		return 0
	}
	ranked := slices.DeleteFunc(slices.Clone(r.getRanking(spec.RankByHosts).services), func(service int) bool { return !isSelected(services, service) })
	sizes := make([]int, len(r.fleet.Services))
	for _, service := range ranked {
		sizes[service] = computeSize(service)
	}
	slices.SortStableFunc(ranked, func(a, b int) int { return cmp.Compare(sizes[b], sizes[a]) })
	sample := []int{}
	for len(ranked) > 0 && len(sample) < fault.MaxServices {
		equalCount := 1
		for equalCount < len(ranked) && sizes[ranked[equalCount]] == sizes[ranked[0]] {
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

// isExposedTo reports whether the effect weakens what a service needs in order to withstand a kind of fault.
func (e *Effect) isExposedTo(kind spec.FaultKind) bool {
	before, after := e.Before, e.After
	if kind == spec.FaultLoadRamp || kind == spec.FaultTrafficSurge || kind == spec.FaultHostLoss {
		return e.NeedsFault(spec.FaultLoadRamp) || after.CPUCost > before.CPUCost || after.Concurrency < before.Concurrency ||
			after.ResolveQueueLimit() > before.ResolveQueueLimit()
	}
	return e.NeedsFault(spec.FaultHang) ||
		kind != spec.FaultHang && (after.StartupTime > before.StartupTime || before.RestartOnExit && !after.RestartOnExit)
}

// NeedsFault reports whether the effect removes a protection that only this kind of fault tests in full.
func (e *Effect) NeedsFault(kind spec.FaultKind) bool {
	if kind == spec.FaultHang {
		before, after := &e.Before.Repair, &e.After.Repair
		return before.Enabled && (!after.Enabled || after.FailureThreshold > before.FailureThreshold || after.ProbePeriod > before.ProbePeriod ||
			after.MaxUnhealthy < before.MaxUnhealthy || before.StartupTimeout == 0 && after.StartupTimeout > 0)
	}
	before, after := &e.Before.Autoscaler, &e.After.Autoscaler
	return kind == spec.FaultLoadRamp && (e.After.Replicas < e.Before.Replicas ||
		before.Enabled && (!after.Enabled && before.MinHosts < before.MaxHosts || after.MaxHosts < before.MaxHosts))
}
