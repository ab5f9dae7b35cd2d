package verdict

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
)

// isStarved reports whether a request of the service to the control plane failed.
func isStarved(report *model.ServiceReport) bool {
	return countHosts(report.Activities, model.RecordRequestFailed, model.RecordRequestFailed) > 0
}

// allowContention handles services that compete for an exhausted control plane. Any change reorders
// their requests, which makes as many of them better as worse. So the improvements, which are the
// measurements with control and candidate exchanged, are a sample of what chance does to them.
// A service for which isNamed is true is on neither side.
func (c *Comparison) allowContention(improvements []Measurement, isNamed func(int) bool) {
	if len(c.isContended) == 0 || !c.HasViolation() {
		return
	}
	c.markInheritingCallers(c.Measurements)
	c.markInheritingCallers(improvements)
	isEligible := func(m *Measurement) bool { return c.isContended[m.Service] && !isNamed(m.Service) }
	c.allowBackground(slices.DeleteFunc(improvements, func(m Measurement) bool { return !isEligible(&m) }), anyDistance, isEligible)
}

// markInheritingCallers extends isContended along hard calls between services that both have an
// excess of errors in measurements.
func (c *Comparison) markInheritingCallers(measurements []Measurement) {
	hasErrors := map[int]bool{}
	var pending []int
	for _, measurement := range measurements {
		if service := measurement.Service; measurement.Check == CheckErrorSpike {
			if hasErrors[service] = true; c.isContended[service] {
				pending = append(pending, service)
			}
		}
	}
	callers := map[int][]int{}
	for _, call := range c.calls {
		if call.Kind == snapshot.CallHard && hasErrors[call.Callee] && hasErrors[call.Caller] {
			callers[call.Callee] = append(callers[call.Callee], call.Caller)
		}
	}
	for index := 0; index < len(pending); index++ {
		for _, caller := range callers[pending[index]] {
			if !c.isContended[caller] {
				c.isContended[caller], pending = true, append(pending, caller)
			}
		}
	}
}
