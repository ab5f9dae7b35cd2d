package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/kobaltline/twin/api"
)

const (
	rolloutPollInterval = 100 * time.Millisecond
	// haltDeliveryTimeout bounds the wait for the other servers once a halt is committed. It covers
	// the handshakes with a distant server, which may be the only one that the relays reach.
	haltDeliveryTimeout = 3 * time.Second
)

func formatRolloutPath(id string) string { return "/v1/rollouts/" + EscapeSegment(id) }

// StartRollout asks the gate and starts a rollout. It blocks while the server
// rehearses the change on the committed config.
func (c *Client) StartRollout(ctx context.Context, request api.RolloutRequest) (api.Rollout, error) {
	return Call[api.Rollout](ctx, c, http.MethodPost, "/v1/rollouts", request)
}

// GetRollout returns a rollout, with the host list of each stage if includeHosts is true.
func (c *Client) GetRollout(ctx context.Context, id string, includeHosts bool) (api.Rollout, error) {
	return Call[api.Rollout](ctx, c, http.MethodGet, fmt.Sprintf("%s?hosts=%t", formatRolloutPath(id), includeHosts), nil)
}

// WaitForRollout polls a rollout until isDone accepts its document.
func (c *Client) WaitForRollout(ctx context.Context, id string, isDone func(api.Rollout) bool) (api.Rollout, error) {
	for {
		current, err := c.GetRollout(ctx, id, false)
		if err != nil || isDone(current) {
			return current, err
		}
		select {
		case <-ctx.Done():
			return current, ctx.Err()
		case <-time.After(rolloutPollInterval):
		}
	}
}

// ListRollouts returns the newest rollouts.
func (c *Client) ListRollouts(ctx context.Context) (api.RolloutList, error) {
	return Call[api.RolloutList](ctx, c, http.MethodGet, "/v1/rollouts", nil)
}

// AbortRollout ends a rollout and leaves every host as it is.
func (c *Client) AbortRollout(ctx context.Context, id string) (api.Rollout, error) {
	return Call[api.Rollout](ctx, c, http.MethodPost, formatRolloutPath(id)+"/abort", nil)
}

// ResumeRollout clears the rollout's own current halts. Fleet-wide halts stay.
func (c *Client) ResumeRollout(ctx context.Context, id string) (api.Rollout, error) {
	return c.postCurrentHalts(ctx, id, "/resume")
}

// RevertRollout rolls a rollout back, and clears its current halts for the reverse direction.
func (c *Client) RevertRollout(ctx context.Context, id string) (api.Rollout, error) {
	return c.postCurrentHalts(ctx, id, "/revert")
}

func (c *Client) postCurrentHalts(ctx context.Context, id, action string) (api.Rollout, error) {
	current, err := Call[api.Rollout](ctx, c, http.MethodGet, formatRolloutPath(id)+"?edits=false", nil)
	if err != nil {
		return current, err
	}
	var request api.ResumeRequest
	for _, halt := range current.Halts {
		request.Halts = append(request.Halts, halt.ID)
	}
	return Call[api.Rollout](ctx, c, http.MethodPost, formatRolloutPath(id)+action, request)
}

// ResumeAll clears the current fleet-wide halts and returns the remaining halts.
func (c *Client) ResumeAll(ctx context.Context) (api.HaltList, error) {
	current, err := c.ListHalts(ctx)
	if err != nil {
		return current, err
	}
	var request api.ResumeRequest
	for _, halt := range current.Halts {
		request.Halts = append(request.Halts, halt.ID)
	}
	return Call[api.HaltList](ctx, c, http.MethodPost, "/v1/rollouts/resume", request)
}

// ListHalts returns the halts that are not cleared, from a server that reaches a majority.
func (c *Client) ListHalts(ctx context.Context) (api.HaltList, error) {
	return callWithFailover(ctx, c, func(address string) (api.HaltList, error) {
		list, err := CallServer[api.HaltList](ctx, c, address, http.MethodGet, "/v1/halts", nil)
		if list.IsStale {
			err = api.Errorf(api.CodeUnavailable, "server %s reaches no majority, so it may not know all halts", address)
		}
		return list, err
	})
}

// GetHalt returns a halt with the hosts that have and have not confirmed it.
func (c *Client) GetHalt(ctx context.Context, id string) (api.HaltProgress, error) {
	return Call[api.HaltProgress](ctx, c, http.MethodGet, "/v1/halts/"+EscapeSegment(id), nil)
}

// SendHalt sends a halt to all servers at once and returns when one of them has committed it.
// An empty request.ID is replaced with a random one. After an error with api.CodeUnavailable,
// every server that received the halt has still broadcast it, and keeps proposing it.
func (c *Client) SendHalt(ctx context.Context, request api.HaltRequest) (api.Halt, error) {
	if request.ID == "" {
		request.ID = rand.Text()
	}
	ctx, cancel := context.WithTimeout(ctx, c.FailoverTimeout)
	defer cancel()
	type result struct {
		halt api.Halt
		err  error
	}
	// Each server gets the halt on two connections. With 5% packet loss, the handshakes of three
	// would all be delayed in over 1% of halts.
	second := *c
	second.httpClient = &http.Client{Transport: NewTransport(c.tlsConfig.Clone())}
	defer second.Close()
	senders := []*Client{c, &second}
	results := make(chan result, len(senders)*len(c.servers))
	// A server that is cut off from the others may still reach relays, so its first attempt may finish.
	var firstAttempts sync.WaitGroup
	firstAttempts.Add(len(c.servers))
	defer func() {
		defer time.AfterFunc(haltDeliveryTimeout, cancel).Stop()
		firstAttempts.Wait()
	}()
	for _, address := range c.servers {
		onAttempt := sync.OnceFunc(firstAttempts.Done)
		for _, sender := range senders {
			go func() {
				halt, err := sender.sendHaltToServer(ctx, address, request, onAttempt)
				results <- result{halt, err}
			}()
		}
	}
	var reported, refusal error
	for range cap(results) {
		switch answer := <-results; {
		case answer.err == nil:
			return answer.halt, nil
		case api.HasCode(answer.err, api.CodeUnavailable):
			if reported == nil || isServerError(answer.err) {
				reported = answer.err
			}
		case refusal == nil:
			// Another server may yet commit the halt, as one with a newer key of the identity provider.
			refusal = answer.err
			time.AfterFunc(haltDeliveryTimeout, cancel)
		}
	}
	if refusal != nil {
		return api.Halt{}, refusal
	}
	message := fmt.Sprintf("halt %s is not committed: %v", request.ID, reported)
	return api.Halt{HaltRequest: request}, &api.Error{Code: api.CodeUnavailable, Message: message, RetryAfterSeconds: 1}
}

// sendHaltToServer retries until the server gives an answer other than api.CodeUnavailable, or ctx ends.
func (c *Client) sendHaltToServer(ctx context.Context, address string, request api.HaltRequest, onAttempt func()) (api.Halt, error) {
	var reported error
	for {
		halt, err := CallServer[api.Halt](ctx, c, address, http.MethodPost, "/v1/halts", request)
		// The server may refuse the sign-in, or be cut off since before it.
		if isServerError(err) && c.fallbackToken != "" {
			fallbackHalt, fallbackError := CallServer[api.Halt](ctx, c.WithToken(c.fallbackToken), address, http.MethodPost, "/v1/halts", request)
			if fallbackError == nil || api.HasCode(fallbackError, api.CodeUnavailable) {
				halt, err = fallbackHalt, fallbackError
			}
		}
		// A server of an earlier release refuses the field that it does not know.
		if api.HasCode(err, api.CodeInvalidInput) && request.Reason != "" {
			request.Reason = ""
			continue
		}
		onAttempt()
		if !api.HasCode(err, api.CodeUnavailable) {
			return halt, err
		}
		if reported == nil || isServerError(err) {
			reported = err
		}
		select {
		case <-ctx.Done():
			return halt, reported
		case <-time.After(retryDelay):
		}
	}
}

// ReleaseConfig ends twin's management of a key.
func (c *Client) ReleaseConfig(ctx context.Context, release api.Release) (api.Release, error) {
	return Call[api.Release](ctx, c, http.MethodPost, "/v1/config/release", release)
}
