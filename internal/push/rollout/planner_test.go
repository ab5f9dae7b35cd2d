package rollout

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/health"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestHealthyRolloutIsSpreadAndBakesForMinBake(t *testing.T) {
	f, groups := newTestFleet(t, 6), map[[2]string]bool{}
	f.expectRun(1, "0s stage 6", "")
	for _, record := range f.Records {
		groups[[2]string{record.Service, record.Zone}] = true
	}
	testsupport.AssertEqual(t, "pairs of service and zone in the first stage", len(groups), 6)
	f.expectRun(1000, "122s stage 6, 244s stage 6, 366s stage 6, 488s finish", "")
}

func TestBakeSurvivesFrequentLeaderChanges(t *testing.T) {
	f := newTestFleet(t, 1)
	for range 40 {
		f.runFor(3)
		f.planner = nil
	}
	testsupport.AssertEqual(t, "stages within the bake", f.Rollout.CountStages(), 1)
	f.expectRun(3, "122s stage 1", "")
}

func TestEachExcessOfTheCanaryReversesTheRollout(t *testing.T) {
	for _, test := range []struct {
		report          *twinv1.HealthReport
		expected, cause string
	}{
		{&twinv1.HealthReport{WasHealthy: true, FailingMillis: 10_000}, "7s reverse, 8s stage 1, 9s finish", "100.0% of the updated hosts"},
		{&twinv1.HealthReport{ReloadFailed: true}, "7s reverse, 8s stage 1, 9s finish", "unhealthy"},
		{&twinv1.HealthReport{Healthy: true, RestartCount: 2}, "7s reverse, 8s stage 1, 9s finish", "unhealthy"},
		{&twinv1.HealthReport{Healthy: true, CpuMillicores: 900, PastCpuMillicores: 500}, "242s reverse, 243s stage 1, 244s finish", "cpu_cost"},
		{&twinv1.HealthReport{Healthy: true, StartupMillis: 9000, PastStartupMillis: 5000}, "242s stage 1", ""},
		{&twinv1.HealthReport{Healthy: true, RestartCount: 1}, "242s stage 6", ""},
		{&twinv1.HealthReport{Healthy: true, CpuMillicores: 590, PastCpuMillicores: 500}, "122s stage 6, 244s stage 6", ""},
	} {
		f := newTestFleet(t, 1, 6)
		f.onApply = func(host string) { f.reports[host] = test.report }
		f.expectRun(245, "0s stage 1, "+test.expected, test.cause)
	}
}

func TestSmallExcessOverTheEnvelopeNeedsASecondHost(t *testing.T) {
	for cause, report := range map[string]*twinv1.HealthReport{
		"cpu_cost":     {Healthy: true, CpuMillicores: 700, PastCpuMillicores: 500},
		"startup_time": {Healthy: true, StartupMillis: 7500, PastStartupMillis: 5000},
	} {
		f := newTestFleet(t, 1, 6)
		f.Rollout.Services = []string{"api"}
		f.onApply = func(host string) { f.reports = map[string]*twinv1.HealthReport{host: report} }
		f.expectRun(485, "0s stage 1, 242s stage 1, 484s reverse", cause)
	}
}

func TestValueThatBreaksOneServiceIsReversedThoughRepairHidesIt(t *testing.T) {
	f := newTestFleet(t, 2)
	f.onApply = func(host string) {
		if f.Records[host].Service == "api" {
			f.Records[host], _ = ApplyReport(f.Rollout, f.Records[host], Report{})
		}
	}
	f.expectRun(12, "0s stage 2, 11s reverse", `service "api" failed or vanished`)
}

func TestFailedStageWithoutAutoRollbackWaitsAndFreesItsBudget(t *testing.T) {
	f := newTestFleet(t, 1)
	f.Rollout.Pusher.AutoRollback, f.onApply = false, func(host string) { f.failHost(host, true) }
	f.expectRun(300, "0s stage 1", "recovery: 100.0%")
	testsupport.AssertEqual(t, "charged services", len(f.Rollout.Charged), 0)
}

func TestStageWithoutEvidenceIsRepeatedOnceAtItsSize(t *testing.T) {
	for name, loseHost := range map[string]func(f *testFleet, host string){
		"vanished":      func(f *testFleet, host string) { delete(f.agents, host) },
		"never healthy": func(f *testFleet, host string) { f.failHost(host, false) },
		"frozen":        func(f *testFleet, host string) { f.isFrozen[host] = true },
		"reimaged": func(f *testFleet, host string) {
			f.Records[host], _ = ApplyReport(f.Rollout, f.Records[host], Report{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, 1, 6)
			f.onApply = func(host string) { loseHost(f, host) }
			f.runFor(275)
			if r := f.Rollout; r.ForwardStageCount != 2 || len(f.Records) != 2 || !r.IsReversing {
				t.Errorf("%d stages listed %d hosts, reason %q; expected two canaries and a reversal", r.ForwardStageCount, len(f.Records), r.Reason)
			}
		})
	}
}

func TestPlanContinuesAfterARepeatedStage(t *testing.T) {
	f := newTestFleet(t, 1, 2, 4)
	f.runFor(1)
	for name := range f.Records {
		delete(f.agents, name)
	}
	f.expectRun(400, "132s stage 1, 254s stage 2, 376s stage 4", "")
}

func TestRequestErrorsOfTheCanaryOrACallerReverseTheRollout(t *testing.T) {
	for service, cause := range map[string]string{"api": `updated hosts of service "api"`, "web": `caller "web"`} {
		f := newTestFleet(t, 1)
		f.Rollout.Services, f.Signals = []string{"api"}, &Signals{ErrorRates: map[string]health.Reading{}}
		f.Limits.Services["api"] = ServiceLimits{Limits: f.Limits.Services["api"].Limits, Callers: []string{"web"}}
		f.runFor(1)
		for name, agent := range f.agents {
			reading := health.Reading{IsKnown: true}
			if agent.GetService() == service && (service == "web" || f.Records[name].IsUpdated) {
				reading.After = int64(spec.One / 10)
			}
			f.Signals.ErrorRates[name] = reading
		}
		f.expectRun(100, "62s reverse, 63s stage 1, 64s finish", cause)
	}
}

func TestOrdinaryFailureAndScalingNeitherDelayNorReverse(t *testing.T) {
	f := newTestFleet(t, 6)
	f.runFor(400)
	f.failHost("api0", true)
	delete(f.agents, "web0")
	for index := range 8 {
		f.connectHost("web", 100+index)
		f.expectRun(10, "", "")
	}
	f.expectRun(100, "488s finish", "")
}

func TestUnavailableHostsUseUpTheirServicesBudget(t *testing.T) {
	// The hosts that are down get the value only if no healthy host can be spared.
	for downCount, expected := range map[int][2]int{0: {3, 0}, 2: {1, 0}, 3: {0, 3}, 11: {0, 3}} {
		f := newTestFleet(t, 24)
		f.Rollout.Services = []string{"api"}
		for index := range downCount {
			f.failHost(fmt.Sprint("api", index), false)
		}
		f.runFor(1)
		var counts [2]int
		for name := range f.Records {
			if f.agents[name].GetUnavailable() {
				counts[1]++
			} else {
				counts[0]++
			}
		}
		testsupport.AssertEqual(t, fmt.Sprintf("listed healthy and down hosts with %d down", downCount), counts, expected)
	}
}

func TestCutOffHostIsUnavailableUntilARecordingShowsThat(t *testing.T) {
	f := newTestFleet(t, 3)
	f.Rollout.Services = []string{"api"}
	f.Policy.MaxServicePercent = 30 * spec.One
	f.expectRun(1, "0s stage 3", "")
	host := slices.Min(slices.Collect(maps.Keys(f.Records)))
	delete(f.agents, host)
	f.expectRun(200, "122s stage 2", "")
	f.Recording.IsDown = map[string]bool{host: true}
	f.expectRun(100, "244s stage 3", "")
}

func TestPercentagesCountConnectedHostsAndAbsentOnesCatchUpWithinTheBudget(t *testing.T) {
	f := newTestFleet(t, 0)
	f.Rollout.Services, f.Rollout.Stages[0].Budget = []string{"api"}, spec.Budget{Fraction: spec.One / 4}
	for index := 4; index < 12; index++ {
		delete(f.agents, fmt.Sprint("api", index))
	}
	f.expectRun(600, "0s stage 1, 122s stage 1, 244s stage 1, 366s stage 1, 498s finish", "")
	for index := 4; index < 12; index++ {
		f.connectHost("api", index)
		member := Member{Name: fmt.Sprint("api", index), Service: "api"}
		f.Records[member.Name], _ = ApplyReport(f.Rollout, HostRecord{Member: member}, Report{})
	}
	f.Rollout.IsCatchingUp, f.planner = true, nil
	f.expectRun(100, "499s stage 3", "")
	f.onApply = func(host string) { f.failHost(host, true) }
	f.expectRun(600, "621s stage 3", "recovery")
}

type failingPusher struct{}

func (failingPusher) Decide(*controller.PusherInput, *controller.Decision) error {
	return errors.New("crashed")
}

func TestRevertNeedsNoPusherOrRecordingAndRestoresDownHostsFirst(t *testing.T) {
	f := newTestFleet(t, 1)
	f.Rollout.Services = []string{"api"}
	f.runFor(7 * 122)
	index := 0
	for name := range f.Records {
		index++
		if index > 1 {
			f.failHost(name, true)
		}
	}
	f.Rollout.IsReversing, f.Rollout.Stages[0].Bake = true, 10*spec.Second
	f.planner, f.pusher, f.Limits, f.Recording = nil, failingPusher{}, nil, &Recording{}
	f.expectRun(100, "854s stage 3, 865s stage 3, 876s stage 1, 877s finish", "")
}

func TestCauseOfAHaltByTheGateStaysUntilTheResume(t *testing.T) {
	f := newTestFleet(t, 1, 2, 4)
	f.runFor(10)
	f.IsHalted, f.Rollout.WaitingFor = true, WaitingForOperator+"the stage has failed"
	f.expectRun(200, "", "the stage has failed")
	f.IsHalted = false
	f.runFor(10)
	testsupport.AssertEqual(t, "WaitingFor", f.Rollout.WaitingFor, "")
}

func TestHaltedStageFreesItsBudgetAndIsListedAgain(t *testing.T) {
	f := newTestFleet(t, 1, 2, 4)
	f.runFor(122)
	f.isCutOff = true
	f.expectRun(1, "122s stage 2", "")
	f.IsHalted, f.isCutOff = true, false
	f.expectRun(200, "", "")
	testsupport.AssertEqual(t, "charged services", len(f.Rollout.Charged), 0)
	f.IsHalted = false
	f.expectRun(200, "323s stage 2, 445s stage 4", "")
}

// newFleetWithReleasedStage returns a resumed rollout to api, whose second stage of hostCount hosts was halted before any applied it.
func newFleetWithReleasedStage(t *testing.T, hostCount int) *testFleet {
	f := newTestFleet(t, 1, hostCount)
	f.Rollout.Services = []string{"api"}
	f.runFor(122)
	f.isCutOff = true
	f.expectRun(1, fmt.Sprint("122s stage ", hostCount), "")
	f.IsHalted, f.isCutOff = true, false
	f.runFor(200)
	testsupport.AssertEqual(t, "charged services", len(f.Rollout.Charged), 0)
	f.IsHalted = false
	return f
}

// expectFinish checks that the rollout ends, and that hostCount hosts have then confirmed its direction.
func (f *testFleet) expectFinish(hostCount int) {
	f.Helper()
	f.runFor(2000)
	testsupport.AssertEqual(f.T, "HasEnded", f.Rollout.HasEnded(), true)
	testsupport.AssertEqual(f.T, "listed hosts", len(f.Records), hostCount)
	for name, record := range f.Records {
		if record.Status != HostConfirmed || record.IsReverse != f.Rollout.IsReversing {
			f.Errorf("host %s has status %q and IsReverse %v", name, record.Status, record.IsReverse)
		}
	}
}

func TestReleasedStageIsSplitAfterItsServiceShrinks(t *testing.T) {
	for isReversing, expectedHostCount := range map[bool]int{false: 11, true: 4} {
		f := newFleetWithReleasedStage(t, 3)
		for _, name := range slices.Sorted(maps.Keys(f.agents)) {
			if f.Records[name].Status == "" {
				delete(f.agents, name)
				break
			}
		}
		f.Rollout.IsReversing = isReversing
		f.expectFinish(expectedHostCount)
	}
}

func TestRevertOfAReleasedStageAndADownHostFitsItsBudget(t *testing.T) {
	f := newFleetWithReleasedStage(t, 2)
	for name, record := range f.Records {
		if record.Status == HostConfirmed {
			f.failHost(name, true)
		}
	}
	f.Rollout.IsReversing = true
	f.expectFinish(3)
}

func TestRolloutNamesTheHostsThatItCannotUse(t *testing.T) {
	for cause, edit := range map[string]func(*twinv1.HostPresence){
		`an upgrade of the agent on 24 hosts, such as "api0"`: func(agent *twinv1.HostPresence) { agent.Instance = "" },
		`such as "api0": disk full`:                           func(agent *twinv1.HostPresence) { agent.Error = "disk full" },
		`the agent on 24 hosts`:                               func(agent *twinv1.HostPresence) { agent.Service = "moved" },
	} {
		f := newTestFleet(t, 1)
		for _, agent := range f.agents {
			edit(agent)
		}
		f.expectRun(300, "", cause)
	}
}

func TestStageKeepsItsHostsWhileItWaitsForVerdicts(t *testing.T) {
	f := newTestFleet(t, 6)
	f.IsHalted = true
	f.runFor(1)
	f.IsHalted = false
	first := f.planner.PlanStep(1000, &f.Observation)
	f.Agents = new(*f.Agents)
	for index := range 50 {
		f.Agents.AddAgent(&twinv1.HostPresence{Host: fmt.Sprint("new", index), Service: "api", Instance: "i"})
	}
	if second := f.planner.PlanStep(30_000, &f.Observation); len(first.Hosts) != 6 || !slices.Equal(first.Hosts, second.Hosts) {
		t.Errorf("hosts %v became %v", first.Hosts, second.Hosts)
	}
}

func TestRestartsOfAWholeServiceReverseOnlyIfTheyGoOn(t *testing.T) {
	for _, isCrashLoop := range []bool{false, true} {
		f := newTestFleet(t, 6)
		f.runFor(400)
		for second := range 300 {
			report := &twinv1.HealthReport{Healthy: true, RestartCount: 2, RestartAgeMillis: int64(second) * 1000}
			if isCrashLoop {
				report.RestartCount, report.RestartAgeMillis = uint32(2+second/30), int64(second%30)*1000
			}
			for index := range 12 {
				f.reports[fmt.Sprint("web", index)] = report
			}
			f.runFor(1)
		}
		testsupport.AssertEqual(t, "reversing and ended", []bool{f.Rollout.IsReversing, f.Rollout.HasEnded()}, []bool{isCrashLoop, true})
	}
}
