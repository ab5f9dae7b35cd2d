package plan

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/push/revision"
)

// listFlatNameParents returns the paths that a target must also manage, because one of its edits and another key may be two names of which
// one extends the other, such as "org.example" and "org.example.sql". Only the report of a parent of the shorter one has both.
func (s *State) listFlatNameParents(target *Target) (parents revision.Paths) {
	service := s.findService(target.Service)
	addParent := func(shorter revision.Path) {
		if parent := shorter.GetParent(); parent != "" && !service.Committed.Paths.Covers(parent) {
			parents = parents.Add(parent)
		}
	}
	isScalar := func(edit Edit) bool { return edit.Value != "" && !strings.HasPrefix(edit.Value, "{") }
	dotted := map[revision.Path]revision.Leaf{}
	for _, host := range service.hosts {
		for _, leaf := range host.Observed {
			if leaf.DottedNames != 0 && service.Committed.Paths.Covers(leaf.Path) {
				dotted[leaf.Path] = revision.Leaf{Path: leaf.Path, Value: "0", DottedNames: leaf.DottedNames | dotted[leaf.Path].DottedNames}
			}
		}
	}
	leaves := slices.SortedFunc(maps.Values(dotted), func(a, b revision.Leaf) int { return cmp.Compare(a.Path, b.Path) })
	for _, edit := range target.Edits {
		for _, leaf := range leaves {
			if leaf.IsFlatName() && leaf.Path != edit.Path && leaf.Path.Contains(edit.Path) {
				addParent(leaf.Path)
			} else if isScalar(edit) && leaf.SplitsName(edit.Path) {
				addParent(edit.Path)
			}
		}
		if isScalar(edit) && slices.ContainsFunc(target.Edits, func(other Edit) bool { return other.Path != edit.Path && edit.Path.Contains(other.Path) }) {
			addParent(edit.Path)
		}
	}
	return parents
}

// keepsFlatName reports whether path is, or lies beside, a flat name that has a value before and after write. The agent finds such a path by its own key.
func (v *hostView) keepsFlatName(write *Write, path revision.Path) bool {
	for ; path != ""; path = path.GetParent() {
		if v.observed.GetLeaf(path).IsFlatName() && write.Target.GetValue(path) != "" {
			return true
		}
	}
	return false
}
