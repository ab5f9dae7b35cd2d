package spec

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v4"
	"golang.org/x/text/unicode/norm"
)

const (
	maxNameBytes  = 512
	maxMergeDepth = 1000
)

// decoder walks a YAML tree and keeps the first error, so that callers need no
// error check after each field.
type decoder struct {
	file string
	// valueCount and byteCount measure what was read, which aliases can make far more than the text holds.
	valueCount, byteCount int
	valueLimit            int
	// keepsUnportable makes readTree return an Unportable where it would otherwise fail, and compare repeated names itself.
	keepsUnportable bool
	err             error
}

// fields maps each field name of a mapping to the function that reads its value.
type fields map[string]func(name string, node *yaml.Node)

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

func (d *decoder) failf(node *yaml.Node, format string, arguments ...any) {
	if d.err == nil {
		d.err = Errorf(d.file, node.Line, format, arguments...)
	}
}

// resolveAlias follows an alias. It enforces the limits on a document, and refuses a tag whose meaning would be lost.
func (d *decoder) resolveAlias(node *yaml.Node) *yaml.Node {
	resolved := cmp.Or(node.Alias, node)
	d.valueCount++
	d.byteCount += len(resolved.Value)
	if d.valueCount > d.valueLimit || d.byteCount > maxDocumentBytes {
		d.failf(node, "the document exceeds the limit of %d values or %d MiB", d.valueLimit, maxDocumentBytes>>20)
	}
	if hasCustomTag(resolved) && !d.keepsUnportable {
		d.failf(node, "the YAML tag %s is not supported; write the value itself, or put the whole text in quotes", resolved.Tag)
	}
	return resolved
}

var standardTags = []string{"!!str", "!!int", "!!float", "!!bool", "!!null", "!!map", "!!seq", "!!merge"}

func hasCustomTag(node *yaml.Node) bool {
	return node.Style&yaml.TaggedStyle != 0 && !slices.Contains(standardTags, node.ShortTag())
}

// visitMapping calls visit for each entry, including those merged with "<<".
func (d *decoder) visitMapping(name string, node *yaml.Node, visit func(key, value *yaml.Node)) {
	d.visitMappingAtDepth(name, node, 0, visit)
}

// visitMappingAtDepth prefers a mapping's own entries, and then those of each merged mapping, with its own merges.
func (d *decoder) visitMappingAtDepth(name string, node *yaml.Node, mergeDepth int, visit func(key, value *yaml.Node)) {
	mapping := d.resolveAlias(node)
	if mapping.Kind != yaml.MappingNode && !isNull(mapping) {
		d.failf(mapping, "%s must be a mapping of `name: value` entries", name)
	}
	if mergeDepth > maxMergeDepth {
		d.failf(node, "%s exceeds the limit of %d nested merges", name, maxMergeDepth)
	}
	var merges []*yaml.Node
	const ownEntry = -1
	mergeIndexes := map[string]int{} // by key
	for index := 0; index+1 < len(mapping.Content) && d.err == nil; index += 2 {
		key, value := d.resolveAlias(mapping.Content[index]), d.resolveAlias(mapping.Content[index+1])
		switch {
		case key.ShortTag() == "!!merge":
			merges = append(merges, value)
		case mergeIndexes[key.Value] == ownEntry && !d.keepsUnportable:
			d.failf(key, "%q appears twice in %s", key.Value, name)
		default:
			mergeIndexes[key.Value] = ownEntry
			visit(key, value)
		}
	}
	for mergeIndex, merge := range merges {
		for _, source := range listItems(merge) {
			d.visitMappingAtDepth(name, source, mergeDepth+1, func(key, value *yaml.Node) {
				if firstIndex, isSeen := mergeIndexes[key.Value]; !isSeen {
					mergeIndexes[key.Value] = mergeIndex
					visit(key, value)
				} else if firstIndex != ownEntry && firstIndex != mergeIndex {
					d.failf(mapping, "%s gets %q from two `<<` keys, and YAML readers disagree on which holds; write `<<: [*first, *second]`", name, key.Value)
				}
			})
		}
	}
}

// readFields reads a mapping with fixed field names and returns those present.
func (d *decoder) readFields(name string, node *yaml.Node, readers fields, required ...string) map[string]bool {
	present := map[string]bool{}
	d.visitMapping(name, node, func(key, value *yaml.Node) {
		fieldName := normalizeName(key.Value)
		switch read := readers[fieldName]; {
		case read == nil:
			known := slices.Sorted(maps.Keys(readers))
			d.failf(key, "unknown field %q in %s (fields: %s)%s", key.Value, name, strings.Join(known, ", "), SuggestName(key.Value, known))
		case present[fieldName]:
			d.failf(key, "%q appears twice in %s", fieldName, name)
		default:
			present[fieldName] = true
			read(fieldName, value)
		}
	})
	for _, fieldName := range required {
		if !present[fieldName] {
			d.failf(node, "%s needs the field %q", name, fieldName)
		}
	}
	return present
}

// listItems returns the items of a sequence; any other value is a list of one.
func listItems(node *yaml.Node) []*yaml.Node {
	if node.Kind == yaml.SequenceNode || isNull(node) {
		return node.Content
	}
	return []*yaml.Node{node}
}

func readList[T any](d *decoder, name string, node *yaml.Node, limit int, read func(*yaml.Node) T) []T {
	items := listItems(node)
	if len(items) > limit {
		d.failf(node, "%s has %d items; the limit is %d", name, len(items), limit)
	}
	var list []T
	for index := 0; index < len(items) && d.err == nil; index++ {
		list = append(list, read(d.resolveAlias(items[index])))
	}
	return list
}

func readScalar[T any](d *decoder, name string, node *yaml.Node, parse func(string) (T, error)) T {
	if node.Kind != yaml.ScalarNode || isNull(node) {
		d.failf(node, "%s needs a single value", name)
	}
	value, err := parse(node.Value)
	if err != nil {
		d.failf(node, "%s: %v", name, err)
	}
	return value
}

// bindScalar returns a field reader that stores one parsed value in target.
func bindScalar[T any](d *decoder, target *T, parse func(string) (T, error)) func(string, *yaml.Node) {
	return func(name string, node *yaml.Node) { *target = readScalar(d, name, node, parse) }
}

// bindList returns a field reader that stores a non-empty list in target.
func bindList[T any](d *decoder, target *[]T, parse func(string) (T, error)) func(string, *yaml.Node) {
	return func(name string, node *yaml.Node) {
		*target = readList(d, name, node, maxValueCount, func(item *yaml.Node) T { return readScalar(d, name, item, parse) })
		if len(*target) == 0 {
			d.failf(node, "%s is empty", name)
		}
	}
}

func parseText(text string) (string, error) { return text, nil }

func parseName(text string) (string, error) {
	text = strings.TrimSpace(text)
	if text == "" || len(text) > maxNameBytes || strings.ContainsFunc(text, unicode.IsControl) {
		return "", fmt.Errorf("a name needs 1 to %d bytes and no control characters", maxNameBytes)
	}
	return text, nil
}

// parseFleetName reads the name of a service, zone, region, rack or host, in the Unicode normalization form of hosts.csv.
func parseFleetName(text string) (string, error) { return parseName(norm.NFC.String(text)) }

func parseDigest(text string) (string, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != sha256.Size {
		return "", fmt.Errorf("%.80q is not a hexadecimal SHA-256", text)
	}
	return hex.EncodeToString(decoded), nil
}

// computeDigest hashes the JSON encoding of a document in canonical form.
func computeDigest(domain string, document any) string {
	encoded, err := json.Marshal(document)
	if err != nil {
		panic(err) // The types of this package always encode.
	}
	sum := sha256.Sum256(append([]byte(domain+"\n"), encoded...))
	return hex.EncodeToString(sum[:])
}
