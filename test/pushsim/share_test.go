package pushsim

import (
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

// longBake is in simulated seconds.
const longBake = 60

// startEndlessBake returns once hostCount hosts bake the value of rollout "baking" for an hour. zone may be empty.
func (f fleet) startEndlessBake(hostCount int, zone string) {
	f.t.Helper()
	f.startChange(newChange("baking", "banner=new", []checker.PlanStep{{Budget: hostCount, Bake: 3600}}, zone))
	f.waitForHolders("banner=new", hostCount)
}

// requireWriteAfterLongBake requires that the first write after sendCommand follows the last one before it by longBake.
func (f fleet) requireWriteAfterLongBake(sendCommand func()) {
	f.t.Helper()
	previous := f.listWriteTimes(0, "")
	sendCommand()
	f.waitUntil("a further write", func() bool { return len(f.listWriteTimes(0, "")) > len(previous) })
	if delay := f.listWriteTimes(0, "")[len(previous)] - previous[len(previous)-1]; delay < longBake || delay > longBake+5 {
		f.t.Errorf("the next write came after %d s; expected %d to %d s", delay, longBake, longBake+5)
	}
}

// newFleetWithLongBakes has one host in each zone, and only one may be in a stage. Its min_bake and its reverse bake last longBake.
func newFleetWithLongBakes(t *testing.T) fleet {
	f := newFleet(t, "mode=old", 2)
	var rules ledger.PolicyRules
	f.readLedger(func(view *ledger.View) { rules = view.GetPolicyRules() })
	rules.MinBake = longBake * spec.Second
	f.requireCommand("set_policy", map[string]any{"rules": rules})
	for _, s := range f.servers {
		s.mirror, s.syncedCount = records.NewMirror(longBake*time.Second), -1
	}
	f.electLeader(f.leader)
	f.advanceTime(5)
	return f
}

// The checker judges budgets only within minBake, so these cases pin how long a stage holds its share beyond that.
func TestRulesOfShares(t *testing.T) {
	runCases(t, map[string]func(*testing.T){
		"running-stage-yields-to-a-rollback-after-the-reverse-bake": func(t *testing.T) {
			f := newFleetWithLongBakes(t)
			f.startChange(newChange("A", "mode=new", atOnce, "zone-a"))
			f.waitUntil("the completion of A", func() bool { return f.statuses["A"] == plan.StatusComplete })
			f.startEndlessBake(1, "zone-b")
			f.requireWriteAfterLongBake(func() { testsupport.RequireNoError(t, f.revertRollout("A")) })
		},
		"halted-stage-yields-to-no-forward-stage": func(t *testing.T) {
			f := newFleet(t, "", 4)
			f.startEndlessBake(2, "")
			f.haltRollout("baking")
			f.startValues("B", "size=new", serial)
			f.advanceTime(300)
			f.requireHolders("size=new", 0)
		},
		"superseded-stage-keeps-its-share-for-min-bake": func(t *testing.T) {
			f := newFleetWithLongBakes(t)
			f.startEndlessBake(1, "")
			f.requireWriteAfterLongBake(func() {
				testsupport.RequireNoError(t, f.queueRollout(newChange("B", "banner=newer", serial, ""), plan.Request{Supersedes: []string{"baking"}}))
			})
		},
		"incident-takes-no-share-before-min-bake": func(t *testing.T) {
			f := newFleetWithLongBakes(t)
			f.startEndlessBake(1, "")
			f.requireWriteAfterLongBake(func() { f.startIncident("fix", "size=new", atOnce) })
		},
		"catch-up-of-two-rollouts-has-the-longer-bake": func(t *testing.T) {
			f := newFleet(t, "", 4)
			f.setHostsConnected(false, "h2", "h3")
			f.pushValues("A", "mode=new", serial)
			f.startValues("B", "size=new", []checker.PlanStep{{Budget: 4, Bake: longBake}})
			f.waitUntil("the completion of B", func() bool { return f.statuses["B"] == plan.StatusComplete })
			f.connectAgents()
			f.waitForHolders("mode=new size=new", 3)
			f.requireWriteAfterLongBake(func() {})
		},
		"rollouts-to-one-zone-share-its-limit": func(t *testing.T) {
			for zone, expected := range map[string]int{"zone-a": 0, "zone-b": 2} {
				f := newFleet(t, "", 8)
				f.startEndlessBake(2, "zone-a")
				f.startChange(newChange("B", "size=new", []checker.PlanStep{{Budget: 4, Bake: 3600}}, zone))
				f.advanceTime(60)
				f.requireHolders("size=new", expected)
			}
		},
		"zone-rollout-shares-the-limit-of-its-service": func(t *testing.T) {
			f := newFleet(t, "", 8)
			f.failsHealthCheck = func(a *agent) bool { return a.Name == "h1" || a.Name == "h3" }
			f.advanceTime(5)
			f.startEndlessBake(2, "zone-b")
			f.startChange(newChange("B", "size=new", serial, "zone-a"))
			f.advanceTime(60)
			f.requireHolders("size=new", 0)
		},
	})
}

func TestCauseOfAHaltByTheGateStaysUntilTheResume(t *testing.T) {
	f := newFleet(t, "", 2)
	f.failsStep = func(step *plan.Step) bool { return step.Kind == plan.StepStage }
	f.pushValues("A", "mode=new", []checker.PlanStep{{Budget: 1, Bake: 3600}})
	f.storeRecording(nil)
	hasCause := func() bool {
		rollout, _ := f.getState().GetRollout("A")
		return strings.Contains(rollout.WaitingFor, "the mix fails")
	}
	f.advanceTime(200)
	f.electLeader(f.servers[1])
	f.advanceTime(200)
	testsupport.AssertEqual(t, "the halted rollout has the cause", hasCause(), true)
	f.failsStep = func(*plan.Step) bool { return false }
	f.resumeRollout("A")
	f.waitForHolders("mode=new", 1)
	testsupport.AssertEqual(t, "the resumed rollout has the cause", hasCause(), false)
}

func TestPlatformAdoptsOnlyTheValueOfMostHosts(t *testing.T) {
	const path = "platform.provision_time"
	f := newFleet(t, "", 2)
	for _, name := range []string{"a0", "a1", "a2"} {
		f.addHost(checker.Host{Name: name, Service: "api", Zone: zones[0]}, parseDocument(""))
	}
	f.advanceTime(5)
	change := newChange("A", path+"=5m", atOnce, "")
	change.Services = []string{"api", "web"}
	f.startChange(change)
	f.waitUntilIdle()
	f.editHosts(path, "30m", "h0", "h1", "a0", "a1", "a2")
	for _, adoption := range []struct{ service, expected string }{{"web", ""}, {"api", "30m"}} {
		testsupport.RequireNoError(t, f.adoptDrift(adoption.service))
		value := f.getState().GetService("").Committed.SelectConfig(revision.Scope{}).GetValue(path)
		testsupport.AssertEqual(t, "the platform's value after the adoption of "+adoption.service, decodeValue(value), adoption.expected)
	}
}
