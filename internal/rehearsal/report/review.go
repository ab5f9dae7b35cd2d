package report

import (
	"fmt"
	"strings"

	"github.com/kobaltline/twin/api"
)

// RenderReview returns the comment for a pull request, in Markdown.
func RenderReview(review api.Review) []byte {
	output := []byte("## No setting differs\n")
	if review.Rehearsal != nil {
		outcome := strings.ToUpper(string(review.Rehearsal.Status))
		if review.NeedsApproval {
			outcome = "NEEDS AN APPROVAL"
		} else if !review.Open && review.Rehearsal.Status == api.StatusPass {
			outcome = "REFUSED"
		}
		gate := fmt.Appendf(nil, "\n### Gate\n\n%s\n", escapeMarkdown(review.Gate))
		output = renderMarkdown(outcome, *review.Rehearsal, appendMarkdownSection(gate, "What changes", abbreviateLines(review.Changed)))
	}
	if review.Suggestions != nil {
		output = append(output, RenderSuggestionsMarkdown(*review.Suggestions)...)
		output = append(output, "\nAn `envelope`, `accept` or `rollout` goes under `change` in twin-review.yaml.\n"...)
	}
	return appendMarkdownSection(output, "Not reviewed", abbreviateLines(review.NotReviewed))
}

func abbreviateLines(lines []string) []string {
	const maxLineCount = 20
	if len(lines) <= maxLineCount {
		return lines
	}
	return append(lines[:maxLineCount:maxLineCount], fmt.Sprintf("and %d more", len(lines)-maxLineCount))
}
