package rollout

import (
	"maps"
	"slices"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/revision"
)

// listWrittenKeys returns the sorted keys of heldValues that the agent has written.
func listWrittenKeys(heldValues map[string]*twinv1.HeldValue) []string {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(heldValues)), func(key string) bool { return heldValues[key].Written == nil })
	slices.Sort(keys)
	return keys
}

// findOriginal returns the value that key had before the agent's first write of any part of it. It has the originals
// of the parents and the members in heldValues whose written values are still in the file.
func findOriginal(heldValues map[string]*twinv1.HeldValue, writtenKeys []string, key string) string {
	path, text := revision.Path(key), heldValues[key].GetValue()
	parseText := func(path revision.Path, text string) revision.Values {
		values, _ := revision.ParseValues(path, text) // The agent holds only valid JSON.
		return values
	}
	for _, otherKey := range writtenKeys {
		otherPath := revision.Path(otherKey)
		if !otherPath.Overlaps(path) {
			continue
		}
		other := heldValues[otherKey]
		values, shared := parseText(path, text), revision.Paths{max(path, otherPath)}
		if values.SelectPaths(shared).Equals(parseText(otherPath, other.GetWritten()).SelectPaths(shared)) {
			unshared := values.Select(func(leaf revision.Path) bool { return !shared.Covers(leaf) })
			text = unshared.SetLeaves(parseText(otherPath, other.GetOriginal()).SelectPaths(shared)...).FormatJSON(path)
		}
	}
	return text
}
