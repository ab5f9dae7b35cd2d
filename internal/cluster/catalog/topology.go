package catalog

import (
	"cmp"
	"context"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/mix"
)

const (
	cachedTopologyCount = 3
	// A derived snapshot shares the memory of its base.
	cachedDerivedCount = 16
)

// TopologyEntry is a snapshot without its telemetry, and the validator of its changes.
type TopologyEntry struct {
	Topology  *snapshot.Snapshot
	Validator *spec.ChangeValidator
}

// topologyCache holds recently used topologies.
type topologyCache struct {
	fetch   snapshot.FetchChunk
	entries *lru.Cache[string, TopologyEntry]
	derived *lru.Cache[string, TopologyEntry]
	// inferred is keyed by the ID of a recording.
	inferred *lru.Cache[string, mix.Inferred]
	loads    singleflight.Group
}

func newTopologyCache(fetch snapshot.FetchChunk) *topologyCache {
	// The only error is a size below one.
	entries, _ := lru.New[string, TopologyEntry](cachedTopologyCount)
	derived, _ := lru.New[string, TopologyEntry](cachedDerivedCount)
	inferred, _ := lru.New[string, mix.Inferred](cachedDerivedCount)
	return &topologyCache{fetch: fetch, entries: entries, derived: derived, inferred: inferred}
}

// GetTopology returns a snapshot as snapshot.OpenTopology does. Content that
// does not decode gives api.CodeInvalidInput.
func (c *topologyCache) GetTopology(ctx context.Context, id string) (*snapshot.Snapshot, error) {
	entry, err := c.GetEntry(ctx, id)
	return entry.Topology, err
}

func (c *topologyCache) GetEntry(ctx context.Context, id string) (TopologyEntry, error) {
	if cached, found := c.entries.Get(id); found {
		return cached, nil
	}
	if cached, found := c.derived.Get(id); found {
		return cached, nil
	}
	select {
	case <-ctx.Done():
		return TopologyEntry{}, ctx.Err()
	case result := <-c.loads.DoChan(id, func() (any, error) { return c.loadTopology(id) }):
		loaded, _ := result.Val.(TopologyEntry)
		return loaded, result.Err
	}
}

// loadTopology has its own timeout, because several requests may wait for it.
func (c *topologyCache) loadTopology(id string) (TopologyEntry, error) {
	ctx, cancel := context.WithTimeout(context.Background(), replicationTimeout)
	defer cancel()
	var hasFetchFailed atomic.Bool
	opened, err := c.openTopology(ctx, id, func(ctx context.Context, digest string) ([]byte, error) {
		data, err := c.fetch(ctx, digest)
		hasFetchFailed.CompareAndSwap(false, err != nil)
		return data, err
	})
	switch {
	case err == nil:
		loaded := TopologyEntry{opened, opened.NewChangeValidator()}
		if opened.Manifest.BaseID == "" {
			c.entries.Add(id, loaded)
		} else {
			c.derived.Add(id, loaded)
		}
		return loaded, nil
	case !hasFetchFailed.Load():
		err = api.Errorf(api.CodeInvalidInput, "snapshot %s is invalid: %v", id, err)
	}
	return TopologyEntry{}, err
}

// openTopology shares the memory of a cached base.
func (c *topologyCache) openTopology(ctx context.Context, id string, fetch snapshot.FetchChunk) (*snapshot.Snapshot, error) {
	manifest, err := snapshot.OpenManifest(ctx, id, fetch)
	if err != nil {
		return nil, err
	}
	if base, isCached := c.entries.Get(manifest.BaseID); isCached {
		return base.Topology.OpenDerived(ctx, id, manifest, fetch)
	}
	return snapshot.OpenTopology(ctx, id, fetch)
}

// GetInferred returns the defaults that a snapshot's telemetry gives. It reads each recording's telemetry once.
func (c *topologyCache) GetInferred(ctx context.Context, topology *snapshot.Snapshot) (mix.Inferred, error) {
	recordingID := cmp.Or(topology.Manifest.BaseID, topology.ID)
	result, err, _ := c.loads.Do("inferred "+recordingID, func() (any, error) {
		if cached, found := c.inferred.Get(recordingID); found {
			return cached, nil
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), replicationTimeout)
		defer cancel()
		inferred, err := mix.LoadInferred(ctx, topology)
		if err == nil {
			c.inferred.Add(recordingID, inferred)
		}
		return inferred, err
	})
	inferred, _ := result.(mix.Inferred)
	return inferred, err
}

// ListServices returns the services of a snapshot.
func (c *topologyCache) ListServices(ctx context.Context, id string) ([]string, error) {

	topology, err := c.GetTopology(ctx, id)
	if err != nil {
		return nil, err
	}
	return topology.ServiceNames(), nil
}
