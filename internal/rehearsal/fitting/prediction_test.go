package fitting

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

// listProbableScenarios returns the probable scenarios of the candidates for which isSelected is true. Scenario 0 of the submitted change has interimMean.
func (p *partialFit) listProbableScenarios(interimMean spec.Ratio, isSelected func(Request) bool) (indexes []int) {
	readInterimMeans := func(request Request) []spec.Ratio {
		means := make([]spec.Ratio, len(request.ScenarioIndexes))
		if index := slices.Index(request.ScenarioIndexes, 0); index >= 0 && request.Change.Digest() == p.Change.Digest() {
			means[index] = interimMean
		}
		return means
	}
	for _, request := range ListProbableRequests(p.Input, readInterimMeans) {
		if isSelected(request.Request) {
			indexes = append(indexes, request.ScenarioIndexes...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(indexes)))
}

func TestAFirstLookAboveTheMarginPredictsTheProbesOfItsScenario(t *testing.T) {
	p := newPartialFit(newFleet(t, 1), "services: [s0], set: {image: v2}", nil)
	isNarrower := func(request Request) bool { return request.Change.Digest() != p.Change.Digest() }
	for _, mean := range []spec.Ratio{0, 40 * percent} {
		testsupport.AssertEqual(t, "scenarios of narrower changes", len(p.listProbableScenarios(mean, isNarrower)), 0)
	}
	for _, cpuCost := range []spec.Ratio{spec.One, 104 * percent, 107 * percent, 110 * percent} {
		indexes := p.listProbableScenarios(250*percent, func(request Request) bool { return request.Change.Envelope.CPUCost == cpuCost })
		testsupport.AssertEqual(t, "the scenario is listed at "+cpuCost.String(), slices.Contains(indexes, 0), true)
	}
}

func TestTheResultOfTheProbesIsPredictedInAllScenariosBeforeTheFirstRoundEnds(t *testing.T) {
	p := newPartialFit(newFleet(t, 1), "services: [s0], set: {image: v2}", func(key verdictKey, change *spec.Change) *verdict.Verdict {
		return newVerdict(verdict.Pass, "s0", (change.Envelope.CPUCost-spec.One)*12*spec.Ratio(max(0, 1-key.scenarioIndex)))
	})
	fitted := p.complete(p.Input, selectFirst)
	for key := range p.verdicts {
		if key.scenarioIndex > 0 {
			delete(p.verdicts, key)
		}
	}
	indexes := p.listProbableScenarios(0, func(request Request) bool { return request.Change.Digest() == fitted.Digest() })
	testsupport.AssertEqual(t, "scenarios of the result", len(indexes), len(p.Modes)-1)
}

func TestSmallerStagesArePredictedOnlyInTheScenariosWhoseRunsDiffer(t *testing.T) {
	p := newPartialFit(newFleet(t, 1), "services: [s0], set: {max_retries: 1}", func(key verdictKey, change *spec.Change) *verdict.Verdict {
		if key.scenarioIndex == 8 && !key.isDeployed && getLargestBudget(change) > 10*percent {
			return newVerdict(verdict.Fail, "s0", 2*spec.One)
		}
		return newVerdict(verdict.Pass, "", 0)
	})
	p.complete(p.Input, selectFirst)
	for key := range p.verdicts {
		if key.scenarioIndex != 8 {
			delete(p.verdicts, key)
		}
	}
	testsupport.AssertEqual(t, "scenarios with smaller stages", p.listProbableScenarios(0, func(request Request) bool { return len(request.Change.Rollout) > 0 }), []int{9})
}
