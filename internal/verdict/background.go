package verdict

import (
	"math"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/spec"
)

const (
	// backgroundCountFactor is how far violations may outnumber those of a harmless reference.
	backgroundCountFactor = 3
	// maxPlaceboSpanDistance keeps a placebo's errors in a recorded incident from excusing errors at another time.
	maxPlaceboSpanDistance = int(int64(30*spec.Minute) / int64(model.SpanLength))
	anyDistance            = math.MaxInt
)

// background summarizes the violations of one check in a harmless reference.
type background struct {
	count             int
	maxSeverityBySpan []spec.Ratio
}

func summarizeBackgrounds(reference []Measurement) map[Check]background {
	backgrounds := map[Check]background{}
	for _, measurement := range reference {
		if severity := measurement.getRawSeverity(); severity > spec.One {
			current := backgrounds[measurement.Check]
			for len(current.maxSeverityBySpan) <= measurement.Span {
				current.maxSeverityBySpan = append(current.maxSeverityBySpan, 0)
			}
			current.maxSeverityBySpan[measurement.Span] = max(current.maxSeverityBySpan[measurement.Span], severity)
			current.count++
			backgrounds[measurement.Check] = current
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
// from those of the same check in a harmless reference, whichever services have them there. Both
// sides grow with the fleet, so the rate of false nominations does not.
func (c *Comparison) allowBackground(reference []Measurement, maxSpanDistance int, isEligible func(*Measurement) bool) {
	var violations []*Measurement
	counts, backgrounds := map[Check]int{}, summarizeBackgrounds(reference)
	for index := range c.Measurements {
		if measurement := &c.Measurements[index]; measurement.IsViolated() && isEligible(measurement) {
			violations = append(violations, measurement)
			counts[measurement.Check]++
		}
	}
	for _, violation := range violations {
		current := backgrounds[violation.Check]
		if counts[violation.Check] <= backgroundCountFactor*current.count && current.hasComparable(violation, maxSpanDistance) {
			violation.raiseLimit(violation.Candidate - violation.Limit)
		}
	}
}
