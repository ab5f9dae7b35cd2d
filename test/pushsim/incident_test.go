package pushsim

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/internal/push/gate"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

// From firstIncidentSeed on, half of a history's starts are incidents. The histories of lower seeds stay those that have found faults.
const firstIncidentSeed = 10_000_000

func (w *world) listHaltIDs() (ids []string) {
	w.readLedger(func(view *ledger.View) {
		for _, halt := range view.ListHalts() {
			ids = append(ids, halt.ID)
		}
	})
	return ids
}

// declareRandomIncident may halt the fleet first, and again after the operator has seen the halts.
func (h *history) declareRandomIncident(change *checker.Change) {
	if h.random.IntN(3) == 0 {
		change.Edits = []checker.Edit{{Path: "autoscaler.max_hosts", Value: change.Edits[0].Value}}
	}
	if h.random.IntN(3) == 0 {
		h.haltRollout("")
	}
	if change.IsIncident, change.SeenHalts = true, h.listHaltIDs(); h.random.IntN(12) == 0 {
		h.haltRollout("")
	}
}

func TestRandomHistoriesWithIncidents(t *testing.T) {
	for seed := uint64(firstIncidentSeed); seed < firstIncidentSeed+24; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := runHistory(t, seed).check.GetViolation(); err != nil {
				t.Error(err)
			}
		})
	}
}

func (f fleet) queueIncident(id, values string, steps []checker.PlanStep, request plan.Request) error {
	change := newChange(id, values, steps, "")
	change.IsIncident, change.SeenHalts = true, f.listHaltIDs()
	return f.queueRollout(change, request)
}

func (f fleet) startIncident(id, values string, steps []checker.PlanStep) {
	f.t.Helper()
	testsupport.RequireNoError(f.t, f.queueIncident(id, values, steps, plan.Request{}))
}

func TestIncidentRules(t *testing.T) { runCases(t, incidentCases) }

var incidentCases = map[string]func(*testing.T){
	"incident-passes-only-the-halts-in-force": func(t *testing.T) {
		f := newFleet(t, "mode=old size=old", 4)
		f.startValues("other", "size=new", serial)
		f.waitForHolders("size=new", 1)
		f.haltRollout("")
		f.startIncident("fix", "mode=new", serial)
		f.waitForHolders("mode=new", 2)
		f.haltRollout("")
		f.advanceTime(60)
		f.requireHolders("mode=new", 2)
		f.requireHolders("size=new", 1)
	},
	"failed-incident-rolls-back-under-its-halts": func(t *testing.T) {
		f := newFleet(t, "mode=old", 4)
		f.failsHealthCheck = func(a *agent) bool { return a.file["mode"] == "bad" }
		f.haltRollout("")
		f.startIncident("fix", "mode=bad", serial)
		f.waitUntilIdle()
		f.requireStatus("fix", plan.StatusReverted)
		f.requireFiles("mode=old")
	},
	"incident-skips-hosts-that-are-behind": func(t *testing.T) {
		f := newFleetWithLaggingHost(t)
		f.startIncident("fix", "mode=new", serial)
		f.waitForHolders("mode=new", 4)
		f.advanceTime(600)
		f.requireStatus("fix", plan.StatusComplete)
		f.addWebHost("web-new", "mode=old size=old")
		f.waitForHolders("mode=new", 5)
		f.requireHolders("size=new", 3)
		f.revertRollouts("fix")
		f.waitForHolders("mode=old", 5)
		f.requireHolders("size=new", 3)
		f.resumeRollout("")
		f.waitUntilIdle()
		f.requireFiles("mode=old size=new")
	},
	"failed-incident-leaves-a-host-that-is-behind": func(t *testing.T) {
		f := newFleetWithLaggingHost(t)
		f.failsHealthCheck = func(a *agent) bool { return a.file["mode"] == "bad" && a.file["size"] == "old" }
		f.startIncident("fix", "mode=bad", serial)
		f.waitForHolders("mode=bad size=old", 1)
		f.waitForHolders("mode=old", 4)
		f.requireHolders("size=new", 3)
	},
	"incident-passes-no-halt-of-a-restore": func(t *testing.T) {
		f := newFleet(t, "mode=old", 4)
		f.createBackup()
		f.restoreBackup()
		if f.queueIncident("fix", "mode=new", serial, plan.Request{}) == nil {
			t.Error("the incident was accepted")
		}
	},
	"incident-takes-a-share-after-min-bake": func(t *testing.T) {
		f := newFleet(t, "mode=old size=old", 4)
		f.startValues("slow", "size=new", []checker.PlanStep{{Budget: 2, Bake: 3000}})
		f.waitForHolders("size=new", 2)
		f.startIncident("fix", "mode=new", atOnce)
		f.advanceTime(60)
		f.requireStatus("fix", plan.StatusComplete)
		f.requireHolders("size=new", 2)
	},
	"incident-preempts-a-slow-rehearsal": func(t *testing.T) {
		f := newFleet(t, "mode=old", 4)
		f.getRehearsalDuration = func(rehearsal gate.Rehearsal) int {
			if rehearsal.Step.Rollout == "slow" && rehearsal.Step.Kind == plan.StepStage {
				return 200
			}
			return 1
		}
		f.startValues("slow", "mode=new", atOnce)
		f.advanceTime(5)
		f.startIncident("fix", "autoscaler.max_hosts=9", atOnce)
		f.advanceTime(60)
		f.requireStatus("fix", plan.StatusComplete)
		f.advanceTime(600)
		f.requireStatus("slow", plan.StatusComplete)
	},
	"incident-overtakes-queued-starts": func(t *testing.T) {
		f := newFleet(t, "mode=old", 4)
		f.startValues("owner", "mode=first", serial)
		f.queueValues("queued", "mode=last", plan.Request{WaitsForLocks: true})
		testsupport.RequireNoError(t, f.queueIncident("fix", "mode=fixed", atOnce, plan.Request{WaitsForLocks: true}))
		f.waitForHolders("mode=fixed", 4)
		f.waitUntilIdle()
		f.requireFiles("mode=last")
	},
	"controller-gets-only-controller-keys-at-once": func(t *testing.T) {
		f := newFleet(t, "mode=old", 4)
		controller := f.addHost(checker.Host{Name: "controllers", Service: "web", IsController: true}, parseDocument("autoscaler.max_hosts=4"))
		slow := []checker.PlanStep{{Budget: 1, Bake: 100}}
		f.advanceTime(5)
		f.startIncident("mixed", "autoscaler.max_hosts=6 mode=new", slow)
		f.advanceTime(30)
		f.revertRollouts("mixed")
		testsupport.AssertEqual(t, "writes of the controller", f.listWriteTimes(0, "controllers"), nil)
		f.haltRollout("")
		f.startIncident("fix", "autoscaler.max_hosts=8", slow)
		f.advanceTime(20)
		testsupport.AssertEqual(t, "value during the first bake", controller.file["autoscaler.max_hosts"], "8")
		f.resumeRollout("")
		testsupport.RequireNoError(t, f.abortRollout("fix"))
		f.waitUntilIdle()
		testsupport.AssertEqual(t, "value after the abort", controller.file["autoscaler.max_hosts"], "8")
		f.revertRollouts("fix")
		testsupport.AssertEqual(t, "value after the revert", controller.file["autoscaler.max_hosts"], "4")
	},
}

// newFleetWithLaggingHost returns a halted fleet in which h0 lacks size=new.
func newFleetWithLaggingHost(t *testing.T) fleet {
	f := newFleet(t, "mode=old size=old", 4)
	f.setHostsConnected(false, "h0")
	f.advanceTime(60)
	f.pushValues("earlier", "size=new", atOnce)
	f.haltRollout("")
	f.setHostsConnected(true, "h0")
	f.advanceTime(60)
	return f
}
