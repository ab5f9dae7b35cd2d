package plan

import (
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/push/revision"
)

// listAssignments returns the keys that an agent must set to apply write, with their JSON text. A mapping that only one side has is
// one key, under which the agent saves and restores its spelling. So is one with two dotted names of which one extends the other,
// because the JSON text of the shorter name has only its own value.
func (v *hostView) listAssignments(write *Write) (keys revision.Paths, values map[revision.Path]string) {
	keys, values = make(revision.Paths, 0, len(write.Changes)), make(map[revision.Path]string, len(write.Changes))
	origin, target, spelled := v.observed.ListPaths(), write.Target.ListPaths(), slices.Clone(write.Target)
	for index, leaf := range spelled {
		if held := v.observed.GetLeaf(leaf.Path); held.Value != "" {
			spelled[index].DottedNames = held.DottedNames
		}
	}
	hasDottedName := slices.ContainsFunc(v.observed, func(leaf revision.Leaf) bool { return leaf.DottedNames != 0 })
	for _, change := range write.Changes {
		if hasDottedName && v.keepsFlatName(write, change.Path) {
			if mapping := v.findMappingOfKeptNames(write, change); mapping != "" {
				keys, values[mapping] = append(keys, mapping), spelled.FormatJSON(mapping)
			} else {
				keys, values[change.Path] = append(keys, change.Path), string(change.To)
			}
			continue
		}
		isAmbiguous := func(path revision.Path) bool { return target.Has(path) && hasMember(target, path) }
		key := v.findAddressablePath(write, change, origin)
		hasAmbiguousMember := key.GetParent() != "" && isAmbiguous(key)
		for parent := key.GetParent(); v.service.Committed.Paths.Covers(parent); parent = parent.GetParent() {
			if isAmbiguous(parent) {
				hasAmbiguousMember = true
			} else if hasAmbiguousMember || !hasMember(origin, parent) || !hasMember(target, parent) && v.isRemovedAsMapping(write, change.Path, parent) {
				key = parent
			}
		}
		keys, values[key] = append(keys, key), spelled.FormatJSON(key)
	}
	return revision.NewPaths(keys...), values
}

// findMappingOfKeptNames returns the managed mapping to write in place of change, if change removes a value beside dotted names that write keeps.
// Outside a rollback, the agent would remove those names with their prefix. Otherwise it returns "".
func (v *hostView) findMappingOfKeptNames(write *Write, change revision.Change) revision.Path {
	if write.IsReverse || change.To != "" {
		return ""
	}
	for _, leaf := range v.observed {
		if !leaf.SplitsName(change.Path) || write.Target.GetValue(leaf.Path) == "" {
			continue
		}
		mapping := change.Path.GetParent()
		for mapping != "" && leaf.SplitsName(mapping) {
			mapping = mapping.GetParent()
		}
		if v.service.Committed.Paths.Covers(mapping) {
			return mapping
		}
	}
	return ""
}

// isRemovedAsMapping reports whether the key of parent removes its member path, of which write leaves none. A value of parent would leave
// the dotted names beside it. A rollback that only takes back added members leaves it to the agent whether the file had the empty mapping.
func (v *hostView) isRemovedAsMapping(write *Write, path, parent revision.Path) bool {
	if value := write.Target.GetValue(parent); value != "" {
		// A host that has missed the removal of parent may have path as a dotted name. Only the report of their mapping would show that.
		isMissed := v.committed.HasReplacedNames(parent) && v.committed.GetValue(path) == ""
		return !isMissed && !v.observed.GetLeaf(path).StaysBeside(parent, value)
	}
	return !write.IsReverse || v.committed.FindSource(parent).Rollout != ""
}

// indexAddedNames returns Answer.DottedNames: how the hosts spelled those of keys that write adds, when their values were captured.
func indexAddedNames(write *Write, keys revision.Paths) map[string]uint64 {
	masks := map[string]uint64{}
	for _, change := range write.Changes {
		if mask := write.Target.GetLeaf(change.Path).DottedNames; mask != 0 && change.From == "" && keys.Has(change.Path) {
			masks[string(change.Path)] = mask
		}
	}
	return masks
}

// findAddressablePath returns the path of change, or else the managed mapping of its first name that no key can state. An agent finds
// no name with an empty segment, and nests a dotted name that its file lacks, unless a rollback restores the saved spelling.
func (v *hostView) findAddressablePath(write *Write, change revision.Change, origin revision.Paths) revision.Path {
	if !strings.Contains(string(change.Path), ".") {
		return change.Path
	}
	leaf, isSpellingKnown := v.observed.GetLeaf(change.Path), true
	if change.From == "" {
		leaf, isSpellingKnown = write.Target.GetLeaf(change.Path), write.IsReverse && v.hasHeldValue(change)
	}
	var mapping revision.Path
	for _, name := range leaf.ListNames() {
		path := revision.Path(name)
		if mapping != "" {
			path = mapping + "." + path
		}
		isNested := strings.Contains(name, ".") && !isSpellingKnown && !hasMember(origin, path)
		if (isNested || slices.Contains(strings.Split(name, "."), "")) && v.service.Committed.Paths.Covers(mapping) {
			return mapping
		}
		mapping = path
	}
	return change.Path
}

func hasMember(leaves revision.Paths, mapping revision.Path) bool {
	index, _ := slices.BinarySearch(leaves, mapping+".")
	return index < len(leaves) && mapping.Contains(leaves[index])
}
