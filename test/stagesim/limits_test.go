package stagesim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestLastStageNeedsItsOwnEvidence(t *testing.T) {
	for name, loseHost := range map[string]func(f *testFleet, host string){
		"vanished": func(f *testFleet, host string) { delete(f.agents, host) },
		"frozen":   func(f *testFleet, host string) { f.isFrozen[host] = true },
	} {
		f := newTestFleet(t, 6)
		f.expectRun(300, "0s stage 6, 122s stage 6, 244s stage 6", "")
		f.onApply = func(host string) { loseHost(f, host) }
		f.runFor(600)
		testsupport.AssertEqual(t, name+": IsReversed", f.Rollout.IsReversed, true)
	}
}

func TestZoneRolloutCountsUnavailableHostsOfOtherZones(t *testing.T) {
	for downCount, expected := range map[int]string{2: "0s stage 1", 3: ""} {
		f := newTestFleet(t, 1)
		f.Services, f.Zones = []string{"api"}, map[string]string{"api": "0"}
		for index := range downCount {
			f.failHost(fmt.Sprint("api", 3*index+1), false)
		}
		f.expectRun(10, expected, "")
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
		f.onApply = func(host string) { f.answers[host] = report }
		f.expectRun(1000, "0s stage 6, 122s stage 6, 244s stage 6, 366s stage 6, 488s finish", "")
	}
}

func TestRolloutEndsAfterRandomHaltsAndShrinkingBudgets(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		f := newTestFleet(t, 1+random.IntN(3), 2+random.IntN(5))
		for range 4 {
			f.runFor(random.IntN(130))
			f.isCutOff = true
			f.runFor(random.IntN(130))
			f.IsHalted, f.isCutOff = true, false
			f.runFor(random.IntN(300))
			f.Policy.MaxStageHosts = min(f.Policy.MaxStageHosts, 1+random.IntN(6))
			if host := fmt.Sprint("api", random.IntN(12)); !f.Records[host].IsListed {
				delete(f.agents, host)
			}
			if f.IsHalted = false; random.IntN(8) == 0 && f.Rollout.Status == plan.StatusForward {
				f.revertRollout()
			}
		}
		if !f.hasEnded() {
			f.runFor(4000)
		}
		testsupport.AssertEqual(t, fmt.Sprintf("seed %d, waiting for %q: hasEnded", seed, f.Rollout.WaitingFor), f.hasEnded(), true)
	}
}

// newFleetWithHaltedStage returns a resumed rollout to api, whose second stage of hostCount hosts was halted before any applied it.
func newFleetWithHaltedStage(t *testing.T, hostCount int) *testFleet {
	f := newTestFleet(t, 1, hostCount)
	f.Services = []string{"api"}
	f.runFor(122)
	f.isCutOff = true
	f.expectRun(1, fmt.Sprint("122s stage ", hostCount), "")
	f.IsHalted, f.isCutOff = true, false
	f.runFor(200)
	testsupport.AssertEqual(t, "charged stages", f.countChargedStages(), 0)
	f.IsHalted = false
	return f
}

func TestHaltedStageFitsAServiceThatHasShrunk(t *testing.T) {
	for isReverted, expectedHostCount := range map[bool]int{false: 11, true: 0} {
		f := newFleetWithHaltedStage(t, 3)
		if delete(f.agents, f.findLastControl()); isReverted {
			f.revertRollout()
		}
		f.expectFinish(expectedHostCount)
	}
}

func TestResumedStageRespectsHostsThatFailedDuringTheHalt(t *testing.T) {
	f := newFleetWithHaltedStage(t, 3)
	for name, record := range f.Records {
		f.agents[name].Unavailable = record.IsUpdated
	}
	f.expectRun(1, "323s stage 2", "")
}

func TestLostHostsDoNotDelayTheRollbackOfTheOthers(t *testing.T) {
	f := newTestFleet(t, 3)
	f.Services = []string{"api"}
	f.runFor(130)
	f.disconnectStages(1)
	f.runFor(20)
	f.revertRollout()
	f.expectRun(10, "150s stage 2, 151s stage 1, 152s finish", "")
}

func TestLastStageOfUnwritableHostsDoesNotReverse(t *testing.T) {
	f := newTestFleet(t, 6)
	f.runFor(366)
	for name := range f.agents {
		f.isUnwritable[name] = !f.Records[name].IsListed
	}
	f.expectFinish(18)
	testsupport.AssertEqual(t, "status", f.Rollout.Status, plan.StatusComplete)
}

func TestRepeatedStageReplacesAHostThatFailedToWrite(t *testing.T) {
	f := newTestFleet(t, 1)
	f.Services, f.isCutOff = []string{"api"}, true
	f.runFor(1)
	unwritable := slices.Collect(maps.Keys(f.Records))[0]
	f.isUnwritable[unwritable], f.isCutOff = true, false
	f.expectFinish(11)
	testsupport.AssertEqual(t, "status and the last stage of the unwritable host", []any{f.Rollout.Status, f.Records[unwritable].Stage}, []any{plan.StatusComplete, 0})
}

func TestOnlyHostOfAServiceRepeatsItsFailedWrite(t *testing.T) {
	f := newTestFleet(t, 1)
	f.Services, f.Recording = []string{"api"}, &rollout.Recording{}
	clear(f.agents)
	f.connectHost("api", 0)
	f.isUnwritable["api0"] = true
	f.runFor(150)
	clear(f.isUnwritable)
	f.expectFinish(1)
}

func TestUnwritableHostsDoNotStarveARevert(t *testing.T) {
	for writableIndex := range 3 {
		f := newTestFleet(t, 1)
		f.runFor(300)
		names := slices.Sorted(maps.Keys(f.Records))
		for index, name := range names {
			f.isUnwritable[name] = index != writableIndex
		}
		f.revertRollout()
		f.expectFinish(2)
		testsupport.AssertEqual(t, "IsUpdated of the writable host", f.Records[names[writableIndex]].IsUpdated, false)
	}
}

func TestOneUnhealthyHostOfSixStallsNoRollout(t *testing.T) {
	for _, test := range []struct {
		hostCount, downCount int
		expectsCompletion    bool
	}{{6, 1, true}, {7, 1, true}, {5, 1, false}, {7, 2, false}} {
		f := newTestFleet(t, 3)
		f.Services, f.Recording = []string{"api"}, &rollout.Recording{}
		for index := test.hostCount; index < 12; index++ {
			delete(f.agents, fmt.Sprint("api", index))
		}
		for index := range test.downCount {
			f.failHost(fmt.Sprint("api", index), false)
		}
		transcript := f.runFor(3000)
		testsupport.AssertEqual(t, fmt.Sprint("completion of ", test, " after ", transcript), f.Rollout.Status == plan.StatusComplete, test.expectsCompletion)
		testsupport.AssertEqual(t, "a stage of two hosts", strings.Contains(transcript, "stage 2"), false)
	}
}
