package verdict

import (
	"fmt"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// Replicates vary the load and the faults, so in most of them both runs can be on one side of a tipping point. A severe
// suspect that they clear is therefore tested again, with the recorded load and the faults as written. If it recurs, the
// change is unverified. It fails only where nobody can approve it, because a slightly different load may collapse the control instead.

const severeScore = 5 * spec.One

// advanceRetest continues the test at the recorded load, after the submitted change has passed the usual one.
func (e *Evaluation) advanceRetest() demand {
	if e.retest == nil {
		all, lacksApproval := e.trials[0].screening, e.prepared.Snapshot.Mix.LacksApproval
		severe := &screening{replicateCount: 1, spread: all.spread}
		severe.spread.isOneSided = false // The push has the same times in all of these replicates.
		for _, current := range all.suspects {
			if (e.needsAssessment() || lacksApproval) && current.scores[0] > severeScore {
				severe.suspects = append(severe.suspects, suspect{Subject: current.Subject, scores: current.scores[:1]})
			}
		}
		e.retest = &trial{Evaluation: e, allowances: e.listAllowances(), screening: severe, test: newSequentialTest(severe), replicateOffset: scenario.SeedOnlyOffset}
		e.retest.test.failsIfProbable = lacksApproval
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

// listRecurringHarm returns an entry for each service whose harm is probable in the test that the change has passed, or at the recorded load.
func (e *Evaluation) listRecurringHarm() (unverified unverifiedList) {
	if e.retest == nil {
		return nil
	}
	var probable []Subject
	for _, current := range append([]*trial{e.trials[0], e.stepTrial}, e.seriesTrials...) {
		if current != nil {
			probable = append(probable, current.test.listProbable()...)
		}
	}
	for _, subject := range probable {
		unverified.addKeys(e.getServiceName(subject.Service), e.listChangeKeys(), fmt.Sprintf(
			"the change violates %s in some replicates of %s, and %d pairs cannot tell whether the mean exceeds the margin", subject.Check, e.source.Name, maxReplicateCount))
	}
	for _, subject := range e.retest.test.listProbable() {
		unverified.addKeys(e.getServiceName(subject.Service), e.listChangeKeys(),
			fmt.Sprintf("the change violates %s in %s at the recorded load, though not at most other loads", subject.Check, e.source.Name))
	}
	return unverified
}
