package report

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// Limits that keep a report to about one screen. The JSON document has everything.
const (
	maxDetailedFailures = 4
	maxFindings         = 2
	maxFidelityLines    = 5
)

// SummarizeRehearsal returns the content of the text report, the Markdown report and the console's rehearsal page.
func SummarizeRehearsal(rehearsal api.Rehearsal) api.Summary {
	failures := ListFailures(rehearsal)
	summary := api.Summary{Tally: formatTally(rehearsal), Sections: listSections(rehearsal, failures)}
	if len(failures) > 0 {
		summary.WorstScenario = failures[0].Scenario
		if len(failures[0].Interactions) > 0 {
			summary.Cause = &failures[0].Interactions[0]
		}
	}
	return summary
}

func listSections(rehearsal api.Rehearsal, failures []api.Verdict) []api.SummarySection {
	sections := []api.SummarySection{}
	addSection := func(kind api.SectionKind, title string, lines ...string) {
		if len(lines) > 0 && lines[0] != "" {
			sections = append(sections, api.SummarySection{Kind: kind, Title: title, Lines: lines})
		}
	}
	if rehearsal.Error != nil {
		addSection(api.SectionError, "No answer", rehearsal.Error.Message)
	}
	addSection(api.SectionEdits, "Edits", ListEdits(rehearsal.Assessment)...)
	addSection(api.SectionHarm, "Who is harmed", describeHarm(failures)...)
	var otherFailures, fidelity []string
	for index, failure := range failures {
		if index < maxDetailedFailures {
			addSection(api.SectionFailure, "Failed: "+failure.Scenario, listFindings(failure, maxFindings)...)
		} else {
			otherFailures = append(otherFailures, failure.Scenario)
		}
	}
	addSection(api.SectionFailure, "Also failed", formatNames(otherFailures))
	sections = append(sections, listRemedies(rehearsal)...)
	evidence := describeEvidence(rehearsal)
	if len(failures) > 0 { // No approval opens the gate of a failed change, so one reason for each key is enough.
		rehearsal.Unverified = slices.CompactFunc(slices.Clone(rehearsal.Unverified), func(a, b verdict.UnverifiedKey) bool {
			return a.Service == b.Service && a.Key == b.Key
		})
		evidence = slices.DeleteFunc(describeEvidence(rehearsal), func(line string) bool { return line == approvalNotice })
	}
	addSection(api.SectionEvidence, "Evidence: "+string(rehearsal.Evidence), evidence...)
	addSection(api.SectionEvidence, "Fitted by twin", describeFit(rehearsal)...)
	addSection(api.SectionEvidence, "The passed scenarios that are closest to a margin", listClosestPasses(rehearsal)...)
	for _, judged := range rehearsal.Verdicts {
		if len(fidelity) > 0 {
			break
		}
		for _, service := range judged.Fidelity[:min(maxFidelityLines, len(judged.Fidelity))] {
			fidelity = append(fidelity, formatFidelity(service))
		}
	}
	addSection(api.SectionEvidence, "Replay without the change, against the recording", fidelity...)
	addSection(api.SectionEvidence, "Limits of the evidence", listCaveats(rehearsal)...)
	var otherFailureLines []string
	missing := slices.Clone(rehearsal.MissingRequired)
	for _, failure := range rehearsal.OtherFailures {
		otherFailureLines = append(otherFailureLines, failure.Scenario+": "+FormatViolation(failure.Violation))
		missing = slices.DeleteFunc(missing, func(name string) bool { return name == failure.Scenario })
	}
	addSection(api.SectionOtherFailures, "Failed in other rehearsals of this change on this snapshot", otherFailureLines...)
	addSection(api.SectionMissing, "Required scenarios that this rehearsal lacks; the gate needs all of them", formatNames(missing))
	return sections
}

func listCaveats(rehearsal api.Rehearsal) (lines []string) {
	for _, caveat := range []struct {
		label   string
		applies func(api.Verdict) bool
	}{
		{"a fault hit nothing", newNoteMatcher(verdict.NoteFaultHitNothing)},
		{"the run without the change was too broken to reveal harm", newNoteMatcher(verdict.NoteControlSaturated)},
		{"further runs did not confirm a violation", newNoteMatcher(verdict.NoteUnconfirmed)},
		{"the fleet has weaknesses without the change", func(judged api.Verdict) bool { return judged.WeaknessCount > 0 }},
	} {
		var scenarios []string
		for _, judged := range rehearsal.Verdicts {
			if caveat.applies(judged) {
				scenarios = append(scenarios, judged.Scenario)
			}
		}
		if len(scenarios) > 0 {
			lines = append(lines, fmt.Sprintf("%s in %s", caveat.label, formatNames(scenarios)))
		}
	}
	return lines
}

func newNoteMatcher(code verdict.NoteCode) func(api.Verdict) bool {
	return func(judged api.Verdict) bool {
		return slices.ContainsFunc(judged.Notes, func(note verdict.Note) bool { return note.Code == code })
	}
}
