package worker

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/test/testsupport"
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

// A reference config restores every pushed key of every service.
func TestARunCanExceedTheLimitsOfAChangeFile(t *testing.T) {
	change := &spec.Change{}
	for index := range 10_001 {
		name := fmt.Sprintf("service-%05d", index)
		change.Services.Names = append(change.Services.Names, name)
		change.Edits = append(change.Edits, spec.ScopedEdit{
			Services: spec.ServiceSet{Names: []string{name}}, Zones: []string{fmt.Sprint("zone-", index%101)},
			Edit: spec.Edit{Set: spec.Settings{fmt.Sprint("option_", index%1001): "1"}},
		})
	}
	decoded, err := decodeRun(encodeRun(model.RunSpec{Change: change, IsChangeHeld: true}))
	if err != nil || !decoded.IsChangeHeld || !reflect.DeepEqual(decoded.Change, change) {
		t.Errorf("the run does not round-trip; the error is %v", err)
	}
	if err := json.Unmarshal(testsupport.RequireValue(json.Marshal(change)), &spec.Change{}); err == nil {
		t.Error("a submitted change exceeds the limits without an error")
	}
}
