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
