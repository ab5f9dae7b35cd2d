package verdict

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

func TestImprovementsExcuseOnlyContendedServicesThatAreNotNamed(t *testing.T) {
	// Services 2 and 7 are starved. Services 0, 1 and the named service 4 inherit the errors of 2; 3 does not.
	calls := []snapshot.Call{{Caller: 0, Callee: 1}, {Caller: 1, Callee: 2}, {Caller: 3, Callee: 2, Kind: snapshot.CallSoft}, {Caller: 4, Callee: 2}}
	for improved, expected := range map[int][]int{7: {3, 4}, 8: {0, 1, 2, 3, 4}, 4: {0, 1, 2, 3, 4}} {
		comparison := Comparison{Measurements: newSpikes(0, 2, 2, 2, 2, 2), calls: calls, isContended: map[int]bool{2: true, 7: true}}
		comparison.allowContention(newSpikes(improved, 2), func(service int) bool { return service == 4 })
		if actual := listViolatingServices(&comparison); !slices.Equal(actual, expected) {
			t.Errorf("service %d improves: services %v violate, expected %v", improved, actual, expected)
		}
	}
}
