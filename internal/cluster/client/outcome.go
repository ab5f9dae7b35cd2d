package client

import (
	"context"
	"fmt"
	"net/http"

	"github.com/kobaltline/twin/api"
)

// ListOutcomes returns twin's precision, and the outcomes of the newest limit completed rollouts.
func (c *Client) ListOutcomes(ctx context.Context, limit int) (api.OutcomeList, error) {
	return Call[api.OutcomeList](ctx, c, http.MethodGet, fmt.Sprint("/v1/outcomes?limit=", limit), nil)
}

// GetOutcome returns the outcome of one completed rollout.
func (c *Client) GetOutcome(ctx context.Context, rolloutID string) (api.Outcome, error) {
	return Call[api.Outcome](ctx, c, http.MethodGet, "/v1/outcomes/"+EscapeSegment(rolloutID), nil)
}
