package revision

import (
	"cmp"
	"slices"
	"strings"
)

// hasDotInName reports whether the dot that follows prefix in the leaf's path is part of a name.
func (l Leaf) hasDotInName(prefix Path) bool {
	return l.DottedNames>>strings.Count(string(prefix), ".")&1 == 1
}

// IsFlatName reports whether the leaf is a value under a name with a dot, such as "org.example", or one that such names extend.
// A longer path, such as that of "org.example.sql", is then no member of it but lies beside it, and neither displaces the other.
func (l Leaf) IsFlatName() bool {
	parent := l.Path.GetParent()
	return l.Value != "" && l.Value != "{}" && l.Value != "null" && parent != "" && (l.hasDotInName(parent) || l.hasDotInName(l.Path))
}

// SplitsName reports whether path ends inside one of the leaf's names.
func (l Leaf) SplitsName(path Path) bool {
	return path != l.Path && path.Contains(l.Path) && l.hasDotInName(path)
}

// keepsDottedNames reports whether an agent that writes v leaves the dotted names which extend its key. A mapping or a removal replaces them.
func (v Value) keepsDottedNames() bool { return v != "" && v != "{}" }

// HasNamesBeside reports whether the leaf is a value that dotted names extend.
func (l Leaf) HasNamesBeside() bool { return l.Value != "" && l.hasDotInName(l.Path) }

// HidesDottedNames reports whether the leaf is a value at the top level that dotted names extend. No report has those.
func (l Leaf) HidesDottedNames() bool {
	return l.Path.GetParent() == "" && l.HasNamesBeside()
}

// liesBeside reports whether the leaf stays when path gets a value. At the top level, no report would have both.
func (l Leaf) liesBeside(path Path) bool { return path.GetParent() != "" && l.SplitsName(path) }

// StaysBeside reports whether the leaf stays in the file when an agent gives path value.
func (l Leaf) StaysBeside(path Path, value Value) bool {
	return value.keepsDottedNames() && l.liesBeside(path)
}

// HasReplacedNames reports whether a rollout has removed the dotted names that extend path, by its removal or by a mapping.
func (c Config) HasReplacedNames(path Path) bool {
	setting, _ := c.findSetting(path)
	return setting.ReplacesNames || setting.Source.Rollout != "" && !setting.Value.keepsDottedNames()
}

// hasNameBeside reports whether c has a value under a dotted name that extends path.
func (c Config) hasNameBeside(path Path) bool {
	return slices.ContainsFunc(c, func(other Setting) bool { return other.Value != "" && other.liesBeside(path) })
}

// hasMemberSetting reports whether c states the value or the removal of a path that extends path.
func (c Config) hasMemberSetting(path Path) bool {
	index, _ := slices.BinarySearchFunc(c, path+".", func(setting Setting, path Path) int { return cmp.Compare(setting.Path, path) })
	return index < len(c) && path.Contains(c[index].Path)
}

// hasFlatName is Leaf.IsFlatName for the value of path. A pushed leaf may lack its spelling, which a leaf beside it shows.
func (c Config) hasFlatName(path Path) bool {
	setting, _ := c.findSetting(path)
	return setting.IsFlatName() || setting.Value != "" && c.hasNameBeside(path)
}

// newCopyTest is Paths.NewCoverTest for a copy from origin to c. A flat name that has a value in both covers no longer path.
func (c Config) newCopyTest(origin Config, paths Paths) func(Path) bool {
	isFlat := func(path Path) bool { return c.hasFlatName(path) && origin.GetValue(path).keepsDottedNames() }
	if !slices.ContainsFunc(c, func(setting Setting) bool { return setting.DottedNames != 0 }) {
		return paths.NewCoverTest()
	}
	isCovered := paths.Select(func(path Path) bool { return !isFlat(path) }).NewCoverTest()
	return func(path Path) bool { return paths.Has(path) || isCovered(path) }
}

// AddDottedNames returns v in which each leaf also has the dotted names of the path of spellings that contains it.
func (v Values) AddDottedNames(spellings Values) Values {
	if len(spellings) == 0 {
		return v
	}
	spelled := slices.Clone(v)
	for index := range spelled {
		for path := spelled[index].Path; path != ""; path = path.GetParent() {
			spelled[index].DottedNames |= spellings.GetLeaf(path).DottedNames
		}
	}
	return spelled
}
