package rollout

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestRolloutDoesNotCompleteWithAFailedOrPendingRehearsal(t *testing.T) {
	for cause, edit := range map[string]func(*Rollout){
		"zone-loss fails": func(r *Rollout) { r.StageFailure = &StageFailure{Message: "zone-loss fails"} },
		"after a revert":  func(r *Rollout) { r.RecheckRevision = 7 },
	} {
		f := newTestFleet(t, 1)
		f.runFor(5)
		maps.DeleteFunc(f.agents, func(name string, _ *twinv1.HostPresence) bool { return f.Records[name].Status == "" })
		edit(f.Rollout)
		f.expectRun(600, "", cause)
	}
}

func TestLastStageNeedsItsOwnEvidence(t *testing.T) {
	for name, loseHost := range map[string]func(f *testFleet, host string){
		"vanished": func(f *testFleet, host string) { delete(f.agents, host) },
		"frozen":   func(f *testFleet, host string) { f.isFrozen[host] = true },
	} {
		f := newTestFleet(t, 6)
		f.expectRun(300, "0s stage 6, 122s stage 6, 244s stage 6", "")
		f.onApply = func(host string) { loseHost(f, host) }
		f.runFor(600)
		testsupport.AssertEqual(t, name+": IsReversing", f.Rollout.IsReversing, true)
	}
}

func TestLastStageOfUnwritableHostsDoesNotReverse(t *testing.T) {
	f := newTestFleet(t, 6)
	f.runFor(366)
	f.isCutOff = true
	f.expectRun(1, "366s stage 6", "")
	for name, record := range f.Records {
		if record.Status == HostListed {
			f.agents[name].Error = "read-only file system"
		}
	}
	f.runFor(600)
	testsupport.AssertEqual(t, "reversing and ended", []bool{f.Rollout.IsReversing, f.Rollout.HasEnded()}, []bool{false, true})
}

func TestStageWaitsForTheUpgradeOfItsAgents(t *testing.T) {
	f := newTestFleet(t, 1)
	f.runFor(5)
	for _, agent := range f.agents {
		agent.Instance = ""
	}
	f.expectRun(600, "", "an upgrade of the agent")
	for _, agent := range f.agents {
		agent.Instance = "i"
	}
	f.runFor(20)
	testsupport.AssertEqual(t, "forward and repeated stages", []int{f.Rollout.ForwardStageCount, f.Rollout.Checkpoint.RepeatCount}, []int{2, 0})
}

func TestUnconfirmedHostsFitAStricterPolicyAfterTheirPermitsExpire(t *testing.T) {
	f := newTestFleet(t, 6)
	f.isCutOff = true
	f.expectRun(2, "0s stage 6", "")
	f.Policy.MaxStageHosts, f.Rollout.IsReversing, f.isCutOff = 1, true, false
	f.expectRun(5, "6s stage 1", "")
	f.expectFinish(6)
}

func TestResumedStageRespectsHostsThatFailedDuringTheHalt(t *testing.T) {
	f := newFleetWithReleasedStage(t, 3)
	for name, record := range f.Records {
		if record.Status == HostConfirmed {
			f.agents[name].Unavailable = true
		}
	}
	f.expectRun(1, "323s stage 2", "")
}

func TestBakingStageYieldsItsShareOnlyToAWaitingRollback(t *testing.T) {
	for name, test := range map[string]struct {
		isHalted, isReversing bool
		service               string
		// expected says whether the stage is charged after 10 s and after 130 s.
		expected []bool
	}{
		"halted":          {true, true, "api", []bool{false, false}},
		"running":         {false, true, "api", []bool{true, false}},
		"forward rollout": {true, false, "api", []bool{true, true}},
		"other service":   {true, true, "web", []bool{true, true}},
	} {
		f := newTestFleet(t, 3)
		f.Rollout.Services, f.Rollout.Stages[0].Bake = []string{"api"}, 60*spec.Minute
		f.runFor(2)
		other := newTestFleet(t, 1)
		other.Rollout.ID, other.Rollout.Services = "other", []string{test.service}
		other.runFor(2)
		other.Rollout.IsReversing, other.Open = test.isReversing, []Rollout{{Charged: map[string]int{test.service: 3}}}
		other.runFor(130)
		f.IsHalted, f.Open = test.isHalted, []Rollout{*other.Rollout}
		var actual []bool
		for _, seconds := range []int{10, 120} {
			f.expectRun(seconds, "", "")
			actual = append(actual, len(f.Rollout.Charged) > 0)
		}
		testsupport.AssertEqual(t, name, actual, test.expected)
	}
}

func TestZoneRolloutCountsUnavailableHostsOfOtherZones(t *testing.T) {
	for downCount, expected := range map[int]string{2: "0s stage 1", 3: ""} {
		f := newTestFleet(t, 1)
		f.Rollout.Services, f.Rollout.Zones = []string{"api"}, map[string][]string{"api": {"0"}}
		for index := range downCount {
			f.failHost(fmt.Sprint("api", 3*index+1), false)
		}
		f.expectRun(10, expected, "")
	}
}

func TestUnwritableHostsDoNotStarveARevert(t *testing.T) {
	for writableIndex := range 3 {
		f := newTestFleet(t, 1)
		f.runFor(300)
		names := slices.Sorted(maps.Keys(f.Records))
		f.Rollout.IsReversing = true
		for range 1000 {
			f.isCutOff = true
			f.runFor(1)
			// An agent reports its write error only while it has permits.
			for index, name := range names {
				f.agents[name].Error = ""
				if index != writableIndex && f.Records[name].Status == HostListed {
					f.agents[name].Error = "permission denied"
				}
			}
			f.isCutOff = false
			f.applyStage()
		}
		testsupport.AssertEqual(t, "ended and updated", []bool{f.Rollout.HasEnded(), f.Records[names[writableIndex]].IsUpdated}, []bool{true, false})
	}
}

func TestReadingBelowTheNoiseFloorIsNoExcessOverAnImprovement(t *testing.T) {
	for _, report := range []*twinv1.HealthReport{
		{Healthy: true, CpuMillicores: 5, PastCpuMillicores: 15},
		{Healthy: true, StartupMillis: 500, PastStartupMillis: 2000},
	} {
		f := newTestFleet(t, 6)
		for name, limits := range f.Limits.Services {
			limits.Envelope = spec.Envelope{CPUCost: spec.One / 2, StartupTime: spec.One / 2}
			f.Limits.Services[name] = limits
		}
		f.onApply = func(host string) { f.reports[host] = report }
		f.expectRun(1000, "0s stage 6, 122s stage 6, 244s stage 6, 366s stage 6, 488s finish", "")
	}
}

func TestZoneRolloutSharesTheLimitOfItsWholeServiceWithOtherRollouts(t *testing.T) {
	// The service has 12 hosts, of which max_service_percent allows 3, and 1 in the target zone.
	for _, test := range []struct {
		otherCount, downCount int
		expected              string
	}{{0, 0, "0s stage 1"}, {2, 0, "0s stage 1"}, {3, 0, ""}, {1, 1, "0s stage 1"}, {2, 1, ""}} {
		for _, isCatchUp := range []bool{false, true} {
			f := newTestFleet(t, 4)
			f.Rollout.Services, f.Rollout.Zones = []string{"api"}, map[string][]string{"api": {"0"}}
			f.Open = []Rollout{{Definition: Definition{ID: "other"}, Charged: map[string]int{"api": test.otherCount}}}
			if isCatchUp {
				f.Rollout.Outcome, f.Rollout.IsCatchingUp = OutcomeComplete, true
				for _, name := range []string{"api0", "api3"} {
					f.Records[name] = HostRecord{Member: Member{Name: name, Service: "api", Zone: "0"}, Status: HostBehind, Stage: -1}
				}
			}
			if test.downCount > 0 {
				f.failHost("api1", false)
			}
			f.expectRun(10, test.expected, "")
		}
	}
}

func TestRolloutsToOneZoneShareItsLimit(t *testing.T) {
	for otherZone, expected := range map[string]string{"0": "", "1": "0s stage 1"} {
		f := newTestFleet(t, 1)
		f.Rollout.Services, f.Rollout.Zones = []string{"api"}, map[string][]string{"api": {"0"}}
		f.Open = []Rollout{{Definition: Definition{ID: "other", Zones: map[string][]string{"api": {otherZone}}}, Charged: map[string]int{"api": 1}}}
		f.expectRun(10, expected, "")
	}
}
