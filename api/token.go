package api

import (
	"slices"
	"time"

	"github.com/kobaltline/twin/api/spec"
)

// Role is what a token authorizes.
type Role string

// Token roles. Each includes the ones before it.
const (
	RoleViewer   Role = "viewer"
	RoleProposer Role = "proposer"
	RoleOperator Role = "operator"
)

// Roles of one program each. Of the other roles, only RoleOperator includes them.
const (
	// RoleImporter only stores and prunes recordings.
	RoleImporter Role = "importer"
	// RoleAdmitter only admits the reviewed Kubernetes edits of all teams, and follows their rollouts.
	RoleAdmitter Role = "admitter"
)

var rolesByRank = []Role{RoleViewer, RoleProposer, RoleOperator}

// IsValid reports whether r is one of the token roles.
func (r Role) IsValid() bool {
	return slices.Contains(rolesByRank, r) || r == RoleImporter || r == RoleAdmitter
}

// Includes reports whether r authorizes everything that required does.
func (r Role) Includes(required Role) bool {
	if required == RoleImporter || required == RoleAdmitter {
		return r == required || r == RoleOperator
	}
	return required.IsValid() && slices.Index(rolesByRank, r) >= slices.Index(rolesByRank, required)
}

// TokenRequest is the body of POST /v1/tokens.
type TokenRequest struct {
	// Name is the submitter identity.
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Teams holds names of the policy's teams, whose services the token then owns.
	Teams []string `json:"teams,omitempty"`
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
	Teams     []string  `json:"teams,omitempty"`
	// CreatedBy is the operator who created the token. Issuer is instead the identity provider of a sign-in.
	CreatedBy string `json:"created_by,omitempty"`
	Issuer    string `json:"issuer,omitempty"`
}

// TokenList holds tokens without their secrets.
type TokenList struct {
	Tokens []Token `json:"tokens"`
}
