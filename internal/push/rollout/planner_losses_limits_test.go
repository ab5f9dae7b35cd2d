package rollout

import (
	"maps"
	"slices"
	"strings"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

// requireLossReversal reports whether lost hosts reversed the rollout. Any other result than that or a completion fails the test.
func (f *testFleet) requireLossReversal() bool {
	f.Helper()
	r := f.Rollout
	isLossReversal := r.IsReversing && strings.Contains(r.Reason, "vanished")
	if !isLossReversal && (r.IsReversing || r.Outcome != OutcomeComplete) {
		f.Fatalf("outcome %q, reason %q, waiting for %q; expected a completion or a reversal for lost hosts", r.Outcome, r.Reason, r.WaitingFor)
	}
	return isLossReversal
}

// findLastControl returns the last name of a connected host of api that no stage has listed, or "".
func (f *testFleet) findLastControl() (control string) {
	for _, name := range slices.Sorted(maps.Keys(f.agents)) {
		if f.agents[name].GetService() == "api" && f.Records[name].Status == "" {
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
		f.Recording = &Recording{}
		for name, agent := range f.agents {
			f.Recording.AddMember(Member{Name: name, Service: agent.GetService()})
		}
		f.runFor(10)
		if hasNewLeader {
			f.planner = nil
		}
		f.runFor(2000)
		return f.requireLossReversal()
	}
	if runRollout(false, true) || runRollout(true, false) {
		t.Fatal("the rollout reversed with only one of hasReplacements and hasNewLeader")
	}
	knownbug.Expect(t, "joined-hosts-hide-comparison-losses", runRollout(true, true), "the replacement of hosts in both groups reversed the rollout")
}

func TestNewLeaderCarriesAbruptLossesAfterTheLastCheckpoint(t *testing.T) {
	runRollout := func(isCheckpointStored, isControlMissing bool) bool {
		f := newTestFleet(t, 6, 1, 1, 6)
		f.Rollout.Services, f.Policy.MaxServicePercent = []string{"api"}, 100*spec.One
		f.runFor(150)
		checkpoint := f.Rollout.Checkpoint
		f.disconnectStages(1)
		f.runFor(3)
		// The fixture stores a checkpoint every second, and a server every 5 s.
		if !isCheckpointStored {
			f.Rollout.Checkpoint = checkpoint
		}
		if isControlMissing {
			delete(f.agents, f.findLastControl())
		}
		f.planner = nil
		f.runFor(1000)
		return f.requireLossReversal()
	}
	if !runRollout(true, true) || !runRollout(false, false) {
		t.Fatal("the rollout completed although isCheckpointStored was true or isControlMissing was false")
	}
	knownbug.Expect(t, "losses-before-leader-change-pass-as-shutdowns", !runRollout(false, true), "the rollout completed after all 6 hosts of its first stage vanished")
}

func TestRebootOfOneComparisonHostDoesNotHideReimagedHosts(t *testing.T) {
	runRollout := func(isControlRebooted bool) bool {
		f := newTestFleet(t, 3)
		f.Rollout.Services, f.Policy.MaxServicePercent = []string{"api"}, 100*spec.One
		f.runFor(122)
		// In stages 1 and 2, the hosts of the previous stage hang for 30 s and return without the value.
		for stage := 1; stage <= 2 && !f.Rollout.IsReversing; stage++ {
			f.runFor(30)
			connected, control := maps.Clone(f.agents), f.findLastControl()
			isHung := func(name string) bool { return f.Records[name].IsUpdated && f.Records[name].Stage == stage-1 }
			maps.DeleteFunc(f.agents, func(name string, _ *twinv1.HostPresence) bool {
				return isHung(name) || isControlRebooted && name == control
			})
			testsupport.AssertEqual(t, "disconnected host count", len(connected)-len(f.agents), map[bool]int{false: 3, true: 4}[isControlRebooted])
			f.runFor(30)
			f.agents = connected
			for name, record := range f.Records {
				if isHung(name) {
					f.Records[name], _ = ApplyReport(f.Rollout, record, Report{})
				}
			}
			f.runFor(62)
		}
		f.runFor(2000)
		return f.requireLossReversal()
	}
	if !runRollout(false) {
		t.Fatal("the rollout completed although isControlRebooted was false")
	}
	knownbug.Expect(t, "comparison-reboot-hides-reimaged-hosts", !runRollout(true), "the rollout completed after all 6 hosts of its first two stages hung and were reimaged")
}
