// Package chunkcache is a worker's bounded disk cache of content-addressed blobs.
//
// A file's name is the SHA-256 of its content, and every read verifies it. Nothing
// is synced: a blob that power loss damaged is fetched again.
package chunkcache

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"
)

// fetchTimeout bounds one fetch, which outlives the caller that started it
// because other callers may be waiting for the same blob.
const fetchTimeout = 2 * time.Minute

// Cache is safe for concurrent use.
type Cache struct {
	directory  string
	limitBytes int64
	loads      singleflight.Group

	// closeMutex is read-locked while a load modifies the directory.
	closeMutex sync.RWMutex
	isClosed   bool

	mutex      sync.Mutex
	sizes      *simplelru.LRU[string, int64]
	totalBytes int64
}

// Open creates or reopens the cache in directory.
func Open(directory string, limitBytes int64) (*Cache, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	cache := &Cache{directory: directory, limitBytes: limitBytes}
	cache.sizes, err = simplelru.NewLRU(math.MaxInt, func(digest string, size int64) {
		cache.totalBytes -= size
		_ = os.Remove(filepath.Join(directory, digest))
	})
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			cache.recordUse(entry.Name(), info.Size())
		}
	}
	return cache, nil
}

// Close returns once no fetch that is still under way can modify the directory.
func (c *Cache) Close() {
	c.closeMutex.Lock()
	defer c.closeMutex.Unlock()
	c.isClosed = true
}

// VerifyDigest returns an error unless digest is the hexadecimal SHA-256 of data.
func VerifyDigest(digest string, data []byte) error {
	sum := sha256.Sum256(data)
	if actual := hex.EncodeToString(sum[:]); actual != digest {
		return fmt.Errorf("chunk %s has digest %s", digest, actual)
	}
	return nil
}

// Get returns the blob with the given digest, which the caller must not modify.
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

// Contains reports whether the cache has a file for digest, without verifying it.
func (c *Cache) Contains(digest string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, exists := c.sizes.Get(digest)
	return exists
}

func (c *Cache) loadBlob(ctx context.Context, digest string, fetch func(context.Context) ([]byte, error)) ([]byte, error) {
	path := filepath.Join(c.directory, digest)
	data, err := os.ReadFile(path)
	isMiss := err != nil || VerifyDigest(digest, data) != nil
	if isMiss {
		if data, err = fetch(ctx); err != nil {
			return nil, err
		}
	}
	c.closeMutex.RLock()
	defer c.closeMutex.RUnlock()
	if c.isClosed {
		return data, nil
	}
	if isMiss {
		// With a full disk the worker carries on without caching.
		_ = os.WriteFile(path, data, 0o600)
	}
	c.recordUse(digest, int64(len(data)))
	return data, nil
}

func (c *Cache) recordUse(digest string, size int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previousSize, _ := c.sizes.Peek(digest)
	c.sizes.Add(digest, size)
	c.totalBytes += size - previousSize
	for c.totalBytes > c.limitBytes {
		c.sizes.RemoveOldest()
	}
}
