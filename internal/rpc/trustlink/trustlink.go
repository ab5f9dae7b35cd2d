// Package trustlink carries revocations from the servers to the other processes, and the enrollments of agents through the relays.
// Each frame is one JSON document.
package trustlink

import (
	"context"
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

const (
	// RelayPath is the URL path at which a server sends a relay an Update, and another after each change.
	RelayPath = "/relay/v1/trust"
	// WorkerPath is RelayPath for a worker.
	WorkerPath = "/worker/v1/trust"
	// EnrollmentPath is the URL path at which a server answers one EnrollmentRequest that a relay passes on.
	EnrollmentPath = "/relay/v1/enrollment"

	minRetryDelay, maxRetryDelay = 100 * time.Millisecond, time.Second
)

// Config configures both sides of the links to a server.
var Config = link.Config{Protocol: "twin-trust/1", Timeout: 20 * time.Second, HandshakeTimeout: 3 * time.Second, SendsHeartbeats: true, MaxFrameBytes: 64 << 20}

// Update is all that a server knows.
type Update struct {
	pki.Trust
	// ForAgents is the input of pki.Identity.AddSignedRevocations, without the revocations of hosts. It is empty if there is no other.
	ForAgents []byte `json:"for_agents,omitempty"`
	// ForRestore is the signed ledger.CredentialArchive, or empty if that is.
	ForRestore []byte `json:"for_restore,omitempty"`
	// NeedsArchive asks a relay to return its ForRestore, even if that is equal or empty.
	NeedsArchive bool `json:"needs_archive,omitempty"`
}

// SendDocument queues one frame.
func SendDocument(conn *link.Conn, document any) {
	encoded, err := json.Marshal(document)
	if err != nil {
		conn.Fail(err)
		return
	}
	conn.Send(encoded)
}

// ReceiveDocument decodes the next frame that is no heartbeat.
func ReceiveDocument[Document any](conn *link.Conn) (document Document, err error) {
	var frame []byte
	for len(frame) == 0 && err == nil {
		frame, err = conn.Receive()
	}
	if err == nil {
		err = json.Unmarshal(frame, &document)
	}
	return document, err
}

// FollowServers keeps a relay's or a worker's identity up to date until ctx ends, and passes each update to onUpdate.
// One link suffices, because a server closes it unless it is current.
func FollowServers(ctx context.Context, identity *pki.Identity, servers []string, logger *slog.Logger, onUpdate func(Update)) {
	path := RelayPath
	if identity.Subject().Role == pki.RoleWorker {
		path = WorkerPath
	}
	for index, delay := rand.Int(), minRetryDelay; len(servers) > 0 && ctx.Err() == nil; index, delay = index%len(servers)+1, min(2*delay, maxRetryDelay) {
		address := servers[index%len(servers)]
		conn, err := link.DialHTTP(ctx, address, path, identity.ClientTLS(pki.RoleServer), Config)
		if err == nil {
			err = receiveUpdates(ctx, conn, identity, onUpdate)
		}
		logger.Debug("no link for revocations", "server", address, "error", err)
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
}

func receiveUpdates(ctx context.Context, conn *link.Conn, identity *pki.Identity, onUpdate func(Update)) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	for {
		update, err := ReceiveDocument[Update](conn)
		if err == nil {
			err = identity.AddTrust(update.Trust)
		}
		if err != nil {
			return err
		}
		onUpdate(update)
	}
}
