package promimport

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

// countLookbackSamples returns the number of samples for which a range function outlasts its series.
func (s *server) countLookbackSamples() int { return int(telemetry.MaxInterval/s.window.Interval) + 1 }

// formatPredecessorName names a host whose name a later one took. A recording has one membership for each name.
func formatPredecessorName(name string, index int) string { return fmt.Sprintf("%s~%d", name, index+1) }

// fetchStaleSamples finds the samples at which no series of selector was scraped for over twice the usual time. While
// Prometheus is down it writes no staleness markers, so its queries repeat the last values for minutes.
func (t *hostTable) fetchStaleSamples(ctx context.Context, selector string, hosts model.LabelValues) error {
	scrapeTimes := map[int]float64{} // in Unix seconds, by sample
	// The line break ends a final comment of selector.
	expression := "max(timestamp(" + selector + "\n))"
	query := &rangeQuery{flag: "the scrape times of " + selector, expression: expression, addSeries: func(stream *model.SampleStream) error {
		for sample, seconds := range t.server.listFiniteValues(stream) {
			scrapeTimes[sample] = max(scrapeTimes[sample], seconds)
		}
		return nil
	}}
	if err := t.server.fetchRange(ctx, query, hosts); err != nil {
		return err
	}
	period := findScrapePeriod(slices.Compact(slices.Sorted(maps.Values(scrapeTimes))))
	for sample, seconds := range scrapeTimes {
		t.isStale[sample] = t.isStale[sample] || float64(t.server.window.SampleTime(sample).UnixMilli())/1000-seconds > 2*period
	}
	return nil
}

// findScrapePeriod returns the longest usual time between two of the sorted scrapeTimes. The median would be too
// short, because a few targets divide the scrape interval unevenly.
func findScrapePeriod(scrapeTimes []float64) float64 {
	var periods []float64
	for index := 1; index < len(scrapeTimes); index++ {
		periods = append(periods, scrapeTimes[index]-scrapeTimes[index-1])
	}
	if len(periods) == 0 {
		return math.Inf(1)
	}
	slices.Sort(periods)
	return periods[len(periods)*95/100]
}

// listMonitoredSamples reports for each sample whether any host has `up`. Where none has, Prometheus itself was down.
func (t *hostTable) listMonitoredSamples() []bool {
	isMonitored := make([]bool, t.server.window.SampleCount)
	for _, source := range t.byLabel {
		for sample, up := range source.up {
			isMonitored[sample] = isMonitored[sample] || up != missingValue
		}
	}
	return isMonitored
}

// findReturns returns the samples at which a target is back after more than maxGap monitored samples without `up`.
func (h *host) findReturns(isMonitored []bool, maxGap int) (samples []int) {
	gap, hasCPU := 0, false
	for sample, up := range h.up {
		if up == missingValue {
			if isMonitored[sample] {
				gap++
			}
			continue
		}
		if hasCPU && gap > maxGap && slices.Max(h.cpu[sample:]) != missingValue {
			samples, hasCPU = append(samples, sample), false
		}
		gap, hasCPU = 0, hasCPU || h.cpu[sample] != missingValue
	}
	return samples
}

// splitPredecessor moves the samples before end to a new host.
func (h *host) splitPredecessor(name string, end int) *host {
	predecessor := *h
	predecessor.name, predecessor.up = name, slices.Repeat([]int8{missingValue}, len(h.up))
	for sample := range end {
		predecessor.up[sample], h.up[sample] = h.up[sample], missingValue
	}
	h.discardBoot(end)
	return &predecessor
}

// discardBoot removes `up` from start to the next CPU value: a target is down from its discovery until it has booted,
// which is not a failure.
func (h *host) discardBoot(start int) {
	for sample := start; sample < len(h.up) && h.cpu[sample] == missingValue; sample++ {
		h.up[sample] = missingValue
	}
}

// findShutdown returns the first of the samples at which a target was down before service discovery removed it for
// good, or -1 if it was not, or if there are more than maxDownCount of them.
func (h *host) findShutdown(isMonitored []bool, maxDownCount int) int {
	end := len(h.up)
	for end > 0 && h.up[end-1] == missingValue {
		end--
	}
	start := end
	for start > 0 && h.up[start-1] == 0 {
		start--
	}
	if start == 0 || start == end || end-start > maxDownCount || !slices.Contains(isMonitored[end:], true) {
		return -1
	}
	return start
}

// discardScaleDowns removes the down samples of the hosts of one service that were shut down on purpose. `up` is the
// same for a crashed host that was then removed, but that one is replaced: the service regains its size.
func (t *hostTable) discardScaleDowns(members []*host, isMonitored []bool) {
	const replacementTime = 15 * spec.Minute
	shutdowns := map[int][]*host{}
	for _, member := range members {
		if start := member.findShutdown(isMonitored, t.server.countLookbackSamples()); start > 0 {
			shutdowns[start] = append(shutdowns[start], member)
		}
	}
	for start, hosts := range shutdowns {
		end := min(start+int(replacementTime/t.server.window.Interval), len(isMonitored))
		replacementCount := 0
		for _, member := range members {
			if member.up != nil && !slices.Contains(member.up[:start], 1) && slices.Contains(member.up[start:end], 1) {
				replacementCount++
			}
		}
		for _, removed := range hosts[min(replacementCount, len(hosts)):] {
			for sample := start; sample < len(removed.up); sample++ {
				removed.up[sample] = missingValue
			}
		}
	}
}

// checkOneLocation refuses series that are in different zones or regions for more than maxOverlap common samples.
func (h *host) checkOneLocation(labels topologyLabels, maxOverlap int) error {
	for _, first := range h.series {
		for _, second := range h.series {
			for _, label := range []model.LabelName{labels.region, labels.zone} {
				if a, b := first.labels[label], second.labels[label]; a != "" && a < b && countCommonSamples(first, second) > maxOverlap {
					return fmt.Errorf("it is in %s %q and %q at the same time, so several hosts have that name; "+
						"set --host-label to a unique label, or narrow --selector", label, a, b)
				}
			}
		}
	}
	return nil
}

// countCommonSamples returns the length of the longest run of samples at which both series have a value.
func countCommonSamples(first, second *cpuSeries) (longest int) {
	length := 0
	for sample, value := range first.values {
		if length++; value == missingValue || second.values[sample] == missingValue {
			length = 0
		}
		longest = max(longest, length)
	}
	return longest
}
