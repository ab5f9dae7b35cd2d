package configfile

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/kobaltline/twin/internal/push/revision"
)

// The styles in revision.Styles, besides tags and templateStyles.
const plainStyle = "plain"

// templateStyles names the quotes of a template.
var templateStyles = map[yaml.Style]string{
	0: revision.TemplateStylePrefix + "plain", yaml.SingleQuotedStyle: revision.TemplateStylePrefix + "single",
	yaml.DoubleQuotedStyle: revision.TemplateStylePrefix + "double", yaml.LiteralStyle: revision.TemplateStylePrefix + "literal",
	yaml.FoldedStyle: revision.TemplateStylePrefix + "folded",
}

// jsonTagPattern matches the tags that JSON text states.
var jsonTagPattern = regexp.MustCompile(`^!!(?:str|int|float|bool|null|seq|map)$`)

// describeStyle returns what a reader needs beside the JSON text of node to give it its type, or "".
func describeStyle(node *yaml.Node, isName bool) string {
	switch {
	case node.Style&yaml.TaggedStyle != 0 && !jsonTagPattern.MatchString(node.Tag) && !strings.Contains(node.Tag, " "):
		return node.Tag
	case node.Kind != yaml.ScalarNode:
		return ""
	case node.Style == 0 && describeScalarType(node) != stringTag:
		if text, err := appendScalar(nil, node); isName || err == nil && text[0] == '"' {
			return plainStyle
		}
	case templatePattern.MatchString(node.Value):
		return templateStyles[node.Style&^yaml.TaggedStyle]
	}
	return ""
}

func applyStyle(node *yaml.Node, style string) {
	switch {
	case style == "":
	case style == plainStyle && node.Kind == yaml.ScalarNode:
		node.Tag, node.Style = "", 0
		node.Tag = resolveTag(node)
	case strings.HasPrefix(style, revision.TemplateStylePrefix):
		for quotes, name := range templateStyles {
			if name == style && identifyTemplate(node) != "" {
				node.Style = quotes
			}
		}
	case style != plainStyle:
		node.Tag, node.Style = style, node.Style|yaml.TaggedStyle
	}
}

// visitLeaves calls visit for the values within node, which is that of key, that are no mappings with members.
func visitLeaves(node *yaml.Node, key string, visit func(key string, value *yaml.Node)) {
	if node.Kind != yaml.MappingNode || len(node.Content) == 0 {
		visit(key, node)
		return
	}
	for _, entry := range listMembers(node) {
		visitLeaves(entry.value, key+"."+entry.name, visit)
	}
}

// visitIndexedNodes visits a leaf and its content with their indexes in revision.Styles.
func visitIndexedNodes(leaf *yaml.Node, visit func(index string, node *yaml.Node, isName bool)) {
	nodeCount := 0
	var visitNode func(node *yaml.Node, isName bool)
	visitNode = func(node *yaml.Node, isName bool) {
		node = resolveAlias(node)
		visit(strconv.Itoa(nodeCount), node, isName)
		if nodeCount++; node.Kind != yaml.MappingNode {
			for _, item := range node.Content {
				visitNode(item, false)
			}
			return
		}
		for _, entry := range slices.SortedFunc(slices.Values(listMembers(node)), func(a, b member) int { return cmp.Compare(a.name, b.name) }) {
			visitNode(entry.key, true)
			visitNode(entry.value, false)
		}
	}
	visitNode(leaf, false)
}

// IndexStyles returns the revision.Styles of the leaves within keys that have any.
func (d *Document) IndexStyles(keys []string) map[string]string {
	styles := map[string]string{}
	if !d.isYAML() {
		return styles
	}
	addLeaf := func(key string, leaf *yaml.Node) {
		var fields []string
		visitIndexedNodes(leaf, func(index string, node *yaml.Node, isName bool) {
			if style := describeStyle(node, isName); style != "" {
				fields = append(fields, index+"="+style)
			}
		})
		if len(fields) > 0 {
			styles[key] = strings.Join(fields, " ")
		}
	}
	for _, key := range keys {
		for _, path := range d.listPaths(key) {
			visitLeaves(d.findNode(path), strings.Join(path, "."), addLeaf)
		}
	}
	return styles
}

// applyStyles gives the leaves of value, which is the parsed JSON text of key, their d.Styles.
func (d *Document) applyStyles(key string, value *yaml.Node) {
	if len(d.Styles) == 0 || !d.isYAML() {
		return
	}
	visitLeaves(value, key, func(key string, leaf *yaml.Node) {
		styles, styled := map[string]string{}, copyNode(leaf)
		for field := range strings.FieldsSeq(d.Styles[key]) {
			index, style, _ := strings.Cut(field, "=")
			styles[index] = style
		}
		visitIndexedNodes(styled, func(index string, node *yaml.Node, _ bool) { applyStyle(node, styles[index]) })
		if hasEqualJSON(styled, leaf) {
			*leaf = *styled
		}
	})
}
