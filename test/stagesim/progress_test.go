package stagesim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/model/controllers/pusher"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/evidence"
	"github.com/kobaltline/twin/internal/push/rollout"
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
	// A term of three steps adds two seconds to the bake.
	for range 60 {
		f.runFor(3)
		f.replaceLeader()
	}
	testsupport.AssertEqual(t, "stages within the bake", f.Rollout.StageCount, 1)
	f.expectRun(3, "182s stage 1", "")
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
		f.onApply = func(host string) { f.answers[host] = test.report }
		f.expectRun(245, "0s stage 1, "+test.expected, test.cause)
	}
}

func TestSmallExcessOverTheEnvelopeNeedsASecondHost(t *testing.T) {
	for cause, report := range map[string]*twinv1.HealthReport{
		"cpu_cost":     {Healthy: true, CpuMillicores: 700, PastCpuMillicores: 500},
		"startup_time": {Healthy: true, StartupMillis: 7500, PastStartupMillis: 5000},
	} {
		f := newTestFleet(t, 1, 6)
		f.Services = []string{"api"}
		f.onApply = func(host string) { f.answers = map[string]*twinv1.HealthReport{host: report} }
		f.expectRun(485, "0s stage 1, 242s stage 1, 484s reverse", cause)
	}
}

func TestValueThatBreaksOneServiceIsReversedThoughRepairHidesIt(t *testing.T) {
	f := newTestFleet(t, 2)
	f.onApply = func(host string) {
		if f.Records[host].Service == "api" {
			f.reimageHost(host)
		}
	}
	f.expectRun(12, "0s stage 2, 11s reverse", `service "api" failed or vanished`)
}

func TestFailedStageWithoutAutoRollbackWaitsAndFreesItsBudget(t *testing.T) {
	f := newTestFleet(t, 1)
	f.Limits.AutoRollback, f.onApply = false, func(host string) { f.failHost(host, true) }
	f.expectRun(300, "0s stage 1", "recovery: 100.0%")
	testsupport.AssertEqual(t, "charged stages", f.countChargedStages(), 0)
}

func TestStageWithoutEvidenceIsRepeatedOnceAtItsSize(t *testing.T) {
	for name, loseHost := range map[string]func(f *testFleet, host string){
		"vanished":      func(f *testFleet, host string) { delete(f.agents, host) },
		"never healthy": func(f *testFleet, host string) { f.failHost(host, false) },
		"frozen":        func(f *testFleet, host string) { f.isFrozen[host] = true },
		"reimaged": func(f *testFleet, host string) {
			f.reimageHost(host)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, 1, 6)
			f.onApply = func(host string) { loseHost(f, host) }
			f.runFor(275)
			if r := f.Rollout; f.forwardStageCount != 2 || len(f.Records) != 2 || !r.IsReversed {
				t.Errorf("%d stages listed %d hosts, reason %q; expected two canaries and a reversal", f.forwardStageCount, len(f.Records), r.Reason)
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
		f.Services, f.Signals = []string{"api"}, &evidence.Signals{ErrorRates: map[string]health.Reading{}}
		f.Limits.Services["api"] = evidence.ServiceLimits{Limits: f.Limits.Services["api"].Limits, Callers: []string{"web"}}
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
		f.Services = []string{"api"}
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
	f.Services = []string{"api"}
	f.Policy.MaxServicePercent = 30 * spec.One
	f.expectRun(1, "0s stage 3", "")
	host := slices.Min(slices.Collect(maps.Keys(f.Records)))
	delete(f.agents, host)
	f.expectRun(200, "122s stage 2", "")
	f.Recording.IsDown = map[string]bool{host: true}
	f.expectRun(100, "244s stage 3", "")
}

func TestHaltedStageFreesItsBudgetAndIsListedAgain(t *testing.T) {
	f := newTestFleet(t, 1, 2, 4)
	f.runFor(122)
	f.isCutOff = true
	f.expectRun(1, "122s stage 2", "")
	f.IsHalted, f.isCutOff = true, false
	f.expectRun(200, "", "")
	testsupport.AssertEqual(t, "charged stages", f.countChargedStages(), 0)
	f.IsHalted = false
	f.expectRun(200, "323s stage 2, 445s stage 4", "")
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
				f.answers[fmt.Sprint("web", index)] = report
			}
			f.runFor(1)
		}
		testsupport.AssertEqual(t, "reversing and ended", []bool{f.Rollout.IsReversed, f.hasEnded()}, []bool{isCrashLoop, true})
	}
}

func TestEvidenceIsUnmeasuredUntilItIsDue(t *testing.T) {
	f := newTestFleet(t, 1, 6)
	f.onApply = func(host string) { f.isFrozen[host] = true }
	f.runFor(10)
	measurements := f.Rollout.Checks
	if len(measurements) == 0 {
		t.Fatal("the stage has no measurements")
	}
	for _, measurement := range measurements {
		if measurement.Measured > measurement.Allowed {
			t.Errorf("%+v exceeds its limit before the end of the bake", measurement)
		}
	}
}

type failingPusher struct{}

func (failingPusher) Decide(*controller.PusherInput, *controller.Decision) error {
	return errors.New("crashed")
}

func TestRevertNeedsNoPusherOrRecordingAndRestoresDownHostsFirst(t *testing.T) {
	f := newTestFleet(t, 1)
	f.Services, f.Stages[0].Bake = []string{"api"}, 10*spec.Second
	f.runFor(7 * 122)
	for _, name := range slices.Sorted(maps.Keys(f.Records))[1:] {
		f.failHost(name, true)
	}
	f.revertRollout()
	f.Pusher, f.Limits, f.Recording = failingPusher{}, nil, &rollout.Recording{}
	f.replaceLeader()
	f.expectRun(100, "854s stage 3, 865s stage 3, 876s stage 1, 877s finish", "")
}

func TestFailingPusherDelaysOnlyTheNextStage(t *testing.T) {
	f := newTestFleet(t, 1)
	f.runFor(10)
	f.Pusher = failingPusher{}
	f.expectRun(200, "", "a decision of the pusher: crashed")
	f.Pusher = pusher.Controller{}
	f.expectRun(1, "210s stage 1", "")
}

func TestRolloutNamesTheHostsThatItCannotUse(t *testing.T) {
	for cause, edit := range map[string]func(f *testFleet, agent *twinv1.HostPresence){
		`such as "api0": disk full`: func(f *testFleet, agent *twinv1.HostPresence) {
			report := f.getReport(rollout.Member{Name: agent.GetHost()})
			report.Values, report.Error, f.isUnwritable[agent.GetHost()] = nil, "disk full", true
		},
		"a target host": func(_ *testFleet, agent *twinv1.HostPresence) { agent.Service = "moved" },
	} {
		f := newTestFleet(t, 1)
		for _, agent := range f.agents {
			edit(f, agent)
		}
		f.agents["other"] = &twinv1.HostPresence{Host: "other", Service: "other", Instance: "i"}
		f.expectRun(300, "", cause)
	}
}

func TestBakeWaitsForARestartForAtMostTheRehearsedTime(t *testing.T) {
	for startupSeconds, expected := range map[int]string{20: "141s stage 1", 50: "161s stage 1"} {
		f := newTestFleet(t, 1)
		f.Services = []string{"api"}
		f.Limits.Services["api"] = evidence.ServiceLimits{Limits: f.Limits.Services["api"].Limits, RestartTime: 40 * spec.Second}
		f.onApply = func(host string) {
			f.agents[host].Unavailable, f.answers[host] = true, &twinv1.HealthReport{WasHealthy: true, Starting: true}
		}
		f.runFor(startupSeconds)
		f.healHost(slices.Collect(maps.Keys(f.Records))[0])
		f.expectRun(170-startupSeconds, expected, "")
	}
}

func TestLateConfirmationRestartsTheBake(t *testing.T) {
	f := newTestFleet(t, 1)
	f.isCutOff = true
	f.runFor(1)
	report := f.reports[slices.Collect(maps.Keys(f.Records))[0]]
	applyWrite(report, f.sendReport(report))
	f.expectRun(200, "", "")
	f.isCutOff = false
	f.expectRun(125, "323s stage 1", "")
}

func TestPercentagesCountConnectedHosts(t *testing.T) {
	f := newTestFleet(t, 0)
	f.Services, f.Stages[0].Budget = []string{"api"}, spec.Budget{Fraction: spec.One / 4}
	for index := 4; index < 12; index++ {
		delete(f.agents, fmt.Sprint("api", index))
	}
	f.expectRun(600, "0s stage 1, 122s stage 1, 244s stage 1, 366s stage 1, 488s finish", "")
}

func TestHaltedStageWaitsForNoRestartOfAHostThatNeverApplied(t *testing.T) {
	f := newTestFleet(t, 1, 6)
	f.Services = []string{"api"}
	f.Limits.Services["api"] = evidence.ServiceLimits{Limits: f.Limits.Services["api"].Limits, RestartTime: 10 * spec.Minute}
	f.isCutOff = true
	f.expectRun(5, "0s stage 1", "")
	f.IsHalted = true
	f.runFor(60)
	f.IsHalted, f.isCutOff = false, false
	if actual := f.runFor(60); !strings.Contains(actual, "stage 1") {
		t.Errorf("transcript %q and state %q; expected a new stage", actual, f.describeState())
	}
}
