package verdict

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
)

// newSpikes returns error_spike measurements of consecutive services with the given severities.
func newSpikes(firstService int, severities ...spec.Ratio) (measurements []Measurement) {
	for index, severity := range severities {
		measurements = append(measurements, Measurement{Check: CheckErrorSpike, Service: firstService + index, Candidate: 10 * severity, Limit: 10})
	}
	return measurements
}

// isolateServices puts the given services into effect group 1, and the others into group 0.
func isolateServices(serviceCount int, services ...int) func() model.EffectGroups {
	groups := model.EffectGroups{GroupByService: make([]int, serviceCount), Sizes: []int{serviceCount - len(services), len(services)}}
	for _, service := range services {
		groups.GroupByService[service] = 1
	}
	return func() model.EffectGroups { return groups }
}

func listViolatingServices(comparison *Comparison) (services []int) {
	for _, violation := range comparison.ListViolations() {
		services = append(services, violation.Service)
	}
	return services
}

func TestAllowancesOfANarrowChangeApplyOnlyToTheSameServiceAndCheck(t *testing.T) {
	measurements := append(newSpikes(1, 7, 2), Measurement{Check: CheckCost, Service: 1, Candidate: 20, Limit: 10})
	comparison := Comparison{Measurements: slices.Clone(measurements), isContended: map[int]bool{1: true, 2: true}}
	comparison.AllowSensitivity(newSpikes(1, 2))
	if comparison.Measurements[0].Limit != 70 || !slices.Equal(comparison.ListViolations(), measurements[1:]) {
		t.Errorf("widened %+v to %+v", measurements, comparison.Measurements)
	}
}

func TestViolationsOfABroadChangeMustStandOutFromTheReference(t *testing.T) {
	for _, test := range []struct {
		name                    string
		measurements, reference []Measurement
		expected                []int
	}{
		{"comparable", newSpikes(0, 2, 3, 4), newSpikes(9, 2), nil},
		{"one is more severe", newSpikes(0, 2, 5, 4), newSpikes(9, 2), []int{1}},
		{"too many", newSpikes(0, 2, 2, 2, 2), newSpikes(9, 2), []int{0, 1, 2, 3}},
		{"reference within its margin", newSpikes(0, 2), newSpikes(9, 1), []int{0}},
		{"another check", newSpikes(0, 2), []Measurement{{Check: CheckChurn, Service: 9, Candidate: 90, Limit: 10}}, []int{0}},
	} {
		comparison := Comparison{Measurements: test.measurements, isBroad: true, getGroups: isolateServices(10)}
		comparison.AllowPushCost(test.reference)
		if actual := listViolatingServices(&comparison); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: services %v violate, expected %v", test.name, actual, test.expected)
		}
	}
}

func TestPlaceboExcusesOnlyErrorsAtAboutTheSameTime(t *testing.T) {
	comparison := Comparison{Measurements: newSpikes(0, 2, 2), isBroad: true, getGroups: isolateServices(10), isContended: map[int]bool{0: true, 1: true}}
	comparison.Measurements[0].Span, comparison.Measurements[1].Span = maxPlaceboSpanDistance, maxPlaceboSpanDistance+1
	comparison.AllowSensitivity(newSpikes(9, 50))
	if actual := listViolatingServices(&comparison); !slices.Equal(actual, []int{1}) {
		t.Errorf("services %v violate, expected only 1", actual)
	}
}

func TestBackgroundExcusesOnlyItsOwnEffectGroup(t *testing.T) {
	for referenceService, expected := range map[int][]int{8: {0}, 9: {1}} {
		comparison := Comparison{Measurements: newSpikes(0, 2, 2), isBroad: true, getGroups: isolateServices(10, 1, 8)}
		comparison.AllowPushCost(newSpikes(referenceService, 9))
		if actual := listViolatingServices(&comparison); !slices.Equal(actual, expected) {
			t.Errorf("reference violation in service %d: services %v violate, expected %v", referenceService, actual, expected)
		}
	}
}
