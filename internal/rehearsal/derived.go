package rehearsal

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
)

// Derive returns the fleet of the snapshot whose pending changes are pendingChanges. It shares
// the receiver's memory, and its control runs are differences from the receiver's stored ones.
func (f *Fleet) Derive(pendingChanges []spec.Change) (*Fleet, error) {
	prepared, err := f.Prepared.Derive(pendingChanges)
	if err != nil {
		return nil, err
	}
	return &Fleet{Snapshot: prepared.Snapshot, Prepared: prepared, resolver: f.resolver, parent: f}, nil
}

// findParentControl returns the same control run of the fleet's parent, or nil unless that is
// stored. A fleet-wide pending change reaches every LP, so it leaves nothing to reuse.
func (e *executor) findParentControl(run model.RunSpec) *storedRun {
	isFleetWide := func(change spec.Change) bool { return change.Services.IsAll() }
	if e.fleet.parent == nil || e.options.Cache == nil || slices.ContainsFunc(e.fleet.Snapshot.PendingChanges, isFleetWide) {
		return nil
	}
	return e.options.Cache.findRun(computeRunKey(RunRequest{SnapshotID: e.fleet.parent.Snapshot.ID, RunSpec: run}, storedLog))
}

func (c *ControlCache) findRun(key runKey) *storedRun {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	run, _ := c.runs.Get(key)
	c.touchBase(run)
	return run
}
