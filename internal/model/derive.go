package model

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// Derive returns what Prepare would for the snapshot with the same recording and config whose
// pending changes are pendingChanges. It shares the recording's data with the receiver.
func (p *Prepared) Derive(pendingChanges []spec.Change) (derived *Prepared, err error) {
	derived = new(*p)
	if derived.Snapshot, err = p.Snapshot.Derive(pendingChanges); err != nil {
		return nil, err
	}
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
