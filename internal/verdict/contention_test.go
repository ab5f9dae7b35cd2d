package verdict

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/snapshot"
	"github.com/kobaltline/twin/internal/spec"
)

func TestErrorsOfStarvedServicesCountOnlyIfTheirGroupIsWorse(t *testing.T) {
	// Service 2 is starved. Services 0, 1 and the changed service 4 inherit its errors; 3 does not.
	calls := []snapshot.Call{{Caller: 0, Callee: 1}, {Caller: 1, Callee: 2}, {Caller: 3, Callee: 2, Kind: snapshot.CallSoft}, {Caller: 4, Callee: 2}}
	var measurements []Measurement
	for service := range 5 {
		measurements = append(measurements, Measurement{Check: CheckErrorSpike, Service: service, Candidate: 1})
	}
	measurements = append(measurements, Measurement{Check: CheckRecovery, Service: 2, Candidate: 1})
	for candidateErrors, expected := range map[spec.Ratio][]Measurement{200: measurements[3:], 201: measurements} {
		group := starvedGroup{services: []int{2, 7}, controlErrors: 100, candidateErrors: candidateErrors}
		actual := slices.Clone(measurements)
		group.allowDisplacedErrors(actual, 2*spec.One, calls, func(service int) bool { return service == 4 })
		if actual = ListViolated(actual); !slices.Equal(actual, expected) {
			t.Errorf("group errors %d: kept %+v, expected %+v", candidateErrors, actual, expected)
		}
	}
}
