package configfile

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// restoreScalarStyles returns data, the encoding of root, with the quotes that the scalars have in root. The encoder
// adds or changes quotes around a colon in a flow collection and around an emoji, which retypes a symbol or a template.
// So such a scalar is encoded as a placeholder, which its text then replaces.
func restoreScalarStyles(root *yaml.Node, data []byte) ([]byte, error) {
	restyled, err := listRestyledScalars(root, data)
	if err != nil || len(restyled) == 0 {
		return data, err
	}
	prefix := "scalar"
	for bytes.Contains(data, []byte(prefix)) {
		prefix += "x"
	}
	texts := make([]string, len(restyled))
	var replacements []string
	for index, node := range restyled {
		texts[index], node.Value = node.Value, fmt.Sprintf("%s%dx", prefix, index)
		text := texts[index]
		if node.Style == yaml.SingleQuotedStyle {
			text = strings.ReplaceAll(text, "'", "''")
		}
		replacements = append(replacements, node.Value, text)
	}
	masked, err := encodeVerified(root)
	for index, node := range restyled {
		node.Value = texts[index]
	}
	restored := []byte(strings.NewReplacer(replacements...).Replace(string(masked)))
	if err == nil && verifyEncoding(root, restored) == nil {
		return restored, nil
	}
	// A scalar that has moved into a flow collection can need its quotes.
	if slices.ContainsFunc(restyled, isRawTemplate) {
		return nil, errors.New("the YAML encoder would change the quotes of a template or symbol in the file")
	}
	return data, nil
}

// listRestyledScalars returns the plain and single-quoted strings of one line that have another style in data, the encoding of root.
func listRestyledScalars(root *yaml.Node, data []byte) (restyled []*yaml.Node, err error) {
	var compareStyles func(node, encoded *yaml.Node)
	compareStyles = func(node, encoded *yaml.Node) {
		isCandidate := node.Kind == yaml.ScalarNode && node.Style&^yaml.SingleQuotedStyle == 0 && node.ShortTag() == stringTag && !strings.Contains(node.Value, "\n")
		if isCandidate && encoded.Style != node.Style && !slices.Contains(restyled, node) {
			restyled = append(restyled, node)
		}
		for index := range min(len(node.Content), len(encoded.Content)) {
			compareStyles(node.Content[index], encoded.Content[index])
		}
	}
	encoded := newDocumentNode()
	if err = parseYAML(data, encoded); err == nil {
		compareStyles(root, encoded)
	}
	return restyled, err
}

// literalTagPrefix starts the tag of a JSON string that UTF-8 cannot hold, such as "\ud800". The rest is its literal in hexadecimal.
// An Original stores the tag with the value.
const literalTagPrefix = "!json-"

// keepLiteral attaches its JSON literal to a string whose decoding has replaced a character.
func keepLiteral(node *yaml.Node, literal []byte) {
	if strings.ContainsRune(node.Value, '\ufffd') {
		node.Tag, node.Style = literalTagPrefix+hex.EncodeToString(literal), node.Style|yaml.TaggedStyle
	}
}

// findLiteral returns the literal that keepLiteral has attached to node, or nil.
func findLiteral(node *yaml.Node) (literal []byte) {
	if encoded, isTagged := strings.CutPrefix(node.Tag, literalTagPrefix); isTagged {
		literal, _ = hex.DecodeString(encoded)
	}
	return literal
}
