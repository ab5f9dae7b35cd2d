package rehearsal

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kobaltline/twin/internal/verdict"
)

// storedRun is what the cache keeps of a run that does not depend on the change's edit.
type storedRun struct {
	control *verdict.Control
	// fidelity replaces control if the run measured utilization.
	fidelity  *verdict.Fidelity
	sizeBytes int64
}

type runKey [sha256.Size]byte

func computeRunKey(request RunRequest) runKey {
	encoded, _ := json.Marshal(request) // A RunRequest always encodes.
	return sha256.Sum256(encoded)
}

// ControlCache stores control runs of any number of snapshots within a memory limit, and evicts
// the least recently used. It is safe for concurrent use.
type ControlCache struct {
	mutex               sync.Mutex
	maxBytes, sizeBytes int64
	runs                *simplelru.LRU[runKey, *storedRun]
	// running holds a channel per run in progress, which is closed when the run ends.
	running map[runKey]chan struct{}
}

// NewControlCache returns a cache that holds at most maxBytes.
func NewControlCache(maxBytes int64) *ControlCache {
	cache := &ControlCache{maxBytes: maxBytes, running: map[runKey]chan struct{}{}}
	// NewLRU fails only for a non-positive size.
	cache.runs, _ = simplelru.NewLRU(math.MaxInt, func(_ runKey, run *storedRun) { cache.sizeBytes -= run.sizeBytes })
	return cache
}

// GetSizeBytes returns the estimated memory of the stored runs.
func (c *ControlCache) GetSizeBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sizeBytes
}

// getOrRun returns the stored run for request, calling execute if there is none. Concurrent callers
// share one execution. If that fails, as it does when its caller cancels, a waiting caller executes.
func (c *ControlCache) getOrRun(ctx context.Context, request RunRequest, execute func() (*storedRun, error)) (run *storedRun, err error) {
	key := computeRunKey(request)
	for {
		stored, finished := c.claim(key)
		if stored != nil {
			return stored, nil
		}
		if finished == nil {
			break
		}
		select {
		case <-finished:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	defer func() { c.release(key, run) }()
	return execute()
}

// claim returns the stored run or the channel of the run in progress. With neither, the caller must call release.
func (c *ControlCache) claim(key runKey) (*storedRun, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	run, _ := c.runs.Get(key)
	finished := c.running[key]
	if run == nil && finished == nil {
		c.running[key] = make(chan struct{})
	}
	return run, finished
}

func (c *ControlCache) release(key runKey, run *storedRun) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.running[key])
	delete(c.running, key)
	if run == nil || run.sizeBytes > c.maxBytes {
		return
	}
	c.runs.Add(key, run)
	for c.sizeBytes += run.sizeBytes; c.sizeBytes > c.maxBytes; {
		c.runs.RemoveOldest()
	}
}
