package signin

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
)

// signatureAlgorithms holds the asymmetric ones. With a symmetric one, anyone who has the public key could sign.
var signatureAlgorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.ES256, jose.ES384, jose.ES512, jose.PS256, jose.PS384, jose.PS512, jose.EdDSA,
}

// User is the subject of a verified identity token. Name and Groups have the provider's prefix.
type User struct {
	Issuer, Name string
	Groups       []string
	ExpiresAt    time.Time
	nonce        string
}

// IsIdentityToken distinguishes a JSON Web Token from one of twin's own, which has no dot.
func IsIdentityToken(secret string) bool { return strings.Count(secret, ".") == 2 }

func newRejection(format string, arguments ...any) error {
	return api.Errorf(api.CodeUnauthenticated, "the identity token is invalid: "+format, arguments...)
}

// VerifyToken checks an identity token's issuer, signature, audience and expiry. signIn may be nil.
func (p *Providers) VerifyToken(ctx context.Context, signIn *spec.SignIn, encoded string) (User, error) {
	if signIn == nil {
		return User{}, newRejection("the policy has no sign_in")
	}
	var unverified struct {
		Issuer string `json:"iss"`
	}
	parsed, err := jwt.ParseSigned(encoded, signatureAlgorithms)
	if err == nil {
		err = parsed.UnsafeClaimsWithoutVerification(&unverified)
	}
	if err != nil {
		return User{}, newRejection("%.200v", err)
	}
	index := slices.IndexFunc(signIn.Providers, func(provider spec.IdentityProvider) bool { return provider.Issuer == unverified.Issuer })
	if index < 0 {
		return User{}, newRejection("the policy has no provider with the issuer %.200q", unverified.Issuer)
	}
	provider, header := signIn.Providers[index], parsed.Headers[0]
	published, err := p.getMetadata(ctx, provider.Issuer, func(cached *metadata) bool { return header.KeyID == "" || len(cached.KeySet.Key(header.KeyID)) > 0 })
	if err != nil {
		return User{}, err
	}
	keySet := &oidc.StaticKeySet{}
	for _, key := range published.KeySet.Keys {
		keySet.PublicKeys = append(keySet.PublicKeys, key.Key)
	}
	config := &oidc.Config{ClientID: provider.ClientID, SupportedSigningAlgs: []string{header.Algorithm}}
	verified, err := oidc.NewVerifier(provider.Issuer, keySet, config).Verify(ctx, encoded)
	if err != nil {
		return User{}, newRejection("%.200v", err)
	}
	return readUser(provider, verified)
}

func readUser(provider spec.IdentityProvider, token *oidc.IDToken) (User, error) {
	var claims map[string]json.RawMessage
	var name string
	if token.Claims(&claims) != nil || json.Unmarshal(claims[provider.NameClaim], &name) != nil || name == "" {
		return User{}, newRejection("it has no text in the claim %q, which is the provider's name_claim", provider.NameClaim)
	}
	if provider.NameClaim == "email" && strings.Trim(string(claims["email_verified"]), `"`) == "false" {
		return User{}, newRejection("the provider has not verified the address %.200q", name)
	}
	// Like an audience, the claim of a single group may be a string.
	var groups jwt.Audience
	if encoded, found := claims[provider.GroupsClaim]; found && string(encoded) != "null" && json.Unmarshal(encoded, &groups) != nil {
		return User{}, newRejection("the claim %q is neither a text nor a list of texts", provider.GroupsClaim)
	}
	user := User{Issuer: provider.Issuer, Name: provider.Prefix + name, ExpiresAt: token.Expiry, nonce: token.Nonce}
	for _, group := range groups {
		user.Groups = append(user.Groups, provider.Prefix+group)
	}
	return user, nil
}
