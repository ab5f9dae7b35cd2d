package configfile

import (
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

const (
	mergeTag  = "!!merge"
	nullTag   = "!!null"
	stringTag = "!!str"
)

// member is one entry of a mapping.
type member struct {
	name  string
	value *yaml.Node
}

func newMapping() *yaml.Node { return &yaml.Node{Kind: yaml.MappingNode} }

func newName(name string) *yaml.Node {
	node := &yaml.Node{}
	_ = node.Encode(name) // A string always encodes. Encode quotes one that a parser could take for another type.
	return node
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// listMembers returns a mapping's own entries, and then those that it gets from a merge key.
func listMembers(mapping *yaml.Node) (members []member) {
	var sources []*yaml.Node
	for pair := range slices.Chunk(mapping.Content, 2) {
		switch value := resolveAlias(pair[1]); {
		case pair[0].Tag != mergeTag:
			members = append(members, member{resolveAlias(pair[0]).Value, value})
		case value.Kind == yaml.SequenceNode:
			sources = value.Content
		default:
			sources = []*yaml.Node{value}
		}
	}
	for _, source := range sources {
		for _, merged := range listMembers(resolveAlias(source)) {
			if !slices.ContainsFunc(members, func(own member) bool { return own.name == merged.name }) {
				members = append(members, merged)
			}
		}
	}
	return members
}

// findMember returns nil if mapping has no entry with the name.
func findMember(mapping *yaml.Node, name string) *yaml.Node {
	for _, entry := range listMembers(mapping) {
		if entry.name == name {
			return entry.value
		}
	}
	return nil
}

// splitKey returns the name of the entry of mapping that holds key, and the key within that entry. A name
// in the file may contain dots, and the longest such name wins. A new key is nested at every dot.
func splitKey(mapping *yaml.Node, key string) (name, rest string) {
	for end := len(key); end > 0; end = strings.LastIndexByte(key[:end], '.') {
		name, rest = key[:end], strings.TrimPrefix(key[end:], ".")
		if findMember(mapping, name) != nil {
			break
		}
	}
	return name, rest
}

// setMember gives key a value, or removes it if value is nil, together with the mappings that this empties.
func (d *Document) setMember(mapping *yaml.Node, key string, value *yaml.Node) error {
	name, rest := splitKey(mapping, key)
	// A built-in key is one member of the file, unless the file has a mapping for its section.
	if mapping == d.root.Content[0] && findMember(mapping, name) == nil && spec.IsBuiltInKey(key) {
		name, rest = key, ""
	}
	if rest != "" {
		child := newMapping()
		if current := findMember(mapping, name); current != nil && current.ShortTag() != nullTag {
			child = d.detachNode(mapping, current)
		}
		if child.Kind != yaml.MappingNode {
			return fmt.Errorf("%q is not a mapping", name)
		}
		if err := d.setMember(child, rest, value); err != nil {
			return err
		}
		if len(child.Content) > 0 {
			value = child
		}
	}
	d.replaceMember(mapping, name, value)
	if value == nil && findMember(mapping, name) != nil {
		return fmt.Errorf("%q comes from a merge key (<<), and cannot be removed", name)
	}
	return nil
}

// detachNode returns a version of node, a value of mapping, whose edits change no other key.
func (d *Document) detachNode(mapping, node *yaml.Node) *yaml.Node {
	if node.Anchor == "" && slices.Contains(mapping.Content, node) {
		return node
	}
	return copyNode(node)
}

func (d *Document) replaceMember(mapping *yaml.Node, name string, value *yaml.Node) {
	for index := 0; index < len(mapping.Content); index += 2 {
		previous := mapping.Content[index+1]
		switch {
		case resolveAlias(mapping.Content[index]).Value != name:
			continue
		case value == nil:
			d.expandAliases(previous)
			mapping.Content = slices.Delete(mapping.Content, index, index+2)
		case value != previous:
			d.expandAliases(previous)
			mapping.Content[index+1], value.LineComment = value, previous.LineComment
		}
		return
	}
	if value != nil {
		mapping.Content = append(mapping.Content, newName(name), value)
	}
}

// expandAliases replaces the aliases of removed, and of the nodes inside it, by copies.
func (d *Document) expandAliases(removed *yaml.Node) {
	visitNodes(removed, func(anchored *yaml.Node) {
		if anchored.Anchor == "" {
			return
		}
		visitNodes(d.root, func(node *yaml.Node) {
			if node.Alias == anchored {
				*node = *copyNode(anchored)
			}
		})
	})
}

// copyNode returns a deep copy without anchors.
func copyNode(node *yaml.Node) *yaml.Node {
	copied := *resolveAlias(node)
	copied.Anchor, copied.Content = "", slices.Clone(copied.Content)
	for index, child := range copied.Content {
		copied.Content[index] = copyNode(child)
	}
	return &copied
}

// clearMergeTags keeps the encoder from writing a merge key as "!!merge <<".
func clearMergeTags(root *yaml.Node) {
	visitNodes(root, func(node *yaml.Node) {
		if node.Tag == mergeTag {
			node.Tag = ""
		}
	})
}

func visitNodes(node *yaml.Node, visit func(*yaml.Node)) {
	visit(node)
	for _, child := range node.Content {
		visitNodes(child, visit)
	}
}
