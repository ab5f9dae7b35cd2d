package appserver

import (
	"context"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"
)

const (
	// deadlineHeader carries the Unix time in nanoseconds at which the caller times out.
	deadlineHeader = "X-Deadline"
	// maxRetryTokens limits the burst of retries that a quiet period saves up.
	maxRetryTokens = 10
)

// Client sends requests to one Unix socket.
type Client struct{ transport *http.Transport }

// NewClient returns a client of the server or load balancer at socketPath.
func NewClient(socketPath string) *Client {
	return &Client{transport: &http.Transport{
		MaxIdleConnsPerHost: 256, DisableCompression: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", socketPath)
		},
	}}
}

// GetTransport returns the transport, which connects to the client's socket whatever a request's host is.
func (c *Client) GetTransport() *http.Transport { return c.transport }

// SendRequest reports whether a GET of path succeeds within timeout, which is real time.
func (c *Client) SendRequest(path string, timeout time.Duration) bool {
	deadline := time.Now().Add(timeout)
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://localhost"+path, nil)
	if err != nil {
		return false
	}
	request.Header.Set(deadlineHeader, strconv.FormatInt(deadline.UnixNano(), 10))
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// calleeClient retries within a token bucket, to which each first attempt adds retry_budget tokens.
type calleeClient struct {
	*Client
	mutex       sync.Mutex
	retryTokens float64
}

// addRetryTokens reports false, and changes nothing, if the balance would be negative.
func (c *calleeClient) addRetryTokens(count float64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.retryTokens+count < 0 {
		return false
	}
	c.retryTokens = min(c.retryTokens+count, maxRetryTokens)
	return true
}

func (c *calleeClient) callWithRetries(current *settings) bool {
	c.addRetryTokens(current.RetryBudget)
	for retryCount := 0; ; retryCount++ {
		if c.SendRequest("/", current.Speed.ToReal(current.RequestTimeout)) {
			return true
		}
		if retryCount == current.MaxRetries || !c.addRetryTokens(-1) {
			return false
		}
	}
}
