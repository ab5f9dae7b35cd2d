package client

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/base/durable"
)

// BeginAuthorization starts a sign-in at the cluster's identity provider.
func (c *Client) BeginAuthorization(ctx context.Context, redirectURI string) (api.Authorization, error) {
	return Call[api.Authorization](ctx, c, http.MethodPost, "/v1/sign-in/authorizations", api.Authorization{RedirectURI: redirectURI})
}

// FinishAuthorization exchanges an authorization with the provider's code for a token.
func (c *Client) FinishAuthorization(ctx context.Context, authorization api.Authorization) (api.Token, error) {
	return Call[api.Token](ctx, c, http.MethodPost, "/v1/sign-in", api.SignInRequest{Authorization: &authorization})
}

// SignOut revokes the client's token if it is that of a sign-in.
func (c *Client) SignOut(ctx context.Context) error {
	_, err := Call[struct{}](ctx, c, http.MethodPost, "/v1/sign-out", struct{}{})
	return err
}

// getSignInPath names a file for each authority, in the user's own directory, because a team can share its client.yaml.
func (c Config) getSignInPath() (string, error) {
	directory, err := os.UserConfigDir()
	return filepath.Join(directory, "twin", fmt.Sprintf("sign-in-%.8x.json", sha256.Sum256([]byte(c.CACertificate)))), err
}

// SaveSignIn keeps the token of a sign-in for later commands, readable only by the user.
func (c Config) SaveSignIn(token api.Token) error {
	path, pathError := c.getSignInPath()
	encoded, encodeError := json.Marshal(token)
	if err := errors.Join(pathError, encodeError); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, encoded, 0o600)
}

// LoadSignIn returns the token of SaveSignIn, or false if there is none.
func (c Config) LoadSignIn() (token api.Token, found bool) {
	path, err := c.getSignInPath()
	if err != nil {
		return token, false
	}
	content, err := os.ReadFile(path)
	found = err == nil && json.Unmarshal(content, &token) == nil
	return token, found
}

// DeleteSignIn removes the token of SaveSignIn.
func (c Config) DeleteSignIn() error {
	path, err := c.getSignInPath()
	if err != nil {
		return err
	}
	return os.Remove(path)
}

// selectToken prefers TokenVariable, and then a sign-in. An expired one gives way to the file's token.
func (c Config) selectToken() (token string, isSignIn bool) {
	if token := os.Getenv(TokenVariable); token != "" {
		return token, false
	}
	if signIn, found := c.LoadSignIn(); found && (c.Token == "" || time.Now().Before(signIn.ExpiresAt)) {
		return signIn.Token, true
	}
	return c.Token, false
}
