package workerlink

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

func dialHandler(ctx context.Context, t *testing.T, handler http.HandlerFunc) (*WorkerStream, error) {
	credentials, listener := transporttest.IssueCredentials(t), transporttest.Listen(t)
	server := &http.Server{Handler: handler, TLSConfig: transporttest.LoadIdentity(t, credentials[pki.RoleServer]).ServerTLS(pki.RoleWorker)}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	t.Cleanup(func() { _ = server.Close() })
	return Dial(ctx, listener.Addr().String(), "", transporttest.LoadIdentity(t, credentials[pki.RoleWorker]).ClientTLS(pki.RoleServer))
}

func connectStreams(t *testing.T) (*WorkerStream, *ServerStream) {
	accepted := make(chan *ServerStream, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	workerEnd := testsupport.RequireValue(dialHandler(ctx, t, func(w http.ResponseWriter, r *http.Request) { accepted <- testsupport.RequireValue(Accept(w, r)) }))
	serverEnd := <-accepted
	t.Cleanup(workerEnd.Close)
	t.Cleanup(serverEnd.Close)
	return workerEnd, serverEnd
}

func newResult(byteCount int) *twinv1.SessionRequest {
	return &twinv1.SessionRequest{Message: &twinv1.SessionRequest_Result{Result: &twinv1.TaskResult{VerdictJson: bytes.Repeat([]byte{byte(byteCount)}, byteCount)}}}
}

func TestMessagesArriveInOrderUntilOneIsTooLarge(t *testing.T) {
	workerEnd, serverEnd := connectStreams(t)
	sent := []*twinv1.SessionRequest{newResult(1), {}, newResult(100_003), newResult(7)}
	go func() { _ = workerEnd.Send(append(sent, newResult(maxMessageBytes))...) }()
	var received []*twinv1.SessionRequest
	for range sent {
		received = append(received, testsupport.RequireValue(serverEnd.Receive()))
	}
	for index := range sent {
		if !proto.Equal(received[index], sent[index]) {
			t.Errorf("message %d differs from the one sent", index)
		}
	}
	if _, err := serverEnd.Receive(); !errors.As(err, new(*protodelim.SizeTooLargeError)) {
		t.Errorf("a message above the limit gives error %v", err)
	}
}

func TestCloseEndsASendToAPeerThatDoesNotRead(t *testing.T) {
	workerEnd, _ := connectStreams(t)
	time.AfterFunc(100*time.Millisecond, workerEnd.Close)
	for workerEnd.Send(newResult(1<<20)) == nil {
	}
	if _, err := workerEnd.Receive(); err == nil {
		t.Error("Receive succeeded on a closed stream")
	}
}

func TestDialReportsARefusalAndASilentServer(t *testing.T) {
	_, err := dialHandler(t.Context(), t, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "wrong role", http.StatusForbidden) })
	if err == nil || !strings.Contains(err.Error(), "wrong role") {
		t.Errorf("a refused Dial gives error %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err = dialHandler(ctx, t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	testsupport.RequireError(t, err, context.DeadlineExceeded)
}

func FuzzReceive(f *testing.F) {
	var seed bytes.Buffer
	testsupport.RequireValue(protodelim.MarshalTo(&seed, newResult(3)))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		stream, messageCount := &ServerStream{reader: bufio.NewReader(bytes.NewReader(data))}, 0
		for _, err := stream.Receive(); err == nil; _, err = stream.Receive() {
			if messageCount++; messageCount > len(data) {
				t.Fatalf("%d bytes gave %d messages", len(data), messageCount)
			}
		}
	})
}
