package rehearsal

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// syntheticHarm replaces the measurements of a change's pairs.
type syntheticHarm struct {
	// The first victimCount services have the scores.
	victimCount int
	// scores is indexed by the replicate of the boundary. Its last element is that of all later ones too.
	scores []float64
	// isRemote is true if the harm needs the change on the services outside a cone.
	isRemote bool
}

// evaluateWithHarm returns the verdict, and the count of the replicates that need an exact run.
func evaluateWithHarm(t *testing.T, changeFields string, harm syntheticHarm) (_ *verdict.Verdict, exactCount int) {
	t.Helper()
	const margin = spec.One / 1000
	fleet := newConeFleet(t, "")
	change, source := parseInput(t, changeFields, "faults: [{kind: traffic_surge, services: [web], factor: 1.1, at: 1h, duration: 1h}]")
	rule := testsupport.RequireValue(verdict.NewEvaluation(fleet.Prepared, fleet.resolver, change, source))
	first, _, err := Executor{}.ExecutePair(t.Context(), fleet, rule.NewRequest(verdict.PairKey{}).Run)
	testsupport.RequireNoError(t, err)
	isExact := map[int]bool{}
	step := rule.Next()
	for ; step.Verdict == nil; step = rule.Next() {
		for _, request := range step.Needed {
			pair, boundary, cone := *first, request.Run.Replicate, request.Run.Cone
			if pair.Measurements = nil; cone != nil {
				pair.ConeSize, boundary = len(cone.Services), cone.Replicate
			}
			isExact[boundary] = true
			score := harm.scores[min(boundary, len(harm.scores)-1)]
			for service := range harm.victimCount {
				if request.Key.Kind == verdict.PairChange && (cone == nil || slices.Contains(cone.Services, service) && (cone.IsWide || !harm.isRemote)) {
					pair.Measurements = append(pair.Measurements, verdict.Measurement{
						Subject:   verdict.Subject{Service: service, Check: verdict.CheckFailedRequests},
						Candidate: spec.Ratio(score * float64(margin)), Margin: margin, ChangedMargin: margin,
					})
				}
			}
			rule.Add(request, &pair)
		}
	}
	return step.Verdict, len(isExact)
}

func TestOnlyHarmThatRecursWithoutTheSharedBoundariesFails(t *testing.T) {
	const wide, narrow = "services: all, multiply: {cpu_cost: 1.01}", "services: [api], multiply: {cpu_cost: 1.01}"
	for _, test := range []struct {
		name, change string
		harm         syntheticHarm
		result       verdict.Result
		exactCount   int
	}{
		{"an accident in the stress pair", wide, syntheticHarm{1, []float64{0, 3, 0}, true}, verdict.Pass, 12},
		{"a large accident in the stress pair", wide, syntheticHarm{1, []float64{0, 9, 0}, true}, verdict.Pass, 12},
		{"steady harm far below the margin", wide, syntheticHarm{1, []float64{0.3, 1.5, 0.5, 0.4}, true}, verdict.Pass, 12},
		{"harm that the shared boundaries understate", wide, syntheticHarm{1, []float64{0.5, 3, 1.2, 0, 2}, true}, verdict.Fail, 32},
		{"severe harm at only the unshared fault times", wide, syntheticHarm{1, []float64{0, 5, 0, 0, 5}, true}, verdict.Fail, 12},
		{"an accident in one boundary", wide, syntheticHarm{1, []float64{0, 0, 9, 0}, true}, verdict.Pass, 12},
		{"an accident in each boundary", wide, syntheticHarm{1, []float64{2, 0, 4, 3, 0}, true}, verdict.Pass, 12},
		{"an accident of most services in each boundary", wide, syntheticHarm{90, []float64{2, 0, 4, 3, 0}, true}, verdict.Pass, 12},
		{"mild harm through other services", wide, syntheticHarm{1, []float64{2, 0, 4, 3, 2}, true}, verdict.Fail, 7},
		{"mild harm to most services", wide, syntheticHarm{90, []float64{2, 0, 4, 3, 2}, true}, verdict.Fail, 7},
		{"harm near the margin through other services", wide, syntheticHarm{1, []float64{1.5, 0, 1.8, 1.6, 1.5}, true}, verdict.Fail, 32},
		{"mild harm within the cone", wide, syntheticHarm{1, []float64{2, 0, 4, 3, 2}, false}, verdict.Fail, 4},
		{"severe harm", wide, syntheticHarm{1, []float64{6, 0, 9, 7}, true}, verdict.Fail, 4},
		{"steady harm below the margin", narrow, syntheticHarm{1, []float64{0.6, 1.5, 0.9, 0.7, 0.8}, false}, verdict.Pass, 4},
		{"steady harm above it", narrow, syntheticHarm{1, []float64{2, 0, 4, 3, 2}, false}, verdict.Fail, 7},
		{"harm at only the shared fault times", narrow, syntheticHarm{1, []float64{2, 0, 4, 3, 0}, false}, verdict.Pass, 12},
		{"harm at none of them", narrow, syntheticHarm{1, []float64{0, 3, 0, 0, 3}, false}, verdict.Fail, 32},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			actual, exactCount := evaluateWithHarm(t, test.change, test.harm)
			if actual.Result == verdict.Fail && actual.ViolationCount != test.harm.victimCount {
				t.Errorf("the verdict has %d violations; expected %d", actual.ViolationCount, test.harm.victimCount)
			}
			testsupport.AssertEqual(t, "result of "+test.change, actual.Result, test.result)
			testsupport.AssertEqual(t, "replicates with an exact run", exactCount, test.exactCount)
		})
	}
}

func TestAWideChangeFindsACollapseThatOnlyALaterChoiceOfHostsCauses(t *testing.T) {
	// With the change, a service collapses if it loses one of its two hosts.
	const serviceCount = 120
	const victim = 4 // The fault selects one of its hosts in none of the first four replicates.
	description := snapshottest.Fleet{ConfigYAML: "defaults: {autoscaler.enabled: false, repair.enabled: false}"}
	for index := range serviceCount {
		description.Services = append(description.Services, snapshottest.Service{Name: fmt.Sprintf("api-%03d", index), HostCount: 2, CPU: 0.1})
	}
	const change, scenario = "services: all, multiply: {cpu_cost: 1.6}", "faults: [{kind: host_loss, fraction: 0.1, at: 2h, duration: 1h}]"
	parsed, source := parseInput(t, change, scenario)
	description.Services[victim].CPU = 0.45
	fleet := testsupport.RequireValue(NewFleet(snapshottest.New(t, description)))
	actual := testsupport.RequireValue(Executor{Cache: NewControlCache(1 << 30)}.Evaluate(t.Context(), fleet, parsed, source))
	estimate := actual.Verdict.Estimate
	if estimate == nil || estimate.Service != description.Services[victim].Name || estimate.Mean <= spec.One {
		t.Errorf("the estimate is %+v; expected a violation of %s", estimate, description.Services[victim].Name)
	}
	firstViolation := slices.IndexFunc(actual.Pairs, func(pair verdict.PairSummary) bool { return pair.Score > spec.One })
	if firstViolation < 0 || actual.Pairs[firstViolation].Replicate < 4 || actual.Pairs[firstViolation].Replicate >= 12 {
		t.Errorf("the pairs are %+v; expected the first violation in a replicate from 4 to 11", actual.Pairs)
	}
}

func TestAWideChangeNearItsMarginHasTheVerdictOfExactPairs(t *testing.T) {
	fleet := newConeFleet(t, "defaults: {autoscaler.enabled: false}")
	change, source := parseInput(t, "services: all, multiply: {cpu_cost: 1.17}", "faults: [{kind: traffic_surge, services: [web], factor: 1.7, at: 1h, duration: 1h}]")
	actual := testsupport.RequireValue(Executor{Cache: NewControlCache(1 << 30)}.Evaluate(t.Context(), fleet, change, source)).Verdict
	testsupport.AssertEqual(t, "result", actual.Result, verdict.Fail)
	testsupport.AssertEqual(t, "verdict", &actual, evaluateExactly(t, fleet, change, source))
}

func TestAHarmlessWideChangeHasTheVerdictOfExactPairsOnAnyExecutor(t *testing.T) {
	fleet := newConeFleet(t, "defaults: {autoscaler.enabled: false}")
	change, source := parseInput(t, "services: all, multiply: {cpu_cost: 1.01}", "faults: [{kind: host_loss, services: [db], fraction: 0.25, at: 1h, duration: 30m}]")
	expected := evaluateExactly(t, fleet, change, source)
	testsupport.AssertEqual(t, "result", expected.Result, verdict.Pass)
	for _, executor := range []Executor{{Cache: NewControlCache(1 << 30)}, ReferenceExecutor, (&fakeCluster{}).newExecutor(t, fleet), {Options: engine.Options{Settings: engine.Settings{Partitions: 3}}}} {
		testsupport.AssertEqual(t, "verdict", new(testsupport.RequireValue(executor.Evaluate(t.Context(), fleet, change, source)).Verdict), expected)
	}
}

func TestExactPairsDecideASubjectThatNarrowConesBarelyClear(t *testing.T) {
	harm := syntheticHarm{1, []float64{0.6, 1.5, 1.3, 0.9, 1.5}, false} // The shared boundaries have a mean below 1, and exact pairs one of 1.4.
	actual, _ := evaluateWithHarm(t, "services: [api], multiply: {cpu_cost: 1.01}", harm)
	testsupport.AssertEqual(t, "result and cones", [2]any{actual.Result, actual.ConePairs}, [2]any{verdict.Fail, 0})
}

func TestTheScreeningOfAWideChangeIsExactUnderAFaultOnAFractionOfAllHosts(t *testing.T) {
	var description snapshottest.Fleet
	for index := range 100 {
		description.Services = append(description.Services, snapshottest.Service{Name: fmt.Sprintf("api-%03d", index), HostCount: 2, CPU: 0.1})
	}
	fleet := testsupport.RequireValue(NewFleet(snapshottest.New(t, description)))
	change, source := parseInput(t, "services: all, multiply: {cpu_cost: 1.01}", "faults: [{kind: mass_restart, fraction: 0.5, at: 2h}]")
	actual := testsupport.RequireValue(Executor{Cache: NewControlCache(1 << 30)}.Evaluate(t.Context(), fleet, change, source)).Verdict
	testsupport.AssertEqual(t, "pairs and cones", [2]int{actual.Replicates, actual.ConePairs}, [2]int{12, 0})
}

func TestAWideChangeWithHarmAtOnlyTheUnsharedFaultTimesIsBlocked(t *testing.T) {
	harm := syntheticHarm{1, []float64{0, 3, 0, 0, 3}, false} // Exact pairs have a mean of 2.7.
	actual, _ := evaluateWithHarm(t, "services: all, multiply: {cpu_cost: 1.01}", harm)
	testsupport.AssertEqual(t, "result", actual.Result, verdict.Fail)
}
