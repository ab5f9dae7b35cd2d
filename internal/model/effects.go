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
