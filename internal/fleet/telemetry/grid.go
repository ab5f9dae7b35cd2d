package telemetry

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/kobaltline/twin/api/spec"
)

// A cell holds the sample chosen for one host and grid time, or 0. The greatest cell wins: a down
// sample, then the sample nearest to the grid time, then the later one, then the highest CPU. A maximum
// does not depend on the order of rows.
const (
	cellDownFlag       = 1 << 31
	cellProximityShift = 14
	cellMaxProximity   = 1<<17 - 1
	cellCPUMask        = 1<<cellProximityShift - 1
)

// MaxTotalSampleCount bounds the number of hosts times the number of samples in the window.
const MaxTotalSampleCount = 2_000_000_000

// grid holds one cell per sample and host.
type grid struct {
	startUnixMilli int64
	intervalMillis int64
	sampleCount    int
	hostCount      int
	recorded       timeSpan
	cells          []atomic.Uint32
	peakMemory     []atomic.Uint32 // by host
	// hasCollision is set if two samples fell into one cell.
	hasCollision atomic.Bool
}

// resample turns the collected samples into a recording and checks its coverage.
func (c *collector) resample() (*Recording, error) {
	totals := c.mergeSinks()
	if len(c.batches) == 0 {
		return nil, errors.New("the file has no CPU sample for any host of a service")
	}
	interval, err := c.detectInterval(totals.hostSpans)
	if err != nil {
		return nil, err
	}
	cells, err := newGrid(totals.hostSpans, interval)
	if err != nil {
		return nil, err
	}
	runInParallel(len(c.batches), func(index int) { cells.storeBatch(&c.batches[index]) })
	conflicts := cells.countConflicts(c.batches)
	c.batches = nil
	if totals.hasInvalidMemory {
		clear(cells.peakMemory)
	}
	recording := &Recording{
		StartUnixMilli: cells.startUnixMilli, Interval: interval, SampleCount: cells.sampleCount,
		Series: make([]Series, cells.hostCount),
	}
	filledCounts := make([]int, cells.hostCount)
	runInParallel(cells.hostCount, func(host int) {
		recording.Series[host], filledCounts[host] = cells.extractSeries(host, totals.hostSpans[host])
		recording.Series[host].PeakMemory = uint16(cells.peakMemory[host].Load())
	})
	recording.Coverage = measureCoverage(recording, totals, filledCounts)
	return recording, cmp.Or(recording.checkConflicts(conflicts, c.options.Hosts), recording.Coverage.checkSufficient())
}

// runInParallel calls work for every index below count, giving each core a contiguous range.
func runInParallel(count int, work func(index int)) {
	var group sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		group.Go(func() {
			for index := count * worker / workerCount; index < count*(worker+1)/workerCount; index++ {
				work(index)
			}
		})
	}
	group.Wait()
}

func newGrid(hostSpans []timeSpan, interval spec.Duration) (*grid, error) {
	g := &grid{intervalMillis: int64(interval), hostCount: len(hostSpans), recorded: emptySpan}
	for _, span := range hostSpans {
		g.recorded.merge(span)
	}
	last := g.findNearestSample(g.recorded.last)
	first := max(g.findNearestSample(g.recorded.first), last-CountWindowSamples(interval)+1)
	g.startUnixMilli, g.sampleCount = int64(first)*g.intervalMillis, last-first+1
	if g.sampleCount*g.hostCount > MaxTotalSampleCount {
		return nil, fmt.Errorf("%d hosts with %d samples each exceed the limit of %d samples; use a longer interval",
			g.hostCount, g.sampleCount, MaxTotalSampleCount)
	}
	g.cells, g.peakMemory = make([]atomic.Uint32, g.sampleCount*g.hostCount), make([]atomic.Uint32, g.hostCount)
	return g, nil
}

// findNearestSample returns the index of the nearest grid time, or -1 if that is before the grid.
func (g *grid) findNearestSample(unixMilli int64) int {
	offset := unixMilli - g.startUnixMilli + g.intervalMillis/2
	if offset < 0 {
		return -1
	}
	return int(offset / g.intervalMillis)
}

// locateSample returns the cell of a sample, or nil if it precedes the window, and the sample as a cell value.
func (g *grid) locateSample(s sample) (cell *atomic.Uint32, value uint32) {
	index := g.findNearestSample(s.unixMilli)
	if index < 0 {
		return nil, 0
	}
	// The proximity identifies the timestamp to 4 ms, and is above 0 for any interval up to MaxInterval.
	distance := s.unixMilli - g.startUnixMilli - int64(index)*g.intervalMillis
	proximity := cellMaxProximity - max(distance, -distance)/4*2
	if distance < 0 {
		proximity--
	}
	value = uint32(proximity)<<cellProximityShift | uint32(s.reading&^downFlag)
	if s.reading&downFlag != 0 {
		value |= cellDownFlag
	}
	return &g.cells[index*g.hostCount+int(s.host)], value
}

func (g *grid) storeBatch(retained *batch) {
	hasCollision := false
	for index, packed := range retained.samples {
		s := retained.unpack(packed)
		cell, value := g.locateSample(s)
		if cell == nil {
			continue
		}
		if !cell.CompareAndSwap(0, value) {
			hasCollision = true
			storeMaximum(cell, value)
		}
		if retained.memory != nil {
			storeMaximum(&g.peakMemory[s.host], uint32(retained.memory[index]))
		}
	}
	if hasCollision {
		g.hasCollision.Store(true)
	}
}

func storeMaximum(target *atomic.Uint32, value uint32) {
	for current := target.Load(); value > current && !target.CompareAndSwap(current, value); {
		current = target.Load()
	}
}

// findMembership returns a host's first and last sample. Hosts are scraped at different offsets, so
// one that is less than an interval short of either end of the recording is a member up to that end.
func (g *grid) findMembership(span timeSpan) (first, last int) {
	first, last = max(0, g.findNearestSample(span.first)), g.findNearestSample(span.last)
	if span.first < g.recorded.first+g.intervalMillis {
		first = 0
	}
	if span.last > g.recorded.last-g.intervalMillis {
		last = g.sampleCount - 1
	}
	return first, last
}

// extractSeries fills each gap with the sample before it, and a leading gap with the sample after it.
func (g *grid) extractSeries(host int, span timeSpan) (series Series, filledCount int) {
	if span == emptySpan {
		return Series{}, 0
	}
	first, last := g.findMembership(span)
	held := uint32(0)
	for index := first; index <= last && held == 0; index++ {
		held = g.cells[index*g.hostCount+host].Load()
	}
	if held == 0 {
		return Series{}, 0
	}
	series = Series{FirstSample: first, CPU: make([]uint16, last-first+1)}
	wasDown := false
	for index := first; index <= last; index++ {
		if cell := g.cells[index*g.hostCount+host].Load(); cell != 0 {
			held = cell
		} else {
			filledCount++
		}
		series.CPU[index-first] = uint16(held & cellCPUMask)
		isDown := held&cellDownFlag != 0
		if isDown && wasDown {
			series.Outages[len(series.Outages)-1].LastSample = index
		} else if isDown {
			series.Outages = append(series.Outages, Outage{index, index})
		}
		wasDown = isDown
	}
	return series, filledCount
}
