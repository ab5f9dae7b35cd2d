package rehearsal

import (
	"context"
	"crypto/sha256"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"

	"github.com/kobaltline/twin/internal/base/runqueue"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

const (
	// maxFetchedCount bounds the stored results of other workers, which are cheap to fetch again.
	maxFetchedCount = 4
	// Each of these limits one kind of entry to a part of the cache.
	transientShareDivisor = 3
	pairShareDivisor      = 3
	// otherRecordingRetention is how long an unused control stays once controls of another recording are stored. It
	// exceeds the warming of that recording.
	otherRecordingRetention = 90 * time.Second
)

// RunID identifies a run on one recording. The snapshots that derive from the recording share it.
type RunID [sha256.Size]byte

// storedControl is a finished control run.
type storedControl struct {
	*verdict.Control
	// log is nil if only the result was needed.
	log *engine.Log
	// base is the control with whose log this one shares memory, or nil.
	base *storedControl
	cost RunCost

	// The cache sets the remaining fields.
	key               controlKey
	sizeBytes         int64
	storedAt, lastUse time.Time
}

// measureSize estimates the memory of the control, without what it shares with its base.
func (c *storedControl) measureSize() int64 {
	switch {
	case c.log == nil:
		return c.Result.SizeBytes()
	case c.base != nil:
		return c.Result.SizeBytes() + c.log.OwnSizeBytes()
	default:
		return c.Result.SizeBytes() + c.log.SizeBytes()
	}
}

type controlKey struct {
	// run omits the change of a reference run, which follows the pushes. referenceRun then has it.
	run, referenceRun       RunID
	recordingID, snapshotID string
	hasLog                  bool
	// isFetched marks a result from another worker, for which no local execution waits.
	isFetched bool
	// isTransient marks a run that few other changes need: a candidate, or the control of a later replicate.
	isTransient bool
	// isRepeated marks the second execution of a run whose first one could keep no log.
	isRepeated bool
}

// ControlCache stores control runs and pairs of any number of snapshots within a memory limit, and evicts
// the least recently used. It is safe for concurrent use.
type ControlCache struct {
	mutex               sync.Mutex
	maxBytes, sizeBytes int64
	// transientBytes is the part of sizeBytes whose keys have isTransient.
	transientBytes int64
	controls       *simplelru.LRU[controlKey, *storedControl]
	// latestLogs holds, for each run, the control with a log that was stored last.
	latestLogs map[RunID]*storedControl
	running    map[controlKey]*sharedRun
	// fetchedKeys holds the keys of the latest fetched results, oldest first.
	fetchedKeys []controlKey
	// lastSweep is when the controls of other recordings were last looked for.
	lastSweep time.Time
	// recordingID is that of the control that was stored last, and previousRecordingID that of the last other one.
	recordingID, previousRecordingID string

	// pairs takes up to a share of maxBytes, which the controls then lack.
	pairs        *pairStore
	runningPairs singleflight.Group
}

// sharedRun is a control run in progress. It is canceled once all of its callers are, and has the priority of the
// most urgent one.
type sharedRun struct {
	ctx         context.Context
	cancel      context.CancelCauseFunc
	ticket      *runqueue.Ticket
	callerCount int
	// finished is closed when the run ends, after control is set unless it failed.
	finished chan struct{}
	control  *storedControl
}

// NewControlCache returns a cache that holds at most maxBytes.
func NewControlCache(maxBytes int64) *ControlCache {
	cache := &ControlCache{maxBytes: maxBytes, latestLogs: map[RunID]*storedControl{}, running: map[controlKey]*sharedRun{}}
	cache.pairs = newPairStore(maxBytes / pairShareDivisor)
	// NewLRU fails only for a size below 1.
	cache.controls, _ = simplelru.NewLRU(math.MaxInt, func(key controlKey, evicted *storedControl) {
		cache.addSize(key, -evicted.sizeBytes)
		if cache.latestLogs[key.run] == evicted {
			delete(cache.latestLogs, key.run)
			if base := evicted.base; base != nil && base.key.run == key.run && cache.controls.Contains(base.key) {
				cache.latestLogs[key.run] = base
			}
		}
	})
	return cache
}

// SizeBytes returns the estimated memory of the stored controls and pairs.
func (c *ControlCache) SizeBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sizeBytes + c.pairs.getSizeBytes()
}

// HasLog reports whether the cache has the log of a run, for any snapshot of its recording.
func (c *ControlCache) HasLog(run RunID) bool { return c.findLatestLog(run) != nil }

func (c *ControlCache) findLatestLog(run RunID) *storedControl {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.latestLogs[run]
}

// contains reports whether a control is stored or in progress.
func (c *ControlCache) contains(key controlKey) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.controls.Contains(key) || c.running[key] != nil
}

// getOrRun returns the stored control for key, calling execute if there is none. Concurrent callers share
// one execution, which a canceled caller continues while others wait. If it fails, a waiting caller executes.
func (c *ControlCache) getOrRun(
	ctx context.Context, ticket *runqueue.Ticket, key controlKey, execute func(context.Context, *runqueue.Ticket) (*storedControl, error),
) (control *storedControl, err error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	stored, shared, isFirst := c.joinRun(ctx, ticket, key)
	if stored != nil {
		return stored, nil
	}
	defer context.AfterFunc(ctx, func() { c.leaveRun(shared, context.Cause(ctx)) })()
	if isFirst {
		defer func() { c.finishRun(key, control) }()
		return execute(shared.ctx, shared.ticket)
	}
	select {
	case <-shared.finished:
		if shared.control != nil {
			return shared.control, nil
		}
	case <-ctx.Done():
	}
	return c.getOrRun(ctx, ticket, key, execute)
}

// joinRun returns the stored control or its run. With isFirst, the caller must call finishRun.
func (c *ControlCache) joinRun(ctx context.Context, ticket *runqueue.Ticket, key controlKey) (_ *storedControl, _ *sharedRun, isFirst bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if stored, isStored := c.controls.Get(key); isStored {
		stored.lastUse = time.Now()
		c.touchBase(stored)
		return stored, nil, false
	}
	if shared := c.running[key]; shared != nil {
		shared.callerCount++
		shared.ticket.AddWaiter(ticket)
		return nil, shared, false
	}
	shared := &sharedRun{ticket: ticket.NewSharedTicket(), callerCount: 1, finished: make(chan struct{})}
	shared.ctx, shared.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	c.running[key] = shared
	return nil, shared, true
}

func (c *ControlCache) leaveRun(shared *sharedRun, cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shared.callerCount--
	if shared.callerCount == 0 {
		shared.cancel(cause)
	}
}

func (c *ControlCache) finishRun(key controlKey, control *storedControl) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shared := c.running[key]
	shared.control = control
	shared.cancel(nil)
	defer close(shared.finished) // A waiting caller reads control.key and control.base without c.mutex.
	delete(c.running, key)
	if control == nil {
		return
	}
	c.controls.Add(key, control)
	if !c.touchBase(control) {
		control.base = nil
	}
	if control.log != nil {
		c.latestLogs[key.run] = control
	}
	control.key, control.sizeBytes, control.storedAt, control.lastUse = key, control.measureSize(), time.Now(), time.Now()
	c.addSize(key, control.sizeBytes)
	c.evictSuperseded(key)
	c.evictExcess()
}

// evictSuperseded frees the controls that are unlikely to be used after the one with newKey.
func (c *ControlCache) evictSuperseded(newKey controlKey) {
	if newKey.isFetched {
		c.fetchedKeys = append(c.fetchedKeys, newKey)
	}
	if len(c.fetchedKeys) > maxFetchedCount {
		c.controls.Remove(c.fetchedKeys[0])
		c.fetchedKeys = c.fetchedKeys[1:]
	}
	if newKey.recordingID != c.recordingID {
		c.recordingID, c.previousRecordingID = newKey.recordingID, c.recordingID
	}
	if time.Since(c.lastSweep) < time.Second {
		return
	}
	c.lastSweep = time.Now()
	controls := c.controls.Values()
	hasEndedWarming := slices.ContainsFunc(controls, func(stored *storedControl) bool {
		return stored.key.recordingID == newKey.recordingID && time.Since(stored.storedAt) > otherRecordingRetention
	})
	for _, stored := range controls {
		// The controls of the current recording may be unused for any time before the next one is warmed.
		isRetained := !hasEndedWarming && stored.key.recordingID == c.previousRecordingID
		if stored.key.recordingID != newKey.recordingID && !isRetained && time.Since(stored.lastUse) > otherRecordingRetention {
			c.controls.Remove(stored.key)
		}
	}
}

// touchBase makes the base of a control the most recently used, so that the memory which they share is
// counted until both are evicted. It reports whether the cache holds the base.
func (c *ControlCache) touchBase(control *storedControl) bool {
	if control == nil || control.base == nil {
		return false
	}
	stored, _ := c.controls.Get(control.base.key)
	if stored != control.base {
		return false
	}
	stored.lastUse = time.Now()
	c.touchBase(stored)
	return true
}

func (c *ControlCache) addSize(key controlKey, sizeBytes int64) {
	c.sizeBytes += sizeBytes
	if key.isTransient {
		c.transientBytes += sizeBytes
	}
}

// evictExcess keeps the many runs of a wide change from replacing the controls that every change needs.
func (c *ControlCache) evictExcess() {
	if limit := max(c.maxBytes, 0) / transientShareDivisor; c.transientBytes > limit {
		for _, key := range c.controls.Keys() {
			if key.isTransient && c.transientBytes > limit {
				c.controls.Remove(key)
			}
		}
	}
	for limit := c.maxBytes - c.pairs.getSizeBytes(); c.sizeBytes > max(limit, 0); {
		c.controls.RemoveOldest()
	}
}

// Resize changes the memory limit, and evicts what exceeds it.
func (c *ControlCache) Resize(maxBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maxBytes = maxBytes
	c.pairs.setLimit(maxBytes / pairShareDivisor)
	c.evictExcess()
}

func (c *ControlCache) addPair(key pairKey, pair *storedPair) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pairs.addPair(key, pair)
	c.evictExcess()
}
