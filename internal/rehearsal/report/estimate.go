package report

import "github.com/kobaltline/twin/internal/rehearsal/verdict"

// FormatEstimate describes an estimate in one line, in the unit of its check.
func FormatEstimate(estimate verdict.Estimate) string { return estimate.Describe() }
