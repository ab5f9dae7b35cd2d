// Package chunkcache is a worker's cache of content-addressed blobs. Pinned blobs are in memory,
// where all their users share one copy, and the most recently used ones are on disk.
package chunkcache

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/kobaltline/twin/internal/base/diskwatch"
)

const (
	// fetchTimeout bounds one fetch, which outlives the caller that started it
	// because other callers may be waiting for the same blob.
	fetchTimeout = 2 * time.Minute
	// writeDelay keeps disk writes, which only a restart needs, from delaying a download and the
	// first runs after it.
	writeDelay = time.Minute
)

// Config configures a Cache.
type Config struct {
	Directory      string
	DiskLimitBytes int64
	// UnwrittenLimitBytes bounds the blobs that wait in memory for their write. Others are written at once.
	UnwrittenLimitBytes int64
}

// Cache is safe for concurrent use.
type Cache struct {
	disk                *diskCache
	unwrittenLimitBytes int64
	loads               singleflight.Group

	mutex       sync.Mutex
	pinned      map[string]*pinnedBlob
	pinnedBytes int64
	// unwritten holds the function that writes each fetched blob and releases its pin.
	unwritten      map[string]func()
	unwrittenBytes int64
}

type pinnedBlob struct {
	// data is nil until Get has loaded the blob.
	data     []byte
	pinCount int
}

// Open creates or reopens a cache.
func Open(config Config) (*Cache, error) {
	disk, err := openDiskCache(config.Directory, config.DiskLimitBytes)
	if err != nil {
		return nil, err
	}
	return &Cache{disk: disk, unwrittenLimitBytes: config.UnwrittenLimitBytes, pinned: map[string]*pinnedBlob{}, unwritten: map[string]func(){}}, nil
}

// Close writes the fetched blobs, and returns once no fetch that is still under way can modify the directory.
func (c *Cache) Close() {
	c.Flush()
	c.disk.close()
}

// Flush writes the fetched blobs now, so that only pinned ones stay in memory.
func (c *Cache) Flush() {
	c.mutex.Lock()
	writes := slices.Collect(maps.Values(c.unwritten))
	c.mutex.Unlock()
	for _, write := range writes {
		waitForWrite(write)
	}
}

// waitForWrite is for the writes that delay a caller. One in the background does not keep the worker from its tasks.
func waitForWrite(write func()) {
	defer diskwatch.Process.StartOperation().Finish()
	write()
}

// VerifyDigest returns an error unless digest is the hexadecimal SHA-256 of data.
func VerifyDigest(digest string, data []byte) error {
	sum := sha256.Sum256(data)
	if actual := hex.EncodeToString(sum[:]); actual != digest {
		return fmt.Errorf("chunk %s has digest %s", digest, actual)
	}
	return nil
}

// Get returns the verified blob with the given digest, which the caller must not modify.
// On a miss it calls fetch, once for all concurrent callers. fetch must check its
// result with VerifyDigest.
func (c *Cache) Get(ctx context.Context, digest string, fetch func(context.Context) ([]byte, error)) ([]byte, error) {
	if decoded, err := hex.DecodeString(digest); err != nil || len(decoded) != sha256.Size {
		return nil, fmt.Errorf("chunk digest %.80q is not a hexadecimal SHA-256", digest)
	}
	load := c.loads.DoChan(digest, func() (any, error) {
		fetchContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), fetchTimeout)
		defer cancel()
		return c.loadBlob(fetchContext, digest, fetch)
	})
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case result := <-load:
		data, _ := result.Val.([]byte)
		return data, result.Err
	}
}

// Contains reports whether Get would find a blob without fetching it, unless its file is corrupt.
func (c *Cache) Contains(digest string) bool {
	c.mutex.Lock()
	blob := c.pinned[digest]
	isInMemory := blob != nil && blob.data != nil
	c.mutex.Unlock()
	return isInMemory || c.disk.markUsed(digest)
}

// Pin keeps blobs in memory, from their next Get until the one call of unpin.
func (c *Cache) Pin(digests ...string) (unpin func()) {
	c.addPins(digests, 1)
	return func() { c.addPins(digests, -1) }
}

// PinnedBytes returns the size of the blobs in memory.
func (c *Cache) PinnedBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pinnedBytes
}

func (c *Cache) addPins(digests []string, delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, digest := range digests {
		blob := c.pinned[digest]
		if blob == nil {
			blob = &pinnedBlob{}
			c.pinned[digest] = blob
		}
		blob.pinCount += delta
		if blob.pinCount == 0 {
			c.pinnedBytes -= int64(len(blob.data))
			delete(c.pinned, digest)
		}
	}
}

func (c *Cache) loadBlob(ctx context.Context, digest string, fetch func(context.Context) ([]byte, error)) (data []byte, err error) {
	defer c.Pin(digest)()
	c.mutex.Lock()
	blob := c.pinned[digest]
	data = blob.data
	c.mutex.Unlock()
	if data != nil {
		c.disk.markUsed(digest)
		return data, nil
	}
	data, isOnDisk := c.disk.readBlob(digest)
	if !isOnDisk {
		if data, err = fetch(ctx); err != nil {
			return nil, err
		}
		c.scheduleWrite(digest, data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	blob.data, c.pinnedBytes = data, c.pinnedBytes+int64(len(data))
	return data, nil
}

// scheduleWrite pins a blob until it is on disk.
func (c *Cache) scheduleWrite(digest string, data []byte) {
	unpin := c.Pin(digest)
	write := sync.OnceFunc(func() {
		defer unpin()
		c.disk.writeBlob(digest, data)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.unwrittenBytes -= int64(len(data))
		delete(c.unwritten, digest)
	})
	c.mutex.Lock()
	c.unwritten[digest], c.unwrittenBytes = write, c.unwrittenBytes+int64(len(data))
	isOverLimit := c.unwrittenBytes > c.unwrittenLimitBytes
	c.mutex.Unlock()
	if isOverLimit {
		waitForWrite(write)
	} else {
		time.AfterFunc(writeDelay, write)
	}
}
