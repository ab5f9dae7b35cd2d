package signin

import (
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestOnlyTheCurrentKeySetRejectsAToken(t *testing.T) {
	var published atomic.Pointer[jose.JSONWebKey]
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if published.Load() == nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"issuer": "http://" + r.Host, "jwks_uri": "http://" + r.Host, "keys": []any{published.Load().Public()}})
	}))
	defer provider.Close()
	providers := NewProviders(t.TempDir(), "")
	signIn := &spec.SignIn{Providers: []spec.IdentityProvider{{Issuer: provider.URL, ClientID: "twin", NameClaim: "sub"}}}
	for _, step := range []struct {
		description, keyID  string
		isPublished, isDown bool
		expected            api.ErrorCode
	}{
		{description: "the first key", isPublished: true},
		{description: "a replaced key without an ID", isPublished: true},
		{description: "a new key ID", keyID: "1", isPublished: true},
		{description: "a replaced key with the same ID", keyID: "1", isPublished: true},
		{description: "an unpublished key", keyID: "2", expected: api.CodeUnauthenticated},
		{description: "a new key during an outage", keyID: "3", isDown: true, expected: api.CodeUnavailable},
	} {
		_, private, err := ed25519.GenerateKey(nil)
		testsupport.RequireNoError(t, err)
		key := &jose.JSONWebKey{Key: private, KeyID: step.keyID}
		if step.isPublished {
			published.Store(key)
		} else if step.isDown {
			published.Store(nil)
		}
		// For a key without an ID, the latest fetch is so recent that the next one must wait.
		state := providers.getState(provider.URL)
		if state.attemptedAt = time.Now().Add(-minFetchInterval); step.keyID == "" && state.latest != nil {
			state.attemptedAt = state.attemptedAt.Add(100 * time.Millisecond)
		}
		providers.states[provider.URL] = state
		signer := testsupport.RequireValue(jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: key}, nil))
		claims := jwt.Claims{Issuer: provider.URL, Subject: "ci", Audience: jwt.Audience{"twin"}, Expiry: jwt.NewNumericDate(time.Now().Add(time.Hour))}
		_, err = providers.VerifyToken(t.Context(), signIn, testsupport.RequireValue(jwt.Signed(signer).Claims(claims).Serialize()))
		if (err != nil || step.expected != "") && !api.HasCode(err, step.expected) {
			t.Errorf("%s gives the error %v; expected the code %q", step.description, err, step.expected)
		}
	}
}
