package worker

import (
	"context"
	"fmt"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"

	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/snapshot"
)

const maxFleetCount = 32

// fleetCache holds decoded snapshots. It always keeps the most recently used one.
type fleetCache struct {
	// ctx bounds loads, which outlive a canceled caller because they are shared.
	ctx        context.Context
	chunks     *chunkFetcher
	limitBytes int64
	loads      singleflight.Group

	mutex      sync.Mutex
	fleets     *simplelru.LRU[string, *rehearsal.Fleet]
	totalBytes int64
}

func newFleetCache(ctx context.Context, chunks *chunkFetcher, limitBytes int64) *fleetCache {
	cache := &fleetCache{ctx: ctx, chunks: chunks, limitBytes: limitBytes}
	// NewLRU fails only for a size below 1.
	cache.fleets, _ = simplelru.NewLRU(maxFleetCount, func(_ string, fleet *rehearsal.Fleet) {
		cache.totalBytes -= estimateFleetBytes(&fleet.Snapshot.Manifest)
	})
	return cache
}

func estimateFleetBytes(manifest *snapshot.Manifest) int64 {
	const bytesPerHost, bytesPerSample = 512, 4
	return int64(manifest.HostCount) * int64(bytesPerHost+bytesPerSample*manifest.SampleCount)
}

func (c *fleetCache) getFleet(ctx context.Context, snapshotID string, chunkSources []string) (*rehearsal.Fleet, error) {
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case result := <-c.loads.DoChan(snapshotID, func() (any, error) { return c.loadFleet(snapshotID, chunkSources) }):
		fleet, _ := result.Val.(*rehearsal.Fleet)
		return fleet, result.Err
	}
}

// findFleet returns nil unless the snapshot is loaded.
func (c *fleetCache) findFleet(snapshotID string) *rehearsal.Fleet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	fleet, _ := c.fleets.Get(snapshotID)
	return fleet
}

func (c *fleetCache) loadFleet(snapshotID string, chunkSources []string) (*rehearsal.Fleet, error) {
	if fleet := c.findFleet(snapshotID); fleet != nil {
		return fleet, nil
	}
	manifest, err := snapshot.OpenManifest(c.ctx, snapshotID, c.chunks.bindSources(chunkSources))
	if err != nil {
		return nil, err
	}
	if version := manifest.ModelVersion; version != snapshot.ModelVersion {
		return nil, fmt.Errorf("snapshot %s pins model version %d, but this worker has version %d", snapshotID, version, snapshot.ModelVersion)
	}
	fleet, err := c.buildFleet(snapshotID, manifest, chunkSources)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	c.fleets.Add(snapshotID, fleet)
	c.totalBytes += estimateFleetBytes(&fleet.Snapshot.Manifest)
	c.mutex.Unlock()
	c.evictDownTo(c.limitBytes, 1)
	return fleet, nil
}

// buildFleet derives a snapshot from its base if that is loaded, and otherwise decodes it. The
// derived ID proves that the manifest differs from its base only in the pending changes.
func (c *fleetCache) buildFleet(snapshotID string, manifest *snapshot.Manifest, chunkSources []string) (*rehearsal.Fleet, error) {
	if base := c.findFleet(manifest.BaseID); base != nil {
		if derived, err := base.Derive(manifest.PendingChanges); err == nil && derived.Snapshot.ID == snapshotID {
			return derived, nil
		}
	}
	if err := c.chunks.downloadChunks(c.ctx, manifest.ChunkDigests(), chunkSources); err != nil {
		return nil, err
	}
	// Evicting first lets a worker replace a snapshot that does not fit in its memory twice.
	c.evictDownTo(c.limitBytes-estimateFleetBytes(manifest), 0)
	source, err := snapshot.Open(c.ctx, snapshotID, c.chunks.bindSources(chunkSources))
	if err != nil {
		return nil, err
	}
	return rehearsal.NewFleet(source)
}

func (c *fleetCache) evictDownTo(limitBytes int64, minFleetCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.totalBytes > limitBytes && c.fleets.Len() > minFleetCount {
		c.fleets.RemoveOldest()
	}
}

func (c *fleetCache) listSnapshotIDs() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.fleets.Keys()
}
