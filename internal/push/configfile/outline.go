package configfile

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/kobaltline/twin/internal/push/revision"
)

// Outline holds the relations between keys that writes have dissolved, which the Original of no single key has.
// With it, reverts restore a file in any order.
type Outline struct {
	// Names holds the names of the mappings that contain a written key, by their JSON pointers, including those that writes have removed.
	Names   map[string][]outlineName `json:"names,omitempty"`
	Anchors []anchorUse              `json:"anchors,omitempty"`
}

type outlineName struct {
	Name string `json:"name"`
	// IsWritten is true if a write may have removed the name, and Comment then holds the lines that this leaves on a neighbour.
	IsWritten bool   `json:"written,omitempty"`
	Comment   string `json:"comment,omitempty"`
	// FormerSuccessors holds the names that followed it before its removal, if a forward write has added it again at another position.
	FormerSuccessors []string `json:"former_successors,omitempty"`
}

// anchorUse is a YAML anchor, with one of its aliases unless AliasPath is empty. The paths hold names and indexes of lists.
type anchorUse struct {
	Name      string   `json:"name"`
	Path      []string `json:"path"`
	AliasPath []string `json:"alias_path,omitempty"`
	// MergedNames holds the members that the alias's mapping has got from it, if the alias is the value of a merge key.
	MergedNames []string `json:"merged_names,omitempty"`
	// IsReverted is true if the latest write of an overlapping key was a revert.
	IsReverted bool `json:"reverted,omitempty"`
}

func formatPointer(path []string) (pointer string) {
	for _, name := range path {
		pointer += "/" + pointerEscaper.Replace(name)
	}
	return pointer
}

// UpdateOutline adds to d.Outline what a write of keys may dissolve. It precedes AddOriginal.
func (d *Document) UpdateOutline(keys []string) {
	if d.Outline.Names == nil {
		d.Outline.Names = map[string][]outlineName{}
	}
	for _, key := range keys {
		for _, path := range d.listPaths(key) {
			for depth := range path {
				d.updateNames(path[:depth], path[depth])
			}
		}
		if path := d.findMissingPrefix(d.resolvePath(key)); path != nil && !d.IsRevert {
			if entry := d.findOutlineName(path[:len(path)-1], path[len(path)-1]); entry != nil && entry.FormerSuccessors == nil {
				entry.FormerSuccessors = d.listOutlineSuccessors(path[:len(path)-1], entry.Name)
			}
		}
	}
	d.updateAnchors(keys)
}

// updateNames stores the current names of the mapping at path, and keeps each removed one before the first of its successors.
func (d *Document) updateNames(path []string, writtenName string) {
	mapping, stored := d.findNode(path), d.Outline.Names[formatPointer(path)]
	indexes, storedEntries := map[string]int{}, map[string]outlineName{}
	for index, name := range listOwnNames(mapping.Content) {
		indexes[name] = index + 1
	}
	// The names without a successor in the file have the index 0.
	removedBefore, nextIndex := map[int][]outlineName{}, 0
	for _, entry := range slices.Backward(stored) {
		storedEntries[entry.Name] = entry
		if index := indexes[entry.Name]; index != 0 {
			nextIndex = min(index, cmp.Or(nextIndex, index))
		} else if entry.IsWritten {
			removedBefore[nextIndex] = slices.Insert(removedBefore[nextIndex], 0, entry)
		}
	}
	inherited := d.listRemovedNames(path)
	var names []outlineName
	for pair := range slices.Chunk(mapping.Content, 2) {
		entry := storedEntries[pair[0].Value]
		if entry.Name = pair[0].Value; entry.Name == writtenName {
			entry.IsWritten, entry.Comment = true, joinComments(pair[0].HeadComment, pair[1].FootComment, pair[0].FootComment)
			for _, other := range inherited {
				removeCommentLines(&entry.Comment, other.Comment)
			}
		}
		names = append(append(names, removedBefore[indexes[entry.Name]]...), entry)
	}
	d.Outline.Names[formatPointer(path)] = append(names, removedBefore[0]...)
}

func (d *Document) findOutlineName(path []string, name string) *outlineName {
	names := d.Outline.Names[formatPointer(path)]
	if index := slices.IndexFunc(names, func(entry outlineName) bool { return entry.Name == name }); index >= 0 {
		return &names[index]
	}
	return nil
}

// moveReaddedName moves a name of the mapping at path back before successors, if a write has added it again. It leaves one that a person has moved.
func (d *Document) moveReaddedName(path []string, name string, successors []string) {
	mapping := d.findNode(path)
	entry, index := d.findOutlineName(path, name), findOwnIndex(mapping, name)
	isSuccessor := func(other string) bool { return slices.Contains(successors, other) }
	if entry != nil && len(entry.FormerSuccessors) > 0 && index > 0 && slices.ContainsFunc(listOwnNames(mapping.Content[:index]), isSuccessor) && !hasAlias(mapping.Content[index+1]) {
		mapping.Content = slices.Concat(mapping.Content[:index], mapping.Content[index+2:], mapping.Content[index:index+2])
		moveLastEntry(mapping, successors)
	}
}

// omitReturnedNames returns the successors of name without those that a write had added again behind it, and that a revert has since moved back.
func (d *Document) omitReturnedNames(path []string, name string, successors []string) (remaining []string) {
	indexes, maxIndex := indexNames(d.findNode(path)), 0
	for _, successor := range successors {
		if indexes[successor] > maxIndex || !slices.Contains(cmp.Or(d.findOutlineName(path, successor), &outlineName{}).FormerSuccessors, name) {
			remaining, maxIndex = append(remaining, successor), max(maxIndex, indexes[successor])
		}
	}
	return remaining
}

func hasAlias(node *yaml.Node) bool {
	return node.Kind == yaml.AliasNode || slices.ContainsFunc(node.Content, hasAlias)
}

// listRemovedNames returns those of the mapping at path that have comments.
func (d *Document) listRemovedNames(path []string) []outlineName {
	return slices.DeleteFunc(slices.Clone(d.Outline.Names[formatPointer(path)]), func(entry outlineName) bool {
		return entry.Comment == "" || findMember(d.findNode(path), entry.Name) != nil
	})
}

// listSuccessors returns the names that follow the one at index in the mapping at path, including removed ones.
func (d *Document) listSuccessors(path []string, index int) []string {
	mapping := d.findNode(path)
	if name := mapping.Content[index].Value; d.findOutlineName(path, name) != nil {
		return d.listOutlineSuccessors(path, name)
	}
	return listOwnNames(mapping.Content[index+2:])
}

// listOutlineSuccessors requires that the outline has name.
func (d *Document) listOutlineSuccessors(path []string, name string) (successors []string) {
	names := d.Outline.Names[formatPointer(path)]
	for _, entry := range names[1+slices.IndexFunc(names, func(entry outlineName) bool { return entry.Name == name }):] {
		successors = append(successors, entry.Name)
	}
	return successors
}

// removeCommentLines removes the first occurrence of the whole lines from comment, and reports whether there is one.
func removeCommentLines(comment *string, lines string) bool {
	before, after, found := strings.Cut("\n"+*comment+"\n", "\n"+lines+"\n")
	if found = found && lines != ""; found {
		*comment = strings.TrimSuffix(strings.TrimPrefix(before+"\n"+after, "\n"), "\n")
	}
	return found
}

// visitPaths calls visit for each value within node in the file's order. It follows no alias.
func visitPaths(node *yaml.Node, path []string, visit func(path []string, node *yaml.Node)) {
	visit(path, node)
	for index, child := range node.Content {
		if node.Kind == yaml.SequenceNode {
			visitPaths(child, append(slices.Clip(path), strconv.Itoa(index)), visit)
		} else if index%2 == 1 {
			visitPaths(child, append(slices.Clip(path), node.Content[index-1].Value), visit)
		}
	}
}

func (u anchorUse) formatPointers() [2]string {
	return [2]string{formatPointer(u.Path), formatPointer(u.AliasPath)}
}

func (u anchorUse) isMerge() bool {
	return len(u.AliasPath) > 0 && u.AliasPath[len(u.AliasPath)-1] == "<<"
}

// getMappingPath returns the path of the collection that holds the alias.
func (u anchorUse) getMappingPath() []string {
	return slices.Clip(u.AliasPath[:max(0, len(u.AliasPath)-1)])
}

// overlapsAny reports whether a write of keys can change the anchor or the alias. A merge key stands for its mapping.
func (u anchorUse) overlapsAny(keys []string) bool {
	overlaps := func(path []string) bool {
		if index := slices.Index(path, "<<"); index >= 0 {
			path = path[:index]
		}
		joined := revision.Path(strings.Join(path, "."))
		return joined == "" || slices.ContainsFunc(keys, func(key string) bool { return joined.Overlaps(revision.ParsePath(key)) })
	}
	return overlaps(u.Path) || len(u.AliasPath) > 0 && overlaps(u.AliasPath)
}

// indexedNode is a value with the index of each node on its path, by which values sort in the file's order.
type indexedNode struct {
	*yaml.Node
	indexes []int
}

func (n indexedNode) isBefore(other indexedNode) bool {
	return slices.Compare(n.indexes, other.indexes) < 0
}

// findIndexedNode returns the value that visitPaths visits with path, or no Node.
func (d *Document) findIndexedNode(path []string) indexedNode {
	found := indexedNode{Node: d.root.Content[0]}
	for _, name := range path {
		index := 1
		if found.Kind == yaml.SequenceNode {
			var err error
			if index, err = strconv.Atoi(name); err != nil {
				return indexedNode{}
			}
		}
		for found.Kind == yaml.MappingNode && index < len(found.Content) && found.Content[index-1].Value != name {
			index += 2
		}
		if index < 0 || index >= len(found.Content) {
			return indexedNode{}
		}
		found = indexedNode{found.Content[index], append(found.indexes, index)}
	}
	return found
}

// findEnds returns nil unless the file has the anchor's value, and after it an equal one in the place of the alias if u has any.
func (u anchorUse) findEnds(d *Document) (anchored, alias *yaml.Node) {
	first, second := d.findIndexedNode(u.Path), d.findIndexedNode(u.AliasPath)
	switch {
	case first.Node == nil || first.Kind == yaml.AliasNode:
	case len(u.AliasPath) == 0:
		return first.Node, nil
	case second.Node != nil && first.isBefore(second) && isEqualNode(first.Node, second.Node) && len(listRespelledKeys(first.Node, second.Node, "")) == 0:
		return first.Node, second.Node
	}
	return nil, nil
}

// updateAnchors also forgets the uses that a revert has restored, so that no later one undoes their removal by hand.
func (d *Document) updateAnchors(keys []string) {
	uses := slices.DeleteFunc(d.Outline.Anchors, func(use anchorUse) bool {
		anchored, _ := use.findEnds(d)
		isUnmerged := func(name string) bool {
			return findMember(anchored, name) == nil || d.findIndexedNode(append(use.getMappingPath(), name)).Node != nil
		}
		return use.IsReverted && anchored != nil && !slices.ContainsFunc(use.MergedNames, isUnmerged)
	})
	storedIndexes := map[[2]string]int{}
	for index, use := range uses {
		storedIndexes[use.formatPointers()] = index
	}
	paths := map[*yaml.Node][]string{}
	visitPaths(d.root.Content[0], nil, func(path []string, node *yaml.Node) {
		var use anchorUse
		if node.Anchor != "" {
			use, paths[node] = anchorUse{Name: node.Anchor, Path: path}, path
		} else if node.Kind == yaml.AliasNode {
			use = anchorUse{Name: node.Value, Path: paths[node.Alias], AliasPath: path}
		}
		if len(use.Path) == 0 || !use.overlapsAny(keys) {
			return
		}
		if mapping := d.findIndexedNode(use.getMappingPath()).Node; use.isMerge() && mapping != nil {
			use.MergedNames = slices.DeleteFunc(listNames(node.Alias), func(name string) bool { return findOwnIndex(mapping, name) >= 0 })
		}
		if index, isStored := storedIndexes[use.formatPointers()]; isStored {
			use.MergedNames = slices.Compact(slices.Sorted(slices.Values(append(use.MergedNames, uses[index].MergedNames...))))
			uses[index] = anchorUse{}
		}
		uses = append(uses, use)
	})
	uses = slices.DeleteFunc(uses, func(use anchorUse) bool { return len(use.Path) == 0 })
	for index, use := range uses {
		if use.overlapsAny(keys) {
			uses[index].IsReverted = d.IsRevert
		}
	}
	d.Outline.Anchors = uses
}

// restoreAnchors follows a revert. It changes no value: an alias returns only in the place of an equal value.
func (d *Document) restoreAnchors() {
	anchoredNodes := map[string][]*yaml.Node{}
	visitNodes(d.root, func(node *yaml.Node) {
		if node.Anchor != "" {
			anchoredNodes[node.Anchor] = append(anchoredNodes[node.Anchor], node)
		}
	})
	for _, use := range d.Outline.Anchors {
		if !use.IsReverted || !d.isYAML() {
			continue
		}
		if use.isMerge() {
			d.restoreMergedMembers(use)
		}
		anchored, alias := use.findEnds(d)
		isNameTaken := slices.ContainsFunc(anchoredNodes[use.Name], func(node *yaml.Node) bool { return node.Anchor == use.Name && node != anchored })
		if anchored == nil || isNameTaken || anchored.Anchor != "" && anchored.Anchor != use.Name {
			continue
		}
		anchoredNodes[use.Name] = []*yaml.Node{anchored}
		if anchored.Anchor = use.Name; alias != nil && alias.Kind != yaml.AliasNode {
			d.expandAliases(alias)
			replaceKeepingComments(alias, &yaml.Node{Kind: yaml.AliasNode, Value: use.Name, Alias: anchored})
		}
	}
}

// restoreMergedMembers gives the merge key of use a copy of its anchor's value if that changes no member of its mapping,
// and removes the own members that were merged before and equal the anchor's.
func (d *Document) restoreMergedMembers(use anchorUse) {
	source, mapping := d.findIndexedNode(use.Path), d.findIndexedNode(use.getMappingPath())
	if source.Node == nil || mapping.Node == nil || source.Kind != yaml.MappingNode || mapping.Kind != yaml.MappingNode || !source.isBefore(mapping) {
		return
	}
	merge := []*yaml.Node{{Kind: yaml.ScalarNode, Tag: mergeTag, Value: "<<"}, copyNode(source.Node)}
	content, index := slices.Clone(mapping.Content), findOwnIndex(mapping.Node, "<<")
	if index < 0 {
		content = slices.Concat(merge, content)
	} else if isEqualNode(content[index+1], source.Node) {
		merge = nil
	} else {
		content[index+1] = merge[1]
	}
	merged := &yaml.Node{Kind: yaml.MappingNode, Content: content}
	if formatTypedValue(merged) != formatTypedValue(mapping.Node) || len(listRespelledKeys(merged, mapping.Node, "")) > 0 {
		return
	}
	if index >= 0 && merge != nil {
		d.expandAliases(mapping.Content[index+1])
	}
	mapping.Content = content
	for _, name := range use.MergedNames {
		own, shared := findMember(mapping.Node, name), findMember(source.Node, name)
		if shared != nil && isEqualNode(own, shared) && len(listRespelledKeys(own, shared, "")) == 0 {
			d.replaceMember(mapping.Node, name, nil)
		}
	}
}

func replaceKeepingComments(node, replacement *yaml.Node) {
	replacement.HeadComment, replacement.LineComment, replacement.FootComment = node.HeadComment, node.LineComment, node.FootComment
	*node = *replacement
}
