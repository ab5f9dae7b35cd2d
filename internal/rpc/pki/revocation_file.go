package pki

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/kobaltline/twin/internal/base/durable"
)

const revocationsFile = "revocations.json"

// PersistRevocations applies the revocations that an earlier process has stored in directory, and stores further ones in the
// background until stop is called. An unreadable or unwritable file is logged, because the servers send all revocations again.
func (i *Identity) PersistRevocations(directory string, logger *slog.Logger) (stop func()) {
	path, additions := filepath.Join(directory, revocationsFile), make(chan struct{}, 1)
	var stored []Revocation
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		logger.Warn("cannot read the stored revocations", "path", path, "error", err)
	}
	i.trust.mutex.Lock()
	i.trust.addRevocations(stored)
	i.trust.additions = additions
	i.trust.mutex.Unlock()

	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ctx.Err() == nil || len(additions) > 0 {
			select {
			case <-ctx.Done():
			case <-additions:
				if err := i.trust.writeRevocations(path); err != nil {
					logger.Warn("cannot store the revocations, so a restart forgets them until a server answers", "path", path, "error", err)
				}
			}
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

func (t *trustTable) writeRevocations(path string) error {
	var revocations []Revocation
	t.mutex.RLock()
	for revocation, revokedAt := range t.revocationTimes {
		revocation.Time = revokedAt
		revocations = append(revocations, revocation)
	}
	t.mutex.RUnlock()
	content, err := json.Marshal(revocations)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o700)
	}
	if err != nil {
		return err
	}
	return durable.WriteFile(path, content, 0o600)
}
