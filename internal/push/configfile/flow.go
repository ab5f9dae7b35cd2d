package configfile

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"
)

var (
	// flowStartPattern matches the anchor, tag and bracket of a flow collection, and captures the comments before its first item.
	flowStartPattern = regexp.MustCompile(`^[^\[{]*[\[{]((?:\s+#.*)*)`)
	// anchorCommentPattern matches the anchor or tag of a block collection, and captures the comment after it.
	anchorCommentPattern = regexp.MustCompile(`^(?:[&!]\S*[ \t]+)+(#[^\r\n]*)`)
	// timePattern matches the plain scalars with a colon that some YAML reader takes for a timestamp or a number.
	timePattern = regexp.MustCompile(`^([-+]?\d[\d_]*|\d{4}-\d\d?-\d\d?[Tt ]+\d\d?):`)
)

// recoverFlowComments attaches the comments after an opening bracket, which the parser drops, to the enclosing entry.
// So it does with a comment after an anchor, which the parser gives to the first member. owner is that entry's key, and lines are those of the parsed text.
func recoverFlowComments(node, owner *yaml.Node, lines []string) {
	isFlow := node.Style&yaml.FlowStyle != 0
	// The parser also counts other line breaks and decodes UTF-16, so a position need not exist in lines.
	start := ""
	isWithinLines := node.Line > 0 && node.Line <= len(lines) && node.Column <= utf8.RuneCountInString(lines[node.Line-1])
	if (isFlow || len(node.Content) > 0) && isWithinLines {
		start = string([]rune(lines[node.Line-1])[node.Column-1:])
	}
	if match := anchorCommentPattern.FindStringSubmatch(start); match != nil && !isFlow && removeLineComment(node, match[1]) {
		owner.HeadComment = joinComments(owner.HeadComment, match[1])
	}
	if isFlow && start != "" {
		// Only blank lines and comments can lie between the bracket and the first item.
		end := node.Line
		for end < len(lines) && strings.HasPrefix(strings.TrimSpace(lines[end])+"#", "#") {
			end++
		}
		if match := flowStartPattern.FindStringSubmatch(start + strings.Join(lines[node.Line:end], "")); match != nil {
			for line := range strings.Lines(match[1]) {
				if comment := strings.TrimSpace(line); !hasComment(node, comment) {
					owner.HeadComment = joinComments(owner.HeadComment, comment)
				}
			}
		}
	}
	for index, child := range node.Content {
		if node.Kind == yaml.MappingNode && !isFlow && index%2 == 0 {
			owner = child
		}
		recoverFlowComments(child, owner, lines)
	}
}

// removeLineComment removes comment from the first node within node whose line comment starts with it, and reports whether there is one.
func removeLineComment(node *yaml.Node, comment string) bool {
	if first, rest, _ := strings.Cut(node.LineComment, "\n"); first == comment {
		node.LineComment = rest
		return true
	}
	return slices.ContainsFunc(node.Content, func(child *yaml.Node) bool { return removeLineComment(child, comment) })
}

func hasComment(node *yaml.Node, comment string) bool {
	return strings.Contains(joinComments(node.HeadComment, node.LineComment, node.FootComment), comment) ||
		slices.ContainsFunc(node.Content, func(child *yaml.Node) bool { return hasComment(child, comment) })
}

// selectBlockStyles turns the flow collections for which needsBlockStyle holds into blocks.
func selectBlockStyles(node *yaml.Node) {
	for _, child := range node.Content {
		if child.Style&yaml.FlowStyle != 0 && needsBlockStyle(child) {
			child.Style &^= yaml.FlowStyle
			// Only an entry's key can hold the line comment of a block.
			if node.Kind != yaml.MappingNode {
				child.HeadComment, child.LineComment = joinComments(child.HeadComment, child.LineComment), ""
			}
			moveFootComment(child)
		}
		selectBlockStyles(child)
	}
}

// moveFootComment puts the comment after a block on its last item or key. The encoder would write it inside the next node.
func moveFootComment(block *yaml.Node) {
	last := block.Content[len(block.Content)-1]
	if block.Kind == yaml.MappingNode {
		last = block.Content[len(block.Content)-2]
	}
	last.FootComment, block.FootComment = joinComments(last.FootComment, block.FootComment), ""
}

// needsBlockStyle reports whether node has a time or an ERB template with a colon, which the encoder would quote, and so retype, in a flow collection.
func needsBlockStyle(node *yaml.Node) bool {
	isTemplate := strings.Contains(node.Value, "<%") && strings.Contains(node.Value, ":")
	return node.Kind == yaml.ScalarNode && node.Style == 0 && (isTemplate || timePattern.MatchString(node.Value)) ||
		slices.ContainsFunc(node.Content, needsBlockStyle)
}
