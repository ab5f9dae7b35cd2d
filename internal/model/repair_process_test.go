package model_test

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/test/testsupport"
)

// A polling repair controller sleeps on this wake condition while no host fails.
func TestIdleRepairProcessObservesEveryHostCount(t *testing.T) {
	listHostCounts := func(getWake func(now controller.Millis) controller.Wake) (counts [][2]int64) {
		countsBySeed := map[uint32]int{}
		recordCount := func(call *sim.Call) error {
			var input controller.RepairInput
			err := wire.Repair.ParseInput(call.Request, &input)
			if countsBySeed[input.Seed] != input.Observation.Hosts {
				countsBySeed[input.Seed] = input.Observation.Hosts
				counts = append(counts, [2]int64{input.Now, int64(input.Observation.Hosts)})
			}
			call.Reply = wire.AppendDecision(nil, &controller.Decision{Wake: getWake(input.Now)})
			return err
		}
		newChainFleet(t, "defaults: {startup_time: 1s}").executeWithProcesses(model.RunSpec{Faults: []model.Fault{newSurge(1.6)}}, recordCount, controller.RoleRepair)
		slices.SortFunc(counts, func(a, b [2]int64) int { return slices.Compare(a[:], b[:]) })
		return counts
	}
	expected := listHostCounts(func(now controller.Millis) controller.Wake { return controller.Wake{At: now + controller.MinPeriod} })
	if last := expected[len(expected)-1]; last[0] < int64(10*minute) {
		t.Fatalf("the surge changed no host count: %v", expected)
	}
	testsupport.AssertEqual(t, "times and host counts", listHostCounts(func(controller.Millis) controller.Wake { return controller.Wake{OnChange: true} }), expected)
}
