package verdict

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// What a change does without any fault shows in nearly every scenario, be it harm or chance. So that is tested once, on
// pairs that all scenarios share, and a scenario's own replicates test only what its faults add.

const (
	// suspectScore is the score in the first pair above which a subject is tested. That pair can be just short of a
	// tipping point. So if at most maxFaintCount subjects of changed services reach faintScore, those are tested too.
	suspectScore, faintScore = spec.One * 3 / 4, spec.One / 20
	maxFaintCount            = 4
)

// suspect is a subject that the first pair gives reason to test.
type suspect struct {
	Subject
	score, threshold spec.Ratio
}

// firstPair summarizes replicate 0 of a trial.
type firstPair struct {
	suspects []suspect
	spread   scoreSpread
}

// summarizeFirstPair takes measurements without `accept`, so that accepting one subject has no effect on the test of another.
func (t *trial) summarizeFirstPair(measurements []Measurement) *firstPair {
	first, faintCount := &firstPair{spread: scoreSpread{changedServiceCount: len(t.effects.Services), isOneSided: !t.isDeployed()}}, 0
	for _, m := range measurements {
		score := m.ComputeScore()
		first.spread.addScore(score)
		if max(score, -score) > faintScore && t.isChanged(m.Service) {
			faintCount++
		}
	}
	for _, m := range measurements {
		m, threshold := t.applyAcceptance(m), suspectScore
		if faintCount <= maxFaintCount && t.isDeployed() && t.isChanged(m.Service) {
			threshold = faintScore
		}
		if m.ComputeScore() > threshold {
			first.suspects = append(first.suspects, suspect{m.Subject, m.ComputeScore(), threshold})
		}
	}
	return first
}

// startTest nominates the suspects that the test without faults has not cleared, or fails for one that it has confirmed.
func (t *trial) startTest() demand {
	nominees := t.first.suspects
	if t.faultFree == nil || len(nominees) == 0 {
		t.test.start(nominees, t.first.spread)
		return demand{}
	}
	if pending := t.advanceFaultFree(); len(pending.needed) > 0 {
		return pending
	}
	t.test.start(t.listUnexplained(), t.first.spread)
	if slices.ContainsFunc(nominees, func(s suspect) bool { return s.score > spec.One && t.faultFree.test.isViolated(s.Subject) }) {
		t.test.result = Fail
	}
	return demand{}
}

// advanceFaultFree continues the test without faults for as long as it concerns a suspect.
func (t *trial) advanceFaultFree() demand {
	shared := t.faultFree
	if shared.first == nil {
		if !shared.measureFirstPair() {
			return demand{needed: shared.missing}
		}
		shared.startTest()
	}
	isOpen := func(s suspect) bool { return shared.test.isOpen(s.Subject) }
	for shared.test.result == "" && slices.ContainsFunc(t.first.suspects, isOpen) {
		if !shared.consumeReplicate() {
			return shared.describeLaterDemand()
		}
	}
	return demand{}
}

// listUnexplained omits the suspects whose score is that of the pair without faults, and did not recur there.
func (t *trial) listUnexplained() []suspect {
	return slices.DeleteFunc(slices.Clone(t.first.suspects), func(s suspect) bool {
		return !t.faultFree.test.isOpen(s.Subject) && s.score-max(t.faultFree.computeScore(s.Subject, 0), 0) <= s.threshold
	})
}
