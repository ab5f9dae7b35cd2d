package server

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/signin"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	// signInLifetime is how long a person keeps the groups that the provider has named.
	signInLifetime        = 12 * time.Hour
	providerCheckInterval = time.Minute
	// Anyone can make a server send a code to the provider, so those requests have a limit of their own.
	exchangesPerSecond, exchangeBurst = 20, 500
)

func newExchangeLimiter() *rate.Limiter { return rate.NewLimiter(exchangesPerSecond, exchangeBurst) }

// followProviders keeps the keys of the policy's providers on this server before any request needs them.
func (s *Server) followProviders(ctx context.Context) {
	changed, unsubscribe := s.ledger.Subscribe(ledger.TablePolicy)
	defer unsubscribe()
	for ctx.Err() == nil {
		if rules, _ := s.ledger.ReadRules(); rules.SignIn != nil {
			for _, provider := range rules.SignIn.Providers {
				if err := s.providers.RefreshMetadata(ctx, provider.Issuer); err != nil && ctx.Err() == nil {
					s.logger.Warn("cannot read the keys of an identity provider", "issuer", provider.Issuer, "error", err)
				}
			}
		}
		select {
		case <-changed:
		case <-time.After(providerCheckInterval):
		case <-ctx.Done():
		}
	}
}

func convertUser(user signin.User) ledger.Token {
	return ledger.Token{Name: user.Name, ExpiresAt: user.ExpiresAt, TokenOrigin: ledger.TokenOrigin{Issuer: user.Issuer, Groups: user.Groups}}
}

// resolveGroups gives a provider's user the role and the teams of the current policy.
func resolveGroups(rules access.Rules, token *ledger.Token) error {
	if !rules.HasProvider(token.Issuer) {
		return api.Errorf(api.CodeUnauthenticated, "the policy no longer has the identity provider %s", token.Issuer)
	}
	if err := checkCallerName(token.Name, signin.MaxNameBytes); err != nil {
		return api.Errorf(api.CodeUnauthenticated, "%v", err)
	}
	role, teams := rules.ResolveGroups(token.Groups)
	if role == "" {
		return api.Errorf(api.CodeForbidden, "the policy gives no role to the groups of %q, which are %.200q", token.Name, token.Groups[:min(len(token.Groups), 20)])
	}
	token.Role, token.Teams = string(role), teams
	return nil
}

// readCurrentRules is ReadRules for a public route, which no authentication has preceded with a linearizable read.
func (s *Server) readCurrentRules(ctx context.Context) (access.Rules, error) {
	if err := s.ledger.ReadWithTimeout(ctx, func(*ledger.View) error { return nil }); err != nil {
		return access.Rules{}, err
	}
	return s.ledger.ReadRules()
}

func (s *Server) describeSignIn(r *http.Request) (methods api.SignInMethods, err error) {
	rules, err := s.readCurrentRules(r.Context())
	if rules.SignIn != nil {
		methods.Issuer = rules.SignIn.Providers[0].Issuer
	}
	return methods, err
}

func (s *Server) beginAuthorization(r *http.Request) (api.Authorization, error) {
	request, err := decodeBody[api.Authorization](r)
	if err != nil {
		return request, err
	}
	rules, err := s.readCurrentRules(r.Context())
	if err != nil {
		return request, err
	}
	return s.providers.BeginAuthorization(r.Context(), rules.SignIn, request.RedirectURI)
}

// finishAuthorization returns a token of the ledger, so that the user no longer depends on the provider.
func (s *Server) finishAuthorization(ctx context.Context, authorization api.Authorization) (document api.Token, err error) {
	if !s.exchangeLimiter.Allow() {
		return document, &api.Error{Code: api.CodeOverloaded, Message: "too many people sign in at once", RetryAfterSeconds: 1}
	}
	// A code works once, so a server without a majority must leave it to another.
	rules, err := s.readCurrentRules(ctx)
	if err != nil {
		return document, err
	}
	user, err := s.providers.FinishAuthorization(ctx, rules.SignIn, authorization)
	if err != nil {
		return document, err
	}
	caller := convertUser(user)
	if err := resolveGroups(rules, &caller); err != nil {
		return document, err
	}
	err = s.ledger.CallWithTimeout(ctx, func(ctx context.Context) error {
		token, secret, err := s.ledger.CreateToken(ctx, "", caller.Name, caller.Role, signInLifetime, caller.TokenOrigin)
		document = describeToken(token)
		document.Token = secret
		return err
	})
	if err == nil {
		s.logger.Info("signed in", "id", document.ID, "name", document.Name, "token_role", document.Role, "issuer", document.Issuer)
	}
	return document, err
}
