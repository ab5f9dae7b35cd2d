package fitting

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

const (
	deployedIndex, stagedIndex = 0, 1
	percent                    = spec.One / 100
)

var modes = []spec.ChangeMode{spec.ModeDeployed, spec.ModeStaged}

// judgeFunc stands in for the verdict rule. It returns the services that fail a scenario.
type judgeFunc func(change *spec.Change, scenarioIndex int) []string

func newFleet(t *testing.T, serviceCount int) *snapshot.Fleet {
	var description snapshottest.Fleet
	for index := range serviceCount {
		description.Services = append(description.Services, snapshottest.Service{Name: fmt.Sprint("s", index), HostCount: 100, CPU: 0.3})
	}
	return &snapshottest.New(t, description).Fleet
}

// fitFields also checks that the result was judged in all scenarios, and that it still is the author's change.
func fitFields(t *testing.T, fleet *snapshot.Fleet, fields string, judge func(*spec.Change, int) *verdict.Verdict) (_ *spec.Change, verdictCount int) {
	t.Helper()
	stated, isJudged := testsupport.RequireValue(spec.ParseChange("change", []byte("{"+fields+"}"))), map[string]bool{}
	fitted, err := Fit(Input{Fleet: fleet, Change: fleet.Config.StartFit(&stated, spec.NewDefaultPolicy().Envelope), Modes: modes,
		Evaluate: func(request Request) (verdicts []*verdict.Verdict, _ error) {
			for _, index := range request.ScenarioIndexes {
				if request.IsDeployed {
					index = deployedIndex
				}
				verdicts, isJudged[fmt.Sprint(request.Change.Digest(), index)] = append(verdicts, judge(request.Change, index)), true
			}
			return verdicts, nil
		},
	})
	testsupport.RequireNoError(t, err)
	for index := range modes {
		testsupport.AssertEqual(t, "the result has a verdict", isJudged[fmt.Sprint(fitted.Digest(), index)], true)
	}
	testsupport.AssertEqual(t, "digest without the fit", fitted.RemoveFit().Digest(), stated.Digest())
	decoded := &spec.Change{}
	testsupport.RequireNoError(t, decoded.UnmarshalJSON(testsupport.RequireValue(fitted.MarshalJSON())))
	testsupport.AssertEqual(t, "digest after JSON", decoded.Digest(), fitted.Digest())
	return fitted, len(isJudged)
}

func (f judgeFunc) buildVerdict(change *spec.Change, scenarioIndex int) *verdict.Verdict {
	result := &verdict.Verdict{Result: verdict.Pass}
	for _, service := range f(change, scenarioIndex) {
		result.Result, result.Violations = verdict.Fail, append(result.Violations, verdict.Violation{Service: service})
	}
	return result
}

func getLargestBudget(change *spec.Change) spec.Ratio {
	stages := change.GetStages()
	return stages[len(stages)-1].Budget.Fraction
}

// newLimits fails each service whose envelope exceeds its limits, and the push if its stages exceed maxBudget.
func newLimits(limits map[string]spec.Envelope, maxBudget spec.Ratio) judgeFunc {
	return func(change *spec.Change, scenarioIndex int) (failed []string) {
		for service, limit := range limits {
			if own := change.GetEnvelope(service); own.CPUCost > limit.CPUCost || own.StartupTime > limit.StartupTime {
				failed = append(failed, service)
			}
		}
		if scenarioIndex == stagedIndex && getLargestBudget(change) > maxBudget {
			failed = append(failed, "s0")
		}
		return failed
	}
}

func newEnvelope(cpuPermille, startupPermille spec.Ratio) spec.Envelope {
	return spec.Envelope{CPUCost: cpuPermille * spec.One / 1000, StartupTime: startupPermille * spec.One / 1000}
}

func TestFitNarrowsOnlyWhatFails(t *testing.T) {
	const version = "services: [s0, s1, s2], set: {image: v2}"
	fleet, policy := newFleet(t, 4), newEnvelope(1200, 1250)
	for name, test := range map[string]struct {
		fields            string
		limits            map[string]spec.Envelope
		maxBudget         spec.Ratio
		expectedEnvelopes [3]spec.Envelope
		expectedBudget    spec.Ratio
	}{
		"nothing": {version, nil, spec.One, [3]spec.Envelope{policy, policy, policy}, 25 * percent},
		"CPU of two services": {version, map[string]spec.Envelope{"s0": newEnvelope(1150, 2000), "s2": newEnvelope(1030, 2000)}, spec.One,
			[3]spec.Envelope{newEnvelope(1130, 1250), policy, newEnvelope(1020, 1250)}, 25 * percent},
		"startup time": {version, map[string]spec.Envelope{"s1": newEnvelope(2000, 1100)}, spec.One,
			[3]spec.Envelope{policy, newEnvelope(1200, 1087), policy}, 25 * percent},
		"stages": {version, nil, 7 * percent, [3]spec.Envelope{policy, policy, policy}, 5 * percent},
		"both": {version, map[string]spec.Envelope{"s0": newEnvelope(1000, 2000)}, 10 * percent,
			[3]spec.Envelope{newEnvelope(1000, 1250), policy, policy}, 10 * percent},
		"stages of a modelled change": {"services: [s0], set: {max_retries: 1}", nil, 2 * percent, [3]spec.Envelope{}, 2 * percent},
		"stated stages": {version + ", rollout: [{budget: 50%}]", nil, 10 * percent,
			[3]spec.Envelope{newEnvelope(1000, 1000), newEnvelope(1000, 1000), newEnvelope(1000, 1000)}, 50 * percent},
		"stated envelope": {version + ", envelope: {cpu_cost: 1.2, startup_time: 1.25}", map[string]spec.Envelope{"s0": newEnvelope(1100, 1100)}, spec.One,
			[3]spec.Envelope{policy, policy, policy}, 25 * percent},
		"stated CPU": {version + ", envelope: {cpu_cost: 1.5}", map[string]spec.Envelope{"s0": newEnvelope(2000, 1200)}, spec.One,
			[3]spec.Envelope{newEnvelope(1500, 1162), newEnvelope(1500, 1250), newEnvelope(1500, 1250)}, 25 * percent},
		"no stages pass": {"services: [s0], set: {max_retries: 1}", nil, 0, [3]spec.Envelope{}, 25 * percent},
	} {
		fitted, _ := fitFields(t, fleet, test.fields, newLimits(test.limits, test.maxBudget).buildVerdict)
		for index, expected := range test.expectedEnvelopes {
			testsupport.AssertEqual(t, fmt.Sprint(name, ": envelope of s", index), fitted.GetEnvelope(fmt.Sprint("s", index)), expected)
		}
		testsupport.AssertEqual(t, name+": largest budget", getLargestBudget(fitted), test.expectedBudget)
		testsupport.AssertEqual(t, name+": first budget", len(fitted.GetStages()) == 1 || fitted.GetStages()[0].Budget.Hosts == 1, true)
	}
}

func TestFitAddsNoVerdictsUnlessItCanHelp(t *testing.T) {
	fleet := newFleet(t, 1)
	_, verdictCount := fitFields(t, fleet, "services: [s0], set: {image: v2}", newLimits(nil, spec.One).buildVerdict)
	testsupport.AssertEqual(t, "verdicts of a passing version", verdictCount, len(modes))
	_, verdictCount = fitFields(t, fleet, "services: [s0], set: {max_retries: 1}", judgeFunc(func(*spec.Change, int) []string { return []string{"s0"} }).buildVerdict)
	testsupport.AssertEqual(t, "verdicts of a harmful setting", verdictCount, len(modes))
}

func TestHarmToACallerNarrowsOnlyTheServiceThatCausesIt(t *testing.T) {
	for _, caller := range []string{"s3", "s0"} {
		fitted, _ := fitFields(t, newFleet(t, 4), "services: [s0, s1, s2], set: {image: v2}", judgeFunc(func(change *spec.Change, _ int) []string {
			if change.GetEnvelope("s1").CPUCost > 105*percent {
				return []string{"s1", caller}
			}
			return nil
		}).buildVerdict)
		testsupport.AssertEqual(t, "common envelope with the caller "+caller, fitted.Envelope, newEnvelope(1200, 1250))
		testsupport.AssertEqual(t, "own envelopes with the caller "+caller, fitted.ServiceEnvelopes, map[string]spec.Envelope{"s1": newEnvelope(1040, 1250)})
	}
}

func TestFitGivesManyServicesOneEnvelope(t *testing.T) {
	limits := map[string]spec.Envelope{"s7": newEnvelope(1050, 2000)}
	fitted, _ := fitFields(t, newFleet(t, maxSeparateCount+1), "services: all, set: {flag: true}", newLimits(limits, spec.One).buildVerdict)
	testsupport.AssertEqual(t, "envelope", fitted.Envelope, newEnvelope(1040, 1250))
	testsupport.AssertEqual(t, "services with their own", len(fitted.ServiceEnvelopes), 0)
}

func TestFitAvoidsAnApprovalOnlyIfTheEnvelopeCausesIt(t *testing.T) {
	for _, test := range []struct{ maxPermille, expectedPermille spec.Ratio }{{1110, 1100}, {0, 1200}} {
		fitted, _ := fitFields(t, newFleet(t, 1), "services: [s0], set: {image: v2}", func(change *spec.Change, _ int) *verdict.Verdict {
			if change.Envelope.CPUCost > test.maxPermille*spec.One/1000 {
				return &verdict.Verdict{Result: verdict.Pass, Estimate: &verdict.Estimate{Service: "caller", Mean: 2 * spec.One}}
			}
			return &verdict.Verdict{Result: verdict.Pass}
		})
		testsupport.AssertEqual(t, "envelope", fitted.Envelope, newEnvelope(test.expectedPermille, 1250))
	}
}

// newLinearHarm scores the deployed scenario in proportion to each allowance. The weights are margins per percent, in hundredths.
func newLinearHarm(cpuWeight, startupWeight spec.Ratio) func(*spec.Change, int) *verdict.Verdict {
	return func(change *spec.Change, scenarioIndex int) *verdict.Verdict {
		score := (change.Envelope.CPUCost-spec.One)*cpuWeight + (change.Envelope.StartupTime-spec.One)*startupWeight
		if scenarioIndex != deployedIndex || score <= spec.One {
			return &verdict.Verdict{Result: verdict.Pass}
		}
		return &verdict.Verdict{Result: verdict.Fail, Estimate: &verdict.Estimate{Service: "s0", Mean: score}}
	}
}

func TestProportionalHarmTakesThreeProbes(t *testing.T) {
	for weight, expectedPermille := range map[spec.Ratio]spec.Ratio{9: 1100, 12: 1070, 20: 1040} {
		fitted, verdictCount := fitFields(t, newFleet(t, 1), "services: [s0], set: {image: v2}", newLinearHarm(weight, 0))
		testsupport.AssertEqual(t, "envelope", fitted.Envelope, newEnvelope(expectedPermille, 1250))
		// Those are the candidate without CPU, the result and the next wider step.
		testsupport.AssertEqual(t, "verdicts beside those of the defaults and the result", verdictCount-2*len(modes), 2)
	}
}

func TestFitPrefersTwoMeasurableFactorsToAnUnmeasurableOne(t *testing.T) {
	fitted, _ := fitFields(t, newFleet(t, 1), "services: [s0], set: {image: v2}", newLinearHarm(20, 2))
	testsupport.AssertEqual(t, "envelope", fitted.Envelope, newEnvelope(1040, 1050))
}

// Near a tipping point, verdicts are not monotonic in the envelope or the stages.
func TestFitEndsWithAPassOrNoEffectForAnyVerdicts(t *testing.T) {
	fleet := newFleet(t, 3)
	for seed := range uint64(300) {
		random, failures := rand.New(rand.NewPCG(seed, 0)), map[string][]string{}
		judge := judgeFunc(func(change *spec.Change, scenarioIndex int) []string {
			key := fmt.Sprint(change.Digest(), scenarioIndex)
			if _, found := failures[key]; !found {
				failures[key] = slices.DeleteFunc([]string{"s0", "s1", "s2", "caller"}, func(string) bool { return random.IntN(5) > 0 })
			}
			return failures[key]
		})
		fitted, _ := fitFields(t, fleet, "services: all, set: {flag: true}", judge.buildVerdict)
		if len(judge(fitted, deployedIndex))+len(judge(fitted, stagedIndex)) > 0 {
			testsupport.AssertEqual(t, fmt.Sprint("envelope of a failure with seed ", seed), fitted.Envelope, newEnvelope(1000, 1000))
		}
	}
}

func TestFitReturnsTheFirstError(t *testing.T) {
	fleet, expected := newFleet(t, 1), errors.New("no verdict")
	change, judge := spec.NewChange(spec.ServiceSet{Names: []string{"s0"}}, spec.Edit{Set: spec.Settings{"image": "2"}}), newLimits(map[string]spec.Envelope{"s0": newEnvelope(1050, 2000)}, 5*percent)
	for maxCallCount, err := 0, expected; err != nil; maxCallCount++ {
		callCount := 0
		_, err = Fit(Input{Fleet: fleet, Change: fleet.Config.StartFit(change, newEnvelope(1200, 1250)), Modes: modes,
			Evaluate: func(request Request) (verdicts []*verdict.Verdict, _ error) {
				if callCount++; callCount > maxCallCount {
					return nil, expected
				}
				for _, index := range request.ScenarioIndexes {
					verdicts = append(verdicts, judge.buildVerdict(request.Change, index))
				}
				return verdicts, nil
			},
		})
		testsupport.AssertEqual(t, "calls after the error", callCount <= maxCallCount+1, true)
		testsupport.AssertEqual(t, "error", errors.Is(err, expected), callCount > maxCallCount)
	}
}
