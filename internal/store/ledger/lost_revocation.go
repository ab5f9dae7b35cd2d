package ledger

import (
	"bytes"
	"context"
	"fmt"
	"slices"
)

// archiveStateKey holds an archiveState in TableTrust. It is absent until a relay keeps a CredentialArchive.
const archiveStateKey = "archive"

// unknownTokenPrefix precedes, in TableTrust, the ID of a revoked token that the ledger lacks. A later backup may have it.
const unknownTokenPrefix = "token/"

type archiveState string

const (
	// archiveMerged means that the ledger has every entry of the relays' archives, and archiveAwaited that it was restored since.
	archiveMerged  archiveState = "merged"
	archiveAwaited archiveState = "awaited"
)

// ErrAwaitingRevocations refuses a credential of a backup that may have been revoked since.
var ErrAwaitingRevocations = fmt.Errorf("%w: the ledger was restored, and no relay has returned the revocations since the backup yet; "+
	"start a relay, or restore with a new token in --operator-token-file", ErrUnavailable)

// CredentialArchive is what the relays keep of the ledger's credentials, and return after a restore. It holds no secret.
type CredentialArchive struct {
	// Certificates and TokenIDs are the revoked ones.
	Certificates []CertificateRevocation `json:"certificates,omitempty"`
	TokenIDs     []string                `json:"token_ids,omitempty"`
	// Operators holds the valid operator tokens without an expiry, with their Hash. They replace a backup's last one.
	Operators []Token `json:"operators,omitempty"`
	// Issuers holds the first PEM block of each result of View.ListIssuers, which is its certificate.
	Issuers [][]byte `json:"issuers,omitempty"`
}

var (
	repeatRevocationsCommand = defineCommand("repeat_revocations", version5, applyRepeatRevocations)
	confirmArchiveCommand    = defineCommand("confirm_archive", version5, func(tx *transaction, _ struct{}) (none struct{}, err error) {
		tx.putRecord(TableTrust, archiveStateKey, archiveMerged)
		return none, nil
	})
)

func (v *View) getArchiveState() archiveState {
	state, _ := getRecord[archiveState](v, TableTrust, archiveStateKey)
	return state
}

// NeedsArchive reports whether ConfirmArchive is due, because no relay has returned its archive since the ledger's creation or restore.
func (v *View) NeedsArchive() bool { return v.HasVersion5() && v.getArchiveState() != archiveMerged }

// ConfirmArchive records that the ledger has the entries of the relays' archives.
func (l *Ledger) ConfirmArchive(ctx context.Context) error {
	_, err := confirmArchiveCommand.executeIdempotent(ctx, l, struct{}{})
	return err
}

// awaitArchive is part of a restore.
func (tx *transaction) awaitArchive() {
	if tx.getArchiveState() == archiveMerged {
		tx.putRecord(TableTrust, archiveStateKey, archiveAwaited)
	}
}

// AwaitsRevocations reports whether a relay may know revocations that a restore has lost. That ends once one has returned them,
// or an operator has cleared the restore's halt.
func (v *View) AwaitsRevocations() bool {
	return v.getArchiveState() == archiveAwaited && slices.ContainsFunc(v.ListHalts(), func(halt HaltRecord) bool { return halt.CreatedBy == restoreActor })
}

// MayBeRevoked reports whether token is one of the backup or of a returned archive, which may be as outdated, while AwaitsRevocations is true.
func (v *View) MayBeRevoked(token Token) bool {
	if token.ID == "" || !v.AwaitsRevocations() {
		return false
	}
	// The restore's time is known only after its completion.
	return token.CreatedBy == restoreActor || v.getCounter(pendingRestoreCounter) != 0 || slices.ContainsFunc(v.listBackupTimes(), token.CreatedAt.Before)
}

// ListUnknownRevokedTokens returns the IDs of the revoked tokens that a restore has lost, which belong in CredentialArchive.TokenIDs.
func (v *View) ListUnknownRevokedTokens() []string {
	return slices.Collect(scanRecords[string](v, TableTrust, unknownTokenPrefix))
}

// ListPermanentOperators returns CredentialArchive.Operators.
func (v *View) ListPermanentOperators() (operators []Token) {
	for hash, encoded := range v.reader.Scan(tableTokenHashes, "") {
		if token, _ := getRecord[Token](v, TableTokens, decodeRecord[string](v, encoded)); token.isPermanentOperator() {
			operators = append(operators, Token{ID: token.ID, Name: token.Name, Hash: hash})
		}
	}
	return operators
}

// RepeatRevocations commits what the ledger lacks of the archive of an earlier state.
func (l *Ledger) RepeatRevocations(ctx context.Context, archive CredentialArchive) error {
	var lost CredentialArchive
	err := l.Read(ctx, func(view *View) error {
		lost = view.selectLostEntries(archive)
		return nil
	})
	if err == nil && len(lost.Certificates)+len(lost.TokenIDs)+len(lost.Issuers) > 0 {
		_, err = repeatRevocationsCommand.executeIdempotent(ctx, l, lost)
	}
	return err
}

func (v *View) selectLostEntries(all CredentialArchive) (lost CredentialArchive) {
	for _, revocation := range all.Certificates {
		if stored, _ := getRecord[CertificateRevocation](v, TableTrust, revocation.getKey()); revocation.Time.After(stored.Time) {
			lost.Certificates = append(lost.Certificates, revocation)
		}
	}
	for _, id := range all.TokenIDs {
		_, isKept := v.reader.Get(TableTrust, unknownTokenPrefix+id)
		if token, _ := getRecord[Token](v, TableTokens, id); !token.Revoked && !isKept {
			lost.TokenIDs = append(lost.TokenIDs, id)
		}
	}
	for _, operator := range all.Operators {
		_, hasID := getRecord[Token](v, TableTokens, operator.ID)
		_, isRevoked := v.reader.Get(TableTrust, unknownTokenPrefix+operator.ID)
		if _, hasHash := getRecord[string](v, tableTokenHashes, operator.Hash); !hasID && !hasHash && !isRevoked {
			lost.Operators = append(lost.Operators, operator)
		}
	}
	for _, certificate := range all.Issuers {
		if !slices.ContainsFunc(v.ListIssuers(), func(content []byte) bool { return bytes.HasPrefix(content, certificate) }) {
			lost.Issuers = append(lost.Issuers, certificate)
		}
	}
	return lost
}

func applyRepeatRevocations(tx *transaction, input CredentialArchive) (none struct{}, err error) {
	lost := tx.selectLostEntries(input)
	for _, revocation := range lost.Certificates {
		tx.incrementCounter(revocationCounter)
		tx.putRecord(TableTrust, revocation.getKey(), revocation)
		tx.recordEvent(Event{Kind: EventCertificateRevoked, Actor: restoreActor, Detail: fmt.Sprintf("%q", revocation.Serial+revocation.Name+revocation.Host)})
	}
	for _, certificate := range lost.Issuers {
		if _, err := applyAddIssuer(tx, addIssuerInput{len(tx.ListIssuers()), certificate}); err != nil {
			return none, err
		}
	}
	if !slices.ContainsFunc(tx.ListTokens(), func(token Token) bool {
		return token.isPermanentOperator() && !slices.Contains(lost.TokenIDs, token.ID)
	}) {
		for _, operator := range lost.Operators {
			input := createTokenInput{ID: operator.ID, Name: operator.Name, Role: RoleOperator, Hash: operator.Hash, TokenOrigin: TokenOrigin{CreatedBy: restoreActor}}
			if _, err := applyCreateToken(tx, input); err != nil {
				return none, err
			}
		}
	}
	for _, id := range lost.TokenIDs {
		token, found := getRecord[Token](tx.View, TableTokens, id)
		if !found {
			tx.putRecord(TableTrust, unknownTokenPrefix+id, id)
		} else if slices.ContainsFunc(tx.ListTokens(), func(other Token) bool { return other.ID != id && other.isPermanentOperator() }) {
			token.Revoked = true
			tx.putRecord(TableTokens, id, token)
			tx.recordEvent(Event{Kind: EventTokenRevoked, Actor: restoreActor, Detail: token.describe()})
		}
	}
	return none, nil
}
