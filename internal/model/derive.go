package model

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// Derive prepares another snapshot of the same recording. The result shares the receiver's memory.
func (p *Prepared) Derive(source *snapshot.Snapshot) (derived *Prepared, err error) {
	derived = new(*p)
	derived.Snapshot = source
	fleet := &derived.Snapshot.Fleet
	derived.services = slices.Clone(p.services)
	for index := range derived.services {
		service := &derived.services[index]
		if service.configSource, err = newConfigSource(fleet, service.name, service.inferred); err != nil {
			return nil, err
		}
	}
	derived.platform, err = newConfigSource(fleet, "", spec.Inferred{})
	return derived, err
}
