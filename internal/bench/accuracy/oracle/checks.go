package oracle

import (
	"math"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
)

// The checks of docs/reference/checks.md, with the default margins.
const (
	failedRequests = iota
	errorSpike
	recovery
	churn
	oscillation
	cost
	checkCount
)

var checkNames = [checkCount]string{"failed_requests", "error_spike", "recovery", "churn", "oscillation", "cost"}

const (
	recoverySpanCount = 6
	spikeSpanCount    = 3
	ticksPerHour      = 360
)

// difference compares one service in one pair of runs.
type difference struct {
	control, excess [checkCount]float64
	hostCount       float64
	// overloadRate is the share of requests that the control fails while the service is saturated.
	overloadRate float64
}

// outcome is one service in one run.
type outcome struct {
	errorRates                                   []float64
	repairCount, reversalCount, hours, hostCount float64
}

// isDown reports whether most requests failed in the span of an activity, or in the span before it.
func isDown(report *model.ServiceReport, activity *model.Activity) bool {
	index := activity.Time / model.SpanLength
	current, previous := report.Spans[index], report.Spans[max(index-1, 0)]
	return current.FailedRequests > current.Requests/2 || previous.FailedRequests > previous.Requests/2
}

func summarizeService(report, other *model.ServiceReport, windowHours float64) (o outcome) {
	for _, span := range report.Spans {
		o.errorRates = append(o.errorRates, float64(span.FailedRequests)/float64(max(span.Requests, 1)))
		o.hours += float64(span.HostTicks) / ticksPerHour
	}
	o.hostCount = o.hours / windowHours
	var sizes []int
	var requestedHours float64
	for _, activity := range report.Activities {
		step := activity.HostCount
		switch activity.Kind {
		case model.RecordRestart, model.RecordReimage:
			if activity.Kind == model.RecordReimage || activity.Total > 0 && (!isDown(report, &activity) || !isDown(other, &activity)) {
				o.repairCount += float64(step)
			}
		case model.RecordScaleDown:
			step = -step
			fallthrough
		case model.RecordScaleUp:
			if sizes == nil {
				sizes, requestedHours = []int{0}, float64(activity.Total)*windowHours
			}
			sizes = append(sizes, sizes[len(sizes)-1]+step)
			requestedHours += float64(step) * (windowHours - float64(activity.Time)/float64(spec.Hour))
		}
	}
	o.hours, o.reversalCount = max(o.hours, requestedHours), float64(max(0, countSwings(sizes)-1))
	return o
}

// countSwings counts the alternating moves of at least two hosts.
func countSwings(sizes []int) (count int) {
	start, direction := 0, 0
	for index, size := range sizes {
		if direction <= 0 && size-slices.Min(sizes[start:index+1]) >= 2 {
			start, direction, count = index, 1, count+1
		} else if direction >= 0 && slices.Max(sizes[start:index+1])-size >= 2 {
			start, direction, count = index, -1, count+1
		}
	}
	return count
}

// chargeMissingRequests returns the error rate of the run with less traffic, if it had failed the requests that it lacks.
func chargeMissingRequests(rate, otherRate float64, offered, otherOffered int64) float64 {
	if offered >= otherOffered {
		return rate
	}
	missing := (1 - rate) * (1 - float64(offered)/float64(otherOffered))
	if otherRate-rate > 1.5*missing {
		return rate
	}
	return max(rate, min(otherRate, rate+missing))
}

func computeMeanRate(rates []float64, spans []model.SpanMetrics, first int) float64 {
	var failed, total float64
	for index := max(first, 0); index < len(rates); index++ {
		failed += rates[index] * float64(spans[index].Requests)
		total += float64(spans[index].Requests)
	}
	return failed / max(total, 1)
}

func compareService(control, candidate *model.ServiceReport, windowHours, maxRestoredLoad float64) (d difference) {
	before, after := summarizeService(control, candidate, windowHours), summarizeService(candidate, control, windowHours)
	controlErrorRate := computeMeanRate(before.errorRates, control.Spans, 0)
	overloadRates := make([]float64, len(control.Spans))
	for index, span := range control.Spans {
		if span.Utilization.Float64() >= 0.95 {
			overloadRates[index] = before.errorRates[index]
		}
		oldRate, newRate := before.errorRates[index], after.errorRates[index]
		maxOffered := int64(maxRestoredLoad * float64(span.Requests))
		oldOffered, newOffered := min(span.OfferedRequests, maxOffered), min(candidate.Spans[index].OfferedRequests, maxOffered)
		before.errorRates[index] = chargeMissingRequests(oldRate, newRate, oldOffered, newOffered)
		after.errorRates[index] = chargeMissingRequests(newRate, oldRate, newOffered, oldOffered)
	}
	d.overloadRate = computeMeanRate(overloadRates, control.Spans, 0)
	d.hostCount = max(before.hostCount, after.hostCount)
	listValues := func(o outcome) [checkCount]float64 {
		return [checkCount]float64{
			failedRequests: computeMeanRate(o.errorRates, control.Spans, 0),
			recovery:       computeMeanRate(o.errorRates, control.Spans, len(control.Spans)-recoverySpanCount),
			churn:          o.repairCount * d.hostCount / max(o.hostCount, 1),
			oscillation:    o.reversalCount,
			cost:           o.hours,
		}
	}
	d.control = listValues(before)
	for check, value := range listValues(after) {
		d.excess[check] = value - d.control[check]
	}
	d.control[failedRequests] = controlErrorRate
	slices.Sort(before.errorRates)
	slices.Sort(after.errorRates)
	var highest, lowest float64
	for rank := max(0, len(after.errorRates)-spikeSpanCount); rank < len(after.errorRates); rank++ {
		rate := after.errorRates[rank]
		highest, lowest = max(highest, rate-before.errorRates[rank]), min(lowest, rate-before.errorRates[rank])
	}
	d.excess[errorSpike] = highest + lowest
	return d
}

// computeMargin returns the tolerated excess over a mean control value.
func computeMargin(check int, control, overloadRate, hostCount float64, isChanged bool) float64 {
	fixed := [checkCount]float64{0.001, 0.1, 0.02, 0.5*hostCount + 1, 6, 6}[check]
	relative := [checkCount]float64{0.25, 0, 0, 1, 1, 0.5}[check]
	absoluteLimit := [checkCount]float64{20, 0, 0, 6, 3, math.Inf(1)}[check] * fixed
	limited := control
	if check == failedRequests {
		limited = overloadRate
	}
	if isChanged && limited > absoluteLimit {
		return fixed
	}
	return fixed + relative*control
}
