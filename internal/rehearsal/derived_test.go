package rehearsal

import (
	"reflect"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestDerivedFleetGivesTheVerdictsOfFullRunsWithLessWork(t *testing.T) {
	parent, cache := newTestFleet(t, ""), NewControlCache(1<<30)
	change, _ := parseInput(t, harmlessChange, "")
	for _, pendingFields := range []string{"services: [web], set: {max_retries: 5, startup_time: 90s}", "services: [api], multiply: {cpu_cost: 1.4}"} {
		pending, _ := parseInput(t, pendingFields, "")
		derived, err := parent.Derive(snapshottest.CommitChange(t, parent.Snapshot, pending))
		testsupport.RequireNoError(t, err)
		independent, err := NewFleet(derived.Snapshot)
		testsupport.RequireNoError(t, err)
		var savedEventCount int64
		for _, source := range scenario.ListBuiltIn() {
			_, _, err := Executor{Cache: cache}.StoreControl(t.Context(), parent, testsupport.RequireValue(parent.PlanControl(change, &source)))
			testsupport.RequireNoError(t, err)
			actual, stats, err := evaluateScenario(t.Context(), derived, change, &source, Executor{Cache: cache})
			testsupport.RequireNoError(t, err)
			expected, _, err := evaluateScenario(t.Context(), independent, change, &source, ReferenceExecutor)
			testsupport.RequireNoError(t, err)
			if !reflect.DeepEqual(actual, expected) {
				t.Errorf("pending {%s}, scenario %s: verdict %+v; expected %+v", pendingFields, source.Name, actual, expected)
			}
			_, coldStats, err := evaluateScenario(t.Context(), independent, change, &source, Executor{})
			testsupport.RequireNoError(t, err)
			savedEventCount += coldStats.EventsExecuted - stats.EventsExecuted
		}
		if savedEventCount <= 0 {
			t.Errorf("pending {%s}: the parent's control runs saved %d events", pendingFields, savedEventCount)
		}
	}
}

func TestDerivedFleetKnowsTheSettingsOfItsOwnControllers(t *testing.T) {
	parent := newTestFleet(t, "")
	upgraded := spec.ControllerProcess{Executable: "./next", Digest: parent.Snapshot.ID, Settings: spec.Settings{"autoscaler.step": "2"}}
	source := testsupport.RequireValue(parent.Snapshot.DeriveMix(snapshot.Mix{Controllers: map[spec.ControllerName]spec.ControllerProcess{spec.Autoscaler: upgraded}}))
	change, overriding := parseInput(t, harmlessChange, "faults: [{kind: bad_value, services: [api], set: {autoscaler.step: 4}, at: 1h}]")
	for name, fleet := range map[string]*Fleet{
		"independent": testsupport.RequireValue(NewFleet(source)), "derived": testsupport.RequireValue(parent.Derive(source)),
	} {
		if _, err := fleet.PlanCandidate(change, overriding); err != nil {
			t.Errorf("%s fleet: %v", name, err)
		}
	}
}
