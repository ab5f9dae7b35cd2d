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
	// Each prefix of a dotted name may be a flat name too, so the parent is the name's mapping, or at the top level its first segment.
	addParent := func(shorter revision.Path, spelling revision.Leaf) {
		parent := shorter.GetParent()
		for parent.GetParent() != "" && spelling.SplitsName(parent) {
			parent = parent.GetParent()
		}
		if parent != "" && !service.Committed.Paths.Covers(parent) {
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
	for _, leaf := range service.listRemovedFlatNames() {
		leaf.DottedNames |= dotted[leaf.Path].DottedNames
		dotted[leaf.Path] = leaf
	}
	leaves := slices.SortedFunc(maps.Values(dotted), func(a, b revision.Leaf) int { return cmp.Compare(a.Path, b.Path) })
	extended := target.listEditedPaths().ListAncestors()
	for _, edit := range target.Edits {
		for _, leaf := range leaves {
			if leaf.IsFlatName() && leaf.Path != edit.Path && leaf.Path.Contains(edit.Path) {
				addParent(leaf.Path, leaf)
			} else if leaf.SplitsName(edit.Path) || leaf.Path == edit.Path && leaf.HasNamesBeside() && !isScalar(edit) {
				addParent(edit.Path, leaf)
			}
		}
		if isScalar(edit) && extended.Has(edit.Path) {
			addParent(edit.Path, revision.Leaf{})
		}
	}
	return parents
}

// listRemovedFlatNames returns the dotted names that rollouts have removed, and that an image or an absent host still has. It returns none
// if one of them had names beside it: only the agents have saved those, so the capture of their mapping would keep a revert from restoring them.
func (service *Service) listRemovedFlatNames() (removed []revision.Leaf) {
	for _, setting := range service.Committed.SelectConfig(revision.Scope{}) {
		leaf := revision.Leaf{Path: setting.Path, Value: "0", DottedNames: service.LastPushes[setting.Path].DottedNames}
		if setting.Source.Rollout == "" || setting.Value != "" && !setting.ReplacesNames || leaf.DottedNames == 0 {
			continue
		}
		if leaf.HasNamesBeside() {
			return nil
		}
		removed = append(removed, leaf)
	}
	return removed
}

// omitWatchedPaths returns the targets of a queued rollout without the results of listFlatNameParents, whose locks it does not need.
func omitWatchedPaths(targets []Target) []Target {
	targets = slices.Clone(targets)
	for index, target := range targets {
		if ancestors := target.Paths.ListAncestors(); len(ancestors) > 0 {
			edited := target.listEditedPaths()
			targets[index].Paths = target.Paths.Select(func(path revision.Path) bool { return !ancestors.Has(path) || edited.Has(path) })
		}
	}
	return targets
}

// checkHiddenNames refuses an edit that extends a managed top-level value beside which a host has dotted names. It would replace them all.
func (s *State) checkHiddenNames(target *Target) error {
	service := s.findService(target.Service)
	for _, edit := range target.Edits {
		first, _, isMember := strings.Cut(string(edit.Path), ".")
		root := revision.Path(first)
		hidesNames := func(host *hostState) bool { return host.Observed.GetLeaf(root).HidesDottedNames() }
		if isMember && !edit.IsImplied && service.Committed.Paths.Has(root) && slices.ContainsFunc(service.hosts, hidesNames) {
			return newRefusal("the value of key %s hides the dotted names beside it in service %s, such as %s; release key %[1]s first", root, target.Service, edit.Path)
		}
	}
	return nil
}

// hasFlatName reports whether a host has a value of path under a dotted name.
func (service *serviceState) hasFlatName(path revision.Path) bool {
	return slices.ContainsFunc(service.hosts, func(host *hostState) bool { return host.Observed.GetLeaf(path).IsFlatName() })
}

// keepsFlatName reports whether path is, or lies beside, a flat name that has a value before and after write, or ends inside a name that write keeps.
// The agent finds such a path by its own key.
func (v *hostView) keepsFlatName(write *Write, path revision.Path) bool {
	isKept := func(leaf revision.Leaf) bool { return leaf.SplitsName(path) && write.Target.GetValue(leaf.Path) != "" }
	// The agent would nest a new name with a dot.
	if !write.Target.GetLeaf(path).IsFlatName() && slices.ContainsFunc(v.observed, isKept) {
		return true
	}
	for ; path != ""; path = path.GetParent() {
		if v.observed.GetLeaf(path).IsFlatName() && write.Target.GetValue(path) != "" {
			return true
		}
	}
	return false
}

// newReportTest returns a function that reports whether Observed states the value or the absence of a path.
// The report of a value omits the dotted names beside it, unless it is part of the report of their mapping.
func (h *Host) newReportTest() func(revision.Path) bool {
	hidesNames := func(path revision.Path) bool {
		return path.GetParent() != "" && h.Observed.GetLeaf(path).HasNamesBeside()
	}
	if !slices.ContainsFunc(h.ReportedPaths, hidesNames) {
		return h.ReportedPaths.NewCoverTest()
	}
	isCovered := h.ReportedPaths.Select(func(path revision.Path) bool { return !hidesNames(path) }).NewCoverTest()
	return func(path revision.Path) bool { return h.ReportedPaths.Has(path) || isCovered(path) }
}
