package rehearsal

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

// PlanControl returns the control run of a scenario's first pair.
func (f *Fleet) PlanControl(change *spec.Change, source *spec.Scenario) (model.RunSpec, error) {
	candidate, err := f.PlanCandidate(change, source)
	return verdict.ControlOf(candidate.RunSpec), err
}

func TestFurtherVersionExecutesNoRunAndHasItsOwnVerdict(t *testing.T) {
	fleet, executor := newTestFleet(t, ""), Executor{Cache: NewControlCache(1 << 30)}
	// This snapshot differs in nothing that a run reads.
	derived := testsupport.RequireValue(fleet.Derive(testsupport.RequireValue(fleet.Snapshot.DeriveMix(snapshot.Mix{LacksApproval: true}))))
	const envelope = "services: [api], envelope: {cpu_cost: 1.1, startup_time: 1.25}, "
	first, _ := parseInput(t, envelope+"set: {image: v1}", "")
	further, _ := parseInput(t, envelope+"set: {feature_variant: blue}", "")
	for _, source := range scenario.ListBuiltIn()[:8] {
		testsupport.RequireValue(executor.Evaluate(t.Context(), fleet, first, &source))
		for _, target := range []*Fleet{fleet, derived} {
			actual := testsupport.RequireValue(executor.Evaluate(t.Context(), target, further, &source))
			expected := testsupport.RequireValue(ReferenceExecutor.Evaluate(t.Context(), target, further, &source))
			testsupport.AssertEqual(t, "verdict of "+source.Name, actual.Verdict, expected.Verdict)
			if actual.Stats.Runs != 0 || actual.Stats.ReusedPairs < actual.Verdict.Replicates || expected.Stats.ReusedPairs != 0 {
				t.Errorf("%s: statistics %+v, and without reuse %+v", source.Name, actual.Stats, expected.Stats)
			}
		}
	}
}

func TestPairsOfOtherChangesAndSnapshotsNeverChangeAVerdict(t *testing.T) {
	base := newTestFleet(t, "")
	image := snapshot.Push{Service: "api", Edit: spec.Edit{Set: spec.Settings{"image": "v0"}}}
	costly := snapshot.Push{Service: "api", Edit: spec.Edit{Set: spec.Settings{"cpu_cost": "1.2"}}, AppliedUnixMilli: base.Snapshot.SampleTime(9).UnixMilli()}
	stage := []snapshot.Push{{Service: "api", Hosts: []string{base.Snapshot.Services[0].Slots[0].Name}}}
	fleets := []*Fleet{base}
	for _, mix := range []snapshot.Mix{{Pushes: []snapshot.Push{image}}, {Pushes: []snapshot.Push{costly}}, {Stage: stage}} {
		fleets = append(fleets, testsupport.RequireValue(base.Derive(testsupport.RequireValue(base.Snapshot.DeriveMix(mix)))))
	}
	// Some of these give hosts equal configs, and differ only in what the comparison reads.
	edits := []string{
		"set: {image: v1}, envelope: {cpu_cost: 1.5}", "set: {image: v2}, envelope: {cpu_cost: 1.5}", "multiply: {cpu_cost: 1.5}",
		"set: {image: v1}, envelope: {cpu_cost: 1}", "multiply: {cpu_cost: 1}", "set: {crash: always}", "set: {crash: always, image: v1}",
	}
	executor := Executor{Cache: NewControlCache(1 << 30)}
	rapid.Check(t, func(drawer *rapid.T) {
		terms := []string{"", ", rollout: [{budget: 100%, bake: 1m}]", ", accept: [{service: api, check: failed_requests, up_to: 1}]"}
		change, _ := parseInput(t, fmt.Sprintf("services: [api], %s%s", rapid.SampledFrom(edits).Draw(drawer, "edit"), rapid.SampledFrom(terms).Draw(drawer, "terms")), "")
		source := rapid.SampledFrom(scenario.ListBuiltIn()[:4]).Draw(drawer, "scenario")
		assertVerdictEqualsFullRuns(drawer, fleets[rapid.IntRange(0, len(fleets)-1).Draw(drawer, "fleet")], change, &source, executor)
	})
}

func TestStoredPairsStayWithinTheirShareOfTheCache(t *testing.T) {
	const maxBytes = 60 << 10
	fleet, cache := newTestFleet(t, ""), NewControlCache(maxBytes)
	for percent := range 30 {
		change, source := parseInput(t, fmt.Sprintf("services: [api], multiply: {cpu_cost: 0.%d}", 60+percent), "")
		testsupport.RequireValue(Executor{Cache: cache}.Evaluate(t.Context(), fleet, change, source))
		if size := cache.pairs.getSizeBytes(); size == 0 || size > maxBytes/pairShareDivisor || cache.SizeBytes() > maxBytes {
			t.Fatalf("the pairs take %d of the cache's %d bytes", size, cache.SizeBytes())
		}
	}
	cache.Resize(0)
	if cache.SizeBytes() != 0 || len(cache.pairs.referenceCounts) != 0 {
		t.Errorf("an empty cache has %d bytes, and references %d runs", cache.SizeBytes(), len(cache.pairs.referenceCounts))
	}
}
