package verdict

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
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

// KeyEdit is one key of one service before and after the change. An empty value is unset, and a secret one is redacted.
type KeyEdit struct {
	Service string `json:"service"`
	// Zone is empty for the zones that have no edits of their own.
	Zone string     `json:"zone,omitempty"`
	Key  string     `json:"key"`
	Old  spec.Value `json:"old,omitempty"`
	New  spec.Value `json:"new,omitempty"`
}

// Assessment is what the verdicts of one rehearsal say together.
type Assessment struct {
	// Edits lists the first of EditCount edits.
	Edits     []KeyEdit `json:"edits,omitempty"`
	EditCount int       `json:"edit_count,omitempty"`
	// Evidence is empty without a verdict of model version 5 or later.
	Evidence   Evidence        `json:"evidence,omitempty"`
	Unverified []UnverifiedKey `json:"unverified"`
	// Envelope is the effect with which opaque keys were rehearsed, except in the services of ServiceEnvelopes.
	Envelope         *spec.Envelope           `json:"envelope,omitempty"`
	ServiceEnvelopes map[string]spec.Envelope `json:"service_envelopes,omitempty"`
	// Returns holds the services that were rehearsed with the measured effect of an earlier revision instead.
	Returns map[string]spec.Return `json:"returns,omitempty"`
	// Rollout holds the stages that were rehearsed.
	Rollout []spec.Stage `json:"rollout,omitempty"`
	// Fitted names the values that twin chose, as spec.Change.Fitted does.
	Fitted []string `json:"fitted,omitempty"`
	// SuggestedAccept and SuggestedEnvelope are set if they make every failed scenario pass.
	SuggestedAccept   []spec.Acceptance `json:"suggested_accept,omitempty"`
	SuggestedEnvelope *spec.Envelope    `json:"suggested_envelope,omitempty"`
}

// AddFit adds the stages and the envelopes of the change that the verdicts are for.
func (a *Assessment) AddFit(change *spec.Change) {
	a.ServiceEnvelopes, a.Returns, a.Rollout, a.Fitted = change.ServiceEnvelopes, change.Returns, change.GetStages(), change.Fitted
}

// RequiresApproval reports whether the rollout of a change that has passed with this assessment needs an approval.
func (a *Assessment) RequiresApproval(change *spec.Change) bool {
	return len(a.Unverified)+len(change.Accept) > 0
}

// AssessmentPart is what one verdict contributes to the Assessment.
type AssessmentPart struct {
	Edits      []KeyEdit       `json:"edits,omitempty"`
	EditCount  int             `json:"edit_count,omitempty"`
	Unverified []UnverifiedKey `json:"unverified,omitempty"`
	// Unexercised lists the keys that are unverified unless another scenario exercises them.
	Unexercised []UnverifiedKey `json:"unexercised,omitempty"`
	Envelope    *spec.Envelope  `json:"envelope,omitempty"`
	// FixedServices lists the first of FixedCount changed services for which the change improves a check by more than its margin.
	FixedServices []string `json:"fixed_services,omitempty"`
	FixedCount    int      `json:"fixed_count,omitempty"`
	// Remedy is nil in a passing verdict.
	Remedy *Remedy `json:"remedy,omitempty"`
}

// Remedy holds the two alternatives with which a failed scenario passes. Either may be empty.
type Remedy struct {
	Accept   []spec.Acceptance `json:"accept,omitempty"`
	Envelope *spec.Envelope    `json:"envelope,omitempty"`
}

// Assess combines the verdicts of one change on one snapshot.
func Assess(verdicts []Verdict) Assessment {
	var parts []*AssessmentPart
	for index := range verdicts {
		if part := verdicts[index].Assessment; part != nil {
			parts = append(parts, part)
		}
	}
	return combineParts(parts)
}

// AssessEncoded is Assess for verdicts in their canonical JSON. It decodes only the last field, and equal ones once.
func AssessEncoded(verdicts [][]byte) (Assessment, error) {
	var parts []*AssessmentPart
	isDecoded := map[string]bool{}
	for _, encoded := range verdicts {
		_, field, found := bytes.Cut(encoded, []byte(assessmentField))
		if !found || isDecoded[string(field)] {
			continue
		}
		part := &AssessmentPart{}
		if err := json.NewDecoder(bytes.NewReader(field)).Decode(part); err != nil {
			return Assessment{}, fmt.Errorf("decode the assessment of a verdict: %w", err)
		}
		parts, isDecoded[string(field)] = append(parts, part), true
	}
	return combineParts(parts), nil
}

func combineParts(parts []*AssessmentPart) Assessment {
	if len(parts) == 0 {
		return Assessment{}
	}
	assessment := Assessment{EditCount: parts[0].EditCount, Envelope: parts[0].Envelope, Unverified: mergeUnverified(parts)}
	if slices.ContainsFunc(parts, func(part *AssessmentPart) bool { return part.Remedy != nil }) {
		// A failed change has the narrowest envelope, whatever the headroom.
		assessment.RemoveLackOfHeadroom()
	}
	switch {
	case len(assessment.Unverified) > 0:
		assessment.Evidence = EvidenceUnverified
	case assessment.Envelope != nil:
		assessment.Evidence = EvidenceBounded
	default:
		assessment.Evidence = EvidenceModelled
	}
	var remedies []*Remedy
	for _, part := range parts {
		if len(part.Edits) > len(assessment.Edits) {
			assessment.Edits = part.Edits
		}
		if part.Remedy != nil {
			remedies = append(remedies, part.Remedy)
		}
	}
	assessment.SuggestedAccept, assessment.SuggestedEnvelope = mergeAcceptances(remedies), findNarrowestEnvelope(remedies)
	return assessment
}

// mergeUnverified returns the keys that some verdict lists as unverified, and those that every verdict lists as unexercised.
func mergeUnverified(parts []*AssessmentPart) []UnverifiedKey {
	merged, unexercised := []UnverifiedKey{}, slices.Clone(parts[0].Unexercised)
	for _, part := range parts {
		merged = append(merged, part.Unverified...)
		unexercised = slices.DeleteFunc(unexercised, func(key UnverifiedKey) bool { return !slices.Contains(part.Unexercised, key) })
	}
	merged = append(merged, unexercised...)
	slices.SortFunc(merged, func(a, b UnverifiedKey) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Service, b.Service), cmp.Compare(a.Reason, b.Reason))
	})
	return slices.Compact(merged)
}

func mergeAcceptances(remedies []*Remedy) (merged []spec.Acceptance) {
	for _, remedy := range remedies {
		if len(remedy.Accept) == 0 {
			return nil
		}
		merged = append(merged, remedy.Accept...)
	}
	slices.SortFunc(merged, func(a, b spec.Acceptance) int {
		return cmp.Or(cmp.Compare(a.Service, b.Service), cmp.Compare(a.Check, b.Check), cmp.Compare(b.UpTo, a.UpTo))
	})
	return slices.CompactFunc(merged, func(a, b spec.Acceptance) bool { return a.Service == b.Service && a.Check == b.Check })
}

// findNarrowestEnvelope relies on all scenarios trying the same sequence of envelopes.
func findNarrowestEnvelope(remedies []*Remedy) (narrowest *spec.Envelope) {
	for _, remedy := range remedies {
		switch current := remedy.Envelope; {
		case current == nil:
			return nil
		case narrowest == nil || current.CPUCost+current.StartupTime < narrowest.CPUCost+narrowest.StartupTime:
			narrowest = current
		}
	}
	return narrowest
}
