package configfile

import (
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/kobaltline/twin/api/spec"
)

var pointerEscaper = strings.NewReplacer("~", "~0", "/", "~1")

// ListOrder returns the spec.Change.Order with which the edit from oldContent to newContent gives hosts the positions of
// newContent. It is empty for content that Read refuses.
func ListOrder(oldContent, newContent []byte) map[string][]string {
	previous, oldErr := parseContent(guessFileName(oldContent), oldContent)
	expected, newErr := parseContent(guessFileName(newContent), newContent)
	if oldErr != nil || newErr != nil {
		return nil
	}
	return listOrder(previous.root.Content[0], expected.root.Content[0])
}

func listOrder(previous, expected *yaml.Node) map[string][]string {
	order := map[string][]string{}
	visitNewNames(expected, previous, "", func(pointer string, mapping *yaml.Node, _ []string) {
		if len(mapping.Content) > 2 || pointer == "" && slices.ContainsFunc(listMembers(mapping), isBuiltInSection) {
			order[pointer] = listOwnNames(mapping.Content)
		}
	})
	return order
}

func isBuiltInSection(entry member) bool {
	return entry.value.Kind == yaml.MappingNode && slices.ContainsFunc(listNames(entry.value), func(name string) bool { return spec.IsBuiltInKey(entry.name + "." + name) })
}

// IsNestedInOrder reports whether the file that a result of ListOrder describes has a mapping for the section of a built-in key.
func IsNestedInOrder(order map[string][]string, key string) bool {
	section, _, hasSection := strings.Cut(key, ".")
	return hasSection && slices.Contains(order[""], section) && !slices.Contains(order[""], key)
}

// visitNewNames calls visit for each mapping within node that has names which its version in old lacks. old may be nil.
// All names in an edited list are new, because a push replaces a list as a whole.
func visitNewNames(node, old *yaml.Node, pointer string, visit func(pointer string, mapping *yaml.Node, newNames []string)) {
	if node = resolveAlias(node); len(node.Content) == 0 || old != nil && hasEqualJSON(node, old) {
		return
	}
	if node.Kind == yaml.SequenceNode {
		for index, item := range node.Content {
			visitNewNames(item, nil, pointer+"/"+strconv.Itoa(index), visit)
		}
		return
	}
	old = selectSameKind(old, node)
	oldValues := map[string]*yaml.Node{}
	for _, entry := range listMembers(old) {
		oldValues[entry.name] = entry.value
	}
	for _, entry := range listMembers(node) {
		visitNewNames(entry.value, oldValues[entry.name], pointer+"/"+pointerEscaper.Replace(entry.name), visit)
	}
	newNames := slices.DeleteFunc(listOwnNames(node.Content), func(name string) bool { return name == "<<" || findOwnIndex(old, name) >= 0 })
	if len(newNames) > 0 {
		visit(pointer, node, newNames)
	}
}

// applyOrder moves each name that a write has added since previous before the first of the earlier names that follow it in d.Order.
func (d *Document) applyOrder(previous *yaml.Node) {
	if len(d.Order) == 0 {
		return
	}
	visitNewNames(d.root.Content[0], previous, "", func(pointer string, mapping *yaml.Node, newNames []string) {
		names, isNew := d.Order[pointer], map[string]bool{}
		for _, name := range newNames {
			isNew[name] = true
		}
		for position, name := range names {
			if index := findOwnIndex(mapping, name); isNew[name] {
				mapping.Content = slices.Concat(mapping.Content[:index], mapping.Content[index+2:], mapping.Content[index:index+2])
				moveLastEntry(mapping, slices.DeleteFunc(slices.Clone(names[position+1:]), func(successor string) bool { return isNew[successor] }))
			}
		}
	})
}
