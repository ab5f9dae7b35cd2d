package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
)

// GetConfig returns the current config of one service, or of all if service is empty.
func (c *Client) GetConfig(ctx context.Context, service string) (api.Config, error) {
	return Call[api.Config](ctx, c, http.MethodGet, "/v1/config?service="+url.QueryEscape(service), nil)
}

// ExportConfig returns the committed config as the content of a fleet.yaml.
func (c *Client) ExportConfig(ctx context.Context) (spec.FleetConfig, error) {
	return Call[spec.FleetConfig](ctx, c, http.MethodGet, "/v1/config/export", nil)
}

// AdoptConfig makes the drifted values of a service's hosts their desired config.
func (c *Client) AdoptConfig(ctx context.Context, service string) (api.Adoption, error) {
	return Call[api.Adoption](ctx, c, http.MethodPost, "/v1/config/adopt", api.AdoptionRequest{Service: service})
}

// ApproveRehearsal records the caller's approval of one start of a rehearsed change. Each request names the state of the admission,
// so one that reaches a server after the caller has given up covers no later risk.
func (c *Client) ApproveRehearsal(ctx context.Context, id, reason string) (result api.ApprovalResult, err error) {
	const maxAttemptCount = 3
	for range maxAttemptCount {
		var admission api.Admission
		if admission, err = c.GetAdmission(ctx, id); err != nil {
			break
		}
		path := "/v1/rehearsals/" + EscapeSegment(id) + "/approve?" + url.Values{api.ExpectedStateParameter: {admission.State}}.Encode()
		if result, err = Call[api.ApprovalResult](ctx, c, http.MethodPost, path, api.ApprovalRequest{Reason: reason}); !api.HasCode(err, api.CodeConflict) {
			break
		}
	}
	return result, err
}

// ListPendingApprovals returns the changes that wait for the caller's approval, or with includesAll for anyone's.
func (c *Client) ListPendingApprovals(ctx context.Context, includesAll bool) (api.PendingApprovalList, error) {
	return Call[api.PendingApprovalList](ctx, c, http.MethodGet, fmt.Sprintf("/v1/approvals?all=%t", includesAll), nil)
}

// GetHistory returns at most limit events of one rollout, or of all if rolloutID is empty, newest first.
func (c *Client) GetHistory(ctx context.Context, rolloutID string, limit int) (api.History, error) {
	return Call[api.History](ctx, c, http.MethodGet, fmt.Sprintf("/v1/history?rollout=%s&limit=%d", url.QueryEscape(rolloutID), limit), nil)
}
