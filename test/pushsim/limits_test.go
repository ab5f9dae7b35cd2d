package pushsim

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/pushsim/checker"
)

func TestOversizedStagesAndRollbacksAreDivided(t *testing.T) {
	f := newFleet(t, "mode=old", 12)
	f.isOversized = func(decision *plan.Decision) bool {
		return decision.Charge != nil && len(decision.Charge.Stage.Writes) > 1
	}
	f.pushValues("A", "mode=new", atOnce)
	f.requireFiles("mode=new")
	f.revertRollouts("A")
	f.requireFiles("mode=old")
}

func TestOversizedStartIsRefused(t *testing.T) {
	f := newFleet(t, "mode=old", 2)
	f.isOversized = func(decision *plan.Decision) bool { return decision.NeedsRollback }
	f.queueValues("A", "mode=new", plan.Request{})
	f.waitUntilIdle()
	f.requireStatus("A", plan.StatusRefused)
}

func TestCatchUpsWithDifferentEndedRolloutsRunSideBySide(t *testing.T) {
	const bakeSeconds = 30
	f, services := newFleet(t, "mode=old", 0), []string{"api", "batch", "web"}
	var absent []string
	for _, service := range services {
		for index := range 4 {
			f.addHost(checker.Host{Name: fmt.Sprint(service, index), Service: service, Zone: zones[0]}, parseDocument("mode=old"))
		}
		absent = append(absent, service+"0")
	}
	f.advanceTime(5)
	f.setHostsConnected(false, absent...)
	pushToServices := func(id, values string, targets ...string) {
		change := newChange(id, values, []checker.PlanStep{{Budget: 4, Bake: bakeSeconds}}, "")
		change.Services = targets
		f.startChange(change)
		f.waitUntil("the completion of "+id, func() bool { return f.statuses[id] == plan.StatusComplete })
	}
	pushToServices("wide", "mode=new", services...)
	for _, service := range services {
		pushToServices(service, "banner=new", service)
	}
	f.setHostsConnected(true, absent...)
	f.advanceTime(bakeSeconds - 1)
	f.requireHolders("mode=new banner=new", 12)
}
