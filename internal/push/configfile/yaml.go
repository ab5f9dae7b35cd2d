package configfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

const blockStyles = yaml.LiteralStyle | yaml.FoldedStyle

// formatYAML encodes a document, and fails unless the output parses to the same values.
func formatYAML(root *yaml.Node) ([]byte, error) {
	selectBlockStyles(root)
	prepareNode(root, false)
	data, err := encodeVerified(root)
	if err != nil {
		quoteTrailingBlankLines(root)
		if data, err = encodeVerified(root); err != nil {
			return nil, err
		}
	}
	return restoreScalarStyles(root, data)
}

// quoteTrailingBlankLines quotes the texts that would have the style |+, and so absorb the blank line that the encoder writes before a comment.
func quoteTrailingBlankLines(node *yaml.Node) {
	if node.Kind == yaml.ScalarNode && strings.HasSuffix("\n"+node.Value, "\n\n") {
		node.Style = node.Style&yaml.TaggedStyle | yaml.DoubleQuotedStyle
	}
	for _, child := range node.Content {
		quoteTrailingBlankLines(child)
	}
}

func encodeVerified(root *yaml.Node) ([]byte, error) {
	var output bytes.Buffer
	// A folded line could split a template.
	dumper, err := yaml.NewDumper(&output, yaml.WithV3Defaults(), yaml.WithIndent(2), yaml.WithLineWidth(-1))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(dumper.Dump(root), dumper.Close()); err != nil {
		return nil, err
	}
	return output.Bytes(), verifyEncoding(root, output.Bytes())
}

func verifyEncoding(root *yaml.Node, data []byte) error {
	parsed := newDocumentNode()
	if err := parseYAML(data, parsed); err != nil {
		return fmt.Errorf("the new content would be invalid YAML: %w", err)
	}
	if !isEqualNode(root, parsed) {
		return errors.New("the YAML encoder would change a value of the file")
	}
	return nil
}

// newDocumentNode returns a document whose mapping has the given names and values.
func newDocumentNode(content ...*yaml.Node) *yaml.Node {
	return &yaml.Node{Kind: yaml.DocumentNode, Content: []*yaml.Node{{Kind: yaml.MappingNode, Content: content}}}
}

// prepareNode replaces the constructs that the encoder would corrupt by equivalent ones.
func prepareNode(node *yaml.Node, isInFlow bool) {
	isInFlow = isInFlow || node.Style&yaml.FlowStyle != 0
	switch {
	case node.Tag == mergeTag:
		node.Tag, node.Style = "", 0 // The encoder would write "!!merge <<".
	case node.Kind == yaml.MappingNode && !isInFlow:
		for pair := range slices.Chunk(node.Content, 2) {
			moveLineComment(pair[0], pair[1])
		}
	case node.Kind != yaml.ScalarNode:
	case isInFlow && node.Value == "" && node.ShortTag() == nullTag:
		node.Value = "null"
	case node.Style&blockStyles != 0 || strings.Contains(node.Value, "\n"):
		selectTextStyle(node)
	}
	for _, child := range node.Content {
		prepareNode(child, isInFlow)
	}
}

// moveLineComment puts an entry's comment where the encoder needs it: on the key of a block collection, and on any other value.
func moveLineComment(key, value *yaml.Node) {
	comment := cmp.Or(value.LineComment, key.LineComment)
	if key.LineComment != "" && key.LineComment != comment {
		comment = key.LineComment + " " + comment
	}
	key.LineComment, value.LineComment = "", ""
	switch {
	case len(value.Content) == 0 || value.Style&yaml.FlowStyle != 0:
		value.LineComment = comment
	case value.Anchor != "" || value.Style&yaml.TaggedStyle != 0:
		// The encoder would write the anchor or tag after the comment, in column 0.
		key.HeadComment = joinComments(key.HeadComment, comment)
	default:
		key.LineComment = comment
	}
}

// selectTextStyle keeps the style of a multi-line scalar if the encoder preserves its text in that style.
func selectTextStyle(node *yaml.Node) {
	for _, style := range []yaml.Style{node.Style &^ yaml.TaggedStyle, yaml.LiteralStyle, yaml.DoubleQuotedStyle} {
		probe := &yaml.Node{Kind: yaml.ScalarNode, Tag: stringTag, Style: style, Value: node.Value}
		if _, err := encodeVerified(newDocumentNode(newName("text"), probe)); err == nil {
			node.Style = node.Style&yaml.TaggedStyle | style
			return
		}
	}
}

// isEqualNode compares structure, order, tags and the text of scalars.
func isEqualNode(a, b *yaml.Node) bool {
	a, b = resolveAlias(a), resolveAlias(b)
	hasEqualTag := a.ShortTag() == b.ShortTag() || a.Tag == "" || b.Tag == ""
	return a.Kind == b.Kind && a.Value == b.Value && hasEqualTag && slices.EqualFunc(a.Content, b.Content, isEqualNode)
}
