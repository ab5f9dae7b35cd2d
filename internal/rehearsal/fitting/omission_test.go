package fitting

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

var errMissing = errors.New("a verdict is missing")

// partialFit is a fit in eight deployed and two staged scenarios, whose verdicts arrive one at a time.
type partialFit struct {
	Input
	judge    func(verdictKey, *spec.Change) *verdict.Verdict
	verdicts map[verdictKey]*verdict.Verdict
	// missing holds the scenarios of the last request that have no verdict.
	missing Request
}

func newPartialFit(fleet *snapshot.Fleet, fields string, judge func(verdictKey, *spec.Change) *verdict.Verdict) *partialFit {
	stated := testsupport.RequireValue(spec.ParseChange("change", []byte("{"+fields+"}")))
	p := &partialFit{judge: judge, verdicts: map[verdictKey]*verdict.Verdict{}}
	p.Input = Input{
		Fleet: fleet, Change: fleet.Config.StartFit(&stated, spec.NewDefaultPolicy().Envelope),
		Modes:           append(make([]spec.ChangeMode, 8), spec.ModeStaged, spec.ModeStaged),
		ScenarioDigests: []string{"f", "c", "i", "b", "h", "e", "j", "d", "a", "g"},
	}
	p.ReadVerdicts = func(request Request) (verdicts []*verdict.Verdict) {
		for _, index := range request.ScenarioIndexes {
			verdicts = append(verdicts, p.verdicts[verdictKey{request.Change.Digest(), request.IsDeployed, index}])
		}
		return verdicts
	}
	p.Evaluate = func(request Request) ([]*verdict.Verdict, error) {
		verdicts := p.ReadVerdicts(request)
		p.missing = Request{Change: request.Change, IsDeployed: request.IsDeployed}
		for index, result := range verdicts {
			if result == nil {
				p.missing.ScenarioIndexes = append(p.missing.ScenarioIndexes, request.ScenarioIndexes[index])
			}
		}
		if len(p.missing.ScenarioIndexes) > 0 {
			return nil, errMissing
		}
		return verdicts, nil
	}
	return p
}

// addVerdicts judges scenarios of the last request.
func (p *partialFit) addVerdicts(scenarioIndexes ...int) {
	for _, index := range scenarioIndexes {
		key := verdictKey{p.missing.Change.Digest(), p.missing.IsDeployed, index}
		p.verdicts[key] = p.judge(key, p.missing.Change)
		p.verdicts[key].ScenarioDigest = p.ScenarioDigests[index]
	}
}

// complete repeats Fit after each verdict that selectIndex has chosen among the missing ones.
func (p *partialFit) complete(input Input, selectIndex func(count int) int) *spec.Change {
	for {
		if fitted, err := Fit(input); err == nil {
			return fitted
		}
		p.addVerdicts(p.missing.ScenarioIndexes[selectIndex(len(p.missing.ScenarioIndexes))])
	}
}

func selectFirst(int) int { return 0 }

func newVerdict(result verdict.Result, service string, mean spec.Ratio) *verdict.Verdict {
	return &verdict.Verdict{Result: result, Estimate: &verdict.Estimate{Service: service, Mean: mean}}
}

func TestOmittedVerdictsAlterNoFit(t *testing.T) {
	fleet := newFleet(t, maxSeparateCount+1)
	for seed := range uint64(60) {
		judge := func(key verdictKey, change *spec.Change) *verdict.Verdict {
			random := rand.New(rand.NewPCG(seed, xxhash.Sum64String(fmt.Sprint(key))))
			if random.Float64() > 0.03+float64(seed%5)*float64(max(change.Envelope.CPUCost-spec.One, 0))/float64(spec.One) {
				return newVerdict(verdict.Pass, "", 0)
			}
			mean := min(spec.One+spec.Ratio(1+random.IntN(40))*spec.One, verdict.MaxMeanScore)
			return newVerdict([]verdict.Result{verdict.Pass, verdict.Fail, verdict.Fail}[random.IntN(3)], fmt.Sprint("s", random.IntN(4)), mean)
		}
		fields := []string{"services: [s0], set: {image: v2}", "services: [s0, s1, s2], set: {image: v2}", "services: all, set: {flag: true}", "services: [s0], set: {max_retries: 1}"}[seed%4]
		complete, partial := newPartialFit(fleet, fields, judge), newPartialFit(fleet, fields, judge)
		expected := complete.complete(Input{Fleet: fleet, Change: complete.Change, Modes: complete.Modes, Evaluate: complete.Evaluate}, selectFirst)
		fitted := partial.complete(partial.Input, rand.New(rand.NewPCG(seed, 0)).IntN)
		testsupport.AssertEqual(t, fmt.Sprint("digest with seed ", seed), fitted.Digest(), expected.Digest())
		verdicts := partial.ReadVerdicts(Request{Change: fitted, ScenarioIndexes: (&fitter{Input: partial.Input}).listScenarioIndexes()})
		testsupport.AssertEqual(t, fmt.Sprint("the result lacks a verdict with seed ", seed), slices.Contains(verdicts, nil), false)
	}
}

// failAbove fails every scenario with the highest mean if the envelope has more CPU than limit.
func failAbove(limit spec.Ratio) func(verdictKey, *spec.Change) *verdict.Verdict {
	return func(_ verdictKey, change *spec.Change) *verdict.Verdict {
		if change.Envelope.CPUCost > limit {
			return newVerdict(verdict.Fail, "s0", verdict.MaxMeanScore)
		}
		return newVerdict(verdict.Pass, "", 0)
	}
}

func (p *partialFit) countVerdicts(cpuCost spec.Ratio) (count int) {
	change := *p.Change
	change.Envelope.CPUCost = cpuCost
	for key := range p.verdicts {
		if key.digest == change.Digest() {
			count++
		}
	}
	return count
}

func TestACollapseOfManyServicesNeedsOnlyThreeVerdictsAndEachLaterOneOnlyOne(t *testing.T) {
	p := newPartialFit(newFleet(t, maxSeparateCount+1), "services: all, set: {flag: true}", failAbove(101*percent))
	testsupport.AssertEqual(t, "MayStartWithProbes", MayStartWithProbes(p.Change), true)
	testsupport.AssertEqual(t, "fitted cpu_cost", p.complete(p.Input, selectFirst).Envelope.CPUCost, 101*percent)
	testsupport.AssertEqual(t, "verdicts at 1.2 and 1.02", [2]int{p.countVerdicts(120 * percent), p.countVerdicts(102 * percent)}, [2]int{maxProbeCount, 1})
}

func TestADeployedObjectionOmitsTheStagedScenariosOnlyIfTheEnvelopeCanChange(t *testing.T) {
	for fields, expectedCount := range map[string]int{"services: [s0], set: {image: v2}": 7, "services: [s0], set: {max_retries: 1}": 9} {
		p := newPartialFit(newFleet(t, 1), fields, failAbove(-1))
		_, _ = Fit(p.Input)
		p.addVerdicts(0)
		_, _ = Fit(p.Input)
		testsupport.AssertEqual(t, "missing verdicts of "+fields, len(p.missing.ScenarioIndexes), expectedCount)
	}
}

func TestOneObjectionToTheLastCPUStepOfManyServicesEndsItsRound(t *testing.T) {
	p := newPartialFit(newFleet(t, maxSeparateCount+1), "services: all, set: {flag: true}", func(key verdictKey, change *spec.Change) *verdict.Verdict {
		if key.scenarioIndex == 0 {
			return failAbove(spec.One)(key, change)
		}
		return failAbove(101*percent)(key, change)
	})
	testsupport.AssertEqual(t, "fitted cpu_cost", p.complete(p.Input, selectFirst).Envelope.CPUCost, spec.One)
	testsupport.AssertEqual(t, "verdicts at 1.01", p.countVerdicts(101*percent), maxProbeCount+1)
}
