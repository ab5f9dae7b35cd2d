package blobstore

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// A pass takes time in proportion to the referenced chunks, and so does the interval after it.
	// The share of a core that maintenance uses therefore does not grow with history.
	minMaintenanceInterval      = 5 * time.Second
	maintenanceIntervalPerChunk = 4 * time.Millisecond
	// scrubInterval is the period at which the checksums of all referenced chunks are verified.
	scrubInterval = 24 * time.Hour
	// uploadGracePeriod keeps the unreferenced chunks of an upload in progress. Safety does not
	// depend on it: an upload that takes longer fails in Replicate.
	uploadGracePeriod = 30 * time.Minute
	// pinNameFormat is the epoch and the digest of the file's content.
	pinNameFormat = "%d-%s"
)

// Catalog tells which chunks must exist. *ledger.Ledger implements it.
type Catalog interface {
	// ListChunkReferences returns the referenced chunks and the deletion epoch of one consistent
	// state. The catalog must refuse new references that were replicated under an older epoch.
	ListChunkReferences(ctx context.Context) (chunks []string, epoch uint64, err error)
	// ReportMissingChunks receives the number of referenced chunks that this server lacks, and that a peer may have.
	ReportMissingChunks(count int)
}

// pin protects chunks between Replicate and the commit of their references to the catalog.
type pin struct {
	Epoch  uint64   `json:"epoch"`
	Chunks []string `json:"chunks"`
	// MayUseReserve passes WithReserve on to a peer.
	MayUseReserve bool `json:"use_reserve,omitempty"`
}

func decodePin(reader io.Reader) (pin, error) {
	var decoded pin
	if err := json.NewDecoder(reader).Decode(&decoded); err != nil {
		return pin{}, fmt.Errorf("%w: decode pin: %w", ErrInvalidChunk, err)
	}
	return decoded, CheckDigests(decoded.Chunks...)
}

func (s *Store) writePin(request pin) error {
	data, err := json.Marshal(request)
	if err != nil {
		return err
	}
	s.collectionMutex.RLock()
	defer s.collectionMutex.RUnlock()
	name := fmt.Sprintf(pinNameFormat, request.Epoch, ComputeDigest(data))
	if err := s.writeFile(filepath.Join(s.pinDirectory, name), data); err != nil {
		return err
	}
	return syncPath(s.pinDirectory)
}

// Maintain runs Reconcile at once and then periodically, until ctx ends. The first pass, and one
// pass a day, also verifies checksums.
func (s *Store) Maintain(ctx context.Context, catalog Catalog) {
	var lastScrub time.Time
	for ctx.Err() == nil {
		scrub := time.Since(lastScrub) > scrubInterval
		err := s.Reconcile(ctx, catalog, scrub)
		if err != nil && ctx.Err() == nil {
			s.logger.Warn("chunk maintenance failed", "error", err)
		}
		if scrub && (err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrDiskFull)) {
			lastScrub = time.Now()
		}
		interval := minMaintenanceInterval
		if err == nil || errors.Is(err, ErrLost) {
			interval = max(interval, time.Duration(s.referencedCount.Load())*maintenanceIntervalPerChunk)
		}
		select {
		case <-ctx.Done():
		case <-time.After(interval):
		}
	}
}

// Reconcile removes the chunks that catalog does not reference, and downloads the referenced chunks
// that this server lacks. With scrub, it also verifies the others and replaces corrupt ones.
func (s *Store) Reconcile(ctx context.Context, catalog Catalog, scrub bool) error {
	referenced, epoch, err := catalog.ListChunkReferences(ctx)
	if err != nil {
		return err
	}
	s.referencedCount.Store(int64(len(referenced)))
	if scrub {
		if err := s.verifyChunks(ctx, referenced); err != nil {
			return err
		}
	}
	missing, unreferenced, err := s.compareWithDisk(referenced)
	if err != nil {
		catalog.ReportMissingChunks(len(referenced))
		return err
	}
	catalog.ReportMissingChunks(s.countAwaited(missing))
	err = s.collectChunks(unreferenced, epoch)
	if len(missing) == 0 {
		return err
	}
	downloadErr := s.ensureChunks(ctx, missing, func(digest string) { s.lost.Store(digest, true) })
	missing, _, listErr := s.compareWithDisk(missing)
	if listErr == nil && s.Sync() == nil {
		catalog.ReportMissingChunks(s.countAwaited(missing))
	}
	return errors.Join(err, downloadErr, listErr)
}

// countAwaited counts the missing chunks that are not lost, and forgets the loss of all other chunks.
func (s *Store) countAwaited(missing []string) int {
	sorted := slices.Sorted(slices.Values(missing))
	for digest := range s.lost.Range {
		if _, isMissing := slices.BinarySearch(sorted, digest.(string)); !isMissing {
			s.lost.Delete(digest)
		}
	}
	return len(missing) - s.CountLostChunks()
}

// CountLostChunks returns the number of referenced chunks that Reconcile found on no server.
func (s *Store) CountLostChunks() (count int) {
	for range s.lost.Range {
		count++
	}
	return count
}

// verifyChunks reads the chunks, so that the damaged ones count as missing.
func (s *Store) verifyChunks(ctx context.Context, digests []string) error {
	var group errgroup.Group
	group.SetLimit(transferConcurrency)
	for _, digest := range digests {
		group.Go(func() error {
			if ctx.Err() == nil {
				_, _ = s.GetLocal(digest)
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

func (s *Store) compareWithDisk(referenced []string) (missing []string, unreferenced map[string]bool, err error) {
	entries, err := os.ReadDir(s.chunkDirectory)
	if err != nil {
		return nil, nil, err
	}
	unreferenced = make(map[string]bool, len(entries))
	for _, entry := range entries {
		unreferenced[entry.Name()] = true
	}
	for _, digest := range referenced {
		if !unreferenced[digest] || s.isDamaged(digest) {
			missing = append(missing, digest)
		}
		delete(unreferenced, digest)
	}
	return missing, unreferenced, nil
}

// SuspendCollection keeps every chunk on this server until resume is called.
func (s *Store) SuspendCollection() (resume func()) {
	addSuspensions := func(count int) {
		s.collectionMutex.Lock()
		defer s.collectionMutex.Unlock()
		s.suspensionCount += count
	}
	addSuspensions(1)
	return func() { addSuspensions(-1) }
}

// collectChunks removes the candidates, which were unreferenced at epoch, unless they are pinned or
// within the grace period.
func (s *Store) collectChunks(candidates map[string]bool, epoch uint64) error {
	if len(candidates) == 0 {
		return nil
	}
	s.collectionMutex.Lock()
	defer s.collectionMutex.Unlock()
	if s.suspensionCount > 0 {
		return nil
	}
	if err := s.excludePinned(candidates, epoch); err != nil {
		return err
	}
	var failures []error
	for digest := range candidates {
		if info, err := os.Stat(s.getChunkPath(digest)); err == nil && time.Since(info.ModTime()) > uploadGracePeriod {
			failures = append(failures, os.Remove(s.getChunkPath(digest)))
		}
	}
	return errors.Join(failures...)
}

// excludePinned deletes from candidates the chunks that are pinned at epoch or later, and removes
// older pins: their uploads have either committed or will be refused by the catalog.
func (s *Store) excludePinned(candidates map[string]bool, epoch uint64) error {
	entries, err := os.ReadDir(s.pinDirectory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(s.pinDirectory, entry.Name())
		var pinEpoch uint64
		var digest string
		if _, err := fmt.Sscanf(entry.Name(), pinNameFormat, &pinEpoch, &digest); err != nil {
			return fmt.Errorf("parse name of pin %s: %w", path, err)
		}
		if pinEpoch < epoch {
			if err := os.Remove(path); err != nil {
				return err
			}
			continue
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		decoded, err := decodePin(bytes.NewReader(data))
		if err != nil || ComputeDigest(data) != digest {
			return fmt.Errorf("pin %s is corrupt: no chunk is collected until the next snapshot deletion", path)
		}
		for _, chunk := range decoded.Chunks {
			delete(candidates, chunk)
		}
	}
	return nil
}
