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

// section is a titled list in a text or Markdown report.
type section struct {
	title string
	lines []string
}

func listSections(rehearsal api.Rehearsal) (sections []section) {
	addSection := func(title string, lines ...string) {
		if len(lines) > 0 && lines[0] != "" {
			sections = append(sections, section{title, lines})
		}
	}
	if rehearsal.Error != nil {
		addSection("No answer", rehearsal.Error.Message)
	}
	addSection("Edits", ListEdits(rehearsal.Assessment)...)
	var otherFailures, fidelity []string
	for index, failure := range ListFailures(rehearsal) {
		if index < maxDetailedFailures {
			addSection("Failed: "+failure.Scenario, listFindings(failure, maxFindings)...)
		} else {
			otherFailures = append(otherFailures, failure.Scenario)
		}
	}
	addSection("Also failed", formatNames(otherFailures))
	sections = append(sections, listRemedies(rehearsal)...)
	addSection("Evidence: "+string(rehearsal.Evidence), DescribeEvidence(rehearsal.Assessment)...)
	for _, judged := range rehearsal.Verdicts {
		if len(fidelity) > 0 {
			break
		}
		for _, service := range judged.Fidelity[:min(maxFidelityLines, len(judged.Fidelity))] {
			fidelity = append(fidelity, formatFidelity(service))
		}
	}
	addSection("Replay without the change, against the recording", fidelity...)
	addSection("Limits of the evidence", listCaveats(rehearsal)...)
	addSection("Required scenarios without a verdict; the gate needs all of them", formatNames(rehearsal.MissingRequired))
	return sections
}

func listCaveats(rehearsal api.Rehearsal) (lines []string) {
	for _, caveat := range []struct {
		label   string
		applies func(api.Verdict) bool
	}{
		{"a fault hit nothing", newNoteMatcher(verdict.NoteFaultHitNothing)},
		{"the control was too broken to reveal harm", newNoteMatcher(verdict.NoteControlSaturated)},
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
