package report

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// maxEstimateLines keeps a report to about one screen. RenderEstimates and RenderJUnit have every estimate.
const maxEstimateLines = 3

// FormatEstimate describes an estimate in one line, in the unit of its check.
func FormatEstimate(estimate verdict.Estimate) string { return verdict.DescribeEstimate(&estimate) }

// listClosestPasses returns the estimates of the passed scenarios whose worst subject loses the most margins.
func listClosestPasses(rehearsal api.Rehearsal) (lines []string) {
	passes := slices.DeleteFunc(slices.Clone(rehearsal.Verdicts), func(v api.Verdict) bool { return v.Result != verdict.Pass || v.Estimate == nil })
	slices.SortStableFunc(passes, func(a, b api.Verdict) int { return cmp.Compare(b.Estimate.Mean, a.Estimate.Mean) })
	for _, judged := range passes[:min(len(passes), maxEstimateLines)] {
		lines = append(lines, judged.Scenario+": "+FormatEstimate(*judged.Estimate))
	}
	return lines
}

// RenderEstimates returns a section of the text report with one line for each verdict.
func RenderEstimates(rehearsal api.Rehearsal) []byte {
	output := []byte("\nThe worst check of each scenario\n")
	for _, judged := range rehearsal.Verdicts {
		description := "no check differs"
		if judged.Estimate != nil {
			description = FormatEstimate(*judged.Estimate)
		} else if judged.Result != verdict.Pass || judged.ModelVersion < verdict.FirstIntervalVersion {
			description = "no estimate"
		}
		output = fmt.Appendf(output, "  %s %s: %s\n", judged.Result, judged.Scenario, description)
	}
	return output
}
