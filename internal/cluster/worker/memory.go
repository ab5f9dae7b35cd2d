package worker

import (
	"fmt"
	"runtime"
	runtimemetrics "runtime/metrics"
	"time"
)

// Percentages of the memory limit.
const (
	controlCachePercent = 35
	fleetCachePercent   = 15
	// The two latest recordings may take more, because the next one is warmed while rehearsals use the current one.
	twoFleetsPercent       = 40
	checkpointStorePercent = 10
	boundaryLogPercent     = 10
	// A snapshot that would take more than mappedFleetPercent keeps the model's telemetry in a temporary file.
	mappedFleetPercent = twoFleetsPercent / 2
	// If it would still take more than dividedFleetPercent, its runs are divided among workers.
	dividedFleetPercent = 50
	// Chunks that await their write to disk mostly belong to a loaded snapshot, and then cost nothing more.
	unwrittenChunkPercent = 25
	// Live memory above evictionPercent is taken from the caches.
	evictionPercent = 65
	// Above abortPercent, with the caches empty, the worker sheds work.
	abortPercent = 80
	// garbageCollectorPercent is the limit to give to the Go runtime, which then
	// collects as often as necessary. The rest is for memory that it does not manage.
	garbageCollectorPercent = 90
)

// executableBytes is at least the resident part of the executable, with room for the heap to overshoot its limit.
const executableBytes = 80 << 20

const memoryCheckInterval = 50 * time.Millisecond

// minControllerIdleTime keeps the transition table of a controller between the runs of one rehearsal.
const minControllerIdleTime = time.Second

// memorySavingPeriod is how long after shedWork new tasks use one core each.
const memorySavingPeriod = 10 * time.Minute

type memoryUsage struct {
	// residentBytes is the memory that the Go runtime holds from the operating system.
	residentBytes int64
	// liveBytes is the heap that was reachable in the latest of collectionCount collections.
	liveBytes       int64
	collectionCount uint64
}

func readMemoryUsage() memoryUsage {
	samples := []runtimemetrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	runtimemetrics.Read(samples)
	return memoryUsage{
		residentBytes: int64(samples[0].Value.Uint64() - samples[1].Value.Uint64()),
		liveBytes:     int64(samples[2].Value.Uint64()), collectionCount: samples[3].Value.Uint64(),
	}
}

// ComputeMemoryShare returns a percentage of the memory limit, in bytes.
func (c Config) ComputeMemoryShare(percent int64) int64 { return c.MemoryLimitBytes / 100 * percent }

// enforceMemoryLimit keeps the live heap far enough below the limit for the garbage
// collector to keep the process within it.
func (w *Worker) enforceMemoryLimit() {
	var handledCollection uint64
	limitBytes := w.config.MemoryLimitBytes
	w.config.SetRuntimeLimit(min(w.config.ComputeMemoryShare(garbageCollectorPercent), limitBytes-min(executableBytes, limitBytes/6)))
	for {
		select {
		case <-w.ctx.Done():
			return
		case <-time.After(memoryCheckInterval):
		}
		usage := readMemoryUsage()
		if usage.collectionCount != handledCollection {
			handledCollection = usage.collectionCount
			w.resizeCaches(w.config.ComputeMemoryShare(evictionPercent) - usage.liveBytes)
		}
		isExhausted := usage.liveBytes > w.config.ComputeMemoryShare(abortPercent) && len(w.client.ListExecutions())+w.node.PartitionCount() > 0
		if isExhausted {
			runtime.GC() // The evictions, or the work that was shed last, may have been enough.
			usage = readMemoryUsage()
			isExhausted = usage.liveBytes > w.config.ComputeMemoryShare(abortPercent)
		}
		w.isMemoryExhausted.Store(isExhausted)
		if isExhausted {
			w.shedWork()
		}
	}
}

// resizeCaches lets the control cache grow by headroomBytes, which may be negative.
func (w *Worker) resizeCaches(headroomBytes int64) {
	if headroomBytes < 0 {
		w.fleets.releaseMemory()
		w.goroutines.Go(func() { w.engine.Controllers.RemoveIdleControllers(minControllerIdleTime) })
	}
	cache := w.runs.getCurrentCache()
	cache.Resize(max(0, min(cache.SizeBytes()+headroomBytes, w.runs.maxBytes)))
}

// shedWork aborts the shards of other workers, whose runs resume elsewhere, or else the newest task of the lowest
// priority, which the leader assigns again.
func (w *Worker) shedWork() {
	w.lastShedAt.Store(new(time.Now()))
	if w.node.AbortPeerAttempts(w.newMemoryError()) {
		return
	}
	var selected *task
	for _, execution := range w.client.ListExecutions() {
		if t, isTask := execution.(*task); isTask && (selected == nil || t.Assignment.GetPriority() >= selected.Assignment.GetPriority()) {
			selected = t
		}
	}
	if selected != nil {
		selected.cancel(w.newMemoryError())
	}
}

func (w *Worker) hasShedWorkRecently() bool {
	shedAt := w.lastShedAt.Load()
	return shedAt != nil && time.Since(*shedAt) < memorySavingPeriod
}

func (w *Worker) newMemoryError() error {
	return fmt.Errorf("worker %s is at its %w of %d MiB (--memory-mib)", w.config.Address, errMemoryLimit, w.config.MemoryLimitBytes>>20)
}
