package model

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
)

// TargetGroup is a set of hosts of one service that have one config, and get one edit from a change.
type TargetGroup struct {
	Edit          spec.Edit
	Before, After *spec.Config
	// InitialSlots lists the group's hosts at the start of a run.
	InitialSlots []int
	// IsRecorded is false if only a host that a run adds can be in the group.
	IsRecorded bool
}

// ListTargetGroups returns the hosts of a service that get a change, with the configs that its runs give them.
func (p *Prepared) ListTargetGroups(service int, change *spec.Change) (groups []TargetGroup, err error) {
	base := p.baseParameters[service]
	changed := parameters{reference: base.reference}
	changed.assignVariants(&p.Snapshot.Fleet, change)
	isUniform := changed.slotVariants == nil
	resolveEdits := func(edits []spec.Edit) *spec.Config {
		config, resolveError := p.Snapshot.Config.ResolveFrom(base.configBase, base.name, base.inferred, edits...)
		if resolveError != nil {
			err = resolveError
		}
		return &config
	}
	for index, current := range changed.variants {
		if !current.isTarget || index == 0 && !isUniform {
			continue
		}
		group := TargetGroup{
			Edit: current.changeEdit, Before: &base.configs[0].Config, After: resolveEdits(append(slices.Clip(current.edits), current.changeEdit)),
		}
		if !isUniform {
			group.Before = resolveEdits(current.edits)
		}
		for slot := range base.slots {
			isMember := isUniform || changed.slotVariants[slot] == index
			group.IsRecorded = group.IsRecorded || isMember
			if isMember && base.slots[slot].isInitial {
				group.InitialSlots = append(group.InitialSlots, slot)
			}
		}
		groups = append(groups, group)
	}
	return groups, err
}
