package ledger

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// Roles of a token, in increasing order of privilege.
const (
	RoleViewer   = "viewer"
	RoleProposer = "proposer"
	RoleOperator = "operator"
)

// Roles that need version4. RoleImporter only stores recordings, RoleAdmitter only admits reviewed Kubernetes edits,
// and RoleEnroller only enrolls the agents of one service.
const (
	RoleImporter = "importer"
	RoleAdmitter = "admitter"
	RoleEnroller = "enroller"
)

var version4Roles = []string{RoleImporter, RoleAdmitter, RoleEnroller}

// Kinds of the events of tokens.
const (
	EventTokenCreated EventKind = "token_created"
	EventTokenRevoked EventKind = "token_revoked"
)

const tokenIDLength = 16

// AutomaticActor is shown as the actor of the events that have none.
const AutomaticActor = "twin"

// IsInternalActor reports whether the ledger attributes the cluster's own actions to name, or to one with the same letters and digits.
func IsInternalActor(name string) bool {
	return slices.Contains([]string{foldName(gateActor), foldName(restoreActor), foldName(AutomaticActor)}, foldName(name))
}

func foldName(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, norm.NFKD.String(name))
}

// Token describes a client credential. The ledger stores only the SHA-256 of its secret.
type Token struct {
	ID string `json:"id"`
	// Name is the submitter identity. Several tokens can share it, which allows rotation.
	Name      string    `json:"name"`
	Role      string    `json:"role"`
	CreatedAt time.Time `json:"created_at,omitzero"`
	Revoked   bool      `json:"revoked"`
	// IsSignedOut is true if only its own user has revoked the token of a sign-in. It needs version5.
	IsSignedOut bool `json:"signed_out,omitempty"`
	// ExpiresAt is zero for a token that is valid until it is revoked.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	TokenOrigin
	// Hash is set only for the token of a sign-in or of enrollments, which is deleted after it has expired.
	Hash string `json:"hash,omitempty"`
}

// TokenOrigin holds the fields of a token that version4 added.
type TokenOrigin struct {
	Teams     []string `json:"teams,omitempty"`
	CreatedBy string   `json:"created_by,omitempty"`
	// Service is that of RoleEnroller.
	Service string `json:"service,omitempty"`
	// Issuer is the identity provider of a sign-in. Such a token has the role and the teams that the current policy gives to Groups.
	Issuer string   `json:"issuer,omitempty"`
	Groups []string `json:"groups,omitempty"`
}

// Credential is what has authenticated the author of an approval or a start. It is zero in the records of earlier releases.
type Credential struct {
	// TokenID is empty for a provider's identity token, which the ledger does not store.
	TokenID string `json:"token_id,omitempty"`
	// Issuer and Groups are those of TokenOrigin.
	Issuer string   `json:"issuer,omitempty"`
	Groups []string `json:"groups,omitempty"`
}

// IsTokenWithdrawn reports whether what was approved or requested with the token no longer counts. A sign-out or an expiry ends only its further use.
// It is false for an empty id.
func (v *View) IsTokenWithdrawn(id string) bool {
	token, found := getRecord[Token](v, TableTokens, id)
	return id != "" && (!found || token.Revoked && !token.IsSignedOut)
}

func (t Token) describe() string {
	text := fmt.Sprintf("token %s of %q with the role %s", t.ID, t.Name, t.Role)
	if len(t.Teams) > 0 {
		text += " in the teams " + strings.Join(t.Teams, ", ")
	}
	if t.Service != "" {
		text += " for the service " + t.Service
	}
	if !t.ExpiresAt.IsZero() {
		text += ", valid until " + t.ExpiresAt.Format(time.RFC3339)
	}
	return text
}

func (t Token) isPermanentOperator() bool {
	return t.Role == RoleOperator && !t.Revoked && t.ExpiresAt.IsZero()
}

// IsExpired reports whether the token's validity has ended at now.
func (t Token) IsExpired(now time.Time) bool { return !t.ExpiresAt.IsZero() && now.After(t.ExpiresAt) }

type createTokenInput struct {
	ID       string        `json:"id"`
	Name     string        `json:"name"`
	Role     string        `json:"role"`
	Hash     string        `json:"hash"`
	Validity time.Duration `json:"validity,omitempty"`
	TokenOrigin
}

type revocation struct {
	IDOrName  string `json:"id_or_name"`
	RevokedBy string `json:"revoked_by"`
}

var (
	createTokenCommand  = defineCommand("create_token", version1, applyCreateToken)
	revokeTokensCommand = defineCommand("revoke_tokens", version1, applyRevokeTokens)
	// recordRevocationCommand is revokeTokensCommand with events in the history.
	recordRevocationCommand = defineCommand("record_revocation", version4, applyRevocation)
)

// NewTokenSecret returns a secret with at least 128 random bits.
func NewTokenSecret() string { return "twin_" + rand.Text() }

func hashSecret(secret string) string {
	hash := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(hash[:])
}

// CreateToken creates a token and returns its secret. The secret of a lost reply cannot be read
// back, so a retry with the same requestID returns another secret for the same token.
// With a validity of zero, the token does not expire.
func (l *Ledger) CreateToken(ctx context.Context, requestID, name, role string, validity time.Duration, origin TokenOrigin) (token Token, secret string, err error) {
	secret = NewTokenSecret()
	// The ID covers the name and the role, but in older releases not the validity.
	_, keyDigest, found := strings.Cut(requestID, requestIDSeparator)
	if !found {
		keyDigest = ensureRequestID(requestID)
	}
	computeID := func(requestID string) string {
		return hashSecret(requestID + keySeparator + name + keySeparator + role)[:tokenIDLength]
	}
	id, needsVersion4 := computeID(keyDigest), slices.Contains(version4Roles, role) || len(origin.Teams) > 0 || origin.Issuer != ""
	err = l.ReadUnrecovered(func(view *View) error {
		if !needsVersion4 && !view.HasVersion4() {
			origin = TokenOrigin{}
		}
		first, found := getRecord[Token](view, TableTokens, id)
		if found && (first.ExpiresAt.IsZero() != (validity == 0) || validity != 0 && first.ExpiresAt.Sub(first.CreatedAt) != validity) {
			id = computeID(requestID)
		}
		return nil
	})
	if err != nil {
		return Token{}, "", err
	}
	create := createTokenCommand
	if needsVersion4 {
		create.version = version4
	} else if validity != 0 {
		create.version = version2
	}
	input := createTokenInput{ID: id, Name: name, Role: role, Hash: hashSecret(secret), Validity: validity, TokenOrigin: origin}
	token, err = create.executeIdempotent(ctx, l, input)
	if err != nil {
		return Token{}, "", err
	}
	return token, secret, nil
}

func applyCreateToken(tx *transaction, input createTokenInput) (Token, error) {
	if err := checkIdentifiers("token name", input.Name); err != nil {
		return Token{}, err
	}
	if roles := []string{RoleViewer, RoleProposer, RoleOperator}; !slices.Contains(roles, input.Role) && (!slices.Contains(version4Roles, input.Role) || !tx.HasVersion4()) {
		return Token{}, newRefusal(ErrInvalid, "token role %q must be one of %q", input.Role, roles)
	}
	token, found := getRecord[Token](tx.View, TableTokens, input.ID)
	if !found {
		token = Token{ID: input.ID, Name: input.Name, Role: input.Role, CreatedAt: tx.now, TokenOrigin: input.TokenOrigin}
		if input.Validity != 0 {
			token.ExpiresAt = tx.now.Add(input.Validity)
		}
		if token.Issuer != "" || token.Service != "" {
			token.Hash = input.Hash
			tx.deleteExpiredTokens()
		}
		if token.CreatedBy != "" {
			tx.recordEvent(Event{Kind: EventTokenCreated, Actor: token.CreatedBy, Detail: token.describe()})
		}
		tx.putRecord(TableTokens, token.ID, token)
	}
	tx.putRecord(tableTokenHashes, input.Hash, token.ID)
	return token, nil
}

// deleteExpiredTokens keeps each for a week, so that its user learns that it has expired.
func (tx *transaction) deleteExpiredTokens() {
	for _, token := range tx.ListTokens() {
		if token.Hash != "" && token.IsExpired(tx.now.Add(-7*24*time.Hour)) {
			tx.batch.Delete(TableTokens, token.ID)
			tx.batch.Delete(tableTokenHashes, token.Hash)
		}
	}
}

// RevokeTokens revokes and returns every token whose ID or name is idOrName. It refuses with
// ErrNotFound if there is none, and with ErrConflict if no operator token without an expiry would remain.
func (l *Ledger) RevokeTokens(ctx context.Context, requestID, idOrName, revokedBy string) (revoked []Token, err error) {
	if l.hasVersion(version4) {
		return recordRevocationCommand.execute(ctx, l, requestID, revocation{idOrName, revokedBy})
	}
	return revokeTokensCommand.execute(ctx, l, requestID, idOrName)
}

func applyRevocation(tx *transaction, input revocation) ([]Token, error) {
	for _, token := range tx.ListTokens() {
		isSignOut := token.Issuer != "" && token.Name == input.RevokedBy
		if (token.ID == input.IDOrName || token.Name == input.IDOrName) && !token.Revoked && !isSignOut {
			tx.recordEvent(Event{Kind: EventTokenRevoked, Actor: input.RevokedBy, Detail: token.describe()})
		}
	}
	return tx.revokeTokens(input.IDOrName, input.RevokedBy)
}

func applyRevokeTokens(tx *transaction, idOrName string) ([]Token, error) {
	return tx.revokeTokens(idOrName, "")
}

func (tx *transaction) revokeTokens(idOrName, revokedBy string) ([]Token, error) {
	var revoked []Token
	operatorRemains := false
	for _, token := range tx.ListTokens() {
		if token.ID == idOrName || token.Name == idOrName {
			isSignOut := tx.HasVersion5() && token.Issuer != "" && token.ID == idOrName && token.Name == revokedBy
			token.Revoked, token.IsSignedOut = true, isSignOut && !tx.IsTokenWithdrawn(token.ID)
			tx.putRecord(TableTokens, token.ID, token)
			revoked = append(revoked, token)
		}
		operatorRemains = operatorRemains || token.isPermanentOperator()
	}
	if len(revoked) == 0 {
		return nil, newRefusal(ErrNotFound, "no token has the ID or name %q", idOrName)
	}
	if !operatorRemains {
		return nil, newRefusal(ErrConflict, "revoking %q would leave no operator token without an expiry: create another one first", idOrName)
	}
	return revoked, nil
}

// AuthenticateToken returns the token that secret belongs to, or false if it is unknown or revoked.
func (v *View) AuthenticateToken(secret string) (Token, bool) {
	id, found := getRecord[string](v, tableTokenHashes, hashSecret(secret))
	if !found {
		return Token{}, false
	}
	token, found := getRecord[Token](v, TableTokens, id)
	if !found || token.Revoked {
		return Token{}, false
	}
	return token, true
}

// ListTokens returns all tokens, including revoked ones, ordered by ID.
func (v *View) ListTokens() []Token {
	return slices.Collect(scanRecords[Token](v, TableTokens, ""))
}
