package report

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/kobaltline/twin/api"
)

// RenderText returns the report that the CLI prints.
func RenderText(rehearsal api.Rehearsal) []byte {
	summary := SummarizeRehearsal(rehearsal)
	output := fmt.Appendf(nil, "%s %s: %s\n", strings.ToUpper(string(rehearsal.Status)), getChangeLabel(rehearsal), summary.Tally)
	output = fmt.Appendln(output, formatIdentity(rehearsal))
	for _, section := range summary.Sections {
		output = fmt.Appendf(output, "\n%s\n  %s\n", EscapeControls(section.Title), JoinLines(section.Lines))
	}
	return output
}

// JoinLines returns the indented body of a section. A value with a line break stays in its line.
func JoinLines(lines []string) string {
	escaped := make([]string, len(lines))
	for index, line := range lines {
		escaped[index] = EscapeControls(line)
	}
	return strings.Join(escaped, "\n  ")
}

// controlCharacter matches what can start a line, move a terminal's cursor or reorder text.
var controlCharacter = regexp.MustCompile(`[\p{Cc}\p{Zl}\p{Zp}\x{202A}-\x{202E}\x{2066}-\x{2069}]`)

// EscapeControls returns text with its control characters as Go's escape sequences.
func EscapeControls(text string) string {
	return controlCharacter.ReplaceAllStringFunc(text, func(character string) string { return strings.Trim(strconv.Quote(character), `"`) })
}

// RenderMarkdown returns the same report for a pull request comment or job summary.
func RenderMarkdown(rehearsal api.Rehearsal) []byte {
	return renderMarkdown(strings.ToUpper(string(rehearsal.Status)), rehearsal, nil)
}

// renderMarkdown puts introduction between the heading and the sections.
func renderMarkdown(outcome string, rehearsal api.Rehearsal, introduction []byte) []byte {
	summary := SummarizeRehearsal(rehearsal)
	output := fmt.Appendf(nil, "## %s: %s\n\n%s\n\n%s\n%s", outcome,
		escapeMarkdown(getChangeLabel(rehearsal)), summary.Tally, escapeMarkdown(formatIdentity(rehearsal)), introduction)
	for _, section := range summary.Sections {
		output = appendMarkdownSection(output, section.Title, section.Lines)
	}
	return output
}

// appendMarkdownSection appends nothing if there are no lines.
func appendMarkdownSection(output []byte, title string, lines []string) []byte {
	if len(lines) > 0 {
		output = fmt.Appendf(output, "\n### %s\n\n", escapeMarkdown(title))
	}
	for _, line := range lines {
		output = fmt.Appendf(output, "- %s\n", escapeMarkdown(line))
	}
	return output
}

func formatIdentity(rehearsal api.Rehearsal) string {
	return fmt.Sprintf("Rehearsal %s, change %.12s, snapshot %.12s", rehearsal.ID, rehearsal.Change, rehearsal.Snapshot)
}

// markdownSyntax matches text that ends with a character to escape: inline markup, a list marker or an autolink.
var markdownSyntax = regexp.MustCompile("[\\\\`*_~\\[\\]<>&#|!@$]" + `|^[-+]|^\d+[.)]|(?i:www)\.|:/`)

func escapeMarkdown(text string) string {
	return markdownSyntax.ReplaceAllStringFunc(EscapeControls(strings.Join(strings.Fields(text), " ")), func(match string) string {
		return match[:len(match)-1] + `\` + match[len(match)-1:]
	})
}
