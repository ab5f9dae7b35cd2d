package verdict

import (
	"github.com/kobaltline/twin/internal/snapshot"
	"github.com/kobaltline/twin/internal/spec"
)

// minPooledOriginCount is more origins than chance leaves after the allowances. See journal/verdict-background.md.
const minPooledOriginCount = 8

func (m *Measurement) measuresErrors() bool {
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
	isWidespread := len(violations) >= minPooledOriginCount && c.countOrigins(violations) >= minPooledOriginCount
	for index := range violations {
		violation := &violations[index]
		violation.IsPooled = isWidespread && violation.measuresErrors() || violation.Check == CheckFailedRequests && excess > c.controlErrors
	}
}

// countOrigins counts the services with errors in violations that cannot have inherited them: no hard
// callee exceeds a margin for errors, whatever its allowance.
func (c *Comparison) countOrigins(violations []Measurement) int {
	origins, exceedsMargin := map[int]bool{}, map[int]bool{}
	for _, violation := range violations {
		if violation.measuresErrors() {
			origins[violation.Service] = true
		}
	}
	for _, measurement := range c.Measurements {
		if measurement.measuresErrors() && measurement.getRawSeverity() > spec.One {
			exceedsMargin[measurement.Service] = true
		}
	}
	for _, call := range c.calls {
		if call.Kind == snapshot.CallHard && call.Caller != call.Callee && exceedsMargin[call.Callee] {
			delete(origins, call.Caller)
		}
	}
	return len(origins)
}
