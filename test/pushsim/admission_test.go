package pushsim

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestStartSupersedesNoRolloutThatWasStoppedSinceItsAdmission(t *testing.T) {
	for name, stopRollout := range map[string]func(f fleet){
		"halt":   func(f fleet) { f.haltRollout("A") },
		"revert": func(f fleet) { testsupport.RequireNoError(t, f.revertRollout("A")) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, "mode=old", 4)
			f.startValues("A", "mode=first", slowSerial)
			f.waitForHolders("mode=first", 1)
			f.isWorkerDown = true
			testsupport.RequireNoError(t, f.queueRollout(newChange("B", "mode=second", atOnce, ""), plan.Request{Supersedes: []string{"A"}}))
			rollout, targets := f.getState().GetRollout("B")
			start := &plan.Start{Request: rollout.Request, Targets: targets, SupersededHalts: map[string][]string{"A": nil}}
			decision := f.getState().BeginDecision(f.getWallTime())
			testsupport.RequireNoError(t, decision.TakeStart(start, nil))
			command := testsupport.RequireValue(f.leader.mirror.EncodeDecision(decision, builtIn))
			stopRollout(f)
			if _, err := f.applyCommand("commit_decision", command); err == nil {
				t.Error("the ledger has accepted the start")
			}
			testsupport.RequireError(t, f.getState().BeginDecision(f.getWallTime()).TakeStart(start, nil), plan.ErrOutdated)
		})
	}
}

func TestStartWithoutAStageNeedsAnEnvelopeForTheMeasuredCost(t *testing.T) {
	f := newFleet(t, "version=old", 2)
	f.startValues("A", "version=new", observableSerial)
	listSources := func(value string) []string {
		edits := []plan.Edit{{Path: "version", Value: encodeValue(value)}}
		return f.getState().ListHeldSources(&plan.Target{Service: "web", Edits: edits})
	}
	f.waitForHolders("version=new", 2)
	f.advanceTime(2)
	var aborted *plan.Rollout
	_, err := f.runCommand("abort", "A", func(s *server, _ *ledger.View, decision *plan.Decision) error {
		rollout, _ := s.mirror.State.GetRollout("A")
		decision.SetStatus(rollout, "recovery", []plan.Check{{Name: "cpu_cost", Service: "web", Measured: 3 * spec.One, Allowed: spec.One}})
		aborted = decision.Rollouts["A"]
		return decision.AbortRollout("A", "operator")
	})
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "sources of the held value", listSources("new"), []string{"A"})
	testsupport.AssertEqual(t, "sources of another value", listSources("other"), nil)
	testsupport.AssertEqual(t, "excess", aborted.FindCPUExcess("web", 2*spec.One), 3*spec.One)
	testsupport.AssertEqual(t, "excess of a wide envelope", aborted.FindCPUExcess("web", 3*spec.One), 0)
	testsupport.AssertEqual(t, "excess of another service", aborted.FindCPUExcess("api", spec.One), 0)
	f.addWebHost("new", "version=old")
	f.advanceTime(2)
	testsupport.AssertEqual(t, "sources while a stage could measure the value", listSources("new"), nil)
}
