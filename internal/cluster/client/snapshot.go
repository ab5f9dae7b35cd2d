package client

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

const (
	uploadConcurrency = 32
	maxUploadAttempts = 4
	announceTimeout   = 2 * time.Second
	// DefaultMaxWarming bounds the delay of a recording unless its uploader states another limit.
	DefaultMaxWarming = time.Minute
)

// UploadSnapshot sends the chunks of source that the cluster lacks, and returns
// once a majority of servers hold all of them.
func (c *Client) UploadSnapshot(ctx context.Context, source *snapshot.Snapshot) (api.SnapshotUpload, error) {
	return c.UploadWarmSnapshot(ctx, source, 0)
}

// UploadWarmSnapshot is UploadSnapshot that stores a recording only once it is warm, or after maxWarming.
func (c *Client) UploadWarmSnapshot(ctx context.Context, source *snapshot.Snapshot, maxWarming time.Duration) (api.SnapshotUpload, error) {
	for attempt := 1; ; attempt++ {
		// A server that takes over during the upload lacks the chunks that were sent before.
		if upload, err := c.uploadChunks(ctx, source, maxWarming); attempt == maxUploadAttempts || !api.HasCode(err, api.CodeNotFound) {
			return upload, err
		}
	}
}

// PutChunk stores one chunk on a server.
func (c *Client) PutChunk(ctx context.Context, digest string, chunk []byte) error {
	_, err := c.sendWithFailover(ctx, request{
		method: http.MethodPut, path: formatChunkPath(digest), contentType: "application/octet-stream", body: chunk,
	})
	return err
}

func (c *Client) uploadChunks(ctx context.Context, source *snapshot.Snapshot, maxWarming time.Duration) (api.SnapshotUpload, error) {
	chunks := source.Chunks()
	upload := api.SnapshotUpload{TotalChunks: len(chunks)}
	for _, chunk := range chunks {
		upload.TotalBytes += int64(len(chunk))
	}
	// Workers download during the upload, first the manifest and then by digest. A failed
	// announcement only delays that until the snapshot is stored.
	announceContext, cancel := context.WithTimeout(ctx, announceTimeout)
	_, _ = Call[struct{}](announceContext, c, http.MethodPost, "/v1/snapshots/announce", api.SnapshotRequest{ID: source.ID})
	cancel()
	offered := api.ChunkList{Digests: slices.Sorted(maps.Keys(chunks))}
	if index := slices.Index(offered.Digests, source.ID); index >= 0 {
		offered.Digests = slices.Insert(slices.Delete(offered.Digests, index, index+1), 0, source.ID)
	}
	missing, err := Call[api.ChunkList](ctx, c, http.MethodPost, "/v1/chunks/missing", offered)
	if err != nil {
		return upload, err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(uploadConcurrency)
	for _, digest := range missing.Digests {
		upload.UploadedChunks++
		upload.UploadedBytes += int64(len(chunks[digest]))
		group.Go(func() error { return c.PutChunk(groupContext, digest, chunks[digest]) })
	}
	if err := group.Wait(); err != nil {
		return upload, err
	}
	if maxWarming > 0 {
		upload.WarmingSeconds = c.waitUntilWarm(ctx, source.ID, maxWarming).Seconds()
	}
	upload.Snapshot, err = Call[api.Snapshot](ctx, c, http.MethodPost, "/v1/snapshots", api.SnapshotRequest{ID: source.ID})
	return upload, err
}

// waitUntilWarm returns the time that it waited. After an error the snapshot is stored cold, which reports any invalid content.
func (c *Client) waitUntilWarm(ctx context.Context, id string, timeout time.Duration) time.Duration {
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		status, err := Call[api.WarmingStatus](ctx, c, http.MethodPost, "/v1/snapshots/warm", api.SnapshotRequest{ID: id})
		if err != nil || status.Finished {
			return time.Since(start)
		}
	}
}

func formatChunkPath(digest string) string { return "/v1/chunks/" + EscapeSegment(digest) }

func formatSnapshotPath(id string) string { return "/v1/snapshots/" + EscapeSegment(id) }

// FetchChunk downloads one chunk. It is a snapshot.FetchChunk, so
// snapshot.Open(ctx, id, c.FetchChunk) downloads and verifies a snapshot.
func (c *Client) FetchChunk(ctx context.Context, digest string) ([]byte, error) {
	return c.sendWithFailover(ctx, request{method: http.MethodGet, path: formatChunkPath(digest)})
}

// GetSnapshot describes the snapshot with the given ID or unique ID prefix.
// The ID "latest" selects the latest recording.
func (c *Client) GetSnapshot(ctx context.Context, id string) (api.Snapshot, error) {
	return Call[api.Snapshot](ctx, c, http.MethodGet, formatSnapshotPath(id), nil)
}

// ListSnapshots returns the stored recordings, the latest first.
func (c *Client) ListSnapshots(ctx context.Context) (api.SnapshotList, error) {
	return Call[api.SnapshotList](ctx, c, http.MethodGet, "/v1/snapshots", nil)
}

// DeleteSnapshot deletes a snapshot and returns its description. Its verdicts stay saved.
func (c *Client) DeleteSnapshot(ctx context.Context, id string) (api.Snapshot, error) {
	return Call[api.Snapshot](ctx, c, http.MethodDelete, formatSnapshotPath(id), nil)
}

// ListAllSnapshots is ListSnapshots with the derived snapshots.
func (c *Client) ListAllSnapshots(ctx context.Context) (api.SnapshotList, error) {
	return Call[api.SnapshotList](ctx, c, http.MethodGet, "/v1/snapshots?derived=true", nil)
}

// PruneSnapshots deletes old recordings and returns them.
func (c *Client) PruneSnapshots(ctx context.Context, request api.PruneRequest) (api.SnapshotList, error) {
	return Call[api.SnapshotList](ctx, c, http.MethodPost, "/v1/snapshots/prune", request)
}
