package verdict

import (
	"maps"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// What a change does without any fault shows in nearly every scenario, be it harm or chance. So that is tested once, on
// pairs that all scenarios share, and a scenario's own replicates test only what its faults add.

const (
	// suspectScore is the score in the first pair above which a subject is tested. That pair can be just short of a
	// tipping point. So some subjects of changed services that reach faintScore are tested too.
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
	first := &firstPair{spread: scoreSpread{changedServiceCount: len(t.effects.Services), isOneSided: !t.isDeployed()}}
	isFaint := t.selectFaintSubjects(measurements)
	for _, m := range measurements {
		first.spread.addScore(m.ComputeScore())
		m, threshold := t.applyAcceptance(m), suspectScore
		if isFaint[m.Subject] {
			threshold = faintScore
		}
		if m.ComputeScore() > threshold {
			first.suspects = append(first.suspects, suspect{m.Subject, m.ComputeScore(), threshold})
		}
	}
	return first
}

// selectFaintSubjects returns the subjects of changed services that are tested from faintScore on: the worst
// maxFaintCount of each edit, unless that edit's many differences in both directions show that they are chance.
func (t *trial) selectFaintSubjects(measurements []Measurement) map[Subject]bool {
	const minWorsePerBetter = 4
	type differences struct {
		worse       []Measurement
		betterCount int
	}
	isFaint, byEdit := map[Subject]bool{}, map[int]differences{}
	for index := 0; t.isDeployed() && index < len(measurements); index++ {
		m := measurements[index]
		if edit, isChanged := t.analysis.editIndexes[m.Service]; isChanged {
			current := byEdit[edit]
			if score := m.ComputeScore(); score > faintScore {
				current.worse = append(current.worse, m)
			} else if score < -faintScore {
				current.betterCount++
			}
			byEdit[edit] = current
		}
	}
	for _, edit := range slices.Sorted(maps.Keys(byEdit)) {
		worse, betterCount := byEdit[edit].worse, byEdit[edit].betterCount
		if len(worse)+betterCount <= maxFaintCount || len(worse) >= minWorsePerBetter*betterCount {
			slices.SortStableFunc(worse, compareByScore)
			for _, m := range truncate(worse, maxFaintCount) {
				isFaint[m.Subject] = true
			}
		}
	}
	return isFaint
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
