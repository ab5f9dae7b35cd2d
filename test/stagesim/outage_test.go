package stagesim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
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
	f := startOutage(t, 12, 500)
	f.runFor(300)
	f.onApply = func(host string) { f.failHost(host, true) }
	f.runFor(1000)
	testsupport.AssertEqual(t, "IsReversed", f.Rollout.IsReversed, true)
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
