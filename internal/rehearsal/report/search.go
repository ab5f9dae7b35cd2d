package report

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

const maxDetailedFindings = 10

var fixStatusPhrases = map[api.RehearsalStatus]string{
	api.StatusPass:       "It passes the required scenarios",
	api.StatusFail:       "It ends the loop, but its rehearsal shows other harm",
	api.StatusIncomplete: "It ends the loop, but was not rehearsed in the required scenarios",
}

func formatSeconds(seconds float64) spec.Duration { return spec.Duration(seconds) * spec.Second }

func formatHarm(harm api.Harm) string {
	phrases := []string{fmt.Sprintf("does not recover in %s", formatSeconds(harm.DurationSeconds))}
	if harm.Recovers {
		phrases[0] = fmt.Sprintf("recovers after %s", formatSeconds(harm.DurationSeconds))
	}
	if harm.OutageSeconds > 0 {
		phrases = append(phrases, fmt.Sprintf("fails as many requests as an outage of %s", formatSeconds(harm.OutageSeconds)))
	}
	for _, counter := range []struct {
		name  string
		count int
	}{{"repairs", harm.RepairCount}, {"scaling reversals", harm.ReversalCount}, {"failing callers", harm.AffectedServiceCount - 1}} {
		if counter.count > 0 {
			phrases = append(phrases, fmt.Sprintf("%s: %d", counter.name, counter.count))
		}
	}
	return strings.Join(phrases, "; ")
}

// RenderScan returns the report that the CLI prints for a scan.
func RenderScan(scan api.Scan) []byte {
	output := fmt.Appendf(nil, "Findings: %d. Probed %d of %d services of snapshot %.12s in %.1f s.\n",
		len(scan.Findings), scan.ProbedCount, scan.ServiceCount, scan.Snapshot, scan.ElapsedSeconds)
	if scan.Error != nil {
		output = fmt.Appendf(output, "Incomplete: %s\n", scan.Error.Message)
	}
	for index, finding := range scan.Findings[:min(len(scan.Findings), maxDetailedFindings)] {
		label, chain, fix := "Chain:", finding.Chain, "none found"
		if finding.Cyclic {
			label, chain = "Loop:", append(slices.Clone(chain), chain[0])
		}
		if finding.Fix != nil {
			fix = finding.FixDescription + ". " + fixStatusPhrases[finding.FixStatus] + "."
		}
		if finding.FixFailure != "" {
			fix += "\n           " + finding.FixFailure
		}
		output = fmt.Appendf(output, "\n%d. %s (score %g)\n  Trigger: %s\n  %-8s %s (%s)\n  Harm:    %s\n  Fix:     %s\n",
			index+1, formatNames(finding.Services), finding.Score, finding.Scenario.Description,
			label, strings.Join(chain, " -> "), strings.Join(finding.Reasons, ", "), formatHarm(finding.Harm), fix)
	}
	if len(scan.Findings) > 0 {
		output = fmt.Appendln(output, "\n--json prints every finding, with its scenario and its fix.")
	}
	return output
}

func summarizeSuggestions(document api.Suggestions) string {
	if len(document.FailedScenarios) == 0 {
		return "The change fails no scenario, so it needs no alternative."
	}
	summary := fmt.Sprintf("The change fails %s. Of %d rehearsed alternatives, ", formatNames(document.FailedScenarios), document.RehearsedCount)
	if len(document.Suggestions) == 0 {
		summary += "none passes."
	} else {
		summary += "these pass every scenario."
	}
	if document.Error != nil {
		summary += " There may be others: " + document.Error.Message + "."
	}
	return summary
}

// appendSuggestions writes each change as an indented block, which is also a code block in Markdown.
func appendSuggestions(output []byte, document api.Suggestions, escape func(string) string, indent string) []byte {
	const maxLineCount = 40
	output = fmt.Appendln(output, escape(summarizeSuggestions(document)))
	for index, suggestion := range document.Suggestions {
		if suggestion.Evidence == verdict.EvidenceUnverified {
			suggestion.Description += ". It is unverified, so it needs an approval"
		}
		output = fmt.Appendf(output, "\n%d. %s.\n\n", index+1, escape(suggestion.Description))
		output = appendOmittedServices(output, suggestion.Omitted, escape)
		var change bytes.Buffer
		_ = spec.WriteYAML(&change, suggestion.Change) // A change always encodes.
		lines := strings.Split(strings.TrimSpace(change.String()), "\n")
		if len(lines) > maxLineCount {
			lines = []string{"# The change is long; see the JSON result."}
		}
		output = fmt.Appendln(output, indent+strings.Join(lines, "\n"+indent))
	}
	return output
}

func appendOmittedServices(output []byte, omitted []api.OmittedService, escape func(string) string) []byte {
	const maxServiceCount = 10
	for index, current := range omitted {
		if index == maxServiceCount {
			output = fmt.Appendf(output, "   - %d more are in the JSON result.\n", len(omitted)-index)
			break
		}
		output = fmt.Appendf(output, "   - %s\n", escape(fmt.Sprintf("%s fails %s: %s", current.Service, current.Scenario, FormatViolation(current.Violation))))
	}
	if len(omitted) > 0 {
		output = append(output, "\n   The rest:\n\n"...)
	}
	return output
}

// RenderSuggestions returns the report that the CLI prints for suggestions.
func RenderSuggestions(document api.Suggestions) []byte {
	return appendSuggestions(nil, document, func(text string) string { return text }, "   ")
}

// RenderSuggestionsMarkdown returns the same report as a section to append to that of RenderMarkdown.
func RenderSuggestionsMarkdown(document api.Suggestions) []byte {
	return appendSuggestions([]byte("\n### Suggestions\n\n"), document, escapeMarkdown, "        ")
}
