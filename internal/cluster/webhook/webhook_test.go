package webhook

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/test/testsupport"
)

// droppingListener's connections discard their writes if they were accepted before generation last changed.
type droppingListener struct {
	net.Listener
	generation atomic.Int64
}

type droppingConnection struct {
	net.Conn
	dropsWrites func() bool
}

func (l *droppingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	generation := l.generation.Load()
	return droppingConnection{connection, func() bool { return l.generation.Load() != generation }}, err
}

func TestWebhookAbandonsASilentConnection(t *testing.T) {
	receiver := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		testsupport.AssertEqual(t, "HTTP version", r.ProtoMajor, 2)
	}))
	listener := &droppingListener{Listener: receiver.Listener}
	receiver.Listener, receiver.EnableHTTP2 = listener, true
	receiver.StartTLS()
	defer receiver.Close()
	defer func(original *http.Transport) { webhookTransport = original }(webhookTransport)
	webhookTransport = webhookTransport.Clone()
	webhookTransport.TLSClientConfig, webhookTransport.ForceAttemptHTTP2 = receiver.Client().Transport.(*http.Transport).TLSClientConfig, true
	sender := New(Config{Term: &replica.Term{Context: t.Context()}, Receiver: Receiver{URL: receiver.URL}})
	testsupport.RequireNoError(t, sender.postMessage(&api.WebhookMessage{}))
	listener.generation.Add(1)
	testsupport.WaitUntil(t, "a message is answered", func() bool { return sender.postMessage(&api.WebhookMessage{}) == nil })
}

func (c droppingConnection) Write(data []byte) (int, error) {
	if c.dropsWrites() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}
