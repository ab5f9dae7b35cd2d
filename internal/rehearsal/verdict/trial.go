package verdict

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// trial feeds the pairs of one envelope step to a sequential test, in the order of their replicates.
type trial struct {
	*Evaluation
	// kind is PairChange or PairFaultFree.
	kind         PairKind
	envelopeStep int
	test         SequentialTest
	// shortcut, unless it is nil, precedes the second replicate.
	shortcut *trial
	// inertKinds lists the inert pushes that the latest replicate needed.
	inertKinds []PairKind
	// hasPushAllowance is true if an inert push excused a violation in the first pair.
	hasPushAllowance bool
}

func (t *trial) getKey(kind PairKind, replicate int) PairKey {
	if kind != PairChange {
		return PairKey{Kind: kind, Replicate: replicate} // An inert push has no envelope.
	}
	return PairKey{Kind: t.kind, Replicate: replicate, EnvelopeStep: t.envelopeStep}
}

// advance consumes the replicates whose pairs are complete. It returns the pairs that the next decision
// lacks, and those of later decisions. Both are empty once the test has ended.
func (t *trial) advance() (needed, probable []PairKey) {
	if t.test.ReplicateCount == 0 && t.consumeReplicate() && t.kind == PairChange {
		t.shortcut = t.startShortcut(t)
	}
	if t.shortcut != nil && t.test.ReplicateCount == 1 {
		needed, probable = t.advanceShortcut()
		if len(needed) > 0 {
			return needed, probable
		}
	}
	for t.test.Result == "" && t.consumeReplicate() {
		continue
	}
	if t.test.Result != "" {
		return nil, nil
	}
	decisionCount, probableCount := t.test.GetNextDecisionCount(), MaxReplicateCount
	if t.test.ReplicateCount == 0 {
		probableCount = 1
	}
	for replicate := t.test.ReplicateCount; replicate < probableCount; replicate++ {
		for _, kind := range append([]PairKind{PairChange}, t.inertKinds...) {
			switch key := t.getKey(kind, replicate); {
			case t.results[key] != nil:
			case replicate < decisionCount:
				needed = append(needed, key)
			default:
				probable = append(probable, key)
			}
		}
	}
	return needed, probable
}

// consumeReplicate passes the next replicate to the test, unless one of its pairs is missing.
func (t *trial) consumeReplicate() (isConsumed bool) {
	replicate := t.test.ReplicateCount
	pair := t.results[t.getKey(PairChange, replicate)]
	if pair == nil {
		return false
	}
	subjects := t.test.ListOpen()
	if replicate == 0 {
		for index := range pair.Measurements {
			subjects = append(subjects, pair.Measurements[index].Subject)
		}
	}
	t.inertKinds = t.listInertKinds(pair, subjects)
	if slices.ContainsFunc(t.inertKinds, func(kind PairKind) bool { return t.results[t.getKey(kind, replicate)] == nil }) {
		return false
	}
	if replicate == 0 {
		t.nominateSubjects(pair)
	}
	t.test.AddReplicate(func(subject Subject) spec.Ratio {
		measurement := t.measureSubject(subject, replicate)
		return measurement.ComputeScore()
	})
	return true
}

func (t *trial) listInertKinds(pair *PairResult, subjects []Subject) (kinds []PairKind) {
	for _, subject := range subjects {
		measurement := t.applyChangeTerms(findMeasurement(pair.Measurements, subject))
		if kind, exists := t.selectInertPush(&measurement); exists && !slices.Contains(kinds, kind) {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

func (t *trial) nominateSubjects(first *PairResult) {
	measurements := make([]Measurement, len(first.Measurements))
	for index, raw := range first.Measurements {
		measurements[index] = t.measureSubject(raw.Subject, 0)
		if unexcused := t.applyChangeTerms(raw); unexcused.ComputeScore() > spec.One && measurements[index].ComputeScore() <= spec.One {
			t.hasPushAllowance = true
		}
	}
	t.test.Nominate(measurements, t.isChanged)
}

// measureSubject returns a subject's measurement with all allowances, in a replicate whose pairs are complete.
func (t *trial) measureSubject(subject Subject, replicate int) Measurement {
	measurement := t.applyChangeTerms(findMeasurement(t.results[t.getKey(PairChange, replicate)].Measurements, subject))
	if kind, exists := t.selectInertPush(&measurement); exists {
		t.allowInertPush(&measurement, t.results[t.getKey(kind, replicate)])
	}
	return measurement
}
