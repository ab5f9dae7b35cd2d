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

// replaceStyle is applyStyle for a node that may have another style.
func replaceStyle(node *yaml.Node, style string, isName bool) {
	if describeStyle(node, isName) == style {
		return
	}
	if node.Tag, node.Style = "", node.Style&^yaml.TaggedStyle; node.Kind == yaml.ScalarNode {
		node.Tag, node.Style = stringTag, yaml.DoubleQuotedStyle
	}
	applyStyle(node, style)
}

// replaceStyles gives leaf a result of parseStyles, unless that changes its JSON text.
func replaceStyles(leaf *yaml.Node, styles map[string]string) {
	styled := copyNode(leaf)
	visitIndexedNodes(styled, func(index string, node *yaml.Node, isName bool) { replaceStyle(node, styles[index], isName) })
	if hasEqualJSON(styled, leaf) {
		*leaf = *styled
	}
}

// visitLeaves calls visit for the values within node, which is that of key, that are no mappings with members.
// parentTags holds the fields of revision.Styles for the mappings that contain a value.
func visitLeaves(node *yaml.Node, key string, parentTags []string, visit func(key string, value *yaml.Node, parentTags []string)) {
	if node.Kind != yaml.MappingNode || len(node.Content) == 0 {
		visit(key, node, parentTags)
		return
	}
	parentTags = appendParentTag(parentTags, node, key)
	for _, entry := range listMembers(node) {
		visitLeaves(entry.value, key+"."+entry.name, parentTags, visit)
	}
}

func formatParentIndex(key string) string {
	return revision.ParentTagPrefix + strconv.Itoa(strings.Count(key, ".")+1)
}

func appendParentTag(parentTags []string, mapping *yaml.Node, key string) []string {
	if tag := describeStyle(mapping, false); tag != "" {
		return append(slices.Clip(parentTags), formatParentIndex(key)+"="+tag)
	}
	return parentTags
}

// parseStyles returns the styles of a revision.Styles by their indexes.
func parseStyles(text string) map[string]string {
	styles := map[string]string{}
	for field := range strings.FieldsSeq(text) {
		index, style, _ := strings.Cut(field, "=")
		styles[index] = style
	}
	return styles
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

// listStyleFields returns the fields of the revision.Styles of leaf, without the tags of its parents.
func listStyleFields(leaf *yaml.Node) (fields []string) {
	visitIndexedNodes(leaf, func(index string, node *yaml.Node, isName bool) {
		if style := describeStyle(node, isName); style != "" {
			fields = append(fields, index+"="+style)
		}
	})
	return fields
}

// IndexStyles returns the revision.Styles of the leaves within keys that have any.
func (d *Document) IndexStyles(keys []string) map[string]string {
	styles := map[string]string{}
	if !d.isYAML() {
		return styles
	}
	addLeaf := func(key string, leaf *yaml.Node, parentTags []string) {
		if fields := append(listStyleFields(leaf), parentTags...); len(fields) > 0 {
			styles[key] = strings.Join(fields, " ")
		}
	}
	for _, key := range keys {
		for _, path := range d.listPaths(key) {
			var parentTags []string
			node := d.root.Content[0]
			for depth, name := range path {
				if node = findMember(node, name); depth < len(path)-1 {
					parentTags = appendParentTag(parentTags, node, strings.Join(path[:depth+1], "."))
				}
			}
			visitLeaves(node, strings.Join(path, "."), parentTags, addLeaf)
		}
	}
	return styles
}

// applyStyles gives the leaves of value, which is the parsed JSON text of key, their d.Styles.
func (d *Document) applyStyles(key string, value *yaml.Node) {
	if len(d.Styles) == 0 || !d.isYAML() {
		return
	}
	visitLeaves(value, key, nil, func(key string, leaf *yaml.Node, _ []string) {
		styles, styled := parseStyles(d.Styles[key]), copyNode(leaf)
		visitIndexedNodes(styled, func(index string, node *yaml.Node, _ bool) { applyStyle(node, styles[index]) })
		if hasEqualJSON(styled, leaf) {
			*leaf = *styled
		}
	})
}

// applyParentTags gives the mappings that the write of key has added since previous their tags from d.Styles.
func (d *Document) applyParentTags(key string, previous *Document) {
	for leafKey, text := range d.Styles {
		if !d.isYAML() || !strings.Contains(text, revision.ParentTagPrefix) || !revision.Path(key).Contains(revision.Path(leafKey)) {
			continue
		}
		path, styles := d.resolvePath(leafKey), parseStyles(text)
		for depth := 1; depth < len(path); depth++ {
			mapping, replaced := d.findNode(path[:depth]), previous.findNode(path[:depth])
			if mapping != nil && mapping.Kind == yaml.MappingNode && (replaced == nil || replaced.Kind != yaml.MappingNode) {
				applyStyle(mapping, styles[formatParentIndex(strings.Join(path[:depth], "."))])
			}
		}
	}
}
