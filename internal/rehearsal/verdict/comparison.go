package verdict

import (
	"bytes"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
)

// Comparison is the difference between a candidate run and its control.
type Comparison struct {
	// Measurements lists, in service order, the checks in which the candidate is worse.
	Measurements []Measurement

	isBroad   bool
	calls     []snapshot.Call
	getGroups func() model.EffectGroups
	// isContended holds the services whose results depend on the order of requests at the control plane.
	isContended map[int]bool
	// controlErrors sums the control's error rates of the services that differ.
	controlErrors spec.Ratio
}

// CompareRuns compares two runs and applies the allowance for contention. It decodes only the
// services whose records differ.
func (j *Judge) CompareRuns(control, candidate *sim.Result) *Comparison {
	comparison := &Comparison{isBroad: j.change.IsBroad(), calls: j.prepared.Snapshot.Calls, getGroups: j.getGroups, isContended: map[int]bool{}}
	var improvements []Measurement
	pair := servicePair{margins: &j.margins, duration: j.prepared.Snapshot.Duration()}
	for service := range j.prepared.Snapshot.Services {
		controlRecords, candidateRecords := getRecords(control, service), getRecords(candidate, service)
		if bytes.Equal(controlRecords, candidateRecords) {
			continue
		}
		j.prepared.DecodeServiceInto(service, controlRecords, &pair.control)
		j.prepared.DecodeServiceInto(service, candidateRecords, &pair.candidate)
		comparison.controlErrors += computeErrorRate(pair.control.Spans)
		if isStarved(&pair.control) || isStarved(&pair.candidate) {
			comparison.isContended[service] = true
		}
		if cost := pair.measureCost(); cost.IsViolated() {
			pair.raisedMinHosts = j.findRaisedMinHosts(service)
		}
		comparison.Measurements = pair.appendExcesses(comparison.Measurements, service)
		pair.control, pair.candidate, pair.raisedMinHosts = pair.candidate, pair.control, 0
		improvements = pair.appendExcesses(improvements, service)
	}
	comparison.allowContention(improvements, j.isNamed)
	return comparison
}

// getGroup returns the effect group of a service and its size. Only a broad change has groups.
func (c *Comparison) getGroup(service int) (group, size int) {
	if !c.isBroad || service == NoService {
		return 0, 0
	}
	groups := c.getGroups()
	group = groups.GroupByService[service]
	return group, groups.Sizes[group]
}

// HasViolation reports whether a measurement exceeds its limit.
func (c *Comparison) HasViolation() bool {
	return slices.ContainsFunc(c.Measurements, func(m Measurement) bool { return m.IsViolated() })
}

// ListViolations returns the measurements that exceed their limits.
func (c *Comparison) ListViolations() (violations []Measurement) {
	for _, measurement := range c.Measurements {
		if measurement.IsViolated() {
			_, groupSize := c.getGroup(measurement.Service)
			measurement.IsInLargeGroup = groupSize > maxSmallGroupSize
			violations = append(violations, measurement)
		}
	}
	c.markPooled(violations)
	return violations
}
