package model

import (
	"encoding/json"
	"maps"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/kobaltline/twin/api/spec"
)

// resolvedChange holds the parameters that a change gives each service without faults, or nil until a run needs them.
// Resolving a fleet-wide change would otherwise take a tenth of each of its runs.
type resolvedChange struct {
	services []atomic.Pointer[parameters]
	// wirings maps a shardID to its *wiring, if the change alters retry policies.
	wirings sync.Map
}

// changeCache shares a resolvedChange between the runs of a change. It keeps none in memory that no run uses.
type changeCache struct {
	mutex   sync.Mutex
	changes map[changeKey]weak.Pointer[resolvedChange]
}

type changeKey struct {
	encoded          string
	isStaged, isHeld bool
}

func newChangeCache() *changeCache {
	return &changeCache{changes: map[changeKey]weak.Pointer[resolvedChange]{}}
}

func (c *changeCache) getOrAdd(change *spec.Change, isStaged bool, serviceCount int) (*resolvedChange, error) {
	encoded, err := json.Marshal(change)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := changeKey{string(encoded), isStaged, change != nil && change.IsHeld}
	resolved := c.changes[key].Value()
	if resolved == nil {
		maps.DeleteFunc(c.changes, func(_ changeKey, other weak.Pointer[resolvedChange]) bool { return other.Value() == nil })
		resolved = &resolvedChange{services: make([]atomic.Pointer[parameters], serviceCount)}
		c.changes[key] = weak.Make(resolved)
	}
	return resolved, nil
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
