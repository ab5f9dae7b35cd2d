package process

import (
	"cmp"
	"context"
	"runtime"
	"time"
)

// Hosts share a program's transitions by gossip: a host whose table missed recently asks random peers for random
// samples of their tables, for as long as those are new to it. No host keeps state about another.
const (
	defaultSharingInterval = 5 * time.Second
	sharedSampleBytes      = 1 << 20
	// maxSamplesPerCore limits one import.
	maxSamplesPerCore = 4
	// minAddedShare is the share of a sample's entries that must be new for an import to continue.
	minAddedShare = 0.1
	// sharingTimeout limits one import, and thus the wait of a program's first run.
	sharingTimeout = time.Second
)

// ExportTransitions returns a sample of the verified transitions of the program that another host's
// FetchTransitions names with key. The result is empty if this host has none.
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
	if source == nil || source.isDamaged.Load() {
		return nil, nil
	}
	sample := source.transitions.ExportSample(sharedSampleBytes)
	if _, delay := source.verifier.readBacklog(); delay > 0 {
		return nil, nil
	}
	if err := source.verifier.verifyAll(&Session{ctx: ctx}); err != nil {
		return nil, err
	}
	return sample, nil
}

// startSharing fills a new table from peers, and keeps importing from them until target is closed.
func (h *Host) startSharing(ctx context.Context, key string, target *backend) {
	if h.FetchTransitions == nil {
		return
	}
	h.importTransitions(ctx, key, target)
	go func() {
		for sleep(target.ctx, cmp.Or(h.sharingInterval, defaultSharingInterval)) == nil {
			if target.hasMissed.Swap(false) {
				h.importTransitions(target.ctx, key, target)
			}
		}
	}()
}

// importTransitions adds samples from peers to a table. A failure only leaves more decisions to the processes.
func (h *Host) importTransitions(ctx context.Context, key string, target *backend) {
	ctx, cancel := context.WithTimeout(ctx, sharingTimeout)
	defer cancel()
	for range maxSamplesPerCore * runtime.GOMAXPROCS(0) {
		if !target.transitions.CanImport() {
			return
		}
		sample, err := h.FetchTransitions(ctx, key)
		if err != nil || target.transitions.ImportSample(sample) < minAddedShare {
			return
		}
	}
}
