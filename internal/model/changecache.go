package model

import (
	"encoding/json"
	"sync"
	"sync/atomic"

	"github.com/kobaltline/twin/api/spec"
)

// resolvedChange holds the parameters that a change gives each service without faults, or nil until a run needs them.
// Resolving a fleet-wide change would otherwise take a tenth of each of its runs.
type resolvedChange struct {
	services []atomic.Pointer[parameters]
	// wirings maps a shardID to its *wiring, if the change alters retry policies.
	wirings sync.Map
}

type changeKey struct {
	encoded          string
	isStaged, isHeld bool
}

// getResolvedChange returns the resolvedChange that the runs of a change share.
func (p *Prepared) getResolvedChange(change *spec.Change, isStaged bool) (*resolvedChange, error) {
	encoded, err := json.Marshal(change)
	if err != nil {
		return nil, err
	}
	return p.changes.getOrAdd(changeKey{string(encoded), isStaged, change != nil && change.IsHeld}, func() *resolvedChange {
		return &resolvedChange{services: make([]atomic.Pointer[parameters], len(p.baseParameters))}
	}), nil
}

// resolveChange returns the parameters of a service with the run's change and without its faults.
func (p *plan) resolveChange(service int, change *spec.Change, isStaged bool) (resolved *parameters, err error) {
	resolved = p.change.services[service].Load()
	if resolved == nil {
		resolved, err = newParameters(p.fleet, p.baseParameters[service].reference, change, isStaged, nil)
		p.change.services[service].Store(resolved)
	}
	return resolved, err
}
