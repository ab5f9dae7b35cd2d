package stagesim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/evidence"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestFixOfAnOutageIsNotReversedAndItsCostIsNoticed(t *testing.T) {
	topology, traces := generateTopology(t), loadTraces(*tracePath)
	for name, ended := range map[string]outage{
		"40 percent down":      {downShare: 0.4, cpuFactor: 1},
		"90 percent down":      {downShare: 0.9, cpuFactor: 1},
		"all down":             {downShare: 1, cpuFactor: 1},
		"errors at a low CPU":  {errorRate: 0.6, cpuFactor: 0.4},
		"errors at a full CPU": {errorRate: 0.6, cpuFactor: 1},
	} {
		t.Run(name, func(t *testing.T) {
			ended.duration = 30 * spec.Minute
			countEnds := func(value effect) (completeCount, reversedCount int) {
				for _, o := range runRollouts(topology, traces, rolloutKind{value: value, outage: ended}) {
					if o.Status == plan.StatusComplete {
						completeCount++
					} else if o.IsReversed {
						reversedCount++
					}
				}
				t.Logf("%s: %d complete, %d reverse, %d wait", value, completeCount, reversedCount, *rolloutCount-completeCount-reversedCount)
				return completeCount, reversedCount
			}
			if completeCount, reversedCount := countEnds(effectNone); 100*reversedCount > 2**rolloutCount || 100*completeCount < 95**rolloutCount {
				t.Error("expected at most 2% of the harmless values to reverse, and 95% to complete")
			}
			if completeCount, _ := countEnds(effectDoubleCPU); 100*completeCount > 5**rolloutCount {
				t.Error("expected at most 5% of the doubled costs to complete")
			}
		})
	}
}

// startOutage makes the first downCount hosts of api fail until they get the value, with which all use cpu instead of 500 millicores.
func startOutage(t *testing.T, downCount int, cpu int64) *testFleet {
	f := newTestFleet(t, 1, 3)
	f.Services = []string{"api"}
	for index := range downCount {
		f.failHost(fmt.Sprint("api", index), false)
	}
	f.onApply = func(host string) {
		answer := &twinv1.HealthReport{Healthy: true, CpuMillicores: cpu, HealthyCpuMillicores: 500}
		if !f.agents[host].GetUnavailable() {
			answer.PastCpuMillicores = 500
		}
		f.agents[host].Unavailable, f.answers[host] = false, answer
	}
	return f
}

func TestCostlyFixReachesAllDownHostsAndDoesNotComplete(t *testing.T) {
	f := startOutage(t, 12, 1000)
	f.runFor(3000)
	f.replaceLeader()
	f.expectRun(1000, "", "the cpu_cost is 2 times that before the outage")
	for index := range 12 {
		answer := f.answers[fmt.Sprint("api", index)]
		testsupport.AssertEqual(t, "health", answer.GetHealthy(), true)
		answer.CpuMillicores = 550
	}
	f.expectFinish(12)
}

func TestCPUOnHealthyHostsReversesOnlyIfMostHostsWereUp(t *testing.T) {
	for downCount, expectsReversal := range map[int]bool{4: true, 9: false} {
		f := startOutage(t, downCount, 2000)
		f.runFor(3000)
		actual := []bool{f.Rollout.IsReversed, f.Rollout.Status == plan.StatusComplete, strings.Contains(f.describeState(), "cpu_cost")}
		testsupport.AssertEqual(t, f.describeState(), actual, []bool{expectsReversal, false, true})
	}
}

func TestFixOfAnOutageStillReversesIfItsHostsFail(t *testing.T) {
	// Repaired hosts are kept only while the value has failed on no host that was up.
	for downCount, expectsReversal := range map[int]bool{8: true, 12: false} {
		f := startOutage(t, downCount, 500)
		f.runFor(300)
		repairHost := f.onApply
		f.onApply = func(host string) {
			if downCount < 12 && f.agents[host].GetUnavailable() {
				repairHost(host)
			} else {
				f.failHost(host, true)
			}
		}
		f.runFor(2000)
		actual := []bool{f.Rollout.IsReversed, f.Rollout.Status == plan.StatusComplete, strings.Contains(f.describeState(), "turned unhealthy")}
		testsupport.AssertEqual(t, f.describeState(), actual, []bool{expectsReversal, false, true})
	}
}

func TestValueThatStartsNoHostReversesOnceAMajorityHasIt(t *testing.T) {
	// An agent reports WasHealthy if its host has failed since an earlier write.
	for _, wasHealthy := range []bool{false, true} {
		f := startOutage(t, 12, 500)
		f.onApply = func(host string) { f.answers[host].WasHealthy, f.answers[host].Starting = wasHealthy, true }
		f.runFor(2000)
		testsupport.AssertEqual(t, "IsReversed and listed hosts", []any{f.Rollout.IsReversed, len(f.Records)}, []any{true, 7})
	}
}

func TestFailedReloadOfADownHostReversesNoFix(t *testing.T) {
	f := startOutage(t, 1, 500)
	f.Policy.MaxServicePercent = 100 * spec.One
	f.Stages = []spec.Stage{{Budget: spec.Budget{Hosts: 12}}}
	f.answers["api0"].ReloadFailed, f.onApply = true, func(string) {}
	f.runFor(30)
	f.healHost("api0")
	f.expectFinish(12)
}

func TestReloadThatKeepsFailingOnADownHostReachesNoOther(t *testing.T) {
	f := startOutage(t, 12, 500)
	f.onApply = func(host string) { f.answers[host].ReloadFailed = true }
	f.runFor(2000)
	testsupport.AssertEqual(t, "IsReversed and listed hosts", []any{f.Rollout.IsReversed, len(f.Records)}, []any{true, 1})
}

func TestOutageOfOneServiceLetsNoCostlyValueSpreadInAnother(t *testing.T) {
	f := startOutage(t, 12, 500)
	f.Services = []string{"api", "web"}
	repairHost := f.onApply
	f.onApply = func(host string) {
		if repairHost(host); strings.HasPrefix(host, "web") {
			f.answers[host].CpuMillicores = 1000
		}
	}
	f.runFor(3000)
	testsupport.AssertEqual(t, f.describeState(), []bool{strings.Contains(f.describeState(), "cpu_cost"), len(f.Records) <= 7}, []bool{true, true})
}

// watchCaller makes web a hard caller of api, which alone is changed.
func (f *testFleet) watchCaller() {
	limits := f.Limits.Services["api"]
	limits.Callers = []string{"web"}
	f.Services, f.Limits.Services["api"] = []string{"api"}, limits
}

func TestEndedOutageOfACallerExcusesNoLaterErrors(t *testing.T) {
	for stageStartErrorRate, expectsReversal := range map[spec.Ratio]bool{0: true, spec.One / 5: false} {
		f := newTestFleet(t, 1, 3)
		f.watchCaller()
		f.exportSeries("")
		f.Signals.StageStartErrorRates = map[string]int64{}
		for index := range 12 {
			name := fmt.Sprint("web", index)
			f.Signals.ErrorRates[name] = health.Reading{IsKnown: true, Before: int64(spec.One * 6 / 10), After: int64(spec.One * 4 / 10)}
			f.Signals.StageStartErrorRates[name] = int64(stageStartErrorRate)
		}
		f.runFor(1000)
		testsupport.AssertEqual(t, f.describeState(), []any{f.Rollout.IsReversed, len(f.Records)}, []any{expectsReversal, 1})
	}
}

func TestOutageExplainsNoCrashOfACallerThatItDidNotAffect(t *testing.T) {
	f := startRequestErrors(t, spec.One*6/10, 500, 500)
	f.watchCaller()
	f.runFor(30)
	for index := range 12 {
		f.failHost(fmt.Sprint("web", index), true)
		f.answers[fmt.Sprint("web", index)].FailingMillis = 20_000
	}
	f.runFor(30)
	testsupport.AssertEqual(t, f.describeState(), f.Rollout.IsReversed, true)
}

func TestHostsThatJoinWhileTheLastStageWaitsGetTheFix(t *testing.T) {
	f := startOutage(t, 12, 500)
	f.exportSeries("api")
	repairHost := f.onApply
	f.onApply = func(host string) {
		repairHost(host)
		f.Signals.ErrorRates[host] = health.Reading{IsKnown: true, After: int64(spec.One / 2)}
	}
	f.expectRun(2000, "0s stage 1, 122s stage 3, 244s stage 3, 366s stage 3, 488s stage 2", "rose by 50.0 points; twin does not reverse")
	f.connectHost("api", 12)
	f.failHost("api12", false)
	f.runFor(1000)
	testsupport.AssertEqual(t, f.describeState(), []any{f.answers["api12"].GetHealthy(), f.Rollout.Status}, []any{true, plan.StatusForward})
}

func TestFixOfDownHostsIsNotHeldByTheRestoredCPUOfTheirCallee(t *testing.T) {
	f := startOutage(t, 12, 500)
	f.Stages = []spec.Stage{{Budget: spec.Budget{Hosts: 4}}}
	f.Services, f.Limits.Services["db"] = []string{"api", "db"}, f.Limits.Services["api"]
	f.connectHost("db", 0)
	repairHost := f.onApply
	f.onApply = func(host string) {
		// The repaired hosts of api call db again.
		if repairHost(host); host == "db0" {
			f.answers[host].PastCpuMillicores = 250
		}
	}
	f.runFor(1500)
	testsupport.AssertEqual(t, f.describeState(), f.Rollout.Status, plan.StatusComplete)
}

func TestControllerSettingWaitsWhileAllItsHostsAreDown(t *testing.T) {
	f := newTestFleet(t, 1)
	for name := range f.agents {
		f.failHost(name, false)
	}
	f.decide(func(decision *plan.Decision) error {
		edits := []plan.Edit{{Path: "autoscaler.max_hosts", Value: "14"}}
		return decision.QueueRollout(plan.Request{ID: rolloutID, Plan: f.Stages}, []plan.Target{{Service: "api", Edits: edits}})
	})
	for name := range f.agents {
		member, _ := f.Recording.FindMember(name)
		f.getReport(member).Values["autoscaler.max_hosts"] = "8"
	}
	f.runFor(2000)
	testsupport.AssertEqual(t, f.describeState(), []bool{f.Rollout.IsReversed, strings.HasPrefix(f.describeState(), "recovery: ")}, []bool{false, true})
	for name := range f.agents {
		f.healHost(name)
	}
	f.expectFinish(12)
}

// startRequestErrors gives each host of api an error rate of 0.6 at the start, and controlErrorRate while it lacks the value.
// Its CPU is 500 millicores before the errors, pastCPU before its stage, and cpu with the value, with which no request fails.
func startRequestErrors(t *testing.T, controlErrorRate spec.Ratio, pastCPU, cpu int64) *testFleet {
	const pastErrorRate = int64(spec.One * 6 / 10)
	f := newTestFleet(t, 1, 3)
	f.Services, f.Signals = []string{"api"}, &evidence.Signals{ErrorRates: map[string]health.Reading{}, StageStartErrorRates: map[string]int64{}}
	for name := range f.agents {
		f.Signals.ErrorRates[name] = health.Reading{IsKnown: true}
		if strings.HasPrefix(name, "api") {
			// The leader lowers Before by the recovery of the hosts without the value.
			f.Signals.ErrorRates[name] = health.Reading{IsKnown: true, Before: int64(controlErrorRate), After: int64(controlErrorRate)}
			f.Signals.StageStartErrorRates[name] = pastErrorRate
			f.answers[name] = &twinv1.HealthReport{Healthy: true, WasHealthy: true, CpuMillicores: pastCPU, PastCpuMillicores: pastCPU, HealthyCpuMillicores: 500}
		}
	}
	f.onApply = func(host string) {
		f.Signals.ErrorRates[host], f.answers[host].CpuMillicores = health.Reading{IsKnown: true, Before: int64(controlErrorRate)}, cpu
	}
	return f
}

func TestErrorsThatEndWithoutTheValueExcuseNoCPU(t *testing.T) {
	f := startRequestErrors(t, 0, 500, 800)
	f.runFor(3000)
	testsupport.AssertEqual(t, f.describeState(), f.Rollout.IsReversed, true)
}

func TestFixOfAnOutageIsNotChargedForADemandSurge(t *testing.T) {
	for cpu, expectsCompletion := range map[int64]bool{800: true, 1600: false} {
		f := startRequestErrors(t, spec.One*6/10, 800, cpu)
		f.runFor(3000)
		testsupport.AssertEqual(t, f.describeState(), []bool{f.Rollout.IsReversed, f.Rollout.Status == plan.StatusComplete}, []bool{false, expectsCompletion})
	}
}

func TestHostsThatJoinDuringTheWaitOfACostlyFixGetIt(t *testing.T) {
	f := startOutage(t, 12, 1000)
	f.runFor(3000)
	for index := 12; index < 15; index++ {
		name := fmt.Sprint("api", index)
		f.connectHost("api", index)
		f.failHost(name, false)
		f.runFor(1000)
		actual := []bool{f.answers[name].GetHealthy(), strings.Contains(f.describeState(), "times that before the outage")}
		testsupport.AssertEqual(t, name+": "+f.describeState(), actual, []bool{true, true})
	}
}

func TestErrorsThatEndedBeforeAFirstStageOfAllHostsAreNoOutage(t *testing.T) {
	for stageStartErrorRate, expectsReversal := range map[int64]bool{0: true, int64(spec.One * 6 / 10): false} {
		f := startRequestErrors(t, spec.One*6/10, 500, 2000)
		for name := range f.agents {
			if f.Signals.StageStartErrorRates[name] = stageStartErrorRate; name != "api0" {
				delete(f.agents, name)
			}
		}
		f.runFor(3000)
		testsupport.AssertEqual(t, f.describeState(), []bool{f.Rollout.IsReversed, f.Rollout.Status == plan.StatusComplete}, []bool{expectsReversal, false})
	}
}

func TestFixOfAnOutageIsNotHeldByTheRestoredCPUOfAServiceOfOneHost(t *testing.T) {
	f := startRequestErrors(t, spec.One*6/10, 500, 500)
	f.Stages, f.Policy.MaxServicePercent = []spec.Stage{{Budget: spec.Budget{Hosts: 7}}}, 100*spec.One
	f.Services, f.Limits.Services["db"] = []string{"api", "db"}, f.Limits.Services["api"]
	f.connectHost("db", 0)
	f.Signals.ErrorRates["db0"] = health.Reading{IsKnown: true}
	f.answers["db0"] = &twinv1.HealthReport{Healthy: true, WasHealthy: true, PastCpuMillicores: 280, CpuMillicores: 280}
	repairHost := f.onApply
	f.onApply = func(host string) {
		// The repaired hosts of api call db again.
		if f.answers["db0"].CpuMillicores = 500; host != "db0" {
			repairHost(host)
		}
	}
	f.runFor(1500)
	testsupport.AssertEqual(t, f.describeState(), f.Rollout.Status, plan.StatusComplete)
}

func TestFixOfAnOutageDoesNotWaitForTheWindowOfARule(t *testing.T) {
	withDownHosts, withFailingCaller := startOutage(t, 5, 500), newTestFleet(t, 1, 3)
	withDownHosts.exportSeries("api")
	withFailingCaller.exportSeries("")
	limits := withFailingCaller.Limits.Services["api"]
	limits.Callers = []string{"web"}
	withFailingCaller.Services, withFailingCaller.Limits.Services["api"] = []string{"api"}, limits
	for index := range 12 {
		withFailingCaller.Signals.ErrorRates[fmt.Sprint("web", index)] = health.Reading{IsKnown: true, Before: int64(spec.One / 2)}
	}
	for name, f := range map[string]*testFleet{
		"failed requests": startRequestErrors(t, spec.One*6/10, 500, 500), "down hosts": withDownHosts, "failing caller": withFailingCaller,
	} {
		f.Signals.IsUnconfirmed, f.Signals.RuleWindow = map[string]bool{}, time.Hour
		for host := range f.agents {
			f.Signals.IsUnconfirmed[host] = true
		}
		f.runFor(1500)
		testsupport.AssertEqual(t, name+": "+f.describeState(), f.Rollout.Status, plan.StatusComplete)
	}
}

func TestCallerWithoutAPastRateExcusesNoErrors(t *testing.T) {
	f := newTestFleet(t, 1, 3)
	f.watchCaller()
	f.exportSeries("")
	f.Signals.LacksBaseline = map[string]bool{}
	for index := range 12 {
		name := fmt.Sprint("web", index)
		f.Signals.ErrorRates[name], f.Signals.LacksBaseline[name] = health.Reading{IsKnown: true, After: int64(spec.One * 9 / 10)}, true
	}
	f.runFor(1000)
	testsupport.AssertEqual(t, f.describeState(), []any{f.Rollout.IsReversed, len(f.Records)}, []any{true, 1})
}

func TestFixThatFailsOnSomeOfTheDownHostsDoesNotComplete(t *testing.T) {
	for cause, hasErrors := range map[string]bool{"points above that before the outage": true, "still fail": false} {
		f := startOutage(t, 12, 500)
		f.exportSeries("api")
		repairHost, updatedCount := f.onApply, 0
		f.onApply = func(host string) {
			updatedCount++
			isAffected := updatedCount%2 == 0 && updatedCount < 10
			if hasErrors || !isAffected {
				repairHost(host)
			}
			if hasErrors && isAffected {
				f.Signals.ErrorRates[host] = health.Reading{IsKnown: true, After: int64(spec.One * 9 / 10)}
			}
		}
		f.runFor(2000)
		testsupport.AssertEqual(t, f.describeState(), strings.Contains(f.describeState(), cause), true)
	}
}

func TestErrorsThatHostsWithTheOldValueLackReverseTheFix(t *testing.T) {
	f := startOutage(t, 8, 500)
	f.exportSeries("api")
	repairHost := f.onApply
	f.onApply = func(host string) {
		repairHost(host)
		f.Signals.ErrorRates[host] = health.Reading{IsKnown: true, After: int64(spec.One * 9 / 10)}
	}
	f.runFor(1000)
	testsupport.AssertEqual(t, f.describeState(), []any{f.Rollout.IsReversed, len(f.Records)}, []any{true, 1})
}

func TestCrashLoopHidesNoCostAndNoFailedReloadOfTheCanary(t *testing.T) {
	for cause, answer := range map[string]*twinv1.HealthReport{
		"cpu_cost":  {Healthy: true, WasCrashLooping: true, CpuMillicores: 1500, PastCpuMillicores: 400, HealthyCpuMillicores: 500},
		"unhealthy": {WasHealthy: true, WasCrashLooping: true, ReloadFailed: true},
	} {
		f := newTestFleet(t, 1, 3)
		f.Services = []string{"api"}
		for host := range f.agents {
			f.answers[host] = &twinv1.HealthReport{Healthy: true, CrashLooping: true, CpuMillicores: 400, PastCpuMillicores: 400}
		}
		f.onApply = func(host string) { f.answers[host] = answer }
		f.runFor(1000)
		testsupport.AssertEqual(t, f.describeState(), []any{strings.Contains(f.describeState(), cause), len(f.Records)}, []any{true, 1})
	}
}

func TestUntestedValueGetsNoLargerStageThatCanTakeHealthyHosts(t *testing.T) {
	for seed := range uint64(10) {
		f := startOutage(t, 9, 500)
		f.state.SetProgress(plan.Progress{Number: seed})
		f.Stages[1].Budget.Hosts, f.Policy.MaxServicePercent = 12, 100*spec.One
		crashedCount := 0
		f.onApply = func(host string) {
			if !f.agents[host].GetUnavailable() {
				crashedCount++
				f.failHost(host, true)
			}
		}
		f.runFor(2000)
		testsupport.AssertEqual(t, f.describeState(), []bool{f.Rollout.IsReversed, crashedCount <= 1}, []bool{true, true})
	}
}

func TestControllerSettingIsNotChargedForTheCPUOfASurge(t *testing.T) {
	f := startRequestErrors(t, spec.One*6/10, 800, 1600)
	f.decide(func(decision *plan.Decision) error {
		edits := []plan.Edit{{Path: "autoscaler.max_hosts", Value: "14"}}
		return decision.QueueRollout(plan.Request{ID: rolloutID, Plan: f.Stages}, []plan.Target{{Service: "api", Edits: edits}})
	})
	for name := range f.agents {
		member, _ := f.Recording.FindMember(name)
		f.getReport(member).Values["autoscaler.max_hosts"] = "8"
	}
	f.expectFinish(12)
}

func TestFixOfAStalledServiceIsAllowedItsCPUFromBeforeTheOutage(t *testing.T) {
	for cpu, expectsCompletion := range map[int64]bool{500: true, 1000: false} {
		f := startRequestErrors(t, spec.One*6/10, 80, cpu)
		f.runFor(3000)
		testsupport.AssertEqual(t, f.describeState(), []bool{f.Rollout.IsReversed, f.Rollout.Status == plan.StatusComplete}, []bool{false, expectsCompletion})
	}
}

func TestTemporaryDecreaseOfACallersUsualErrorsReversesNoRollout(t *testing.T) {
	f := newTestFleet(t, 1, 3)
	f.watchCaller()
	f.exportSeries("")
	f.Signals.StageStartErrorRates = map[string]int64{}
	for index := range 12 {
		name := fmt.Sprint("web", index)
		f.Signals.ErrorRates[name], f.Signals.StageStartErrorRates[name] = health.Reading{IsKnown: true, Before: 90_000, After: 90_000}, 20_000
	}
	f.runFor(2000)
	testsupport.AssertEqual(t, f.describeState(), f.Rollout.Status, plan.StatusComplete)
}

func TestSingleFailureOfRepairedHostsHoldsTheFixForOneBake(t *testing.T) {
	for restartAgeMillis, expected := range map[int64]plan.Status{1: plan.StatusForward, 3_600_000: plan.StatusComplete} {
		f := startOutage(t, 12, 500)
		repairHost := f.onApply
		f.onApply = func(host string) {
			if repairHost(host); len(f.Records) < 12 {
				return
			}
			for index := range 6 {
				answer := f.answers[fmt.Sprint("api", index)]
				answer.RestartCount, answer.RestartAgeMillis = 1, restartAgeMillis
			}
		}
		f.runFor(2000)
		testsupport.AssertEqual(t, f.describeState(), f.Rollout.Status, expected)
	}
}

func TestDeadHostExcusesNoCrashOfACallerThatHadNoErrors(t *testing.T) {
	for pastErrorRate, expectsReversal := range map[int64]bool{0: true, 200_000: false} {
		f := startRequestErrors(t, spec.One*6/10, 500, 500)
		f.watchCaller()
		for index := range 12 {
			name := fmt.Sprint("web", index)
			if f.Signals.ErrorRates[name] = (health.Reading{IsKnown: true, Before: pastErrorRate, After: pastErrorRate}); index < 2 {
				f.failHost(name, false)
				delete(f.Signals.ErrorRates, name)
			}
		}
		f.runFor(30)
		for index := 2; index < 12; index++ {
			f.failHost(fmt.Sprint("web", index), true)
			f.answers[fmt.Sprint("web", index)].FailingMillis = 20_000
		}
		f.runFor(30)
		testsupport.AssertEqual(t, f.describeState(), f.Rollout.IsReversed, expectsReversal)
	}
}

func TestErrorsOfARepairedHostHoldTheFixWhileItIsIdle(t *testing.T) {
	f := startOutage(t, 12, 500)
	f.exportSeries("api")
	repairHost, firstHost := f.onApply, ""
	f.onApply = func(host string) {
		if repairHost(host); firstHost == "" {
			firstHost, f.Signals.ErrorRates[host] = host, health.Reading{IsKnown: true, After: int64(spec.One * 9 / 10)}
		}
	}
	f.runFor(2000)
	f.Signals.ErrorRates[firstHost] = health.Reading{}
	f.runFor(300)
	testsupport.AssertEqual(t, "status while the host is idle", f.Rollout.Status, plan.StatusForward)
	f.Signals.ErrorRates[firstHost] = health.Reading{IsKnown: true}
	f.runFor(300)
	testsupport.AssertEqual(t, f.describeState(), f.Rollout.Status, plan.StatusComplete)
}
