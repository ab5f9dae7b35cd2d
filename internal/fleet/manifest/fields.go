// Package manifest translates Kubernetes manifests and applications' YAML or JSON files to config keys.
// See journal/change-diff.md.
package manifest

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// fieldSet holds the leaves of a document by their dotted paths. It keeps the first error of its methods.
type fieldSet struct {
	values map[string]any
	// keysListsByName treats a list whose items have distinct names as a mapping, as Kubernetes does.
	keysListsByName bool
	err             error
}

func newFieldSet(tree map[string]any, keysListsByName bool) *fieldSet {
	fields := &fieldSet{values: map[string]any{}, keysListsByName: keysListsByName}
	for name, member := range tree {
		fields.addTree(name, member)
	}
	return fields
}

func (f *fieldSet) addTree(path string, tree any) {
	members, _ := tree.(map[string]any)
	if items, isList := tree.([]any); isList && f.keysListsByName {
		members = indexByName(items)
	}
	for name, member := range members {
		f.addTree(path+"."+name, member)
	}
	if len(members) > 0 || tree == nil && f.keysListsByName {
		return
	}
	if _, isDuplicate := f.values[path]; isDuplicate {
		f.err = cmp.Or(f.err, fmt.Errorf("%s appears twice, as a nested and as a dotted name", path))
	}
	f.values[path] = tree
}

// indexByName returns nil unless every item has its own name. An item with only a name and a value is that value.
func indexByName(items []any) map[string]any {
	members := map[string]any{}
	for _, item := range items {
		fields, _ := item.(map[string]any)
		name, _ := fields["name"].(string)
		if name == "" || members[name] != nil {
			return nil
		}
		members[name] = item
		if len(fields) == 2 && fields["value"] != nil {
			members[name] = fields["value"]
		}
	}
	return members
}

// getText returns the scalar at path, or an empty string.
func (f *fieldSet) getText(path string) string {
	if f.values[path] == nil {
		return ""
	}
	return fmt.Sprint(f.values[path])
}

// hasTree reports whether path is a leaf or has members.
func (f *fieldSet) hasTree(path string) bool {
	for name := range f.values {
		if spec.CoversKey(path, name) {
			return true
		}
	}
	return false
}

// removeTrees removes paths and their members.
func (f *fieldSet) removeTrees(paths ...string) {
	maps.DeleteFunc(f.values, func(name string, _ any) bool {
		return slices.ContainsFunc(paths, func(path string) bool { return spec.CoversKey(path, name) })
	})
}

var quantityScales = map[string]float64{
	"": 1, "n": 1e-9, "u": 1e-6, "m": 1e-3, "k": 1e3, "M": 1e6, "G": 1e9, "T": 1e12, "P": 1e15, "E": 1e18,
	"Ki": 1 << 10, "Mi": 1 << 20, "Gi": 1 << 30, "Ti": 1 << 40, "Pi": 1 << 50, "Ei": 1 << 60,
}

// getQuantity returns the number at path, which may have a suffix as in 500m or 2Gi, or defaultValue.
func (f *fieldSet) getQuantity(path string, defaultValue float64) float64 {
	text := f.getText(path)
	if text == "" {
		return defaultValue
	}
	digits := strings.TrimRightFunc(text, unicode.IsLetter)
	number, err := strconv.ParseFloat(digits, 64)
	scale := quantityScales[text[len(digits):]]
	if err != nil || scale == 0 || number < 0 || math.IsInf(number*scale, 0) {
		f.err = cmp.Or(f.err, fmt.Errorf("%s is %.40q; expected a quantity such as 3, 500m or 2Gi", path, text))
		return defaultValue
	}
	return number * scale
}

// takeQuantity is getQuantity for a field that a built-in key represents, which it removes.
func (f *fieldSet) takeQuantity(path string, defaultValue float64) float64 {
	quantity := f.getQuantity(path, defaultValue)
	delete(f.values, path)
	return quantity
}

// getMember returns the value below tree at the given names, or the zero value if there is none of type T.
func getMember[T any](tree any, names ...string) T {
	for _, name := range names {
		members, _ := tree.(map[string]any)
		tree = members[name]
	}
	value, _ := tree.(T)
	return value
}
