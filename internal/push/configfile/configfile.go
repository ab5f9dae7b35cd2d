// Package configfile reads and edits keys in a service's JSON or YAML config file. Values are JSON
// text, and the empty string is an absent key. Other keys, their order and comments are kept.
package configfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"

	"github.com/kobaltline/twin/internal/push/revision"
)

// Document is the parsed content of a config file.
type Document struct {
	// Order is the spec.Change.Order of the next write.
	Order map[string][]string
	// NestedKeys holds the built-in keys that a write adds as it does application keys.
	NestedKeys []string
	// DottedNames says how the next write spells keys that the file lacks, in the form of IndexDottedNames.
	DottedNames map[string]uint64
	// Styles holds the revision.Styles of leaves that the next write sets.
	Styles map[string]string
	// FindHeldSource applies to the leaves of the file, and FindNextSource to those of the next write. Both may be nil.
	FindHeldSource, FindNextSource revision.SourceLookup
	// Outline is the result of UpdateOutline before the previous write.
	Outline Outline
	// IsRevert is true if the next write undoes earlier ones. It then removes no dotted name beside a key's value.
	IsRevert bool

	path string
	// content is that of the file at the last read or write.
	content []byte
	// root is a YAML document node with one mapping, also for a JSON file.
	root *yaml.Node
	// header is the start of a YAML file up to the end of its version directive, which the parser would refuse or drop,
	// or the byte order mark of a JSON file.
	header string
	// hasCRLF is true if every line of a YAML file ends with CRLF.
	hasCRLF bool
}

const byteOrderMark = "\ufeff"

var versionHeaderPattern = regexp.MustCompile(`^\x{feff}?(?:[ \t]*(?:#.*)?\r?\n)*%YAML 1\.\d.*\n`)

// leadingSpacePattern captures the comments among the blank lines and the start marker that begin a YAML file.
// After either of those, the parser would move a comment behind the first entry.
var leadingSpacePattern = regexp.MustCompile(`^\x{feff}?(?:[ \t]*\n)*(?:((?:[ \t]*(?:#.*)?\n)*)---(?:[ \t]+(#.*\n)|[ \t]*\n)(?:[ \t]*\n)*)?`)

// Read parses the file at path: as YAML if its name ends in .yaml or .yml, and otherwise as JSON.
// A missing or empty file has no keys.
func Read(path string) (*Document, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err != nil {
		return nil, err
	}
	return parseContent(path, data)
}

func parseContent(path string, data []byte) (d *Document, err error) {
	d = &Document{path: path, content: data, root: newDocumentNode()}
	if !d.isYAML() && bytes.HasPrefix(data, []byte(byteOrderMark)) {
		d.header, data = byteOrderMark, data[len(byteOrderMark):]
	}
	if d.isYAML() {
		// The parser reads a CRLF after a comment as a blank line. UTF-16 can have these bytes inside characters.
		if count := bytes.Count(data, []byte("\r\n")); count > 0 && utf8.Valid(data) {
			d.hasCRLF = count == bytes.Count(data, []byte("\n"))
			data = []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(data)))
		}
		d.header = string(versionHeaderPattern.Find(data))
		data = data[len(d.header):]
		body := leadingSpacePattern.ReplaceAll(data, []byte("$1$2"))
		if err = parseYAML(body, d.root); err == nil {
			recoverFlowComments(d.root, d.root, strings.SplitAfter(string(body), "\n"))
		} else {
			err = cmp.Or(parseYAML(data, newDocumentNode()), err) // It has the file's line numbers.
		}
	} else if len(bytes.TrimSpace(data)) > 0 {
		d.root, err = parseJSONWithComments(data)
	}
	if err == nil && d.root.Content[0].Kind != yaml.MappingNode {
		err = errors.New("expected a mapping of keys to values at the top level")
	}
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	return d, nil
}

func (d *Document) isYAML() bool {
	extension := strings.ToLower(filepath.Ext(d.path))
	return extension == ".yaml" || extension == ".yml"
}

// parseYAML leaves the mapping of root as it is if data has only comments.
func parseYAML(data []byte, root *yaml.Node) error {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	err := decoder.Decode(root)
	if errors.Is(err, io.EOF) {
		root.HeadComment = strings.TrimSpace(string(data))
		return nil
	}
	if err != nil {
		return redactError(err)
	}
	// A document without entries is a block mapping, whether it was spelled as nothing or as {}.
	if top := root.Content[0]; len(top.Content) == 0 && (top.Kind == yaml.MappingNode || top.ShortTag() == nullTag) {
		root.HeadComment = joinComments(root.HeadComment, top.HeadComment, top.LineComment, top.FootComment, root.FootComment)
		root.Content[0], root.FootComment = newMapping(), ""
	}
	// A trailing "---" starts an empty document.
	var next any
	if err = decoder.Decode(&next); err == nil && next == nil {
		err = decoder.Decode(&next)
	}
	if !errors.Is(err, io.EOF) {
		return errors.New("expected one YAML document")
	}
	// Decoding into a value rejects duplicate keys and aliases that contain themselves.
	return redactError(root.Decode(new(any)))
}

// GetValue returns the value of a dotted key. A mapping includes the members that the file spells as dotted names.
func (d *Document) GetValue(key string) (string, error) {
	node := d.findNode(d.resolvePath(key))
	if paths := listDottedMembers(d.root.Content[0], key); len(paths) > 0 && (node == nil || node.Kind == yaml.MappingNode) {
		node = copyNode(cmp.Or(node, newMapping()))
		for _, path := range paths {
			d.replaceMember(node, strings.Join(path, ".")[len(key)+1:], copyNode(d.findNode(path)))
		}
	}
	if node == nil {
		return "", nil
	}
	encoded, err := appendJSON(nil, node)
	if err != nil {
		return "", fmt.Errorf("read key %q of %s: %w", key, d.path, err)
	}
	return string(encoded), nil
}

// WriteValues sets or removes keys, and durably replaces the file's content. A value that equals that of
// one of originals gets its spelling. After an error other than ErrIncompleteWrite, the file is unchanged.
func (d *Document) WriteValues(values map[string]string, originals ...Original) error {
	return d.PrepareEdit(values, originals...).WriteContent()
}

// Edit is a write whose content has been computed.
type Edit struct {
	// Document has the new values.
	Document *Document
	// CheckAllowed, unless it is nil, runs between the sync of the new content and its rename. Its error leaves the file unchanged.
	CheckAllowed func() error
	data         []byte
	err          error
}

// PrepareEdit does all of WriteValues that needs no access to the file. Edit.WriteContent returns its error.
func (d *Document) PrepareEdit(values map[string]string, originals ...Original) *Edit {
	data, err := d.applyValues(values, originals)
	return &Edit{Document: d, data: data, err: err}
}

// IsBasedOn reports whether current has the content that the edit replaces.
func (e *Edit) IsBasedOn(current *Document) bool {
	return bytes.Equal(e.Document.content, current.content)
}

// WriteContent completes WriteValues.
func (e *Edit) WriteContent() error {
	if e.err != nil {
		return e.err
	}
	if err := replaceContent(e.Document.path, e.Document.content, e.data, e.CheckAllowed); err != nil {
		return err
	}
	e.Document.content = e.data
	return nil
}

// applyValues edits the document, and returns its new content.
func (d *Document) applyValues(values map[string]string, originals []Original) ([]byte, error) {
	previous := &Document{root: copyNode(d.root)}
	// A mapping sorts before its members, which are then set inside it.
	for _, key := range slices.Sorted(maps.Keys(values)) {
		var err error
		if index := findOriginal(originals, key, values[key]); index >= 0 {
			err = d.restoreOriginal(originals[index])
		} else if !d.isRestoredMember(key, values, originals) {
			missingPath := d.findMissingPrefix(d.resolvePath(key))
			if err = d.setValueFromOriginals(key, values[key], originals); err == nil && missingPath != nil {
				d.restorePosition(missingPath, previous)
			}
			if err == nil {
				if findClosestOriginal(originals, key, values[key]) == nil {
					d.applyParentTags(key, previous)
				}
				err = d.restoreMemberOriginals(key, originals, previous)
			}
		}
		if err != nil {
			return nil, fmt.Errorf("set key %q of %s: %w", key, d.path, err)
		}
	}
	if err := d.restoreEmptySections(values, originals); err != nil {
		return nil, fmt.Errorf("restore an empty mapping of %s: %w", d.path, err)
	}
	if d.applyOrder(previous.root.Content[0]); d.IsRevert {
		d.restoreAnchors()
	}
	data, err := d.encodeContent()
	if err != nil {
		return nil, fmt.Errorf("encode %s: %w", d.path, err)
	}
	return data, nil
}

func (d *Document) setValue(key, text string) error {
	if text == "" {
		return d.removeKey(key)
	}
	value, err := parseJSON([]byte(text))
	if err != nil {
		return err
	}
	if previous := d.findNode(d.resolvePath(key)); previous != nil {
		copyTemplateStyles(value, previous)
		copyMemberOrder(value, previous)
		keepEqualMembers(value, previous)
		value = addItemComments(value, previous)
		d.restyleEqualLeaves(key, value, previous)
	}
	d.applyStyles(key, value)
	if err := d.setMember(d.root.Content[0], d.resolvePath(key), value); err != nil || value.Kind != yaml.MappingNode {
		return err
	}
	return d.removePaths(listDottedMembers(d.root.Content[0], key))
}

// removeKey also removes an empty mapping whose last member the file spells as a dotted name beside it, as it would a nested one.
func (d *Document) removeKey(key string) error {
	if d.IsRevert && d.hasNamesBesideValue(key) {
		return d.removePaths([][]string{d.resolvePath(key)})
	}
	paths := d.listPaths(key)
	var emptyParents []string
	for end := strings.LastIndexByte(key, '.'); end > 0 && len(paths) > 0; end = strings.LastIndexByte(key[:end], '.') {
		if node := d.findNode(d.resolvePath(key[:end])); node != nil && node.Kind == yaml.MappingNode && len(node.Content) == 0 {
			emptyParents = append(emptyParents, key[:end])
		}
	}
	err := d.removePaths(paths)
	for _, parent := range emptyParents {
		if err == nil && len(listDottedMembers(d.root.Content[0], parent)) == 0 {
			err = d.removePaths(d.listPaths(parent))
		}
	}
	return err
}

// hasNamesBesideValue reports whether key has a value that is no mapping, and dotted names that extend it, which GetValue omits.
func (d *Document) hasNamesBesideValue(key string) bool {
	node := d.findNode(d.resolvePath(key))
	return node != nil && node.Kind != yaml.MappingNode && len(listDottedMembers(d.root.Content[0], key)) > 0
}

// listPaths returns the paths of the entries that hold key or its members.
func (d *Document) listPaths(key string) (paths [][]string) {
	if path := d.resolvePath(key); d.findNode(path) != nil {
		paths = append(paths, path)
	}
	return append(paths, listDottedMembers(d.root.Content[0], key)...)
}

func (d *Document) removePaths(paths [][]string) error {
	for _, path := range paths {
		if err := d.setMember(d.root.Content[0], path, nil); err != nil {
			return err
		}
	}
	return nil
}

func (d *Document) encodeContent() ([]byte, error) {
	if d.isYAML() {
		data, err := formatYAML(d.root)
		if d.header != "" {
			data = append([]byte(d.header+"---\n"), data...)
		}
		if d.hasCRLF {
			data = bytes.ReplaceAll(data, []byte("\n"), []byte("\r\n"))
		}
		return data, err
	}
	data, err := formatJSON(d.root)
	return append([]byte(d.header), data...), err
}
