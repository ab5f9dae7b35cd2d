package pushsim

import (
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

// Each case has the name of its file in journal/bugs. journal/push-core.md lists those with another safe outcome than the old design's.
func TestPastBugs(t *testing.T) {
	for _, cases := range []map[string]func(*testing.T){catchUpBugs, haltBugs, imageBugs, mappingBugs, rehearsalBugs, driftBugs, restoreBugs} {
		runCases(t, cases)
	}
}

// prepareFailedCatchUp leaves h2 unhealthy with the value of rollout A, which h3 to h5 lack.
func prepareFailedCatchUp(t *testing.T) fleet {
	f := newFleet(t, "mode=old", 6)
	f.pushValues("B", "banner=new", atOnce)
	f.setHostsConnected(false, absentHosts...)
	f.pushValues("A", "mode=new", serial)
	f.revertRollouts("B")
	f.failsHealthCheck = func(a *agent) bool { return slices.Contains(absentHosts, a.Name) && a.file["mode"] == "new" }
	f.connectAgents()
	f.waitUntilIdle()
	f.requireHolders("mode=new", 3)
	return f
}

func (f fleet) findUnhealthyAgent() *agent {
	return f.agents[slices.IndexFunc(f.agents, func(a *agent) bool { return !a.isHealthy })]
}

var catchUpBugs = map[string]func(*testing.T){
	"failed-stage-pushed-by-catch-up": func(t *testing.T) {
		f := newFleet(t, "mode=old", 6)
		f.startValues("A", "mode=new", serial)
		f.waitForHolders("mode=new", 1)
		f.isWorkerDown = true
		f.storeRecording(nil)
		f.setHostsConnected(false, append(absentHosts, "h1")...)
		f.advanceTime(60)
		f.requireStatus("A", plan.StatusForward)
		f.connectAgents()
		f.requireFiles("mode=old", "h0", "mode=new")
	},
	"catch-up-has-no-verdicts": func(t *testing.T) {
		f := newFleet(t, "mode=old", 6)
		f.pushValues("A", "mode=new", atOnce)
		f.isWorkerDown = true
		limits := f.limits
		limits.Scenarios = []string{"zone-loss", "surge"}
		f.applyPolicy(limits)
		f.findAgent("h1").reimage(parseDocument("mode=old"))
		f.requireFiles("mode=new", "h1", "mode=old")
		f.isWorkerDown = false
		f.requireFiles("mode=new")
	},
	"catch-up-uses-other-rollouts-budget": func(t *testing.T) {
		f := newFleet(t, "mode=old", 6)
		f.setHostsConnected(false, absentHosts...)
		f.pushValues("A", "mode=new", serial)
		f.pushValues("B", "banner=new", atOnce)
		since := f.now
		f.connectAgents()
		f.requireFiles("mode=new banner=new")
		times := f.listWriteTimes(since, "")
		if len(times) != 4 || times[1]-times[0] < 4 || times[2]-times[1] < 4 || times[3]-times[2] < 4 {
			t.Errorf("the hosts were written at %v; expected four, each a bake after the other", times)
		}
	},
	"catch-up-through-revert-skips-checks": func(t *testing.T) { prepareFailedCatchUp(t) },
	"reimage-restarts-failed-catch-up": func(t *testing.T) {
		f := prepareFailedCatchUp(t)
		failed, since := f.findUnhealthyAgent(), f.now
		failed.reimage(parseDocument("mode=old"))
		f.waitUntilIdle()
		testsupport.AssertEqual(t, "writes of all hosts and of the failed one", []int{len(f.listWriteTimes(since, "")), len(f.listWriteTimes(since, failed.Name))}, []int{1, 1})
		f.requireHolders("mode=new", 3)
	},
	"aborted-fix-releases-failed-catch-up": func(t *testing.T) {
		f := prepareFailedCatchUp(t)
		failed := f.findUnhealthyAgent()
		f.startValues("F", "mode=fix", serial)
		f.waitUntil("the fix on the failed host", func() bool { return failed.file["mode"] == "fix" })
		f.advanceTime(1)
		testsupport.RequireNoError(t, f.abortRollout("F"))
		f.waitUntilIdle()
		testsupport.AssertEqual(t, "value of the failed host", failed.file["mode"], "fix")
		f.requireHolders("mode=old", 3)
	},
	"revert-spreads-value-of-failed-catch-up": func(t *testing.T) {
		f := prepareFailedCatchUp(t)
		f.startValues("F", "mode=fix", serial)
		f.waitForHolders("mode=fix", 4)
		f.revertRollouts("F")
		f.requireHolders("mode=new", 3)
	},
	"catch-up-splits-fully-replaced-change": func(t *testing.T) {
		f := newFleet(t, "min=1 max=10", 6)
		f.pushValues("A", "max=100", atOnce)
		f.pushValues("B", "min=60", atOnce)
		f.pushValues("C", "max=200", atOnce)
		since := f.now
		f.findAgent("h0").reimage(parseDocument("min=1 max=10"))
		f.requireFiles("min=60 max=200")
		testsupport.AssertEqual(t, "write count", len(f.listWriteTimes(since, "")), 1)
	},
	"host-returning-during-revert-gets-wrong-order": func(t *testing.T) {
		f := newFleet(t, "", 6)
		f.pushValues("A", "base=1", atOnce)
		f.pushValues("B", "dependent=1", atOnce)
		f.setHostsConnected(false, "h5")
		f.revertRollouts("B")
		since := f.now
		testsupport.RequireNoError(t, f.revertRollout("A"))
		f.waitUntil("the revert of A", func() bool { return f.statuses["A"] == plan.StatusReversing })
		f.connectAgents()
		f.requireFiles("")
		testsupport.AssertEqual(t, "write count", len(f.listWriteTimes(since, "h5")), 1)
	},
	"stale-behind-record-blocks-catch-up": func(t *testing.T) {
		f := newFleet(t, "mode=old", 6)
		f.pushValues("A", "mode=new", serial)
		f.isWorkerDown = true
		f.findAgent("h0").reimage(parseDocument("mode=old"))
		f.advanceTime(2)
		f.setHostsConnected(false, "h0")
		f.isWorkerDown = false
		f.pushToZone("B", "banner=new", "zone-a")
		f.connectAgents()
		f.findAgent("h1").reimage(parseDocument("mode=old"))
		f.requireFiles("mode=new", "h0 h2 h4", "mode=new banner=new")
	},
	"moved-host-never-catches-up": func(t *testing.T) {
		f := newFleet(t, "mode=old", 6)
		f.addHost(checker.Host{Name: "a0", Service: "api", Zone: zones[0]}, parseDocument("mode=old"))
		f.advanceTime(2)
		change := newChange("A", "mode=new", atOnce, "")
		change.Services = services
		f.startChange(change)
		for _, service := range services {
			f.waitUntilIdle()
			f.findAgent("h0").moveToService(service)
			f.findAgent("h0").reimage(parseDocument("mode=old"))
			f.requireFiles("mode=new")
		}
	},
}

// prepareHaltedRollout leaves the value of the complete and halted rollout A on h0 and h1 only.
func prepareHaltedRollout(t *testing.T) fleet {
	f := newFleet(t, "mode=old", 6)
	f.setHostsConnected(false, absentHosts...)
	f.pushValues("A", "mode=halted", serial)
	f.haltRollout("A")
	f.connectAgents()
	return f
}

var haltBugs = map[string]func(*testing.T){
	"revert-writes-halted-value": func(t *testing.T) {
		f := prepareHaltedRollout(t)
		f.pushValues("L", "later=1", atOnce)
		f.startValues("F", "mode=fix", serial)
		f.waitForHolders("mode=fix", 2)
		f.revertRollouts("F")
		f.requireFiles("mode=old", "h0 h1", "mode=halted later=1")
	},
	"rollback-of-restoring-fix-writes-halted-value": func(t *testing.T) {
		f := prepareHaltedRollout(t)
		f.pushValues("F", "mode=old", atOnce)
		f.revertRollouts("F")
		f.requireFiles("mode=old", "h0 h1", "mode=halted")
	},
	"late-halt-leaves-unrehearsed-config": func(t *testing.T) {
		f := prepareHaltedRollout(t)
		f.pushValues("F", "mode=fix", atOnce)
		f.pushValues("L", "later=1", atOnce)
		f.revertRollouts("F")
		f.requireHolders("mode=old later=1", 0)
		f.requireHolders("mode=halted", 2)
		f.revertRollouts("A")
		f.requireFiles("mode=old later=1")
	},
	"revert-with-omission-meets-missed-revert": func(t *testing.T) {
		f := newFleet(t, "mode=old", 6)
		f.pushValues("O", "other=1", atOnce)
		f.setHostsConnected(false, "h5")
		f.pushValues("A", "mode=halted", atOnce)
		f.haltRollout("A")
		f.connectAgents()
		f.pushValues("F", "mode=fix", atOnce)
		f.setHostsConnected(false, "h5")
		f.revertRollouts("O")
		testsupport.RequireNoError(t, f.revertRollout("F"))
		f.waitUntil("the revert of F", func() bool { return f.statuses["F"] == plan.StatusReversing })
		f.connectAgents()
		f.requireFiles("mode=halted", "h5", "mode=fix other=1")
		f.resumeRollout("A")
		f.requireFiles("mode=halted")
	},
	"halt-of-older-rollout-deadlocks-fix": func(t *testing.T) {
		f := newFleet(t, "mode=old", 6)
		f.pushValues("A", "mode=halted", atOnce)
		f.pushValues("L", "required=1", atOnce)
		f.haltRollout("A")
		f.failsHealthCheck = func(a *agent) bool { return a.file["required"] == "" }
		for _, name := range []string{"new0", "new1", "new2", "new3", "new4", "new5"} {
			f.addWebHost(name, "mode=old")
		}
		f.advanceTime(5)
		f.pushValues("F", "mode=fix", atOnce)
		f.requireFiles("mode=fix required=1")
	},
	"halt-keeps-fix-from-reimaged-host": func(t *testing.T) {
		f := newFleet(t, "mode=old", 6)
		f.pushValues("A", "mode=halted", atOnce)
		f.pushValues("L", "later=1", atOnce)
		f.haltRollout("A")
		for _, a := range f.agents {
			a.reimage(parseDocument("mode=old"))
		}
		f.advanceTime(5)
		f.pushValues("F", "mode=fix", atOnce)
		f.requireFiles("mode=old")
		f.revertRollouts("F", "A")
		f.pushValues("G", "mode=fix", atOnce)
		f.requireFiles("mode=fix later=1")
	},
	"join-under-halt-applies-half-of-a-change": func(t *testing.T) {
		f := newFleet(t, "min=1 max=10", 6)
		f.pushValues("A", "min=50 max=100", atOnce)
		f.pushValues("B", "max=200", atOnce)
		f.haltRollout("B")
		f.addWebHost("new", "min=1 max=10")
		f.requireFiles("min=50 max=200", "new", "min=1 max=10")
		f.resumeRollout("B")
		f.requireFiles("min=50 max=200")
	},
	"rollback-waits-for-other-rollouts-bake": func(t *testing.T) {
		f := newFleet(t, "mode=old", 6)
		f.pushValues("A", "mode=new", atOnce)
		f.startValues("B", "banner=1", []checker.PlanStep{{Budget: 3, Bake: 3600}})
		f.waitForHolders("banner=1", 1)
		f.haltRollout("")
		f.advanceTime(2)
		testsupport.RequireNoError(t, f.revertRollout("A"))
		f.advanceTime(30)
		f.requireHolders("mode=old", 6)
	},
	"reverse-stage-ignores-stricter-policy": func(t *testing.T) {
		f := newFleet(t, "mode=old", 6)
		f.startValues("A", "mode=new", atOnce)
		f.waitForHolders("mode=new", 3)
		limits, since := f.limits, f.now
		limits.MaxStageHosts = 1
		f.applyPolicy(limits)
		f.revertRollouts("A")
		isReverseStage := func(entry logEntry) bool { return entry.kind == "stage" && entry.time > since }
		testsupport.AssertEqual(t, "reverse stage count", len(slices.DeleteFunc(slices.Clone(f.log), func(entry logEntry) bool { return !isReverseStage(entry) })), 3)
	},
}

var imageBugs = map[string]func(*testing.T){
	"revert-splits-image-with-unknown-secret": func(t *testing.T) {
		f := newFleet(t, "user=old password=old", 6)
		f.pushValues("A", "user=new password=new", atOnce)
		f.addWebHost("new", "user=new password=new")
		f.advanceTime(2)
		f.revertRollouts("A")
		f.requireFiles("user=old password=old")
	},
	"join-splits-image-that-lacks-unset-key": func(t *testing.T) {
		f := newFleet(t, "old_name=1", 6)
		f.startValues("A", "old_name new_name=1", serial)
		f.waitForHolders("new_name=1", 1)
		f.addWebHost("new", "new_name=1")
		f.advanceTime(2)
		f.revertRollouts("A")
		f.requireFiles("old_name=1")
	},
	"renamed-host-keeps-reverted-value": func(t *testing.T) {
		f := newFleet(t, "mode=old", 6)
		f.pushValues("A", "mode=first", atOnce)
		f.pushValues("B", "mode=second", atOnce)
		f.removeHost(f.findAgent("h0"))
		f.addWebHost("renamed", "mode=second")
		f.findAgent("h1").reimage(parseDocument("mode=first"))
		f.waitUntilIdle()
		f.revertRollouts("B", "A")
		f.requireFiles("mode=old")
	},
	"revert-writes-default-over-own-value": func(t *testing.T) {
		f := newFleet(t, "", 5)
		f.addWebHost("own", "drain_time=45s")
		f.advanceTime(2)
		f.pushValues("A", "drain_time=45s", atOnce)
		f.revertRollouts("A")
		f.requireFiles("", "own", "drain_time=45s")
	},
	"empty-agent-disk-loses-original-mapping": func(t *testing.T) {
		f := newFleet(t, "pool.max=10", 6)
		f.pushValues("A", "pool", atOnce)
		f.pushValues("B", "pool.min=5", atOnce)
		f.findAgent("h0").eraseDataDirectory()
		f.advanceTime(2)
		f.revertRollouts("B", "A")
		f.requireFiles("pool.max=10")
	},
}

var mappingBugs = map[string]func(*testing.T){
	"revert-of-nested-unset-never-ends": func(t *testing.T) {
		f := newFleet(t, "db.host=1", 6)
		f.pushValues("A", "db", atOnce)
		f.pushValues("B", "db.pool.max=50", atOnce)
		f.pushValues("C", "db.pool", atOnce)
		since := f.now
		f.revertRollouts("C")
		f.requireFiles("db.pool.max=50")
		testsupport.AssertEqual(t, "write count", len(f.listWriteTimes(since, "")), 6)
	},
	"reverted-member-returns-with-mapping": func(t *testing.T) {
		f := newFleet(t, "db.pool=16", 6)
		for _, values := range []string{"db", "db.pool=1", "db"} {
			id := f.allocateName("r")
			f.pushValues(id, values, atOnce)
			f.revertRollouts(id)
			f.requireFiles("db.pool=16")
			f.requireDriftedHosts("")
		}
	},
	"second-unset-of-mapping-changes-nothing": func(t *testing.T) {
		f := newFleet(t, "debug.level=1", 6)
		f.pushValues("A", "debug", atOnce)
		f.pushValues("B", "debug.trace=all", atOnce)
		f.pushValues("C", "debug", atOnce)
		f.requireFiles("")
	},
	"removed-mapping-hides-drift": func(t *testing.T) {
		f := newFleet(t, "cache.size=4", 6)
		f.pushValues("A", "cache", atOnce)
		f.editHosts("cache.size", "999", "h0")
		f.requireFiles("", "h0", "cache.size=999")
		f.requireDriftedHosts("h0")
	},
	"revert-of-unset-drops-aborted-member": func(t *testing.T) {
		f := newFleet(t, "pool.max=10", 6)
		f.startValues("A", "pool.max=20", serial)
		f.waitForHolders("pool.max=20", 2)
		f.advanceTime(1)
		testsupport.RequireNoError(t, f.abortRollout("A"))
		f.pushValues("B", "pool", atOnce)
		f.revertRollouts("B")
		f.requireFiles("pool.max=10", "h0 h1", "pool.max=20")
		f.revertRollouts("A")
		f.requireFiles("pool.max=10")
	},
}

var rehearsalBugs = map[string]func(*testing.T){
	"revert-of-unset-mapping-not-rehearsed": func(t *testing.T) {
		f := newFleet(t, "cache.preload=60", 6)
		f.pushValues("A", "cache", atOnce)
		f.pushValues("B", "grace=10", atOnce)
		f.failRehearsalsOf("cache.preload=60 grace=10")
		f.requireRefusedRevert("A")
	},
	"revert-after-revert-not-rehearsed": func(t *testing.T) {
		f := newFleet(t, "", 6)
		f.failRehearsalsOf("x=1")
		f.pushValues("A", "a=1", atOnce)
		f.pushValues("X", "x=1", atOnce)
		f.pushValues("B", "b=1", atOnce)
		f.revertRollouts("A")
		f.requireRefusedRevert("B")
	},
	"stages-rely-on-unfinished-rollout": func(t *testing.T) {
		f := newFleet(t, "", 6)
		f.failRehearsalsOf("a=1 b=1")
		f.startValues("S", "saving=1", []checker.PlanStep{{Budget: 1, Bake: 4}})
		f.waitForHolders("saving=1", 6)
		f.haltRollout("S")
		f.startValues("a", "a=1", atOnce)
		f.startValues("b", "b=1", atOnce)
		f.waitUntilIdle()
		f.revertRollouts("S")
		if f.statuses["a"] == plan.StatusComplete && f.statuses["b"] == plan.StatusComplete {
			t.Error("both rollouts have completed, although they fail together without S")
		}
		f.requireHolders("a=1 b=1", 0)
	},
	"concurrent-reverts-leave-failing-config": func(t *testing.T) {
		f := newFleet(t, "", 1)
		for _, id := range []string{"a", "b", "s"} {
			f.startValues(id, id+"=1", serial)
			f.waitForHolders(id+"=1", 1)
			f.haltRollout(id)
		}
		f.requireFiles("a=1 b=1 s=1")
		f.revertRollouts("s")
		f.requireFiles("")
	},
}

var driftBugs = map[string]func(*testing.T){
	"revert-loses-adopted-host-value": func(t *testing.T) {
		f := newFleet(t, "mode=old", 6)
		f.pushValues("A", "mode=first", atOnce)
		f.editHosts("mode", "adopted", "h0")
		testsupport.RequireNoError(t, f.adoptDrift("web"))
		f.pushValues("B", "mode=second", atOnce)
		f.revertRollouts("B")
		f.requireFiles("mode=first", "h0", "mode=adopted")
	},
	"fleet-yaml-spreads-adopted-value": func(t *testing.T) {
		f := newFleet(t, "size=16", 6)
		f.startValues("A", "size=32", serial)
		f.waitForHolders("size=32", 4)
		f.advanceTime(1)
		testsupport.RequireNoError(t, f.abortRollout("A"))
		namesBySize := map[string][]string{}
		for _, a := range f.agents {
			namesBySize[a.file["size"]] = append(namesBySize[a.file["size"]], a.Name)
		}
		testsupport.AssertEqual(t, "hosts with the old value", len(namesBySize["16"]), 2)
		f.editHosts("size", "1", namesBySize["32"]...)
		testsupport.RequireNoError(t, f.adoptDrift("web"))
		f.storeRecording(map[string]plan.RecordedService{"web": {Given: newValues("size=1")}})
		f.requireFiles("size=1", strings.Join(namesBySize["16"], " "), "size=16")
	},
	"agent-restores-corrected-drift": func(t *testing.T) {
		f := newFleet(t, "mode=old", 6)
		f.pushValues("A", "mode=new", atOnce)
		f.revertRollouts("A")
		for _, edit := range [][2]string{{"broken", "h0"}, {"old", ""}} {
			f.editHosts("mode", edit[0], "h0")
			f.requireFiles("mode=old", "h0", "mode="+edit[0])
			f.requireDriftedHosts(edit[1])
		}
	},
	"adopt-of-two-zones-gives-other-zones-value": func(t *testing.T) {
		f := newFleet(t, "mode=old", 6)
		f.pushToZone("A", "mode=a", "zone-a")
		f.setHostsConnected(false, "h1")
		f.pushToZone("B", "mode=b", "zone-b")
		f.editHosts("mode", "adopted", "h0", "h2", "h4")
		testsupport.RequireNoError(t, f.adoptDrift("web"))
		f.connectAgents()
		f.addHost(checker.Host{Name: "new", Service: "web", Zone: "zone-b"}, parseDocument("mode=old"))
		f.requireFiles("mode=b", "h0 h2 h4", "mode=adopted")
	},
	"zone-revert-leaves-false-drift": func(t *testing.T) {
		f := newFleet(t, "mode=old", 6)
		f.pushValues("A", "mode=new", atOnce)
		f.pushToZone("B", "mode=old", "zone-b")
		f.revertRollouts("B", "A")
		f.requireFiles("mode=old")
		f.requireDriftedHosts("")
		f.requireCommitted("mode=old")
	},
	"reverted-rollout-overrides-fleet-yaml": func(t *testing.T) {
		f := newFleet(t, "concurrency=8", 6)
		f.pushValues("A", "concurrency=32", atOnce)
		f.revertRollouts("A")
		f.editHosts("concurrency", "32", append(absentHosts, "h0", "h1")...)
		f.requireFiles("concurrency=32")
		f.requireDriftedHosts("h0 h1 h2 h3 h4 h5")
		testsupport.RequireNoError(t, f.adoptDrift("web"))
		f.requireCommitted("concurrency=32")
		f.requireDriftedHosts("")
	},
}

// prepareBackup takes a backup after the end of rollout A, or during its first stage.
func prepareBackup(t *testing.T, isComplete bool) fleet {
	f := newFleet(t, "mode=old", 6)
	f.startValues("A", "mode=new", serial)
	if f.waitForHolders("mode=new", 1); isComplete {
		f.waitUntilIdle()
	}
	f.createBackup()
	f.waitUntilIdle()
	return f
}

var restoreBugs = map[string]func(*testing.T){
	"old-backup-repushes-reverted-value": func(t *testing.T) {
		f := prepareBackup(t, true)
		f.revertRollouts("A")
		f.restoreBackup()
		f.resumeRollout("")
		f.requireFiles("mode=old")
		f.requireDriftedHosts("h0 h1 h2 h3 h4 h5")
	},
	"revert-after-restore-skips-later-hosts": func(t *testing.T) {
		f := prepareBackup(t, false)
		f.pushValues("L", "password=rotated", atOnce)
		f.restoreBackup()
		f.advanceTime(5)
		f.revertRollouts("A")
		f.requireFiles("mode=old password=rotated")
	},
	"revert-after-restore-skips-absent-host": func(t *testing.T) {
		f := prepareBackup(t, false)
		f.setHostsConnected(false, "h5")
		f.restoreBackup()
		f.advanceTime(5)
		f.revertRollouts("A")
		f.resumeRollout("")
		f.connectAgents()
		f.requireFiles("mode=old")
		f.requireDriftedHosts("")
	},
	"rollback-after-restore-writes-replaced-secret": func(t *testing.T) {
		f := prepareBackup(t, true)
		f.pushValues("L", "mode=rotated", atOnce)
		f.restoreBackup()
		f.resumeRollout("")
		f.advanceTime(5)
		f.startValues("B", "mode=third", serial)
		f.waitForHolders("mode=third", 2)
		f.revertRollouts("B")
		f.requireFiles("mode=rotated")
	},
}
