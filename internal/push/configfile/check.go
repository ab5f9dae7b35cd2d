package configfile

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/kobaltline/twin/api/spec"
)

// CheckEdit returns an error unless writing values, as WriteValues does with the result of ListOrder, to a file with oldContent gives it the names
// and values of newContent. It ignores built-in keys, which have a position and a spelling of their own, and content
// that Read refuses, which no agent edits.
func CheckEdit(oldContent, newContent []byte, values map[string]string) error {
	document, oldErr := parseContent(guessFileName(oldContent), oldContent)
	expected, newErr := parseContent(guessFileName(newContent), newContent)
	if oldErr != nil || newErr != nil {
		return nil //nolint:nilerr // See the function's comment.
	}
	values = maps.Clone(values)
	maps.DeleteFunc(values, func(key, _ string) bool { return spec.IsBuiltInKey(key) })
	document.Order = listOrder(document.root.Content[0], expected.root.Content[0])
	written, err := document.applyValues(values, nil)
	if err == nil {
		document, err = parseContent(document.path, written)
	}
	if err != nil {
		return fmt.Errorf("hosts could not apply the change: %w", err)
	}
	actualLeaves, expectedLeaves := document.indexLeaves(values), expected.indexLeaves(values)
	for _, key := range slices.Sorted(maps.Keys(expectedLeaves)) {
		switch actual, isPresent := actualLeaves[key]; {
		case !isPresent:
			return fmt.Errorf("a change cannot hold this edit, because hosts would lose the key %q", key)
		case actual.path != expectedLeaves[key].path:
			return fmt.Errorf("a change cannot hold the key %q, because hosts would receive it in another spelling: nested as %s instead of %s",
				key, actual.path, expectedLeaves[key].path)
		case actual.value != expectedLeaves[key].value && strings.Contains(actual.value+expectedLeaves[key].value, rawTemplatePrefix):
			return fmt.Errorf("a change cannot hold the new value of %q, because hosts would receive its ERB template, placeholder or symbol in other quotes; "+
				"keep the quotes of an existing variable or symbol, and write any other in double quotes, with only single ones inside", key)
		case actual.value != expectedLeaves[key].value:
			return fmt.Errorf("a change cannot hold the new value of %q, because hosts would receive its names or items with other types; "+
				"quote the names that are not strings, and write a number that YAML readers disagree on, such as 1e-5, as 1.0e-5", key)
		}
		delete(actualLeaves, key)
	}
	if len(actualLeaves) > 0 {
		return fmt.Errorf("a change cannot hold this edit, because hosts would keep the key %q", slices.Min(slices.Collect(maps.Keys(actualLeaves))))
	}
	return checkOrder(document.root.Content[0], expected.root.Content[0])
}

func guessFileName(content []byte) string {
	if _, err := parseJSONWithComments(bytes.TrimPrefix(content, []byte(byteOrderMark))); err == nil {
		return "file.json"
	}
	return "file.yaml"
}

// leaf is a value that is not a mapping with members. Both fields show types: a string has quotes.
type leaf struct{ path, value string }

// indexLeaves returns the leaves by their keys, without the built-in keys whose escaped forms values lacks.
func (d *Document) indexLeaves(values map[string]string) map[string]leaf {
	leaves := map[string]leaf{}
	var addMembers func(mapping *yaml.Node, names, path []string)
	addMembers = func(mapping *yaml.Node, names, path []string) {
		for _, entry := range listMembers(mapping) {
			names, path := append(names, entry.name), append(path, formatTypedValue(entry.key))
			if key := strings.Join(names, "."); entry.value.Kind == yaml.MappingNode && len(listMembers(entry.value)) > 0 {
				addMembers(entry.value, names, path)
			} else if _, isEscaped := values[spec.EscapeKey(key)]; isEscaped || !spec.IsBuiltInKey(key) {
				leaves[key] = leaf{fmt.Sprint(path), formatTypedValue(entry.value)}
			}
		}
	}
	addMembers(d.root.Content[0], nil, nil)
	return leaves
}

// rawTemplatePrefix marks, in a result of formatTypedValue, a scalar that isRawTemplate accepts.
const rawTemplatePrefix = "\x00template "

// formatTypedValue returns a text that is equal for equal values, whatever the order of their members.
func formatTypedValue(node *yaml.Node) string {
	var parts []string
	switch node = resolveAlias(node); node.Kind {
	case yaml.MappingNode:
		for _, entry := range listMembers(node) {
			parts = append(parts, formatTypedValue(entry.key)+":"+formatTypedValue(entry.value))
		}
		slices.Sort(parts)
		return "{" + strings.Join(parts, ",") + "}"
	case yaml.SequenceNode:
		for _, item := range node.Content {
			parts = append(parts, formatTypedValue(item))
		}
		return fmt.Sprint(parts)
	}
	if node.Style == 0 && ambiguousNumberPattern.MatchString(node.Value) && resolveTag(node) == floatTag {
		return "number or string " + node.Value
	}
	if isRawTemplate(node) {
		return fmt.Sprintf("%s%d%q", rawTemplatePrefix, node.Style, node.Value)
	}
	var decoded any
	_ = node.Decode(&decoded) // parseContent has accepted the scalar.
	return fmt.Sprintf("%#v", decoded)
}
