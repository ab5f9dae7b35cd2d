package model

import "github.com/kobaltline/twin/internal/fleet/spec"

// ResolveEdit returns a service's config with the pending changes, before and after edit.
func (p *Prepared) ResolveEdit(service int, edit spec.Edit) (before, after *spec.Config, err error) {
	source := &p.services[service].configSource
	edited, err := source.resolveConfig(edit)
	if err != nil {
		return nil, nil, err
	}
	return &source.basePlan.epochs[0].configs[versionOld].Config, &edited.Config, nil
}

// EffectGroups partitions the services by what a change does to their configs. A value that most
// services already have can be a large change for one that overrides it.
type EffectGroups struct {
	// GroupByService holds indexes into Sizes. In group 0, no value changes by as much as a tenth.
	GroupByService, Sizes []int
}

// GroupByEffect groups the services by spec.ClassifyEffect. A service whose config does not resolve
// is in group 0; a run reports that error.
func (p *Prepared) GroupByEffect(change *spec.Change) EffectGroups {
	groups := EffectGroups{GroupByService: make([]int, len(p.services)), Sizes: []int{0}}
	groupByClass := map[string]int{"": 0}
	for service := range p.services {
		var class string
		if change.TargetsService(p.services[service].name) {
			if before, after, err := p.ResolveEdit(service, change.GetEdit(p.services[service].name, "")); err == nil {
				class = spec.ClassifyEffect(before, after)
			}
		}
		group, found := groupByClass[class]
		if !found {
			group = len(groups.Sizes)
			groupByClass[class], groups.Sizes = group, append(groups.Sizes, 0)
		}
		groups.GroupByService[service] = group
		groups.Sizes[group]++
	}
	return groups
}
