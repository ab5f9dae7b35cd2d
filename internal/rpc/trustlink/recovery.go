package trustlink

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/base/durable"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

const (
	// RecoveryPath is the URL path at which a relay returns one Update.ForRestore, and a server answers with an optional api.Error.
	RecoveryPath = "/relay/v1/revocations"
	// WorkerRecoveryPath is RecoveryPath for a worker. No restore waits for one, because workers often start with empty disks.
	WorkerRecoveryPath = "/worker/v1/revocations"

	signedRevocationsFile = "signed-revocations.json"
)

// RevocationArchive keeps the servers' list of revoked credentials on a relay or a worker, so that a restored ledger gets those that its backup lacks.
// It replaces its list only after a server has committed all entries.
type RevocationArchive struct {
	identity *pki.Identity
	servers  []string
	// directory is empty if the list is kept only in memory.
	directory string
	logger    *slog.Logger
	latest    atomic.Pointer[Update]
	updates   chan struct{}
	warnings  rate.Sometimes
}

// NewRevocationArchive starts no goroutine.
func NewRevocationArchive(identity *pki.Identity, servers []string, directory string, logger *slog.Logger) *RevocationArchive {
	return &RevocationArchive{
		identity: identity, servers: servers, directory: directory, logger: logger,
		updates: make(chan struct{}, 1), warnings: rate.Sometimes{Interval: maxEnrollmentDelay},
	}
}

func (a *RevocationArchive) isWorker() bool { return a.identity.Subject().Role == pki.RoleWorker }

// ReceiveUpdate does not block.
func (a *RevocationArchive) ReceiveUpdate(update Update) {
	update.NeedsArchive = update.NeedsArchive && !a.isWorker()
	a.latest.Store(&update)
	wakeup.Send(a.updates)
}

// Run returns when ctx ends.
func (a *RevocationArchive) Run(ctx context.Context) {
	path, stored := filepath.Join(a.directory, signedRevocationsFile), []byte(nil)
	if a.directory != "" {
		stored, _ = os.ReadFile(path) // Without the file, the relay has nothing to return.
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.updates:
		}
		update := a.latest.Load()
		latest := update.ForRestore
		isNew := !bytes.Equal(latest, stored)
		mustReturn := update.NeedsArchive || isNew && len(stored) > 0
		for delay := minRetryDelay; mustReturn && isTransient(a.returnRevocations(ctx, stored)); delay = min(2*delay, maxRetryDelay) {
			select {
			case <-ctx.Done():
				return
			case <-time.After(delay):
			}
		}
		// After a restore, this update lacks what the relay has just returned, and the next one has it.
		if !isNew || len(latest) == 0 || update.NeedsArchive && len(stored) > 0 {
			continue
		}
		if stored = latest; a.directory != "" {
			if err := errors.Join(os.MkdirAll(a.directory, 0o700), durable.WriteFile(path, stored, 0o600)); err != nil {
				a.logger.Warn("cannot store the revoked credentials, so a restore after a restart forgets them", "path", path, "error", err)
			}
		}
	}
}

func (a *RevocationArchive) returnRevocations(ctx context.Context, signed []byte) error {
	address, path := a.servers[rand.IntN(len(a.servers))], RecoveryPath
	if a.isWorker() {
		path = WorkerRecoveryPath
	}
	conn, err := link.DialHTTP(ctx, address, path, a.identity.ClientTLS(pki.RoleServer), Config)
	if err != nil {
		return api.Errorf(api.CodeUnavailable, "%s: %v", address, err)
	}
	defer conn.Close()
	defer time.AfterFunc(EnrollmentTimeout, conn.Close).Stop()
	SendDocument(conn, signed)
	refusal, err := ReceiveDocument[*api.Error](conn)
	if err != nil {
		return api.Errorf(api.CodeUnavailable, "%s: %v", address, err)
	}
	if refusal == nil {
		return nil
	}
	a.warnings.Do(func() {
		a.logger.Warn("a server has not accepted the revoked credentials", "server", address, "error", refusal)
	})
	return refusal
}
