package replication

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/iotest"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/testsupport"
)

// delayedReader waits before each read.
type delayedReader struct {
	io.Reader
	delay time.Duration
}

func (r delayedReader) Read(buffer []byte) (int, error) {
	time.Sleep(r.delay)
	return r.Reader.Read(buffer)
}

func TestSlowRequestWithProgressDoesNotTimeOut(t *testing.T) {
	t.Parallel()
	encoded := testsupport.RequireValue(encodeMessage(message{bootIDs: make([]storage.BootID, 3), header: header{Version: wireVersion, Kind: kindProbe, From: 1, ReplicaCount: 3}}))
	batch := protowire.AppendBytes(nil, encoded)
	n := &Node{lifetime: t.Context(), events: make(chan func(*eventLoop) error, eventQueueLength)}
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Body = io.NopCloser(delayedReader{iotest.OneByteReader(request.Body), 2 * sendTimeout / time.Duration(len(batch))})
		n.serveMessages(writer, request)
	}))
	defer server.Close()
	n.config = Config{Peers: []string{server.Listener.Addr().String(), "", ""}, Client: server.Client()}
	testsupport.RequireNoError(t, n.postBatch(0, batch))
}

func TestMessageFromAnotherPositionIsRefused(t *testing.T) {
	t.Parallel()
	receiver := &Node{lifetime: t.Context(), events: make(chan func(*eventLoop) error, eventQueueLength)}
	server := httptest.NewTLSServer(receiver.Handler())
	defer server.Close()
	receiver.config = Config{Peers: []string{"a", "localhost", "c"}, Index: 1}
	encoded := testsupport.RequireValue(encodeMessage(message{bootIDs: make([]storage.BootID, 3), header: header{Version: wireVersion, Kind: kindProbe, To: 1, ReplicaCount: 3}}))
	for address, isAccepted := range map[string]bool{"a": true, "replacement": true, "localhost": true, "c": false} {
		sender := &Node{lifetime: t.Context(), config: Config{Peers: []string{address, server.Listener.Addr().String(), "other"}, Client: server.Client()}}
		testsupport.AssertEqual(t, "acceptance of "+address+" as replica 1", sender.postBatch(1, protowire.AppendBytes(nil, encoded)) == nil, isAccepted)
	}
}
