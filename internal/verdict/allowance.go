package verdict

import (
	"slices"

	"github.com/kobaltline/twin/internal/spec"
)

// AllowPushCost returns measurements with limits that admit what an inert push costs, as given by
// CompareRuns for that push. The factor covers an outage that the inert run splits over two spans.
func AllowPushCost(measurements, inertPush []Measurement) []Measurement {
	return widenLimits(measurements, inertPush, 2)
}

// ListPlacebos returns changes that are too small to be harmful, to be compared with the same
// control as change. The first is 1% more CPU in every service. A fleet-wide change also gets 3%
// less, because among all services some scaling step then falls just before a recorded peak.
func ListPlacebos(change *spec.Change) (placebos []*spec.Change) {
	percentages := []spec.Ratio{101}
	if change.Services.IsAll() {
		percentages = append(percentages, 97)
	}
	for _, percentage := range percentages {
		placebos = append(placebos, &spec.Change{
			Services: spec.ServiceSet{Group: spec.GroupAll},
			Edit:     spec.Edit{Multiply: map[string]spec.Ratio{"cpu_cost": percentage * spec.One / 100}},
		})
	}
	return placebos
}

// AllowSensitivity returns measurements with limits that admit three times the largest effect of
// a placebo, as given by CompareRuns. That effect is 0 unless the control is at a limit.
func AllowSensitivity(measurements, placebo []Measurement) []Measurement {
	return widenLimits(measurements, placebo, 3)
}

func widenLimits(measurements, reference []Measurement, factor spec.Ratio) []Measurement {
	excess := make(map[Subject]spec.Ratio, len(reference))
	for _, measurement := range reference {
		subject := measurement.GetSubject()
		excess[subject] = max(excess[subject], measurement.Candidate-measurement.Control)
	}
	widened := slices.Clone(measurements)
	for index := range widened {
		widened[index].Limit += factor * excess[widened[index].GetSubject()]
	}
	return widened
}

// ListViolated returns the measurements that exceed their limits.
func ListViolated(measurements []Measurement) (violated []Measurement) {
	for _, measurement := range measurements {
		if measurement.IsViolated() {
			violated = append(violated, measurement)
		}
	}
	return violated
}
