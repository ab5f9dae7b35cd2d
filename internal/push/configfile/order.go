package configfile

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"go.yaml.in/yaml/v4"
)

func listNames(mapping *yaml.Node) (names []string) {
	for _, entry := range listMembers(mapping) {
		names = append(names, entry.name)
	}
	return names
}

// copyMemberOrder orders each mapping in value, whose members are sorted, as an equal one in previous, the first with its names, or the
// first with most of them. If that would move a name of its old version, it has that version's order. Other names come last.
func copyMemberOrder(value, previous *yaml.Node) {
	formatNames := func(mapping *yaml.Node) string {
		return fmt.Sprintf("%q", slices.Sorted(slices.Values(listNames(mapping))))
	}
	templates := map[string]*yaml.Node{}
	var distinctTemplates []*yaml.Node
	visitNodes(copyNode(previous), func(node *yaml.Node) {
		if node.Kind != yaml.MappingNode {
			return
		}
		if templates[formatNames(node)] == nil {
			distinctTemplates = append(distinctTemplates, node)
		}
		for _, text := range []string{formatTypedValue(node), formatNames(node)} {
			templates[text] = cmp.Or(templates[text], node)
		}
	})
	var sortMembers func(node, old *yaml.Node)
	sortMembers = func(node, old *yaml.Node) {
		old = selectSameKind(old, node)
		if node.Kind == yaml.SequenceNode {
			for index, oldItem := range matchItems(old.Content, node.Content) {
				sortMembers(node.Content[index], oldItem)
			}
		}
		if node.Kind != yaml.MappingNode {
			return
		}
		template := cmp.Or(templates[formatTypedValue(node)], templates[formatNames(node)])
		if template == nil {
			template = findClosestMapping(distinctTemplates, node)
		}
		if !preservesOrder(template, old, node) {
			template = old
		}
		indexes, pairs := indexNames(template), slices.Collect(slices.Chunk(node.Content, 2))
		getRank := func(pair []*yaml.Node) int { return cmp.Or(indexes[pair[0].Value], math.MaxInt) }
		slices.SortStableFunc(pairs, func(a, b []*yaml.Node) int { return cmp.Compare(getRank(a), getRank(b)) })
		node.Content = slices.Concat(pairs...)
		for _, pair := range pairs {
			if len(pair[1].Content) > 0 {
				sortMembers(pair[1], findMember(old, pair[0].Value))
			}
		}
	}
	sortMembers(value, previous)
}

// preservesOrder reports whether template has the names that old and node share, in the order of old.
func preservesOrder(template, old, node *yaml.Node) bool {
	templateIndexes, nodeIndexes, lastIndex := indexNames(template), indexNames(node), 0
	for _, name := range listNames(old) {
		if nodeIndexes[name] == 0 {
			continue
		}
		if templateIndexes[name] <= lastIndex {
			return false
		}
		lastIndex = templateIndexes[name]
	}
	return true
}

// selectSameKind returns old, or an empty node of the kind of node if old is nil or of another kind.
func selectSameKind(old, node *yaml.Node) *yaml.Node {
	if old == nil || resolveAlias(old).Kind != node.Kind {
		return &yaml.Node{Kind: node.Kind}
	}
	return resolveAlias(old)
}

// indexNames returns the position of each name of mapping, from 1.
func indexNames(mapping *yaml.Node) map[string]int {
	indexes := map[string]int{}
	for index, name := range listNames(mapping) {
		indexes[name] = index + 1
	}
	return indexes
}

// findClosestMapping returns the first of candidates with the most names of mapping, or an empty one if none has two.
func findClosestMapping(candidates []*yaml.Node, mapping *yaml.Node) *yaml.Node {
	closest, maxCommonCount, indexes := newMapping(), 1, indexNames(mapping)
	for _, candidate := range candidates {
		commonNames := slices.DeleteFunc(listNames(candidate), func(name string) bool { return indexes[name] == 0 })
		if len(commonNames) > maxCommonCount {
			closest, maxCommonCount = candidate, len(commonNames)
		}
	}
	return closest
}

// findMissingPrefix returns the shortest prefix of path that the file lacks, or nil.
func (d *Document) findMissingPrefix(path []string) []string {
	for depth := range path {
		if d.findNode(path[:depth+1]) == nil {
			return path[:depth+1]
		}
	}
	return nil
}

// restorePosition moves the entry at path, which was just appended, to its position in previous. An entry is in previous
// if an earlier key of the same write removed it, or its last member. Otherwise a revert takes the position from the outline.
func (d *Document) restorePosition(path []string, previous *Document) {
	parentPath, name := path[:len(path)-1], path[len(path)-1]
	mapping, oldMapping := d.findNode(parentPath), previous.findNode(parentPath)
	if d.findNode(path) == nil {
		return
	}
	if previous.findNode(path) == nil {
		if d.IsRevert && d.findOutlineName(parentPath, name) != nil && findOwnIndex(mapping, name) == len(mapping.Content)-2 {
			moveLastEntry(mapping, d.listOutlineSuccessors(parentPath, name))
		}
		return
	}
	index, lastIndex := findOwnIndex(oldMapping, name), len(mapping.Content)-2
	if index < 0 || findOwnIndex(mapping, name) != lastIndex {
		return
	}
	if lastIndex > 0 { // Otherwise no neighbour has its comment.
		mapping.Content[lastIndex].HeadComment = oldMapping.Content[index].HeadComment
	}
	moveLastEntry(mapping, listOwnNames(oldMapping.Content[index+2:]))
}

// listOwnNames returns the names in a part of a mapping's content.
func listOwnNames(content []*yaml.Node) (names []string) {
	for pair := range slices.Chunk(content, 2) {
		names = append(names, pair[0].Value)
	}
	return names
}

// checkOrder returns an error if a mapping of actual has names of expected in another order. Names from a merge key have no position.
func checkOrder(actual, expected *yaml.Node) (err error) {
	switch actual, expected = resolveAlias(actual), resolveAlias(expected); {
	case actual.Kind != expected.Kind:
	case expected.Kind == yaml.SequenceNode:
		for index := range min(len(actual.Content), len(expected.Content)) {
			err = cmp.Or(err, checkOrder(actual.Content[index], expected.Content[index]))
		}
	case expected.Kind == yaml.MappingNode:
		lastIndex := -1
		for pair := range slices.Chunk(expected.Content, 2) {
			index := findOwnIndex(actual, pair[0].Value)
			if index < 0 || pair[0].Value == "<<" {
				continue
			}
			if index < lastIndex {
				return fmt.Errorf("hosts would have %q before %q, because a push moves no existing name; give the new version that order",
					pair[0].Value, actual.Content[lastIndex].Value)
			}
			lastIndex, err = index, cmp.Or(err, checkOrder(actual.Content[index+1], pair[1]))
		}
	}
	return err
}

// matchItems returns the old version of each of newItems: an equal item, or else the one at its index among the items
// without an equal one, if both lists have as many of those. The result for any other item is nil.
func matchItems(oldItems, newItems []*yaml.Node) []*yaml.Node {
	oldIndexes := map[string][]int{}
	for index, item := range oldItems {
		text := formatTypedValue(item)
		oldIndexes[text] = append(oldIndexes[text], index)
	}
	matches, unmatched := make([]*yaml.Node, len(newItems)), slices.Clone(oldItems)
	var editedIndexes []int
	for index, item := range newItems {
		if text := formatTypedValue(item); len(oldIndexes[text]) > 0 {
			oldIndex := oldIndexes[text][0]
			matches[index], unmatched[oldIndex], oldIndexes[text] = oldItems[oldIndex], nil, oldIndexes[text][1:]
		} else {
			editedIndexes = append(editedIndexes, index)
		}
	}
	if unmatched = slices.DeleteFunc(unmatched, func(item *yaml.Node) bool { return item == nil }); len(unmatched) == len(editedIndexes) {
		for position, index := range editedIndexes {
			matches[index] = unmatched[position]
		}
	}
	return matches
}
