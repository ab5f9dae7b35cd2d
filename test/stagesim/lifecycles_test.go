package stagesim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

// requireLossReversal reports whether lost hosts reversed the rollout. Any other result than that or a completion fails the test.
func (f *testFleet) requireLossReversal() bool {
	f.Helper()
	r := f.Rollout
	isLossReversal := r.IsReversed && strings.Contains(r.Reason, "vanished")
	if !isLossReversal && (r.IsReversed || r.Status != plan.StatusComplete) {
		f.Fatalf("status %q, reason %q, waiting for %q; expected a completion or a reversal for lost hosts", r.Status, r.Reason, r.WaitingFor)
	}
	return isLossReversal
}

// findLastControl returns the last name of a connected host of api that no stage has listed, or "".
func (f *testFleet) findLastControl() (control string) {
	for _, name := range slices.Sorted(maps.Keys(f.agents)) {
		if f.agents[name].GetService() == "api" && !f.Records[name].IsListed {
			control = name
		}
	}
	return control
}

func TestNewLeaderKnowsThatComparisonHostsWereReplaced(t *testing.T) {
	runRollout := func(hasReplacements, hasNewLeader bool) bool {
		f := newTestFleet(t, 6, 6, 2, 6)
		f.runFor(270)
		// All hosts outside the current stage vanish, whether or not they have the value.
		for index, name := range slices.Sorted(maps.Keys(f.agents)) {
			if service := f.agents[name].GetService(); f.Records[name].Stage < 2 {
				delete(f.agents, name)
				if hasReplacements {
					f.connectHost(service, 100+index)
				}
			}
		}
		f.Recording = &rollout.Recording{}
		for name, agent := range f.agents {
			f.Recording.AddMember(rollout.Member{Name: name, Service: agent.GetService()})
		}
		f.runFor(10)
		if hasNewLeader {
			f.replaceLeader()
		}
		f.runFor(2000)
		return f.requireLossReversal()
	}
	if runRollout(false, true) || runRollout(true, false) {
		t.Fatal("the rollout reversed with only one of hasReplacements and hasNewLeader")
	}
	testsupport.AssertEqual(t, "IsReversed with replacements and a new leader", runRollout(true, true), false)
}

func TestNewLeaderCarriesAbruptLossesAfterTheLastCheckpoint(t *testing.T) {
	for _, isControlMissing := range []bool{false, true} {
		f := newTestFleet(t, 6, 1, 1, 6)
		f.Services, f.Policy.MaxServicePercent = []string{"api"}, 100*spec.One
		f.runFor(150)
		progress := f.state.GetProgress()
		f.disconnectStages(1)
		f.runFor(3)
		if f.state.SetProgress(plan.Progress{Number: f.state.GetProgress().Number, Clock: progress.Clock}); isControlMissing {
			delete(f.agents, f.findLastControl())
		}
		f.replaceLeader()
		f.runFor(1000)
		testsupport.AssertEqual(t, fmt.Sprint("IsReversed with isControlMissing ", isControlMissing), f.requireLossReversal(), true)
	}
}

func TestRebootOfOneComparisonHostDoesNotHideReimagedHosts(t *testing.T) {
	runRollout := func(isControlRebooted bool, diskID string) bool {
		f := newTestFleet(t, 3)
		f.Services, f.Policy.MaxServicePercent = []string{"api"}, 100*spec.One
		f.runFor(122)
		// In stages 1 and 2, the hosts of the previous stage hang for 30 s and return without the value.
		for stage := 1; stage <= 2 && !f.Rollout.IsReversed; stage++ {
			f.runFor(30)
			connected, control := maps.Clone(f.agents), f.findLastControl()
			isHung := func(name string) bool { return f.Records[name].IsUpdated && f.Records[name].Stage == stage-1 }
			maps.DeleteFunc(f.agents, func(name string, _ *twinv1.HostPresence) bool {
				return isHung(name) || isControlRebooted && name == control
			})
			testsupport.AssertEqual(t, "disconnected host count", len(connected)-len(f.agents), map[bool]int{false: 3, true: 4}[isControlRebooted])
			f.runFor(30)
			f.agents = connected
			for name := range f.Records {
				if !isHung(name) {
					continue
				}
				if f.agents[name].DiskId = diskID; diskID == "first" {
					f.editHost(name)
				} else {
					f.reimageHost(name)
				}
			}
			f.runFor(62)
		}
		f.runFor(2000)
		return f.requireLossReversal()
	}
	for _, diskID := range []string{"second", "first", ""} {
		for _, isControlRebooted := range []bool{false, true} {
			description := fmt.Sprintf("IsReversed with disk ID %q and isControlRebooted %t", diskID, isControlRebooted)
			testsupport.AssertEqual(t, description, runRollout(isControlRebooted, diskID), true)
		}
	}
}

func TestOnlyNewDisksOfComparisonHostsExplainReimages(t *testing.T) {
	for _, areControlsReimaged := range []bool{false, true} {
		f := newTestFleet(t, 6)
		f.runFor(150)
		connected := maps.Clone(f.agents)
		// A host without a record has stage 0 too.
		maps.DeleteFunc(f.agents, func(name string, _ *twinv1.HostPresence) bool { return f.Records[name].Stage == 0 })
		f.runFor(30)
		for name, agent := range connected {
			if f.agents[name] == nil && (areControlsReimaged || f.Records[name].IsUpdated) {
				agent.DiskId = "second"
			}
		}
		f.agents = connected
		f.replaceLeader()
		f.reimageFirstStage()
		f.runFor(1000)
		testsupport.AssertEqual(t, "IsReversed", f.requireLossReversal(), !areControlsReimaged)
	}
}

func TestShutdownsOfComparisonHostsDoNotHideHungHosts(t *testing.T) {
	f := newTestFleet(t, 3)
	f.runWithLateLosses(1, func(name string) {
		delete(f.agents, name)
		if control := f.findLastControl(); len(f.isStopped) < 3 {
			delete(f.agents, control)
			f.isStopped[control] = true
		}
	})
	testsupport.AssertEqual(t, "IsReversed and forwardStageCount", []any{f.Rollout.IsReversed, f.forwardStageCount}, []any{true, 2})
}
