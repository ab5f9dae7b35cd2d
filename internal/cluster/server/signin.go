package server

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kobaltline/twin/api"
)

const (
	signInCodeLifetime     = 10 * time.Minute
	maxSignInCodesPerToken = 100
	maxSignInBodyBytes     = 1024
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
		if grant.token.ID == token.ID {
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
	_, token.Token, _ = strings.Cut(r.Header.Get("Authorization"), " ")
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

// serveSignIn exchanges a code for its token. The route is public, so it has tighter limits than other bodies.
func (s *Server) serveSignIn(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength < 0 || r.ContentLength > maxSignInBodyBytes {
		writeError(w, api.Errorf(api.CodeTooLarge, "the request needs a Content-Length of at most %d bytes", maxSignInBodyBytes))
		return
	}
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(readHeaderTimeout))
	var request api.SignInCode
	body, err := readBody(r, maxSignInBodyBytes)
	if err == nil {
		err = decodeStrictJSON(body, &request)
	}
	if err != nil {
		writeError(w, err)
		return
	}
	issuerAddress, code := s.parseSignInCode(request.Code)
	if issuerAddress == s.config.Address {
		token, err := s.signInCodes.redeemCode(time.Now(), code)
		writeResult(w, token, err)
		return
	}
	// Behind a load balancer, the browser may reach any server.
	r.Body = io.NopCloser(bytes.NewReader(body))
	if s.forwardRequest(w, r, issuerAddress) != nil {
		writeError(w, api.Errorf(api.CodeUnavailable, "the server that issued the sign-in link does not answer; `twin console` prints another"))
	}
}

func getIdentity(r *http.Request) (api.Token, error) { return describeToken(getCaller(r)), nil }
