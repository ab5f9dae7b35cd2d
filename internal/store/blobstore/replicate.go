package blobstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// transferConcurrency is the number of chunks that one operation verifies or downloads at once.
	transferConcurrency = 32
	// hedgeDelay is how long a download waits for one peer before it also asks the next.
	hedgeDelay = 500 * time.Millisecond
	// downloadTimeout bounds the download of one chunk.
	downloadTimeout = 2 * time.Minute
	// replicationTimeout bounds one peer's download of all chunks of a snapshot.
	replicationTimeout = 15 * time.Minute
)

// Get returns a verified chunk. It fetches a chunk that is missing or corrupt here from a peer.
func (s *Store) Get(ctx context.Context, digest string) ([]byte, error) {
	data, err := s.GetLocal(digest)
	if !errors.Is(err, ErrNotFound) {
		return data, err
	}
	data, downloadErr := s.copyChunk(ctx, chunkPath, digest)
	return data, selectReadError(err, downloadErr)
}

// selectReadError returns downloadErr, unless that would call a chunk lost whose local file is only unreadable.
func selectReadError(localErr, downloadErr error) error {
	if errors.Is(downloadErr, ErrLost) && errors.Is(localErr, ErrUnreadable) {
		return localErr
	}
	return downloadErr
}

// OpenChunk is Get for a slow consumer: a chunk on this server's disk is not held in memory.
func (s *Store) OpenChunk(ctx context.Context, digest string) (io.ReadCloser, error) {
	if err := CheckDigests(digest); err != nil {
		return nil, err
	}
	if file, err := os.Open(s.getChunkPath(digest)); err == nil {
		hash := sha256.New()
		_, err := io.Copy(hash, io.NewSectionReader(file, 0, MaxChunkBytes+1))
		if err == nil && hex.EncodeToString(hash.Sum(nil)) == digest {
			return file, nil
		}
		_ = file.Close() // Get replaces the file.
	}
	data, err := s.Get(ctx, digest)
	return io.NopCloser(bytes.NewReader(data)), err
}

// copyChunk downloads a chunk and stores it.
func (s *Store) copyChunk(ctx context.Context, pathPrefix, digest string) ([]byte, error) {
	data, err := s.downloadChunk(ctx, pathPrefix, digest)
	if err != nil {
		return nil, err
	}
	if err := s.putLocal(ctx, digest, data); err != nil {
		s.logger.Warn("cannot store fetched chunk", "digest", digest, "error", err)
	}
	return data, nil
}

// downloadChunk asks the peers in turn, without waiting longer than hedgeDelay for a paused one.
func (s *Store) downloadChunk(ctx context.Context, pathPrefix, digest string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, downloadTimeout)
	defer cancel()
	type download struct {
		peerIndex int
		data      []byte
		err       error
	}
	peerCount, firstIndex := len(s.otherPeers), int(s.preferredPeer.Load())
	downloads := make(chan download, peerCount)
	var failures []error
	for attempt := 0; len(failures) < peerCount; attempt++ {
		if attempt < peerCount {
			peerIndex := (firstIndex + attempt) % peerCount
			go func() {
				data, err := s.requestChunk(ctx, s.otherPeers[peerIndex], pathPrefix, digest)
				downloads <- download{peerIndex, data, err}
			}()
		}
		select {
		case result := <-downloads:
			if result.err == nil {
				s.preferredPeer.Store(int64(result.peerIndex))
				return result.data, nil
			}
			failures = append(failures, result.err)
		case <-time.After(hedgeDelay):
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("download chunk %s: %w", digest, err)
	}
	if !slices.ContainsFunc(failures, func(err error) bool { return !errors.Is(err, errAbsentOnPeer) }) {
		return nil, fmt.Errorf("%w: %s", ErrLost, digest)
	}
	return nil, errors.Join(fmt.Errorf("%w: %s", ErrNotFound, digest), errors.Join(failures...))
}

// ensureChunks verifies the local copy of each chunk and downloads those that are missing or
// corrupt. One unavailable chunk does not stop the others. onLost may be nil, and is called concurrently.
func (s *Store) ensureChunks(ctx context.Context, digests []string, onLost func(digest string)) error {
	var group errgroup.Group
	group.SetLimit(transferConcurrency)
	for _, digest := range digests {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			_, localErr := s.GetLocal(digest)
			if !errors.Is(localErr, ErrNotFound) {
				return localErr
			}
			if err := s.checkFreeSpace(ctx, 0); err != nil {
				return err
			}
			data, err := s.downloadChunk(ctx, chunkPath, digest)
			if err == nil {
				return s.putLocal(ctx, digest, data)
			}
			if err = selectReadError(localErr, err); errors.Is(err, ErrLost) && onLost != nil {
				onLost(digest)
			}
			return err
		})
	}
	return errors.Join(group.Wait(), s.Sync())
}

// pinChunks makes the chunks durable on this server. The pin is written first, so a chunk that is
// found afterwards cannot be collected.
func (s *Store) pinChunks(ctx context.Context, request pin) error {
	if err := s.runWrite(func() error { return s.writePin(request) }); err != nil {
		return err
	}
	if request.MayUseReserve {
		ctx = WithReserve(ctx)
	}
	return s.ensureChunks(ctx, request.Chunks, nil)
}

// Replicate returns once a majority of servers hold verified, synced copies of all chunks, and have
// pinned them against collection until the catalog's deletion epoch exceeds epoch. The remaining
// servers continue in the background. The error wraps ErrNotFound if a chunk was never uploaded.
func (s *Store) Replicate(ctx context.Context, chunks []string, epoch uint64) error {
	if err := CheckDigests(chunks...); err != nil {
		return err
	}
	request := pin{Epoch: epoch, Chunks: slices.Compact(slices.Sorted(slices.Values(chunks))), MayUseReserve: mayUseReserve(ctx)}
	serverCount := len(s.otherPeers) + 1
	results := make(chan error, serverCount)
	for _, peer := range s.otherPeers {
		go func() {
			peerContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), replicationTimeout)
			defer cancel()
			results <- s.requestPin(peerContext, peer, request)
		}()
	}
	localErr := s.pinChunks(ctx, request)
	if errors.Is(localErr, ErrNotFound) {
		return localErr
	}
	results <- localErr
	majority := serverCount/2 + 1
	var failures []error
	for successCount := 0; successCount < majority; {
		select {
		case err := <-results:
			if err == nil {
				successCount++
			} else if failures = append(failures, err); len(failures) > serverCount-majority {
				return fmt.Errorf("%w: %w", ErrNoMajority, errors.Join(failures...))
			}
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ErrNoMajority, ctx.Err())
		}
	}
	return nil
}
