package pushsim

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/push/gate"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

// abortWithUnappliedPermit aborts a new rollout once h0 has a permit that it does not apply.
func (f fleet) abortWithUnappliedPermit(id, values string) {
	host := f.findAgent("h0")
	host.isReadOnly, host.beforeApply = true, func() { host.setConnected(false) }
	f.startValues(id, values, []checker.PlanStep{{Budget: 4, Bake: 600}})
	f.waitUntil("the permit of h0", func() bool { return !host.isConnected })
	f.advanceTime(2)
	testsupport.RequireNoError(f.t, f.abortRollout(id))
	host.isReadOnly, host.beforeApply = false, nil
	host.restart()
	host.setConnected(true)
	f.waitUntilIdle()
}

// A seed's history changes with every change of the product's messages, so each fault that one has found has a case here, or in another test.
func TestRulesThatSeedsHaveFound(t *testing.T) { runCases(t, seedCases) }

var seedCases = map[string]func(*testing.T){
	"kept-value-outlasts-a-later-rollout": func(t *testing.T) {
		f := newFleet(t, "mode=old", 1)
		f.abortWithUnappliedPermit("A", "mode=aborted")
		f.requireFiles("mode=old")
		f.pushValues("B", "mode=new", atOnce)
		f.revertRollouts("B")
		f.requireFiles("mode=old")
	},
	"kept-value-ends-with-its-own-rollout": func(t *testing.T) {
		f := newFleet(t, "mode=old", 1)
		f.startValues("A", "mode=first", observableSerial)
		f.waitForHolders("mode=first", 1)
		f.advanceTime(1)
		testsupport.RequireNoError(t, f.abortRollout("A"))
		f.abortWithUnappliedPermit("B", "mode=second")
		f.requireFiles("mode=first")
		f.revertRollouts("A")
		f.requireFiles("mode=old")
	},
	"committed-mix-has-a-kept-value": func(t *testing.T) {
		f := newFleet(t, "mode=old", 1)
		f.abortWithUnappliedPermit("A", "mode=aborted")
		var rehearsed []string
		f.getRehearsalDuration = func(rehearsal gate.Rehearsal) int {
			candidate := rehearsal.Mixes[len(rehearsal.Mixes)-1].Candidate["web"].Revision
			rehearsed = append(rehearsed, decodeValue(candidate.SelectConfig(f.getState().GetHost("h0").GetScope()).GetValue("mode")))
			return 0
		}
		f.pushValues("B", "size=new", atOnce)
		testsupport.AssertEqual(t, "rehearsed values", slices.Compact(rehearsed), []string{"old"})
	},
	"moved-host-gets-no-pushed-member-back": func(t *testing.T) {
		f := newFleet(t, "db.host=old db.user=old", 1)
		f.pushValues("A", "db.host=new", atOnce)
		f.pushValues("B", "db=", atOnce)
		f.findAgent("h0").moveToService("api")
		f.requireFiles("db.host=old db.user=old")
	},
	"last-host-gives-a-key-no-default": func(t *testing.T) {
		f := newFleet(t, "mode=first", 1)
		departed := f.addWebHost("departed", "mode=second")
		f.advanceTime(2)
		f.pushValues("A", "mode=new", atOnce)
		f.removeHost(departed)
		testsupport.RequireNoError(t, f.removeHosts("departed"))
		f.revertRollouts("A")
		f.addWebHost("new", "")
		f.requireFiles("mode=first", "new", "")
	},
	"reimaged-host-gets-the-first-stage": func(t *testing.T) {
		f := newFleet(t, "mode=old", 1)
		host := f.findAgent("h0")
		host.beforeApply = func() {
			host.beforeApply = nil
			f.haltRollout("A")
			host.restart()
		}
		f.pushValues("A", "mode=new", serial)
		host.reimage(parseDocument("mode=other"))
		f.advanceTime(5)
		f.resumeRollout("A")
		f.requireFiles("mode=new")
		f.requireStatus("A", plan.StatusComplete)
	},
	"edit-before-the-report-skips-no-bake": func(t *testing.T) {
		const bake = 60
		f := newFleet(t, "mode=old size=old", 2)
		isEdited := false
		f.failsHealthCheck = func(a *agent) bool {
			if !isEdited && a.file["size"] == "new" {
				isEdited = true
				a.editFile("size", "edited")
			}
			return false
		}
		f.startValues("A", "mode=new size=new", []checker.PlanStep{{Budget: 1, Bake: bake}})
		f.waitForHolders("mode=new", 1)
		f.advanceTime(bake - 2)
		testsupport.AssertEqual(t, "writes within the bake", len(f.listWriteTimes(0, "")), 1)
	},
	"removal-of-a-member-restores-an-own-scalar": func(t *testing.T) {
		f := newFleet(t, "db.pool.max=old", 3)
		f.addWebHost("scalar", "db.pool=own")
		f.advanceTime(2)
		f.setHostsConnected(false, "scalar")
		f.pushValues("A", "db.pool=", atOnce)
		f.revertRollouts("A")
		f.pushValues("B", "db.pool.max=new", atOnce)
		f.connectAgents()
		f.requireFiles("db.pool.max=new")
		f.pushValues("C", "db.pool.max=", serial)
		f.requireFiles("", "scalar", "db.pool=own")
		f.requireStatus("C", plan.StatusComplete)
	},
	"removal-of-a-member-delivers-no-halted-parent": func(t *testing.T) {
		f := newFleet(t, "db.pool.max=old", 3)
		f.setHostsConnected(false, "h0")
		f.pushValues("A", "db.pool=halted", atOnce)
		f.haltRollout("A")
		f.connectAgents()
		f.pushValues("B", "db.pool.max=", atOnce)
		testsupport.AssertEqual(t, "value of h0", f.findAgent("h0").file["db.pool"], "")
	},
	"missing-leaf-is-no-missed-revert": func(t *testing.T) {
		f := newFleet(t, "", 3)
		f.pushValues("A", "mode=new", serial)
		f.pushValues("B", "mode=", atOnce)
		f.revertRollouts("B")
		f.isWorkerDown = true
		f.findAgent("h0").reimage(parseDocument(""))
		f.advanceTime(2 * pollInterval)
		f.requireHolders("mode=new", 2)
	},
	"stage-hides-no-earlier-permit": func(t *testing.T) {
		f := newFleet(t, "mode=old", 1)
		f.addHost(checker.Host{Name: "caller", Service: "api"}, nil)
		startCaller := func(id, values string) {
			change := newChange(id, values, serial, "")
			change.Services = []string{"api"}
			f.startChange(change)
		}
		startCaller("A", "version=1")
		f.waitUntilIdle()
		host := f.findAgent("h0")
		host.beforeApply = func() { f.lossRate = 1 } // No report arrives.
		f.startValues("B", "mode=unreported", slowSerial)
		f.waitForHolders("mode=unreported", 1)
		testsupport.RequireNoError(t, f.abortRollout("B"))
		f.startValues("C", "mode=staged", slowSerial)
		f.waitUntil("the stage of C", func() bool {
			return slices.ContainsFunc(f.getState().ListStages(), func(stage *plan.Stage) bool { return stage.Rollout == "C" })
		})
		values := f.watchLiveValues("h0", 0)
		startCaller("D", "version=2")
		f.waitUntil("the rehearsal of a stage", func() bool { return len(*values) > 0 })
		testsupport.AssertEqual(t, "rehearsed values", *values, []string{"staged", "unreported"})
	},
	"key-of-another-zone-stages-no-host-again": func(t *testing.T) {
		f := newFleet(t, "mode=old size=old", 4)
		f.pushValues("A", "size=first", atOnce)
		f.editHosts("size", "edited", "h0")
		f.setHostsConnected(false, "h0")
		f.pushToZone("B", "size=second", zones[1])
		f.revertRollouts("B", "A")
		f.connectAgents()
		change := newChange("C", "mode=new", atOnce, zones[0])
		change.Edits = append(change.Edits, checker.Edit{Path: "size", Value: "new", Zone: zones[1]})
		f.startChange(change)
		f.requireFiles("mode=old size=new", "h0", "mode=new size=edited", "h2", "mode=new size=old")
		f.requireStatus("C", plan.StatusComplete)
	},
	"pushed-value-of-an-image-is-no-own-value": func(t *testing.T) {
		f := newFleet(t, "mode=old", 3)
		f.setHostsConnected(false, "h0")
		f.pushValues("A", "mode=new", atOnce)
		f.findAgent("h0").reimage(parseDocument("mode=new"))
		f.connectAgents()
		f.waitUntilIdle()
		f.revertRollouts("A")
		f.requireFiles("mode=old")
	},
	"failed-write-blocks-no-smaller-one": func(t *testing.T) {
		f := newFleet(t, "banner=old", 3)
		f.addWebHost("scalar", "banner=old db=own")
		f.advanceTime(2)
		f.setHostsConnected(false, "scalar")
		f.pushValues("A", "banner=new", atOnce)
		f.pushValues("B", "db.host=new", atOnce)
		f.connectAgents()
		f.advanceTime(2 * pollInterval)
		f.revertRollouts("B")
		f.requireHolders("banner=new", 4)
	},
}
