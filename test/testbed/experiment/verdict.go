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

	// The default margins of docs/reference/checks.md.
	failedFactor, failedShareMargin = 1.25, 0.001
	spikeMargin                     = 0.1
	recoveryMargin                  = 0.02
	churnFactor, churnPerHost       = 2, 0.5
	costFactor                      = 1.5
)

func sumValues[Number int | float64](values []Number) float64 {
	var sum Number
	for _, value := range values {
		sum += value
	}
	return float64(sum)
}

func computeMean[Number int | float64](values []Number) float64 {
	return sumValues(values) / float64(len(values))
}

func computeTailMean[Number int | float64](values []Number) float64 {
	return computeMean(values[len(values)-tailMinutes:])
}

// extrapolateMean returns the mean over a rehearsal's window, had the run continued as it ended.
func extrapolateMean[Number int | float64](values []Number) float64 {
	return (sumValues(values) + computeTailMean(values)*float64(windowMinutes-len(values))) / windowMinutes
}

// listErrorRates returns the error rate of each minute. Their mean is the failed-request share: twin weights
// each minute by its recorded demand, which is constant here, so that retries and surges do not count twice.
func listErrorRates(series testbed.Series) []float64 {
	var rates []float64
	for minute, requestCount := range series.Requests {
		rates = append(rates, min(1, float64(series.Failed[minute])/float64(max(1, requestCount))))
	}
	return rates
}

// measureSpike compares the five-minute intervals of equal rank: the largest excess, less the largest deficit.
func measureSpike(controlRates, candidateRates []float64) float64 {
	sortIntervals := func(rates []float64) (means []float64) {
		for interval := range slices.Chunk(rates, spikeMinutes) {
			means = append(means, computeMean(interval))
		}
		slices.Sort(means)
		return means
	}
	var excess, deficit float64
	control := sortIntervals(controlRates)
	for rank, rate := range sortIntervals(candidateRates) {
		excess, deficit = max(excess, rate-control[rank]), max(deficit, control[rank]-rate)
	}
	return excess - deficit
}

// listViolations applies twin's checks to one service's real runs. A run is too short for the oscillation check.
func listViolations(control, candidate testbed.Series) []string {
	controlRates, candidateRates := listErrorRates(control), listErrorRates(candidate)
	controlShare, candidateShare := extrapolateMean(controlRates), extrapolateMean(candidateRates)
	controlHostCount, candidateHostCount := extrapolateMean(control.Hosts), extrapolateMean(candidate.Hosts)
	isRelief := controlShare > failedFactor*candidateShare+failedShareMargin
	churnLimit := churnFactor*sumValues(control.Repairs) + churnPerHost*max(controlHostCount, candidateHostCount) + 1
	isViolated := map[string]bool{
		"failed_requests": candidateShare > failedFactor*controlShare+failedShareMargin,
		"error_spike":     measureSpike(controlRates, candidateRates) > spikeMargin,
		"recovery":        computeTailMean(candidateRates) > computeTailMean(controlRates)+recoveryMargin,
		"churn":           !isRelief && sumValues(candidate.Repairs) > churnLimit,
		"cost":            !isRelief && candidateHostCount > costFactor*controlHostCount+1,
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
		summary.FailedShare = max(summary.FailedShare, computeMean(listErrorRates(series)))
		summary.NeverRecovers = summary.NeverRecovers || computeTailMean(listErrorRates(series)) > recoveryMargin
		summary.RepairCount += sumValues(series.Repairs)
	}
	return summary
}
