package link_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

const shortTimeout = 200 * time.Millisecond

var defaultConfig = link.Config{Protocol: "test/1", Timeout: time.Minute, HandshakeTimeout: time.Minute, MaxFrameBytes: 1 << 20}

func withTimeout(timeout time.Duration) link.Config {
	config := defaultConfig
	config.Timeout = timeout
	return config
}

func connectPair(t *testing.T, dialerConfig, listenerConfig link.Config) (dialed, accepted *link.Conn) {
	identity := transporttest.LoadIdentity(t, transporttest.IssueCredentials(t)[pki.RoleWorker])
	listener, tlsConfig := transporttest.Listen(t), identity.ServerTLS(pki.RoleWorker)
	tlsConfig.NextProtos = []string{listenerConfig.Protocol}
	var accepting sync.WaitGroup
	accepting.Go(func() {
		socket := testsupport.RequireValue(listener.Accept())
		accepted = testsupport.RequireValue(link.Accept(t.Context(), socket, tlsConfig, listenerConfig))
	})
	dialed = testsupport.RequireValue(link.Dial(t.Context(), listener.Addr().String(), identity.ClientTLS(pki.RoleWorker), dialerConfig))
	accepting.Wait()
	t.Cleanup(dialed.Close)
	t.Cleanup(accepted.Close)
	return dialed, accepted
}

// serveHTTP returns a function that dials handler.
func serveHTTP(t *testing.T, handler http.HandlerFunc) func(context.Context) (*link.Conn, error) {
	credentials, listener := transporttest.IssueCredentials(t), transporttest.Listen(t)
	server := &http.Server{Handler: handler, TLSConfig: transporttest.LoadIdentity(t, credentials[pki.RoleServer]).ServerTLS(pki.RoleWorker)}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	t.Cleanup(func() { _ = server.Close() })
	tlsConfig := transporttest.LoadIdentity(t, credentials[pki.RoleWorker]).ClientTLS(pki.RoleServer)
	return func(ctx context.Context) (*link.Conn, error) {
		return link.DialHTTP(ctx, listener.Addr().String(), "/link", tlsConfig, defaultConfig)
	}
}

func TestFramesArriveInOrderUntilOneIsTooLarge(t *testing.T) {
	sender, receiver := connectPair(t, defaultConfig, defaultConfig)
	large := bytes.Repeat([]byte("abc"), 100_003)
	sender.Queue([]byte("de"), []byte("ferred"))
	sender.FlushInline()
	sender.Send()
	sender.Send(large)
	sender.SendMessage(wrapperspb.String("message"))
	sender.Send(make([]byte, defaultConfig.MaxFrameBytes+1))
	for index, expected := range [][]byte{[]byte("deferred"), nil, large} {
		if !bytes.Equal(testsupport.RequireValue(receiver.Receive()), expected) {
			t.Errorf("frame %d differs from the one sent", index)
		}
	}
	var message wrapperspb.StringValue
	if err := receiver.ReceiveMessage(&message); err != nil || message.GetValue() != "message" {
		t.Errorf("received %q with error %v", message.GetValue(), err)
	}
	if _, err := receiver.Receive(); err == nil || !strings.Contains(err.Error(), "expected at most") {
		t.Errorf("a frame above the limit gives error %v", err)
	}
}

func TestFlushAndCloseDeliversQueuedFrames(t *testing.T) {
	sender, receiver := connectPair(t, defaultConfig, defaultConfig)
	sender.Queue([]byte("last"))
	sender.FlushAndClose()
	testsupport.AssertEqual(t, "frame", string(testsupport.RequireValue(receiver.Receive())), "last")
	if _, err := receiver.Receive(); err == nil {
		t.Error("Receive succeeded after the peer closed the link")
	}
}

func TestSilentPeerFailsReceive(t *testing.T) {
	_, receiver := connectPair(t, defaultConfig, withTimeout(shortTimeout))
	_, err := receiver.Receive()
	testsupport.RequireError(t, err, os.ErrDeadlineExceeded)
}

func TestHeartbeatsArriveAsEmptyFrames(t *testing.T) {
	config := withTimeout(shortTimeout)
	config.SendsHeartbeats = true
	receiver, _ := connectPair(t, defaultConfig, config)
	for range 6 {
		testsupport.AssertEqual(t, "frame size", len(testsupport.RequireValue(receiver.Receive())), 0)
	}
}

func TestPeerThatDoesNotReadFailsTheSender(t *testing.T) {
	_, sender := connectPair(t, defaultConfig, withTimeout(shortTimeout/4))
	for frame := make([]byte, 1<<20); sender.Context().Err() == nil; {
		sender.Queue(frame)
		sender.FlushInline()
	}
	testsupport.RequireError(t, context.Cause(sender.Context()), os.ErrDeadlineExceeded)
}

func TestDialHTTPReportsARefusalAndASilentServer(t *testing.T) {
	dial := serveHTTP(t, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "wrong role", http.StatusForbidden) })
	if _, err := dial(t.Context()); err == nil || !strings.Contains(err.Error(), "wrong role") {
		t.Errorf("a refused DialHTTP gives error %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), shortTimeout)
	defer cancel()
	_, err := serveHTTP(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })(ctx)
	testsupport.RequireError(t, err, context.DeadlineExceeded)
}

func TestCallerMatchesResponsesAndReconnects(t *testing.T) {
	caller := link.NewCaller(t.Context(), serveHTTP(t, func(w http.ResponseWriter, r *http.Request) {
		conn := testsupport.RequireValue(link.AcceptHTTP(w, r, defaultConfig))
		link.ServeCalls(t.Context(), conn, func(_ context.Context, request []byte) ([]byte, error) {
			switch string(request) {
			case "fail":
				return nil, errors.New("handler failed")
			case "close":
				conn.Close()
			}
			return append(request, '!'), nil
		})
	}))
	if _, err := caller.Call(t.Context(), []byte("close")); err == nil || errors.As(err, new(*link.RemoteError)) {
		t.Errorf("a call on a link that ends gives error %v", err)
	}
	_, err := caller.Call(t.Context(), []byte("fail"))
	if remote, isRemote := errors.AsType[*link.RemoteError](err); !isRemote || remote.Message != "handler failed" {
		t.Errorf("a failed handler gives error %v", err)
	}
	var calls sync.WaitGroup
	for index := range 500 {
		calls.Go(func() {
			response := testsupport.RequireValue(caller.Call(t.Context(), fmt.Append(nil, index)))
			testsupport.AssertEqual(t, "response", string(response), fmt.Sprint(index, "!"))
		})
	}
	calls.Wait()
}

func TestCanceledCallCancelsItsHandler(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	handlerEnded := make(chan error)
	caller := link.NewCaller(t.Context(), serveHTTP(t, func(w http.ResponseWriter, r *http.Request) {
		conn := testsupport.RequireValue(link.AcceptHTTP(w, r, defaultConfig))
		link.ServeCalls(t.Context(), conn, func(handlerContext context.Context, _ []byte) ([]byte, error) {
			cancel()
			<-handlerContext.Done()
			handlerEnded <- conn.Context().Err()
			return nil, handlerContext.Err()
		})
	}))
	_, err := caller.Call(ctx, nil)
	testsupport.RequireError(t, err, context.Canceled)
	testsupport.RequireNoError(t, <-handlerEnded)
}
