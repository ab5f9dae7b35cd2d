package worker

import (
	"fmt"
	"os"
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
	// The derived snapshots of one recording take up to derivedFleetPercent, or minDerivedFleetCount of them.
	derivedFleetPercent = 5
	// Chunks that await their write to disk mostly belong to a loaded snapshot, and then cost nothing more.
	unwrittenChunkPercent = 25
)

// Percentages of the result of computeHeapBudget.
const (
	// Live memory above evictionPercent is taken from the caches.
	evictionPercent = 65
	// Above abortPercent, with the caches empty, the worker sheds work.
	abortPercent = 80
	// garbageCollectorPercent is the limit to give to the Go runtime, which then
	// collects as often as necessary. The rest is for memory that it does not manage.
	garbageCollectorPercent = 90
)

const (
	// minHeapBudgetBytes is what a small fleet needs. A limit that has no room for it beside the executable is exceeded by that.
	minHeapBudgetBytes = 128 << 20
	// overshootBytes is at least what the heap grows by before a collection ends.
	overshootBytes = 48 << 20
	// A verdict and one of its runs are the least work that can end.
	minExecutionCount = 2
)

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

// readMappedBytes returns the resident memory that files back, which is mostly the executable. It is 0 without procfs.
func readMappedBytes() int64 {
	sizes, _ := os.ReadFile("/proc/self/statm")
	var virtualPages, residentPages, mappedPages int64
	_, _ = fmt.Sscan(string(sizes), &virtualPages, &residentPages, &mappedPages)
	return mappedPages * int64(os.Getpagesize())
}

// computeHeapBudget returns the part of limitBytes that mappedBytes leave to the Go runtime.
func computeHeapBudget(limitBytes, mappedBytes int64) int64 {
	return max(limitBytes-mappedBytes, min(limitBytes, minHeapBudgetBytes))
}

// computeRuntimeLimit returns the garbage collector's limit for budgetBytes.
func computeRuntimeLimit(budgetBytes int64) int64 {
	return min(budgetBytes/100*garbageCollectorPercent, budgetBytes-min(overshootBytes, budgetBytes/4))
}

// enforceMemoryLimit keeps the live heap far enough below the limit for the garbage
// collector to keep the process within it.
func (w *Worker) enforceMemoryLimit() {
	var handledCollection uint64
	var runtimeLimitBytes int64
	for limitBytes := w.config.MemoryLimitBytes; ; {
		usage, budgetBytes := readMemoryUsage(), computeHeapBudget(limitBytes, readMappedBytes())
		// Work that cannot be shed may exceed the budget, and the collector would then run without a pause.
		neededBytes := min(usage.liveBytes*100/abortPercent, limitBytes-limitBytes/6)
		if next := max(computeRuntimeLimit(budgetBytes), neededBytes); next != runtimeLimitBytes {
			runtimeLimitBytes = next
			w.config.SetRuntimeLimit(next)
		}
		if usage.collectionCount != handledCollection {
			handledCollection = usage.collectionCount
			w.resizeCaches(budgetBytes/100*evictionPercent - usage.liveBytes)
		}
		isExhausted := w.exceedsBudget(usage.liveBytes, budgetBytes)
		if isExhausted {
			runtime.GC() // The evictions, or the work that was shed last, may have been enough.
			isExhausted = w.exceedsBudget(readMemoryUsage().liveBytes, budgetBytes)
		}
		w.isMemoryExhausted.Store(isExhausted)
		if isExhausted {
			w.shedWork()
		}
		select {
		case <-w.ctx.Done():
			return
		case <-time.After(memoryCheckInterval):
		}
	}
}

// exceedsBudget reports whether the worker must shed work. A divided fleet and the least work that can end may also use the executable's part of the limit.
func (w *Worker) exceedsBudget(liveBytes, budgetBytes int64) bool {
	if liveBytes <= budgetBytes/100*abortPercent {
		return false
	}
	executionCount, partitionCount := len(w.client.ListExecutions()), w.node.PartitionCount()
	isDivisible := executionCount > minExecutionCount && len(w.fleets.listDividedIDs()) == 0
	return isDivisible || liveBytes > w.config.ComputeMemoryShare(abortPercent) && executionCount+partitionCount > 0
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
