package server

import (
	"context"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

const cachedTopologyCount = 3

// topologyEntry is a snapshot without its telemetry, and the validator of its changes.
type topologyEntry struct {
	topology  *snapshot.Snapshot
	validator *spec.ChangeValidator
}

// topologyCache holds recently used topologies.
type topologyCache struct {
	fetch   snapshot.FetchChunk
	entries *lru.Cache[string, topologyEntry]
	loads   singleflight.Group
}

func newTopologyCache(fetch snapshot.FetchChunk) *topologyCache {
	// The only error is a size below one.
	entries, _ := lru.New[string, topologyEntry](cachedTopologyCount)
	return &topologyCache{fetch: fetch, entries: entries}
}

// getTopology returns a snapshot as snapshot.OpenTopology does. Content that
// does not decode gives api.CodeInvalidInput.
func (c *topologyCache) getTopology(ctx context.Context, id string) (*snapshot.Snapshot, error) {
	entry, err := c.getEntry(ctx, id)
	return entry.topology, err
}

func (c *topologyCache) getEntry(ctx context.Context, id string) (topologyEntry, error) {
	if cached, found := c.entries.Get(id); found {
		return cached, nil
	}
	select {
	case <-ctx.Done():
		return topologyEntry{}, ctx.Err()
	case result := <-c.loads.DoChan(id, func() (any, error) { return c.loadTopology(id) }):
		loaded, _ := result.Val.(topologyEntry)
		return loaded, result.Err
	}
}

// loadTopology has its own timeout, because several requests may wait for it.
func (c *topologyCache) loadTopology(id string) (topologyEntry, error) {
	ctx, cancel := context.WithTimeout(context.Background(), replicationTimeout)
	defer cancel()
	var hasFetchFailed atomic.Bool
	opened, err := snapshot.OpenTopology(ctx, id, func(ctx context.Context, digest string) ([]byte, error) {
		data, err := c.fetch(ctx, digest)
		hasFetchFailed.CompareAndSwap(false, err != nil)
		return data, err
	})
	switch {
	case err == nil:
		loaded := topologyEntry{opened, opened.NewChangeValidator()}
		c.entries.Add(id, loaded)
		return loaded, nil
	case !hasFetchFailed.Load():
		err = api.Errorf(api.CodeInvalidInput, "snapshot %s is invalid: %v", id, err)
	}
	return topologyEntry{}, err
}
