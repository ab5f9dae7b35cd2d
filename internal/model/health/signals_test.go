package health

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestPastCPUAllowsOnlyForTheRequestsThatNoLongerFail(t *testing.T) {
	for _, test := range []struct{ errorsBefore, errorsAfter, cpu, expectedPastCPU int64 }{
		{one / 2, 0, 150, 150}, {one / 2, 0, 300, 200}, {one / 2, 0, 50, 100}, {one / 2, one / 2, 200, 100},
	} {
		adjusted := AdjustPastCPU(Reading{true, 100, test.cpu}, Reading{true, test.errorsBefore, test.errorsAfter})
		testsupport.AssertEqual(t, "past CPU", adjusted.Before, test.expectedPastCPU)
	}
}

func TestCallerIsExcusedOnlyByAValueThatLowersItsOwnErrors(t *testing.T) {
	const bake = spec.Minute
	for updatedRate, expected := range map[int64]Decision{0: DecisionPass, one / 5: DecisionReverse} {
		limits := Limits{MaxErrorRate: spec.One / 50}
		callee, caller := Evidence{Limits: limits}, Evidence{Limits: limits, IsCaller: true}
		callee.AddHost(Host{Cohort: CohortStage, State: StateHealthy, ErrorRate: Reading{true, one / 5, updatedRate}}, bake)
		for range 7 {
			callee.AddHost(Host{State: StateHealthy, ErrorRate: Reading{true, one / 5, one / 2}}, bake)
			caller.AddHost(Host{Cohort: CohortEarlier, State: StateHealthy, ErrorRate: Reading{true, one / 5, one * 44 / 100}}, bake)
		}
		caller.InheritedErrorRate = callee.MeasureIndependentErrors(false)
		testsupport.AssertEqual(t, "decision", JudgeStage(Stage{Elapsed: bake, Bake: bake}, []Evidence{callee, caller}).Decision, expected)
	}
}
