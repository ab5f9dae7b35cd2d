package outcome

import (
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// minCallerShare is the share of a service's demand that its callers must send to bound that demand.
const minCallerShare = 0.95

// Recording is a fleet with its calls indexed by callee.
type Recording struct {
	*snapshot.Fleet
	callsByCallee map[int][]snapshot.Call
}

// NewRecording indexes the calls of fleet.
func NewRecording(fleet *snapshot.Fleet) *Recording {
	recording := &Recording{fleet, map[int][]snapshot.Call{}}
	for _, call := range fleet.Calls {
		if call.Caller != call.Callee {
			recording.callsByCallee[call.Callee] = append(recording.callsByCallee[call.Callee], call)
		}
	}
	return recording
}

// readCallerRates returns the highest request rate of each caller of a service in the points that overlap span.
// share is the part of the service's demand that the callers with known rates send.
func (r *Recording) readCallerRates(service string, span Span) (rates map[string]float64, share float64) {
	callee, _ := r.FindService(service)
	rates = map[string]float64{}
	for _, call := range r.callsByCallee[callee] {
		caller := &r.Services[call.Caller]
		for index, point := range caller.Metrics {
			if span.overlapsSpan(Span{r.SampleTime(point.FirstSample - 1), r.SampleTime(getEndSample(r.Fleet, caller.Metrics, index) - 1)}) {
				rates[caller.Name] = max(rates[caller.Name], point.RequestsPerSecond.Float64())
			}
		}
		if rates[caller.Name] > 0 {
			share += call.Share.Float64()
		}
	}
	return rates, share
}

// hasCallerSurge reports whether a caller has more requests during span than the baseline allows. It also returns the callers' share of the demand.
func (p *Prediction) hasCallerSurge(recording *Recording, span Span) (hasSurge bool, share float64) {
	rates, share := recording.readCallerRates(p.Service, span)
	for caller, rate := range rates {
		hasSurge = hasSurge || rate > maxDemandFactor*p.Baseline.maxCallerRates[caller]
	}
	return hasSurge, share
}

// hasStableCallers reports whether the callers send all of the demand, and none has a surge during span.
// A higher request rate of the service then consists of their retries.
func (p *Prediction) hasStableCallers(recording *Recording, span Span) bool {
	hasSurge, share := p.hasCallerSurge(recording, span)
	return !hasSurge && share >= minCallerShare
}

// countIntervalsOfCollapse returns the number of leading intervals of span in which the service, ever since its rollout, gets more requests
// than in the baseline and serves fewer. A surge can cause that too, but rarely begins during a rollout, so those requests count as retries.
func (p *Prediction) countIntervalsOfCollapse(recording *Recording, intervals []interval, span Span) (count int) {
	if intervals[0].Start.Sub(span.Start) > 2*blockLength {
		return 0
	}
	for ; count < len(intervals); count++ {
		i := &intervals[count]
		if !p.Baseline.isExceededBy(i) || i.requestRate*(1-i.errorRate) >= p.Baseline.maxRequestRate {
			break
		}
		if hasSurge, _ := p.hasCallerSurge(recording, i.Span); hasSurge {
			break
		}
	}
	if count == 0 {
		return 0
	}
	earlier := readIntervals(recording.Fleet, p.Service, Span{p.Baseline.endedAt.Add(-2 * blockLength), p.Baseline.endedAt}, nil)
	if len(earlier) > 0 && p.Baseline.isExceededBy(&earlier[len(earlier)-1]) {
		return 0
	}
	return count
}
