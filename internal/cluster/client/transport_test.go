package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const concurrentRequestCount = 1000

// sendConcurrently sends concurrentRequestCount requests through one transport that trusts server.
func sendConcurrently(t *testing.T, server *httptest.Server, address string, isExpected func(error) bool) {
	config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	httpClient := &http.Client{Transport: NewTransport(config)}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var requests sync.WaitGroup
	for range concurrentRequestCount {
		requests.Go(func() {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address, nil)
			response, err := httpClient.Do(request)
			if err == nil {
				err = response.Body.Close()
			}
			if ctx.Err() != nil || !isExpected(err) {
				t.Errorf("request ended with error %v", err)
			}
		})
	}
	requests.Wait()
}

func TestLongPollsShareFewConnections(t *testing.T) {
	var requestCount, connectionCount atomic.Int64
	allArrived := make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if requestCount.Add(1) == concurrentRequestCount {
			close(allArrived)
		}
		select {
		case <-allArrived:
		case <-r.Context().Done():
		}
	}))
	server.EnableHTTP2, server.Config.HTTP2 = true, &http.HTTP2Config{MaxConcurrentStreams: concurrentRequestCount / (2 * maxConcurrentDials)}
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { connectionCount.Add(1); return ctx }
	server.StartTLS()
	defer server.Close()
	sendConcurrently(t, server, server.Listener.Addr().String(), func(err error) bool { return err == nil })
	if count := connectionCount.Load(); count > concurrentRequestCount/4 {
		t.Errorf("%d requests opened %d connections", concurrentRequestCount, count)
	}
}

func TestQueuedRequestsFailTogetherOnASilentServer(t *testing.T) {
	trusted, silent := httptest.NewTLSServer(nil), httptest.NewUnstartedServer(nil)
	defer trusted.Close()
	defer silent.Close()
	sendConcurrently(t, trusted, silent.Listener.Addr().String(), os.IsTimeout)
}

// throttledListener's connections receive 50 kB/s, and nothing while isPaused is set.
type throttledListener struct {
	net.Listener
	isPaused *atomic.Bool
}

type throttledConnection struct {
	net.Conn
	isPaused *atomic.Bool
}

func (l throttledListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return throttledConnection{connection, l.isPaused}, err
}

func (c throttledConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), 2000)])
	for time.Sleep(time.Duration(byteCount) * time.Second / 50_000); c.isPaused.Load(); {
		time.Sleep(time.Millisecond)
	}
	return byteCount, err
}

func TestSlowUploadSucceedsAndSilentServerFails(t *testing.T) {
	var isPaused atomic.Bool
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
	server.EnableHTTP2, server.Config.HTTP2 = true, &http.HTTP2Config{MaxReadFrameSize: MaxFrameBytes}
	server.Listener = throttledListener{server.Listener, &isPaused}
	server.StartTLS()
	defer server.Close()
	defer isPaused.Store(false)
	httpClient := &http.Client{Transport: NewTransport(server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()), Timeout: time.Minute}
	upload := func() error {
		response, err := httpClient.Post(server.URL, "", bytes.NewReader(make([]byte, 150_000)))
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	if err := upload(); err != nil {
		t.Fatal(err)
	}
	isPaused.Store(true)
	if err := upload(); !errors.Is(err, errPeerSilent) {
		t.Errorf("upload to a paused server ended with error %v", err)
	}
}
