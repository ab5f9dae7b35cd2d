package verdict

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// A change that does harm without any fault fails nearly every scenario, and replicating each of them would cost most
// of a rehearsal. So a scenario first tests the change without its faults. Those pairs are the same in all scenarios.

// shortcutScore is the score of a changed service, in the first pair, from which that is worth a further round of runs.
const shortcutScore = 4 * spec.One

// startShortcut returns the trial without faults, or nil if it is unlikely to decide main, which has consumed its first pair.
func (e *Evaluation) startShortcut(main *trial) *trial {
	// An accepted limit needs the scenario's own replicates.
	if e.run.Mode != spec.ModeDeployed || len(e.run.Faults) == 0 || len(e.run.Change.Accept) > 0 {
		return nil
	}
	for _, subject := range main.test.ListOpen() {
		if first := main.measureSubject(subject, 0); e.isChanged(subject.Service) && first.ComputeScore() >= shortcutScore {
			return &trial{Evaluation: e, kind: PairFaultFree, envelopeStep: main.envelopeStep}
		}
	}
	return nil
}

// advanceShortcut fails t if a subject that its first pair violates by two margins also fails without faults.
func (t *trial) advanceShortcut() (needed, probable []PairKey) {
	needed, probable = t.shortcut.advance()
	if t.shortcut.test.ReplicateCount == 0 {
		probable = []PairKey{t.getKey(PairChange, 1)}
	}
	if slices.ContainsFunc(t.shortcut.test.ListViolated(), func(subject Subject) bool {
		first := t.measureSubject(subject, 0)
		return first.ComputeScore() >= 2*spec.One
	}) {
		t.test.Result = Fail
	}
	return needed, probable
}
