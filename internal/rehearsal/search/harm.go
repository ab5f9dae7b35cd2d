package search

import (
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
)

// docs/reference/scan.md explains these thresholds.
const (
	spanLength = spec.Duration(model.SpanLength)
	// settlingTime is the time after a fault in which harm is ordinary recovery.
	settlingTime = 10 * spec.Minute
	// An episode ends after maxEpisodeGap without harm, which exceeds the default time of a reimage.
	maxEpisodeGap      = 25 * spec.Minute
	minEpisodeDuration = 20 * spec.Minute
	minErrorRate       = 0.02
	maxDirectErrorRate = 0.5
	minOutageSeconds   = 60
	minRepairCount     = 8
	minReversalCount   = 16
)

func countSpans(duration spec.Duration) int { return int((duration + spanLength - 1) / spanLength) }

// spanHarm is the harm in one span, beyond that of the baseline.
type spanHarm struct {
	errorRate   float64
	repairCount int
}

// episode is a sequence of spans with harm in one service. endSpan is exclusive.
type episode struct {
	startSpan, endSpan                         int
	outageSeconds                              float64
	errorSpanCount, repairCount, reversalCount int
}

func (e episode) hasOutage() bool {
	return e.errorSpanCount >= countSpans(minEpisodeDuration) && e.outageSeconds >= minOutageSeconds
}

// isSustained requires more repairs than hosts, because one repair of each host is no loop.
func (e episode) isSustained(hostCount int) bool {
	hasChurn := e.endSpan-e.startSpan >= countSpans(minEpisodeDuration) && e.repairCount >= minRepairCount+hostCount
	return e.hasOutage() || hasChurn || e.reversalCount >= minReversalCount
}

// limitToNetHarm caps the harm at the sum over spans, so that harm which the baseline merely has later cancels out.
func (e episode) limitToNetHarm(spans []spanHarm) episode {
	var net episode
	net.addSpans(spans)
	e.outageSeconds, e.repairCount = min(e.outageSeconds, net.outageSeconds), min(e.repairCount, net.repairCount)
	return e
}

func (e *episode) addSpans(spans []spanHarm) {
	for _, span := range spans {
		e.outageSeconds += float64(span.errorRate * spanLength.Standard().Seconds())
		e.repairCount += span.repairCount
	}
}

func (e episode) contains(activity *model.Activity) bool {
	span := int(activity.Time / model.SpanLength)
	return e.startSpan <= span && span < e.endSpan
}

func isRepair(kind model.RecordKind) bool {
	return kind == model.RecordRestart || kind == model.RecordReimage || kind == model.RecordReplace
}

// addHarm adds the harm of report to spans, times sign.
func addHarm(spans []spanHarm, report *model.ServiceReport, sign int) {
	for index, span := range report.Spans {
		spans[index].errorRate += float64(int64(sign)*span.FailedRequests) / float64(max(span.Requests, 1))
	}
	for index := range report.Activities {
		if activity := &report.Activities[index]; isRepair(activity.Kind) {
			spans[min(int(activity.Time/model.SpanLength), len(spans)-1)].repairCount += sign * activity.HostCount
		}
	}
}

// countReversals counts the changes of scaling direction during period, in steps of two or more hosts.
func countReversals(report *model.ServiceReport, period episode) (count int) {
	var previous model.RecordKind
	for index := range report.Activities {
		activity := &report.Activities[index]
		isResize := activity.Kind == model.RecordScaleUp || activity.Kind == model.RecordScaleDown
		if isResize && activity.HostCount > 1 && activity.Kind != previous && period.contains(activity) {
			count, previous = count+1, activity.Kind
		}
	}
	return max(count-1, 0)
}

func listEpisodes(spans []spanHarm, firstSpan int) (episodes []episode) {
	for index := firstSpan; index < len(spans); index++ {
		if spans[index].errorRate < minErrorRate && spans[index].repairCount <= 0 {
			continue
		}
		if len(episodes) == 0 || index-episodes[len(episodes)-1].endSpan >= countSpans(maxEpisodeGap) {
			episodes = append(episodes, episode{startSpan: index, endSpan: index})
		}
		current := &episodes[len(episodes)-1]
		// The spans in a gap count too, so that harm which only moved in time cancels out.
		current.addSpans(spans[current.endSpan : index+1])
		current.endSpan = index + 1
		if spans[index].errorRate >= minErrorRate {
			current.errorSpanCount++
		}
	}
	return episodes
}
