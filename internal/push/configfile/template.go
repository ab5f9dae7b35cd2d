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

// copyTemplateStyles gives each template in value the quotes of an equal one in previous. Any other template replaces
// those that value lacks, and gets their quotes if they agree.
func copyTemplateStyles(value, previous *yaml.Node) {
	listTemplates := func(root *yaml.Node) (templates []*yaml.Node) {
		visitNodes(root, func(node *yaml.Node) {
			if node.Kind == yaml.ScalarNode && templatePattern.MatchString(node.Value) {
				templates = append(templates, node)
			}
		})
		return templates
	}
	templates, isKept := listTemplates(value), map[string]bool{}
	if len(templates) == 0 {
		return
	}
	for _, node := range templates {
		isKept[node.Value] = true
	}
	// The entry of the empty text is for the replaced templates.
	styles := map[string]yaml.Style{}
	for _, node := range listTemplates(copyNode(previous)) {
		text, style := "", node.Style&^yaml.TaggedStyle
		if isKept[node.Value] {
			text = node.Value
		}
		if other, exists := styles[text]; exists && other != style || node.Style&yaml.TaggedStyle != 0 {
			style = yaml.DoubleQuotedStyle
		}
		styles[text] = style
	}
	for _, node := range templates {
		if style, exists := styles[node.Value]; exists {
			node.Style = style
		} else if style, exists := styles[""]; exists {
			node.Style = style
		}
	}
}
