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

// EventQueued is a start that waits for locks. It has consumed its consents.
const EventQueued EventKind = "queued"

// Consent is one owner's approval of a change under a policy with teams.
type Consent struct {
	Key       string    `json:"key"`
	Name      string    `json:"name"`
	Role      string    `json:"role"`
	Teams     []string  `json:"teams,omitempty"`
	ExpiresAt time.Time `json:"expires_at"`
}

type saveConsentInput struct {
	Consent
	// Event is nil if the caller records the approval otherwise.
	Event *Event `json:"event,omitempty"`
}

var (
	saveConsentCommand    = defineCommand("save_consent", version4, applySaveConsent)
	deleteConsentsCommand = defineCommand("delete_consents", version4, applyDeleteConsents)
)

// SaveConsent replaces the approver's earlier consent, and adds event to the history unless it is nil.
func (l *Ledger) SaveConsent(ctx context.Context, requestID string, consent Consent, event *Event) error {
	_, err := saveConsentCommand.execute(ctx, l, requestID, saveConsentInput{consent, event})
	return err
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

// DeleteConsents consumes the consents of an approval key.
func (l *Ledger) DeleteConsents(ctx context.Context, requestID, key string) error {
	_, err := deleteConsentsCommand.execute(ctx, l, requestID, key)
	return err
}

func applyDeleteConsents(tx *transaction, key string) (none struct{}, err error) {
	tx.deleteConsents(key+keySeparator, func(Consent) bool { return true })
	return none, nil
}

func (tx *transaction) deleteConsents(prefix string, isDeleted func(Consent) bool) {
	for _, consent := range slices.Collect(scanRecords[Consent](tx.View, tableConsents, prefix)) {
		if isDeleted(consent) {
			tx.batch.Delete(tableConsents, consent.Key+keySeparator+consent.Name)
		}
	}
}

// ListConsents returns those of an approval key that are valid at now, by name.
func (v *View) ListConsents(key string, now time.Time) []Consent {
	return slices.DeleteFunc(slices.Collect(scanRecords[Consent](v, tableConsents, key+keySeparator)), func(consent Consent) bool {
		return now.After(consent.ExpiresAt)
	})
}
