package chunkcache

import (
	"math"
	"os"
	"path/filepath"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kobaltline/twin/internal/base/diskwatch"
)

// diskCache is a directory of bounded size. A file's name is the SHA-256 of its content, and every
// read verifies it. Nothing is synced: a blob that power loss damaged is fetched again.
type diskCache struct {
	directory  string
	limitBytes int64

	// closeMutex is read-locked while a write modifies the directory.
	closeMutex sync.RWMutex
	isClosed   bool

	mutex      sync.Mutex
	sizes      *simplelru.LRU[string, int64]
	totalBytes int64
}

func openDiskCache(directory string, limitBytes int64) (*diskCache, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	cache := &diskCache{directory: directory, limitBytes: limitBytes}
	cache.sizes, err = simplelru.NewLRU(math.MaxInt, func(digest string, size int64) {
		cache.totalBytes -= size
		_ = os.Remove(filepath.Join(directory, digest))
	})
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			cache.recordFile(entry.Name(), info.Size())
		}
	}
	return cache, nil
}

func (c *diskCache) close() {
	c.closeMutex.Lock()
	defer c.closeMutex.Unlock()
	c.isClosed = true
}

func (c *diskCache) readBlob(digest string) (data []byte, found bool) {
	if !c.markUsed(digest) {
		return nil, false
	}
	defer diskwatch.Process.StartOperation().Finish()
	data, err := os.ReadFile(filepath.Join(c.directory, digest))
	return data, err == nil && VerifyDigest(digest, data) == nil
}

func (c *diskCache) writeBlob(digest string, data []byte) {
	c.closeMutex.RLock()
	defer c.closeMutex.RUnlock()
	if !c.isClosed {
		// With a full disk the worker carries on without caching.
		_ = os.WriteFile(filepath.Join(c.directory, digest), data, 0o600)
		c.recordFile(digest, int64(len(data)))
	}
}

// markUsed makes a file the most recently used one, and reports whether it exists.
func (c *diskCache) markUsed(digest string) bool {
	defer diskwatch.Process.StartOperation().Finish() // An eviction holds the mutex while it removes a file.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, exists := c.sizes.Get(digest)
	return exists
}

func (c *diskCache) recordFile(digest string, size int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previousSize, _ := c.sizes.Peek(digest)
	c.sizes.Add(digest, size)
	c.totalBytes += size - previousSize
	for c.totalBytes > c.limitBytes {
		c.sizes.RemoveOldest()
	}
}
