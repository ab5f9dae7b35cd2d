// Package outcome compares what twin predicted for completed rollouts with later recordings. journal/outcomes.md explains the design.
//
// A prediction is the steady state of the rehearsed config at the recorded request rate, so a change of the demand moves both sides.
package outcome

import (
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

const (
	// blockLength divides the time that no point of the request metrics describes. An import averages those over as long.
	blockLength = 5 * time.Minute
	// minIntervalCount consecutive intervals, or fewer that last as long as that many blocks, are evidence.
	minIntervalCount = 3
)

// Span is the time from Start until just before End.
type Span struct{ Start, End time.Time }

func (s Span) overlapsSpan(other Span) bool {
	return s.Start.Before(other.End) && other.Start.Before(s.End)
}

func (s Span) getHours() float64 { return s.End.Sub(s.Start).Hours() }

// interval holds the means of one service over some samples.
type interval struct {
	Span
	// cpu and capacity are in standard hosts, and cover the hosts that are up. hostCount includes the others.
	cpu, capacity, hostCount float64
	// requestRate is 0 if the request metrics are unknown. calleeErrorRate is the share of requests with a failed hard call.
	requestRate, errorRate, calleeErrorRate float64
	failures                                []snapshot.Failure
}

func (i *interval) getUtilization() float64 { return divide(i.cpu, i.capacity) }

// divide returns 0 if divisor is.
func divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

func sumIntervals(intervals []interval, getValue func(*interval) float64) (sum float64) {
	for index := range intervals {
		sum += getValue(&intervals[index])
	}
	return sum
}

// averageIntervals weights by duration.
func averageIntervals(intervals []interval, getValue func(*interval) float64) float64 {
	return divide(sumIntervals(intervals, func(i *interval) float64 { return getValue(i) * i.getHours() }), sumIntervals(intervals, (*interval).getHours))
}

func isEvidence(intervals []interval) bool {
	return len(intervals) >= minIntervalCount || sumIntervals(intervals, (*interval).getHours) >= (minIntervalCount*blockLength).Hours()
}

func selectIntervals(intervals []interval, isSelected func(*interval) bool) []interval {
	return slices.DeleteFunc(slices.Clone(intervals), func(i interval) bool { return !isSelected(&i) })
}

// readIntervals returns the samples of a service that lie within span and outside gaps. A point of the request metrics is a mean,
// so it counts only if all of its samples do.
func readIntervals(fleet *snapshot.Fleet, name string, span Span, gaps []Span) (intervals []interval) {
	index, isRecorded := fleet.FindService(name)
	if !isRecorded {
		return nil
	}
	points := fleet.Services[index].Metrics
	if len(points) == 0 {
		points = []snapshot.MetricsPoint{{}}
	}
	isUsable := func(first, end int) bool {
		// A sample is a mean of the time before it.
		own := Span{fleet.SampleTime(first - 1), fleet.SampleTime(end - 1)}
		return !own.Start.Before(span.Start) && !own.End.After(span.End) && !slices.ContainsFunc(gaps, own.overlapsSpan)
	}
	blockSampleCount := max(1, int(blockLength/fleet.Interval.Standard()))
	for pointIndex, point := range points {
		end := getEndSample(fleet, points, pointIndex)
		if point.RequestsPerSecond > 0 && isUsable(point.FirstSample, end) {
			read := readInterval(fleet, index, point.FirstSample, end)
			read.requestRate, read.errorRate = point.RequestsPerSecond.Float64(), point.ErrorRate.Float64()
			read.calleeErrorRate = computeCalleeErrorRate(fleet, index, point.FirstSample, end)
			intervals = append(intervals, read)
			continue
		}
		for first := point.FirstSample; first < end; first += blockSampleCount {
			if blockEnd := min(first+blockSampleCount, end); isUsable(first, blockEnd) {
				intervals = append(intervals, readInterval(fleet, index, first, blockEnd))
			}
		}
	}
	return selectIntervals(intervals, func(i *interval) bool { return i.hostCount > 0 })
}

func getEndSample(fleet *snapshot.Fleet, points []snapshot.MetricsPoint, index int) int {
	if index+1 < len(points) {
		return points[index+1].FirstSample
	}
	return fleet.SampleCount
}

func readInterval(fleet *snapshot.Fleet, serviceIndex, first, end int) interval {
	service, read := &fleet.Services[serviceIndex], interval{Span: Span{fleet.SampleTime(first - 1), fleet.SampleTime(end - 1)}}
	weight := 1 / float64(end-first)
	for sample := first; sample < end; sample++ {
		for slotIndex, cpu := range fleet.ReadCPURow(serviceIndex, sample) {
			if slot := &service.Slots[slotIndex]; slot.IsMember(sample) {
				read.cpu += weight * slot.Capacity.Float64() * float64(cpu) / snapshot.CPUScale
				read.capacity += weight * slot.Capacity.Float64()
				read.hostCount += weight
			}
		}
	}
	for _, failure := range service.Failures {
		slot := &service.Slots[failure.Slot]
		read.capacity -= weight * slot.Capacity.Float64() * float64(max(0, min(end, failure.LastSample+1)-max(first, failure.FirstSample)))
		// A host that is down from its first sample on has not started yet.
		if first <= failure.FirstSample && failure.FirstSample < end && failure.FirstSample > slot.FirstSample {
			read.failures = append(read.failures, failure)
		}
	}
	read.capacity = max(0, read.capacity)
	return read
}

// computeCalleeErrorRate takes each hard callee at its worst point within the samples from first to just before end.
func computeCalleeErrorRate(fleet *snapshot.Fleet, caller, first, end int) (errorRate float64) {
	callIndex, _ := slices.BinarySearchFunc(fleet.Calls, caller, func(call snapshot.Call, caller int) int { return call.Caller - caller })
	for ; callIndex < len(fleet.Calls) && fleet.Calls[callIndex].Caller == caller; callIndex++ {
		call, worst := &fleet.Calls[callIndex], 0.0
		points := fleet.Services[call.Callee].Metrics
		for index, point := range points {
			if call.Kind == snapshot.CallHard && call.Callee != caller && point.FirstSample < end && getEndSample(fleet, points, index) > first {
				worst = max(worst, point.ErrorRate.Float64())
			}
		}
		errorRate += call.CallerFraction.Float64() * worst
	}
	return errorRate
}
