package configfile

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/kobaltline/twin/api/spec"
)

// CheckEdit returns an error unless writing values, as WriteValues does with the result of ListOrder, to a file with oldContent gives it the names
// and values of newContent. It checks only the names of built-in keys, whose values have a spelling of their own. It ignores content
// that Read refuses, which no agent edits.
func CheckEdit(oldContent, newContent []byte, values map[string]string) error {
	document, oldErr := parseContent(guessFileName(oldContent), oldContent)
	expected, newErr := parseContent(guessFileName(newContent), newContent)
	if oldErr != nil || newErr != nil {
		return nil //nolint:nilerr // See the function's comment.
	}
	document.Order = listOrder(document.root.Content[0], expected.root.Content[0])
	if err := document.checkBuiltInNames(expected, values); err != nil {
		return err
	}
	values = maps.Clone(values)
	maps.DeleteFunc(values, func(key, _ string) bool { return spec.IsBuiltInKey(key) })
	respelledKeys := listRespelledKeys(document.root.Content[0], expected.root.Content[0], "")
	written, err := document.applyValues(document.omitPresentValues(values), nil)
	if err == nil {
		document, err = parseContent(document.path, written)
	}
	if err != nil {
		return fmt.Errorf("hosts could not apply the change: %w", err)
	}
	for _, key := range listRespelledKeys(document.root.Content[0], expected.root.Content[0], "") {
		if slices.Contains(respelledKeys, key) && !spec.IsBuiltInKey(key) {
			return fmt.Errorf("a change cannot hold the edit of %q, because it alters only quotes or a tag, and hosts would keep theirs; "+
				"push another value first, or edit the files", key)
		}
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

// checkBuiltInNames returns an error if a write would add one of the built-in keys of values under other names than expected has.
func (d *Document) checkBuiltInNames(expected *Document, values map[string]string) error {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(values)), func(key string) bool { return !spec.IsBuiltInKey(key) })
	d.NestedKeys = slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !IsNestedInOrder(d.Order, key) })
	for _, key := range keys {
		path, expectedPath := d.resolvePath(key), expected.resolvePath(key)
		if d.findNode(path) == nil && expected.findNode(expectedPath) != nil && !slices.Equal(path, expectedPath) {
			return fmt.Errorf("a change cannot hold the key %q, because hosts would receive it in another spelling: nested as %q instead of %q", key, path, expectedPath)
		}
	}
	return nil
}

// omitPresentValues returns values without the scalars and sequences that the file has already, which no host is given to write.
func (d *Document) omitPresentValues(values map[string]string) map[string]string {
	values = maps.Clone(values)
	maps.DeleteFunc(values, func(key, text string) bool {
		value, err := parseJSON([]byte(text))
		current := d.findNode(d.resolvePath(key))
		return err == nil && current != nil && current.Kind != yaml.MappingNode && hasEqualJSON(value, current)
	})
	return values
}

// listRespelledKeys returns the keys below key at which a and b have a name or a scalar with equal text, which some reader takes for different types.
func listRespelledKeys(a, b *yaml.Node, key string) (keys []string) {
	switch a, b = resolveAlias(a), resolveAlias(b); {
	case a.Kind != b.Kind:
	case a.Kind == yaml.MappingNode:
		others := map[string]member{}
		for _, other := range listMembers(b) {
			others[other.name] = other
		}
		for _, entry := range listMembers(a) {
			if other, exists := others[entry.name]; exists {
				memberKey := strings.TrimPrefix(key+"."+entry.name, ".")
				keys = append(append(keys, listRespelledKeys(entry.key, other.key, memberKey)...), listRespelledKeys(entry.value, other.value, memberKey)...)
			}
		}
	case a.Kind == yaml.SequenceNode:
		for index := range min(len(a.Content), len(b.Content)) {
			keys = append(keys, listRespelledKeys(a.Content[index], b.Content[index], key)...)
		}
	case a.Value == b.Value && (a.Style != b.Style || a.Tag != b.Tag) && describeScalarType(a) != describeScalarType(b):
		keys = []string{key}
	}
	return keys
}

// typedInYAML11Pattern matches the booleans and the numbers of base 60 in YAML 1.1, which are strings in YAML 1.2.
var typedInYAML11Pattern = regexp.MustCompile(`^([yY]es|YES|[nN]o|NO|[oO]n|ON|[oO]ff|OFF|[-+]?\d[\d_]*(:[0-5]?\d)+(\.[\d_]*)?)$`)

// describeScalarType returns a scalar's tag, or "plain" for a string that a reader of YAML 1.1 takes for another type.
func describeScalarType(node *yaml.Node) string {
	if node.Style == 0 && typedInYAML11Pattern.MatchString(node.Value) {
		return "plain"
	}
	return resolveTag(node)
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
