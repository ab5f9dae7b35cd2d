package process

import (
	"context"
	"time"

	"github.com/klauspost/compress/snappy"
)

const (
	// maxSharedBytes bounds a transfer. The earliest entries come first, and those are the most common inputs.
	maxSharedBytes = 32 << 20
	// sharingTimeout is how long a program's first run waits for a peer's table.
	sharingTimeout = time.Second
)

// ExportTransitions returns the verified transitions of the program that another host's FetchTransitions
// names with key. The result is empty if this host has none.
func (h *Host) ExportTransitions(ctx context.Context, key string) ([]byte, error) {
	h.mutex.Lock()
	installed := h.installations[key]
	h.mutex.Unlock()
	// The mutex is held during an installation, which may itself be waiting for the requester.
	if installed == nil || !installed.mutex.TryLock() {
		return nil, nil
	}
	source := installed.backend
	installed.mutex.Unlock()
	if source == nil {
		return nil, nil
	}
	entries := source.transitions.Export()
	if _, delay := source.verifier.readBacklog(); delay > 0 {
		return nil, nil
	}
	if err := source.verifier.verifyAll(&Session{ctx: ctx}); err != nil {
		return nil, err
	}
	return snappy.Encode(nil, entries[:min(len(entries), maxSharedBytes)]), nil
}

// importTransitions fills a new table from a peer. A failure only leaves more decisions to the processes.
func (h *Host) importTransitions(ctx context.Context, key string, target *backend) {
	if h.FetchTransitions == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, sharingTimeout)
	defer cancel()
	encoded, err := h.FetchTransitions(ctx, key)
	if err != nil {
		return
	}
	if entries, err := snappy.Decode(nil, encoded); err == nil {
		target.transitions.Import(entries)
	}
}
