package revision

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

// Value is canonical JSON text. The empty value is an absent one.
type Value string

// NewValue converts a value of a change or of fleet.yaml. The empty one stays empty.
func NewValue(value spec.Value) Value {
	if value == "" {
		return ""
	}
	encoded, _ := value.MarshalJSON() // Valid JSON and strings always encode.
	return Value(encoded)
}

// Decode returns the value as changes and fleet.yaml have it.
func (v Value) Decode() (value spec.Value) {
	_ = value.UnmarshalJSON([]byte(v)) // Every Value is valid JSON or empty.
	return value
}

// EqualValues reports whether two values of key mean the same, as 240s and 4m do for a built-in key.
func EqualValues(key string, a, b Value) bool {
	return a == b || a != "" && b != "" && spec.EqualValues(key, a.Decode(), b.Decode())
}

// Leaf is a scalar, a list or an empty mapping at a path.
type Leaf struct {
	Path  Path  `json:"path"`
	Value Value `json:"value,omitempty"`
	// DottedNames has bit i set if dot i of Path is part of a name, as in {"db": {"pool.max": 1}}. No comparison reads it.
	DottedNames uint64 `json:"dotted_names,omitempty"`
	// Styles belongs to Value. No comparison of values reads it.
	Styles Styles `json:"styles,omitempty"`
}

// Values holds the leaves of a config file that have a value, sorted by path.
type Values []Leaf

// Change is the difference of two Values in one leaf.
type Change struct {
	Path Path  `json:"path"`
	From Value `json:"from,omitempty"`
	To   Value `json:"to,omitempty"`
}

// HasChange reports whether changes contains change. It finds one in a sorted list by binary search.
func HasChange(changes []Change, change Change) bool {
	index := sort.Search(len(changes), func(index int) bool { return changes[index].Path >= change.Path })
	return index < len(changes) && changes[index] == change || slices.Contains(changes, change)
}

// NewValues returns those of leaves that have a value. Their paths must differ.
func NewValues(leaves ...Leaf) Values {
	values := slices.Clone(selectElements(leaves, func(leaf Leaf) bool { return leaf.Value != "" }))
	if compare := func(a, b Leaf) int { return cmp.Compare(a.Path, b.Path) }; !slices.IsSortedFunc(values, compare) {
		slices.SortStableFunc(values, compare)
	}
	return slices.CompactFunc(values, func(a, b Leaf) bool { return a.Path == b.Path })
}

// ParseValues returns the leaves of the JSON text at path. Empty text has none.
func ParseValues(path Path, text string) (Values, error) {
	if text == "" {
		return nil, nil
	}
	if !json.Valid([]byte(text)) {
		return nil, fmt.Errorf("the value of %q is not JSON", path)
	}
	leaves, err := appendLeaves(nil, Leaf{Path: path, DottedNames: markLeadingDots(path)}, []byte(strings.TrimSpace(text)))
	return NewValues(leaves...), err
}

// markLeadingDots returns Leaf.DottedNames for the dots of path that follow another one. As for an agent, "mime..webp" has the name ".webp".
func markLeadingDots(path Path) (dottedNames uint64) {
	if !strings.Contains(string(path), "..") {
		return 0
	}
	for index, segment := range strings.Split(string(path), ".") {
		if segment == "" && index > 0 {
			dottedNames |= 1 << index
		}
	}
	return dottedNames
}

func appendLeaves(leaves []Leaf, leaf Leaf, text []byte) ([]Leaf, error) {
	var members map[string]json.RawMessage
	if text[0] == '{' {
		if err := json.Unmarshal(text, &members); err != nil {
			return nil, err
		}
	}
	if len(members) == 0 {
		var value spec.Value
		if err := value.UnmarshalJSON(text); err != nil {
			return nil, err
		}
		canonical, err := value.MarshalJSON()
		leaf.Value = Value(canonical)
		return append(leaves, leaf), err
	}
	firstDot := strings.Count(string(leaf.Path), ".") + 1
	for _, name := range slices.Sorted(maps.Keys(members)) {
		dottedNames := leaf.DottedNames | (1<<strings.Count(name, ".")-1)<<firstDot
		var err error
		if leaves, err = appendLeaves(leaves, Leaf{Path: leaf.Path + "." + Path(name), DottedNames: dottedNames}, members[name]); err != nil {
			return nil, err
		}
	}
	return leaves, nil
}

// FormatJSON is the inverse of ParseValues for the leaves that path contains.
func (v Values) FormatJSON(path Path) string {
	if value := v.GetValue(path); value != "" {
		return string(value)
	}
	root := map[string]any{}
	for _, leaf := range v[v.findIndex(path+"."):] {
		if !path.Contains(leaf.Path) {
			break
		}
		mapping, names := root, leaf.listNames(path)
		for ; len(names) > 1; names = names[1:] {
			if mapping[names[0]] == nil {
				mapping[names[0]] = map[string]any{}
			}
			member, isMapping := mapping[names[0]].(map[string]any)
			if !isMapping {
				break
			}
			mapping = member
		}
		mapping[strings.Join(names, ".")] = json.RawMessage(leaf.Value)
	}
	if len(root) == 0 {
		return ""
	}
	encoded, _ := json.Marshal(root) // Every Value is valid JSON.
	return string(encoded)
}

// ListNames returns the names that lead from the top level of the file to the leaf.
func (l Leaf) ListNames() []string {
	first, _, isNested := strings.Cut(string(l.Path), ".")
	if !isNested {
		return []string{first}
	}
	return append([]string{first}, l.listNames(Path(first))...)
}

// listNames returns the names that lead from parent to the leaf.
func (l Leaf) listNames(parent Path) (names []string) {
	parentDotCount := strings.Count(string(parent), ".")
	for index, segment := range strings.Split(string(l.Path[len(parent)+1:]), ".") {
		if index > 0 && l.DottedNames>>(parentDotCount+index)&1 == 1 {
			names[len(names)-1] += "." + segment
		} else {
			names = append(names, segment)
		}
	}
	return names
}

// findIndex returns the index of the first leaf that does not sort before path.
func (v Values) findIndex(path Path) int {
	return sort.Search(len(v), func(index int) bool { return v[index].Path >= path })
}

// GetLeaf returns a leaf without a value if path has none.
func (v Values) GetLeaf(path Path) Leaf {
	if index := v.findIndex(path); index < len(v) && v[index].Path == path {
		return v[index]
	}
	return Leaf{Path: path}
}

// GetValue returns the value of exactly path.
func (v Values) GetValue(path Path) Value { return v.GetLeaf(path).Value }

// Select returns the leaves for whose paths isSelected is true.
func (v Values) Select(isSelected func(Path) bool) Values {
	return selectElements(v, func(leaf Leaf) bool { return isSelected(leaf.Path) })
}

// SelectPaths returns the leaves that paths cover.
func (v Values) SelectPaths(paths Paths) Values { return v.Select(paths.NewCoverTest()) }

// OmitShadowed returns v as the JSON texts of the roots of paths state it. The text of a root with a value of its own, such as
// "org.example", lacks the dotted names beside it, such as "org.example.sql". Only the text of their mapping has both.
func (v Values) OmitShadowed(paths Paths) Values {
	return selectElements(v, func(leaf Leaf) bool {
		if leaf.DottedNames == 0 {
			return true
		}
		root := leaf.Path
		for paths.Covers(root.GetParent()) {
			root = root.GetParent()
		}
		return root == leaf.Path || v.GetValue(root) == ""
	})
}

// EqualsInPaths reports whether v has the values of config in the leaves that paths cover.
func (v Values) EqualsInPaths(config Config, paths Paths) bool {
	return v.EqualsWhere(config, paths.Covers)
}

// EqualsWhere reports whether v has the values of config in the leaves for which isCompared is true.
func (v Values) EqualsWhere(config Config, isCompared func(Path) bool) bool {
	for len(v) > 0 || len(config) > 0 {
		var leaf, setting Leaf
		switch {
		case len(v) > 0 && len(config) > 0 && v[0].Path == config[0].Path:
			leaf, setting, v, config = v[0], config[0].Leaf, v[1:], config[1:]
		case len(config) == 0 || len(v) > 0 && v[0].Path < config[0].Path:
			leaf, v = v[0], v[1:]
		default:
			setting, config = config[0].Leaf, config[1:]
		}
		if leaf.Value != setting.Value && isCompared(cmp.Or(leaf.Path, setting.Path)) {
			return false
		}
	}
	return true
}

// ListPaths returns the paths of the leaves.
func (v Values) ListPaths() (paths Paths) {
	paths = slices.Grow(paths, len(v))
	for _, leaf := range v {
		paths = append(paths, leaf.Path)
	}
	return slices.Clip(paths)
}

// Equals reports whether both have the same values.
func (v Values) Equals(other Values) bool {
	return slices.EqualFunc(v, other, func(a, b Leaf) bool { return a.Path == b.Path && a.Value == b.Value })
}

// ReplaceLeaves returns v with leaves, of which those without a value are removed.
func (v Values) ReplaceLeaves(leaves ...Leaf) Values {
	if len(leaves) == 0 {
		return v
	}
	replaced := NewPaths(Values(leaves).ListPaths()...)
	return NewValues(slices.Concat(v.Select(func(path Path) bool { return !replaced.Has(path) }), leaves)...)
}

// SetLeaves is ReplaceLeaves in which a value also displaces the values of its parents and its members.
func (v Values) SetLeaves(leaves ...Leaf) Values {
	if len(leaves) == 0 {
		return v
	}
	added := NewValues(leaves...)
	members := added.ListPaths()
	parents := members.Select(func(path Path) bool { return !added.GetLeaf(path).IsFlatName() && !v.GetLeaf(path).IsFlatName() })
	return selectElements(v, func(leaf Leaf) bool {
		for path := leaf.Path; path != ""; path = path.GetParent() {
			if parents.Has(path) && !leaf.StaysBeside(path, added.GetValue(path)) {
				return false
			}
		}
		return leaf.IsFlatName() || !members.hasMember(leaf.Path) ||
			!slices.ContainsFunc(added, func(member Leaf) bool {
				return leaf.Path.Contains(member.Path) && !member.StaysBeside(leaf.Path, leaf.Value)
			})
	}).ReplaceLeaves(leaves...)
}

// ApplyChanges returns v with each Change.To.
func (v Values) ApplyChanges(changes []Change) Values {
	leaves := make([]Leaf, len(changes))
	for index, change := range changes {
		leaves[index] = Leaf{Path: change.Path, Value: change.To}
	}
	return v.ReplaceLeaves(leaves...)
}

// ListChanges returns the changes from v to target, sorted by path.
func (v Values) ListChanges(target Values) (changes []Change) {
	for len(v) > 0 || len(target) > 0 {
		if len(v) > 0 && len(target) > 0 && v[0].Path == target[0].Path && v[0].Value == target[0].Value {
			v, target = v[1:], target[1:]
			continue
		}
		var change Change
		if len(v) > 0 && (len(target) == 0 || v[0].Path <= target[0].Path) {
			change.Path, change.From, v = v[0].Path, v[0].Value, v[1:]
		}
		if len(target) > 0 && (change.From == "" || target[0].Path == change.Path) {
			change.Path, change.To, target = target[0].Path, target[0].Value, target[1:]
		}
		if change.From != change.To {
			changes = append(changes, change)
		}
	}
	return changes
}
