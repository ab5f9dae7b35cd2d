package verdict

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/fixed"
)

// NoService is the Subject.Service of a check that applies to the whole run.
const NoService = -1

// serviceChecks lists the checks that apply to each service.
var serviceChecks = [...]Check{CheckFailedRequests, CheckErrorSpike, CheckRecovery, CheckChurn, CheckOscillation, CheckCost}

// Subject is one check of one service.
type Subject struct {
	Service int
	Check   Check
}

// Measurement is one subject in one pair of runs. All values have the unit of the check.
type Measurement struct {
	Subject
	Control, Candidate spec.Ratio
	// Margin is the tolerated excess. ChangedMargin replaces it if the service's settings change.
	Margin, ChangedMargin spec.Ratio
	// Allowance is the part of Candidate - Control that does not count.
	Allowance spec.Ratio
}

// ComputeScore returns the candidate's excess in margins. It is above 1 for a violation, and negative for an improvement.
func (m *Measurement) ComputeScore() spec.Ratio {
	excess := int64(m.getExcess())
	return divide(excess, int64(m.Margin)) - divide(-excess, int64(m.Margin))
}

func (m *Measurement) getExcess() spec.Ratio { return m.Candidate - m.Control - m.Allowance }

// getLimit returns the largest value of Candidate that is no violation.
func (m *Measurement) getLimit() spec.Ratio { return m.Control + m.Allowance + m.Margin }

// allow adds up to amount to the allowance. It never turns an excess into an improvement.
func (m *Measurement) allow(amount spec.Ratio) {
	m.Allowance += max(0, min(amount, m.getExcess()))
}

// applyFirstPairLimit gives m the margin of an absolute limit that firstPair exceeds, because the scenario as written
// decides whether the service is beyond its objective.
func applyFirstPairLimit(m Measurement, firstPair *PairResult) Measurement {
	if first := findMeasurement(firstPair.Measurements, m.Subject); first.ChangedMargin < first.Margin {
		m.ChangedMargin = min(m.ChangedMargin, first.ChangedMargin)
	}
	return m
}

func compareByScore(a, b Measurement) int { return cmp.Compare(b.ComputeScore(), a.ComputeScore()) }

// findMeasurement returns the measurement of subject in a list that is sorted by service, or one with a score of 0.
func findMeasurement(measurements []Measurement, subject Subject) Measurement {
	index, _ := slices.BinarySearchFunc(measurements, subject.Service, func(m Measurement, service int) int {
		return cmp.Compare(m.Service, service)
	})
	for ; index < len(measurements) && measurements[index].Service == subject.Service; index++ {
		if measurements[index].Check == subject.Check {
			return measurements[index]
		}
	}
	return Measurement{Subject: subject}
}

// divide returns numerator/denominator. It treats a negative numerator as 0 and a denominator below 1 as 1.
func divide(numerator, denominator int64) spec.Ratio {
	return spec.Ratio(fixed.Value(max(numerator, 0)).MulDiv(int64(spec.One), max(denominator, 1)))
}

func multiply(value, factor spec.Ratio) spec.Ratio {
	return spec.Ratio(fixed.Value(value).MulDiv(int64(factor), int64(spec.One)))
}

func convertCount(count int) spec.Ratio { return spec.Ratio(count) * spec.One }

func truncate[T any](values []T, limit int) []T { return values[:min(len(values), limit)] }
