package search

import (
	"slices"
	"sync"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
)

// observation compares a run with its baseline, which has neither the trigger nor a change.
type observation struct {
	*simulator
	result *model.Result
	// baseline is nil, and faultEnd is 0, for a run without faults. All of its harm counts.
	baseline *model.Result
	faultEnd spec.Duration
	// bootOutageEnd is 0 unless the boot dependencies of restartedService fail. Until then, its restarted hosts cannot
	// return, so only its errors beyond maxDirectErrorRate show that the failure spreads.
	bootOutageEnd    spec.Duration
	restartedService int
	harmByService    map[int]*serviceHarm
}

func (o *observation) decodeReport(result *model.Result, service int) (report model.ServiceReport) {
	if result != nil {
		report = o.Prepared.DecodeService(service, result.GetRecords(service))
	}
	return report
}

// serviceHarm holds one service's reports, and the harm of each span beyond that of the baseline.
type serviceHarm struct {
	report, baseline model.ServiceReport
	spans            []spanHarm
}

func (o *observation) getHarm(service int) *serviceHarm {
	if o.harmByService[service] == nil {
		harm := &serviceHarm{report: o.decodeReport(o.result, service), baseline: o.decodeReport(o.baseline, service)}
		harm.spans = make([]spanHarm, len(harm.report.Spans))
		addHarm(harm.spans, &harm.report, 1)
		addHarm(harm.spans, &harm.baseline, -1)
		o.harmByService[service] = harm
	}
	return o.harmByService[service]
}

// listInheritedErrorRates estimates, for each span, the errors that a service gets from its hard callees. As in the
// model, callees fail independently, but those in a call cycle with the service count as the worst one, damped.
func (o *observation) listInheritedErrorRates(service int) []float64 {
	const cycleDamping = 0.9
	spanCount := len(o.getHarm(service).spans)
	rates, cycleRates := make([]float64, spanCount), make([]float64, spanCount)
	listDependents := sync.OnceValue(func() []int { return listReachable(service, o.getHardCallers()) })
	for _, call := range o.listOutgoingCalls(service) {
		if call.Kind != snapshot.CallHard || call.Callee == service {
			continue
		}
		isInCycle := sync.OnceValue(func() bool { return slices.Contains(listDependents(), call.Callee) })
		for index, span := range o.getHarm(call.Callee).spans {
			switch rate := call.CallerFraction.Float64() * span.errorRate; {
			case rate <= 0:
			case isInCycle():
				cycleRates[index] = max(cycleRates[index], cycleDamping*rate)
			default:
				rates[index] += float64(rate * (1 - rates[index]))
			}
		}
	}
	for index, rate := range cycleRates {
		rates[index] += float64(rate * (1 - rates[index]))
	}
	return rates
}

// findOwnEpisode is findEpisode without the errors that the service's hard callees can explain.
func (o *observation) findOwnEpisode(service int) (_ episode, found bool) {
	// inheritedMargin covers timeouts and rounding.
	const inheritedMargin = 1.05
	spans := slices.Clone(o.getHarm(service).spans)
	for index, inherited := range o.listInheritedErrorRates(service) {
		spans[index].errorRate -= min(inheritedMargin*inherited, max(0, spans[index].errorRate))
	}
	return o.findEpisode(service, spans)
}

// findEpisode returns the longest sustained episode of a service. After a fault, only an episode that follows it
// directly counts: a fleet is chaotic, so a later one may have any cause. It modifies spans.
func (o *observation) findEpisode(service int, spans []spanHarm) (longest episode, found bool) {
	harm := o.getHarm(service)
	for index := range min(countSpans(o.bootOutageEnd), len(spans)) {
		spans[index] = spanHarm{errorRate: max(0, spans[index].errorRate-maxDirectErrorRate)}
		if service != o.restartedService {
			spans[index] = spanHarm{}
		}
	}
	period, lastStartSpan := episode{endSpan: len(spans)}, len(spans)
	if o.baseline != nil {
		period.startSpan = countSpans(o.faultEnd + settlingTime)
		lastStartSpan = max(period.startSpan+countSpans(settlingTime), countSpans(o.bootOutageEnd))
	}
	hostCount := len(o.Snapshot.Services[service].Slots)
	for _, current := range listEpisodes(spans, period.startSpan) {
		current = current.limitToNetHarm(harm.spans[current.startSpan:])
		if current.startSpan <= lastStartSpan && current.isSustained(hostCount) && current.endSpan-current.startSpan > longest.endSpan-longest.startSpan {
			longest, found = current, true
		}
	}
	if !found {
		longest = period
	}
	longest.reversalCount = max(0, countReversals(&harm.report, period)-countReversals(&harm.baseline, period))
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
