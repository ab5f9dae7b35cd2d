package server

import (
	"context"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/providertest"
)

func startProviderCluster(t *testing.T, serverCount int) (*testCluster, providertest.Provider) {
	provider := providertest.Start(t)
	c := startCluster(t, serverCount, Config{ClientSecret: provider.ClientSecret})
	c.applyPolicyFields(testTeams + provider.FormatPolicy())
	return c, provider
}

func (c *testCluster) authorizeMember(provider providertest.Provider, email string, groups ...string) api.Authorization {
	provider.QueueMember(email, groups...)
	authorization := testsupport.RequireValue(c.operator.WithToken("").BeginAuthorization(c.Context(), "http://127.0.0.1/callback"))
	authorization.Code = providertest.FetchCode(c, authorization.URL)
	return authorization
}

func (c *testCluster) getIdentity(secret string) (api.Token, error) {
	return client.Call[api.Token](c.Context(), c.operator.WithToken(secret), http.MethodGet, "/v1/identity", nil)
}

func TestAnInvalidIdentityTokenChangesNothing(t *testing.T) {
	c, provider := startProviderCluster(t, 1)
	untrustedKey := testsupport.RequireValue(mockoidc.RandomKeypair(2048))
	untrustedKey.Kid = testsupport.RequireValue(provider.Keypair.KeyID())
	publicKey := testsupport.RequireValue(x509.MarshalPKIXPublicKey(provider.Keypair.PublicKey))
	valid, other := strings.Split(provider.SignToken(nil), "."), strings.Split(provider.SignToken(jwt.MapClaims{"email": "other"}), ".")
	for name, secret := range map[string]string{
		"expired":            provider.SignToken(jwt.MapClaims{"exp": time.Now().Add(-time.Minute).Unix()}),
		"without an expiry":  provider.SignToken(jwt.MapClaims{"exp": nil}),
		"not yet valid":      provider.SignToken(jwt.MapClaims{"nbf": time.Now().Add(time.Hour).Unix()}),
		"another audience":   provider.SignToken(jwt.MapClaims{"aud": "another"}),
		"another client":     provider.SignToken(jwt.MapClaims{"aud": []string{provider.ClientID, "another"}, "azp": "another"}),
		"another issuer":     provider.SignToken(jwt.MapClaims{"iss": provider.Issuer() + "/other"}),
		"unverified address": provider.SignToken(jwt.MapClaims{"email_verified": false}),
		"the gate's name":    provider.SignToken(jwt.MapClaims{"email": "The Gate"}),
		"without a role":     provider.SignToken(jwt.MapClaims{"groups": []string{"guests"}}),
		"a viewer":           provider.SignToken(jwt.MapClaims{"groups": []string{"support"}}),
		"another key":        testsupport.RequireValue(untrustedKey.SignJWT(provider.NewClaims(nil))),
		"another payload":    valid[0] + "." + other[1] + "." + valid[2],
		"unsigned":           testsupport.RequireValue(jwt.NewWithClaims(jwt.SigningMethodNone, provider.NewClaims(nil)).SignedString(jwt.UnsafeAllowNoneSignatureType)),
		"symmetric":          testsupport.RequireValue(jwt.NewWithClaims(jwt.SigningMethodHS256, provider.NewClaims(nil)).SignedString(publicKey)),
		"no token":           "a.b.c",
	} {
		_, err := c.operator.WithToken(secret).SendHalt(t.Context(), api.HaltRequest{All: true})
		if err == nil || api.ConvertError(err).Code.ExitCode() != 4 {
			t.Errorf("%s: error %v; expected exit code 4", name, err)
		}
	}
	testsupport.AssertEqual(t, "halts", len(testsupport.RequireValue(client.Call[api.HaltList](t.Context(), c.operator, http.MethodGet, "/v1/halts", nil)).Halts), 0)
	halt := testsupport.RequireValue(c.operator.WithToken(provider.SignToken(nil)).SendHalt(t.Context(), api.HaltRequest{All: true}))
	testsupport.AssertEqual(t, "creator of a valid token's halt", halt.CreatedBy, "ci@example.com")
}

func TestASignInFollowsThePolicyAndEndsWithItsRevocation(t *testing.T) {
	c, provider := startProviderCluster(t, 1)
	authorization := c.authorizeMember(provider, "ann@example.com", "shop-engineers")
	token := testsupport.RequireValue(c.operator.FinishAuthorization(t.Context(), authorization))
	identity := testsupport.RequireValue(c.getIdentity(token.Token))
	testsupport.AssertEqual(t, "identity", []string{identity.Name, string(identity.Role), identity.Teams[0]}, []string{"ann@example.com", "proposer", "shop"})
	_, err := c.operator.FinishAuthorization(t.Context(), authorization)
	c.requireCode(err, api.CodeUnauthenticated)

	stolen := c.authorizeMember(provider, "ann@example.com", "sre")
	stolen.Verifier = authorization.Verifier
	_, err = c.operator.FinishAuthorization(t.Context(), stolen)
	c.requireCode(err, api.CodeUnauthenticated)

	c.applyPolicyFields(provider.FormatPolicy())
	_, err = c.getIdentity(token.Token)
	c.requireCode(err, api.CodeForbidden)
	c.applyPolicyFields(testTeams + provider.FormatPolicy())
	testsupport.RequireValue(c.operator.RevokeTokens(t.Context(), "ann@example.com"))
	_, err = c.getIdentity(token.Token)
	c.requireCode(err, api.CodeUnauthenticated)
}

func TestAHaltNeedsNeitherTheProviderNorAMajority(t *testing.T) {
	c, provider := startProviderCluster(t, 3)
	secrets := []string{
		testsupport.RequireValue(c.operator.FinishAuthorization(t.Context(), c.authorizeMember(provider, "ann@example.com", "shop-engineers"))).Token,
		provider.SignToken(nil),
	}
	survivor := c.servers[0]
	for _, secret := range secrets {
		testsupport.RequireValue(c.newClient(survivor.config.Address).WithToken(secret).GetPolicy(t.Context()))
	}
	testsupport.RequireNoError(t, provider.Server.Close())
	for _, s := range c.servers {
		s.stop()
	}
	c.runServer(survivor, testsupport.RequireValue(net.Listen("tcp", survivor.config.Address)))
	for index, secret := range secrets {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		request := api.HaltRequest{ID: strings.Repeat("h", index+1), All: true}
		_, err := client.CallServer[api.Halt](ctx, c.operator.WithToken(secret), survivor.config.Address, http.MethodPost, "/v1/halts", request)
		if err == nil || !strings.Contains(err.Error(), "has broadcast the halt") {
			t.Errorf("credential %d: error %v; expected a halt that is broadcast and not committed", index, err)
		}
	}
}

// userInfoMember is a user whose identity token has no claim of a scope.
type userInfoMember struct {
	*mockoidc.MockUser
	tokenSubject string
}

func (m userInfoMember) ID() string { return m.tokenSubject }

func (userInfoMember) Claims(_ []string, claims *mockoidc.IDTokenClaims) (jwt.Claims, error) {
	return claims, nil
}

func TestASignInReadsUserInfoOfItsSubject(t *testing.T) {
	c, provider := startProviderCluster(t, 1)
	for tokenSubject, expectedName := range map[string]string{"ann": "ann@example.com", "bob": ""} {
		provider.QueueUser(userInfoMember{&mockoidc.MockUser{Subject: "ann", Email: "ann@example.com", Groups: []string{"sre"}}, tokenSubject})
		authorization := testsupport.RequireValue(c.operator.BeginAuthorization(t.Context(), "http://127.0.0.1/callback"))
		authorization.Code = providertest.FetchCode(t, authorization.URL)
		token, err := c.operator.FinishAuthorization(t.Context(), authorization)
		if token.Name != expectedName || expectedName == "" && !api.HasCode(err, api.CodeUnauthenticated) {
			t.Errorf("the token of subject %s gives the name %q and the error %v; expected the name %q", tokenSubject, token.Name, err, expectedName)
		}
	}
}

func TestLongSubjectsAreDistinctCallers(t *testing.T) {
	c, provider := startProviderCluster(t, 1)
	c.applyPolicyFields(fmt.Sprintf("sign_in: {providers: [{issuer: %q, client_id: %q, name_claim: sub, prefix: 'ci:'}], operators: ['ci:sre']}", provider.Issuer(), provider.ClientID))
	creators := map[string]bool{}
	for _, subject := range []string{strings.Repeat("a", 200), strings.Repeat("a", 255), strings.Repeat("a", 254) + "b"} {
		caller := c.operator.WithToken(provider.SignToken(jwt.MapClaims{"sub": subject, "azp": subject}))
		creators[testsupport.RequireValue(caller.SendHalt(t.Context(), api.HaltRequest{All: true})).CreatedBy] = true
	}
	testsupport.AssertEqual(t, "count of creators", len(creators), 3)
}

// isolateServer leaves only servers[0] running, with what it knew before missedCommands.
func (c *testCluster) isolateServer(missedCommands func()) {
	for _, s := range c.servers {
		testsupport.RequireValue(c.newClient(s.config.Address).GetPolicy(c.Context())) // It has recovered.
	}
	c.servers[0].stop()
	missedCommands()
	c.servers[1].stop()
	c.servers[2].stop()
	c.runServer(c.servers[0], testsupport.RequireValue(net.Listen("tcp", c.servers[0].config.Address)))
}

func TestAnIsolatedServerStatesNoStaleFact(t *testing.T) {
	provider := providertest.Start(t)
	c := startCluster(t, 3, Config{ClientSecret: provider.ClientSecret})
	var signIn api.Token
	c.isolateServer(func() {
		c.applyPolicyFields(provider.FormatPolicy())
		signIn = testsupport.RequireValue(c.operator.FinishAuthorization(t.Context(), c.authorizeMember(provider, "ann@example.com", "sre")))
		testsupport.RequireValue(c.operator.SendHalt(t.Context(), api.HaltRequest{ID: "missed", All: true}))
	})
	for _, request := range []rawRequest{
		{method: http.MethodPost, path: "/v1/sign-out", token: signIn.Token, body: "{}"},
		{method: http.MethodPost, path: "/v1/halts", token: provider.SignToken(nil), body: `{"id": "a", "all": true}`},
		{method: http.MethodPost, path: "/v1/sign-in/authorizations", body: "{}"},
		{method: http.MethodGet, path: "/v1/sign-in"},
		{method: http.MethodGet, path: "/v1/halts/missed", token: c.clientConfig.Token},
	} {
		testsupport.AssertEqual(t, request.path, c.sendRequest(request).statusCode, http.StatusServiceUnavailable)
	}
	isolated := c.newClient(c.servers[0].config.Address)
	isolated.FailoverTimeout = 0
	_, err := isolated.ListHalts(t.Context())
	c.requireCode(err, api.CodeUnavailable)
}
