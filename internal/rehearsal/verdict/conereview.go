package verdict

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

const (
	// independentPairCount is the count of further pairs that a violation found on shared boundaries needs.
	independentPairCount = 3
	// evidentScore is the mean on each shared boundary below which three fault times cannot decide a wide change.
	evidentScore = 2 * spec.One
)

// isRecurring reports whether most pairs of a subject have a violation that would fail the scenario.
func (t *trial) isRecurring(subject Subject) bool {
	current := t.test.findEstimate(subject)
	return current.sideEffect == noSideEffect && 2*current.countViolations() > len(current.measurements)
}

// listLikelyFailures returns the recurring open subjects whose mean exceeds 1 by a standard error, the most certain first.
func (t *trial) listLikelyFailures() (subjects []Subject) {
	isOpen, bounds := map[Subject]bool{}, map[Subject]spec.Ratio{}
	for _, subject := range t.test.open {
		isOpen[subject] = true
	}
	for _, current := range t.test.estimates {
		if isOpen[current.Subject] && current.getBound(-1) > spec.One && t.isRecurring(current.Subject) {
			subjects, bounds[current.Subject] = append(subjects, current.Subject), current.getBound(-1)
		}
	}
	slices.SortStableFunc(subjects, func(a, b Subject) int { return cmp.Compare(bounds[b], bounds[a]) })
	return subjects
}

// isSporadic reports whether a subject has no harm in the pairs of some shared boundary. Its harm may then depend on the times and
// strengths of the faults, of which those boundaries have only three.
func (t *trial) isSporadic(subject Subject) bool {
	shared, hasHarm := plannedCone{sharesBoundaries: true}, map[int]bool{}
	for replicate := range t.test.replicateCount {
		m := findMeasurement(t.getPair(PairChange, replicate).Measurements, subject)
		if m.getExcess() > multiply(m.ChangedMargin, causeScore) {
			hasHarm[shared.selectBoundary(replicate)] = true
		}
	}
	return slices.ContainsFunc(sharedBoundaries[:], func(replicate int) bool { return !hasHarm[replicate] })
}

// reviewLook follows each look, and starts the test again if its cones cannot decide it.
func (t *trial) reviewLook() {
	switch {
	case t.isConfirming:
		t.reviewConfirmation()
	case t.test.replicateCount == intermediateCount && t.findSharingCone() != nil && slices.ContainsFunc(t.firstOpenSubjects, t.isSporadic):
		t.rejectBoundaries()
	}
}

// isBarelyCleared reports whether a subject was cleared by a mean whose interval includes the margin.
func isBarelyCleared(current estimate) bool {
	return len(current.measurements) > firstDecisionCount && current.isCleared() && current.getBound(clearingErrorCount) > spec.One
}

func (t *trial) usesSharedBoundaries(replicate int) bool {
	cone := t.cones[findBatch(replicate)]
	return t.getPair(PairChange, replicate).ConeSize > 0 && t.plannedCones[cone-1].sharesBoundaries
}

// findSharingCone returns a copy of the cone of the last pair so far that had another replicate's boundary, or nil.
func (t *trial) findSharingCone() *plannedCone {
	for replicate := t.test.replicateCount - 1; replicate >= firstDecisionCount; replicate-- {
		if t.usesSharedBoundaries(replicate) {
			return new(t.plannedCones[t.cones[findBatch(replicate)]-1])
		}
	}
	return nil
}

// rejectBoundaries starts the test again. The later replicates get their own boundaries, or for a wide change exact pairs.
func (t *trial) rejectBoundaries() {
	t.test, t.isConfirming, t.hasRejectedBoundaries, t.cones = t.newTest(), false, true, t.cones[:findBatch(firstDecisionCount)]
	if !t.isNarrow {
		t.rejectCones()
	}
}

// rejectCones starts the test again, with only exact pairs.
func (t *trial) rejectCones() {
	t.test, t.isConfirming, t.cones = t.newTest(), false, make([]int, len(batchEnds))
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
// boundaries harm it. So some harm that decides the result must not depend on them.
func (t *trial) reviewBoundaries() {
	// A cone lacks small differences around it, so its mean is too low more often than too high.
	isDoubtful := t.test.result == Pass && slices.ContainsFunc(t.test.estimates, isBarelyCleared) || len(t.test.listProbable()) > 0 && t.competesForSpares()
	if isDoubtful && t.countConePairs() > 0 {
		t.rejectCones()
		return
	}
	deciding := t.test.failed
	if len(deciding) == 0 {
		deciding = t.test.probable
	}
	isAccepted := len(deciding) == 0 || t.isConfirming && t.isNarrow || t.isIndependentOfBoundaries(deciding)
	if t.isReviewed = isAccepted && len(t.missing) == 0; !isAccepted && len(t.missing) == 0 {
		t.rejectBoundaries()
	}
}

// competesForSpares reports whether the change requests hosts while other services wait for them in vain. Outside a cone
// nobody reacts to a missing host, so the few services inside it would bear the shortage of all.
func (t *trial) competesForSpares() bool {
	first := t.getFirstPair()
	requestsMore := func(group scenario.Effect) bool { return requestsHosts(group.Before, group.After) }
	// A pair that ListLaterPairs assumes has no control.
	return !t.startsWithCone() && slices.ContainsFunc(t.effects.Groups, requestsMore) &&
		first != nil && first.control != nil && first.control.getSummary(t.prepared).starvedCount > 1
}

// isIndependentOfBoundaries reports whether one of subjects has half of its mean on each shared boundary, and also in a few pairs
// that no accident of those can reach. Severe harm needs no such pairs if its causes are in the cone.
func (t *trial) isIndependentOfBoundaries(subjects []Subject) bool {
	cone := t.findSharingCone()
	if cone == nil {
		return true
	}
	var recurring, evident []Subject
	for _, subject := range subjects {
		lowestMean := t.computeLowestBoundaryMean(subject)
		if 2*lowestMean < t.test.findEstimate(subject).mean {
			continue
		}
		if recurring = append(recurring, subject); lowestMean >= evidentScore || len(t.run.Faults) == 0 {
			evident = append(evident, subject)
		}
		if lowestMean >= severeScore && !cone.IsFixed {
			return true
		}
	}
	if t.isNarrow {
		cone.sharesBoundaries = false
		return t.recursInCone(recurring, t.addCone(*cone))
	}
	// Harm that arises within the cone, without any fault or push, depends on no boundary.
	isolated := plannedCone{Cone: model.Cone{Services: cone.Services, IsFixed: true}, sharesBoundaries: true, isIsolated: true}
	return t.run.Mode == spec.ModeDeployed && t.recursInCone(recurring, t.addCone(isolated)) || len(t.missing) == 0 && t.recursInCone(evident, exactCone)
}

// computeLowestBoundaryMean returns the lowest of a subject's means over the cones of each shared boundary.
func (t *trial) computeLowestBoundaryMean(subject Subject) spec.Ratio {
	var groups [len(sharedBoundaries)][]Measurement
	for replicate, m := range t.test.findEstimate(subject).measurements {
		if replicate >= firstDecisionCount && t.usesSharedBoundaries(replicate) {
			index := selectBoundaryIndex(replicate)
			groups[index] = append(groups[index], m)
		}
	}
	lowestMean := maxScore
	for _, group := range groups {
		if len(group) > 1 {
			lowestMean = min(lowestMean, newEstimate(subject, group).mean)
		}
	}
	return lowestMean
}

// recursInCone reports whether one of subjects has half of its mean in the independentPairCount pairs after the first decision, if
// those have the given PairKey.Cone. It is false while one is missing.
func (t *trial) recursInCone(subjects []Subject, cone int) bool {
	other := *t
	other.cones = append(slices.Clone(t.cones[:findBatch(firstDecisionCount)]), cone)
	recurs := slices.ContainsFunc(subjects, func(subject Subject) bool {
		pairs := other.estimateSubject(subject, firstDecisionCount+independentPairCount, t.usesInertPush(subject.Check)).measurements
		return 2*newEstimate(subject, pairs[firstDecisionCount:]).mean >= t.test.findEstimate(subject).mean
	})
	t.missing = other.missing
	return recurs && len(t.missing) == 0
}
