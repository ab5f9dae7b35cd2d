package configfile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/revision"
)

const (
	mergeTag  = "!!merge"
	nullTag   = "!!null"
	stringTag = "!!str"
)

// member is one entry of a mapping.
type member struct {
	name       string
	key, value *yaml.Node
}

func newMapping() *yaml.Node { return &yaml.Node{Kind: yaml.MappingNode} }

func newName(name string) *yaml.Node {
	node := &yaml.Node{}
	_ = node.Encode(name) // A string always encodes. Encode quotes one that a parser could take for another type.
	return node
}

// newSiblingName is newName, but returns an integer or a boolean if name spells one and all names of mapping are such.
func newSiblingName(mapping *yaml.Node, name string) *yaml.Node {
	plain := &yaml.Node{Kind: yaml.ScalarNode, Value: name}
	tag := resolveTag(plain)
	hasEqualTags := len(mapping.Content) > 0 && (tag == "!!int" || tag == "!!bool")
	for index := 0; hasEqualTags && index < len(mapping.Content); index += 2 {
		hasEqualTags = resolveTag(mapping.Content[index]) == tag
	}
	if hasEqualTags {
		return plain
	}
	return newName(name)
}

// resolveTag is Node.ShortTag, but also resolves a plain scalar that no YAML parser has produced.
func resolveTag(node *yaml.Node) string {
	var parsed yaml.Node
	isUnresolved := node.Kind == yaml.ScalarNode && node.Tag == "" && node.Style == 0
	if isUnresolved && yaml.Unmarshal([]byte(node.Value), &parsed) == nil && len(parsed.Content) == 1 && parsed.Content[0].Value == node.Value {
		return parsed.Content[0].ShortTag()
	}
	return node.ShortTag()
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
			members = append(members, member{resolveAlias(pair[0]).Value, pair[0], value})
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

// resolvePath returns the names that lead to key, whether or not the file has it.
func (d *Document) resolvePath(key string) []string {
	path, mask := d.inferPath(key), d.DottedNames[key]
	if mask == 0 || d.findNode(path) != nil {
		return path
	}
	path = nil
	for index, segment := range strings.Split(key, ".") {
		if index > 0 && mask>>(index-1)&1 == 1 {
			path[len(path)-1] += "." + segment
		} else {
			path = append(path, segment)
		}
	}
	return path
}

// inferPath is resolvePath by the names of the file alone.
func (d *Document) inferPath(key string) (path []string) {
	mapping := d.root.Content[0]
	if name, isEscaped := spec.UnescapeKey(key); isEscaped && findMember(mapping, key) == nil {
		return []string{name}
	}
	for rest := key; rest != ""; {
		var name string
		name, rest = splitKey(mapping, rest)
		child := findMember(mapping, name)
		// A built-in key is one member of the file, unless the file has a mapping for its section.
		if len(path) == 0 && child == nil && spec.IsBuiltInKey(key) && !slices.Contains(d.NestedKeys, key) {
			return []string{key}
		}
		// A dotted name with a value shows that its mapping is flat, as with the levels of "org.example" and "org.example.sql".
		if child != nil && child.Kind != yaml.MappingNode && resolveTag(child) != nullTag && rest != "" && strings.Contains(name, ".") {
			return append(path, name+"."+rest)
		}
		if child == nil || child.Kind != yaml.MappingNode {
			child = newMapping()
		}
		path, mapping = append(path, name), child
	}
	return path
}

// IndexDottedNames returns revision.Leaf.DottedNames for those of keys that the file spells with a dot inside a name.
// It omits built-in keys, which have a spelling of their own.
func (d *Document) IndexDottedNames(keys []string) map[string]uint64 {
	masks := map[string]uint64{}
	addPath := func(path []string) {
		key, firstDot := strings.Join(path, "."), 0
		if len(path) > strings.Count(key, ".") || spec.IsBuiltInKey(key) || d.findNode(path) == nil {
			return
		}
		for _, name := range path {
			dotCount := strings.Count(name, ".")
			masks[key] |= (1<<dotCount - 1) << firstDot
			firstDot += dotCount + 1
		}
	}
	for _, key := range keys {
		// The dot after a value is inside the names that extend it, which its report omits.
		if d.hasNamesBesideValue(key) {
			masks[key] |= 1 << strings.Count(key, ".")
		}
		if strings.Contains(key, ".") {
			addPath(d.resolvePath(key))
			continue
		}
		// No key has the whole top level, so the text of their first segment stands for the dotted names there.
		for _, path := range listDottedMembers(d.root.Content[0], key) {
			addPath(path)
		}
	}
	return masks
}

// findNode returns the value at path, or nil.
func (d *Document) findNode(path []string) *yaml.Node {
	node := d.root.Content[0]
	for _, name := range path {
		if node == nil || node.Kind != yaml.MappingNode {
			return nil
		}
		node = findMember(node, name)
	}
	return node
}

// listDottedMembers returns the paths of the members of key that lie beside it, as "cache.size" does for cache.
func listDottedMembers(mapping *yaml.Node, key string) (paths [][]string) {
	for _, entry := range listMembers(mapping) {
		if strings.HasPrefix(entry.name, key+".") {
			paths = append(paths, []string{entry.name})
		} else if rest, isParent := strings.CutPrefix(key, entry.name+"."); isParent && entry.value.Kind == yaml.MappingNode {
			for _, path := range listDottedMembers(entry.value, rest) {
				paths = append(paths, append([]string{entry.name}, path...))
			}
		}
	}
	return paths
}

// findOwnIndex returns the index of a name in mapping.Content, or -1. It ignores merged members.
func findOwnIndex(mapping *yaml.Node, name string) int {
	for index := 0; index < len(mapping.Content); index += 2 {
		if resolveAlias(mapping.Content[index]).Value == name {
			return index
		}
	}
	return -1
}

// findMergedMember returns the value that mapping's merge key has for name, or nil.
func findMergedMember(mapping *yaml.Node, name string) *yaml.Node {
	index := findOwnIndex(mapping, "<<")
	if index < 0 {
		return nil
	}
	return findMember(&yaml.Node{Content: mapping.Content[index : index+2]}, name)
}

// setMember gives path a value, or removes it if value is nil, together with the mappings that this empties.
func (d *Document) setMember(mapping *yaml.Node, path []string, value *yaml.Node) error {
	name := path[0]
	merged := findMergedMember(mapping, name)
	if len(path) > 1 {
		child := newMapping()
		if current := findMember(mapping, name); current != nil && resolveTag(current) != nullTag {
			child = d.detachNode(mapping, current)
		}
		if child.Kind != yaml.MappingNode {
			return fmt.Errorf("%q %w", name, revision.ErrNotMapping)
		}
		if err := d.setMember(child, path[1:], value); err != nil {
			return err
		}
		if len(child.Content) > 0 {
			value = child
		} else if merged != nil && isEqualNode(merged, child) {
			merged = nil // The merge key provides the empty mapping.
		}
	}
	if value == nil && merged != nil {
		d.removeMergedMember(mapping, name)
	}
	d.replaceMember(mapping, name, value)
	return nil
}

// removeMergedMember replaces the value of mapping's merge key by a copy without name, so that the anchor keeps it.
func (d *Document) removeMergedMember(mapping *yaml.Node, name string) {
	merge := copyNode(mapping.Content[findOwnIndex(mapping, "<<")+1])
	sources := []*yaml.Node{merge}
	if merge.Kind == yaml.SequenceNode {
		sources = merge.Content
	}
	for _, source := range sources {
		if findMergedMember(source, name) != nil {
			d.removeMergedMember(source, name)
		}
		d.replaceMember(source, name, nil)
	}
	if !slices.ContainsFunc(sources, func(source *yaml.Node) bool { return len(source.Content) > 0 }) {
		merge = nil
	}
	d.replaceMember(mapping, "<<", merge)
}

// detachNode returns a version of node, a value of mapping, whose edits change no other key.
func (d *Document) detachNode(mapping, node *yaml.Node) *yaml.Node {
	if node.Anchor == "" && slices.Contains(mapping.Content, node) {
		return node
	}
	return copyNode(node)
}

func (d *Document) replaceMember(mapping *yaml.Node, name string, value *yaml.Node) {
	index := findOwnIndex(mapping, name)
	if index < 0 {
		if value != nil {
			mapping.Content = append(mapping.Content, newSiblingName(mapping, name), value)
		}
		return
	}
	key, previous := mapping.Content[index], mapping.Content[index+1]
	if value == previous {
		return
	}
	d.expandAliases(previous)
	if value != nil {
		mapping.Content[index+1], value.LineComment = value, cmp.Or(previous.LineComment, key.LineComment)
		key.LineComment = ""
		return
	}
	mapping.Content = slices.Delete(mapping.Content, index, index+2)
	d.keepComment(mapping, index, joinComments(key.HeadComment, previous.FootComment, key.FootComment))
}

// keepComment attaches the comment lines around the entry that was removed at index to a neighbour.
func (d *Document) keepComment(mapping *yaml.Node, index int, comment string) {
	switch {
	case index < len(mapping.Content):
		mapping.Content[index].HeadComment = joinComments(comment, mapping.Content[index].HeadComment)
	case index > 0:
		mapping.Content[index-2].FootComment = joinComments(mapping.Content[index-2].FootComment, comment)
	case mapping == d.root.Content[0]:
		d.root.HeadComment = joinComments(d.root.HeadComment, comment)
	default:
		mapping.FootComment = joinComments(comment, mapping.FootComment)
	}
}

func joinComments(comments ...string) string {
	return strings.Join(slices.DeleteFunc(comments, func(comment string) bool { return comment == "" }), "\n")
}

// expandAliases replaces the aliases of removed, and of the nodes inside it, by copies.
func (d *Document) expandAliases(removed *yaml.Node) {
	visitNodes(removed, func(anchored *yaml.Node) {
		if anchored.Anchor == "" {
			return
		}
		visitNodes(d.root, func(node *yaml.Node) {
			if node.Alias == anchored {
				replaceKeepingComments(node, copyNode(anchored))
			}
		})
	})
}

// keepEqualMembers gives the members of the mapping value the names and comments that they have in previous, and those with an equal value also its spelling.
func keepEqualMembers(value, previous *yaml.Node) {
	if value.Kind != yaml.MappingNode || previous.Kind != yaml.MappingNode {
		return
	}
	for entry := range slices.Chunk(value.Content, 2) {
		index := findOwnIndex(previous, entry[0].Value)
		if index < 0 {
			continue
		}
		old := copyNode(previous.Content[index+1])
		if entry[0] = copyNode(previous.Content[index]); hasEqualJSON(entry[1], old) {
			entry[1] = old
		} else {
			entry[1].LineComment = old.LineComment
			keepEqualMembers(entry[1], old)
		}
	}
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

func visitNodes(node *yaml.Node, visit func(*yaml.Node)) {
	visit(node)
	for _, child := range node.Content {
		visitNodes(child, visit)
	}
}
