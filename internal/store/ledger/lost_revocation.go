package ledger

import (
	"context"
	"fmt"
	"slices"
)

type lostRevocations struct {
	Certificates []CertificateRevocation `json:"certificates,omitempty"`
	TokenIDs     []string                `json:"token_ids,omitempty"`
}

var repeatRevocationsCommand = defineCommand("repeat_revocations", version5, applyRepeatRevocations)

// RepeatRevocations commits those of the revocations of an earlier state that the ledger lacks. It spares the last operator token without an expiry.
func (l *Ledger) RepeatRevocations(ctx context.Context, certificates []CertificateRevocation, tokenIDs []string) error {
	var lost lostRevocations
	err := l.Read(ctx, func(view *View) error {
		lost = view.selectLostRevocations(lostRevocations{certificates, tokenIDs})
		return nil
	})
	if err == nil && len(lost.Certificates)+len(lost.TokenIDs) > 0 {
		_, err = repeatRevocationsCommand.executeIdempotent(ctx, l, lost)
	}
	return err
}

func (v *View) selectLostRevocations(all lostRevocations) (lost lostRevocations) {
	for _, revocation := range all.Certificates {
		if stored, _ := getRecord[CertificateRevocation](v, TableTrust, revocation.getKey()); revocation.Time.After(stored.Time) {
			lost.Certificates = append(lost.Certificates, revocation)
		}
	}
	for _, id := range all.TokenIDs {
		if token, found := getRecord[Token](v, TableTokens, id); found && !token.Revoked {
			lost.TokenIDs = append(lost.TokenIDs, id)
		}
	}
	return lost
}

func applyRepeatRevocations(tx *transaction, input lostRevocations) (none struct{}, err error) {
	lost := tx.selectLostRevocations(input)
	for _, revocation := range lost.Certificates {
		tx.incrementCounter(revocationCounter)
		tx.putRecord(TableTrust, revocation.getKey(), revocation)
		tx.recordEvent(Event{Kind: EventCertificateRevoked, Actor: restoreActor, Detail: fmt.Sprintf("%q", revocation.Serial+revocation.Name+revocation.Host)})
	}
	for _, id := range lost.TokenIDs {
		token, _ := getRecord[Token](tx.View, TableTokens, id)
		if slices.ContainsFunc(tx.ListTokens(), func(other Token) bool { return other.ID != id && other.isPermanentOperator() }) {
			token.Revoked = true
			tx.putRecord(TableTokens, id, token)
			tx.recordEvent(Event{Kind: EventTokenRevoked, Actor: restoreActor, Detail: token.describe()})
		}
	}
	return none, nil
}
