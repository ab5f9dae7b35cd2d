package verdict

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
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
	// The empty name is the platform.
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

// LackOfHeadroom starts the reason for which a fitted envelope needs an approval.
const LackOfHeadroom = "the service has no headroom for a wider envelope, and "

// MeasuresErrors reports whether the check is one of failed requests.
func (c Check) MeasuresErrors() bool {
	return c == CheckFailedRequests || c == CheckErrorSpike || c == CheckRecovery
}

// AddPreviousValues gives the edits without an old value that of change.Previous, which must hold no secret.
// A verdict cannot have those values, because they are not part of the change's digest.
func (a *Assessment) AddPreviousValues(change *spec.Change) {
	a.Edits = slices.Clone(a.Edits) // A verdict may share them.
	for index, edit := range a.Edits {
		a.Edits[index].Old = cmp.Or(edit.Old, change.Previous[edit.Service][edit.Key])
	}
}

// RedactEdits removes the values and the names that fleet treats as secret, and reports whether there were any.
// A verdict lacks only those that were secret in its own snapshot and release.
func (a *Assessment) RedactEdits(fleet *spec.FleetConfig) bool {
	edits := a.Edits
	a.Edits = redactEdits(fleet, edits)
	return !slices.Equal(edits, a.Edits)
}

// RemoveLackOfHeadroom removes the reasons that are not true of an envelope that is narrower than it needs to be.
func (a *Assessment) RemoveLackOfHeadroom() {
	a.Unverified = slices.DeleteFunc(a.Unverified, UnverifiedKey.lacksHeadroom)
}

func (k UnverifiedKey) lacksHeadroom() bool { return strings.HasPrefix(k.Reason, LackOfHeadroom) }

// HasSameRisk reports whether an approval of other covers k. The reasons for a lack of headroom differ only in their remedies.
func (k UnverifiedKey) HasSameRisk(other UnverifiedKey) bool {
	return k == other || k.Service == other.Service && k.Key == other.Key && k.lacksHeadroom() && other.lacksHeadroom()
}

// RedactEdits is Assessment.RedactEdits for one verdict's part.
func (p *AssessmentPart) RedactEdits(fleet *spec.FleetConfig) { p.Edits = redactEdits(fleet, p.Edits) }

func redactEdits(fleet *spec.FleetConfig, edits []KeyEdit) []KeyEdit {
	edits = slices.Clone(edits)
	for index := range edits {
		edit := &edits[index]
		for _, value := range []*spec.Value{&edit.Old, &edit.New} {
			// An edit without a service describes a controller, and no value.
			if *value != "" && edit.Service != "" {
				*value = fleet.RedactValue(edit.Key, *value)
			}
		}
		edit.Key = fleet.RedactKey(edit.Key)
	}
	return edits
}
