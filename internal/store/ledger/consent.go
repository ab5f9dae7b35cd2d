package ledger

import (
	"context"
	"slices"
	"time"
)

// tableConsents maps an approval key and an approver's name to a Consent.
const tableConsents Table = '+'

// EventConsented is the approval by one of several owners.
const EventConsented EventKind = "approved_in_part"

// EventQueued is a start that waits for locks.
const EventQueued EventKind = "queued"

// RiskKind classifies what needs an approval.
type RiskKind string

// Kinds of a Risk.
const (
	RiskHarm        RiskKind = "harm"
	RiskUnverified  RiskKind = "unverified"
	RiskDrift       RiskKind = "drift"
	RiskUnmonitored RiskKind = "unmonitored"
	RiskStale       RiskKind = "stale"
)

// Risk is one thing that the owner of Service must approve. In a Consent, an empty Service, Key or Detail stands for any.
type Risk struct {
	Service string   `json:"service,omitempty"`
	Kind    RiskKind `json:"kind"`
	Key     string   `json:"key,omitempty"`
	Detail  string   `json:"detail,omitempty"`
}

// Consent is one person's approval of a change. Key is the digest of that change and of its old values.
type Consent struct {
	Key       string    `json:"key"`
	Name      string    `json:"name"`
	Role      string    `json:"role"`
	Teams     []string  `json:"teams,omitempty"`
	ExpiresAt time.Time `json:"expires_at"`

	// ID is unique. A consent of version4 lacks it and the further fields, and so approves nothing.
	ID        string `json:"id,omitempty"`
	Rehearsal string `json:"rehearsal,omitempty"`
	Reason    string `json:"reason,omitempty"`
	// Credential is the approver's. Role and Teams are those that it gave at the time.
	Credential Credential `json:"credential,omitzero"`
	// EventSequence is that of its event in the history. The ledger sets it.
	EventSequence uint64 `json:"event_sequence,omitempty"`
	// Risks holds all that were shown, also those of other owners.
	Risks []Risk `json:"risks,omitempty"`
}

// ListServices returns the sorted services with a risk of kind.
func (c *Consent) ListServices(kind RiskKind) (services []string) {
	for _, risk := range c.Risks {
		if risk.Kind == kind {
			services = append(services, risk.Service)
		}
	}
	slices.Sort(services)
	return slices.Compact(services)
}

// GetApproval returns the summary that documents show.
func (c *Consent) GetApproval() Approval {
	return Approval{
		Rehearsal: c.Rehearsal, Reason: c.Reason, ApprovedBy: c.Name, ExpiresAt: c.ExpiresAt,
		DriftedServices: c.ListServices(RiskDrift), UnmonitoredServices: c.ListServices(RiskUnmonitored),
	}
}

type saveConsentInput struct {
	Consent
	// Event is nil in some entries of version4.
	Event *Event `json:"event,omitempty"`
}

var (
	approveRisksCommand = defineCommand("approve_risks", version5, applyApproveRisks)
	// Only earlier releases propose these.
	_ = defineCommand("save_consent", version4, applySaveConsent)
	_ = defineCommand("delete_consents", version4, applyDeleteConsents)
)

// SaveConsent replaces the approver's earlier consent, and adds an event of eventKind to the history.
// Before version5 it stores an operator's as an Approval, and refuses any other with ErrUpgradePending.
func (l *Ledger) SaveConsent(ctx context.Context, requestID string, consent Consent, eventKind EventKind) (Approval, error) {
	if consent.Role == RoleOperator && !l.hasVersion(version5) {
		return approveCommand.execute(ctx, l, requestID, approveInput{consent.Key, consent.GetApproval()})
	}
	event := &Event{Kind: eventKind, Actor: consent.Name, Rehearsal: consent.Rehearsal, Detail: consent.Reason}
	return approveRisksCommand.execute(ctx, l, requestID, saveConsentInput{consent, event})
}

// FindConsent returns the outcome of SaveConsent for requestID.
func (v *View) FindConsent(requestID string) (approval Approval, found bool, err error) {
	if approval, found, err = approveCommand.findOutcome(v, requestID); found {
		return approval, found, err
	}
	return approveRisksCommand.findOutcome(v, requestID)
}

func applyApproveRisks(tx *transaction, input saveConsentInput) (Approval, error) {
	input.EventSequence = tx.getCounter(eventCounter) + 1
	_, err := applySaveConsent(tx, input)
	return input.GetApproval(), err
}

func applySaveConsent(tx *transaction, input saveConsentInput) (none struct{}, err error) {
	if err := checkIdentifiers("approval key or approver", input.Key, input.Name); err != nil {
		return none, err
	}
	tx.deleteConsents("", func(consent Consent) bool { return tx.now.After(consent.ExpiresAt) })
	tx.putRecord(tableConsents, input.Key+keySeparator+input.Name, input.Consent)
	if input.Event != nil {
		tx.recordEvent(*input.Event)
	}
	return none, nil
}

func applyDeleteConsents(tx *transaction, key string) (none struct{}, err error) {
	tx.deleteConsents(key+keySeparator, func(Consent) bool { return true })
	return none, nil
}

// indexApprovals adds the events of the consents in premises to the history of the rollout that starts on them.
func (tx *transaction) indexApprovals(rolloutID string, premises *Premises) {
	for _, consent := range tx.ListConsents(premises.ApprovalKey, tx.now) {
		key := formatIndexKey(consent.EventSequence)
		if event, found := getRecord[Event](tx.View, TableHistory, key); found && slices.Contains(premises.Consents, consent.ID) {
			tx.putRecord(tableHistoryIndex, rolloutID+keySeparator+key, event)
		}
	}
}

// consumeApprovals leaves no approval of key for a further start.
func (tx *transaction) consumeApprovals(key string) {
	tx.batch.Delete(tableApprovals, key)
	if tx.HasVersion5() {
		tx.deleteConsents(key+keySeparator, func(Consent) bool { return true })
	}
}

func (tx *transaction) deleteConsents(prefix string, isDeleted func(Consent) bool) {
	for _, consent := range slices.Collect(scanRecords[Consent](tx.View, tableConsents, prefix)) {
		if isDeleted(consent) {
			tx.batch.Delete(tableConsents, consent.Key+keySeparator+consent.Name)
		}
	}
}

// ListConsents returns those of an approval key that are valid at now. An Approval of an earlier ledger version is one of them.
func (v *View) ListConsents(key string, now time.Time) []Consent {
	consents := slices.Collect(scanRecords[Consent](v, tableConsents, key+keySeparator))
	if approval, found := v.GetApproval(key); found {
		consents = append(consents, convertApproval(key, approval))
	}
	return v.removeInvalidConsents(consents, now)
}

// MapConsents returns the result of ListConsents for every key that has one.
func (v *View) MapConsents(now time.Time) map[string][]Consent {
	consents, byKey := slices.Collect(scanRecords[Consent](v, tableConsents, "")), map[string][]Consent{}
	for key, encoded := range v.reader.Scan(tableApprovals, "") {
		consents = append(consents, convertApproval(key, decodeRecord[Approval](v, encoded)))
	}
	for _, consent := range v.removeInvalidConsents(consents, now) {
		byKey[consent.Key] = append(byKey[consent.Key], consent)
	}
	return byKey
}

func (v *View) removeInvalidConsents(consents []Consent, now time.Time) []Consent {
	return slices.DeleteFunc(consents, func(consent Consent) bool {
		return consent.ID == "" || now.After(consent.ExpiresAt) || v.IsTokenWithdrawn(consent.Credential.TokenID)
	})
}
