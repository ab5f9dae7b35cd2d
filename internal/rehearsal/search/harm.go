package search

import (
	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
)

// docs/scan.md explains these thresholds.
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
		for _, span := range spans[current.endSpan : index+1] {
			current.outageSeconds += float64(span.errorRate * spanLength.Standard().Seconds())
			current.repairCount += span.repairCount
		}
		current.endSpan = index + 1
		if spans[index].errorRate >= minErrorRate {
			current.errorSpanCount++
		}
	}
	return episodes
}

// observation compares a run with its baseline, which has neither the trigger nor a change.
type observation struct {
	*simulator
	result *model.Result
	// baseline is nil, and faultEnd is 0, for a run without faults. All of its harm counts.
	baseline *model.Result
	faultEnd spec.Duration
	// bootOutageEnd is 0 unless both runs have an outage of boot dependencies. Until then, the restarted hosts cannot
	// return, so only the errors beyond maxDirectErrorRate show that the failure spreads.
	bootOutageEnd spec.Duration
}

func (o *observation) decodeReport(result *model.Result, service int) (report model.ServiceReport) {
	if result != nil {
		report = o.Prepared.DecodeService(service, result.GetRecords(service))
	}
	return report
}

// findEpisode returns the longest sustained episode of a service. After a fault, only an episode that follows it
// directly counts: a fleet is chaotic, so a later one may have any cause.
func (o *observation) findEpisode(service int) (longest episode, found bool) {
	report, baseline := o.decodeReport(o.result, service), o.decodeReport(o.baseline, service)
	spans := make([]spanHarm, len(report.Spans))
	addHarm(spans, &report, 1)
	addHarm(spans, &baseline, -1)
	for index := range min(countSpans(o.bootOutageEnd), len(spans)) {
		spans[index] = spanHarm{errorRate: max(0, spans[index].errorRate-maxDirectErrorRate)}
	}
	period, lastStartSpan := episode{endSpan: len(spans)}, len(spans)
	if o.baseline != nil {
		period.startSpan = countSpans(o.faultEnd + settlingTime)
		lastStartSpan = max(period.startSpan+countSpans(settlingTime), countSpans(o.bootOutageEnd))
	}
	hostCount := len(o.Snapshot.Services[service].Slots)
	for _, current := range listEpisodes(spans, period.startSpan) {
		if current.startSpan <= lastStartSpan && current.isSustained(hostCount) && current.endSpan-current.startSpan > longest.endSpan-longest.startSpan {
			longest, found = current, true
		}
	}
	if !found {
		longest = period
	}
	longest.reversalCount = max(0, countReversals(&report, period)-countReversals(&baseline, period))
	return longest, longest.isSustained(hostCount)
}

func (o *observation) describeHarm(e episode, affectedServiceCount int) api.Harm {
	start, end := o.faultEnd, min(spec.Duration(e.endSpan)*spanLength, o.Snapshot.Duration())
	if o.baseline == nil {
		start = spec.Duration(e.startSpan) * spanLength
	}
	return api.Harm{
		DurationSeconds: (end - start).Standard().Seconds(), Recovers: end+maxEpisodeGap <= o.Snapshot.Duration(),
		OutageSeconds: float64(max(0, int(e.outageSeconds))), RepairCount: max(0, e.repairCount), ReversalCount: e.reversalCount,
		AffectedServiceCount: affectedServiceCount,
	}
}
