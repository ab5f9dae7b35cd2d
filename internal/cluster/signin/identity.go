package signin

import (
	"context"
	"crypto"
	"crypto/sha256"
	"encoding/json"
	"fmt"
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

// MaxNameBytes is the ledger's limit for a name. A subject alone may have 255 bytes, so with a prefix it can be longer.
const MaxNameBytes = 256

// User is the subject of a verified identity token. Name and Groups have the provider's prefix.
type User struct {
	Issuer, Name string
	Groups       []string
	ExpiresAt    time.Time
}

// IsIdentityToken distinguishes a JSON Web Token from one of twin's own, which has no dot.
func IsIdentityToken(secret string) bool { return strings.Count(secret, ".") == 2 }

func newRejection(format string, arguments ...any) error {
	return api.Errorf(api.CodeUnauthenticated, "the identity token is invalid: "+format, arguments...)
}

// identity is the content of a verified identity token.
type identity struct {
	*oidc.IDToken
	provider spec.IdentityProvider
	claims   map[string]json.RawMessage
}

// VerifyToken checks an identity token's issuer, signature, audience, authorized party and expiry. signIn may be nil.
func (p *Providers) VerifyToken(ctx context.Context, signIn *spec.SignIn, encoded string) (User, error) {
	verified, err := p.verifyIdentity(ctx, signIn, encoded)
	if err != nil {
		return User{}, err
	}
	return verified.readUser()
}

func (p *Providers) verifyIdentity(ctx context.Context, signIn *spec.SignIn, encoded string) (*identity, error) {
	if signIn == nil {
		return nil, newRejection("the policy has no sign_in")
	}
	var unverified struct {
		Issuer          string `json:"iss"`
		AuthorizedParty string `json:"azp"`
	}
	parsed, err := jwt.ParseSigned(encoded, signatureAlgorithms)
	if err == nil {
		err = parsed.UnsafeClaimsWithoutVerification(&unverified)
	}
	if err != nil {
		return nil, newRejection("%.200v", err)
	}
	index := slices.IndexFunc(signIn.Providers, func(provider spec.IdentityProvider) bool { return provider.Issuer == unverified.Issuer })
	if index < 0 {
		return nil, newRejection("the policy has no provider with the issuer %.200q", unverified.Issuer)
	}
	verified := &identity{provider: signIn.Providers[index]}
	key, err := p.findSigningKey(ctx, unverified.Issuer, parsed)
	if err != nil {
		return nil, err
	}
	config := &oidc.Config{ClientID: verified.provider.ClientID, SupportedSigningAlgs: []string{parsed.Headers[0].Algorithm}}
	verified.IDToken, err = oidc.NewVerifier(unverified.Issuer, &oidc.StaticKeySet{PublicKeys: []crypto.PublicKey{key}}, config).Verify(ctx, encoded)
	if err == nil {
		err = verified.Claims(&verified.claims)
	}
	if err != nil {
		return nil, newRejection("%.200v", err)
	}
	// OpenID Connect Core 3.1.3.7. A service account that requests a token for itself is its own authorized party.
	if party := unverified.AuthorizedParty; party != "" && party != config.ClientID && party != verified.Subject {
		return nil, newRejection("it was issued to the client %.200q", party)
	}
	return verified, nil
}

// findSigningKey returns the issuer's key that has signed token. A key may be new to the cache, with or without an ID,
// so only the provider's current key set can reject a token whose key ID is not cached.
func (p *Providers) findSigningKey(ctx context.Context, issuer string, token *jwt.JSONWebToken) (crypto.PublicKey, error) {
	findKey := func(published *metadata) crypto.PublicKey {
		for _, key := range published.KeySet.Keys {
			if token.Claims(key.Key) == nil {
				return key.Key
			}
		}
		return nil
	}
	published, err := p.getMetadata(ctx, issuer)
	if err != nil {
		return nil, err
	}
	if key := findKey(published); key != nil {
		return key, nil
	}
	if id := token.Headers[0].KeyID; id != "" && len(published.KeySet.Key(id)) > 0 {
		published = p.refetchMetadata(ctx, issuer).latest
	} else if published, err = p.getCurrentMetadata(ctx, issuer); err != nil {
		return nil, err
	}
	if key := findKey(published); key != nil {
		return key, nil
	}
	return nil, newRejection("no key of the provider has signed it")
}

// abbreviateName replaces the end of a name that exceeds MaxNameBytes with a digest.
func abbreviateName(name string) string {
	if len(name) <= MaxNameBytes {
		return name
	}
	suffix := fmt.Sprintf("~%.16x", sha256.Sum256([]byte(name)))
	return strings.ToValidUTF8(name[:MaxNameBytes-len(suffix)], "") + suffix
}

func (i *identity) readUser() (User, error) {
	provider, claims := i.provider, i.claims
	var name string
	if json.Unmarshal(claims[provider.NameClaim], &name) != nil || name == "" {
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
	user := User{Issuer: provider.Issuer, Name: abbreviateName(provider.Prefix + name), ExpiresAt: i.Expiry}
	for _, group := range groups {
		user.Groups = append(user.Groups, provider.Prefix+group)
	}
	return user, nil
}
