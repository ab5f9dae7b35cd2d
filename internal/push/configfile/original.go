package configfile

import (
	"cmp"
	"encoding/json"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/kobaltline/twin/internal/push/revision"
)

// maxOriginalCount bounds the originals of one key.
const maxOriginalCount = 16

// Original is how a file spelled the value of a key, which its JSON text does not say: dotted names, the
// positions of entries, comments, and YAML's tags and quotes.
type Original struct {
	Key     string          `json:"key"`
	Value   string          `json:"value"`
	Entries []originalEntry `json:"entries"`
	// Service is that of the host when the spelling was saved.
	Service string `json:"service,omitempty"`
	// Sources holds the rollout of each leaf that is not the host's own. It is nil if they are unknown, as after an older release.
	Sources map[revision.Path]string `json:"sources,omitzero"`
}

// originalEntry is an entry of the file that held the key or one of its members.
type originalEntry struct {
	Path []string `json:"path"`
	// Successors holds, for each name of Path, the names that followed it in its mapping.
	Successors [][]string `json:"successors"`
	// ParentComments holds the comments of the entries that contain this one. Removing their last member removes those too.
	ParentComments []entryComments `json:"parent_comments,omitempty"`
	// ParentTags holds the tags of those entries' mappings, or "".
	ParentTags []string `json:"parent_tags,omitempty"`
	// RemovedNames holds, for each name of Path, the names that writes had removed from its mapping, and whose comments it may have taken over.
	RemovedNames [][]outlineName `json:"removed_names,omitempty"`
	// MergedDepth is the length of the shortest prefix of Path that came from a merge key, or 0.
	MergedDepth int `json:"merged_depth,omitempty"`
	// Text is a document with only this entry. It is YAML unless IsJSON is true.
	Text   string `json:"text"`
	IsJSON bool   `json:"json,omitempty"`
}

// entryComments holds the comments before an entry, on its line, and after it.
type entryComments struct {
	Head string `json:"head,omitempty"`
	Line string `json:"line,omitempty"`
	Foot string `json:"foot,omitempty"`
}

// AddOriginal adds the current spelling of a result of ListOriginalKeys to originals, which all belong to that key. Beyond
// maxOriginalCount it drops the second, because the first is the host's own value. It keeps an equal value from another source, such as off beside "off".
func (d *Document) AddOriginal(originals []Original, key, service string) ([]Original, error) {
	if section, isSection := strings.CutSuffix(key, sectionSuffix); isSection {
		return d.updateEmptySection(originals, section)
	}
	value, err := d.GetValue(key)
	if err != nil || value == "" {
		return originals, err
	}
	original := Original{Key: key, Value: value, Service: service, Sources: d.indexHeldSources(key, value)}
	for _, path := range d.listPaths(key) {
		entry, err := d.describeEntry(path)
		if err != nil {
			return nil, err
		}
		original.Entries = append(original.Entries, entry)
	}
	isSame := func(other Original) bool {
		return reflect.DeepEqual(other.Sources, original.Sources) && isEqualValue(other.Value, value)
	}
	if index := slices.IndexFunc(originals, isSame); index >= 0 {
		return slices.Concat(originals[:index], []Original{original}, originals[index+1:]), nil
	}
	if len(originals) >= maxOriginalCount {
		originals = slices.Concat(originals[:1], originals[2:])
	}
	return append(originals, original), nil
}

func (d *Document) describeEntry(path []string) (originalEntry, error) {
	entry, node := originalEntry{Path: path, Successors: make([][]string, len(path))}, d.root.Content[0]
	var key, own *yaml.Node
	for depth, name := range path {
		key, own = newName(name), nil
		if index := findOwnIndex(node, name); index >= 0 {
			key, own = copyNode(node.Content[index]), node.Content[index+1]
			entry.Successors[depth] = d.listSuccessors(path[:depth], index)
		} else if entry.MergedDepth == 0 {
			entry.MergedDepth = depth + 1
		}
		entry.RemovedNames = append(entry.RemovedNames, slices.DeleteFunc(d.listRemovedNames(path[:depth]), func(removed outlineName) bool {
			return !strings.Contains(key.HeadComment+"\n"+key.FootComment, removed.Comment)
		}))
		if node = findMember(node, name); depth < len(path)-1 {
			entry.ParentComments = append(entry.ParentComments, entryComments{key.HeadComment, cmp.Or(key.LineComment, node.LineComment), key.FootComment})
			entry.ParentTags = append(entry.ParentTags, describeStyle(node, false))
		}
	}
	formatDocument := formatYAML
	if entry.IsJSON = !d.isYAML(); entry.IsJSON {
		formatDocument = formatJSON
	}
	value := copyNode(node)
	if own != nil { // An alias has its own comments.
		value.HeadComment, value.LineComment, value.FootComment = own.HeadComment, own.LineComment, own.FootComment
	}
	text, err := formatDocument(newDocumentNode(key, value))
	entry.Text = string(text)
	return entry, err
}

// ExtractOriginal returns the spelling that key has with value in the latest such one of parents, which belong to mappings that contain it.
// It returns none if one of originals has that value.
func (d *Document) ExtractOriginal(key, value string, originals, parents []Original) ([]Original, error) {
	if value == "" || findOriginal(originals, key, value) >= 0 {
		return nil, nil
	}
	for _, parent := range slices.Backward(parents) {
		earlier := &Document{path: d.path, root: newDocumentNode(), Outline: d.Outline}
		if err := earlier.restoreOriginal(parent); err != nil {
			return nil, err
		}
		extracted, err := earlier.AddOriginal(nil, key, parent.Service)
		if err != nil {
			return nil, err
		}
		if findOriginal(extracted, key, value) < 0 {
			continue
		}
		// earlier lacks the names beside the parent.
		for _, entry := range extracted[0].Entries {
			for _, outer := range parent.Entries {
				if len(outer.Path) <= len(entry.Path) && slices.Equal(outer.Path, entry.Path[:len(outer.Path)]) {
					copy(entry.Successors, outer.Successors)
				}
			}
		}
		return extracted, nil
	}
	return nil, nil
}

func (e *originalEntry) parseText() (*yaml.Node, error) {
	if e.IsJSON {
		return parseJSONWithComments([]byte(e.Text))
	}
	root := newDocumentNode()
	return root, parseYAML([]byte(e.Text), root)
}

// findOriginal returns the index of the latest original of key that has a value, or -1.
func findOriginal(originals []Original, key, value string) int {
	for index, original := range slices.Backward(originals) {
		if original.Key == key && isEqualValue(original.Value, value) {
			return index
		}
	}
	return -1
}

// isEqualValue compares two JSON texts, whatever the order of their members.
func isEqualValue(a, b string) bool {
	decodeValue := func(text string) (decoded any) {
		decoder := json.NewDecoder(strings.NewReader(text))
		decoder.UseNumber()
		if err := decoder.Decode(&decoded); err != nil {
			return err
		}
		return decoded
	}
	return reflect.DeepEqual(decodeValue(a), decodeValue(b))
}

// isRestoredMember reports whether key has got its value in values, with its spelling, from the original of a mapping.
func (d *Document) isRestoredMember(key string, values map[string]string, originals []Original) bool {
	current, err := d.GetValue(key)
	return err == nil && isEqualValue(current, values[key]) && slices.ContainsFunc(originals, func(original Original) bool {
		return strings.HasPrefix(key, original.Key+".") && values[original.Key] != ""
	})
}

// setValueFromOriginals is setValue, but the members of a mapping that the key's closest original has too keep its spellings.
func (d *Document) setValueFromOriginals(key, text string, originals []Original) error {
	original := findClosestOriginal(originals, key, text)
	if original == nil {
		return d.setValue(key, text)
	}
	value, err := parseJSON([]byte(text))
	if err = cmp.Or(err, d.restoreOriginal(*original)); err != nil {
		return err
	}
	d.applyStyles(key, value)
	if mapping := d.findNode(d.resolvePath(key)); mapping != nil && mapping.Kind == yaml.MappingNode {
		d.updateMembers(mapping, value)
	}
	if current, err := d.GetValue(key); err == nil && isEqualValue(current, text) {
		return nil
	}
	return d.setValue(key, text)
}

// findClosestOriginal returns the latest of key's mappings in originals with the most leaves of the mapping text, or nil.
func findClosestOriginal(originals []Original, key, text string) (closest *Original) {
	if !strings.HasPrefix(text, "{") {
		return nil
	}
	leaves, _ := revision.ParseValues(revision.Path(key), text) // The write fails for invalid text.
	maxEqualCount := 0
	for index, original := range originals {
		// A merged mapping is restored as a reference to its anchor, which other keys share.
		if original.Key != key || !strings.HasPrefix(original.Value, "{") || len(original.Entries) != 1 || original.Entries[0].MergedDepth != 0 {
			continue
		}
		saved, _ := revision.ParseValues(revision.Path(key), original.Value) // It is a result of GetValue.
		if equalCount := len(saved.Select(func(path revision.Path) bool { return saved.GetValue(path) == leaves.GetValue(path) })); equalCount >= maxEqualCount {
			closest, maxEqualCount = &originals[index], equalCount
		}
	}
	return closest
}

// updateMembers gives mapping the members of value, and leaves those that it already has as they are.
func (d *Document) updateMembers(mapping, value *yaml.Node) {
	for _, entry := range listMembers(mapping) {
		if findMember(value, entry.name) == nil {
			d.replaceMember(mapping, entry.name, nil)
		}
	}
	for _, entry := range listMembers(value) {
		current := findMember(mapping, entry.name)
		switch {
		case current != nil && current.Kind == yaml.MappingNode && entry.value.Kind == yaml.MappingNode:
			d.updateMembers(current, entry.value)
		case current == nil || !hasEqualJSON(current, entry.value):
			d.replaceMember(mapping, entry.name, entry.value)
		}
	}
}

func hasEqualJSON(a, b *yaml.Node) bool {
	aText, aErr := appendJSON(nil, a)
	bText, bErr := appendJSON(nil, b)
	return aErr == nil && bErr == nil && isEqualValue(string(aText), string(bText))
}

// restoreMemberOriginals gives each member of key that has changed since previous, to the value of one of originals, its spelling.
func (d *Document) restoreMemberOriginals(key string, originals []Original, previous *Document) error {
	hasValue := func(document *Document, original Original) bool {
		value, err := document.GetValue(original.Key)
		return err == nil && isEqualValue(value, original.Value)
	}
	restored := slices.DeleteFunc(slices.Clone(originals), func(original Original) bool {
		return original.IsEmptySection() || !strings.HasPrefix(original.Key, key+".") || !hasValue(d, original) || hasValue(previous, original)
	})
	// Only an entry that is added again takes its position, and so does a mapping that the removals have emptied.
	var err error
	var besideEntries []originalEntry
	for index, original := range restored {
		// The dotted names beside a value are no part of it, so each has a value of its own to compare.
		if path := d.resolvePath(original.Key); !strings.HasPrefix(original.Value, "{") && len(original.Entries) > 1 {
			isBeside := func(entry originalEntry) bool { return strings.Join(entry.Path, ".") != strings.Join(path, ".") }
			restored[index].Entries = slices.DeleteFunc(slices.Clone(original.Entries), isBeside)
			for _, entry := range original.Entries {
				if isBeside(entry) && d.hasEntry(entry) && !previous.hasEntry(entry) {
					besideEntries = append(besideEntries, entry)
				}
			}
		}
	}
	for _, original := range restored {
		paths := [][]string{d.resolvePath(original.Key)}
		if strings.HasPrefix(original.Value, "{") {
			paths = d.listPaths(original.Key)
		}
		err = cmp.Or(err, d.removePaths(paths))
	}
	for _, original := range restored {
		if strings.HasPrefix(original.Value, "{") || len(original.Entries) != 1 {
			err = cmp.Or(err, d.restoreOriginal(original))
		} else {
			err = cmp.Or(err, d.restoreEntry(original.Entries[0]))
		}
	}
	for _, entry := range besideEntries {
		err = cmp.Or(err, d.removePaths([][]string{entry.Path}), d.restoreEntry(entry))
	}
	return err
}

// hasEntry reports whether the file has the value of entry at its path.
func (d *Document) hasEntry(entry originalEntry) bool {
	parsed, err := entry.parseText()
	node := d.findNode(entry.Path)
	return err == nil && node != nil && hasEqualJSON(node, parsed.Content[0].Content[1])
}

func (d *Document) restoreOriginal(original Original) error {
	// The dotted names beside a value are no part of it, unless the key's removal or a mapping has replaced them.
	if path := d.resolvePath(original.Key); d.hasNamesBesideValue(original.Key) {
		index := slices.IndexFunc(original.Entries, func(entry originalEntry) bool { return slices.Equal(entry.Path, path) })
		if index < 0 {
			return d.removePaths([][]string{path})
		}
		return d.restoreEntry(original.Entries[index])
	}
	addedPaths := slices.DeleteFunc(d.listPaths(original.Key), func(path []string) bool {
		return slices.ContainsFunc(original.Entries, func(entry originalEntry) bool { return slices.Equal(entry.Path, path) })
	})
	if err := d.removePaths(addedPaths); err != nil {
		return err
	}
	for _, entry := range original.Entries {
		if err := d.restoreEntry(entry); err != nil {
			return err
		}
	}
	return nil
}

func (d *Document) restoreEntry(entry originalEntry) error {
	parsed, err := entry.parseText()
	if err != nil {
		return err
	}
	if entry.IsJSON == d.isYAML() { // The host's file has had another format, whose comments this one cannot hold.
		visitNodes(parsed, func(node *yaml.Node) { node.HeadComment, node.LineComment, node.FootComment = "", "", "" })
		entry.ParentComments, entry.ParentTags = nil, nil
	}
	key, value := parsed.Content[0].Content[0], parsed.Content[0].Content[1]
	existingDepth := len(entry.Path)
	for d.findNode(entry.Path[:existingDepth]) == nil {
		existingDepth--
	}
	if err := d.setMember(d.root.Content[0], entry.Path, value); err != nil {
		return err
	}
	for depth := existingDepth; depth < len(entry.Path); depth++ {
		mapping := d.findNode(entry.Path[:depth])
		if added := &mapping.Content[len(mapping.Content)-2]; depth == len(entry.Path)-1 {
			*added = key
		} else if depth < len(entry.ParentComments) {
			comments := entry.ParentComments[depth]
			(*added).HeadComment, (*added).LineComment, (*added).FootComment = comments.Head, comments.Line, comments.Foot
		}
		if depth < len(entry.ParentTags) {
			applyStyle(mapping.Content[len(mapping.Content)-1], entry.ParentTags[depth])
		}
	}
	for depth, name := range entry.Path {
		mapping := d.findNode(entry.Path[:depth])
		merged := findMergedMember(mapping, name)
		if depth+1 == entry.MergedDepth && merged != nil && isEqualNode(merged, findMember(mapping, name)) {
			d.replaceMember(mapping, name, nil)
			break
		}
		if depth < existingDepth {
			d.moveReaddedName(entry.Path[:depth], name, entry.Successors[depth])
			continue
		}
		if depth < len(entry.RemovedNames) {
			removeReturnedComments(mapping, entry.RemovedNames[depth])
		}
		moveLastEntry(mapping, d.omitReturnedNames(entry.Path[:depth], name, entry.Successors[depth]))
	}
	return nil
}

// removeReturnedComments takes from the last entry of mapping the comments of those of removed that mapping has again.
func removeReturnedComments(mapping *yaml.Node, removed []outlineName) {
	key := mapping.Content[len(mapping.Content)-2]
	for _, entry := range removed {
		if findOwnIndex(mapping, entry.Name) >= 0 && !removeCommentLines(&key.HeadComment, entry.Comment) {
			removeCommentLines(&key.FootComment, entry.Comment)
		}
	}
}

// moveLastEntry moves the last entry of mapping before the first of successors. Its neighbours lose
// the comments that they took over when it was removed.
func moveLastEntry(mapping *yaml.Node, successors []string) {
	index, lastIndex := 0, len(mapping.Content)-2
	for index < lastIndex && !slices.Contains(successors, mapping.Content[index].Value) {
		index += 2
	}
	// The entry that has taken over its comments may no longer be the neighbour.
	var holders []*string
	for next := index; next < lastIndex; next += 2 {
		holders = append(holders, &mapping.Content[next].HeadComment, &mapping.Content[next].FootComment)
	}
	for previous := index - 2; previous >= 0; previous -= 2 {
		holders = append(holders, &mapping.Content[previous].FootComment)
	}
	for _, comment := range listOrphanedComments(mapping.Content[lastIndex], mapping.Content[lastIndex+1]) {
		if slices.ContainsFunc(holders, func(holder *string) bool { return removeCommentLines(holder, comment) }) {
			break
		}
	}
	mapping.Content = slices.Concat(mapping.Content[:index], mapping.Content[lastIndex:], mapping.Content[index:lastIndex])
}

// listOrphanedComments returns the texts that the removal of an entry can leave on a neighbour, the longest first: that after
// the removal of its only member, and that after its own.
func listOrphanedComments(key, value *yaml.Node) (comments []string) {
	var innerComments []string
	if value.Kind == yaml.MappingNode && len(value.Content) == 2 {
		innerComments = listOrphanedComments(value.Content[0], value.Content[1])
	}
	for _, inner := range append(innerComments, "") {
		comments = append(comments, joinComments(key.HeadComment, inner, value.FootComment, key.FootComment))
	}
	return slices.Compact(comments)
}
