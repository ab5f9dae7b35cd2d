// Package client is the Go client of the HTTP API. It fails over between
// servers, and repeats a request under one request ID so that it acts once.
package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

const (
	// DefaultFailoverTimeout covers several leader elections.
	DefaultFailoverTimeout = 10 * time.Second

	retryDelay       = 50 * time.Millisecond
	maxResponseBytes = 2 * snapshot.MaxChunkBytes
)

// Client calls a cluster's servers. It is safe for concurrent use. An error
// that a server reports has type *api.Error.
type Client struct {
	// FailoverTimeout bounds the retries of a request after its first failure.
	FailoverTimeout time.Duration

	servers []string
	token   string
	// fallbackToken is the configuration file's, if token is that of a saved sign-in. Only a halt uses it.
	fallbackToken string
	isSignIn      bool
	tlsConfig     *tls.Config
	httpClient    *http.Client
	// preferredIndex is the server to try first: the leader, if it is known.
	preferredIndex *atomic.Int64
}

// New returns a client for config. It does not connect yet.
func New(config Config) (*Client, error) {
	if len(config.Servers) == 0 {
		return nil, spec.Errorf("", 0, "the client configuration lists no servers")
	}
	tlsConfig, err := pki.NewTokenClientTLS([]byte(config.CACertificate))
	if err != nil {
		return nil, spec.Errorf("", 0, "ca_certificate in the client configuration: %v", err)
	}
	token := strings.TrimSpace(config.Token)
	if strings.ContainsFunc(token, unicode.IsControl) {
		return nil, api.Errorf(api.CodeUnauthenticated, "the token contains a control character")
	}
	return &Client{
		FailoverTimeout: DefaultFailoverTimeout,
		servers:         slices.Clone(config.Servers),
		token:           token,
		tlsConfig:       tlsConfig,
		httpClient:      &http.Client{Transport: NewTransport(tlsConfig.Clone())},
		preferredIndex:  new(atomic.Int64),
	}, nil
}

// WithToken returns a client with another token that shares c's connections.
func (c *Client) WithToken(token string) *Client {
	derived := *c
	derived.token, derived.fallbackToken, derived.isSignIn = token, "", false
	return &derived
}

// ListServers returns the configured server addresses.
func (c *Client) ListServers() []string { return slices.Clone(c.servers) }

// Close closes the idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// Call sends body, unless it is nil, as JSON to the first server that answers,
// and decodes the response.
func Call[Response any](ctx context.Context, c *Client, method, path string, body any) (Response, error) {
	return exchangeJSON[Response](method, path, body, func(r request) ([]byte, error) { return c.sendWithFailover(ctx, r) })
}

// CallServer is Call with one attempt on the server at address.
func CallServer[Response any](ctx context.Context, c *Client, address, method, path string, body any) (Response, error) {
	return exchangeJSON[Response](method, path, body, func(r request) ([]byte, error) { return c.send(ctx, address, r) })
}

type request struct {
	method, path, id, contentType string
	body                          []byte
	// consume, if set, reads a successful response instead of buffering it.
	consume func(io.Reader) error
}

func exchangeJSON[Response any](method, path string, body any, send func(request) ([]byte, error)) (response Response, err error) {
	encoded := request{method: method, path: path, id: rand.Text(), contentType: "application/json"}
	if body != nil {
		if encoded.body, err = json.Marshal(body); err != nil {
			return response, spec.Errorf("", 0, "cannot encode the request for %s: %v", path, err)
		}
	}
	data, err := send(encoded)
	if err != nil {
		return response, err
	}
	if err := json.Unmarshal(data, &response); err != nil {
		return response, api.Errorf(api.CodeInternal, "cannot decode the response of %s: %v", path, err)
	}
	return response, nil
}

func (c *Client) sendWithFailover(ctx context.Context, r request) ([]byte, error) {
	return callWithFailover(ctx, c, func(address string) ([]byte, error) { return c.send(ctx, address, r) })
}

// callWithFailover repeats call on one server after another while it fails with api.CodeUnavailable.
func callWithFailover[Response any](ctx context.Context, c *Client, call func(address string) (Response, error)) (none Response, _ error) {
	var deadline time.Time
	var reported error
	for index := int(c.preferredIndex.Load()); ; index = (index + 1) % len(c.servers) {
		attemptStart := time.Now()
		response, err := call(c.servers[index])
		if !api.HasCode(err, api.CodeUnavailable) {
			return response, err
		}
		c.preferredIndex.CompareAndSwap(int64(index), int64((index+1)%len(c.servers)))
		// A server's explanation is more useful than another server's connection error.
		if reported == nil || isServerError(err) {
			reported = err
		}
		// A server that has worked on the request for that long, as on the rehearsals of a start, had ended the earlier outage.
		if deadline.IsZero() || time.Since(attemptStart) > max(c.FailoverTimeout, DefaultFailoverTimeout) {
			deadline = time.Now().Add(c.FailoverTimeout)
		}
		if ctx.Err() == nil && !time.Now().Before(deadline) {
			message := fmt.Sprintf("no answer from %s within %v: %v", strings.Join(c.servers, ", "), c.FailoverTimeout, reported)
			return none, &api.Error{Code: api.CodeUnavailable, Message: message, RetryAfterSeconds: 1}
		}
		select {
		case <-ctx.Done():
			return none, ctx.Err()
		case <-time.After(retryDelay):
		}
	}
}

func isServerError(err error) bool {
	_, found := errors.AsType[*api.Error](err)
	return found
}

func (c *Client) send(ctx context.Context, address string, r request) ([]byte, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, "https://"+address+r.path, bytes.NewReader(r.body))
	if err != nil {
		return nil, spec.Errorf("", 0, "invalid request for server %q: %v", address, err)
	}
	httpRequest.Header.Set("Authorization", "Bearer "+c.token)
	if r.method != http.MethodGet {
		httpRequest.Header.Set(api.RequestIDHeader, r.id)
		httpRequest.Header.Set("Content-Type", r.contentType)
	}
	response, err := c.httpClient.Do(httpRequest)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if r.consume != nil && response.StatusCode == http.StatusOK {
		return nil, r.consume(response.Body)
	}
	data, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err != nil {
		return nil, fmt.Errorf("read the response of %s: %w", address, err)
	}
	if index := slices.Index(c.servers, response.Header.Get(api.LeaderHeader)); index >= 0 {
		c.preferredIndex.Store(int64(index))
	}
	if response.StatusCode < http.StatusBadRequest {
		return data, nil
	}
	var document api.ErrorDocument
	if json.Unmarshal(data, &document) != nil || document.Error == nil {
		return nil, fmt.Errorf("%s answered with HTTP status %s", address, response.Status)
	}
	if c.isSignIn && document.Error.Code == api.CodeUnauthenticated {
		document.Error.Message += ". The command used the saved sign-in, which `twin login` replaces and `twin logout` removes"
	}
	return nil, document.Error
}
