package verdict

import (
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

func TestSequentialTestEndsAsSoonAsTheResultIsKnown(t *testing.T) {
	// Each string holds one service's severity in successive replicates.
	for _, test := range []struct {
		name                           string
		severities                     []string
		replicateCount, confirmedCount int
	}{
		{"not nominated", []string{"199999999"}, 1, 0},
		{"severe", []string{"999999999"}, 3, 1},
		{"mild", []string{"222222222"}, 6, 1},
		{"noise moves between services", []string{"909090909", "090909090"}, 4, 0},
		{"mild and absent at once", []string{"202222222"}, 2, 0},
		{"severe with one exception", []string{"909999999"}, 6, 1},
		{"mild with one exception", []string{"222202222"}, 9, 0},
		{"mild violations accompany a severe one", []string{"999", "222", "220"}, 3, 2},
	} {
		var sequentialTest SequentialTest
		for isDone := false; !isDone; {
			var measurements []Measurement
			for service, digits := range test.severities {
				candidate := spec.Ratio(digits[sequentialTest.ReplicateCount] - '0')
				measurements = append(measurements, Measurement{Check: CheckChurn, Service: service, Candidate: candidate, Limit: 1})
			}
			isDone = sequentialTest.AddReplicate(nil, (&Comparison{Measurements: measurements}).ListViolations())
		}
		if confirmed := sequentialTest.ListConfirmed(); sequentialTest.ReplicateCount != test.replicateCount || len(confirmed) != test.confirmedCount {
			t.Errorf("%s: %d confirmed after %d replicates, expected %d after %d",
				test.name, len(confirmed), sequentialTest.ReplicateCount, test.confirmedCount, test.replicateCount)
		}
	}
}

func TestChangingVictimsConfirmOnlyIfTheyDoubleTheErrors(t *testing.T) {
	for controlErrors, expectedCount := range map[spec.Ratio]int{99: 1, 100: 0} {
		var test SequentialTest
		for isDone := false; !isDone; {
			measurements := []Measurement{{Check: CheckFailedRequests, Service: test.ReplicateCount, Candidate: 100, Limit: 1}}
			comparison := Comparison{Measurements: measurements, controlErrors: controlErrors}
			isDone = test.AddReplicate(nil, comparison.ListViolations())
		}
		if confirmed := test.ListConfirmed(); len(confirmed) != expectedCount {
			t.Errorf("control errors %d: confirmed %+v, expected %d violations", controlErrors, confirmed, expectedCount)
		}
	}
}

func TestPlaceboDismissesAViolationInAnyReplicate(t *testing.T) {
	var absent, explained SequentialTest
	violations := newSpikes(0, 9)
	for range 2 {
		absent.AddReplicate(violations, violations)
		explained.AddReplicate(violations, violations)
	}
	if absent.AddReplicate(nil, nil) {
		t.Error("one replicate without the violation ended the test")
	}
	if isDone := explained.AddReplicate(violations, nil); !isDone || len(explained.ListConfirmed()) > 0 {
		t.Errorf("isDone is %t and %+v are confirmed, expected a dismissal", isDone, explained.ListConfirmed())
	}
}

func TestChangingVictimsConfirmIfEnoughOfThemAreOrigins(t *testing.T) {
	for kind, expectedCount := range map[snapshot.CallKind]int{snapshot.CallSoft: 7, snapshot.CallHard: 0} {
		var test SequentialTest
		for isDone := false; !isDone; {
			first := 10 * test.ReplicateCount
			comparison := Comparison{Measurements: newSpikes(first, 9, 2, 2, 9, 9, 9, 9), calls: []snapshot.Call{{Caller: first + 1, Callee: first, Kind: kind}}}
			isDone = test.AddReplicate(nil, comparison.ListViolations())
		}
		if confirmed := test.ListConfirmed(); len(confirmed) != expectedCount {
			t.Errorf("%v call between two victims: confirmed %+v, expected %d violations", kind, confirmed, expectedCount)
		}
	}
}

func TestSevereViolationNeedsMoreReplicatesInALargeGroup(t *testing.T) {
	for service, expectedCount := range map[int]int{0: 6, 1: 3} {
		var test SequentialTest
		comparison := Comparison{Measurements: newSpikes(service, 9), isBroad: true, getGroups: isolateServices(2*maxSmallGroupSize, 1)}
		for isDone := false; !isDone; {
			isDone = test.AddReplicate(nil, comparison.ListViolations())
		}
		if test.ReplicateCount != expectedCount || len(test.ListConfirmed()) != 1 {
			t.Errorf("service %d: confirmed %+v after %d replicates, expected one after %d", service, test.ListConfirmed(), test.ReplicateCount, expectedCount)
		}
	}
}
