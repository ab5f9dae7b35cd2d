// Package manifest translates Kubernetes manifests and applications' YAML or JSON files to config keys.
// See journal/change-diff.md.
package manifest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/kobaltline/twin/api/spec"
)

// orderSuffix ends the path of the field that holds the order of a list of named items.
const orderSuffix = "_order"

// itemOrder holds the names of a list's items.
type itemOrder []string

// translation is the meaning of a numeric field, which may be omitted.
type translation struct {
	quantity float64
	// keys are the built-in keys of which an edit represents a difference of the field.
	keys []string
}

// fieldSource is the object and the path of a field.
type fieldSource struct {
	*object
	path string
}

// fieldSet holds the leaves of a document by their dotted paths. It keeps the first error of its methods.
type fieldSet struct {
	values map[string]any
	// isKubernetes treats a list whose items have distinct names as a mapping with an order, and null as omitted.
	isKubernetes bool
	err          error
}

func newFieldSet(tree map[string]any, isKubernetes bool) *fieldSet {
	fields := &fieldSet{values: map[string]any{}, isKubernetes: isKubernetes}
	for name, member := range tree {
		fields.addTree(name, member)
	}
	return fields
}

func (f *fieldSet) addTree(path string, tree any) {
	members, _ := tree.(map[string]any)
	initialCount := len(f.values)
	if items, isList := tree.([]any); isList && f.isKubernetes {
		if members = indexByName(items); len(members) > 0 {
			var order itemOrder
			for _, item := range items {
				order = append(order, getMember[string](item, "name"))
			}
			f.addTree(path+orderSuffix, order)
		}
	}
	for name, member := range members {
		f.addTree(path+"."+name, member)
	}
	if len(f.values) > initialCount || tree == nil && f.isKubernetes {
		return
	}
	if members != nil { // All its members are null.
		tree = map[string]any{}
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

// addFields adds the fields of an object under the names that getName gives their paths.
func (w *Workload) addFields(source object, getName func(path string) string) error {
	fields := source.newFieldSet()
	for _, path := range slices.Sorted(maps.Keys(fields.values)) {
		name := getName(path)
		if _, isDuplicate := w.fields[name]; isDuplicate || spec.IsBuiltInKey(name) {
			return fmt.Errorf("%s would become the key %q, which has another meaning", path, name)
		}
		w.fields[name], w.sources[name] = fields.values[path], fieldSource{&source, path}
	}
	return fields.err
}

// hasTree reports whether path is a leaf of values or has members.
func hasTree(values map[string]any, path string) bool {
	for name := range values {
		if spec.CoversKey(path, name) {
			return true
		}
	}
	return false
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
