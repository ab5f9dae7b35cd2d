package plan

import (
	"slices"

	"github.com/kobaltline/twin/internal/push/revision"
)

// This file holds the rules for a host whose record has no disk ID, as in release 0.4.0. A restart of its agent may be a reimage,
// and only the values tell.

// isReimagedHost reports whether observed is of another file than that of previous. Without a disk ID, a correction of the drift is no sign of that.
func isReimagedHost(report *Report, previous *Host, observed revision.Values, managed revision.Paths) bool {
	if previous.DiskID != "" {
		return hasNewDisk(report, previous) && hasUnknownValues(previous, observed, managed)
	}
	corrected := *previous
	corrected.Observed = previous.Observed.ReplaceLeaves(previous.Drift...)
	return mayHaveNewDisk(report, previous) && hasUnknownValues(previous, observed, managed) && hasUnknownValues(&corrected, observed, managed)
}

// listMigratedOwnValues returns the values of a new image that the previous file had before the first write, and that are not the service's default.
// Release 0.4.0 kept such values across a reimage.
func (s *State) listMigratedOwnValues(previous *Host, observed revision.Values) []revision.Leaf {
	writes := previous.Writes
	if len(writes) == 0 {
		writes = previous.LastChanges // The migration stores them there.
	}
	service, originals := s.findService(previous.Service), previous.Observed
	for _, write := range writes {
		originals = originals.ReplaceLeaves(revision.Leaf{Path: write.Path, Value: write.From})
	}
	committed, defaults := service.Committed.SelectConfig(previous.GetScope()), service.Committed.SelectConfig(revision.Scope{Zone: previous.Zone})
	drifted := revision.Values(previous.Drift).ListPaths()
	return slices.DeleteFunc(slices.Clone(observed.SelectPaths(service.Committed.Paths)), func(leaf revision.Leaf) bool {
		isPushed := committed.FindSource(leaf.Path).Rollout != "" && committed.GetValue(leaf.Path) == leaf.Value
		return leaf.Value != originals.GetValue(leaf.Path) || leaf.Value == defaults.GetValue(leaf.Path) || isPushed || drifted.Has(leaf.Path)
	})
}
