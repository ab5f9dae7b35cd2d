package pushsim

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

var slowSerial = []checker.PlanStep{{Budget: 1, Bake: 600}}

func TestHostThatIsBehindCatchesUpAfterAnAbortThatHasNotReachedIt(t *testing.T) {
	runCases(t, map[string]func(*testing.T){
		"reimaged-before-the-start": func(t *testing.T) {
			f := newFleet(t, "", 3)
			f.pushValues("A", "mode=new", atOnce)
			f.slowDownRehearsals("")
			f.findAgent("h0").reimage(parseDocument(""))
			f.advanceTime(2)
			f.startValues("B", "mode", serial)
			testsupport.RequireNoError(t, f.abortRollout("B"))
			testsupport.AssertEqual(t, "writes of h0 before the abort", len(f.listWriteTimes(0, "h0")), 1)
			f.advanceTime(3 * slowDuration)
			f.requireFiles("mode=new")
		},
		"reimaged-during-the-rollout": func(t *testing.T) {
			f := newFleet(t, "mode=old", 3)
			f.pushValues("A", "mode=new", atOnce)
			f.startValues("B", "mode=old", slowSerial)
			f.waitForHolders("mode=old", 1)
			testsupport.AssertEqual(t, "values after the first stage", f.describeValues("mode"), "new,new,old")
			f.findAgent("h0").reimage(parseDocument("mode=old"))
			f.advanceTime(5)
			testsupport.RequireNoError(t, f.abortRollout("B"))
			f.requireFiles("mode=new", "h2", "mode=old")
		},
		"reimaged-and-listed-by-the-rollback": func(t *testing.T) {
			f := newFleet(t, "mode=old", 4)
			f.startValues("A", "mode=new", slowSerial)
			f.waitForHolders("mode=new", 1)
			testsupport.AssertEqual(t, "values after the first stage", f.describeValues("mode"), "new,old,old,old")
			f.setHostsConnected(false, "h0")
			f.findAgent("h3").reimage(parseDocument("mode=new"))
			f.advanceTime(5)
			f.lossRate = 1 // No request of h3 arrives, so its permit stays pending.
			testsupport.RequireNoError(t, f.revertRollout("A"))
			f.waitUntil("the rollback's stage", func() bool {
				return slices.ContainsFunc(f.getState().ListStages(), func(stage *plan.Stage) bool { return stage.IsReverse })
			})
			testsupport.RequireNoError(t, f.abortRollout("A"))
			f.lossRate = 0
			f.connectAgents()
			f.requireFiles("mode=old", "h0", "mode=new")
		},
		"absent-since-an-earlier-write-of-the-same-value": func(t *testing.T) {
			f := newFleet(t, "mode=old", 3)
			f.pushValues("Z", "mode=first", atOnce)
			f.setHostsConnected(false, "h2")
			f.pushValues("A", "mode=new", atOnce)
			f.requireStatus("A", plan.StatusComplete)
			f.startValues("B", "mode=first", slowSerial)
			f.waitForHolders("mode=first", 2)
			testsupport.RequireNoError(t, f.abortRollout("B"))
			f.connectAgents()
			f.requireFiles("mode=new", "h0", "mode=first")
		},
	})
}

func TestAbortKeepsTheValuesOfStagesThatARestoreHasLost(t *testing.T) {
	for _, values := range []string{"mode=new", "mode"} {
		f := newFleet(t, "mode=old", 3)
		f.pushValues("Z", "mode=first", atOnce)
		f.startValues("A", values, serial)
		f.createBackup()
		f.addWebHost("h3", "mode=old")
		f.waitUntilIdle()
		f.requireHolders(values, 4)
		f.restoreBackup()
		f.advanceTime(5)
		testsupport.RequireNoError(t, f.abortRollout("A"))
		f.resumeRollout("")
		f.waitUntilIdle()
		f.requireHolders(values, 4)
		f.requireDriftedHosts("")
		testsupport.AssertEqual(t, "missing values", f.getState().ListBehind("web"), nil)
	}
}

func TestAbortKeepsTheValuesOfStagesBeforeAMigration(t *testing.T) {
	f, recorded := newMigratedFleet(t, "5bbaea3b")
	f.advanceTime(5)
	behind := f.listHosts((*plan.State).ListBehind)
	for _, name := range []string{"running", "halted"} {
		id := recorded.Rollouts[name]
		testsupport.AssertEqual(t, "rollout "+name+" has updated hosts", f.getState().CountHosts(id).Updated > 0, true)
		testsupport.RequireNoError(t, f.abortRollout(id))
	}
	testsupport.AssertEqual(t, "hosts that are behind", f.listHosts((*plan.State).ListBehind), behind)
	f.advanceTime(200)
	testsupport.AssertEqual(t, "writes after the aborts", f.listWriteTimes(0, ""), nil)
}
