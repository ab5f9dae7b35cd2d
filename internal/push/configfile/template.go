package configfile

import (
	"fmt"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v4"
)

// templatePattern matches the texts whose quotes can decide what the application reads.
var templatePattern = regexp.MustCompile(strings.Join([]string{
	// An ERB tag, but no format directive such as <%PRI%> or <%-5level>. A comma or a comment can end the scalar before the end of an expression.
	`<%=`, `(?s:<%-?(?:[\s#]|(?:if|unless|case)\b).*%>)`,
	// A variable that is the whole value, and may be expanded before parsing. ${a.b} and ${A:default} are resolved after it.
	`^\$(?:[A-Z_][A-Z_\d]*|\{\w+(?::?[-=?+][^}]*)?\})$`,
	// A symbol of Ruby.
	`^:[A-Za-z_]\w*$`,
}, "|"))

// isRawTemplate reports whether a scalar is a template whose type or code would change in double quotes.
func isRawTemplate(node *yaml.Node) bool {
	return templatePattern.MatchString(node.Value) && (node.Style == 0 || node.Style != yaml.DoubleQuotedStyle && strings.ContainsAny(node.Value, `"\`))
}

var variablePattern = regexp.MustCompile(`^\$\{?(\w+)`)

// identifyTemplate returns a text that is equal for the versions of one variable and for all symbols, and empty for no template.
func identifyTemplate(node *yaml.Node) string {
	switch {
	case node.Kind != yaml.ScalarNode || !templatePattern.MatchString(node.Value):
		return ""
	case strings.Contains(node.Value, "<%"):
		return node.Value
	case strings.HasPrefix(node.Value, ":"):
		return ":"
	}
	return "$" + variablePattern.FindStringSubmatch(node.Value)[1]
}

// copyTemplateStyles gives each template in value the quotes of its versions in previous, if those agree. It takes none from another
// template: a host that catches up skips versions, so its file may have one that the diff did not see.
func copyTemplateStyles(value, previous *yaml.Node) {
	styles := map[string]yaml.Style{}
	visitNodes(copyNode(previous), func(node *yaml.Node) {
		identity, style := identifyTemplate(node), node.Style
		if other, exists := styles[identity]; exists && other != style || style&yaml.TaggedStyle != 0 {
			style = yaml.DoubleQuotedStyle
		}
		styles[identity] = style
	})
	delete(styles, "")
	visitNodes(value, func(node *yaml.Node) {
		if style, exists := styles[identifyTemplate(node)]; exists {
			node.Style = style
		}
	})
}

// CheckTemplateQuotes returns an error if a write of value gives a template other quotes than it last had in originals, which belong to
// key or its parents. A value carries no quotes, so a host that has missed the template's removal would keep the earlier ones.
func (d *Document) CheckTemplateQuotes(key, value string, originals []Original) error {
	if value == "" || !d.isYAML() {
		return nil
	}
	written, err := parseJSON([]byte(value))
	if err != nil {
		return err
	}
	kept := copyNode(written)
	for _, original := range originals {
		earlier := &Document{root: newDocumentNode()}
		if err := earlier.restoreOriginal(original); err != nil {
			return err
		}
		if node := earlier.findNode(earlier.resolvePath(key)); node != nil {
			copyTemplateStyles(kept, node)
		}
	}
	if current := d.findNode(d.resolvePath(key)); current != nil {
		copyTemplateStyles(kept, current)
		copyTemplateStyles(written, current)
	}
	if formatTypedValue(kept) != formatTypedValue(written) {
		return fmt.Errorf("key %q would get a placeholder, symbol or ERB template in double quotes that it had without them, and a host that has missed "+
			"its removal would keep that spelling; revert the removal, use another variable, or edit the files and adopt the value", key)
	}
	return nil
}
