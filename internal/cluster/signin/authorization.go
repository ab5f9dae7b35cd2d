package signin

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
)

// defaultScopes are requested if the provider supports them and the policy names none.
var defaultScopes = []string{"email", "profile", "groups"}

func (p *Providers) newClientConfig(ctx context.Context, signIn *spec.SignIn, redirectURI string) (*oauth2.Config, error) {
	if signIn == nil {
		return nil, api.Errorf(api.CodeInvalidInput, "the cluster's policy has no sign_in; use a token")
	}
	provider := signIn.Providers[0]
	published, err := p.getMetadata(ctx, provider.Issuer)
	if err != nil {
		return nil, err
	}
	scopes := slices.DeleteFunc(slices.Clone(provider.Scopes), func(scope string) bool { return scope == oidc.ScopeOpenID })
	if len(provider.Scopes) == 0 {
		scopes = slices.DeleteFunc(slices.Clone(defaultScopes), func(scope string) bool { return len(published.Scopes) > 0 && !slices.Contains(published.Scopes, scope) })
	}
	return &oauth2.Config{
		ClientID: provider.ClientID, ClientSecret: p.clientSecret, RedirectURL: redirectURI, Scopes: append([]string{oidc.ScopeOpenID}, scopes...),
		Endpoint: oauth2.Endpoint{AuthURL: published.AuthorizationURL, TokenURL: published.TokenURL},
	}, nil
}

// computeNonce binds the identity token to the verifier, also at a provider that ignores PKCE.
func computeNonce(verifier string) string {
	return oauth2.S256ChallengeFromVerifier("nonce " + verifier)
}

// BeginAuthorization starts an authorization code flow with PKCE. The client keeps its state, so any server can finish it.
func (p *Providers) BeginAuthorization(ctx context.Context, signIn *spec.SignIn, redirectURI string) (api.Authorization, error) {
	config, err := p.newClientConfig(ctx, signIn, redirectURI)
	if err != nil {
		return api.Authorization{}, err
	}
	authorization := api.Authorization{RedirectURI: redirectURI, State: rand.Text(), Verifier: oauth2.GenerateVerifier()}
	authorization.URL = config.AuthCodeURL(authorization.State, oauth2.S256ChallengeOption(authorization.Verifier), oidc.Nonce(computeNonce(authorization.Verifier)))
	return authorization, nil
}

// FinishAuthorization exchanges the provider's code for the user who has signed in.
func (p *Providers) FinishAuthorization(ctx context.Context, signIn *spec.SignIn, authorization api.Authorization) (User, error) {
	config, err := p.newClientConfig(ctx, signIn, authorization.RedirectURI)
	if err != nil {
		return User{}, err
	}
	response, err := config.Exchange(oidc.ClientContext(ctx, p.client), authorization.Code, oauth2.VerifierOption(authorization.Verifier))
	if refusal, isRefusal := errors.AsType[*oauth2.RetrieveError](err); isRefusal && refusal.Response.StatusCode < http.StatusInternalServerError {
		return User{}, api.Errorf(api.CodeUnauthenticated, "the identity provider refused the sign-in with %s: %.200s %.200s",
			refusal.Response.Status, refusal.ErrorCode, refusal.ErrorDescription)
	}
	if err != nil {
		return User{}, newOutageError(signIn.Providers[0].Issuer, err)
	}
	encoded, _ := response.Extra("id_token").(string)
	verified, err := p.verifyIdentity(ctx, &spec.SignIn{Providers: signIn.Providers[:1]}, encoded)
	if err != nil {
		return User{}, err
	}
	if verified.Nonce != computeNonce(authorization.Verifier) {
		return User{}, newRejection("it is from another sign-in")
	}
	if verified.claims[verified.provider.NameClaim] == nil || verified.claims[verified.provider.GroupsClaim] == nil {
		if err := p.addUserInfo(ctx, verified, response); err != nil {
			return User{}, err
		}
	}
	return verified.readUser()
}

// addUserInfo adds the claims that verified lacks. In the code flow, OpenID Connect Core 5.4 has the UserInfo endpoint return those of the scopes.
func (p *Providers) addUserInfo(ctx context.Context, verified *identity, accessToken *oauth2.Token) error {
	issuer := verified.provider.Issuer
	published, err := p.getMetadata(ctx, issuer)
	if err != nil || published.UserInfoURL == "" {
		return err
	}
	ctx = oidc.ClientContext(ctx, p.client)
	endpoints := oidc.ProviderConfig{IssuerURL: issuer, UserInfoURL: published.UserInfoURL, JWKSURL: published.KeySetURL}
	var claims map[string]json.RawMessage
	userInfo, err := endpoints.NewProvider(ctx).UserInfo(ctx, oauth2.StaticTokenSource(accessToken))
	if err == nil {
		err = userInfo.Claims(&claims)
	}
	if err != nil {
		return newOutageError(issuer, err)
	}
	if userInfo.Subject != verified.Subject {
		return newRejection("the provider's UserInfo has the subject %.200q, and the token %.200q", userInfo.Subject, verified.Subject)
	}
	maps.Copy(claims, verified.claims)
	verified.claims = claims
	return nil
}
