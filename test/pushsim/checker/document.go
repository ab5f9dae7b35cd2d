package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// EmptyMapping is the value of a leaf that is a mapping without members.
const EmptyMapping = "{}"

// DottedLeaf is the one leaf that BuildTree spells with a dotted name, which is DottedName.
const (
	DottedLeaf = "log." + DottedName
	DottedName = "org.example"
)

// Document maps the dotted path of each leaf of a config file to its string value.
type Document map[string]string

// ParseDocument reads a YAML or JSON file.
func ParseDocument(data []byte) (Document, error) {
	var root map[string]any
	err := yaml.Unmarshal(data, &root)
	document := Document{}
	document.addMembers("", root)
	return document, err
}

func (d Document) addMembers(prefix string, mapping map[string]any) {
	for name, value := range mapping {
		switch members, isMapping := value.(map[string]any); {
		case !isMapping:
			d[prefix+name] = fmt.Sprint(value)
		case len(members) == 0:
			d[prefix+name] = EmptyMapping
		default:
			d.addMembers(prefix+name+".", members)
		}
	}
}

// BuildTree returns the document as nested mappings.
func (d Document) BuildTree() map[string]any {
	root := map[string]any{}
	for leaf, value := range d {
		mapping, names := root, strings.Split(leaf, ".")
		if leaf == DottedLeaf {
			names = []string{names[0], DottedName}
		}
		for _, name := range names[:len(names)-1] {
			if mapping[name] == nil {
				mapping[name] = map[string]any{}
			}
			mapping = mapping[name].(map[string]any)
		}
		if mapping[names[len(names)-1]] = value; value == EmptyMapping {
			mapping[names[len(names)-1]] = map[string]any{}
		}
	}
	return root
}

// SetPath returns a copy without the members of path. A value that is not empty is then set, and displaces those of path's parents.
func (d Document) SetPath(path, value string) Document {
	result := Document{}
	for leaf, old := range d {
		if !isUnder(leaf, path) && (value == "" || !isUnder(path, leaf)) {
			result[leaf] = old
		}
	}
	if value != "" {
		result[path] = value
	}
	return result
}

func (d Document) hasMember(path string) bool {
	for leaf := range d {
		if leaf != path && isUnder(leaf, path) {
			return true
		}
	}
	return false
}

func isUnder(leaf, path string) bool { return leaf == path || strings.HasPrefix(leaf, path+".") }

func isCovered(leaf string, paths []string) bool {
	return slices.ContainsFunc(paths, func(path string) bool { return isUnder(leaf, path) })
}

func isRelated(leaf string, paths []string) bool {
	return slices.ContainsFunc(paths, func(path string) bool { return isUnder(leaf, path) || isUnder(path, leaf) })
}

// listDifferences returns the sorted leaves in which two documents differ.
func listDifferences(a, b Document) []string {
	leaves := slices.Sorted(maps.Keys(a))
	for leaf := range b {
		if a[leaf] == "" {
			leaves = append(leaves, leaf)
		}
	}
	slices.Sort(leaves)
	return slices.DeleteFunc(leaves, func(leaf string) bool { return a[leaf] == b[leaf] })
}
