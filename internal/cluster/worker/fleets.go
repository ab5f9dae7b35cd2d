package worker

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/spill"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
)

// maxFleetCount bounds the recordings in memory, and the derived snapshots of each.
const maxFleetCount = 32

// The stages that are rehearsed together need at least minDerivedFleetCount snapshots. Each takes derivedBytesPerHost beyond its recording.
const minDerivedFleetCount, derivedBytesPerHost = 4, 50

// fleetCache holds decoded snapshots, by the ID of their recording. It always keeps the most recently used one.
type fleetCache struct {
	// ctx bounds loads, which outlive a canceled caller because they are shared.
	ctx    context.Context
	chunks *chunkFetcher
	// The cache holds any number of recordings within limitBytes, and two within twoFleetsLimitBytes.
	limitBytes, twoFleetsLimitBytes int64
	derivedLimitBytes               int64
	logger                          *slog.Logger
	loads                           sharedCalls[*rehearsal.Fleet]
	// These limits and the directory determine a snapshot's model.Storage.
	maxUnmappedBytes, maxUndividedBytes int64
	spillDirectory                      string
	// lastDownloadTime and lastDecodeTime hold the time.Duration of the phases of the latest load.
	lastDownloadTime, lastDecodeTime atomic.Int64

	mutex      sync.Mutex
	fleets     *simplelru.LRU[string, cachedFleet]
	totalBytes int64
	// loaded holds every decoded snapshot by ID. One that was evicted stays in memory while a task uses it, and is not decoded twice.
	loaded map[string]weak.Pointer[rehearsal.Fleet]
}

// cachedFleet is the first snapshot of a recording that was loaded.
type cachedFleet struct {
	*rehearsal.Fleet
	// derived holds other snapshots of the recording, by ID. They share the memory of Fleet.
	derived *lru.Cache[string, *rehearsal.Fleet]
	// unpinChunks releases the fleet's chunks, which it shares with peers and with the next window.
	unpinChunks func()
	sizeBytes   int64
}

func newFleetCache(ctx context.Context, chunks *chunkFetcher, config Config) *fleetCache {
	cache := &fleetCache{
		ctx: ctx, chunks: chunks, logger: config.Logger, limitBytes: config.ComputeMemoryShare(fleetCachePercent),
		maxUnmappedBytes: config.ComputeMemoryShare(mappedFleetPercent), maxUndividedBytes: config.ComputeMemoryShare(dividedFleetPercent),
		spillDirectory: config.DataDirectory, twoFleetsLimitBytes: config.ComputeMemoryShare(twoFleetsPercent),
		loaded: map[string]weak.Pointer[rehearsal.Fleet]{}, derivedLimitBytes: config.ComputeMemoryShare(derivedFleetPercent),
	}
	chunks.spillsSamples = cache.spillsSamples
	// NewLRU fails only for a size below 1.
	cache.fleets, _ = simplelru.NewLRU(maxFleetCount, func(_ string, fleet cachedFleet) {
		cache.totalBytes -= fleet.sizeBytes
		fleet.unpinChunks()
	})
	return cache
}

// estimateSnapshotBytes returns the memory of a decoded snapshot with its chunks, before the model prepares it.
func estimateSnapshotBytes(manifest *snapshot.Manifest) int64 {
	const bytesPerHost, bitsPerHostSample, bytesPerCall = 128, 10, 40
	return int64(manifest.HostCount*(bytesPerHost+bitsPerHostSample*manifest.SampleCount/8) + manifest.CallCount*bytesPerCall)
}

func (c *fleetCache) getFleet(ctx context.Context, snapshotID string, sources *twinv1.ChunkSources) (*rehearsal.Fleet, error) {
	if fleet := c.findFleet(snapshotID); fleet != nil {
		return fleet, nil
	}
	return c.loads.waitForCall(ctx, c.ctx, snapshotID, func(ctx context.Context) (*rehearsal.Fleet, error) {
		return c.loadFleet(ctx, snapshotID, sources)
	})
}

// findFleet returns nil unless the snapshot is loaded.
func (c *fleetCache) findFleet(snapshotID string) *rehearsal.Fleet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range c.fleets.Values() {
		fleet, _ := cached.derived.Get(snapshotID)
		if cached.Snapshot.ID == snapshotID {
			fleet = cached.Fleet
		}
		if fleet != nil {
			c.fleets.Get(fleet.GetRecordingID())
			return fleet
		}
	}
	return nil
}

func (c *fleetCache) loadFleet(ctx context.Context, snapshotID string, sources *twinv1.ChunkSources) (_ *rehearsal.Fleet, err error) {
	defer recoverPanic(c.logger, &err)
	if fleet := c.findFleet(snapshotID); fleet != nil {
		return fleet, nil
	}
	manifest, err := snapshot.OpenManifest(ctx, snapshotID, c.chunks.getChunk)
	if err != nil {
		return nil, err
	}
	if err := snapshot.CheckModelVersion(snapshotID, manifest.ModelVersion, "this worker"); err != nil {
		return nil, err
	}
	if derived := c.deriveFleet(ctx, snapshotID, manifest, sources); derived != nil {
		return derived, nil
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	unpinChunks := c.chunks.pinChunks(manifest)
	c.mutex.Lock()
	fleet := c.loaded[snapshotID].Value()
	c.mutex.Unlock()
	if fleet == nil {
		fleet, err = c.decodeFleet(ctx, snapshotID, manifest, sources)
	}
	// A superseded snapshot must not evict the latest one.
	if err = cmp.Or(err, context.Cause(ctx)); err != nil {
		unpinChunks()
		return nil, err
	}
	derivedCount := int(c.derivedLimitBytes / int64(max(1, manifest.HostCount)*derivedBytesPerHost))
	derived, _ := lru.New[string, *rehearsal.Fleet](min(max(derivedCount, minDerivedFleetCount), maxFleetCount)) // Fails only for a size below 1.
	sizeBytes := estimateSnapshotBytes(manifest) + fleet.Prepared.EstimateSizeBytes()
	c.mutex.Lock()
	c.fleets.Remove(fleet.GetRecordingID())
	c.fleets.Add(fleet.GetRecordingID(), cachedFleet{fleet, derived, unpinChunks, sizeBytes})
	c.totalBytes += sizeBytes
	maps.DeleteFunc(c.loaded, func(_ string, other weak.Pointer[rehearsal.Fleet]) bool { return other.Value() == nil })
	c.loaded[snapshotID] = weak.Make(fleet)
	c.mutex.Unlock()
	c.evictDownTo(c.limitBytes, 2)
	c.evictDownTo(c.twoFleetsLimitBytes, 1)
	return fleet, nil
}

// deriveFleet returns a derived snapshot that shares the memory of its recording, or nil if it must be decoded.
func (c *fleetCache) deriveFleet(ctx context.Context, snapshotID string, manifest *snapshot.Manifest, sources *twinv1.ChunkSources) *rehearsal.Fleet {
	if manifest.BaseID == "" {
		return nil
	}
	// This fails for a recording of an older model version, whose first derived snapshot then takes its place.
	_, _ = c.getFleet(ctx, manifest.BaseID, sources)
	c.mutex.Lock()
	cached, isCached := c.fleets.Get(manifest.BaseID)
	c.mutex.Unlock()
	if !isCached {
		return nil
	}
	source, err := cached.Snapshot.OpenDerived(ctx, snapshotID, manifest, c.chunks.getChunk)
	if err != nil {
		return nil
	}
	// The config of the latest snapshot is the most similar, and only what differs is derived.
	similar := cached.Fleet
	if others := cached.derived.Values(); len(others) > 0 {
		similar = others[len(others)-1]
	}
	derived, err := similar.Derive(source)
	if err != nil {
		return nil
	}
	cached.derived.Add(snapshotID, derived)
	return derived
}

func (c *fleetCache) decodeFleet(ctx context.Context, snapshotID string, manifest *snapshot.Manifest, sources *twinv1.ChunkSources) (*rehearsal.Fleet, error) {
	// Evicting first lets a worker replace a snapshot that does not fit in its memory twice.
	sizeBytes := estimateUnmappedBytes(manifest)
	if !c.mapsColumns(manifest) {
		sizeBytes += estimateColumnBytes(manifest)
	}
	c.evictDownTo(c.limitBytes-sizeBytes, 1)
	c.evictDownTo(c.twoFleetsLimitBytes-sizeBytes, 0)
	startTime := time.Now()
	if err := c.chunks.downloadSnapshot(ctx, snapshotID, sources); err != nil {
		return nil, err
	}
	downloadTime := time.Since(startTime)
	storage := c.selectStorage(manifest)
	var sampleFile *spill.File
	if c.spillsSamples(manifest) {
		sampleFile = storage.File
	}
	source, err := snapshot.OpenSpilled(ctx, snapshotID, manifest, c.chunks.getChunk, sampleFile)
	if err != nil {
		return nil, err
	}
	fleet, err := rehearsal.NewStoredFleet(source, storage)
	if err != nil {
		return nil, err
	}
	decodeTime := time.Since(startTime) - downloadTime
	c.lastDownloadTime.Store(int64(downloadTime))
	c.lastDecodeTime.Store(int64(decodeTime))
	c.logger.Info("snapshot loaded", "snapshot", snapshotID, "hosts", manifest.HostCount, "is_divided", storage.IsDivided,
		"download_seconds", downloadTime.Seconds(), "decode_seconds", decodeTime.Seconds())
	return fleet, nil
}

// estimateUnmappedBytes returns the heap memory of a prepared snapshot whose columns are in a file.
func estimateUnmappedBytes(manifest *snapshot.Manifest) int64 {
	return estimateSnapshotBytes(manifest) + model.EstimateTopologyBytes(manifest.ServiceCount, manifest.CallCount)
}

func estimateColumnBytes(manifest *snapshot.Manifest) int64 {
	const bytesPerHostSample, bytesPerServiceSample = 2, 16
	return int64(manifest.SampleCount) * int64(bytesPerHostSample*manifest.HostCount+bytesPerServiceSample*manifest.ServiceCount)
}

func (c *fleetCache) isDivided(manifest *snapshot.Manifest) bool {
	return estimateUnmappedBytes(manifest) > c.maxUndividedBytes
}

// spillsSamples reports whether the packed samples of a snapshot stay on disk. That doubles the time of its load, but in
// the heap they would leave no room for control runs.
func (c *fleetCache) spillsSamples(manifest *snapshot.Manifest) bool {
	return estimateUnmappedBytes(manifest) > c.maxUndividedBytes*3/5
}

func (c *fleetCache) mapsColumns(manifest *snapshot.Manifest) bool {
	return c.spillsSamples(manifest) || estimateUnmappedBytes(manifest)+estimateColumnBytes(manifest) > c.maxUnmappedBytes
}

func (c *fleetCache) selectStorage(manifest *snapshot.Manifest) (storage model.Storage) {
	storage.IsDivided = c.isDivided(manifest)
	if c.mapsColumns(manifest) {
		storage.File = spill.NewFile(c.spillDirectory, c.logger)
	}
	return storage
}

func (c *fleetCache) evictDownTo(limitBytes int64, minFleetCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.totalBytes > limitBytes && c.fleets.Len() > minFleetCount {
		c.fleets.RemoveOldest()
	}
}

// releaseMemory keeps only what the next task would have to load again: the latest recording, and its latest derived snapshot.
// The size of the rest is not estimated, since it grows with the runs that use it.
func (c *fleetCache) releaseMemory() {
	c.evictDownTo(0, 1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range c.fleets.Values() {
		for cached.derived.Len() > 1 {
			cached.derived.RemoveOldest()
		}
		for _, fleet := range append(cached.derived.Values(), cached.Fleet) {
			fleet.Prepared.ReleaseWirings()
		}
	}
}

// discardFleets makes later tasks decode every snapshot again.
func (c *fleetCache) discardFleets() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.fleets.Purge()
	clear(c.loaded)
}

func (c *fleetCache) listSnapshotIDs() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.fleets.Keys()
}

func (c *fleetCache) listDividedIDs() (recordingIDs []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range c.fleets.Values() {
		if cached.Prepared.IsDivided() {
			recordingIDs = append(recordingIDs, cached.GetRecordingID())
		}
	}
	return recordingIDs
}
