package configfile

import (
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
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
