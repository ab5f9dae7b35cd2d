package verdict

import "github.com/kobaltline/twin/internal/fleet/spec"

// See journal/verdict-background.md for the choice of these values.
const (
	// referenceFactor is how far an effect may exceed that of a harmless reference. It covers an
	// outage that the reference run splits over two spans.
	referenceFactor = 2
	// extrapolationFactor extends the effect of 1% more CPU to 3%.
	extrapolationFactor = 3
)

// ListPlacebos returns changes that are too small to be harmful, to be compared with the same
// control as change. A narrow change has 1% more CPU in every service, in replicate 0. A broad one has
// 3% more and 3% less, because no extrapolation finds the services that have a threshold in between.
// It has them in every replicate, because each has other services at a threshold.
func ListPlacebos(change *spec.Change, replicate int) (placebos []*spec.Change) {
	var percentages []spec.Ratio
	if change.IsBroad() {
		percentages = []spec.Ratio{103, 97}
	} else if replicate == 0 {
		percentages = []spec.Ratio{101}
	}
	for _, percentage := range percentages {
		placebos = append(placebos, &spec.Change{
			Services: spec.ServiceSet{Group: spec.GroupAll},
			Edits:    []spec.ScopedEdit{{Edit: spec.Edit{Multiply: map[string]spec.Ratio{"cpu_cost": percentage * spec.One / 100}}}},
		})
	}
	return placebos
}

// AllowPushCost raises the limits by what an inert push costs, given its measurements. Which services
// a broad push restarts at a bad time depends on its plan, so any service can stand for another.
func (c *Comparison) AllowPushCost(inertPush []Measurement) {
	c.allowSameSubject(indexExcesses(inertPush), referenceFactor)
	if c.isBroad {
		c.allowBackground(inertPush, anyDistance, func(*Measurement) bool { return true })
	}
}

// AllowSensitivity raises the limits by the effect of one placebo, given its measurements. A check
// that is 0 in both the control and the placebo run gets no allowance, unless its service is contended.
func (c *Comparison) AllowSensitivity(placebo []Measurement) {
	excesses := indexExcesses(placebo)
	if !c.isBroad {
		c.allowSameSubject(excesses, extrapolationFactor)
		return
	}
	c.allowSameSubject(excesses, referenceFactor)
	c.allowBackground(placebo, maxPlaceboSpanDistance, func(m *Measurement) bool {
		return m.Control > 0 || excesses[m.GetSubject()] > 0 || c.isContended[m.Service]
	})
}

// SubtractEffect returns what remains of measurements if the excesses of baseline, which has the
// same control, are added to that control.
func SubtractEffect(measurements, baseline []Measurement) (remaining []Measurement) {
	excesses := indexExcesses(baseline)
	for _, measurement := range measurements {
		excess := excesses[measurement.GetSubject()]
		measurement.Control, measurement.Limit = measurement.Control+excess, measurement.Limit+excess
		if measurement.Candidate > measurement.Control {
			remaining = append(remaining, measurement)
		}
	}
	return remaining
}

func indexExcesses(measurements []Measurement) map[Subject]spec.Ratio {
	excesses := make(map[Subject]spec.Ratio, len(measurements))
	for _, measurement := range measurements {
		excesses[measurement.GetSubject()] = measurement.Candidate - measurement.Control
	}
	return excesses
}

func (c *Comparison) allowSameSubject(excesses map[Subject]spec.Ratio, factor spec.Ratio) {
	for index := range c.Measurements {
		measurement := &c.Measurements[index]
		measurement.raiseLimit(factor * excesses[measurement.GetSubject()])
	}
}
