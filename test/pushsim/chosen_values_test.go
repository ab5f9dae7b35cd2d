package pushsim

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/gate"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

// observableSerial leaves time for a command between two stages.
var observableSerial = []checker.PlanStep{{Budget: 1, Bake: 20}}

// abortValues aborts a rollout once holderCount hosts have its values.
func (f fleet) abortValues(id, values string, holderCount int) {
	f.t.Helper()
	f.startValues(id, values, observableSerial)
	f.waitForHolders(values, holderCount)
	f.advanceTime(2)
	testsupport.RequireNoError(f.t, f.abortRollout(id))
	f.waitUntilIdle()
}

func (f fleet) requireDefault(expected string) {
	f.t.Helper()
	defaults := f.getState().GetService("web").Committed.SelectConfig(revision.Scope{}).ListValues()
	testsupport.AssertEqual(f.t, "default config", convertValues(defaults), parseDocument(expected))
}

// removeFromFleet terminates hosts, whose records stay.
func (f fleet) removeFromFleet(names ...string) {
	for _, name := range names {
		f.removeHost(f.findAgent(name))
	}
	f.storeRecording(nil)
	f.advanceTime(5)
}

func (f fleet) moveAndRequireFile(name, expected string) {
	f.t.Helper()
	f.findAgent(name).moveToService("api")
	f.waitUntilIdle()
	testsupport.AssertEqual(f.t, "file of "+name, f.findAgent(name).file, parseDocument(expected))
}

// missRollback reverts a rollout while h0, its only holder, is disconnected.
func (f fleet) missRollback(id, values string) {
	f.t.Helper()
	f.startValues(id, values, observableSerial)
	f.waitForHolders(values, 1)
	f.advanceTime(2)
	f.setHostsConnected(false, "h0")
	f.revertRollouts(id)
}

func TestRulesOfVotes(t *testing.T) {
	runCases(t, map[string]func(*testing.T){
		"terminated-hosts-set-default": func(t *testing.T) {
			f := newFleet(t, "mode=old", 3)
			f.storeRecording(map[string]plan.RecordedService{"web": {Given: newValues("mode=old")}})
			f.addWebHost("new", "mode=current")
			f.waitUntilIdle()
			f.removeFromFleet("h0", "h1", "h2")
			f.pushValues("A", "mode=pushed", atOnce)
			f.revertRollouts("A")
			f.requireDefault("mode=current")
		},
		"terminated-hosts-outvote-adoption": func(t *testing.T) {
			f := newFleet(t, "mode=old", 6)
			f.pushValues("A", "mode=pushed", atOnce)
			f.removeFromFleet(absentHosts...)
			f.editHosts("mode", "edited", "h0", "h1")
			testsupport.RequireNoError(t, f.adoptDrift("web"))
			f.requireDefault("mode=edited")
		},
		"adoption-makes-aborted-value-default": func(t *testing.T) {
			f := newFleet(t, "mode=old", 3)
			f.abortValues("A", "mode=aborted", 2)
			f.editHosts("mode", "edited", "h2")
			testsupport.RequireNoError(t, f.adoptDrift("web"))
			f.requireDefault("mode=old")
		},
		"start-makes-aborted-value-default": func(t *testing.T) {
			f := newFleet(t, "mode=old", 3)
			f.abortValues("A", "mode=aborted", 2)
			f.editHosts("mode", "edited", "h2")
			f.startValues("B", "mode=pushed", observableSerial)
			f.requireDefault("mode=old")
		},
		"approved-start-makes-drift-unadoptable": func(t *testing.T) {
			for expected, editedHosts := range map[string][]string{"mode=edited": {"h0", "h1"}, "mode=completed": {"h0"}} {
				f := newFleet(t, "mode=old", 3)
				f.pushValues("A", "mode=completed", atOnce)
				f.editHosts("mode", "edited", editedHosts...)
				f.pushValues("B", "mode=reverted", atOnce)
				f.revertRollouts("B")
				f.requireDefault("mode=completed")
				testsupport.RequireNoError(t, f.adoptDrift("web"))
				f.requireDefault(expected)
			}
		},
		"one-edit-replaces-completed-value": func(t *testing.T) {
			f := newFleet(t, "mode=old", 3)
			f.storeRecording(nil)
			f.setHostsConnected(false, "h1", "h2")
			f.pushValues("A", "mode=completed", atOnce)
			f.editHosts("mode", "edited", "h0")
			f.pushValues("B", "mode=pushed", atOnce)
			f.revertRollouts("B")
			f.connectAgents()
			f.requireFiles("mode=completed", "h0", "mode=edited")
		},
		"disconnected-controller-hides-drift": func(t *testing.T) {
			f := newFleet(t, "", 1)
			f.addHost(checker.Host{Name: "controller", Service: "web", IsController: true}, nil)
			f.advanceTime(5)
			f.setHostsConnected(false, "controller", "h0")
			f.advanceTime(5)
			testsupport.AssertEqual(t, "in the fleet", []bool{f.getState().IsInFleet("controller"), f.getState().IsInFleet("h0")}, []bool{true, false})
		},
	})
}

func TestRulesOfRevertChains(t *testing.T) {
	runCases(t, map[string]func(*testing.T){
		"revert-refused-as-adopted": func(t *testing.T) {
			f := newFleet(t, "mode=old", 4)
			f.abortValues("A", "mode=first", 2)
			f.abortValues("B", "mode=second", 1)
			f.pushValues("C", "mode=third", atOnce)
			f.revertRollouts("A", "C", "B")
			f.requireFiles("mode=old")
		},
		"revert-restores-reverted-value": func(t *testing.T) {
			f := newFleet(t, "mode=old", 4)
			f.abortValues("A", "mode=first", 3)
			f.abortValues("B", "mode=second", 2)
			f.pushValues("C", "mode=third", atOnce)
			f.revertRollouts("B", "A", "C")
			f.requireFiles("mode=old")
		},
		"withdrawn-revert-forgets-keys": func(t *testing.T) {
			f := newFleet(t, "mode=old size=old", 4)
			f.abortValues("A", "mode=first size=first", 2)
			f.pushValues("B", "mode=second", atOnce)
			f.isWorkerDown = true
			testsupport.RequireNoError(t, f.revertRollout("A"))
			f.requireStatus("A", plan.StatusRevertQueued)
			testsupport.RequireNoError(t, f.abortRollout("A"))
			f.isWorkerDown = false
			f.revertRollouts("B", "A")
			f.requireFiles("mode=old size=old")
		},
		"queued-start-blocks-revert": func(t *testing.T) {
			f := newFleet(t, "mode=old", 3)
			f.pushValues("A", "mode=first", atOnce)
			f.startValues("B", "size=large", observableSerial)
			testsupport.RequireNoError(t, f.queueRollout(newChange("C", "mode=second size=small", atOnce, ""), plan.Request{WaitsForLocks: true}))
			f.haltRollout("")
			f.revertRollouts("A")
			f.requireHolders("mode=old", 3)
		},
		"revert-under-halt-skips-returned-host": func(t *testing.T) {
			f := newFleet(t, "mode=old", 3)
			f.missRollback("A", "mode=bad")
			f.haltRollout("")
			f.connectAgents()
			f.requireFiles("mode=old", "h0", "mode=bad")
			f.revertRollouts("A")
			f.requireFiles("mode=old")
		},
		"second-revert-forgets-missed-rollback": func(t *testing.T) {
			f := newFleet(t, "mode=old", 3)
			f.missRollback("A", "mode=bad")
			f.missRollback("B", "mode=worse")
			f.isWorkerDown = true
			f.connectAgents()
			f.requireFiles("mode=old")
		},
	})
}

func TestRulesOfLateWrites(t *testing.T) {
	runCases(t, map[string]func(*testing.T){
		"new-hosts-get-failed-catch-up": func(t *testing.T) {
			f := newFleet(t, "mode=old", 3)
			f.setHostsConnected(false, "h2")
			f.pushValues("A", "mode=new", atOnce)
			f.failsHealthCheck = func(a *agent) bool { return a.Name == "h2" && a.file["mode"] == "new" }
			f.connectAgents()
			f.waitUntilIdle()
			f.addWebHost("new", "mode=old")
			f.requireFiles("mode=new", "new", "mode=old")
		},
		"zone-catch-up-exceeds-zone-limit": func(t *testing.T) {
			f := newFleet(t, "mode=old", 16)
			f.applyPolicy(checker.Limits{MaxStageHosts: 4, MaxActiveHosts: 6, MaxServicePercent: 25, Scenarios: f.limits.Scenarios})
			f.setHostsConnected(false, "h2", "h4", "h6", "h8")
			f.pushToZone("A", "mode=new", zones[0])
			f.connectAgents()
			f.waitForHolders("mode=new", 5)
			f.advanceTime(1)
			f.requireHolders("mode=new", 6)
		},
		"first-recording-drops-host-values": func(t *testing.T) {
			f := newFleet(t, "mode=old", 3)
			f.addWebHost("new", "mode=own").isRecorded = false
			f.advanceTime(5)
			f.pushValues("A", "mode=pushed", atOnce)
			f.storeRecording(nil)
			f.waitUntilIdle()
			f.revertRollouts("A")
			f.requireFiles("mode=old", "new", "mode=own")
		},
		"erased-agent-passes-without-reload": func(t *testing.T) {
			f := newFleet(t, "mode=old", 3)
			f.startValues("A", "mode=new", observableSerial)
			f.waitForHolders("mode=new", 1)
			f.findAgent("h0").eraseDataDirectory()
			f.advanceTime(3)
			stage, _ := f.getState().ReadStageState(f.getState().ListStages()[0].ID, nil)
			testsupport.AssertEqual(t, "outcome", stage.Listings[0].Outcome, plan.OutcomeUnapplied)
			f.getState().SetPresence("h0", "web", plan.PresenceUnhealthy)
			stage, _ = f.getState().ReadStageState(stage.Stage.ID, nil)
			testsupport.AssertEqual(t, "outcome once the host fails", stage.Listings[0].Outcome, plan.OutcomeApplied)
		},
	})
}

func TestRulesOfMoves(t *testing.T) {
	runCases(t, map[string]func(*testing.T){
		"moved-host-keeps-pushed-removal": func(t *testing.T) {
			f := newFleet(t, "mode=old size=old", 3)
			f.pushValues("A", "mode=new size=", atOnce)
			f.moveAndRequireFile("h0", "mode=old size=old")
		},
		"moved-host-keeps-restored-secret": func(t *testing.T) {
			f := newFleet(t, "password=current", 3)
			f.pushValues("A", "password=rotated", atOnce)
			f.revertRollouts("A")
			f.addWebHost("new", "")
			f.requireFiles("password=current")
			f.moveAndRequireFile("new", "")
		},
		"move-to-host-specific-key-loses-own-value": func(t *testing.T) {
			f, change := newFleet(t, "mode=own", 2), newChange("A", "mode=reverted", atOnce, "")
			for _, name := range []string{"a0", "a1"} {
				f.addHost(checker.Host{Name: name, Service: "api"}, checker.Document{"mode": name})
			}
			change.Services = []string{"api"}
			f.startChange(change)
			f.waitUntilIdle()
			f.revertRollouts("A")
			f.pushValues("B", "mode=pushed", atOnce)
			f.moveAndRequireFile("h0", "mode=own")
		},
		"moved-host-keeps-unreported-write": func(t *testing.T) {
			for _, earlier := range []string{"size=earlier", "mode=earlier"} {
				f := newFleet(t, "mode=old", 3)
				f.pushValues("A", earlier, atOnce)
				a := f.findAgent("h0")
				a.beforeApply = func() { a.setConnected(false) }
				f.startValues("B", "mode=new", observableSerial)
				f.waitUntil("the write of h0", func() bool { return a.file["mode"] == "new" })
				a.beforeApply, a.isConnected = nil, true
				f.moveAndRequireFile("h0", "mode=old")
			}
		},
		"reimaged-into-other-service-gets-old-files-value": func(t *testing.T) {
			f := newFleet(t, "mode=old", 3)
			f.storeRecording(map[string]plan.RecordedService{"api": {Given: newValues("size=pushed")}})
			f.pushValues("A", "mode= size=pushed", atOnce)
			f.findAgent("h0").reimage(parseDocument("size=pushed"))
			f.moveAndRequireFile("h0", "size=pushed")
		},
		"revert-deletes-empty-section": func(t *testing.T) {
			f := newFleet(t, "db="+checker.EmptyMapping, 2)
			f.pushValues("A", "db.pool=new", atOnce)
			f.revertRollouts("A")
			f.requireFiles("db=" + checker.EmptyMapping)
		},
	})
}

func TestRulesOfUnrehearsedValues(t *testing.T) {
	const key = "autoscaler.max_hosts"
	runCases(t, map[string]func(*testing.T){
		"second-controller-agent-not-rehearsed": func(t *testing.T) {
			f := newFleet(t, "", 2)
			for _, name := range []string{"first", "second", "third"} {
				f.addHost(checker.Host{Name: name, Service: "web", IsController: true}, nil)
			}
			f.pushValues("A", key+"=pushed", atOnce)
			f.startValues("B", "version=2", observableSerial)
			f.editHosts(key, "edited", "second")
			var values []string
			f.getRehearsalDuration = func(rehearsal gate.Rehearsal) int {
				values = nil
				for _, mix := range rehearsal.Mixes {
					members := mix.Control["web"].Members
					index := slices.IndexFunc(members, func(host *plan.Host) bool { return host.IsController })
					values = append(values, decodeValue(members[index].Observed.GetValue(key)))
				}
				return 0
			}
			f.waitUntilIdle()
			testsupport.AssertEqual(t, "values of the live and the committed mixes", values, []string{"pushed", "edited", "edited", "pushed"})
		},
		"released-built-in-key-hides-value": func(t *testing.T) {
			f := newFleet(t, "", 2)
			f.pushValues("A", "repair.startup_grace=10s", atOnce)
			for stated, expected := range []error{plan.ErrRefused, plan.ErrRefused, nil} {
				f.storeRecording(nil)
				f.recording.Fleet.Defaults = spec.Settings{"repair.startup_grace": []spec.Value{"", "2m", "10s"}[stated]}
				testsupport.RequireError(t, f.releasePath("web", "repair"), expected)
			}
		},
		"offline-canary-refuses-superseding-fix": func(t *testing.T) {
			for hostCount, fix := range map[int]string{1: "mode=fixed", 3: "mode=old"} {
				f := newFleet(t, "mode=old", hostCount)
				f.startValues("A", "mode=bad", slowSerial)
				f.waitForHolders("mode=bad", 1)
				f.setHostsConnected(false, "h0")
				testsupport.RequireNoError(t, f.queueRollout(newChange("B", fix, atOnce, ""), plan.Request{Supersedes: []string{"A"}}))
				f.advanceTime(5)
				f.requireStatus("A", plan.StatusAborted)
			}
		},
		"superseding-retry-skips-last-bake": func(t *testing.T) {
			f := newFleet(t, "mode=old", 2)
			f.startValues("A", "mode=new", observableSerial)
			f.waitForHolders("mode=new", 2)
			testsupport.RequireNoError(t, f.queueRollout(newChange("B", "mode=new", atOnce, ""), plan.Request{Supersedes: []string{"A"}}))
			f.waitUntilIdle()
			f.requireStatus("B", plan.StatusRefused)
			f.requireStatus("A", plan.StatusComplete)
		},
	})
}
