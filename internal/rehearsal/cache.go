package rehearsal

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"math"
	"sync"
	"unsafe"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/differential"
)

// storedRun is what the cache keeps of a run that does not depend on the change's edit.
type storedRun struct {
	// Exactly one of control, reference and fidelity is set.
	control   *verdict.Control
	reference *reference
	fidelity  *verdict.Fidelity
	// log is nil unless the run was differential.
	log *differential.Log
	// base is the run with which log shares memory, or nil.
	base *storedRun

	// The cache sets key and sizeBytes.
	key       runKey
	sizeBytes int64
}

func newStoredRun(result *sim.Result) *storedRun {
	return &storedRun{control: verdict.NewControl(result)}
}

// measureSize estimates the memory of the run, without what it shares with its base if isBaseStored.
func (r *storedRun) measureSize(isBaseStored bool) int64 {
	if r.fidelity != nil {
		return int64(cap(r.fidelity.Services)) * int64(unsafe.Sizeof(verdict.ServiceFidelity{}))
	}
	if r.reference != nil {
		return int64(unsafe.Sizeof(*r)) + int64(cap(r.reference.measurements))*int64(unsafe.Sizeof(verdict.Measurement{}))
	}
	resultBytes := int64(len(r.control.Result.LPs)) * int64(unsafe.Sizeof(sim.LPResult{}))
	switch {
	case r.log == nil:
		return r.control.Result.SizeBytes()
	case isBaseStored:
		return resultBytes + r.log.OwnSizeBytes()
	}
	return resultBytes + r.log.SizeBytes()
}

// storedKind says what a storedRun has of its run.
type storedKind int

const (
	storedResult storedKind = iota
	// storedLog has the result and the log.
	storedLog
	// storedSummary has only a reference or a fidelity.
	storedSummary
)

type runKey struct {
	request [sha256.Size]byte
	kind    storedKind
}

func computeRunKey(request RunRequest, kind storedKind) runKey {
	encoded, _ := json.Marshal(request) // A RunRequest always encodes.
	return runKey{sha256.Sum256(encoded), kind}
}

// ControlCache stores control runs of any number of snapshots within a memory limit, and evicts
// the least recently used. It is safe for concurrent use.
type ControlCache struct {
	mutex               sync.Mutex
	maxBytes, sizeBytes int64
	runs                *simplelru.LRU[runKey, *storedRun]
	running             map[runKey]*execution
}

// execution is a run in progress. It is canceled once all of its callers are.
type execution struct {
	ctx         context.Context
	cancel      context.CancelCauseFunc
	callerCount int
	// finished is closed when the run ends, after run is set unless it failed.
	finished chan struct{}
	run      *storedRun
}

// NewControlCache returns a cache that holds at most maxBytes.
func NewControlCache(maxBytes int64) *ControlCache {
	cache := &ControlCache{maxBytes: maxBytes, running: map[runKey]*execution{}}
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

// containsRun reports whether a run is stored or in progress.
func (c *ControlCache) containsRun(key runKey) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.runs.Contains(key) || c.running[key] != nil
}

// getOrRun returns the stored run for key, calling execute if there is none. Concurrent callers share
// one execution, which a canceled caller continues while others wait. If it fails, a waiting caller executes.
func (c *ControlCache) getOrRun(ctx context.Context, key runKey, execute func(context.Context) (*storedRun, error)) (run *storedRun, err error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	stored, current, isFirst := c.joinExecution(ctx, key)
	if stored != nil {
		return stored, nil
	}
	defer context.AfterFunc(ctx, func() { c.leaveExecution(current, context.Cause(ctx)) })()
	if isFirst {
		defer func() { c.finishExecution(key, run) }()
		return execute(current.ctx)
	}
	select {
	case <-current.finished:
		if current.run != nil {
			return current.run, nil
		}
	case <-ctx.Done():
	}
	return c.getOrRun(ctx, key, execute)
}

// joinExecution returns the stored run or its execution. With isFirst, the caller must call finishExecution.
func (c *ControlCache) joinExecution(ctx context.Context, key runKey) (_ *storedRun, _ *execution, isFirst bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if run, isStored := c.runs.Get(key); isStored {
		c.touchBase(run)
		return run, nil, false
	}
	current := c.running[key]
	if isFirst = current == nil; isFirst {
		current = &execution{finished: make(chan struct{})}
		current.ctx, current.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
		c.running[key] = current
	}
	current.callerCount++
	return nil, current, isFirst
}

func (c *ControlCache) leaveExecution(current *execution, cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current.callerCount--; current.callerCount == 0 {
		current.cancel(cause)
	}
}

func (c *ControlCache) finishExecution(key runKey, run *storedRun) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.running[key]
	current.run = run
	current.cancel(nil)
	close(current.finished)
	delete(c.running, key)
	if run == nil {
		return
	}
	c.runs.Add(key, run)
	if !c.touchBase(run) {
		run.base = nil
	}
	run.key, run.sizeBytes = key, run.measureSize(run.base != nil)
	c.sizeBytes += run.sizeBytes
	c.evictExcess()
}

// touchBase makes the base of a run the most recently used, so that the memory which they share is
// counted until both are evicted. It reports whether the cache holds the base.
func (c *ControlCache) touchBase(run *storedRun) bool {
	if run == nil || run.base == nil {
		return false
	}
	stored, _ := c.runs.Get(run.base.key)
	c.touchBase(stored)
	return stored == run.base
}

func (c *ControlCache) evictExcess() {
	for c.sizeBytes > max(c.maxBytes, 0) {
		c.runs.RemoveOldest()
	}
}

// Resize changes the memory limit, and evicts the runs that exceed it.
func (c *ControlCache) Resize(maxBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maxBytes = maxBytes
	c.evictExcess()
}
