package mix

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// stepSeries commits changes of the service db.
type stepSeries struct {
	*testFleet
	// rehearsed names the scenarios whose verdicts tell commitChange whether the change is a fix.
	rehearsed []string
	// zones limits the changes, unless it is empty.
	zones []string
}

func newStepSeries(t *testing.T, db snapshottest.Service, configYAML string, rehearsed ...string) *stepSeries {
	db.Name = "db"
	return &stepSeries{testFleet: newTestFleet(t, snapshottest.Fleet{Services: []snapshottest.Service{db}, SparesPerZone: 60, ConfigYAML: configYAML}), rehearsed: rehearsed}
}

func (s *stepSeries) pinChange(settings string) (*snapshot.Snapshot, *spec.Change) {
	change := parseChange("services: [db], set: {" + settings + "}")
	change.Edits[0].Zones = s.zones
	const envelopeFactor = spec.One + spec.One/1000
	return s.pinCommitted(), s.recording.Config.PinEnvelope(change, spec.Envelope{CPUCost: envelopeFactor, StartupTime: envelopeFactor})
}

func (s *stepSeries) commitChange(settings string) (rolloutID string) {
	_, change := s.pinChange(settings)
	saved := map[string]ledger.Verdict{}
	for _, name := range s.rehearsed {
		saved[name] = ledger.Verdict{Canonical: testsupport.RequireValue(json.Marshal(s.evaluateScenario(settings, name)))}
	}
	return s.commitRollout(s.startChange(change, plan.Request{FixedServices: ListFixedServices(saved, []plan.Target{{Service: "db"}})}))
}

func (s *stepSeries) passesScenario(settings, name string) bool {
	return s.evaluateScenario(settings, name).Result == verdict.Pass
}

func (s *stepSeries) evaluateScenario(settings, name string) verdict.Verdict {
	pinned, change := s.pinChange(settings)
	return s.evaluateChange(pinned, change, name)
}

func (s *stepSeries) evaluateChange(pinned *snapshot.Snapshot, change *spec.Change, name string) verdict.Verdict {
	source := testsupport.RequireValue(spec.SelectScenarios(scenario.ListBuiltIn(), []string{name}))
	outcome := testsupport.RequireValue(rehearsal.Executor{}.Evaluate(s.t.Context(), testsupport.RequireValue(rehearsal.NewFleet(pinned)), change, &source[0]))
	return outcome.Verdict
}

func TestRandomStepsEndWhereTheWholeChangeFails(t *testing.T) {
	const config = `
keys: {weight: {effects: {cpu_cost: value}}, cache: {effects: {cpu_cost: value, startup_time: "duration('20s')"}}}
defaults: {cache: 1}
services: {db: {autoscaler.enabled: false, replicas: 120, weight: 1, startup_time: 25s}}`
	for seed := range uint64(8) {
		s, random := newStepSeries(t, snapshottest.Service{HostCount: 120, CPU: 0.65}, config, "surge-fleet"), rand.New(rand.NewPCG(seed, 5))
		values := map[string]float64{"cpu_cost": 1, "weight": 1, "cache": 1, "replicas": 120}
		for {
			key := []string{"cpu_cost", "weight", "cache", "replicas"}[random.IntN(4)]
			value := values[key] + float64(random.IntN(6)-1)/1000
			if key == "replicas" {
				value = values[key] - float64(random.IntN(8)/7)
			}
			settings := fmt.Sprintf("%s: %.4g%s", key, value, []string{"", ", image: v2", ", drain_time: 4m"}[seed%3])
			if !s.passesScenario(settings, "surge-fleet") {
				break
			}
			s.commitChange(settings)
			values[key] = value
		}
		// The test of a mean near the margin has about this uncertainty.
		const tolerance = 1.02
		load := values["cpu_cost"] * values["weight"] * values["cache"] * 120 / values["replicas"]
		s.state = plan.NewState()
		for factor, isPass := range map[float64]bool{load / tolerance: true, load * tolerance: false} {
			testsupport.AssertEqual(t, fmt.Sprintf("seed %d, steps up to %.3f: pass of %.3f", seed, load, factor), s.passesScenario(fmt.Sprintf("cpu_cost: %.4f", factor), "surge-fleet"), isPass)
		}
	}
}

func TestCutsAddUpFromTheHighestPushedValue(t *testing.T) {
	wholeLimit, steppedLimit := findLowestLimits(t, func(limit int) string { return fmt.Sprint("autoscaler.max_hosts: ", limit) })
	testsupport.AssertEqual(t, "lowest limit that steps reach", steppedLimit, wholeLimit)
}

// findLowestLimits raises max_hosts from 20 to 80, and returns how far one change and a series of steps can lower it.
func findLowestLimits(t *testing.T, formatLimit func(limit int) string) (wholeLimit, steppedLimit int) {
	s := newStepSeries(t, snapshottest.Service{HostCount: 40, CPU: 0.3},
		"services: {db: {autoscaler.enabled: true, autoscaler.target_cpu: 0.3, autoscaler.min_hosts: 10, autoscaler.max_hosts: 20}}", "changed-surge")
	s.commitChange(formatLimit(80))
	wholeLimit, steppedLimit = 80, 80
	for s.passesScenario(formatLimit(wholeLimit-4), "changed-load-ramp") {
		wholeLimit -= 4
	}
	for s.passesScenario(formatLimit(steppedLimit-4), "changed-load-ramp") {
		steppedLimit -= 4
		s.commitChange(formatLimit(steppedLimit))
	}
	return wholeLimit, steppedLimit
}

func (s *stepSeries) resolveBaselineStartup() spec.Duration {
	pinned, _ := s.pinChange("cpu_cost: 1")
	return testsupport.RequireValue(pinned.Config.Resolve("db", spec.Inferred{}, pinned.ListBaselineEdits("db")...)).StartupTime
}

func TestAnExportedValueIsNoBaselineAfterItsRevert(t *testing.T) {
	s := newStepSeries(t, snapshottest.Service{HostCount: 3, CPU: 0.3}, "services: {db: {startup_time: 120s}}")
	exported := s.commitChange("startup_time: 240s")
	s.recording.Config.Services["db"]["startup_time"] = "240s"
	testsupport.AssertEqual(t, "baseline after the export", s.resolveBaselineStartup(), 240*spec.Second)
	s.revertRollout(exported)
	for _, step := range []string{"cpu_cost: 1.01", "startup_time: 130s", "startup_time: 140s"} {
		s.commitChange(step)
		testsupport.AssertEqual(t, "baseline after "+step, s.resolveBaselineStartup(), 120*spec.Second)
	}
	s.recording.Config.Services["db"]["startup_time"] = "140s"
	testsupport.AssertEqual(t, "baseline after the next export", s.resolveBaselineStartup(), 140*spec.Second)
}

func TestAValueThatWasTradedAgainstAnotherKeyIsNoExtreme(t *testing.T) {
	s := newStepSeries(t, snapshottest.Service{HostCount: 120, CPU: 0.75}, "services: {db: {autoscaler.enabled: false, replicas: 120, cpu_cost: 1}}", "surge-fleet")
	s.commitChange("replicas: 240, cpu_cost: 2")
	s.commitChange("replicas: 122, cpu_cost: 1")
	testsupport.AssertEqual(t, "pass of a cut above the stated size", s.passesScenario("replicas: 121", "surge-fleet"), true)
	testsupport.AssertEqual(t, "its pass of the ramp", s.passesScenario("replicas: 121", "changed-load-ramp"), true)
}

func TestBundledCutsAddUpFromTheHighestPushedValue(t *testing.T) {
	wholeLimit, steppedLimit := findLowestLimits(t, func(limit int) string {
		return fmt.Sprintf("autoscaler.max_hosts: %d, drain_time: %ds", limit, 300-limit)
	})
	testsupport.AssertEqual(t, "lowest limit that steps reach", steppedLimit, wholeLimit)
}

func TestAZonesEarlierValueIsNoExtremeOfAnotherZone(t *testing.T) {
	s := newStepSeries(t, snapshottest.Service{HostCount: 12, CPU: 0.75}, "services: {db: {autoscaler.enabled: false}}", "surge-fleet")
	s.zones = []string{s.recording.Zones[0].Name}
	s.commitChange("cpu_cost: 0.5")
	s.commitChange("cpu_cost: 0.6")
	s.zones = []string{s.recording.Zones[1].Name}
	testsupport.AssertEqual(t, "pass of another zone's first step", s.passesScenario("cpu_cost: 1.002", "surge-fleet"), true)
}

func TestAZonesStepsAddUpFromItsLowestPushedValue(t *testing.T) {
	s := newStepSeries(t, snapshottest.Service{HostCount: 12, CPU: 0.85}, "services: {db: {autoscaler.enabled: false}}", "surge-fleet")
	s.zones = []string{s.recording.Zones[0].Name}
	s.commitChange("cpu_cost: 0.5")
	testsupport.AssertEqual(t, "pass of the whole change", s.passesScenario("cpu_cost: 0.99", "surge-fleet"), false)
	s.commitChange("cpu_cost: 0.985")
	testsupport.AssertEqual(t, "pass of the last step", s.passesScenario("cpu_cost: 0.99", "surge-fleet"), false)
	testsupport.AssertEqual(t, "pass of a step back", s.passesScenario("cpu_cost: 0.98", "surge-fleet"), true)
	accepted := s.commitRollout(s.startChange(parseChange("services: [db], set: {flag: 1}"), plan.Request{AcceptedServices: []string{"db"}}))
	testsupport.AssertEqual(t, "pass after an accept", s.passesScenario("cpu_cost: 0.99", "surge-fleet"), true)
	s.revertRollout(accepted)
	s.recording.Config.Services["db"]["cpu_cost"] = "0.985"
	testsupport.AssertEqual(t, "pass after a restatement", s.passesScenario("cpu_cost: 0.99", "surge-fleet"), true)
}

func TestATradedValueDoesNotHideTheCutsOfALaterLimit(t *testing.T) {
	s := newStepSeries(t, snapshottest.Service{HostCount: 120, CPU: 0.8}, "services: {db: {autoscaler.enabled: false, replicas: 120, cpu_cost: 1}}", "surge-fleet")
	for _, step := range []string{"replicas: 240, cpu_cost: 2", "replicas: 122, cpu_cost: 1", "replicas: 170"} {
		s.commitChange(step)
	}
	testsupport.AssertEqual(t, "pass of the whole cut", s.passesScenario("replicas: 125", "surge-fleet"), false)
	s.commitChange("replicas: 126")
	testsupport.AssertEqual(t, "pass of its last step", s.passesScenario("replicas: 125", "surge-fleet"), false)
}

func TestHarmlessStepsOfZonesAndSeveralKeysPassWithoutAnApproval(t *testing.T) {
	scenarios := testsupport.RequireValue(spec.SelectScenarios(scenario.ListBuiltIn(), []string{"steady-state", "surge-fleet", "zone-loss-1", "changed-restart", "changed-load-ramp"}))
	for seed := range uint64(3) {
		s := newStepSeries(t, snapshottest.Service{HostCount: 30, CPU: 0.3}, `
defaults: {load_shedding: true, reload: hot, repair.failure_threshold: 3, repair.startup_grace: 2m}
services: {db: {autoscaler.enabled: false, replicas: 30, cpu_cost: 1, startup_time: 30s}}`, "surge-fleet")
		random := rand.New(rand.NewPCG(seed, 6))
		for index := range 15 {
			settings := fmt.Sprintf("cpu_cost: %.3f, startup_time: %ds", 0.97+0.05*random.Float64(), 28+random.IntN(4))
			if s.zones = nil; random.IntN(2) == 0 {
				s.zones = []string{s.recording.Zones[random.IntN(2)].Name}
			} else {
				settings += fmt.Sprint(", replicas: ", 30+random.IntN(2))
			}
			pinned, change := s.pinChange(settings)
			fleet, verdicts := testsupport.RequireValue(rehearsal.NewFleet(pinned)), []verdict.Verdict{}
			for _, source := range scenarios {
				verdicts = append(verdicts, testsupport.RequireValue(rehearsal.Executor{}.Evaluate(t.Context(), fleet, change, &source)).Verdict)
				testsupport.AssertEqual(t, fmt.Sprintf("seed %d, step %d in %s", seed, index, source.Name), verdicts[len(verdicts)-1].Result, verdict.Pass)
			}
			testsupport.AssertEqual(t, fmt.Sprintf("unverified keys of seed %d, step %d", seed, index), fmt.Sprint(verdict.Assess(verdicts).Unverified), "[]")
			s.commitChange(settings)
		}
	}
}

func TestAStepIsNotChargedWithAKeyThatChangedTogetherWithItsOwn(t *testing.T) {
	s := newStepSeries(t, snapshottest.Service{HostCount: 12, CPU: 0.65}, "services: {db: {autoscaler.enabled: false}}", "surge-fleet")
	s.commitChange("repair.startup_grace: 110s")
	s.commitChange("repair.startup_grace: 3m, cpu_cost: 1.3")
	testsupport.AssertEqual(t, "pass", s.passesScenario("repair.startup_grace: 4m", "surge-fleet"), true)
}

// passesLastStepAfterFix reports whether the last step of a failing change passes, if the step before it also sets otherSettings.
func passesLastStepAfterFix(t *testing.T, otherSettings string) bool {
	s := newStepSeries(t, snapshottest.Service{HostCount: 1, CPU: 0.2}, "services: {db: {autoscaler.enabled: false, startup_time: 5m, repair.startup_grace: 30s}}", "changed-restart")
	s.commitChange("startup_time: 159s")
	s.commitChange("startup_time: 160s, repair.startup_grace: 2h")
	testsupport.AssertEqual(t, "pass of the whole change", s.passesScenario("startup_time: 260s", "changed-restart"), false)
	s.commitChange("startup_time: 255s" + otherSettings)
	return s.passesScenario("startup_time: 260s", "changed-restart")
}

func TestAFixBesideAStepDoesNotHideTheLaterSteps(t *testing.T) {
	testsupport.AssertEqual(t, "pass of the last step", passesLastStepAfterFix(t, ""), false)
}

func TestAFixBesideAStepDoesNotHideLaterBundledSteps(t *testing.T) {
	testsupport.AssertEqual(t, "pass of the last step", passesLastStepAfterFix(t, ", drain_time: 4m"), false)
}

func TestAFixAtAnyIndexOfALongSeriesDoesNotHideTheLaterSteps(t *testing.T) {
	for _, fixIndex := range []int{1, 7, 30} {
		s := newStepSeries(t, snapshottest.Service{HostCount: 1, CPU: 0.2}, "services: {db: {autoscaler.enabled: false, startup_time: 5m, repair.startup_grace: 30s}}", "changed-restart")
		s.commitChange("startup_time: 130s")
		for index, seconds := 0, 131; seconds <= 258; index, seconds = index+1, seconds+1 {
			graceSeconds := 30
			if index >= fixIndex {
				graceSeconds = 7200 + index
			}
			s.commitChange(fmt.Sprintf("startup_time: %ds, repair.startup_grace: %ds, drain_time: %ds", seconds, graceSeconds, 200+index%2))
		}
		testsupport.AssertEqual(t, fmt.Sprint("pass of the last step after a fix at index ", fixIndex), s.passesScenario("startup_time: 260s", "changed-restart"), false)
		testsupport.AssertEqual(t, "pass of a step back", s.passesScenario("startup_time: 257s", "changed-restart"), true)
	}
}

func TestASeriesOfTradesDoesNotBlockAHarmlessCut(t *testing.T) {
	for _, tradeCount := range []int{3, 12, 40} {
		s := newStepSeries(t, snapshottest.Service{HostCount: 120, CPU: 0.6}, "services: {db: {autoscaler.enabled: false, replicas: 120, cpu_cost: 1}}", "surge-fleet")
		for index := range tradeCount + 1 {
			costPercent := 200 - 100*index/tradeCount
			s.commitChange(fmt.Sprintf("replicas: %d, cpu_cost: %.2f", 122*costPercent/100, float64(costPercent)/100))
		}
		for _, name := range []string{"surge-fleet", "zone-loss-1", "changed-load-ramp"} {
			testsupport.AssertEqual(t, fmt.Sprintf("pass of %s after %d trades", name, tradeCount), s.passesScenario("replicas: 121", name), true)
		}
	}
}

func TestTheRevertOfAnExportedValueLeavesItsKeyUnstated(t *testing.T) {
	s := newStepSeries(t, snapshottest.Service{HostCount: 3, CPU: 0.3}, "services: {db: {startup_time: 20s}}")
	exported := s.commitChange("concurrency: 16")
	s.recording.Config.Services["db"]["concurrency"] = "16"
	s.revertRollout(exported)
	pinned, _ := s.pinChange("cpu_cost: 1")
	setting := testsupport.RequireValue(pinned.Config.ResolveValues("db", spec.Inferred{}, pinned.ListCurrentEdits("db", nil)...))["concurrency"]
	testsupport.AssertEqual(t, "value", setting.Value, "8")
	testsupport.AssertEqual(t, "origin", setting.Origin, spec.OriginDefault)
}

func TestAnImportDoesNotMoveTheBaselineOfAZonesSteps(t *testing.T) {
	s := newStepSeries(t, snapshottest.Service{HostCount: 3, CPU: 0.3}, "")
	s.recording.Config.Imported = map[string]spec.Settings{"db": {"startup_time": "120s"}}
	for index, zones := range [][]string{{s.recording.Zones[0].Name}, {s.recording.Zones[0].Name}, {s.recording.Zones[1].Name}, nil, {s.recording.Zones[0].Name}} {
		value, request := fmt.Sprint(121+index, "s"), plan.Request{}
		if s.zones = zones; index == 1 {
			request.AcceptedServices = []string{"db"}
		}
		_, change := s.pinChange("startup_time: " + value)
		s.commitRollout(s.startChange(change, request))
		s.recording.Config.Imported["db"]["startup_time"] = spec.Value(value)
		testsupport.AssertEqual(t, fmt.Sprint("baseline after step ", index), s.resolveBaselineStartup(), 120*spec.Second)
	}
}

func TestAnImportThatNoZonesPushExplainsIsTheBaseline(t *testing.T) {
	for pushed, expected := range map[string]spec.Duration{"29s": 400 * spec.Second, "399s": 30 * spec.Second} {
		s := newStepSeries(t, snapshottest.Service{HostCount: 3, CPU: 0.3}, "")
		s.zones, s.recording.Config.Imported = []string{s.recording.Zones[0].Name}, map[string]spec.Settings{"db": {"startup_time": "30s"}}
		s.commitChange("startup_time: " + pushed)
		s.recording.Config.Imported["db"]["startup_time"] = "400s"
		testsupport.AssertEqual(t, "baseline after a push of "+pushed, s.resolveBaselineStartup(), expected)
	}
}

func TestAnAcceptMovesTheBaselineOfAControllersOwnSetting(t *testing.T) {
	f := newSmallFleet(t)
	f.commitChange("services: all, controllers: {autoscaler: {executable: ./autoscaler, settings: {autoscaler.goal: 1}}}")
	f.commitRollout(f.startChange(parseChange("services: [api], set: {autoscaler.goal: 2}"), plan.Request{AcceptedServices: []string{"api"}}))
	f.commitChange("services: [api], set: {autoscaler.goal: 3}")
	testsupport.AssertEqual(t, "baseline", f.pinCommitted().ListBaselineEdits("api")[0].Set["autoscaler.goal"], "2")
}

func TestLiveMixHasTheAbortedValuesOfHostsThatAreNewerThanTheRecording(t *testing.T) {
	f, added := newSmallFleet(t), plan.Identity{Name: "api-new", Service: "api"}
	f.reportValues("api", "")
	f.reportFile(added, "")
	id := f.startRollout("services: [api], set: {startup_time: 45s}")
	f.reportFile(added, "")
	f.reportFile(added, "startup_time: 45s")
	f.abortRollout(id)
	live, _ := f.pinStage(f.startRollout("services: [api], set: {repair.startup_grace: 10s}"), "api-0")
	hasHost := func(push snapshot.Push) bool {
		return slices.Contains(push.Hosts, added.Name) && push.Set["startup_time"] == "45s"
	}
	if !slices.ContainsFunc(live.Mix.Pushes, hasHost) {
		t.Errorf("the control is %+v; expected startup_time 45s on %s", live.Mix.Pushes, added.Name)
	}
}
