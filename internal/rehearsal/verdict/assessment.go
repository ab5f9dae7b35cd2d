package verdict

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api/spec"
)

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
