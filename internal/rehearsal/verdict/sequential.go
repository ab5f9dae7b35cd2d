package verdict

import (
	"math/bits"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// The parameters of the sequential test. journal/shared-evidence.md has the alternatives that were measured.
const (
	minFailingCount, maxReplicateCount = 4, 12
	// maxPoints and maxScore keep one collapse from outweighing any number of replicates without one.
	maxPoints, maxScore = 3 * spec.One, 16 * spec.One
	// improvementWeight multiplies negative points. Harm that chance causes is reversed in other replicates.
	improvementWeight = 3
	// failingPoints confirms a subject of a pair without chaos.
	failingPoints = 9 * spec.One
)

// findDecisionCount returns the next replicate count after count at which a test can end, or the last one.
func findDecisionCount(count int) int {
	if count < minFailingCount {
		return count/2*2 + 2
	}
	return maxReplicateCount
}

// scoreSpread counts the subjects of one pair that are worse, and those that are better, by over half a margin.
type scoreSpread struct {
	worseCount, betterCount int
	// changedServiceCount counts the services whose settings change.
	changedServiceCount int
	// isOneSided is true for a push, whose restarts can make a subject worse by chance, but not better.
	isOneSided bool
}

func (s *scoreSpread) addScore(score spec.Ratio) {
	if score > spec.One/2 {
		s.worseCount++
	} else if score < -spec.One/2 {
		s.betterCount++
	}
}

// countChaotic counts the worse subjects that have a counterpart in the other direction.
func (s scoreSpread) countChaotic() int { return min(s.worseCount, s.betterCount) }

// computeBounds returns the points under which a subject is dropped after count replicates, and from which it is confirmed.
// The more subjects differ, the more of them repeat by chance.
func (s scoreSpread) computeBounds(count int) (dropping, confirming spec.Ratio) {
	// With maxBits, five margins in every replicate are confirmed on any fleet. Beyond steepBits, chaos is a race for
	// spares, and some of its many losers lose it in most replicates.
	const maxBits, steepBits = 12 * spec.One, 4 * spec.One
	// Where chance is symmetric, other worse subjects count only as far as better ones balance them.
	worseCount := min(s.worseCount, s.betterCount+1)
	if s.isOneSided {
		worseCount = s.worseCount
	}
	// Improvements elsewhere are a sign of chance only if other subjects are worse too.
	rivalCount := max(worseCount-1, 0)
	breadth := min(computeLog2(convertCount(1+worseCount+min(s.betterCount, rivalCount*rivalCount))), maxBits)
	chaos := min(computeLog2(convertCount(1+s.countChaotic())), maxBits)
	chaos += 2 * max(chaos-steepBits, 0)
	// So many changed services include bistable ones in most scenarios, even in those where little else differs.
	const manyServiceCount, bitsPerDoubling = 4000, 4
	chaos = max(chaos, min(bitsPerDoubling*computeLog2(max(divide(int64(s.changedServiceCount), manyServiceCount), spec.One)), maxBits))
	return convertCount(count-1)/2 + breadth/3, failingPoints + chaos*spec.Ratio(count)/16
}

// nomination accumulates the scores of one subject.
type nomination struct {
	Subject
	points, scoreSum spec.Ratio
	violationCount   int
	// isNearTippingPoint is true for a subject that is tested from faintScore on, until a pair improves it.
	isNearTippingPoint bool
}

func (n *nomination) addScore(score spec.Ratio) {
	magnitude := min(max(score, -score), maxScore)
	points := min(computeLog2(spec.One+magnitude), maxPoints)
	if score < 0 {
		magnitude, points = -magnitude, -improvementWeight*points
		n.isNearTippingPoint = false
	}
	n.points += points
	n.scoreSum += magnitude
	if score > spec.One {
		n.violationCount++
	}
}

// sequentialTest decides whether the mean score of some subject is above 1.
type sequentialTest struct {
	replicateCount int
	// result is empty until the test has ended.
	result Result
	spread scoreSpread
	// open lists the nominations that have not been dropped, and openBySubject indexes them.
	open          []*nomination
	openBySubject map[Subject]*nomination
}

// start takes the first pair.
func (t *sequentialTest) start(nominees []suspect, spread scoreSpread) {
	*t = sequentialTest{replicateCount: 1, spread: spread, openBySubject: map[Subject]*nomination{}}
	for _, nominee := range nominees {
		current := &nomination{Subject: nominee.Subject, isNearTippingPoint: nominee.threshold == faintScore}
		current.addScore(nominee.score)
		t.open = append(t.open, current)
		t.openBySubject[current.Subject] = current
	}
	if len(t.open) == 0 {
		t.result = Pass
	}
}

func (t *sequentialTest) listOpen() (subjects []Subject) {
	for _, current := range t.open {
		subjects = append(subjects, current.Subject)
	}
	return subjects
}

func (t *sequentialTest) isOpen(subject Subject) bool { return t.openBySubject[subject] != nil }

// isViolated reports whether the test has failed, and the subject is still open with a mean score above 1.
func (t *sequentialTest) isViolated(subject Subject) bool {
	return t.result == Fail && t.isOpen(subject) && t.openBySubject[subject].scoreSum > convertCount(t.replicateCount)
}

// addReplicate takes the scores of the next pair, in the order of listOpen, and sets result if that ends the test.
func (t *sequentialTest) addReplicate(scores []spec.Ratio) {
	decisionCount := findDecisionCount(t.replicateCount)
	t.replicateCount++
	for index, current := range t.open {
		current.addScore(scores[index])
	}
	if t.replicateCount < decisionCount {
		return
	}
	dropping, confirming := t.spread.computeBounds(t.replicateCount)
	count := convertCount(t.replicateCount)
	for _, current := range t.open {
		// Where chance has little part, being violated in most pairs also decides, however much better the others are.
		isUsual := t.spread.countChaotic() <= 1 && t.replicateCount >= minFailingCount && 3*current.violationCount >= 2*t.replicateCount
		isConfirmed := current.points >= confirming || isUsual && t.replicateCount == maxReplicateCount
		// Half of the replicates have a lighter load than the first, so one without harm shows little.
		needsMorePairs := current.isNearTippingPoint && t.replicateCount < minFailingCount
		if isConfirmed && current.scoreSum > count {
			t.result = Fail
		} else if !isUsual && !needsMorePairs && (current.points < dropping || current.scoreSum < count-spec.One) {
			delete(t.openBySubject, current.Subject)
		}
	}
	t.open = slices.DeleteFunc(t.open, func(current *nomination) bool { return !t.isOpen(current.Subject) })
	if t.result == "" && (len(t.open) == 0 || t.replicateCount == maxReplicateCount) {
		t.result = Pass
	}
}

// isLikelyToContinue reports whether more scores like those so far would leave the test open at its next decision.
func (t *sequentialTest) isLikelyToContinue() bool {
	count := findDecisionCount(t.replicateCount)
	dropping, confirming := t.spread.computeBounds(count)
	var highest spec.Ratio
	for _, current := range t.open {
		highest = max(highest, current.points*spec.Ratio(count)/spec.Ratio(t.replicateCount))
	}
	return highest >= dropping && highest < confirming
}

// computeLog2 returns the binary logarithm of a value of at least 1. Each squaring of the mantissa yields one bit.
func computeLog2(value spec.Ratio) spec.Ratio {
	exponent := bits.Len64(uint64(value/spec.One)) - 1
	logarithm, mantissa := convertCount(exponent), value>>exponent
	for bit := spec.One / 2; bit > spec.One/10_000; bit /= 2 {
		mantissa = multiply(mantissa, mantissa)
		if mantissa >= 2*spec.One {
			logarithm += bit
			mantissa /= 2
		}
	}
	return logarithm
}
