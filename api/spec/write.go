package spec

import (
	"encoding/json"
	"errors"
	"io"
	"strings"

	"go.yaml.in/yaml/v4"
)

// WriteYAML writes the JSON encoding of document as YAML, with the same order of fields and spelling of numbers.
func WriteYAML(output io.Writer, document any) error {
	encoded, err := json.Marshal(document)
	if err != nil {
		return err
	}
	roots, err := parseJSONTrees("", encoded)
	if err != nil {
		return err
	}
	setStyles(roots[0])
	encoder := yaml.NewEncoder(output)
	encoder.SetIndent(2)
	return errors.Join(encoder.Encode(roots[0]), encoder.Close())
}

// setStyles puts each list of scalars on one line, and quotes the strings that the encoder would leave ambiguous.
func setStyles(node *yaml.Node) {
	node.Style = 0
	if node.Tag == "!!float" { // The encoder would write this tag before an integer.
		node.Tag = ""
	}
	if node.Kind == yaml.SequenceNode && len(node.Content) > 0 && node.Content[0].Kind == yaml.ScalarNode {
		node.Style = yaml.FlowStyle
	}
	// The encoder writes a block scalar that starts with a tab without the indentation indicator that it needs.
	if node.Value == "<<" || strings.HasPrefix(strings.TrimLeft(node.Value, "\n"), "\t") || ambiguousTextPattern.MatchString(node.Value) {
		node.Style = yaml.DoubleQuotedStyle
	}
	for _, child := range node.Content {
		setStyles(child)
	}
}
