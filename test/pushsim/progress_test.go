package pushsim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/push/gate"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

// slowDuration is that of an artificially slow rehearsal, in seconds.
const slowDuration = 100

// slowDownRehearsals slows those of one rollout, or the catch-ups if rolloutID is empty. The others take a second.
func (f fleet) slowDownRehearsals(rolloutID string) {
	f.getRehearsalDuration = func(rehearsal gate.Rehearsal) int {
		if rehearsal.Step.Rollout == rolloutID {
			return slowDuration
		}
		return 1
	}
}

// pipeline pushes one key again as soon as its previous rollout has completed.
type pipeline struct{ key, lastID string }

// runLoad runs pipelines, and stores a recording every recordingInterval seconds unless that is 0, until isDone is true.
func (f fleet) runLoad(keys []string, recordingInterval int, isDone func() bool) {
	f.t.Helper()
	pipelines := make([]pipeline, len(keys))
	for deadline := f.now + 30*slowDuration; !isDone(); f.advanceTime(1) {
		if f.now >= deadline || f.check.GetViolation() != nil {
			f.t.Fatal("no progress under the load")
		}
		for index := range pipelines {
			if p := &pipelines[index]; p.lastID == "" || f.statuses[p.lastID] == plan.StatusComplete {
				p.key, p.lastID = keys[index], f.allocateName("load-")
				testsupport.RequireNoError(f.t, f.queueRollout(newChange(p.lastID, p.key+"="+p.lastID, atOnce, ""), plan.Request{}))
			}
		}
		if recordingInterval > 0 && f.now%recordingInterval == 0 {
			f.storeRecording(nil)
		}
	}
}

func (f fleet) countEvents(kind string, isCounted func(entry logEntry) bool) (count int) {
	for _, entry := range f.log {
		if entry.kind == kind && isCounted(entry) {
			count++
		}
	}
	return count
}

func (f fleet) requireRehearsalCount(rolloutID string, kind plan.StepKind, maxCount int) {
	f.t.Helper()
	if count := f.countEvents("rehearsal", func(entry logEntry) bool { return entry.subject == rolloutID && entry.details[0] == kind }); count > maxCount {
		f.t.Errorf("%s of %q was rehearsed %d times; expected at most %d", kind, rolloutID, count, maxCount)
	}
}

func (f fleet) queueValues(id, values string, request plan.Request) {
	f.t.Helper()
	testsupport.RequireNoError(f.t, f.queueRollout(newChange(id, values, atOnce, ""), request))
}

// newCoupledRollouts returns a halted fleet in which the slow first stages of A and B change a modelled key of two services that affect each other.
func newCoupledRollouts(t *testing.T) fleet {
	f := newFleet(t, "", 2)
	f.addHost(checker.Host{Name: "a0", Service: "api", Zone: zones[0]}, nil)
	f.getRehearsalDuration = func(rehearsal gate.Rehearsal) int { return slowDuration * min(1, len(rehearsal.Step.Writes)) }
	second := newChange("B", "mode=B", serial, "")
	second.Services = []string{"api"}
	f.startValues("A", "mode=A", serial)
	f.startChange(second)
	f.haltRollout("")
	f.advanceTime(1)
	return f
}

func TestEveryRolloutMakesProgress(t *testing.T) { runCases(t, progressCases) }

var progressCases = map[string]func(*testing.T){
	"start-is-rehearsed-again-after-the-completion-of-what-it-supersedes": func(t *testing.T) {
		f := newFleet(t, "mode=old", 3)
		f.slowDownRehearsals("B")
		f.startValues("A", "mode=first", atOnce)
		f.waitForHolders("mode=first", 1)
		f.queueValues("B", "mode=second", plan.Request{Supersedes: []string{"A"}})
		f.advanceTime(8 * slowDuration)
		f.requireFiles("mode=second")
		f.requireStatus("A", plan.StatusComplete)
		isStart := func(entry logEntry) bool { return entry.subject == "B" && entry.details[0] == plan.StepStart }
		testsupport.AssertEqual(t, "rehearsals of the start", f.countEvents("rehearsal", isStart), 2)
	},
	"stage-starts-although-a-host-changes-during-each-rehearsal": func(t *testing.T) {
		f := newFleet(t, "", 16)
		f.applyPolicy(checker.Limits{MaxStageHosts: 16, MaxActiveHosts: 16, MaxServicePercent: 100, Scenarios: f.limits.Scenarios})
		var sizes []int
		f.getRehearsalDuration = func(rehearsal gate.Rehearsal) int {
			if writes := rehearsal.Step.Writes; len(writes) > 1 && f.countHolders("mode=new") == 0 {
				sizes = append(sizes, len(writes))
				f.schedule(1, func() { f.findAgent(writes[0].Host).reimage(parseDocument("mode=image")) })
			}
			return 5
		}
		f.startValues("A", "mode=new", []checker.PlanStep{{Budget: 16, Bake: 4}})
		f.requireFiles("mode=new")
		testsupport.AssertEqual(t, "hosts in the rehearsals of the first stage", sizes, []int{16, 15, 7, 3})
	},
	"host-that-disconnects-during-the-rehearsal-stays-in-its-stage": func(t *testing.T) {
		f := newFleet(t, "", 9)
		var absent *agent
		f.getRehearsalDuration = func(rehearsal gate.Rehearsal) int {
			if absent == nil && rehearsal.Step.Kind == plan.StepStage {
				absent = f.findAgent(rehearsal.Step.Writes[0].Host)
				absent.setConnected(false)
			}
			return 2
		}
		f.startValues("A", "mode=new", atOnce)
		f.waitForHolders("mode=new", 3)
		absent.setConnected(true)
		f.waitForHolders("mode=new", 4)
		testsupport.AssertEqual(t, "value of the host that has returned", absent.file["mode"], "new")
		f.requireRehearsalCount("A", plan.StepStage, 1)
	},
	"conflicting-stages-are-rehearsed-side-by-side": func(t *testing.T) {
		f := newCoupledRollouts(t)
		f.resumeRollout("")
		f.advanceTime(slowDuration + 5)
		f.requireHolders("mode=A", 1)
		f.requireHolders("mode=B", 1)
	},
	"failure-on-a-stage-that-never-started-does-not-count": func(t *testing.T) {
		f := newCoupledRollouts(t)
		f.failsStep = func(step *plan.Step) bool {
			return step.Rollout == "A" || f.getState().ListRollouts()[0].Failure == nil
		}
		f.getRehearsalDuration = func(rehearsal gate.Rehearsal) int { return map[string]int{"A": 10, "B": 1}[rehearsal.Step.Rollout] }
		f.resumeRollout("")
		f.advanceTime(15)
		f.requireHolders("mode=A", 0)
		f.requireHolders("mode=B", 1)
	},
	"rollback-waits-for-no-bake-of-a-halted-stage": func(t *testing.T) {
		f := newFleet(t, "", 3)
		f.pushValues("A", "size=new", serial)
		f.startValues("B", "mode=new", []checker.PlanStep{{Budget: 1, Bake: 60}})
		f.waitForHolders("mode=new", 1)
		f.haltRollout("B")
		testsupport.RequireNoError(t, f.revertRollout("A"))
		f.advanceTime(minBake - 1)
		f.requireHolders("size=new", 2)
	},
	"newer-rollouts-take-service-budget": func(t *testing.T) {
		f := newFleet(t, "", 3)
		var keys []string
		for index := range 8 {
			keys = append(keys, fmt.Sprint("db.key", index))
		}
		f.runLoad(keys, 0, func() bool { return f.now > 1000 })
		for index, id := range f.rolloutIDs {
			overtakingCount := 0
			for _, entry := range f.log {
				if entry.kind == "complete" && entry.subject == id {
					break
				}
				if entry.kind == "complete" && slices.Contains(f.rolloutIDs[index:], entry.subject) {
					overtakingCount++
				}
			}
			if overtakingCount >= len(keys) {
				t.Errorf("%d later rollouts have overtaken %s", overtakingCount, id)
			}
		}
	},
	"narrow-and-wide-rollouts-take-turns": func(t *testing.T) {
		f := newFleet(t, "", 3)
		var wideIDs []string
		for index := range 10 {
			change := newChange(fmt.Sprint("wide-", index), fmt.Sprint("db.key", index, "=1"), atOnce, "")
			change.Services, wideIDs = services, append(wideIDs, change.ID)
			f.startChange(change)
		}
		f.runLoad([]string{"banner", "size"}, 0, func() bool { return f.statuses[wideIDs[9]] == plan.StatusComplete })
		narrowCount := f.countEvents("stage", func(entry logEntry) bool { return !slices.Contains(wideIDs, entry.subject) })
		if narrowCount < 25 || narrowCount > 45 {
			t.Errorf("the narrow rollouts had %d stages beside 30 of the wide ones", narrowCount)
		}
	},
	"slow-stage-blocks-all-rollouts": func(t *testing.T) {
		f := newFleet(t, "", 6)
		f.addHost(checker.Host{Name: "b0", Service: "batch", Zone: zones[0]}, nil)
		f.startValues("slow", "mode=slow", serial)
		f.waitForHolders("mode=slow", 1)
		f.slowDownRehearsals("slow")
		f.advanceTime(10)
		unrelated, startedAt := newChange("unrelated", "mode=unrelated", atOnce, ""), f.now
		unrelated.Services = []string{"batch"}
		testsupport.RequireNoError(t, f.queueRollout(unrelated, plan.Request{}))
		f.runLoad(nil, 10, func() bool { return f.statuses["unrelated"] == plan.StatusComplete })
		if f.now-startedAt > slowDuration/4 {
			t.Errorf("a rollout of an unrelated service took %d s", f.now-startedAt)
		}
		f.queueValues("dependent", "timeout=1", plan.Request{})
		f.runLoad(nil, 10, func() bool {
			return f.statuses["slow"] == plan.StatusComplete && f.statuses["dependent"] == plan.StatusComplete
		})
		f.requireRehearsalCount("slow", plan.StepStage, 1+2*5)
		f.requireRehearsalCount("slow", plan.StepCommit, 2)
	},
	"slow-stage-delays-no-inert-key": func(t *testing.T) {
		f := newFleet(t, "", 6)
		f.startValues("slow", "mode=slow", serial)
		f.waitForHolders("mode=slow", 1)
		f.slowDownRehearsals("slow")
		f.advanceTime(10)
		startedAt := f.now
		f.queueValues("inert", "banner=1", plan.Request{})
		f.waitForHolders("banner=1", 5)
		if f.now-startedAt > slowDuration/4 {
			t.Errorf("the hosts that the slow stage has not reserved got an inert key after %d s", f.now-startedAt)
		}
	},
	"completions-starve-start": func(t *testing.T) {
		f := newFleet(t, "", 2)
		f.slowDownRehearsals("slow")
		f.queueValues("slow", "mode=slow", plan.Request{})
		f.runLoad([]string{"banner", "timeout"}, 0, func() bool { return f.statuses["slow"] == plan.StatusForward })
		f.requireRehearsalCount("slow", plan.StepStart, 1)
		if count := f.countEvents("complete", func(logEntry) bool { return true }); count < 4 {
			t.Errorf("only %d rollouts have completed during the slow start", count)
		}
		f.runLoad([]string{"size", "retries"}, 7, func() bool { return f.statuses["slow"] == plan.StatusComplete })
		f.requireRehearsalCount("slow", plan.StepStage, 2*2)
		f.requireRehearsalCount("slow", plan.StepCommit, 2)
	},
	"completions-starve-no-catch-up": func(t *testing.T) {
		f := newFleet(t, "", 4)
		f.pushValues("A", "mode=new", atOnce)
		f.slowDownRehearsals("")
		f.findAgent("h0").reimage(parseDocument(""))
		f.runLoad([]string{"banner", "size"}, 7, func() bool { return f.countHolders("mode=new") == 4 })
		f.requireRehearsalCount("", plan.StepCatchUp, 2)
	},
	"completions-starve-no-revert": func(t *testing.T) {
		f := newFleet(t, "", 4)
		f.pushValues("A", "mode=new", atOnce)
		f.pushValues("B", "later=1", atOnce)
		f.slowDownRehearsals("A")
		testsupport.RequireNoError(t, f.revertRollout("A"))
		f.runLoad([]string{"banner", "size"}, 7, func() bool { return f.statuses["A"] == plan.StatusReverted })
		f.requireRehearsalCount("A", plan.StepRevert, 2)
	},
	"locks-are-granted-in-order": func(t *testing.T) {
		f := newFleet(t, "", 2)
		f.startValues("first", "a=first", serial)
		f.queueValues("second", "a=second b=second", plan.Request{WaitsForLocks: true})
		f.queueValues("third", "b=third", plan.Request{WaitsForLocks: true})
		testsupport.RequireError(t, f.queueRollout(newChange("unqueued", "b=unqueued", atOnce, ""), plan.Request{}), plan.ErrRefused)
		f.waitUntil("the start of second", func() bool { return f.statuses["second"] != plan.StatusQueued })
		f.requireStatus("first", plan.StatusComplete)
		f.requireStatus("third", plan.StatusQueued)
		f.requireFiles("a=second b=third")
	},
	"queued-rollout-is-rehearsed-on-the-config-of-its-turn": func(t *testing.T) {
		f := newFleet(t, "", 2)
		f.failRehearsalsOf("a=second b=first")
		f.startValues("first", "a=first b=first", serial)
		f.queueValues("second", "a=second", plan.Request{WaitsForLocks: true})
		f.requireFiles("a=first b=first")
		f.requireStatus("second", plan.StatusRefused)
	},
	"failing-catch-up-blocks-no-other-service": func(t *testing.T) {
		f := newFleet(t, "", 2)
		absent := []*agent{f.findAgent("h1"), f.addHost(checker.Host{Name: "a0", Service: "api", Zone: zones[0]}, nil)}
		f.advanceTime(2)
		f.setHostsConnected(false, "h1", "a0")
		change := newChange("A", "mode=new", atOnce, "")
		change.Services = services
		f.startChange(change)
		f.waitUntilIdle()
		f.failsStep = func(step *plan.Step) bool { return slices.Contains(step.Footprint.Services, "api") }
		f.connectAgents()
		f.waitUntil("the catch-up of web", func() bool { return absent[0].file["mode"] == "new" })
		f.advanceTime(60)
		testsupport.AssertEqual(t, "value of the failing service", absent[1].file["mode"], "")
	},
}
