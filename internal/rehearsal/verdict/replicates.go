package verdict

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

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
	// In an effect group of more than maxSmallGroupSize services, one service's violation never scores as severe.
	maxSmallGroupSize = 1000
)

// Subject identifies a measurement across runs.
type Subject struct {
	check   Check
	service int
}

// pooledSubject stands for all pooled violations.
var pooledSubject = Subject{CheckFailedRequests, NoService}

// GetSubject returns the measurement's check and service.
func (m *Measurement) GetSubject() Subject {
	if m.Check == CheckRollout {
		return Subject{m.Check, NoService} // The service that trips the health gate may vary.
	}
	return Subject{m.Check, m.Service}
}

func (m *Measurement) getScore() int {
	if m.GetSeverity() > severeThreshold {
		return severeScore
	}
	return violatedScore
}

// nomination is a violated subject with its score.
type nomination struct {
	subject Subject
	score   int
}

// SequentialTest decides which violations of replicate 0 recur in further paired replicates.
// The zero value is ready to use.
type SequentialTest struct {
	// ReplicateCount counts the calls of AddReplicate.
	ReplicateCount int

	open                 []nomination
	nominated, confirmed []Measurement
}

// AddReplicate takes the violations of the next pair of runs, before and after the placebos' allowance.
// It reports whether the test has ended, because a violation is confirmed or none can be.
func (t *SequentialTest) AddReplicate(beforePlacebo, violations []Measurement) (isDone bool) {
	scored := scoreViolations(violations)
	if t.ReplicateCount == 0 {
		t.nominated = violations
		for _, current := range scored {
			t.open = append(t.open, nomination{subject: current.subject})
		}
	}
	scores, scoresBeforePlacebo := indexScores(scored), indexScores(scoreViolations(beforePlacebo))
	t.ReplicateCount++
	stillOpen, isConfirmed := t.open[:0], false
	for _, current := range t.open {
		score, isViolated := scores[current.subject]
		if !isViolated && scoresBeforePlacebo[current.subject] > 0 {
			continue // A placebo does the same, which dismisses a violation in any replicate.
		}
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
	if isConfirmed {
		t.collectConfirmed()
	}
	return isConfirmed || len(t.open) == 0
}

// IsAffectedBy reports whether violations, as those of the next replicate, would nominate or score.
func (t *SequentialTest) IsAffectedBy(violations []Measurement) bool {
	if t.ReplicateCount == 0 {
		return len(violations) > 0
	}
	scores := indexScores(scoreViolations(violations))
	return slices.ContainsFunc(t.open, func(current nomination) bool { return scores[current.subject] > 0 })
}

// collectConfirmed lists the violation that blocks, with milder ones that recurred as consistently.
func (t *SequentialTest) collectConfirmed() {
	scores := indexScores(t.open)
	hasRecurred := func(subject Subject) bool {
		return scores[subject] >= min(confirmationScore, violatedScore*t.ReplicateCount)
	}
	for _, violation := range t.nominated {
		if hasRecurred(violation.GetSubject()) || violation.IsPooled && hasRecurred(pooledSubject) {
			t.confirmed = append(t.confirmed, violation)
		}
	}
}

// scoreViolations returns each violated subject with its score in one replicate. The pooled subject
// comes last, with the score of its most severe violation.
func scoreViolations(violations []Measurement) (scored []nomination) {
	pooledScore := 0
	for _, violation := range violations {
		subject, score := violation.GetSubject(), violation.getScore()
		if violation.IsPooled {
			pooledScore = max(pooledScore, score)
		}
		if violation.IsInLargeGroup && subject.service != NoService {
			score = violatedScore
		}
		scored = append(scored, nomination{subject, score})
	}
	if pooledScore > 0 {
		scored = append(scored, nomination{pooledSubject, pooledScore})
	}
	return scored
}

func indexScores(scored []nomination) map[Subject]int {
	scores := make(map[Subject]int, len(scored))
	for _, current := range scored {
		scores[current.subject] = current.score
	}
	return scores
}

// CountNominated returns the count of violations of replicate 0.
func (t *SequentialTest) CountNominated() int { return len(t.nominated) }

// ListConfirmed returns, once the test has ended, the measurements of replicate 0 that block the change.
func (t *SequentialTest) ListConfirmed() []Measurement { return t.confirmed }
