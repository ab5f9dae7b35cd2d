package configfile

import (
	"cmp"
	"encoding/json"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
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
}

// originalEntry is an entry of the file that held the key or one of its members.
type originalEntry struct {
	Path []string `json:"path"`
	// Successors holds, for each name of Path, the names that followed it in its mapping.
	Successors [][]string `json:"successors"`
	// ParentComments holds the comments of the entries that contain this one. Removing their last member removes those too.
	ParentComments []entryComments `json:"parent_comments,omitempty"`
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
// maxOriginalCount it drops the second, because the first is the host's own value.
func (d *Document) AddOriginal(originals []Original, key, service string) ([]Original, error) {
	if section, isSection := strings.CutSuffix(key, sectionSuffix); isSection {
		return d.updateEmptySection(originals, section)
	}
	value, err := d.GetValue(key)
	if err != nil || value == "" {
		return originals, err
	}
	original := Original{Key: key, Value: value, Service: service}
	for _, path := range d.listPaths(key) {
		entry, err := d.describeEntry(path)
		if err != nil {
			return nil, err
		}
		original.Entries = append(original.Entries, entry)
	}
	if index := findOriginal(originals, key, value); index >= 0 {
		return slices.Concat(originals[:index], []Original{original}, originals[index+1:]), nil
	}
	if len(originals) >= maxOriginalCount {
		originals = slices.Concat(originals[:1], originals[2:])
	}
	return append(originals, original), nil
}

func (d *Document) describeEntry(path []string) (originalEntry, error) {
	entry, node := originalEntry{Path: path, Successors: make([][]string, len(path))}, d.root.Content[0]
	var key *yaml.Node
	for depth, name := range path {
		key = newName(name)
		if index := findOwnIndex(node, name); index >= 0 {
			key = copyNode(node.Content[index])
			entry.Successors[depth] = listOwnNames(node.Content[index+2:])
		} else if entry.MergedDepth == 0 {
			entry.MergedDepth = depth + 1
		}
		if node = findMember(node, name); depth < len(path)-1 {
			entry.ParentComments = append(entry.ParentComments, entryComments{key.HeadComment, cmp.Or(key.LineComment, node.LineComment), key.FootComment})
		}
	}
	formatDocument := formatYAML
	if entry.IsJSON = !d.isYAML(); entry.IsJSON {
		formatDocument = formatJSON
	}
	text, err := formatDocument(newDocumentNode(key, copyNode(node)))
	entry.Text = string(text)
	return entry, err
}

func (e *originalEntry) parseText() (*yaml.Node, error) {
	if e.IsJSON {
		return parseJSONWithComments([]byte(e.Text))
	}
	root := newDocumentNode()
	return root, parseYAML([]byte(e.Text), root)
}

// findOriginal returns the index of the original of key that has a value, or -1.
func findOriginal(originals []Original, key, value string) int {
	return slices.IndexFunc(originals, func(original Original) bool { return original.Key == key && isEqualValue(original.Value, value) })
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

// setValueFromOriginals is setValue, but the members of a mapping that the key's latest original has too keep its spellings.
func (d *Document) setValueFromOriginals(key, text string, originals []Original) error {
	for _, original := range slices.Backward(originals) {
		// A merged mapping is restored as a reference to its anchor, which other keys share.
		isOwnMapping := strings.HasPrefix(original.Value, "{") && len(original.Entries) == 1 && original.Entries[0].MergedDepth == 0
		if original.Key != key || !isOwnMapping || !strings.HasPrefix(text, "{") {
			continue
		}
		value, err := parseJSON([]byte(text))
		if err = cmp.Or(err, d.restoreOriginal(original)); err != nil {
			return err
		}
		if mapping := d.findNode(d.resolvePath(key)); mapping != nil && mapping.Kind == yaml.MappingNode {
			d.updateMembers(mapping, value)
		}
		if current, err := d.GetValue(key); err == nil && isEqualValue(current, text) {
			return nil
		}
		break
	}
	return d.setValue(key, text)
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
	for _, original := range restored {
		err = cmp.Or(err, d.removePaths([][]string{d.resolvePath(original.Key)}))
	}
	for _, original := range restored {
		err = cmp.Or(err, d.restoreOriginal(original))
	}
	return err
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
		entry.ParentComments = nil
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
	}
	for depth, name := range entry.Path {
		mapping := d.findNode(entry.Path[:depth])
		merged := findMergedMember(mapping, name)
		if depth+1 == entry.MergedDepth && merged != nil && isEqualNode(merged, findMember(mapping, name)) {
			d.replaceMember(mapping, name, nil)
			break
		}
		if depth < existingDepth {
			continue
		}
		moveLastEntry(mapping, entry.Successors[depth])
	}
	return nil
}

// moveLastEntry moves the last entry of mapping before the first of successors. Its neighbours lose
// the comments that they took over when it was removed.
func moveLastEntry(mapping *yaml.Node, successors []string) {
	index, lastIndex := 0, len(mapping.Content)-2
	for index < lastIndex && !slices.Contains(successors, mapping.Content[index].Value) {
		index += 2
	}
	for _, comment := range listOrphanedComments(mapping.Content[lastIndex], mapping.Content[lastIndex+1]) {
		if comment != "" && index < lastIndex {
			next := mapping.Content[index]
			next.HeadComment = strings.TrimSuffix(strings.TrimPrefix(next.HeadComment+"\n", comment+"\n"), "\n")
		} else if comment != "" && index > 0 {
			previous := mapping.Content[index-2]
			previous.FootComment = strings.TrimPrefix(strings.TrimSuffix("\n"+previous.FootComment, "\n"+comment), "\n")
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
