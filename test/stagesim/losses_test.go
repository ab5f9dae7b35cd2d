package stagesim

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/evidence"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

// disconnectStages disconnects the hosts of the stages before endStage.
func (f *testFleet) disconnectStages(endStage int) {
	for name, record := range f.Records {
		if record.Stage < endStage {
			delete(f.agents, name)
		}
	}
}

func TestLossOfEarlierHostsReversesTheLastStage(t *testing.T) {
	f := newTestFleet(t, 6)
	f.expectRun(400, "0s stage 6, 122s stage 6, 244s stage 6, 366s stage 6", "")
	f.disconnectStages(3)
	f.runFor(300)
	testsupport.AssertEqual(t, "IsReversed", f.Rollout.IsReversed, true)
}

func TestNewLeaderKnowsInWhichStageHostsWereLost(t *testing.T) {
	for _, isLostEarlier := range []bool{false, true} {
		f := newTestFleet(t, 6, 6, 6, 1)
		f.runFor(400)
		f.disconnectStages(3)
		f.runFor(5)
		if isLostEarlier {
			f.state.ListStages()[0].LifecycleClock = f.Lifecycles.Clock
		}
		f.replaceLeader()
		f.runFor(300)
		testsupport.AssertEqual(t, "IsReversed", f.Rollout.IsReversed, !isLostEarlier)
	}
}

func TestLostLastStageIsRepeatedOnlyOnHealthyNewHosts(t *testing.T) {
	for cause, expected := range map[string]string{
		"failure": "", "replacement": "stage 1, finish", "replacement without an agent": "", "unhealthy replacement": "",
	} {
		f := newTestFleet(t, 6, 6, 6, 5, 1)
		f.expectRun(500, "0s stage 6, 122s stage 6, 244s stage 6, 366s stage 5, 488s stage 1", "")
		f.Recording = &rollout.Recording{IsDown: map[string]bool{}}
		for name, record := range f.Records {
			member := record.Member
			if record.Stage == 4 {
				delete(f.agents, name)
				if f.Recording.IsDown[name] = cause == "failure"; cause != "failure" {
					member.Name = member.Service + "12"
				}
				if strings.HasSuffix(cause, "replacement") {
					f.connectHost(member.Service, 12)
				}
				if cause == "unhealthy replacement" {
					f.failHost(member.Name, false)
				}
			}
			f.Recording.AddMember(member)
		}
		transcript, _, _ := strings.Cut(regexp.MustCompile(`\d+s `).ReplaceAllString(f.runFor(400), ""), "reverse")
		testsupport.AssertEqual(t, cause, []any{transcript, f.Rollout.IsReversed}, []any{expected, expected == ""})
	}
}

func TestLastStageIsNotRepeatedOnAHostThatFailedToWrite(t *testing.T) {
	f := newTestFleet(t, 6, 6, 6, 5, 1)
	f.runFor(500)
	f.connectHost("api", 12)
	f.requestPermits()
	f.closedStages[rolloutID][0].Writes = append(f.closedStages[rolloutID][0].Writes, plan.Write{Scope: f.state.GetHost("api12").GetScope(), Service: "api"})
	connected := maps.Clone(f.agents)
	maps.DeleteFunc(f.agents, func(name string, _ *twinv1.HostPresence) bool { return f.Records[name].Stage == 4 })
	f.expectRun(150, "", "health reports")
	f.agents = connected
	f.runFor(30)
	testsupport.AssertEqual(t, "status", f.Rollout.Status, plan.StatusComplete)
}

func TestNewHostsOfAnotherServiceAreNoEvidenceForTheLastStage(t *testing.T) {
	f := newTestFleet(t, 6, 6, 6, 5, 1)
	f.runFor(500)
	for name, record := range f.Records {
		if record.Stage == 4 {
			delete(f.agents, name)
			f.connectHost(map[string]string{"api": "web", "web": "api"}[record.Service], 12)
		}
	}
	f.runFor(400)
	testsupport.AssertEqual(t, "IsReversed", f.Rollout.IsReversed, true)
}

// removeHosts ends the agents of the selected hosts. Only the cause "scale-down" has all signs of one.
func (f *testFleet) removeHosts(cause string, isSelected func(hostRecord) bool) {
	f.Recording, f.isStopped = &rollout.Recording{}, map[string]bool{}
	for name, record := range f.Records {
		if !isSelected(record) || cause == "stopped agent" {
			f.Recording.AddMember(record.Member)
		}
		if !isSelected(record) {
			continue
		}
		delete(f.agents, name)
		if f.isStopped[name] = cause != "hang"; cause == "eviction" {
			f.Recording.AddMember(rollout.Member{Name: name + "-replacement", Service: record.Service})
		}
	}
}

func TestLossesInTheLastStageReverseUnlessAScaleDownCausedThem(t *testing.T) {
	for _, cause := range []string{"scale-down", "hang", "stopped agent", "eviction"} {
		for _, isLastStageLost := range []bool{true, false} {
			f := newTestFleet(t, 6, 6, 6, 5, 1)
			f.expectRun(500, "0s stage 6, 122s stage 6, 244s stage 6, 366s stage 5, 488s stage 1", "")
			f.removeHosts(cause, func(record hostRecord) bool { return record.Stage == 4 == isLastStageLost })
			f.runFor(400)
			if r := f.Rollout; r.IsReversed == (cause == "scale-down") || !r.IsReversed && !f.hasEnded() {
				t.Errorf("%s with isLastStageLost %t: IsReversed is %t, and the outcome %q", cause, isLastStageLost, r.IsReversed, r.Status)
			}
		}
	}
}

func TestHostThatWasDownIsNoEvidenceForALostStage(t *testing.T) {
	for _, doHostsReturn := range []bool{false, true} {
		f := newTestFleet(t, 2)
		f.Services = []string{"api"}
		f.failHost("api0", false)
		f.expectRun(620, "0s stage 2, 122s stage 2, 244s stage 2, 366s stage 2, 488s stage 2, 610s stage 1", "")
		connected := maps.Clone(f.agents)
		maps.DeleteFunc(f.agents, func(name string, _ *twinv1.HostPresence) bool { return f.Records[name].Stage == 5 })
		f.expectRun(130, "742s stage 1", "")
		if doHostsReturn {
			f.agents = connected
		}
		f.runFor(300)
		testsupport.AssertEqual(t, "IsReversed and hasEnded", []bool{f.Rollout.IsReversed, f.hasEnded()}, []bool{!doHostsReturn, true})
	}
}

func TestFixThatHealsNoHostReachesNoHealthyOne(t *testing.T) {
	for downCount, expected := range map[int][2]string{3: {"0s stage 3", "3 of the 12 hosts"}, 6: {"0s stage 3, 132s stage 3, 264s reverse", "no evidence"}} {
		f := newTestFleet(t, 3)
		f.Services = []string{"api"}
		for index := range downCount {
			f.failHost(fmt.Sprint("api", index), false)
		}
		f.expectRun(265, expected[0], expected[1])
	}
}

// setDesiredSizes gives the policy only a query for desired sizes. Each service's has fallen from 12 by its number in decreases.
func (f *testFleet) setDesiredSizes(decreases map[string]int) {
	f.Policy.Signals, f.Signals = &spec.Signals{DesiredHosts: "desired"}, &evidence.Signals{DesiredSizes: map[string]health.DesiredSize{}}
	for _, service := range f.Services {
		f.Signals.DesiredSizes[service] = health.DesiredSize{IsKnown: true, Minimum: 12 - decreases[service], Decrease: decreases[service]}
	}
}

// countRemovedHosts returns the numbers of listed hosts without an agent, by service.
func (f *testFleet) countRemovedHosts() map[string]int {
	counts := map[string]int{}
	for name, record := range f.Records {
		if f.agents[name] == nil {
			counts[record.Service]++
		}
	}
	return counts
}

func TestScaleDownOfTheLastStageReversesNothing(t *testing.T) {
	for _, cause := range []string{"scale-down", "hang"} {
		for _, isScaleUpNext := range []bool{false, true} {
			f := newTestFleet(t, 6, 6, 6, 5, 1)
			f.runFor(500)
			outdatedRecording := f.Recording
			f.removeHosts(cause, func(record hostRecord) bool { return record.Stage == 4 })
			f.Recording = outdatedRecording
			f.setDesiredSizes(f.countRemovedHosts())
			for service := range f.countRemovedHosts() {
				if isScaleUpNext {
					f.connectHost(service, 12)
					f.failHost(service+"12", false)
				}
			}
			f.runFor(400)
			testsupport.AssertEqual(t, cause+": IsReversed and hasEnded", []bool{f.Rollout.IsReversed, f.hasEnded()}, []bool{cause == "hang", true})
		}
	}
}

func TestRequestedShutdownsOfTheStageAreNoLosses(t *testing.T) {
	f := newTestFleet(t, 12)
	f.Policy.MaxServicePercent = 100 * spec.One
	f.expectRun(150, "0s stage 12, 122s stage 12", "")
	f.removeHosts("scale-down", func(record hostRecord) bool { return record.Stage == 1 })
	f.setDesiredSizes(f.countRemovedHosts())
	f.runFor(400)
	testsupport.AssertEqual(t, "IsReversed and hasEnded", []bool{f.Rollout.IsReversed, f.hasEnded()}, []bool{false, true})
}

func TestScaleDownOfARepeatedStageExcusesOnlyAnotherScaleDown(t *testing.T) {
	for _, isHung := range []bool{false, true} {
		f := newTestFleet(t, 6, 6, 6, 4, 1)
		f.runFor(500)
		maps.DeleteFunc(f.agents, func(name string, _ *twinv1.HostPresence) bool { return f.Records[name].Stage == 4 })
		f.expectRun(130, "620s stage 1", "")
		f.removeHosts("scale-down", func(record hostRecord) bool { return record.Stage >= 4 })
		maps.DeleteFunc(f.isStopped, func(name string, _ bool) bool { return isHung && f.Records[name].Stage == 4 })
		f.runFor(400)
		testsupport.AssertEqual(t, "IsReversed and hasEnded", []bool{f.Rollout.IsReversed, f.hasEnded()}, []bool{isHung, true})
	}
}

func TestShutdownOfOnlyUpdatedHostsIsNoScaleDown(t *testing.T) {
	f := newTestFleet(t, 2)
	f.Services = []string{"api"}
	for index := range 24 {
		f.connectHost("api", index)
	}
	f.runFor(7*122 + 10)
	f.removeHosts("scale-down", func(record hostRecord) bool { return record.Stage < 7 })
	f.runFor(300)
	testsupport.AssertEqual(t, "IsReversed", f.Rollout.IsReversed, true)
}

// runWithLateLosses calls loseHost 30 s into each stage, for the hosts of the stage that is delay stages older.
func (f *testFleet) runWithLateLosses(delay int, loseHost func(name string)) {
	f.Services, f.Policy.MaxServicePercent, f.isStopped = []string{"api"}, 100*spec.One, map[string]bool{}
	for stage := 0; stage < 12 && !f.Rollout.IsReversed; stage++ {
		f.runFor(30)
		for name, record := range f.Records {
			if record.Stage == stage-delay && !f.Rollout.IsReversed {
				loseHost(name)
			}
		}
		f.runFor(92)
	}
}

func TestHostsThatVanishInALaterStageReverseTheRollout(t *testing.T) {
	for _, test := range []struct {
		name                      string
		budgets                   []int
		delay, expectedStageCount int
		isShutdown, hasNewLeaders bool
	}{
		{name: "equal stages", budgets: []int{3}, delay: 1, expectedStageCount: 2},
		{name: "growing stages", budgets: []int{1, 2, 9}, delay: 1, expectedStageCount: 3},
		{name: "single hosts", budgets: []int{1}, delay: 1, expectedStageCount: 4},
		{name: "new leaders", budgets: []int{1}, delay: 1, expectedStageCount: 4, hasNewLeaders: true},
		{name: "two stages later", budgets: []int{2}, delay: 2, expectedStageCount: 4},
		{name: "evictions", budgets: []int{3}, delay: 1, expectedStageCount: 4, isShutdown: true},
	} {
		f := newTestFleet(t, test.budgets...)
		f.runWithLateLosses(test.delay, func(name string) {
			delete(f.agents, name)
			if f.isStopped[name] = test.isShutdown; test.hasNewLeaders {
				f.replaceLeader()
			}
		})
		testsupport.AssertEqual(t, test.name, []any{f.Rollout.IsReversed, f.forwardStageCount}, []any{true, test.expectedStageCount})
	}
}

func (f *testFleet) reimageFirstStage() {
	for name, record := range f.Records {
		if record.Stage == 0 {
			f.reimageHost(name)
		}
	}
}

func TestEarlierHostsWithoutTheValueAreLostOnlyIfTheyHadVanished(t *testing.T) {
	for _, hasVanished := range []bool{false, true} {
		f := newTestFleet(t, 6)
		f.runFor(150)
		connected := maps.Clone(f.agents)
		if hasVanished {
			f.disconnectStages(1)
		}
		f.runFor(30)
		f.agents = connected
		f.reimageFirstStage()
		f.runFor(1000)
		testsupport.AssertEqual(t, "IsReversed", f.Rollout.IsReversed, hasVanished)
	}
}

func TestReimagingOfBothGroupsReversesNothing(t *testing.T) {
	f := newTestFleet(t, 6)
	f.runFor(150)
	connected := maps.Clone(f.agents)
	// A host without a record has stage 0 too.
	maps.DeleteFunc(f.agents, func(name string, _ *twinv1.HostPresence) bool { return f.Records[name].Stage == 0 })
	f.runFor(30)
	f.agents = connected
	f.reimageFirstStage()
	f.runFor(1000)
	testsupport.AssertEqual(t, "IsReversed and hasEnded", []bool{f.Rollout.IsReversed, f.hasEnded()}, []bool{false, true})
}

func TestShutdownsInBothGroupsDoNotCountInLaterStages(t *testing.T) {
	for name, disturb := range map[string]func(*testFleet){
		"plain":          func(*testFleet) {},
		"expiry":         func(f *testFleet) { f.isStopped = nil },
		"server restart": func(f *testFleet) { f.isStopped = nil; f.replaceLeader() },
	} {
		f := newTestFleet(t, 6, 1, 1, 6)
		f.Policy.MaxServicePercent, f.isStopped = 100*spec.One, map[string]bool{}
		f.runFor(150)
		// An earlier outage of the relays does not make the shutdowns abrupt.
		connected := f.agents
		f.agents = nil
		f.runFor(3)
		f.agents = connected
		f.runFor(3)
		hasRemovedControl := map[string]bool{}
		for _, host := range slices.Sorted(maps.Keys(f.agents)) {
			record, service := f.Records[host], f.agents[host].GetService()
			if record.Stage == 0 && (record.IsUpdated || !hasRemovedControl[service]) {
				delete(f.agents, host)
				f.isStopped[host], hasRemovedControl[service] = true, hasRemovedControl[service] || !record.IsUpdated
			}
		}
		f.runFor(3)
		disturb(f)
		f.runFor(1000)
		testsupport.AssertEqual(t, name+": IsReversed and hasEnded", []bool{f.Rollout.IsReversed, f.hasEnded()}, []bool{false, true})
	}
}

func TestNewLeaderKnowsThatTheComparisonGroupShrank(t *testing.T) {
	for _, areControlsRemoved := range []bool{false, true} {
		f := newTestFleet(t, 6, 6, 2, 6)
		f.runFor(270)
		isRemoved := func(name string) bool {
			record, isListed := f.Records[name]
			return isListed && record.Stage < 2 || !isListed && areControlsRemoved && len(name) == len("api0")
		}
		maps.DeleteFunc(f.agents, func(name string, _ *twinv1.HostPresence) bool { return isRemoved(name) })
		f.Recording = &rollout.Recording{}
		f.replaceLeader()
		for name, agent := range f.agents {
			f.Recording.AddMember(rollout.Member{Name: name, Service: agent.GetService()})
		}
		f.runFor(1500)
		testsupport.AssertEqual(t, "IsReversed and hasEnded", []bool{f.Rollout.IsReversed, f.hasEnded()}, []bool{!areControlsRemoved, true})
	}
}

func TestNewLeaderCarriesTheAbruptLossesThatItsPredecessorSaw(t *testing.T) {
	for _, isAbrupt := range []bool{true, false} {
		f := newTestFleet(t, 6, 1, 1, 6)
		f.Services, f.Policy.MaxServicePercent, f.isStopped = []string{"api"}, 100*spec.One, map[string]bool{}
		f.runFor(150)
		names := slices.Sorted(maps.Keys(f.agents))
		control := names[slices.IndexFunc(names, func(name string) bool { return !f.Records[name].IsUpdated })]
		f.disconnectStages(1)
		for name := range f.Records {
			f.isStopped[name] = !isAbrupt && f.agents[name] == nil
		}
		for range 2 {
			f.runFor(10)
			delete(f.agents, control)
			f.isStopped = nil
			f.replaceLeader()
		}
		f.runFor(1000)
		testsupport.AssertEqual(t, "IsReversed and hasEnded", []bool{f.Rollout.IsReversed, f.hasEnded()}, []bool{isAbrupt, true})
		testsupport.AssertEqual(t, "forwardStageCount", f.forwardStageCount, map[bool]int{true: 3, false: 4}[isAbrupt])
	}
}

func TestLossesOfBothGroupsDoNotAddUp(t *testing.T) {
	f := newTestFleet(t, 4)
	f.Services, f.Policy.MaxServicePercent = []string{"api"}, 100*spec.One
	for index := range 60 {
		f.connectHost("api", index)
	}
	// Each of the first stages loses a third of the hosts of either group.
	for range 4 {
		f.runFor(30)
		countsByIsUpdated := map[bool]int{}
		for _, name := range slices.Sorted(maps.Keys(f.agents)) {
			isUpdated := f.Records[name].IsUpdated
			if countsByIsUpdated[isUpdated]++; countsByIsUpdated[isUpdated]%3 == 2 {
				delete(f.agents, name)
			}
		}
		f.runFor(92)
	}
	f.replaceLeader()
	f.runFor(1000)
	testsupport.AssertEqual(t, "IsReversed and hasEnded", []bool{f.Rollout.IsReversed, f.hasEnded()}, []bool{false, true})
}

func TestEvictionOfAllEarlierHostsReversesTheLastStage(t *testing.T) {
	f := newTestFleet(t, 6)
	f.runFor(400)
	f.removeHosts("scale-down", func(record hostRecord) bool { return record.Stage < 3 })
	f.runFor(400)
	testsupport.AssertEqual(t, "IsReversed", f.Rollout.IsReversed, true)
}

func TestEvictionsInAllStagesReverseTheLastOne(t *testing.T) {
	// Each service loses 8 hosts.
	for decrease, expected := range map[int]bool{0: true, 1: true, 8: false} {
		f := newTestFleet(t, 6)
		f.runFor(400)
		f.removeHosts("scale-down", func(record hostRecord) bool { return record.Zone != "0" })
		f.setDesiredSizes(map[string]int{"api": decrease, "web": decrease})
		f.runFor(400)
		testsupport.AssertEqual(t, fmt.Sprint("IsReversed with a desired decrease of ", decrease), f.Rollout.IsReversed, expected)
	}
}

func TestValueThatHangsHalfOfTheHostsAfterTheirBakeIsReversed(t *testing.T) {
	// Each bit of selection says which of the two hosts of a stage hangs.
	for selection := range 32 {
		f, lostCountByZone := newTestFleet(t, 2), map[string]int{}
		f.runWithLateLosses(1, func(name string) {
			record := f.Records[name]
			names := slices.DeleteFunc(slices.Sorted(maps.Keys(f.Records)), func(other string) bool { return f.Records[other].Stage != record.Stage })
			if slices.Index(names, name) == selection>>record.Stage&1 {
				delete(f.agents, name)
				lostCountByZone[record.Zone]++
			}
		})
		if isZoneLost := slices.Contains(slices.Collect(maps.Values(lostCountByZone)), 4); !isZoneLost && !f.Rollout.IsReversed {
			t.Errorf("selection %05b: the rollout is %s after the losses %v; expected a reversal", selection, f.Rollout.Status, lostCountByZone)
		}
	}
}

func TestLossOfAZoneInTheLastStageDoesNotReverse(t *testing.T) {
	f := newTestFleet(t, 1, 3, 3, 3, 3)
	f.Services, f.Policy.MaxServicePercent = []string{"api"}, 100*spec.One
	for len(f.Records) < 12 {
		f.runFor(1)
	}
	f.runFor(30)
	lastZones := map[string]bool{}
	for _, record := range f.Records {
		lastZones[record.Zone] = lastZones[record.Zone] || record.Stage == f.forwardStageCount-1
	}
	lostZone := fmt.Sprint(slices.IndexFunc([]string{"0", "1", "2"}, func(zone string) bool { return !lastZones[zone] }))
	maps.DeleteFunc(f.agents, func(name string, _ *twinv1.HostPresence) bool { return f.Records[name].Zone == lostZone })
	testsupport.AssertEqual(t, "remaining hosts of api and web", len(f.agents), 20)
	f.runFor(1000)
	testsupport.AssertEqual(t, f.describeState(), f.Rollout.Status, plan.StatusComplete)
}
