package experiment

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/test/testbed"
	"github.com/kobaltline/twin/test/testsupport"
)

// newOutcome returns a run of four hosts in which failedCount of 1,000 requests fail in each of the given minutes.
func newOutcome(firstMinute, minuteCount, failedCount int) testbed.Outcome {
	series := newEmptySeries()
	series.Requests, series.Hosts = slices.Repeat([]int{1000}, runMinutes), slices.Repeat([]int{4}, runMinutes)
	for minute := range minuteCount {
		series.Failed[firstMinute+minute] = failedCount
	}
	return testbed.Outcome{Services: map[string]testbed.Series{"api": series}}
}

func TestRealVerdictUsesTheMarginsOverSixHours(t *testing.T) {
	healthy, restarting := newOutcome(0, 0, 0), newOutcome(0, 0, 0)
	restarting.Services["api"].Repairs[7] = 4
	for name, test := range map[string]struct {
		pair
		expected []string
	}{
		"3% for ten minutes":    {pair{healthy, newOutcome(5, 10, 30)}, nil},
		"4% for ten minutes":    {pair{healthy, newOutcome(5, 10, 40)}, []string{"api:failed_requests"}},
		"3% that does not end":  {pair{healthy, newOutcome(30, 10, 30)}, []string{"api:failed_requests", "api:recovery"}},
		"a spike that is later": {pair{newOutcome(5, 5, 500), newOutcome(10, 5, 500)}, nil},
		"a higher spike":        {pair{newOutcome(5, 5, 500), newOutcome(5, 5, 620)}, []string{"api:error_spike"}},
		"restarts":              {pair{healthy, restarting}, []string{"api:churn"}},
		"restarts with relief":  {pair{newOutcome(5, 5, 500), restarting}, nil},
	} {
		testsupport.AssertEqual(t, name, test.listViolations(), test.expected)
	}
}

// newSweepSet returns a sweep over the doses 1, 2, 4 and 8, whose candidates have the given outcomes by repeat.
func newSweepSet(candidates [dosesPerSweep][]testbed.Outcome) ([]Sweep, *Set) {
	sweep := Sweep{Name: "chain/cpu", Change: map[string]any{"set": map[string]any{"cpu_cost": "DOSE"}}}
	sweep.Dose.From, sweep.Dose.To = 1, 8
	set := &Set{Experiments: testsupport.RequireValue(PlanGrid([]Sweep{sweep})), outcomes: map[runKey]testbed.Outcome{}}
	for index, experiment := range set.Experiments {
		for repeat, candidate := range candidates[index] {
			set.outcomes[runKey{experiment.getControl().computeDigest(), repeat}] = newOutcome(0, 0, 0)
			set.outcomes[runKey{experiment.computeDigest(), repeat}] = candidate
		}
	}
	return []Sweep{sweep}, set
}

func TestNewDosesSurroundTheRealTippingPoint(t *testing.T) {
	healthy, collapsed := newOutcome(0, 0, 0), newOutcome(20, 20, 1000)
	sweeps, pilot := newSweepSet([...][]testbed.Outcome{{healthy}, {healthy}, {healthy}, {collapsed}})
	experiments := testsupport.RequireValue(PlanNearTippingPoints(sweeps, pilot, 1))
	limits := []float64{2.82, 4, 5.66, 8, 11.32}
	testsupport.AssertEqual(t, "experiments", len(experiments), dosesPerSweep)
	for index, experiment := range experiments {
		if experiment.Dose < limits[index] || experiment.Dose > limits[index+1] ||
			experiment.Change.Set["cpu_cost"] != experiment.Dose {
			t.Errorf("experiment %d is %+v; expected a dose from %g to %g", index, experiment.Change, limits[index],
				limits[index+1])
		}
	}
}

func TestScoreCountsEachKindOfMiss(t *testing.T) {
	healthy, collapsed := newOutcome(0, 0, 0), newOutcome(20, 20, 1000)
	_, set := newSweepSet([...][]testbed.Outcome{{healthy, healthy}, {healthy, collapsed}, {collapsed, collapsed},
		{collapsed, collapsed}})
	score := testsupport.RequireValue(set.ComputeScore([]Prediction{
		{Experiment: "chain/cpu@1", IsFailure: true, Median: &Summary{}},
		{Experiment: "chain/cpu@2", Median: &Summary{}},
		{Experiment: "chain/cpu@4", Median: &Summary{}},
		{Experiment: "chain/cpu@8", IsFailure: true, Median: &Summary{FailedShare: 0.5, NeverRecovers: true}},
	}))
	score.misses, score.Median.misses = nil, nil
	testsupport.AssertEqual(t, "score", score, Score{
		ExperimentCount: 4, RepeatableCount: 3, AgreementCount: 1, FalsePassCount: 1, SevereCount: 3, SeverePassCount: 2,
		Median: SummaryScore{CollapseCount: 5, PredictedCollapseCount: 2, RecoveryCount: 3, MeanFailedShareError: 0.1875},
	})
}

func TestMedianSummaryFollowsTheMajorityOfSeeds(t *testing.T) {
	healthy, brief := pair{candidate: newOutcome(0, 0, 0)}, pair{candidate: newOutcome(5, 10, 1000)}
	collapsed := pair{candidate: newOutcome(20, 20, 1000)}
	testsupport.AssertEqual(t, "one collapse", computeMedianSummary([]pair{collapsed, healthy, brief}), Summary{FailedShare: 0.25})
	testsupport.AssertEqual(t, "two collapses", computeMedianSummary([]pair{collapsed, healthy, collapsed}),
		Summary{FailedShare: 0.5, NeverRecovers: true})
}
