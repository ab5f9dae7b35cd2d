package rehearsal

import (
	"fmt"
	"sync"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

// derivePushedFleet takes a result of newConeFleet, and lowers the cpu_cost of its first pushCount callers.
func derivePushedFleet(t *testing.T, base *Fleet, pushCount int) *Fleet {
	t.Helper()
	var mix snapshot.Mix
	for index := range pushCount {
		mix.Pushes = append(mix.Pushes, snapshot.Push{Service: fmt.Sprint("caller-", index), Edit: spec.Edit{Set: spec.Settings{"cpu_cost": "0.9"}}})
	}
	return testsupport.RequireValue(base.Derive(testsupport.RequireValue(base.Snapshot.DeriveMix(mix))))
}

// fullRunCounter counts the full runs of an executor.
type fullRunCounter struct {
	mutex                        sync.Mutex
	controlCount, referenceCount int
}

func (c *fullRunCounter) recordRun(run model.RunSpec, stats verdict.Stats, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case stats.Engine == engine.Differential:
	case run.Change == nil:
		c.controlCount++
	case run.IsChangeHeld:
		c.referenceCount++
	}
}

func TestReferenceRunsAreSharedByFaultsAndConfigs(t *testing.T) {
	base, counter := newConeFleet(t, ""), &fullRunCounter{}
	executor := Executor{Cache: NewControlCache(1 << 30), OnRun: counter.recordRun}
	for _, test := range []struct {
		pushCount int
		faults    string
	}{{80, ""}, {81, ""}, {81, "faults: [{kind: bad_value, services: changed, multiply: {cpu_cost: 1.2}, at: 1h, duration: 30m}]"}} {
		change, source := parseInput(t, "services: [batch], multiply: {cpu_cost: 1.15}", test.faults)
		assertVerdictEqualsFullRuns(t, derivePushedFleet(t, base, test.pushCount), change, source, executor)
		testsupport.AssertEqual(t, fmt.Sprintf("full controls and references up to %+v", test), [2]int{counter.controlCount, counter.referenceCount}, [2]int{4, 4})
	}
}

func TestOnlyAReferenceOfFewServicesHasCones(t *testing.T) {
	base := newConeFleet(t, "")
	change, source := parseInput(t, "services: [batch], multiply: {cpu_cost: 1.15}", "")
	for pushCount, expectedCount := range map[int]int{16: 3, 17: 0} {
		coneCount := 0
		for _, pair := range testsupport.RequireValue(Executor{}.Evaluate(t.Context(), derivePushedFleet(t, base, pushCount), change, source)).Pairs {
			if pair.Kind == "baseline" && pair.ConeSize > 0 {
				coneCount++
			}
		}
		testsupport.AssertEqual(t, fmt.Sprintf("cones of the baseline after %d pushes", pushCount), coneCount, expectedCount)
	}
}

func TestAVersionNeedsNoFurtherPairsAfterPushes(t *testing.T) {
	base := newConeFleet(t, "")
	change, source := parseInput(t, "services: [batch], set: {image: v2}, envelope: {cpu_cost: 1.05, startup_time: 1.1}", "")
	countPairs := func(fleet *Fleet) int {
		return len(testsupport.RequireValue(Executor{}.Evaluate(t.Context(), fleet, change, source)).Pairs)
	}
	testsupport.AssertEqual(t, "pairs after 80 pushes", countPairs(derivePushedFleet(t, base, 80)), countPairs(base))
}
