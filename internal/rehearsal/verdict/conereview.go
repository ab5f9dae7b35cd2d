package verdict

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// independentPairCount is the count of pairs without a shared boundary that a violation found by cones needs.
const independentPairCount = 3

// isRecurring reports whether most pairs of a subject have a violation that would fail the scenario.
func (t *trial) isRecurring(subject Subject) bool {
	current := t.test.findEstimate(subject)
	return current.sideEffect == noSideEffect && 2*current.countViolations() > len(current.measurements)
}

// listRecurringSubjects returns the open subjects for which isRecurring is true, the highest lower bound first.
func (t *trial) listRecurringSubjects() (subjects []Subject) {
	recurring := slices.DeleteFunc(slices.Clone(t.test.open), func(subject Subject) bool { return !t.isRecurring(subject) })
	bounds := map[Subject]spec.Ratio{}
	for _, subject := range recurring {
		bounds[subject] = t.test.findEstimate(subject).getBound(-1)
	}
	slices.SortStableFunc(recurring, func(a, b Subject) int { return int(bounds[b] - bounds[a]) })
	return recurring
}

// reviewConfirmation follows each look on cones that only confirm a failure, for which its further victims do not matter.
// Such cones clear nothing, so the test starts again unless they confirm it.
func (t *trial) reviewConfirmation() {
	// A narrow change has only one exact pair, which must have the harm.
	isInExactPair := func(subject Subject) bool {
		return !t.isNarrow || t.test.findEstimate(subject).measurements[0].ComputeScore() > spec.One
	}
	recurs := func(subject Subject) bool { return isInExactPair(subject) && t.isRecurring(subject) }
	lastCount := maxReplicateCount
	if t.isNarrow {
		lastCount = intermediateCount
	}
	switch {
	case slices.ContainsFunc(t.test.failed, isInExactPair):
	case t.test.result == "" && t.test.replicateCount == screeningCount:
	case t.test.result == "" && t.test.replicateCount < lastCount && slices.ContainsFunc(t.test.open, recurs):
	default:
		t.test, t.isConfirming, t.hasConfirmed = t.newTest(), false, !t.startsWithCone()
		t.resetCones()
	}
}

// reviewBoundaries follows the last look. Cones repeat an accident of a shared boundary, and a subject is in them because those
// boundaries harm it. So some harm that decides the result must recur on each of them, and in a few pairs that share none.
// Otherwise the test starts again with only such pairs.
func (t *trial) reviewBoundaries() {
	deciding := t.test.failed
	if len(deciding) == 0 {
		deciding = t.test.probable
	}
	if len(deciding) == 0 || t.isConfirming && t.isNarrow || slices.ContainsFunc(deciding, t.isIndependentOfBoundaries) {
		t.isReviewed = len(t.missing) == 0
		return
	}
	if len(t.missing) > 0 {
		return
	}
	t.test, t.isConfirming, t.hasRejectedBoundaries, t.cones = t.newTest(), false, true, t.cones[:findBatch(firstDecisionCount)]
	if !t.isNarrow {
		t.cones = make([]int, len(batchEnds))
	}
}

// isIndependentOfBoundaries reports whether a subject has half of its mean on each shared boundary, and without any.
// Severe harm on each needs no further pairs.
func (t *trial) isIndependentOfBoundaries(subject Subject) bool {
	current := t.test.findEstimate(subject)
	var groups [len(sharedBoundaries)][]Measurement
	var lastCone plannedCone
	for replicate := firstDecisionCount; replicate < len(current.measurements); replicate++ {
		if cone := t.cones[findBatch(replicate)]; t.getPair(PairChange, replicate).ConeSize > 0 && t.plannedCones[cone-1].sharesBoundaries {
			groups[replicate%len(groups)], lastCone = append(groups[replicate%len(groups)], current.measurements[replicate]), t.plannedCones[cone-1]
		}
	}
	lowestMean := maxScore
	for _, group := range groups {
		if len(group) > 1 {
			lowestMean = min(lowestMean, newEstimate(subject, group).mean)
		}
	}
	if 2*lowestMean < current.mean || lowestMean >= severeScore {
		return 2*lowestMean >= current.mean
	}
	independent := *t
	independent.cones = append(slices.Clone(t.cones[:findBatch(firstDecisionCount)]), exactCone)
	if lastCone.sharesBoundaries = false; t.isNarrow {
		independent.cones[len(independent.cones)-1] = t.addCone(lastCone)
	}
	pairs := independent.estimateSubject(subject, firstDecisionCount+independentPairCount, t.usesInertPush(subject.Check)).measurements
	t.missing = independent.missing
	return len(t.missing) == 0 && 2*newEstimate(subject, pairs[firstDecisionCount:]).mean >= current.mean
}
