package api

import (
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// Role is what a token authorizes.
type Role string

// Token roles. Each includes the ones before it.
const (
	RoleViewer   Role = "viewer"
	RoleProposer Role = "proposer"
	RoleOperator Role = "operator"
)

var rolesByRank = []Role{RoleViewer, RoleProposer, RoleOperator}

// IsValid reports whether r is one of the token roles.
func (r Role) IsValid() bool { return slices.Contains(rolesByRank, r) }

// Includes reports whether r authorizes everything that required does.
func (r Role) Includes(required Role) bool {
	return required.IsValid() && slices.Index(rolesByRank, r) >= slices.Index(rolesByRank, required)
}

// TokenRequest is the body of POST /v1/tokens.
type TokenRequest struct {
	// Name is the submitter identity.
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Validity is the token's lifetime. Without one, the token is valid until it is revoked.
	Validity spec.Duration `json:"validity,omitempty"`
}

// Token describes a bearer token.
type Token struct {
	// Token is the secret. Only the response to its creation contains it.
	Token     string    `json:"token,omitempty"`
	ID        string    `json:"id"`
	Name      string    `json:"name"`
	Role      Role      `json:"role"`
	CreatedAt time.Time `json:"created_at"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

// TokenList holds tokens without their secrets.
type TokenList struct {
	Tokens []Token `json:"tokens"`
}
