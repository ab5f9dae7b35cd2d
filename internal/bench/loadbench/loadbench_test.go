package loadbench

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

var testFleet = &snapshot.Fleet{Services: []snapshot.Service{{Name: "a"}, {Name: "b"}}}

func TestBurstsHaveDistinctChangesInExactShares(t *testing.T) {
	w, digests := newWorkload(1, Mix{FleetWide: 0.1, Hub: 0.15, Harmful: 0.15, WideHarmful: 0.05}, testFleet, 3), map[string]bool{}
	for range 50 {
		counts := map[Kind]int{}
		for _, next := range w.drawSubmissions(20) {
			counts[next.kind]++
			digests[next.change.Digest()] = true
		}
		if counts[KindFleetWide] != 2 || counts[KindHub] != 3 || counts[KindHarmful] != 3 || counts[KindWideHarmful] != 1 {
			t.Fatalf("kinds in a burst: %v", counts)
		}
	}
	if len(digests) != 1000 {
		t.Fatalf("%d distinct changes among 1000", len(digests))
	}
}

func TestSpreadingChangesRotateTheirEditsOnTheServiceWithTheMostHardCallers(t *testing.T) {
	fleet := &snapshot.Fleet{Services: []snapshot.Service{{Name: "a"}, {Name: "b"}, {Name: "c"}}, Calls: []snapshot.Call{
		{Caller: 0, Callee: 1, Kind: snapshot.CallSoft}, {Caller: 0, Callee: 2, Kind: snapshot.CallHard}, {Caller: 2, Callee: 1, Kind: snapshot.CallSoft},
	}}
	keyCounts := map[string]int{}
	for _, next := range newWorkload(1, Mix{Spreading: 0.3}, fleet, 3).drawSubmissions(20) {
		if next.kind != KindSpreading {
			continue
		}
		if names := next.change.Services.Names; !slices.Equal(names, []string{"c"}) {
			t.Errorf("targets %q; expected c", names)
		}
		for _, key := range next.change.ListKeys() {
			keyCounts[key]++
		}
	}
	if keyCounts["cpu_cost"] != 6 || keyCounts["max_retries"] != 2 || keyCounts["startup_time"] != 2 {
		t.Fatalf("changes by key: %v", keyCounts)
	}
}

func TestOpaqueShareScalesTheOtherKinds(t *testing.T) {
	var outcomes []outcome
	for _, next := range newWorkload(1, Mix{Opaque: 0.75, FleetWide: 0.1}, testFleet, 3).drawSubmissions(200) {
		answered := newPassingOutcome()
		answered.submission = next
		outcomes = append(outcomes, answered)
	}
	report := Report{ElapsedSeconds: 1}
	report.summarizeOutcomes(outcomes)
	for kind, expected := range map[Kind]int{KindOpaque: 2, KindFurtherOpaque: 148, KindFleetWide: 5, KindSingleService: 45} {
		if count := report.ByKind[kind].Count; count != expected {
			t.Errorf("%d changes of kind %s; expected %d", count, kind, expected)
		}
	}
}

func TestVerdictOfAnotherVersionIsAWrongAnswer(t *testing.T) {
	o := newPassingOutcome()
	o.change = *spec.NewChange(spec.ServiceSet{Names: []string{"a"}}, spec.Edit{Set: spec.Settings{"image": "v2"}})
	o.result.Change = o.change.Digest()
	for value, expectedCount := range map[spec.Value]int{"v1": 1, "v2": 0} {
		o.result.Verdicts[0].Assessment = &verdict.AssessmentPart{Edits: []verdict.KeyEdit{{Service: "a", Key: "image", New: value}}}
		if found := checkOutcomes([]outcome{o}); len(found) != expectedCount {
			t.Errorf("verdict for %s: found %q", value, found)
		}
	}
}

func TestArrivalGapsVaryThreeTimesAsMuchAsPoisson(t *testing.T) {
	const count = 100000
	offsets := newWorkload(1, Mix{}, testFleet, 1).drawBurstyOffsets(count, count*time.Second)
	variance := 0.0
	for index := 1; index < count; index++ {
		deviation := (offsets[index] - offsets[index-1]).Seconds() - 1
		variance += deviation * deviation / count
	}
	if variation := math.Sqrt(variance); math.Abs(variation-gapVariation) > 0.2 || !slices.IsSorted(offsets) {
		t.Fatalf("coefficient of variation %v", variation)
	}
}

func newPassingOutcome() outcome {
	o := outcome{wait: time.Second}
	o.result.RehearsalSummary = api.RehearsalSummary{Change: o.change.Digest(), Status: api.StatusPass, ScenarioCount: 1}
	o.result.Verdicts = []api.Verdict{{Verdict: verdict.Verdict{Result: "pass"}, Saved: true}}
	return o
}

func TestRefusalsCountAsMisses(t *testing.T) {
	refused := outcome{err: api.Errorf(api.CodeOverloaded, "full")}
	report := Report{ElapsedSeconds: 1}
	report.summarizeOutcomes(append(slices.Repeat([]outcome{newPassingOutcome()}, 98), refused, refused))
	if *report.WaitSeconds.P90 != 1 || report.WaitSeconds.P99 != nil || report.Misses[api.CodeOverloaded] != 2 {
		t.Fatalf("report: %+v", report)
	}
}

func TestWrongAnswersAreFound(t *testing.T) {
	for expected, corrupt := range map[string]func(*outcome){
		"another change":    func(o *outcome) { o.result.Change = "other" },
		"1 of 2 verdicts":   func(o *outcome) { o.result.ScenarioCount = 2 },
		"not saved":         func(o *outcome) { o.result.Verdicts[0].Saved = false },
		"contradicts":       func(o *outcome) { o.result.Verdicts[0].Result = "fail" },
		"crashes":           func(o *outcome) { o.kind = KindHarmful },
		"identical request": func(o *outcome) { o.result.Verdicts[0].TraceDigest = "other" },
	} {
		corrupted := newPassingOutcome()
		corrupt(&corrupted)
		if found := checkOutcomes([]outcome{newPassingOutcome(), corrupted}); len(found) != 1 || !strings.Contains(found[0], expected) {
			t.Errorf("found %q; expected %q", found, expected)
		}
	}
}
