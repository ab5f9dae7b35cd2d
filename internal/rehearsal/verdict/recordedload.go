package verdict

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// Replicates vary the load and the faults, so in most of them both runs can be on one side of a tipping point. A severe
// suspect that they clear is therefore tested again, with the recorded load and the faults as written. If it recurs, the
// change is unverified. It does not fail, because a slightly different load may collapse the control instead.

const severeScore = 5 * spec.One

// advanceRetest continues the test at the recorded load, after the submitted change has passed the usual one.
func (e *Evaluation) advanceRetest() demand {
	if e.retest == nil {
		first := e.trials[0].first
		// Nothing reads the unverified keys of a stage or an ablation.
		isNeeded := !e.isStage() && len(e.run.Frozen) == 0
		e.retest = &trial{Evaluation: e, allowances: e.listAllowances(), first: first, replicateOffset: scenario.SeedOnlyOffset}
		spread := first.spread
		spread.isOneSided = false // The push has the same times in all of these replicates.
		e.retest.test.start(slices.DeleteFunc(slices.Clone(first.suspects), func(s suspect) bool { return !isNeeded || s.score <= severeScore }), spread)
	}
	return e.retest.advance()
}

// countRetestPairs returns the pairs that the test at the recorded load has added.
func (e *Evaluation) countRetestPairs() int {
	if e.retest == nil {
		return 0
	}
	return e.retest.test.replicateCount - 1
}

// listRecurringHarm returns an entry for each service whose harm the test at the recorded load has confirmed.
func (e *Evaluation) listRecurringHarm() (unverified unverifiedList) {
	if e.retest == nil {
		return nil
	}
	for _, subject := range e.retest.test.listOpen() {
		if e.retest.test.isViolated(subject) {
			unverified.addKeys(e.getServiceName(subject.Service), e.listChangeKeys(),
				fmt.Sprintf("the change violates %s in %s at the recorded load, though not at most other loads", subject.Check, e.source.Name))
		}
	}
	return unverified
}
