package experiment

import (
	"slices"

	"github.com/kobaltline/twin/test/testbed"
)

const (
	// A rehearsal covers windowMinutes. The last tailMinutes of a real run stand for the rest of that window.
	windowMinutes = 360
	tailMinutes   = 10
	spikeMinutes  = 5

	// The default margins of docs/verdicts.md.
	failedFactor, failedShareMargin = 1.25, 0.001
	spikeMargin                     = 0.1
	recoveryMargin                  = 0.02
	churnFactor, churnPerHost       = 2, 0.5
	costFactor                      = 1.5
)

func sumValues(values []int) float64 {
	sum := 0
	for _, value := range values {
		sum += value
	}
	return float64(sum)
}

func sumTail(values []int) float64 { return sumValues(values[len(values)-tailMinutes:]) }

// extrapolateSum returns the sum over a rehearsal's window, had the run continued as it ended.
func extrapolateSum(values []int) float64 {
	return sumValues(values) + sumTail(values)*float64(windowMinutes-len(values))/tailMinutes
}

func computeFailedShare(series testbed.Series, sum func([]int) float64) float64 {
	return min(1, sum(series.Failed)/max(1, sum(series.Requests)))
}

// listViolations applies twin's checks to one service's real runs. A run is too short for the oscillation check.
func listViolations(control, candidate testbed.Series) []string {
	isViolated := map[string]bool{
		"failed_requests": computeFailedShare(candidate, extrapolateSum) > failedFactor*computeFailedShare(control, extrapolateSum)+failedShareMargin,
		"recovery":        computeFailedShare(candidate, sumTail) > computeFailedShare(control, sumTail)+recoveryMargin,
		"churn":           sumValues(candidate.Repairs) > churnFactor*sumValues(control.Repairs)+churnPerHost*float64(control.Hosts[0])+1,
		"cost":            extrapolateSum(candidate.Hosts) > costFactor*extrapolateSum(control.Hosts)+windowMinutes,
	}
	for start := 0; start+spikeMinutes <= len(control.Requests); start += spikeMinutes {
		sumInterval := func(values []int) float64 { return sumValues(values[start : start+spikeMinutes]) }
		if computeFailedShare(candidate, sumInterval) > computeFailedShare(control, sumInterval)+spikeMargin {
			isViolated["error_spike"] = true
		}
	}
	var checks []string
	for check := range isViolated {
		if isViolated[check] {
			checks = append(checks, check)
		}
	}
	return checks
}

// listViolations returns the sorted SERVICE:CHECK names that make the real verdict a failure.
func (p *pair) listViolations() []string {
	var violations []string
	for name, control := range p.control.Services {
		for _, check := range listViolations(control, p.candidate.Services[name]) {
			violations = append(violations, name+":"+check)
		}
	}
	slices.Sort(violations)
	return violations
}

func (p *pair) isFailure() bool { return len(p.listViolations()) > 0 }

// Summary holds the figures of one run, real or predicted, over RunDuration.
type Summary struct {
	// FailedShare is that of the service with the highest one.
	FailedShare float64 `json:"failed_share"`
	// NeverRecovers is true if a service's error rate exceeds recoveryMargin in the last tailMinutes.
	NeverRecovers bool    `json:"never_recovers"`
	RepairCount   float64 `json:"repairs"`
}

func summarizeOutcome(outcome testbed.Outcome) Summary {
	var summary Summary
	for _, series := range outcome.Services {
		summary.FailedShare = max(summary.FailedShare, computeFailedShare(series, sumValues))
		summary.NeverRecovers = summary.NeverRecovers || computeFailedShare(series, sumTail) > recoveryMargin
		summary.RepairCount += sumValues(series.Repairs)
	}
	return summary
}
