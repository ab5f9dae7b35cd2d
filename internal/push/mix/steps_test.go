package mix

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// stepSeries commits changes of the service db as the server and the ledger do.
type stepSeries struct {
	*testing.T
	recording *snapshot.Snapshot
	config    rollout.ServiceConfig
	revision  uint64
	history   fakeHistory
	fixFinder FixFinder
	// rehearsed names the scenarios whose verdicts commitChange saves.
	rehearsed []string
	// zones limits the changes, unless it is empty.
	zones []string
}

func newStepSeries(t *testing.T, db snapshottest.Service, configYAML string, rehearsed ...string) *stepSeries {
	db.Name = "db"
	recording := snapshottest.New(t, snapshottest.Fleet{Services: []snapshottest.Service{db}, SparesPerZone: 60, ConfigYAML: configYAML})
	return &stepSeries{T: t, recording: recording, rehearsed: rehearsed, history: fakeHistory{edits: map[string][]ledger.RolloutEdit{}, verdicts: map[string]map[string]ledger.Verdict{}}}
}

func (s *stepSeries) pinChange(settings string) (*snapshot.Snapshot, *spec.Change) {
	change := testsupport.RequireValue(spec.ParseChange("change", []byte("{services: [db], set: {"+settings+"}}")))
	change.Edits[0].Zones = s.zones
	const envelopeFactor = spec.One + spec.One/1000
	fleet, configs := &s.recording.Fleet, Configs{"db": s.config}
	built := testsupport.RequireValue(Build(fleet, configs, ReadPast(fleet, configs, &s.history), Stage{}))
	s.fixFinder.ReadFixes(fleet, configs, &s.history).AddTo(&built)
	return testsupport.RequireValue(s.recording.DeriveMix(built)), s.recording.Config.PinEnvelope(&change, spec.Envelope{CPUCost: envelopeFactor, StartupTime: envelopeFactor})
}

func (s *stepSeries) commitChange(settings string) {
	pinned, change := s.pinChange(settings)
	edits := testsupport.RequireValue(ResolveEdits(&pinned.Fleet, nil, change))
	edits.AddStatedValues(&pinned.Fleet, change)
	committed := edits.GroupServices()[0].Settings
	s.revision++
	id, saved := fmt.Sprint(s.revision), map[string]ledger.Verdict{}
	for _, name := range s.rehearsed {
		saved[name] = ledger.Verdict{Canonical: testsupport.RequireValue(json.Marshal(s.evaluateScenario(settings, name)))}
	}
	s.history.others, s.history.verdicts[id] = append(s.history.others, rollout.Rollout{Definition: rollout.Definition{ID: id, ChangeDigest: id}}), saved
	for index := range committed {
		committed[index].Sequence, committed[index].CommitRevision = s.revision+1, s.revision
		committed[index].Rollout, committed[index].CommittedAt = id, s.recording.SampleTime(s.recording.SampleCount)
	}
	s.config.SetBaselines(committed, false)
	s.history.edits[id] = []ledger.RolloutEdit{{Service: "db", Replaced: s.config.CommitSettings(committed)}}
}

func (s *stepSeries) passesScenario(settings, name string) bool {
	return s.evaluateScenario(settings, name).Result == verdict.Pass
}

func (s *stepSeries) evaluateScenario(settings, name string) verdict.Verdict {
	pinned, change := s.pinChange(settings)
	source := testsupport.RequireValue(spec.SelectScenarios(scenario.ListBuiltIn(), []string{name}))
	outcome := testsupport.RequireValue(rehearsal.Executor{}.Evaluate(s.Context(), testsupport.RequireValue(rehearsal.NewFleet(pinned)), change, &source[0]))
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
		s.config = rollout.ServiceConfig{}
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

func TestAnImportDoesNotMoveTheBaselineOfAZonesSteps(t *testing.T) {
	s := newStepSeries(t, snapshottest.Service{HostCount: 3, CPU: 0.3}, "")
	for index, zone := range []string{s.recording.Zones[0].Name, s.recording.Zones[0].Name, s.recording.Zones[1].Name, "", s.recording.Zones[0].Name} {
		old, value := spec.Value(fmt.Sprint(120+index, "s")), spec.Value(fmt.Sprint(121+index, "s"))
		settings := []rollout.Setting{{Key: "startup_time", Zone: zone, Old: rollout.NewValue(old), Value: rollout.NewValue(value), Sequence: uint64(index + 2), CommitRevision: uint64(index + 1)}}
		s.config.SetBaselines(settings, zone != "" && index == 1)
		s.config.CommitSettings(settings)
		s.recording.Config.Imported = map[string]spec.Settings{"db": {"startup_time": value}}
		testsupport.AssertEqual(t, fmt.Sprint("baseline after step ", index), s.resolveBaselineStartup(), 120*spec.Second)
	}
}

func TestAnExportedValueIsNoBaselineAfterItsRevert(t *testing.T) {
	s := newStepSeries(t, snapshottest.Service{HostCount: 3, CPU: 0.3}, "services: {db: {startup_time: 120s}}")
	s.commitChange("startup_time: 240s")
	s.recording.Config.Services["db"]["startup_time"] = "240s"
	testsupport.AssertEqual(t, "baseline after the export", s.resolveBaselineStartup(), 240*spec.Second)
	s.config.UncommitSettings(slices.Clone(s.config.Committed), nil)
	for _, step := range []string{"cpu_cost: 1.01", "startup_time: 130s", "startup_time: 140s"} {
		s.commitChange(step)
		testsupport.AssertEqual(t, "baseline after "+step, s.resolveBaselineStartup(), 120*spec.Second)
	}
	s.recording.Config.Services["db"]["startup_time"] = "140s"
	testsupport.AssertEqual(t, "baseline after the next export", s.resolveBaselineStartup(), 140*spec.Second)
}

func TestAddedHostsGetAValueThatAllRecordedHostsHave(t *testing.T) {
	s := newStepSeries(t, snapshottest.Service{HostCount: 2, CPU: 0.3}, "")
	_, change := s.pinChange("startup_time: 4m")
	for _, hosts := range []map[string]int64{{"db-0000": 1}, {"db-0000": 1, "db-0001": 2}} {
		configs := Configs{"db": newLayerConfig("slow", rollout.Setting{Key: "startup_time", Value: `"4m"`, Sequence: 2}, hosts)}
		for _, staged := range []string{"slow", "other"} {
			pinned := testsupport.RequireValue(s.recording.DeriveMix(testsupport.RequireValue(Build(&s.recording.Fleet, configs, nil, Stage{Rollout: staged}))))
			_, isTarget := pinned.GetChangeEdit(change, "db", nil)
			hasValue := staged == "slow" && isTarget || len(pinned.ListCurrentEdits("db", nil)) > 0
			testsupport.AssertEqual(t, fmt.Sprint("value of an added host in a stage of ", staged, " with ", hosts), hasValue, len(hosts) == 2)
		}
	}
}

func TestAValueThatWasTradedAgainstAnotherKeyIsNoExtreme(t *testing.T) {
	s := newStepSeries(t, snapshottest.Service{HostCount: 120, CPU: 0.75}, "services: {db: {autoscaler.enabled: false, replicas: 120, cpu_cost: 1}}", "surge-fleet")
	s.commitChange("replicas: 240, cpu_cost: 2")
	s.commitChange("replicas: 122, cpu_cost: 1")
	testsupport.AssertEqual(t, "pass of a cut above the stated size", s.passesScenario("replicas: 121", "surge-fleet"), true)
	testsupport.AssertEqual(t, "its pass of the ramp", s.passesScenario("replicas: 121", "changed-load-ramp"), true)
}

func TestAnImportThatNoZonesPushExplainsIsTheBaseline(t *testing.T) {
	s := newStepSeries(t, snapshottest.Service{HostCount: 3, CPU: 0.3}, "")
	s.config.Committed = []rollout.Setting{{Key: "startup_time", Zone: s.recording.Zones[0].Name, Old: `"30s"`, Value: `"29s"`, Sequence: 2, CommitRevision: 1}}
	s.recording.Config.Imported = map[string]spec.Settings{"db": {"startup_time": "400s"}}
	testsupport.AssertEqual(t, "baseline", s.resolveBaselineStartup(), 400*spec.Second)
	s.config.Committed[0].Value = `"399s"`
	testsupport.AssertEqual(t, "baseline if a push explains most of the import", s.resolveBaselineStartup(), 30*spec.Second)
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
	committed := slices.Clone(s.config.Committed)
	s.config.Committed = append(s.config.Committed, rollout.Setting{Key: "flag", Value: "1", Sequence: 9, Baseline: rollout.Baseline{AcceptedRevision: 9}})
	testsupport.AssertEqual(t, "pass after an accept", s.passesScenario("cpu_cost: 0.99", "surge-fleet"), true)
	s.config.Committed, s.recording.Config.Services["db"]["cpu_cost"] = committed, "0.985"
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

func TestAnAcceptMovesTheBaselineOfAControllersOwnSetting(t *testing.T) {
	fleet := &spec.FleetConfig{Controllers: map[spec.ControllerName]spec.ControllerProcess{spec.Autoscaler: {Settings: spec.Settings{"autoscaler.goal": "1"}}}}
	settings := []rollout.Setting{{Key: "autoscaler.goal", Old: "1", Value: "2", Sequence: 2, CommitRevision: 1}}
	config, push := rollout.ServiceConfig{}, snapshot.Push{Service: "db"}
	config.SetBaselines(settings, true)
	config.CommitSettings(settings)
	addBaseline(&push, fleet, config)
	testsupport.AssertEqual(t, "baseline", push.Baseline.Set["autoscaler.goal"], "2")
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
	s.commitChange("concurrency: 16")
	s.recording.Config.Services["db"]["concurrency"] = "16"
	s.config.UncommitSettings(slices.Clone(s.config.Committed), nil)
	pinned, _ := s.pinChange("cpu_cost: 1")
	setting := testsupport.RequireValue(pinned.Config.ResolveValues("db", spec.Inferred{}, pinned.ListCurrentEdits("db", nil)...))["concurrency"]
	testsupport.AssertEqual(t, "value", setting.Value, "8")
	testsupport.AssertEqual(t, "origin", setting.Origin, spec.OriginDefault)
}
