package telemetry

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api/spec"
)

// maxInspectedHosts is the number of hosts whose timestamps determine the interval.
const maxInspectedHosts = 256

// maxSpreadsheetDay is above the number that a spreadsheet stores for any date before 2173.
const maxSpreadsheetDay = 100_000

// commonIntervalSeconds are the intervals to which an estimate within 3% is rounded, so that
// scrape jitter cannot move the grid between two recordings.
var commonIntervalSeconds = []spec.Duration{10, 15, 20, 30, 45, 60, 90, 120, 180, 240, 300}

// detectInterval returns the median over hosts of each host's regular time between samples.
func (c *collector) detectInterval(hostSpans []timeSpan) (spec.Duration, error) {
	var hostIntervals []int64
	for _, times := range c.collectInspectedTimes(hostSpans) {
		slices.Sort(times)
		times = slices.Compact(times)
		if len(times) < 2 {
			continue
		}
		gaps := make([]int64, len(times)-1)
		for i := range gaps {
			gaps[i] = times[i+1] - times[i]
		}
		hostIntervals = append(hostIntervals, findRegularGap(gaps))
	}
	if len(hostIntervals) == 0 {
		return 0, errors.New("too little coverage: no host has samples at two different times in the last six hours")
	}
	estimate := spec.Duration(findMedian(hostIntervals))
	for _, seconds := range commonIntervalSeconds {
		if common := seconds * spec.Second; max(estimate-common, common-estimate)*100 <= 3*common {
			return common, nil
		}
	}
	interval := (estimate + spec.Second/2) / spec.Second * spec.Second
	if interval == 0 && c.newestUnixMilli.Load() < maxSpreadsheetDay*int64(spec.Second) {
		return 0, errors.New("the timestamps look like spreadsheet day numbers; format the column as yyyy-mm-dd hh:mm:ss")
	}
	if interval < MinInterval || interval > MaxInterval {
		return 0, fmt.Errorf("the interval between a host's samples is %v; expected %v to %v", estimate, MinInterval, MaxInterval)
	}
	return interval, nil
}

// collectInspectedTimes returns the retained timestamps of evenly spaced hosts.
func (c *collector) collectInspectedTimes(hostSpans []timeSpan) map[int32][]int64 {
	cutoff := c.newestUnixMilli.Load() - retentionMillis
	var candidates []int
	for host, span := range hostSpans {
		if span.last >= cutoff && span.first < span.last {
			candidates = append(candidates, host)
		}
	}
	isInspected := make([]bool, len(hostSpans))
	inspectedCount := min(len(candidates), maxInspectedHosts)
	for i := range inspectedCount {
		isInspected[candidates[i*len(candidates)/inspectedCount]] = true
	}
	inspected := make([][]sample, len(c.batches))
	runInParallel(len(c.batches), func(index int) {
		retained := &c.batches[index]
		for _, packed := range retained.samples {
			if s := retained.unpack(packed); isInspected[s.host] && s.unixMilli >= cutoff {
				inspected[index] = append(inspected[index], s)
			}
		}
	})
	times := map[int32][]int64{}
	for _, s := range slices.Concat(inspected...) {
		times[s.host] = append(times[s.host], s.unixMilli)
	}
	return times
}

// findRegularGap returns the median of the gaps that span no missing sample: those under 1.5 times
// the lower quartile.
func findRegularGap(gaps []int64) int64 {
	slices.Sort(gaps)
	regularCount, _ := slices.BinarySearch(gaps, gaps[len(gaps)/4]*3/2+1)
	return gaps[regularCount/2]
}

func findMedian(values []int64) int64 {
	slices.Sort(values)
	return values[len(values)/2]
}
