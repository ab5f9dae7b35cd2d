package worker

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
)

const maxFleetCount = 32

// fleetCache holds decoded snapshots. It always keeps the most recently used one.
type fleetCache struct {
	// ctx bounds loads, which outlive a canceled caller because they are shared.
	ctx        context.Context
	chunks     *chunkFetcher
	limitBytes int64
	logger     *slog.Logger
	loads      singleflight.Group
	// lastDownloadTime and lastDecodeTime hold the time.Duration of the phases of the latest load.
	lastDownloadTime, lastDecodeTime atomic.Int64

	mutex      sync.Mutex
	fleets     *simplelru.LRU[string, cachedFleet]
	totalBytes int64
}

type cachedFleet struct {
	*rehearsal.Fleet
	// unpinChunks releases the fleet's chunks, which it shares with peers and with the next window.
	unpinChunks func()
}

func newFleetCache(ctx context.Context, chunks *chunkFetcher, limitBytes int64, logger *slog.Logger) *fleetCache {
	cache := &fleetCache{ctx: ctx, chunks: chunks, limitBytes: limitBytes, logger: logger}
	// NewLRU fails only for a size below 1.
	cache.fleets, _ = simplelru.NewLRU(maxFleetCount, func(_ string, fleet cachedFleet) {
		cache.totalBytes -= estimateFleetBytes(&fleet.Snapshot.Manifest)
		fleet.unpinChunks()
	})
	return cache
}

func estimateFleetBytes(manifest *snapshot.Manifest) int64 {
	const bitsPerHostSample = 10
	return int64(manifest.HostCount*(bitsPerHostSample*manifest.SampleCount/8)) + estimateDecodedBytes(manifest)
}

// estimateDecodedBytes returns the memory of a loaded snapshot without its chunks.
func estimateDecodedBytes(manifest *snapshot.Manifest) int64 {
	const bytesPerHost, bytesPerService, bytesPerServiceSample, bytesPerCall = 128, 6500, 4, 100
	return int64(manifest.HostCount*bytesPerHost +
		manifest.ServiceCount*(bytesPerService+bytesPerServiceSample*manifest.SampleCount) + manifest.CallCount*bytesPerCall)
}

// estimateMaxDecodedBytes is not a sum, because derived snapshots share the memory of their base.
func (c *fleetCache) estimateMaxDecodedBytes() (maxBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, fleet := range c.fleets.Values() {
		maxBytes = max(maxBytes, estimateDecodedBytes(&fleet.Snapshot.Manifest))
	}
	return maxBytes
}

func (c *fleetCache) getFleet(ctx context.Context, snapshotID string, sources *twinv1.ChunkSources) (*rehearsal.Fleet, error) {
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case result := <-c.loads.DoChan(snapshotID, func() (any, error) { return c.loadFleet(snapshotID, sources) }):
		fleet, _ := result.Val.(*rehearsal.Fleet)
		return fleet, result.Err
	}
}

// findFleet returns nil unless the snapshot is loaded.
func (c *fleetCache) findFleet(snapshotID string) *rehearsal.Fleet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	fleet, _ := c.fleets.Get(snapshotID)
	return fleet.Fleet
}

func (c *fleetCache) loadFleet(snapshotID string, sources *twinv1.ChunkSources) (*rehearsal.Fleet, error) {
	if fleet := c.findFleet(snapshotID); fleet != nil {
		return fleet, nil
	}
	manifest, err := snapshot.OpenManifest(c.ctx, snapshotID, c.chunks.getChunk)
	if err != nil {
		return nil, err
	}
	if err := snapshot.CheckModelVersion(snapshotID, manifest.ModelVersion, "this worker"); err != nil {
		return nil, err
	}
	unpinChunks := c.chunks.cache.Pin(manifest.ChunkDigests()...)
	fleet, err := c.buildFleet(snapshotID, manifest, sources)
	if err != nil {
		unpinChunks()
		return nil, err
	}
	c.mutex.Lock()
	c.fleets.Add(snapshotID, cachedFleet{fleet, unpinChunks})
	c.totalBytes += estimateFleetBytes(&fleet.Snapshot.Manifest)
	c.mutex.Unlock()
	c.evictDownTo(c.limitBytes, 1)
	return fleet, nil
}

// buildFleet derives a snapshot from its base if that is loaded, and otherwise decodes it. The
// derived ID proves that the manifest differs from its base only in the pending changes.
func (c *fleetCache) buildFleet(snapshotID string, manifest *snapshot.Manifest, sources *twinv1.ChunkSources) (*rehearsal.Fleet, error) {
	if base := c.findFleet(manifest.BaseID); base != nil {
		if derived, err := base.Derive(manifest.PendingChanges); err == nil && derived.Snapshot.ID == snapshotID {
			return derived, nil
		}
	}
	// Evicting first lets a worker replace a snapshot that does not fit in its memory twice.
	c.evictDownTo(c.limitBytes-estimateFleetBytes(manifest), 0)
	startTime := time.Now()
	if err := c.chunks.downloadSnapshot(c.ctx, snapshotID, sources); err != nil {
		return nil, err
	}
	downloadTime := time.Since(startTime)
	source, err := snapshot.OpenPacked(c.ctx, snapshotID, manifest, c.chunks.getChunk)
	if err != nil {
		return nil, err
	}
	fleet, err := rehearsal.NewFleet(source)
	if err != nil {
		return nil, err
	}
	decodeTime := time.Since(startTime) - downloadTime
	c.lastDownloadTime.Store(int64(downloadTime))
	c.lastDecodeTime.Store(int64(decodeTime))
	c.logger.Info("snapshot loaded", "snapshot", snapshotID, "hosts", manifest.HostCount,
		"download_seconds", downloadTime.Seconds(), "decode_seconds", decodeTime.Seconds())
	return fleet, nil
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
