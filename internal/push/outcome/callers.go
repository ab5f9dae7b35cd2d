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
// It returns nil unless callers with known rates send minCallerShare of the service's demand.
func (r *Recording) readCallerRates(service string, span Span) map[string]float64 {
	callee, _ := r.FindService(service)
	rates, share := map[string]float64{}, 0.0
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
	if share < minCallerShare {
		return nil
	}
	return rates
}

// hasStableCallers reports whether the callers send all of the demand, and none has more requests during span than the baseline allows.
// A higher request rate of the service then consists of their retries.
func (p *Prediction) hasStableCallers(recording *Recording, span Span) bool {
	rates := recording.readCallerRates(p.Service, span)
	for caller, rate := range rates {
		if rate > maxDemandFactor*p.Baseline.maxCallerRates[caller] {
			return false
		}
	}
	return rates != nil
}
