package configfile

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tailscale/hujson"
	"go.yaml.in/yaml/v4"
)

// The tree holds a JSON comment as a YAML comment with its quoted text. So edits move it as they move any other,
// and an Original stores it.

var (
	jsonCommentPattern   = regexp.MustCompile(`//[^\r\n]*(?:\r[^\r\n]+)*|(?s:/\*.*?\*/)`)
	quotedCommentPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)
)

func listComments(extra hujson.Extra) []string {
	if bytes.IndexByte(extra, '/') < 0 {
		return nil
	}
	return jsonCommentPattern.FindAllString(string(extra), -1)
}

func encodeComments(comments ...string) string {
	lines := make([]string, len(comments))
	for index, comment := range comments {
		lines[index] = "# " + strconv.QuoteToASCII(comment)
	}
	return strings.Join(lines, "\n")
}

func decodeComments(encoded string) (comments []string) {
	for _, quoted := range quotedCommentPattern.FindAllString(encoded, -1) {
		if comment, err := strconv.Unquote(quoted); err == nil {
			comments = append(comments, comment)
		}
	}
	return comments
}

func appendCommentLines(output []byte, indent, encoded string) []byte {
	for _, comment := range decodeComments(encoded) {
		output = append(output, indent+comment+"\n"...)
	}
	return output
}

// splitComments gives previous, unless it is nil, the comments that start on the first line of extra. It returns the others.
func splitComments(previous *yaml.Node, extra hujson.Extra) []string {
	comments, rest, count := listComments(extra), string(extra), 0
	for previous != nil && count < len(comments) {
		before, after, _ := strings.Cut(rest, comments[count])
		if strings.Contains(before, "\n") {
			break
		}
		rest, count = after, count+1
	}
	if count > 0 {
		previous.LineComment = encodeComments(strings.Join(comments[:count], " "))
	}
	return comments[count:]
}

// attachComments gives the children of collection the comments around their sources. end precedes the closing bracket.
func attachComments(collection *yaml.Node, sources []hujson.Value, end hujson.Extra) {
	var previous, first *yaml.Node
	var pending hujson.Extra
	for index, source := range sources {
		child, extra := collection.Content[index], slices.Concat(pending, source.BeforeExtra)
		if collection.Kind == yaml.MappingNode && index%2 == 1 {
			first.HeadComment = joinComments(first.HeadComment, encodeComments(listComments(extra)...))
		} else {
			first, child.HeadComment = child, encodeComments(splitComments(previous, extra)...)
		}
		previous, pending = child, source.AfterExtra
	}
	// As in YAML, the last key holds the comments that end a mapping.
	footComment := encodeComments(splitComments(previous, slices.Concat(pending, end))...)
	if first != nil && first.Kind == yaml.ScalarNode {
		first.FootComment = footComment
	} else {
		collection.FootComment = footComment
	}
}
