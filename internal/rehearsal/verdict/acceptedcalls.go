package verdict

import (
	"maps"
	"slices"

	"github.com/kobaltline/twin/api/spec"
)

// A service's accepted harm includes the load that its callers' earlier pushes had added. The references undo those pushes, because the callers'
// other callees have accepted nothing. So that service, and the callers that get its errors, are also compared with variants that keep the load.

// mapAcceptedCalls returns, by service, the call_factor of each caller in its variants of the references.
func (e *Evaluation) mapAcceptedCalls() map[int]map[string]spec.Ratio {
	fleet, factorsByService := &e.prepared.Snapshot.Fleet, map[int]map[string]spec.Ratio{}
	for accepted := range fleet.Services {
		factors := fleet.GetAcceptedCallFactors(e.getServiceName(accepted))
		if len(factors) == 0 {
			continue
		}
		for service, share := range computeCallerShares(fleet, e.markServices([]int{accepted})) {
			if share == 0 {
				continue
			}
			if factorsByService[service] == nil {
				factorsByService[service] = map[string]spec.Ratio{}
			}
			for _, caller := range slices.Sorted(maps.Keys(factors)) {
				factorsByService[service][caller] = max(factorsByService[service][caller], factors[caller])
			}
		}
	}
	return factorsByService
}

// keepAcceptedCalls returns a copy of reference that lowers no caller's call_factor below the one that service has accepted.
func (e *Evaluation) keepAcceptedCalls(reference *spec.Change, service int) *spec.Change {
	const key = "call_factor"
	variant, accepted := *reference, e.analysis.acceptedCalls[service]
	variant.Edits = nil
	for _, edit := range reference.Edits {
		restored, err := spec.ParseRatio(string(edit.Set[key]))
		remaining := edit
		remaining.Services.Names = slices.DeleteFunc(slices.Clone(edit.Services.Names), func(caller string) bool {
			// A later reduction of calls must hide no step.
			kept := accepted[caller]
			if index, _ := e.prepared.Snapshot.FindService(caller); kept > 0 && e.analysis.earlierEffects[index] != nil {
				kept = min(kept, e.analysis.earlierEffects[index].After.CallFactor)
			}
			if err != nil || kept <= restored {
				return false
			}
			own := edit
			own.Services.Names, own.Set = []string{caller}, maps.Clone(edit.Set)
			own.Set[key] = spec.Value(kept.String())
			variant.Edits = append(variant.Edits, own)
			return true
		})
		if len(remaining.Services.Names) > 0 || len(edit.Services.Names) == 0 {
			variant.Edits = append(variant.Edits, remaining)
		}
	}
	return &variant
}

// findReferenceMeasurement returns a subject's measurement in the trial's reference, or in the service's variant of it if that has more harm.
func (t *trial) findReferenceMeasurement(subject Subject, replicate int) Measurement {
	m := findMeasurement(t.getPair(t.reference, replicate).Measurements, subject)
	if t.analysis.acceptedCalls[subject.Service] == nil {
		return m
	}
	key := t.getKey(t.reference, replicate)
	key.AcceptingService = subject.Service + 1
	if variant := findMeasurement(t.findPair(key).Measurements, subject); variant.getExcess() > m.getExcess() {
		return variant
	}
	return m
}
