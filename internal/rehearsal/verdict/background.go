package verdict

import (
	"math"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
)

const (
	// backgroundCountFactor is how far violations may outnumber those of a harmless reference.
	backgroundCountFactor = 3
	// maxPlaceboSpanDistance keeps a placebo's errors in a recorded incident from excusing errors at another time.
	maxPlaceboSpanDistance = int(int64(30*spec.Minute) / int64(model.SpanLength))
	anyDistance            = math.MaxInt
)

type backgroundKey struct {
	check Check
	group int
}

func (c *Comparison) getBackgroundKey(measurement *Measurement) backgroundKey {
	group, _ := c.getGroup(measurement.Service)
	return backgroundKey{measurement.Check, group}
}

// background summarizes a harmless reference's violations of one check in one effect group.
type background struct {
	count             int
	maxSeverityBySpan []spec.Ratio
}

func (c *Comparison) summarizeBackgrounds(reference []Measurement) map[backgroundKey]background {
	backgrounds := map[backgroundKey]background{}
	for _, measurement := range reference {
		if severity := measurement.getRawSeverity(); severity > spec.One {
			key := c.getBackgroundKey(&measurement)
			current := backgrounds[key]
			for len(current.maxSeverityBySpan) <= measurement.Span {
				current.maxSeverityBySpan = append(current.maxSeverityBySpan, 0)
			}
			current.maxSeverityBySpan[measurement.Span] = max(current.maxSeverityBySpan[measurement.Span], severity)
			current.count++
			backgrounds[key] = current
		}
	}
	return backgrounds
}

// hasComparable reports whether a violation of comparable severity is within maxSpanDistance of violation.
func (b background) hasComparable(violation *Measurement, maxSpanDistance int) bool {
	severity := violation.getRawSeverity()
	for span, maxSeverity := range b.maxSeverityBySpan {
		if max(span-violation.Span, violation.Span-span) <= maxSpanDistance && severity <= referenceFactor*maxSeverity {
			return true
		}
	}
	return false
}

// allowBackground dismisses the eligible violations that do not stand out, by count or by severity,
// from those of the same check and effect group in a harmless reference, whichever services have them
// there. Both sides grow with the fleet, so the rate of false nominations does not.
func (c *Comparison) allowBackground(reference []Measurement, maxSpanDistance int, isEligible func(*Measurement) bool) {
	var violations []*Measurement
	counts, backgrounds := map[backgroundKey]int{}, c.summarizeBackgrounds(reference)
	for index := range c.Measurements {
		if measurement := &c.Measurements[index]; measurement.IsViolated() && isEligible(measurement) {
			violations = append(violations, measurement)
			counts[c.getBackgroundKey(measurement)]++
		}
	}
	for _, violation := range violations {
		key := c.getBackgroundKey(violation)
		current := backgrounds[key]
		if counts[key] <= backgroundCountFactor*current.count && current.hasComparable(violation, maxSpanDistance) {
			violation.raiseLimit(violation.Candidate - violation.Limit)
		}
	}
}
