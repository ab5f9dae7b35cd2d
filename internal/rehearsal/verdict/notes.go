package verdict

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// describeAllowances names what excused violations of the first pair.
func (t *trial) describeAllowances() (notes []Note) {
	first := t.results[PairKey{}]
	for _, current := range t.allowances {
		if slices.ContainsFunc(first.Measurements, func(raw Measurement) bool { return t.isExcusedBy(raw, current.Code) }) {
			notes = append(notes, current.Note)
		}
	}
	if first.restoredCount > 0 {
		notes = append(notes, Note{NoteRestoredTraffic, fmt.Sprintf(
			"some services (%d) fail more requests, but only of traffic that does not reach them without the change", first.restoredCount)})
	}
	if first.reloadedCount > 0 {
		notes = append(notes, Note{NoteMembershipReloads, fmt.Sprintf(
			"some callers (%d) briefly fail requests while they reload for the added hosts", first.reloadedCount)})
	}
	return notes
}

// isExcusedBy reports whether the allowance with the given note is the one that ends a violation in the first pair.
func (t *trial) isExcusedBy(raw Measurement, code NoteCode) bool {
	m := t.applyChangeTerms(raw)
	for _, current := range t.allowances {
		if m.ComputeScore() <= spec.One {
			break
		}
		current.apply(t, &m, 0)
		if current.Code == code {
			return m.ComputeScore() <= spec.One
		}
	}
	return false
}

func (t *trial) describeTest(findings []finding) (notes []Note) {
	if t.isSeries {
		return []Note{{NoteEarlierSteps, "the change fails together with the earlier steps of its keys, so the control has the values from before those"}}
	}
	switch t {
	case t.retest:
		return []Note{{NoteNeedsApproval, "the violations recur at the recorded load, though not at most other loads"}}
	case t.hostKeysTrial:
		return []Note{{NoteNeedsApproval, "the violations occur until controllers have their keys, which an agent with --controller gets only after the last stage"}}
	case t.unrecordedCostTrial:
		return []Note{{NoteEarlierSteps,
			"the violations occur only with " + t.describeUnrecordedCosts()}}
	}
	violations := slices.DeleteFunc(slices.Clone(t.screening.suspects), func(s suspect) bool { return s.scores[0] <= spec.One })
	if t.test.result == Pass && len(violations) > 0 {
		notes = append(notes, Note{NoteUnconfirmed,
			fmt.Sprintf("the first pair of runs had violations (%d), and further replicates confirmed none", len(violations))})
	}
	if t.failsWithoutFaults {
		notes = append(notes, Note{NoteFailsWithoutFaults, "replicates without this scenario's faults or push confirm a violation"})
	}
	if t.isFaultFreePush() && slices.ContainsFunc(findings, func(f finding) bool {
		return f.Check.measuresErrors() && t.faultFree.computeScore(f.Subject, 0) <= faintScore
	}) {
		notes = append(notes, Note{NoteHarmOfPush,
			"some errors occur only during the push, and not once the change is deployed; a rollout with smaller budgets may avoid them"})
	}
	if slices.ContainsFunc(findings, func(f finding) bool {
		step := findMeasurement(t.getPair(PairChange, f.replicate).Measurements, f.Subject)
		return f.Control != step.Control || f.Candidate != step.Candidate
	}) {
		notes = append(notes, Note{NoteEarlierSteps,
			"the change adds to the harm of earlier pushes to its services, so the control has their values from fleet.yaml"})
	}
	return notes
}

func (e *Evaluation) describeMissedFaults() (notes []Note) {
	faults := e.run.Faults
	for index, fault := range faults {
		// A series of faults over zone ranks may be longer than the fleet's list of zones.
		if index > 0 && faults[index-1].Kind == fault.Kind && fault.Zones != nil && len(fault.Zones) == 0 {
			continue
		}
		if cause := e.resolver.DescribeMiss(&fault); cause != "" {
			notes = append(notes, Note{NoteFaultHitNothing, fmt.Sprintf("fault %d (%s) %s", index+1, fault.Kind, cause)})
		}
	}
	return notes
}
