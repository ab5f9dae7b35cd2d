package render

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
)

// This file compares the renderings of a source field by field.

// field is a scalar of an object. Its path has no indexes of lists.
type field struct {
	object      objectIdentity
	path, value string
}

func decodeObject(line string) (object any) {
	decoder := json.NewDecoder(strings.NewReader(line))
	decoder.UseNumber()
	_ = decoder.Decode(&object) // convertObjects has encoded it.
	return object
}

// visitScalars calls visit for each scalar in value, with its path of names, each after a dot.
func visitScalars(path string, value any, visit func(path string, scalar any)) {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			visitScalars(path, item, visit)
		}
	case map[string]any:
		for name, member := range value {
			visitScalars(path+"."+name, member, visit)
		}
	default:
		visit(path, value)
	}
}

func listFields(objects string) map[field]bool {
	fields := map[field]bool{}
	for line := range strings.Lines(objects) {
		identity := readIdentity(line)
		visitScalars("", decodeObject(line), func(path string, scalar any) { fields[field{identity, path, fmt.Sprint(scalar)}] = true })
	}
	return fields
}

// listDifferences returns the members of only one of two sets, in no order.
func listDifferences[T comparable](a, b map[T]bool) (members []T) {
	for _, pair := range [][2]map[T]bool{{a, b}, {b, a}} {
		for member := range pair[0] {
			if !pair[1][member] {
				members = append(members, member)
			}
		}
	}
	return members
}

// replaceRandomValues returns objects, with placeholder for each text that differs in repeated, a second rendering of the same source.
func replaceRandomValues(objects, repeated, placeholder string) string {
	lines, repeatedLines := strings.SplitAfter(objects, "\n"), strings.SplitAfter(repeated, "\n")
	for index := range min(len(lines), len(repeatedLines)) {
		if lines[index] == repeatedLines[index] || lines[index] == "" {
			continue
		}
		own := placeholder
		if readIdentity(lines[index]) != readIdentity(repeatedLines[index]) { // Two objects must not get one name.
			own += fmt.Sprint("-", index)
		}
		encoded, _ := json.Marshal(replaceUnequalTexts(decodeObject(lines[index]), decodeObject(repeatedLines[index]), own)) // Decoded JSON always encodes.
		lines[index] = string(encoded) + "\n"
	}
	return strings.Join(lines, "")
}

func replaceUnequalTexts(value, other any, placeholder string) any {
	switch value := value.(type) {
	case []any:
		otherItems, _ := other.([]any)
		for index := range min(len(value), len(otherItems)) {
			value[index] = replaceUnequalTexts(value[index], otherItems[index], placeholder)
		}
	case map[string]any:
		otherMembers, _ := other.(map[string]any)
		for name, member := range value {
			value[name] = replaceUnequalTexts(member, otherMembers[name], placeholder)
		}
	case string:
		if !reflect.DeepEqual(value, other) {
			return placeholder
		}
	}
	return value
}
