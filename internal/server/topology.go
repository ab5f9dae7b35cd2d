package server

import (
	"context"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/snapshot"
)

const cachedTopologyCount = 3

// topologyCache holds recently used snapshots without their telemetry.
type topologyCache struct {
	fetch   snapshot.FetchChunk
	entries *lru.Cache[string, *snapshot.Snapshot]
	loads   singleflight.Group
}

func newTopologyCache(fetch snapshot.FetchChunk) *topologyCache {
	// The only error is a size below one.
	entries, _ := lru.New[string, *snapshot.Snapshot](cachedTopologyCount)
	return &topologyCache{fetch: fetch, entries: entries}
}

// getTopology returns a snapshot as snapshot.OpenTopology does. Content that
// does not decode gives api.CodeInvalidInput.
func (c *topologyCache) getTopology(ctx context.Context, id string) (*snapshot.Snapshot, error) {
	if topology, found := c.entries.Get(id); found {
		return topology, nil
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case result := <-c.loads.DoChan(id, func() (any, error) { return c.loadTopology(id) }):
		topology, _ := result.Val.(*snapshot.Snapshot)
		return topology, result.Err
	}
}

// loadTopology has its own timeout, because several requests may wait for it.
func (c *topologyCache) loadTopology(id string) (*snapshot.Snapshot, error) {
	ctx, cancel := context.WithTimeout(context.Background(), replicationTimeout)
	defer cancel()
	var hasFetchFailed atomic.Bool
	topology, err := snapshot.OpenTopology(ctx, id, func(ctx context.Context, digest string) ([]byte, error) {
		data, err := c.fetch(ctx, digest)
		hasFetchFailed.CompareAndSwap(false, err != nil)
		return data, err
	})
	switch {
	case err == nil:
		c.entries.Add(id, topology)
	case !hasFetchFailed.Load():
		err = api.Errorf(api.CodeInvalidInput, "snapshot %s is invalid: %v", id, err)
	}
	return topology, err
}
