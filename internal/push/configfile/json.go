package configfile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tailscale/hujson"
	"go.yaml.in/yaml/v4"
)

const (
	floatTag = "!!float"
	// maxJSONDepth is the limit of encoding/json, with which servers read values.
	maxJSONDepth = 10_000
)

// ambiguousNumberPattern matches the JSON numbers that are strings in YAML 1.1: those with an exponent that lacks a sign or follows no point.
var ambiguousNumberPattern = regexp.MustCompile(`^[^.]*[eE]|[eE]\d`)

// mayBeCommitID reports whether a number is also a hexadecimal ID, which a tag would change for a reader of YAML 1.1.
func mayBeCommitID(number string) bool {
	const minLength = 7
	return len(number) >= minLength && !strings.ContainsAny(number, ".+-E")
}

// parseJSON converts JSON text to a YAML tree, which keeps the order of keys and the digits of numbers.
func parseJSON(data []byte) (*yaml.Node, error) {
	root, err := parseJSONWithComments(data)
	if err != nil {
		return nil, err
	}
	// The value may be for a YAML file.
	visitNodes(root, func(node *yaml.Node) {
		if findLiteral(node) != nil {
			node.Tag, node.Style = stringTag, yaml.DoubleQuotedStyle
		}
	})
	return root.Content[0], nil
}

// parseJSONWithComments returns a document node. data may have comments and trailing commas.
func parseJSONWithComments(data []byte) (*yaml.Node, error) {
	if !utf8.Valid(data) {
		return nil, errors.New("the text is not valid UTF-8")
	}
	value, err := hujson.Parse(append(slices.Clip(data), '\n')) // A line comment needs its line break.
	if err != nil {
		return nil, redactError(err)
	}
	node, err := convertJSON(value.Value, 0)
	root := &yaml.Node{Kind: yaml.DocumentNode, Content: []*yaml.Node{node}}
	root.HeadComment, root.FootComment = encodeComments(listComments(value.BeforeExtra)...), encodeComments(listComments(value.AfterExtra)...)
	return root, err
}

func convertJSON(value hujson.ValueTrimmed, depth int) (*yaml.Node, error) {
	if depth > maxJSONDepth {
		return nil, fmt.Errorf("the nesting exceeds %d levels", maxJSONDepth)
	}
	switch value := value.(type) {
	case *hujson.Object:
		children, hasName := make([]hujson.Value, 0, 2*len(value.Members)), map[string]bool{}
		for _, entry := range value.Members {
			name := entry.Name.Value.(hujson.Literal).String()
			if hasName[name] {
				return nil, fmt.Errorf("key %q occurs twice in one object", name)
			}
			children, hasName[name] = append(children, entry.Name, entry.Value), true
		}
		return convertCollection(newMapping(), children, value.AfterExtra, depth)
	case *hujson.Array:
		return convertCollection(&yaml.Node{Kind: yaml.SequenceNode}, value.Elements, value.AfterExtra, depth)
	}
	node := &yaml.Node{Kind: yaml.ScalarNode, Value: value.(hujson.Literal).String()}
	switch {
	case value.Kind() == '"':
		// Quotes keep a YAML 1.1 parser from reading "no" or "1:30" as another type.
		node.Tag, node.Style = stringTag, yaml.DoubleQuotedStyle
		keepLiteral(node, value.(hujson.Literal))
	case value.Kind() == '0' && ambiguousNumberPattern.MatchString(node.Value) && !mayBeCommitID(node.Value):
		node.Tag, node.Style = floatTag, yaml.TaggedStyle
	}
	return node, nil
}

// convertCollection fills node. end precedes its closing bracket.
func convertCollection(node *yaml.Node, children []hujson.Value, end hujson.Extra, depth int) (*yaml.Node, error) {
	for _, child := range children {
		converted, err := convertJSON(child.Value, depth+1)
		if err != nil {
			return nil, err
		}
		node.Content = append(node.Content, converted)
	}
	attachComments(node, children, end)
	return node, nil
}

// formatJSON encodes a document with its comments, one entry on each line.
func formatJSON(root *yaml.Node) ([]byte, error) {
	output, err := appendIndented(appendCommentLines(nil, "", root.HeadComment), root.Content[0], "")
	return appendCommentLines(append(output, '\n'), "", root.FootComment), err
}

func appendIndented(output []byte, node *yaml.Node, indent string) (_ []byte, err error) {
	if literal := findLiteral(node); literal != nil {
		return append(output, literal...), nil
	}
	if node = resolveAlias(node); len(node.Content) == 0 && (node.Kind == yaml.ScalarNode || node.FootComment == "") {
		return appendJSON(output, node)
	}
	brackets, entryLength, innerIndent := "[]", 1, indent+"  "
	if node.Kind == yaml.MappingNode {
		brackets, entryLength = "{}", 2
	}
	output = append(output, brackets[0], '\n')
	for index := 0; index < len(node.Content); index += entryLength {
		first, value := node.Content[index], node.Content[index+entryLength-1]
		output = append(appendCommentLines(output, innerIndent, first.HeadComment), innerIndent...)
		if node.Kind == yaml.MappingNode {
			name := findLiteral(first)
			if name == nil {
				name = appendString(nil, first.Value)
			}
			output = append(append(output, name...), ": "...)
		}
		if output, err = appendIndented(output, value, innerIndent); err != nil {
			return nil, err
		}
		if index+entryLength < len(node.Content) {
			output = append(output, ',')
		}
		for _, comment := range decodeComments(cmp.Or(value.LineComment, first.LineComment)) {
			output = append(append(output, ' '), comment...)
		}
		if output = append(output, '\n'); first.Kind == yaml.ScalarNode {
			output = appendCommentLines(output, innerIndent, first.FootComment)
		}
	}
	return append(append(appendCommentLines(output, innerIndent, node.FootComment), indent...), brackets[1]), nil
}

func appendJSON(output []byte, node *yaml.Node) ([]byte, error) {
	switch node = resolveAlias(node); node.Kind {
	case yaml.MappingNode:
		output, err := appendMembers(append(output, '{'), listMembers(node), true)
		return append(output, '}'), err
	case yaml.SequenceNode:
		elements := make([]member, len(node.Content))
		for index, child := range node.Content {
			elements[index].value = child
		}
		output, err := appendMembers(append(output, '['), elements, false)
		return append(output, ']'), err
	default:
		return appendScalar(output, node)
	}
}

func appendMembers(output []byte, members []member, hasNames bool) (_ []byte, err error) {
	for index, entry := range members {
		if index > 0 {
			output = append(output, ',')
		}
		if hasNames {
			output = append(appendString(output, entry.name), ':')
		}
		output, err = appendJSON(output, entry.value)
		if err != nil {
			return nil, err
		}
	}
	return output, nil
}

// appendScalar appends a scalar that JSON cannot express, such as .inf or a timestamp, as a string.
func appendScalar(output []byte, node *yaml.Node) ([]byte, error) {
	isTaggedNumber := node.Tag == floatTag && ambiguousNumberPattern.MatchString(node.Value)
	if (node.Style == 0 || isTaggedNumber) && json.Valid([]byte(node.Value)) {
		return append(output, node.Value...), nil
	}
	var value any
	if err := node.Decode(&value); err != nil {
		return nil, redactError(err)
	}
	if encoded, err := json.Marshal(value); err == nil && encoded[0] != '"' {
		return append(output, encoded...), nil
	}
	return appendString(output, node.Value), nil
}

func appendString(output []byte, text string) []byte {
	buffer := bytes.NewBuffer(output)
	encoder := json.NewEncoder(buffer)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(text) // A string always encodes.
	return bytes.TrimSuffix(buffer.Bytes(), []byte("\n"))
}
