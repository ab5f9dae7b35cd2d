package verdict

import (
	"slices"

	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// mergeAcceptedHarm adds further to harms, and keeps the largest increase of each subject.
func mergeAcceptedHarm(harms, further []Violation) []Violation {
	for _, harm := range further {
		index := slices.IndexFunc(harms, func(other Violation) bool { return other.Service == harm.Service && other.Check == harm.Check })
		if index < 0 {
			harms = append(harms, harm)
		} else if harm.Candidate-harm.Control > harms[index].Candidate-harms[index].Control {
			harms[index] = harm
		}
	}
	return harms
}

// listAcceptedHarm returns Verdict.AcceptedHarm.
func (t *trial) listAcceptedHarm() (harms []Violation) {
	for _, current := range t.test.estimates {
		limit, isAccepted := t.acceptedLimits[current.Subject]
		var worst Violation
		for index, m := range current.measurements {
			if isAccepted && m.Candidate-m.Control > worst.Candidate-worst.Control {
				worst = Violation{
					Check: m.Check, Service: t.getServiceName(m.Service), Control: m.Control, Candidate: m.Candidate, Limit: limit, Replicate: index,
				}
			}
		}
		if worst.Candidate > 0 {
			harms = append(harms, worst)
		}
	}
	for index := range t.effects.Services {
		effect := &t.effects.Services[index]
		if limit, isAccepted := t.acceptedLimits[Subject{effect.Service, CheckUnlistedHosts}]; isAccepted {
			before, after := t.countUnlistedHosts(&scenario.Effect{Service: effect.Service}, effect.Before), t.countUnlistedHosts(effect, effect.After)
			if after > before {
				harms = append(harms, Violation{Check: CheckUnlistedHosts, Service: t.getServiceName(effect.Service), Control: before, Candidate: after, Limit: limit})
			}
		}
	}
	return harms
}
