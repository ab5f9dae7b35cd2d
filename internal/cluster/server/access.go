package server

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/cluster/signin"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// The request rate of one submitter on one server. The burst covers the chunks
// of a snapshot of the largest fleet.
const (
	requestsPerSecond = 2000
	requestBurst      = 50000
)

// A request waits this long for the revocations that a relay returns after a restore.
const revocationWaitTimeout, revocationPollInterval = 4 * time.Second, 100 * time.Millisecond

// getCaller returns the token of a request on a token route.
func getCaller(r *http.Request) ledger.Token {
	return access.GetToken(r.Context())
}

// enforceAccess passes on only the requests that required admits.
func (s *Server) enforceAccess(required routeAccess, next http.Handler) http.Handler {
	if required.isPublic {
		return next
	}
	if required.certificateRole != "" {
		return requireCertificate(required.certificateRole, next)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.activeRequestCount.Add(1)
		defer s.activeRequestCount.Add(-1)
		token, err := s.authorizeToken(r, required)
		if err != nil {
			writeError(w, err)
			return
		}
		if r.ContentLength != 0 {
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyReadTimeout))
		}
		w.Header().Set(api.LeaderHeader, s.ledger.GetStatus().Leader)
		next.ServeHTTP(deadlineWriter{w, writeTimeout}, r.WithContext(access.WithToken(r.Context(), token)))
	})
}

func requireCertificate(role pki.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if peer, _ := pki.PeerIdentity(*r.TLS); peer.Role != role {
			writeError(w, api.Errorf(api.CodeForbidden, "this endpoint needs a client certificate with the role %s", role))
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (s *Server) authorizeToken(r *http.Request, required routeAccess) (ledger.Token, error) {
	secret := readCredential(r)
	if secret == "" {
		return ledger.Token{}, api.Errorf(api.CodeUnauthenticated, "the request has no bearer token; the CLI takes it from TWIN_TOKEN or client.yaml")
	}
	if required.needsBearerToken && readBearerToken(r) == "" {
		return ledger.Token{}, api.Errorf(api.CodeForbidden, "this request needs a bearer token, not the console's cookie")
	}
	token, err := s.authenticateSecret(r.Context(), secret, required, required.checkRole)
	// Routes that work without a majority are for emergencies, so no flood may close them.
	if err != nil || required.allowsStaleToken {
		return token, err
	}
	return token, s.rateLimits.admitRequest(time.Now(), token.Name)
}

func (a routeAccess) checkRole(token ledger.Token, rules access.Rules) error {
	requiredRole := a.tokenRole
	if a.needsOwner && !rules.HasTeams() {
		requiredRole = api.RoleOperator
	}
	if role := api.Role(token.Role); !role.Includes(requiredRole) && (a.programRole == "" || role != a.programRole) {
		return api.Errorf(api.CodeForbidden, "this request needs the role %s, and the token of %q has the role %s", requiredRole, token.Name, token.Role)
	}
	return nil
}

// credentialState is all that the ledger says about one bearer token.
type credentialState struct {
	// token is zero for an identity token, and for one that is unknown or revoked.
	token  ledger.Token
	policy *replica.Policy
	// mayBeRevoked is true for a token of a restored backup, until a relay has returned the later revocations.
	mayBeRevoked bool
}

// authenticateSecret returns the caller that a bearer token stands for, with the role and the teams that the policy gives it now, if checkCaller
// accepts it. Stale state may admit a caller if required allows that, but a refusal always rests on a linearizable read.
func (s *Server) authenticateSecret(ctx context.Context, secret string, required routeAccess, checkCaller func(ledger.Token, access.Rules) error) (token ledger.Token, err error) {
	if err := s.ledger.CheckNotDraining(); err != nil {
		return token, err
	}
	var state credentialState
	readState := func(view *ledger.View) error {
		// A policy that this release cannot decode has no teams and no provider, and must not prevent a halt.
		state.policy, _ = s.ledger.ReadPolicy(view)
		state.token, _ = view.AuthenticateToken(secret)
		state.mayBeRevoked = view.MayBeRevoked(state.token)
		return nil
	}
	resolveCaller := func() (ledger.Token, error) {
		token, err := s.resolveCaller(ctx, secret, state)
		if err == nil {
			err = checkCaller(token, access.Rules{Access: state.policy.Access})
		}
		return token, err
	}
	isLimited := required != haltAccess && s.invalidTokenLimits.isExhausted(time.Now(), "")
	if (required.allowsStaleToken || isLimited) && s.ledger.ReadUnrecovered(readState) == nil {
		if required.allowsStaleToken {
			if token, err = resolveCaller(); err == nil {
				return token, nil
			}
		}
		// Invalid tokens share one limit. Beyond it, only a halt or a token that the local replica may accept gets a linearizable read.
		if isLimited && !signin.IsIdentityToken(secret) && (state.token.ID == "" || state.token.IsExpired(time.Now())) {
			return token, newRateRefusal("requests with invalid tokens exceed")
		}
	}
	stale := state
	if err := s.ledger.ReadWithTimeout(ctx, readState); err != nil {
		return token, err
	}
	for deadline := time.Now().Add(revocationWaitTimeout); state.mayBeRevoked; time.Sleep(revocationPollInterval) {
		if time.Now().After(deadline) {
			return token, ledger.ErrAwaitingRevocations
		}
		if err := s.ledger.ReadWithTimeout(ctx, readState); err != nil {
			return token, err
		}
	}
	// The same policy would give the same answer, after another request to the provider.
	if err == nil || !signin.IsIdentityToken(secret) || stale.policy.Revision != state.policy.Revision {
		token, err = resolveCaller()
	}
	if api.HasCode(err, api.CodeUnauthenticated) {
		s.invalidTokenLimits.getLimiter("").Reserve()
	}
	return token, err
}

func (s *Server) resolveCaller(ctx context.Context, secret string, state credentialState) (token ledger.Token, err error) {
	switch token = state.token; {
	case signin.IsIdentityToken(secret):
		var user signin.User
		user, err = s.providers.VerifyToken(ctx, state.policy.SignIn, secret)
		token = convertUser(user)
	case token.ID == "":
		err = api.Errorf(api.CodeUnauthenticated, "the token is unknown or revoked")
	default:
		err = checkNotExpired(token)
	}
	if err == nil && token.Issuer != "" {
		err = resolveGroups(access.Rules{Access: state.policy.Access}, &token)
	}
	return token, err
}

func checkNotExpired(token ledger.Token) error {
	switch expiry := token.ExpiresAt.Format(time.RFC3339); {
	case !token.IsExpired(time.Now()):
		return nil
	case token.Issuer != "":
		return api.Errorf(api.CodeUnauthenticated, "the sign-in expired at %s; sign in again, as with `twin login`", expiry)
	default:
		return api.Errorf(api.CodeUnauthenticated, "the token expired at %s", expiry)
	}
}

// rateLimits holds one *rate.Limiter per submitter.
type rateLimits struct{ limiters sync.Map }

func (l *rateLimits) getLimiter(submitter string) *rate.Limiter {
	limiter, _ := l.limiters.LoadOrStore(submitter, rate.NewLimiter(requestsPerSecond, requestBurst))
	return limiter.(*rate.Limiter)
}

func (l *rateLimits) isExhausted(now time.Time, submitter string) bool {
	return l.getLimiter(submitter).TokensAt(now) < 1
}

func (l *rateLimits) admitRequest(now time.Time, submitter string) error {
	if l.getLimiter(submitter).AllowN(now, 1) {
		return nil
	}
	return newRateRefusal(fmt.Sprintf("submitter %q exceeds", submitter))
}

func newRateRefusal(messagePrefix string) error {
	refusal := api.Errorf(api.CodeOverloaded, "%s %d requests per second", messagePrefix, requestsPerSecond)
	refusal.RetryAfterSeconds = 1
	return refusal
}
