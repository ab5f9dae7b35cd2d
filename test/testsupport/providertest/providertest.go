// Package providertest runs an OpenID Connect provider on loopback.
package providertest

import (
	"fmt"
	"maps"
	"net/http"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"

	"github.com/kobaltline/twin/test/testsupport"
)

// Provider signs in the queued users without asking for a password.
type Provider struct{ *mockoidc.MockOIDC }

// Start returns a provider that stops with the test.
func Start(t testing.TB) Provider {
	provider := Provider{testsupport.RequireValue(mockoidc.Run())}
	testsupport.RequireValue(provider.Keypair.KeyID()) // It is computed at its first use, without a lock.
	t.Cleanup(func() { _ = provider.Server.Close() })
	return provider
}

// FormatPolicy returns the policy's field sign_in, in which the group sre has the role operator.
func (p Provider) FormatPolicy() string {
	return fmt.Sprintf("sign_in: {providers: [{issuer: %q, client_id: %q}], operators: [sre], viewers: [support]}", p.Issuer(), p.ClientID)
}

// QueueMember makes the next sign-in that of a member of groups.
func (p Provider) QueueMember(email string, groups ...string) {
	p.QueueUser(&mockoidc.MockUser{Subject: email, Email: email, EmailVerified: true, Groups: groups})
}

// NewClaims returns those of a valid identity token of an operator, with overrides.
func (p Provider) NewClaims(overrides jwt.MapClaims) jwt.MapClaims {
	claims := jwt.MapClaims{"iss": p.Issuer(), "aud": p.ClientID, "exp": time.Now().Add(time.Hour).Unix(), "email": "ci@example.com", "groups": "sre"}
	maps.Copy(claims, overrides)
	return claims
}

// SignToken returns an identity token with NewClaims.
func (p Provider) SignToken(overrides jwt.MapClaims) string {
	return testsupport.RequireValue(p.Keypair.SignJWT(p.NewClaims(overrides)))
}

// FetchCode signs in at authorizationURL as a browser does, and returns the code of the redirect.
func FetchCode(t testing.TB, authorizationURL string) string {
	request := testsupport.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, authorizationURL, nil))
	response, err := http.DefaultTransport.RoundTrip(request)
	testsupport.RequireNoError(t, err)
	defer response.Body.Close()
	return testsupport.RequireValue(response.Location()).Query().Get("code")
}
