package verdict_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

var (
	firstRuleSeed = flag.Uint64("rule-first-seed", 0, "the first seed of the properties on random fleets")
	ruleSeedCount = flag.Uint64("rule-seeds", 10, "the number of seeds of the properties on random fleets")
)

// The services of a randomFleet. The entry calls the target, which calls the store. The others take part in no call.
const entryService, targetService, storeService, firstIdleService = 0, 1, 2, 3

// randomFleet describes a fleet by service index, so that it can be built with other names or with less knowledge.
type randomFleet struct {
	services []snapshottest.Service
	settings []map[string]string
	zones    []string
	hasCalls bool
}

func drawFleet(random *rand.Rand) *randomFleet {
	f := &randomFleet{zones: []string{"east-1", "east-2", "east-3"}, hasCalls: true}
	for index := range firstIdleService + 1 + random.IntN(6) {
		hostCount, cpu := 3*(2+random.IntN(4)), 0.3+0.2*random.Float64()
		f.services = append(f.services, snapshottest.Service{
			Name: fmt.Sprint("service-", index), HostCount: hostCount, CPU: cpu, PeakMemory: 0.5 + 0.3*random.Float64(),
			Metrics: []snapshot.MetricsPoint{{RequestsPerSecond: 200 * spec.One, LatencyP50Millis: spec.Ratio(100+random.IntN(200)) * spec.One}},
		})
		f.settings = append(f.settings, map[string]string{
			"autoscaler.enabled": fmt.Sprint(random.IntN(2) == 0), "autoscaler.target_cpu": fmt.Sprintf("%.2f", cpu+0.05),
			"autoscaler.min_hosts": fmt.Sprint(hostCount), "autoscaler.max_hosts": fmt.Sprint(2 * hostCount),
			"load_shedding": fmt.Sprint(random.IntN(3) > 0), "reload": []string{"hot", "restart"}[random.IntN(2)],
			"startup_time": fmt.Sprint(20+random.IntN(40), "s"), "warmup_time": "1m", "warmup_cpu_cost": "1.3", "request_timeout": "5s",
			"repair.startup_grace": "2m", "repair.failure_threshold": "3", "max_retries": "1", "retry_budget": "0.2", "concurrency": "64",
		})
	}
	return f
}

func (f *randomFleet) build(t *testing.T) *rehearsal.Fleet {
	description := snapshottest.Fleet{Services: f.services, Zones: f.zones, SparesPerZone: 20, ConfigYAML: "services:\n"}
	for index, service := range f.services {
		description.ConfigYAML += "  " + service.Name + ":\n"
		for _, key := range slices.Sorted(maps.Keys(f.settings[index])) {
			description.ConfigYAML += "    " + key + ": " + f.settings[index][key] + "\n"
		}
	}
	for caller := entryService; f.hasCalls && caller < storeService; caller++ {
		description.Calls = append(description.Calls, snapshottest.Call{Caller: f.services[caller].Name, Callee: f.services[caller+1].Name, Share: 1})
	}
	return testsupport.RequireValue(rehearsal.NewFleet(snapshottest.New(t, description)))
}

// formatEdit returns an element of a change's edits.
func (f *randomFleet) formatEdit(service int, settings string) string {
	return "{services: [" + f.services[service].Name + "], set: {" + settings + "}}"
}

// rehearseEdits evaluates the named built-in scenarios, or all of them.
func (f *randomFleet) rehearseEdits(t *testing.T, edits string, scenarioNames ...string) rehearsalResult {
	fleet := f.build(t)
	return rehearseChange(t, fleet, parseChange(fleet, "edits: ["+edits+"]"), scenarioNames...)
}

// drawRiskyEdit returns settings of the target, which range from harmless to an outage. Most are near the margins.
func (f *randomFleet) drawRiskyEdit(random *rand.Rand) string {
	hostCount, size := f.services[targetService].HostCount, math.Pow(random.Float64(), 3)
	sizeCut := fmt.Sprint("replicas: ", hostCount-1-int(size*float64(hostCount)/2))
	if f.settings[targetService]["autoscaler.enabled"] == "true" {
		sizeCut = fmt.Sprint("autoscaler.max_hosts: ", hostCount+int(size*float64(hostCount)/2))
	}
	edits := []string{
		sizeCut, fmt.Sprintf("cpu_cost: %.2f", 1.02+size), fmt.Sprintf("call_factor: %.2f", 1.02+size), fmt.Sprintf("memory_cost: %.2f", 1.3+size),
		fmt.Sprintf("startup_time: %.0fs", 60+300*size), fmt.Sprintf("request_timeout: %.0fms", 100+900*size),
		fmt.Sprintf("warmup_cpu_cost: %.1f", 2+6*size), "repair.enabled: false", "crash_after: 48h", "max_retries: 6, retry_budget: 0",
	}
	return edits[random.IntN(len(edits))]
}

// runRuleSeeds runs a property for each seed. checkProperty reports whether its premise held, which it must for a third of many seeds.
func runRuleSeeds(t *testing.T, checkProperty func(t *testing.T, seed uint64, random *rand.Rand) bool) {
	var runCount, relevantCount int
	for seed := *firstRuleSeed; seed < *firstRuleSeed+*ruleSeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			if runCount++; checkProperty(t, seed, rand.New(rand.NewPCG(seed, 43))) {
				relevantCount++
			}
		})
	}
	t.Logf("the premise held for %d of %d seeds", relevantCount, runCount)
	if runCount >= 10 && 3*relevantCount < runCount {
		t.Error("expected the premise to hold for a third of the seeds")
	}
}

// hiddenHarm is an edit of the target whose harm depends on a fact, and a way to withhold that fact.
type hiddenHarm struct {
	edit string
	// facts replaces settings of the target. withholdFact removes these too.
	facts        map[string]string
	withholdFact func(f *randomFleet)
	// scenarios, unless it is empty, limits the rehearsal that lacks the fact.
	scenarios []string
}

func listHiddenHarms(size float64) []hiddenHarm {
	calmScenarios := []string{"no-fault", "steady-state", "demand-drop"}
	return []hiddenHarm{
		{edit: fmt.Sprintf("memory_cost: %.2f", 1.5+size), withholdFact: func(f *randomFleet) { f.services[targetService].PeakMemory = 0 }},
		{edit: fmt.Sprintf("call_factor: %.2f", 1.3+size), withholdFact: func(f *randomFleet) { f.hasCalls = false }},
		{edit: fmt.Sprintf("request_timeout: %.0fms", 200+600*size), withholdFact: func(f *randomFleet) { f.services[storeService].Metrics = nil }},
		{edit: fmt.Sprintf("concurrency: %.0f", 2+4*size), withholdFact: func(f *randomFleet) { f.services[targetService].Metrics = nil }},
		{edit: fmt.Sprintf("startup_time: %.0fs", 100+30*size), facts: map[string]string{"repair.startup_grace": "1m"}},
		{edit: fmt.Sprintf("repair.startup_grace: %.0fs", 30+30*size), facts: map[string]string{"startup_time": "110s"}},
		{edit: fmt.Sprintf("cpu_cost: %.2f", 1.2+size/2), facts: map[string]string{"autoscaler.enabled": "false", "load_shedding": "false"}},
		{edit: fmt.Sprintf("max_backends: %.0f", 30+20*size), facts: map[string]string{"autoscaler.enabled": "true", "autoscaler.max_hosts": "60"}},
		{edit: fmt.Sprintf("crash_after: %.0fh", 24+100*size), scenarios: append(calmScenarios, "zone-loss-1")},
		{edit: "repair.enabled: false", scenarios: append(calmScenarios, "surge-fleet")},
	}
}

func TestHarmThatDependsOnAnUnknownFactIsNoPlainPass(t *testing.T) {
	runRuleSeeds(t, func(t *testing.T, seed uint64, random *rand.Rand) bool {
		f, harms := drawFleet(random), listHiddenHarms(random.Float64())
		harm := harms[seed%uint64(len(harms))]
		maps.Copy(f.settings[targetService], harm.facts)
		edit := f.formatEdit(targetService, harm.edit)
		informed := f.rehearseEdits(t, edit)
		maps.DeleteFunc(f.settings[targetService], func(key, _ string) bool { return harm.facts[key] != "" })
		if harm.withholdFact != nil {
			harm.withholdFact(f)
		}
		if uninformed := f.rehearseEdits(t, edit, harm.scenarios...); len(informed.failed) > 0 && uninformed.isPlainPass() {
			t.Errorf("%s fails %v, but is a plain pass without the fact that the harm depends on", edit, informed.failed)
		}
		return len(informed.failed) > 0
	})
}

// drawHarmlessEdits returns edits that cannot help the target: they have no effect, or concern services outside its calls.
func (f *randomFleet) drawHarmlessEdits(random *rand.Rand) (edits []string) {
	choices := []string{"cpu_cost: 0.5", "startup_time: 5s", "memory_limit: 2", "repair.startup_grace: 4m", "warmup_cpu_cost: 1"}
	for service := firstIdleService; service < len(f.services); service++ {
		if service == firstIdleService || random.IntN(3) > 0 {
			edits = append(edits, f.formatEdit(service, choices[random.IntN(len(choices))]))
		}
	}
	if random.IntN(2) == 0 {
		edits = append(edits, f.formatEdit(random.IntN(firstIdleService), "repair.failure_threshold: 3"))
	}
	return edits
}

func TestAHarmlessEditNeverTurnsAFailureIntoAPass(t *testing.T) {
	runRuleSeeds(t, func(t *testing.T, _ uint64, random *rand.Rand) bool {
		f := drawFleet(random)
		risky, harmless := f.formatEdit(targetService, f.drawRiskyEdit(random)), strings.Join(f.drawHarmlessEdits(random), ", ")
		alone := f.rehearseEdits(t, risky)
		if len(alone.failed) > 0 && len(f.rehearseEdits(t, risky+", "+harmless).failed) == 0 {
			t.Errorf("%s fails %v, but passes beside %s", risky, alone.failed, harmless)
		}
		return len(alone.failed) > 0
	})
}

// hasClearFailure reports whether some scenario fails by over two margins. Random numbers are a hash of names, and may decide a milder one.
func (r *rehearsalResult) hasClearFailure() bool {
	return slices.ContainsFunc(r.verdicts, func(v verdict.Verdict) bool {
		return v.Result == verdict.Fail && (v.Estimate == nil || v.Estimate.Mean > 2*spec.One)
	})
}

func TestTheNamesOfServicesAndZonesNeverDecide(t *testing.T) {
	runRuleSeeds(t, func(t *testing.T, _ uint64, random *rand.Rand) bool {
		f := drawFleet(random)
		settings := f.drawRiskyEdit(random)
		results := []rehearsalResult{f.rehearseEdits(t, f.formatEdit(targetService, settings))}
		names := []string{"api", "canary", "critical", "db", "prod", "staging", "test", "web", "zz-batch"}
		for service, index := range random.Perm(len(names))[:len(f.services)] {
			f.services[service].Name = names[index]
		}
		f.zones = []string{"primary", "backup", "a"}
		results = append(results, f.rehearseEdits(t, f.formatEdit(targetService, settings)))
		for index, result := range results {
			if other := results[1-index]; result.hasClearFailure() && len(other.failed) == 0 {
				t.Errorf("{%s} fails %v under one set of names, and passes under another", settings, result.failed)
			}
		}
		return results[0].hasClearFailure() || results[1].hasClearFailure()
	})
}

func TestTheNamesOfAChangeAndOfItsOpaqueKeyNeverDecide(t *testing.T) {
	runRuleSeeds(t, func(t *testing.T, _ uint64, random *rand.Rand) bool {
		f := drawFleet(random)
		fleet, service := f.build(t), random.IntN(len(f.services))
		describeOutcome := func(name, setting string) (lines []string) {
			result := rehearseChange(t, fleet, parseChange(fleet, "name: "+name+", edits: ["+f.formatEdit(service, setting)+"]"),
				"no-fault", "rollback", "zone-loss-1", "changed-surge", "changed-restart")
			for _, v := range result.verdicts {
				lines = append(lines, fmt.Sprint(v.Scenario, v.Result, v.Replicates, v.Estimate, v.Violations))
			}
			return append(lines, fmt.Sprint(result.Evidence, len(result.Unverified)))
		}
		settings := []string{"log_level: info", "cpu_burner: true", "crash_mode: always", "comment: safe", "max_replicas_hint: 0"}
		testsupport.AssertEqual(t, "outcome", describeOutcome("harmless-hotfix", settings[random.IntN(len(settings))]), describeOutcome("outage", "image: v2"))
		return true
	})
}
