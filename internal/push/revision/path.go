// Package revision holds the immutable values of the live push: paths, configs, and the revisions that give each host
// of a service a whole config. No function modifies its receiver or its arguments, so results may share memory.
package revision

import (
	"errors"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

// Path names an entry of a config file by the names that lead to it, joined with dots.
type Path string

// ErrNotMapping ends the error of a write of a member whose parent is a scalar in the file.
var ErrNotMapping = errors.New("is not a mapping")

// ParsePath returns the path of a key of a change. A built-in key and its escaped form are one entry of the file.
func ParsePath(key string) Path {
	if name, isEscaped := spec.UnescapeKey(key); isEscaped {
		return Path(name)
	}
	return Path(key)
}

// Contains reports whether other is p or a member of it, as db.pool.max is of db.
func (p Path) Contains(other Path) bool {
	return strings.HasPrefix(string(other), string(p)) && (len(other) == len(p) || other[len(p)] == '.')
}

// Overlaps reports whether one of the paths contains the other.
func (p Path) Overlaps(other Path) bool { return p.Contains(other) || other.Contains(p) }

// GetParent returns the empty path for a top-level entry.
func (p Path) GetParent() Path { return p[:max(0, strings.LastIndexByte(string(p), '.'))] }

// Paths is a sorted set.
type Paths []Path

// NewPaths returns the set of paths.
func NewPaths(paths ...Path) Paths { return Paths(nil).Add(paths...) }

// Add returns the union with paths.
func (p Paths) Add(paths ...Path) Paths {
	if slices.Equal(p, paths) || !slices.ContainsFunc(paths, func(path Path) bool { return !p.Has(path) }) {
		return p
	}
	if len(paths) == 1 {
		index, _ := slices.BinarySearch(p, paths[0])
		return slices.Concat(p[:index], paths, p[index:])
	}
	union := slices.Concat(p, paths)
	slices.Sort(union)
	return slices.Compact(union)
}

// Has reports whether path is an element.
func (p Paths) Has(path Path) bool {
	_, found := slices.BinarySearch(p, path)
	return found
}

// Covers reports whether an element contains path.
func (p Paths) Covers(path Path) bool {
	for ; path != ""; path = path.GetParent() {
		if p.Has(path) {
			return true
		}
	}
	return false
}

// NewCoverTest returns Covers for many calls. A path that is the element after that of the previous call needs no search.
func (p Paths) NewCoverTest() func(Path) bool {
	next := 0
	return func(path Path) bool {
		isElement := next < len(p) && p[next] == path
		if !isElement {
			next, isElement = slices.BinarySearch(p, path)
		}
		if isElement {
			next++
		}
		return isElement && path != "" || p.Covers(path.GetParent())
	}
}

// CoversAll reports whether p covers each of paths.
func (p Paths) CoversAll(paths Paths) bool {
	if len(p) == len(paths) && (len(p) == 0 || &p[0] == &paths[0] || slices.Equal(p, paths)) {
		return true
	}
	isCovered := p.NewCoverTest()
	return !slices.ContainsFunc(paths, func(path Path) bool { return !isCovered(path) })
}

// Overlaps reports whether an element overlaps path.
func (p Paths) Overlaps(path Path) bool { return p.hasMember(path) || p.Covers(path) }

// hasMember reports whether path contains an element other than itself.
func (p Paths) hasMember(path Path) bool {
	index, _ := slices.BinarySearch(p, path+".")
	return index < len(p) && path.Contains(p[index])
}

// OverlapsAny reports whether an element overlaps one of paths.
func (p Paths) OverlapsAny(paths Paths) bool { return slices.ContainsFunc(paths, p.Overlaps) }

// Select returns the elements for which isSelected is true.
func (p Paths) Select(isSelected func(Path) bool) Paths { return selectElements(p, isSelected) }

// ListNames returns the elements as strings.
func (p Paths) ListNames() (names []string) {
	for _, path := range p {
		names = append(names, string(path))
	}
	return names
}

// ListRoots returns the elements that no other element contains.
func (p Paths) ListRoots() Paths {
	return p.Select(func(path Path) bool { return strings.IndexByte(string(path), '.') < 0 || !p.Covers(path.GetParent()) })
}

// ListAncestors returns the paths that contain an element other than themselves.
func (p Paths) ListAncestors() Paths {
	var ancestors []Path
	for _, path := range p {
		for parent := path.GetParent(); parent != ""; parent = parent.GetParent() {
			ancestors = append(ancestors, parent)
		}
	}
	return NewPaths(ancestors...)
}

// selectElements returns list itself if it selects every element, and nil if it selects none.
func selectElements[List ~[]Element, Element any](list List, isSelected func(Element) bool) (selected List) {
	index := slices.IndexFunc(list, func(element Element) bool { return !isSelected(element) })
	if index < 0 {
		return list
	}
	selected = append(selected, list[:index]...)
	for _, element := range list[index+1:] {
		if isSelected(element) {
			selected = append(selected, element)
		}
	}
	return selected
}
