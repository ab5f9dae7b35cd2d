package client

import (
	"context"
	"net/http"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
)

// GetStatus returns the state of the cluster. If servers answer but none
// reaches a leader, the error is nil and the document's Error field is set.
func (c *Client) GetStatus(ctx context.Context) (api.Status, error) {
	const path = "/v1/status"
	status, err := Call[api.Status](ctx, c, http.MethodGet, path, nil)
	if err != nil || status.Leader != "" {
		return status, err
	}
	// The server that answered may be cut off from a healthy majority.
	for _, address := range c.servers {
		if other, err := CallServer[api.Status](ctx, c, address, http.MethodGet, path, nil); err == nil && other.Leader != "" {
			return other, nil
		}
	}
	return status, nil
}

// GetPolicy returns the current policy. Its Scenarios are the required ones,
// also when those are the built-in set.
func (c *Client) GetPolicy(ctx context.Context) (spec.Policy, error) {
	return Call[spec.Policy](ctx, c, http.MethodGet, "/v1/policy", nil)
}

// ApplyPolicy replaces the policy, and returns it as GetPolicy does.
func (c *Client) ApplyPolicy(ctx context.Context, policy spec.Policy) (spec.Policy, error) {
	return Call[spec.Policy](ctx, c, http.MethodPut, "/v1/policy", policy)
}

// CreateToken returns a new token with its secret.
func (c *Client) CreateToken(ctx context.Context, name string, role api.Role) (api.Token, error) {
	return Call[api.Token](ctx, c, http.MethodPost, "/v1/tokens", api.TokenRequest{Name: name, Role: role})
}

// ListTokens returns the valid tokens.
func (c *Client) ListTokens(ctx context.Context) (api.TokenList, error) {
	return Call[api.TokenList](ctx, c, http.MethodGet, "/v1/tokens", nil)
}

// RevokeTokens revokes the token with the given ID, or every token with the
// given name, and returns them.
func (c *Client) RevokeTokens(ctx context.Context, idOrName string) (api.TokenList, error) {
	return Call[api.TokenList](ctx, c, http.MethodDelete, "/v1/tokens/"+EscapeSegment(idOrName), nil)
}
