package server

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/signin"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	signInCodeLifetime     = 10 * time.Minute
	maxSignInCodesPerToken = 100
	maxSignInBodyBytes     = 16 << 10
)

// signInCodes holds the unused codes of one server, in memory only. Its zero value is ready to use.
type signInCodes struct {
	mutex  sync.Mutex
	grants map[string]signInGrant
}

type signInGrant struct {
	token     api.Token
	expiresAt time.Time
}

func (c *signInCodes) issueCode(now time.Time, token api.Token) (api.SignInCode, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.grants, func(_ string, grant signInGrant) bool { return now.After(grant.expiresAt) })
	unusedCount := 0
	for _, grant := range c.grants {
		if grant.token.ID == token.ID && grant.token.Name == token.Name {
			unusedCount++
		}
	}
	if unusedCount >= maxSignInCodesPerToken {
		return api.SignInCode{}, api.Errorf(api.CodeOverloaded, "the token has %d unused sign-in codes; they expire after %v", unusedCount, signInCodeLifetime)
	}
	if c.grants == nil {
		c.grants = map[string]signInGrant{}
	}
	code := api.SignInCode{Code: rand.Text(), ExpiresAt: now.Add(signInCodeLifetime)}
	c.grants[code.Code] = signInGrant{token, code.ExpiresAt}
	return code, nil
}

func (c *signInCodes) redeemCode(now time.Time, code string) (api.Token, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	grant, found := c.grants[code]
	delete(c.grants, code)
	if !found || now.After(grant.expiresAt) {
		return api.Token{}, api.Errorf(api.CodeUnauthenticated, "the sign-in link has been used or has expired")
	}
	return grant.token, nil
}

// createSignInCode returns a code that stands for the caller's own token.
func (s *Server) createSignInCode(r *http.Request) (api.SignInCode, error) {
	token := describeToken(getCaller(r))
	token.Token = readBearerToken(r)
	code, err := s.signInCodes.issueCode(time.Now(), token)
	if err != nil {
		return code, err
	}
	// Redeeming removes the secret from memory.
	time.AfterFunc(signInCodeLifetime, func() { _, _ = s.signInCodes.redeemCode(time.Now(), code.Code) })
	issuerIndex := slices.Index(s.config.Peers, s.config.Address)
	return api.SignInCode{Code: fmt.Sprintf("%d-%s", issuerIndex, code.Code), ExpiresAt: code.ExpiresAt}, nil
}

// parseSignInCode splits a public code, which starts with its issuer's index in Config.Peers. A malformed
// code is attributed to this server, which rejects it.
func (s *Server) parseSignInCode(publicCode string) (issuerAddress, code string) {
	prefix, code, _ := strings.Cut(publicCode, "-")
	index, err := strconv.Atoi(prefix)
	if err != nil || index < 0 || index >= len(s.config.Peers) {
		return s.config.Address, ""
	}
	return s.config.Peers[index], code
}

// limitPublicRequest gives a route without authentication tighter limits than other bodies have.
func limitPublicRequest(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength < 0 || r.ContentLength > maxSignInBodyBytes {
			writeError(w, api.Errorf(api.CodeTooLarge, "the request needs a Content-Length of at most %d bytes", maxSignInBodyBytes))
			return
		}
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(readHeaderTimeout))
		next.ServeHTTP(w, r)
	})
}

func readBearerToken(r *http.Request) string {
	if scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return secret
	}
	return ""
}

// readCredential returns the bearer token of a request's header, or else that of its cookie.
func readCredential(r *http.Request) string {
	if key := signin.ReadCookieKey(r); key != "" && readBearerToken(r) == "" {
		return key.LoadSecret(r)
	}
	return readBearerToken(r)
}

// serveSignIn exchanges a code or an authorization for a token. A browser gets that in a cookie.
func (s *Server) serveSignIn(w http.ResponseWriter, r *http.Request) {
	request, err := decodeBody[api.SignInRequest](r)
	var token api.Token
	switch issuerAddress, code := s.parseSignInCode(request.Code); {
	case err != nil:
	case request.Authorization != nil:
		token, err = s.finishAuthorization(r.Context(), *request.Authorization)
	case request.Token != "":
		var caller ledger.Token
		caller, err = s.authenticateSecret(r.Context(), request.Token, identityAccess, func(ledger.Token, access.Rules) error { return nil })
		token = describeToken(caller)
		token.Token = request.Token
	case issuerAddress == s.config.Address:
		token, err = s.signInCodes.redeemCode(time.Now(), code)
	// Behind a load balancer, the browser may reach any server.
	case s.forwardRequest(w, r, issuerAddress) == nil:
		return
	default:
		err = api.Errorf(api.CodeUnavailable, "the server that issued the sign-in link does not answer; `twin console` prints another")
	}
	if key := signin.ReadCookieKey(r); key != "" && err == nil {
		key.StoreSecret(w, token.Token)
		token.Token = ""
	}
	writeResult(w, token, err)
}

// serveSignOut deletes the cookie, and revokes the token of a sign-in at a provider. Any other token may have further users.
func (s *Server) serveSignOut(w http.ResponseWriter, r *http.Request) {
	var token ledger.Token
	findToken := func(view *ledger.View) error {
		token, _ = view.AuthenticateToken(readCredential(r))
		return nil
	}
	err := s.ledger.ReadUnrecovered(findToken)
	if token.ID == "" { // The local replica may lack the sign-in.
		err = s.ledger.ReadWithTimeout(r.Context(), findToken)
	}
	if token.Issuer != "" {
		err = s.ledger.CallWithTimeout(r.Context(), func(ctx context.Context) error {
			_, err := s.ledger.RevokeTokens(ctx, "", token.ID, token.Name)
			return err
		})
	}
	// After an error, the browser needs the cookie for its retry.
	if key := signin.ReadCookieKey(r); key != "" && err == nil {
		key.DeleteSecret(w)
	}
	writeResult(w, struct{}{}, err)
}

func getIdentity(r *http.Request) (api.Token, error) { return describeToken(getCaller(r)), nil }
