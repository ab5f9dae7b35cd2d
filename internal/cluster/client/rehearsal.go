package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/kobaltline/twin/api"
)

const (
	longPollDuration = 20 * time.Second
	// maxWaitFailures is the number of consecutive failover timeouts that
	// WaitForRehearsal tolerates: the rehearsal itself outlives an outage.
	maxWaitFailures = 3
)

func formatRehearsalPath(id string) string { return "/v1/rehearsals/" + EscapeSegment(id) }

// SubmitRehearsal returns once the ledger holds the rehearsal.
func (c *Client) SubmitRehearsal(ctx context.Context, request api.RehearsalRequest) (api.Rehearsal, error) {
	return Call[api.Rehearsal](ctx, c, http.MethodPost, "/v1/rehearsals", request)
}

// GetRehearsal returns the current state of a rehearsal.
func (c *Client) GetRehearsal(ctx context.Context, id string) (api.Rehearsal, error) {
	if err := checkRehearsalID(id); err != nil {
		return api.Rehearsal{}, err
	}
	return Call[api.Rehearsal](ctx, c, http.MethodGet, formatRehearsalPath(id), nil)
}

// GetAdmission returns what the gate would answer to a start of the rehearsal's rollout now.
func (c *Client) GetAdmission(ctx context.Context, id string) (api.Admission, error) {
	return Call[api.Admission](ctx, c, http.MethodGet, formatRehearsalPath(id)+"/admission", nil)
}

// GetRehearsalInput returns the snapshot ID, the change and the scenarios of a rehearsal.
func (c *Client) GetRehearsalInput(ctx context.Context, id string) (api.RehearsalInput, error) {
	return Call[api.RehearsalInput](ctx, c, http.MethodGet, formatRehearsalPath(id)+"/input", nil)
}

// WaitForRehearsal returns once the rehearsal's status is final. onProgress, if
// not nil, receives the document whenever verdicts were saved, and the final
// one. With an error, the result is the last document that was received.
func (c *Client) WaitForRehearsal(ctx context.Context, id string, onProgress func(api.Rehearsal)) (api.Rehearsal, error) {
	if err := checkRehearsalID(id); err != nil {
		return api.Rehearsal{}, err
	}
	var latest api.Rehearsal
	for failureCount := 0; ; {
		path := formatRehearsalPath(id)
		// A long poll outlasts FailoverTimeout, so two separate leader changes can fail it. Only
		// a request without a wait distinguishes those from an outage.
		if failureCount == 0 {
			path += fmt.Sprintf("?wait=%v", longPollDuration)
			if onProgress != nil {
				path += "&verdict_count=" + strconv.Itoa(len(latest.Verdicts))
			}
		}
		current, err := Call[api.Rehearsal](ctx, c, http.MethodGet, path, nil)
		if err != nil {
			failureCount++
			if ctx.Err() != nil || failureCount == maxWaitFailures || !api.HasCode(err, api.CodeUnavailable) {
				return latest, err
			}
			continue
		}
		latest, failureCount = current, 0
		if onProgress != nil {
			onProgress(latest)
		}
		if latest.Status.IsFinal() {
			return latest, nil
		}
	}
}

// ListRehearsals returns the newest rehearsals of submitter, or of everyone if
// it is empty. A limit of zero selects the server's default.
func (c *Client) ListRehearsals(ctx context.Context, submitter string, limit int) (api.RehearsalList, error) {
	query := url.Values{"submitter": {submitter}, "limit": {strconv.Itoa(limit)}}
	return Call[api.RehearsalList](ctx, c, http.MethodGet, "/v1/rehearsals?"+query.Encode(), nil)
}

// CancelRehearsal ends a rehearsal as incomplete. One that has ended is returned unchanged.
func (c *Client) CancelRehearsal(ctx context.Context, id string) (api.Rehearsal, error) {
	return Call[api.Rehearsal](ctx, c, http.MethodPost, formatRehearsalPath(id)+"/cancel", nil)
}

// CancelRehearsals cancels every unfinished rehearsal of submitter and returns them.
func (c *Client) CancelRehearsals(ctx context.Context, submitter string) (api.RehearsalList, error) {
	return Call[api.RehearsalList](ctx, c, http.MethodPost, "/v1/rehearsals/cancel", api.CancelRequest{Submitter: submitter})
}
