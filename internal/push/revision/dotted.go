package revision

import (
	"slices"
	"strings"
)

// hasDotInName reports whether the dot that follows prefix in the leaf's path is part of a name.
func (l Leaf) hasDotInName(prefix Path) bool {
	return l.DottedNames>>strings.Count(string(prefix), ".")&1 == 1
}

// IsFlatName reports whether the leaf is a value under a name with a dot, such as "org.example". A longer path,
// such as that of "org.example.sql", is then no member of it but lies beside it, and neither displaces the other.
func (l Leaf) IsFlatName() bool {
	parent := l.Path.GetParent()
	return l.Value != "" && l.Value != "{}" && l.Value != "null" && parent != "" && l.hasDotInName(parent)
}

// SplitsName reports whether path ends inside one of the leaf's names.
func (l Leaf) SplitsName(path Path) bool {
	return path != l.Path && path.Contains(l.Path) && l.hasDotInName(path)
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
