// Package report renders rehearsal results as text, Markdown and JUnit XML.
package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// FormatMeasure renders a value of a check in that check's unit.
func FormatMeasure(check verdict.Check, value spec.Ratio) string {
	switch check {
	case verdict.CheckFailedRequests, verdict.CheckErrorSpike, verdict.CheckRecovery:
		return FormatPercent(value)
	case verdict.CheckCost:
		return fmt.Sprintf("%.1f host-hours", value.Float64())
	case verdict.CheckChurn, verdict.CheckOscillation:
		return (value - value%spec.One).String()
	case verdict.CheckRollout:
		return map[bool]string{true: "not finished", false: "finished"}[value > 0]
	case verdict.CheckEventBudget:
		return map[bool]string{true: "exceeded", false: "within budget"}[value > 0]
	}
	return value.String()
}

// FormatPercent renders a fraction as a percentage.
func FormatPercent(value spec.Ratio) string { return fmt.Sprintf("%.2f%%", (value * 100).Float64()) }

// FormatViolation describes a violation in one line.
func FormatViolation(v verdict.Violation) string {
	if v.Check == verdict.CheckCrashContainment {
		return fmt.Sprintf("%s: %s: a value that crashes would reach %s hosts; the first stage must cover only some hosts, and stop it",
			cmp.Or(v.Service, "fleet"), v.Check, v.Candidate)
	}
	if v.Check == verdict.CheckUnlistedHosts {
		return fmt.Sprintf("%s: %s: its largest size exceeds max_backends by %s (limit %s), so its callers' host lists can go stale",
			v.Service, v.Check, v.Candidate, v.Limit)
	}
	reference := "control " + FormatMeasure(v.Check, v.Control)
	if v.Check != verdict.CheckRollout && v.Check != verdict.CheckEventBudget { // Their values are boolean.
		reference += ", limit " + FormatMeasure(v.Check, v.Limit)
	}
	return fmt.Sprintf("%s: %s %s (%s)", cmp.Or(v.Service, "fleet"), v.Check, FormatMeasure(v.Check, v.Candidate), reference)
}

// FormatWeakness describes a weakness of the control run in one line.
func FormatWeakness(weakness verdict.Weakness) string {
	return fmt.Sprintf("%s: %s %s", weakness.Service, weakness.Check, FormatMeasure(weakness.Check, weakness.Control))
}

// FormatInteraction describes a causal chain in one line.
func FormatInteraction(interaction verdict.Interaction) string {
	label := "chain"
	if interaction.Cyclic {
		label = "loop"
	}
	frequency := fmt.Sprintf("%d times", interaction.Count)
	if interaction.Count == 1 {
		frequency = "once"
	}
	return fmt.Sprintf("%s: %s (%s, control %d; %s)", label, strings.Join(interaction.Chain, " -> "),
		frequency, interaction.ControlCount, formatNames(interaction.Services))
}

func formatFidelity(f verdict.ServiceFidelity) string {
	return fmt.Sprintf("%s: utilization error %.1f points; %.1f hosts (recorded %.1f); %d repairs (recorded failures: %d)",
		f.Service, (f.UtilizationError * 100).Float64(), f.SimulatedHosts.Float64(), f.RecordedHosts.Float64(), f.SimulatedRepairs, f.RecordedFailures)
}

func formatNames(names []string) string {
	const limit = 6
	if len(names) <= limit {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:limit], ", "), len(names)-limit)
}

func getChangeLabel(rehearsal api.Rehearsal) string {
	return cmp.Or(rehearsal.ChangeName, fmt.Sprintf("%.12s", rehearsal.Change))
}

// ListFailures returns the failed verdicts, by the longest controller loop and then the most violations.
func ListFailures(rehearsal api.Rehearsal) []api.Verdict {
	failures := slices.DeleteFunc(rehearsal.ListFinalVerdicts(), func(v api.Verdict) bool { return v.Result == verdict.Pass })
	slices.SortStableFunc(failures, func(a, b api.Verdict) int {
		return cmp.Or(getLoopLength(b)-getLoopLength(a), b.ViolationCount-a.ViolationCount)
	})
	return failures
}

func getLoopLength(failure api.Verdict) int {
	if len(failure.Interactions) == 0 || !failure.Interactions[0].Cyclic {
		return 0
	}
	return len(failure.Interactions[0].Chain)
}

func formatTally(rehearsal api.Rehearsal) string {
	failedCount, finalCount := len(ListFailures(rehearsal)), len(rehearsal.ListFinalVerdicts())
	tally := fmt.Sprintf("%d of %d scenarios passed, %d failed", finalCount-failedCount, rehearsal.ScenarioCount, failedCount)
	if pendingCount := rehearsal.ScenarioCount - finalCount; pendingCount > 0 {
		tally += fmt.Sprintf(", %d without a verdict", pendingCount)
	}
	if count := len(rehearsal.OtherFailures); count > 0 {
		tally += fmt.Sprintf(" here, and %d failed in other rehearsals", count)
	}
	return fmt.Sprintf("%s (%.1f s, %.1f core-seconds)", tally, rehearsal.ElapsedSeconds, rehearsal.CPUSeconds)
}

// listFindings returns at most limit violations and limit interactions of a verdict, and its estimate.
func listFindings(judged api.Verdict, limit int) (lines []string) {
	for _, violation := range judged.Violations[:min(limit, len(judged.Violations))] {
		lines = append(lines, FormatViolation(violation))
	}
	if omittedCount := judged.ViolationCount - len(lines); omittedCount > 0 {
		lines = append(lines, fmt.Sprintf("further violations: %d", omittedCount))
	}
	if judged.Estimate != nil {
		lines = append(lines, "on average, "+FormatEstimate(*judged.Estimate))
	}
	for _, interaction := range judged.Interactions[:min(limit, len(judged.Interactions))] {
		lines = append(lines, FormatInteraction(interaction))
	}
	return lines
}
