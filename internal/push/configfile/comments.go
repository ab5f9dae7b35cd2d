package configfile

import (
	"slices"

	"go.yaml.in/yaml/v4"
)

// addItemComments returns the list value with the comments of the items that it keeps from previous. It returns value
// itself if either is no list, or if the encoder cannot write those comments.
func addItemComments(value, previous *yaml.Node) *yaml.Node {
	if value.Kind != yaml.SequenceNode || previous.Kind != yaml.SequenceNode {
		return value
	}
	commented := copyNode(value)
	if !copyInnerComments(commented, copyNode(previous)) {
		return value
	}
	if _, err := formatYAML(newDocumentNode(newName("list"), copyNode(commented))); err != nil {
		return value
	}
	return commented
}

// copyInnerComments gives the children of node the comments of their old versions, and reports whether there are any.
func copyInnerComments(node, old *yaml.Node) (hasComments bool) {
	copyComments := func(child, oldChild *yaml.Node) {
		child.HeadComment, child.LineComment, child.FootComment = oldChild.HeadComment, oldChild.LineComment, oldChild.FootComment
		if child.LineComment != "" && child.Kind != yaml.ScalarNode {
			child.Style = oldChild.Style & yaml.FlowStyle // A block collection has no line of its own.
		}
		hasComments = copyInnerComments(child, oldChild) || hasComments || child.HeadComment+child.LineComment+child.FootComment != ""
	}
	switch {
	case node.Kind != old.Kind:
	case node.Kind == yaml.SequenceNode:
		for index, oldItem := range matchItems(old.Content, node.Content) {
			if oldItem != nil && isSameItem(node.Content[index], oldItem) {
				copyComments(node.Content[index], oldItem)
			}
		}
	case node.Kind == yaml.MappingNode:
		for _, entry := range listMembers(node) {
			if index := findOwnIndex(old, entry.name); index >= 0 {
				copyComments(entry.key, old.Content[index])
				copyComments(entry.value, old.Content[index+1])
			}
		}
	}
	return hasComments
}

// isSameItem tells an unchanged or edited item from one that replaces old.
func isSameItem(item, old *yaml.Node) bool {
	if item.Kind != yaml.MappingNode || old.Kind != yaml.MappingNode {
		return hasEqualJSON(item, old)
	}
	return slices.ContainsFunc(listMembers(item), func(entry member) bool {
		oldValue := findMember(old, entry.name)
		return oldValue != nil && hasEqualJSON(entry.value, oldValue)
	})
}
