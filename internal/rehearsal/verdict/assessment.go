package verdict

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// Evidence says what a pass rests on.
type Evidence string

// The kinds of evidence, the strongest first.
const (
	EvidenceModelled   Evidence = "modelled"   // the model knows the effect of every key
	EvidenceBounded    Evidence = "bounded"    // opaque keys are assumed to stay inside the envelope
	EvidenceUnverified Evidence = "unverified" // the effect of some key rests on a guess; a rollout needs an approval
)

// UnverifiedKey is a key whose effect on a service the rehearsal could not establish.
type UnverifiedKey struct {
	Service string `json:"service"`
	Key     string `json:"key"`
	Reason  string `json:"reason"`
}

// Assessment is what the verdicts of one rehearsal say together.
type Assessment struct {
	// Evidence is empty before the first verdict.
	Evidence   Evidence        `json:"evidence,omitempty"`
	Unverified []UnverifiedKey `json:"unverified"`
	// Envelope is the effect with which opaque keys were rehearsed.
	Envelope spec.Envelope `json:"envelope,omitzero"`
	// SuggestedAccept and SuggestedEnvelope are set if they make every failed scenario pass.
	SuggestedAccept   []spec.Acceptance `json:"suggested_accept,omitempty"`
	SuggestedEnvelope spec.Envelope     `json:"suggested_envelope,omitzero"`
}

// Assess combines the verdicts of one change on one snapshot.
func Assess(verdicts []Verdict) Assessment {
	assessment := Assessment{Unverified: mergeUnverified(verdicts)}
	if len(verdicts) == 0 {
		return assessment
	}
	assessment.Envelope = verdicts[0].Envelope
	switch {
	case len(assessment.Unverified) > 0:
		assessment.Evidence = EvidenceUnverified
	case assessment.Envelope != spec.Envelope{}:
		assessment.Evidence = EvidenceBounded
	default:
		assessment.Evidence = EvidenceModelled
	}
	failed := slices.DeleteFunc(slices.Clone(verdicts), func(current Verdict) bool { return current.Result != Fail })
	assessment.SuggestedAccept, assessment.SuggestedEnvelope = mergeAcceptances(failed), findNarrowestEnvelope(failed)
	return assessment
}

// mergeUnverified returns the keys that some verdict lists as unverified, and those that every verdict lists as unexercised.
func mergeUnverified(verdicts []Verdict) []UnverifiedKey {
	merged := []UnverifiedKey{}
	for index := range verdicts {
		merged = append(merged, verdicts[index].Unverified...)
	}
	slices.SortFunc(merged, func(a, b UnverifiedKey) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Service, b.Service), cmp.Compare(a.Reason, b.Reason))
	})
	return slices.Compact(merged)
}

func mergeAcceptances(failed []Verdict) (merged []spec.Acceptance) {
	for index := range failed {
		if len(failed[index].SuggestedAccept) == 0 {
			return nil
		}
		merged = append(merged, failed[index].SuggestedAccept...)
	}
	slices.SortFunc(merged, func(a, b spec.Acceptance) int {
		return cmp.Or(cmp.Compare(a.Service, b.Service), cmp.Compare(a.Check, b.Check), cmp.Compare(b.UpTo, a.UpTo))
	})
	return slices.CompactFunc(merged, func(a, b spec.Acceptance) bool { return a.Service == b.Service && a.Check == b.Check })
}

func findNarrowestEnvelope(failed []Verdict) (narrowest spec.Envelope) {
	for index := range failed {
		current := failed[index].SuggestedEnvelope
		if index == 0 {
			narrowest = current
		}
		narrowest = spec.Envelope{CPUCost: min(narrowest.CPUCost, current.CPUCost), StartupTime: min(narrowest.StartupTime, current.StartupTime)}
	}
	return narrowest
}
