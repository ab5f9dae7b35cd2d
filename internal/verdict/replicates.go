package verdict

import "github.com/kobaltline/twin/internal/spec"

// MaxReplicateCount is the largest number of paired replicates that a verdict needs.
const MaxReplicateCount = 9

// Each replicate adds one of three scores to a nominated violation. See journal/verdict-rule.md.
const (
	severeScore       = 2
	violatedScore     = 1
	absentScore       = -3
	confirmationScore = 6
	dismissalScore    = -2
	// A violation is severe if its Measurement.GetSeverity exceeds severeThreshold.
	severeThreshold = 5 * spec.One
)

// Subject identifies a measurement across runs.
type Subject struct {
	check   Check
	service int
}

// GetSubject returns the measurement's check and service.
func (m *Measurement) GetSubject() Subject {
	if m.Check == CheckRollout {
		return Subject{m.Check, NoService} // The service that trips the health gate may vary.
	}
	return Subject{m.Check, m.Service}
}

// nomination is a violation of replicate 0 with its score so far.
type nomination struct {
	Measurement
	score int
}

// SequentialTest decides which violations of replicate 0 recur in further paired replicates.
// The zero value is ready to use.
type SequentialTest struct {
	// ReplicateCount counts the calls of AddReplicate, and NominatedCount the violations of replicate 0.
	ReplicateCount, NominatedCount int

	open      []nomination
	confirmed []Measurement
}

// AddReplicate takes the measurements of the next pair of runs. It reports whether the test has
// ended, because a violation is confirmed or none can be.
func (t *SequentialTest) AddReplicate(measurements []Measurement) (isDone bool) {
	scores := map[Subject]int{}
	for _, measurement := range ListViolated(measurements) {
		scores[measurement.GetSubject()] = violatedScore
		if measurement.GetSeverity() > severeThreshold {
			scores[measurement.GetSubject()] = severeScore
		}
		if t.ReplicateCount == 0 {
			t.open = append(t.open, nomination{Measurement: measurement})
			t.NominatedCount++
		}
	}
	t.ReplicateCount++
	stillOpen, isConfirmed := t.open[:0], false
	for _, current := range t.open {
		score, isViolated := scores[current.GetSubject()]
		if !isViolated {
			score = absentScore
		}
		current.score += score
		isConfirmed = isConfirmed || current.score >= confirmationScore
		if current.score > dismissalScore && current.score+severeScore*(MaxReplicateCount-t.ReplicateCount) >= confirmationScore {
			stillOpen = append(stillOpen, current)
		}
	}
	t.open = stillOpen
	for _, current := range t.open {
		// Once one violation blocks, milder ones that recurred as consistently are listed with it.
		if isConfirmed && current.score >= min(confirmationScore, violatedScore*t.ReplicateCount) {
			t.confirmed = append(t.confirmed, current.Measurement)
		}
	}
	return isConfirmed || len(t.open) == 0
}

// ListConfirmed returns, once the test has ended, the measurements of replicate 0 that block the change.
func (t *SequentialTest) ListConfirmed() []Measurement { return t.confirmed }
