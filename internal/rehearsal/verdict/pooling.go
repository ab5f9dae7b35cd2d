package verdict

import (
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// minPooledOriginScore is above what chance leaves after the allowances. See journal/verdict-groups.md.
const minPooledOriginScore = 12

// MeasuresErrors reports whether the check is failed_requests or error_spike.
func (m *Measurement) MeasuresErrors() bool {
	return m.Check == CheckFailedRequests || m.Check == CheckErrorSpike
}

// markPooled marks errors that count even if their victims change, as they do when replicates pick
// different hosts for a fault: errors that arise in many services independently, and violations of
// failed_requests that together more than double the control's errors.
func (c *Comparison) markPooled(violations []Measurement) {
	var excess spec.Ratio
	for _, violation := range violations {
		if violation.Check == CheckFailedRequests {
			excess += violation.Candidate - violation.Control
		}
	}
	isWidespread := len(violations)*severeScore >= minPooledOriginScore && c.scoreOrigins(violations) >= minPooledOriginScore
	for index := range violations {
		violation := &violations[index]
		violation.IsPooled = isWidespread && violation.MeasuresErrors() || violation.Check == CheckFailedRequests && excess > c.controlErrors
	}
}

// scoreOrigins sums the scores of the services with errors in violations that cannot have inherited
// them: no hard callee exceeds a margin for errors, whatever its allowance.
func (c *Comparison) scoreOrigins(violations []Measurement) (sum int) {
	scores, exceedsMargin := map[int]int{}, map[int]bool{}
	for _, violation := range violations {
		if violation.MeasuresErrors() {
			scores[violation.Service] = max(scores[violation.Service], violation.getScore())
		}
	}
	for _, measurement := range c.Measurements {
		if measurement.MeasuresErrors() && measurement.getRawSeverity() > spec.One {
			exceedsMargin[measurement.Service] = true
		}
	}
	for _, call := range c.calls {
		if call.Kind == snapshot.CallHard && call.Caller != call.Callee && exceedsMargin[call.Callee] {
			delete(scores, call.Caller)
		}
	}
	for _, violation := range violations {
		sum += scores[violation.Service]
		delete(scores, violation.Service)
	}
	return sum
}
