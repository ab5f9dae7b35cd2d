package worker

import (
	"reflect"
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/model"
)

func newRunWithFaults(serviceLists ...[]int) model.RunSpec {
	run := model.RunSpec{Replicate: 5, Cone: &model.Cone{Services: []int{4, 9}, IsWide: true}}
	for _, services := range serviceLists {
		run.Faults = append(run.Faults, model.Fault{Services: slices.Clone(services)})
		run.Cone.Faults = append(run.Cone.Faults, model.Fault{Services: slices.Clone(services)})
	}
	return run
}

func listServiceIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// A nil list selects all services, and an empty one none.
func TestEncodedRunKeepsItsSelectors(t *testing.T) {
	for _, lists := range [][][]int{nil, {nil, {}, {7}, {3, 4, 90}}, {nil, {}, listServiceIndexes(40_000)}} {
		run := newRunWithFaults(lists...)
		decoded, err := decodeRun(encodeRun(run))
		if expected := newRunWithFaults(lists...); err != nil || !reflect.DeepEqual(decoded, expected) || !reflect.DeepEqual(run, expected) {
			t.Errorf("a run with %d faults was modified or does not round-trip; the error is %v", len(lists), err)
		}
	}
}

// The last decision requests 20 pairs with their controls, of each kind. One message lists 2 MiB of requests.
func TestFaultsOnAllServicesOfALargeFleetFitInOneMessage(t *testing.T) {
	const maxRunBytes = 2 << 20 / (20 * 2 * 2)
	services := listServiceIndexes(28_000)
	if size := len(encodeRun(newRunWithFaults(services, services, services))); size > maxRunBytes {
		t.Errorf("the run has %d bytes: expected at most %d", size, maxRunBytes)
	}
}
