package spec

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"
	textencoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// Limits on one document. The value count includes values reached through aliases.
const (
	maxDocumentBytes = 32 << 20
	maxValueCount    = 4_000_000
	maxNameBytes     = 512
)

// decoder walks a YAML tree and keeps the first error, so that callers need no
// error check after each field.
type decoder struct {
	file       string
	valueCount int
	err        error
}

// fields maps each field name of a mapping to the function that reads its value.
type fields map[string]func(name string, node *yaml.Node)

// ReadDocument returns the text of a YAML file in UTF-8.
func ReadDocument(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, Errorf("", 0, "%v", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(file, textencoding.BOMOverride(transform.Nop)), maxDocumentBytes+1))
	if err != nil {
		return nil, Errorf("", 0, "%v", err)
	}
	return data, nil
}

// loadDocument reads the file at path and passes it to parse.
func loadDocument[T any](path string, parse func(file string, data []byte) (T, error)) (document T, err error) {
	data, err := ReadDocument(path)
	if err != nil {
		return document, err
	}
	return parse(path, data)
}

// parseDocument parses data, which holds at most one non-empty YAML document.
func parseDocument[T any](file string, data []byte, read func(*decoder, *yaml.Node) T) (document T, err error) {
	if len(data) > maxDocumentBytes {
		return document, Errorf(file, 0, "the document exceeds the limit of %d MiB", maxDocumentBytes>>20)
	}
	root, err := parseTree(file, data)
	if err != nil {
		return document, err
	}
	d := &decoder{file: file}
	document = read(d, root)
	return document, d.err
}

func parseTree(file string, data []byte) (*yaml.Node, error) {
	root := &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!null", Line: 1}
	for stream := yaml.NewDecoder(bytes.NewReader(data)); ; {
		var next yaml.Node
		if err := stream.Decode(&next); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, convertSyntaxError(file, data, err)
		}
		if isNull(next.Content[0]) {
			continue
		}
		if !isNull(root) {
			return nil, Errorf(file, next.Line, "the file holds more than one YAML document")
		}
		root = next.Content[0]
	}
	return root, nil
}

// parseJSONDocument is parseDocument for UnmarshalJSON methods. JSON is not an
// exact subset of YAML: it also allows surrogate pairs and raw control characters.
func parseJSONDocument[T any](data []byte, read func(*decoder, *yaml.Node) T) (document T, err error) {
	var value any
	stream := json.NewDecoder(bytes.NewReader(data))
	stream.UseNumber()
	if err := stream.Decode(&value); err != nil {
		return document, Errorf("", 0, "invalid JSON: %v", err)
	}
	d := &decoder{}
	document = read(d, convertJSONValue(value))
	return document, d.err
}

func convertJSONValue(value any) *yaml.Node {
	node := &yaml.Node{Kind: yaml.ScalarNode}
	switch value := value.(type) {
	case map[string]any:
		node.Kind = yaml.MappingNode
		for _, key := range slices.Sorted(maps.Keys(value)) {
			node.Content = append(node.Content, convertJSONValue(key), convertJSONValue(value[key]))
		}
	case []any:
		node.Kind = yaml.SequenceNode
		for _, item := range value {
			node.Content = append(node.Content, convertJSONValue(item))
		}
	case string:
		node.Tag, node.Value = "!!str", value
	case json.Number, bool:
		node.Value = fmt.Sprint(value)
	}
	return node
}

// convertSyntaxError also names what pasting from a web page leaves behind, which the parser's messages do not.
func convertSyntaxError(file string, data []byte, err error) error {
	for _, artifact := range [][2]string{{"```", "remove the Markdown code fence"}, {"\u00a0", "replace the non-breaking space (U+00A0) with a space"}} {
		if prefix, _, found := bytes.Cut(data, []byte(artifact[0])); found {
			err = fmt.Errorf("%w; %s in line %d", err, artifact[1], bytes.Count(prefix, []byte("\n"))+1)
		}
	}
	line, cause := 0, strings.TrimPrefix(err.Error(), "yaml: ")
	if _, scanErr := fmt.Sscanf(cause, "line %d:", &line); scanErr == nil {
		_, cause, _ = strings.Cut(cause, ": ")
	}
	return Errorf(file, line, "invalid YAML: %s", cause)
}

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

func (d *decoder) failf(node *yaml.Node, format string, arguments ...any) {
	if d.err == nil {
		d.err = Errorf(d.file, node.Line, format, arguments...)
	}
}

// resolveAlias follows an alias and enforces maxValueCount.
func (d *decoder) resolveAlias(node *yaml.Node) *yaml.Node {
	if d.valueCount++; d.valueCount > maxValueCount {
		d.failf(node, "the document exceeds the limit of %d values", maxValueCount)
	}
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// visitMapping calls visit for each entry, including those merged with "<<".
func (d *decoder) visitMapping(name string, node *yaml.Node, visit func(key, value *yaml.Node)) {
	seen := map[string]bool{}
	for pending := []*yaml.Node{node}; len(pending) > 0 && d.err == nil; pending = pending[1:] {
		mapping := d.resolveAlias(pending[0])
		if mapping.Kind != yaml.MappingNode && !isNull(mapping) {
			d.failf(mapping, "%s must be a mapping of `name: value` entries", name)
		}
		for index := 0; index+1 < len(mapping.Content) && d.err == nil; index += 2 {
			key, value := d.resolveAlias(mapping.Content[index]), d.resolveAlias(mapping.Content[index+1])
			switch {
			case key.ShortTag() == "!!merge":
				pending = append(pending, listItems(value)...)
			case !seen[key.Value]:
				seen[key.Value] = true
				visit(key, value)
			case mapping == node:
				d.failf(key, "%q appears twice in %s", key.Value, name)
			}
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
