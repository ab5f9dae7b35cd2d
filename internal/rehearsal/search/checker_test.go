package search

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

// newThresholdChecker returns a checker whose scenarios fail above the given values of cpu_cost. The later a scenario
// is, the sooner it ends. getEvaluationCount counts the tasks.
func newThresholdChecker(limits ...spec.Ratio) (_ checker, getEvaluationCount func() int64) {
	var count atomic.Int64
	created := checker{recentFailures: []string{"0"}}
	for index := range limits {
		created.scenarios = append(created.scenarios, spec.Scenario{Name: strconv.Itoa(index)})
	}
	created.CountCores = func() int { return len(limits) }
	created.RunTask = func(ctx context.Context, task Task) (Result, error) {
		count.Add(1)
		index := testsupport.RequireValue(strconv.Atoi(task.Scenario.Name))
		time.Sleep(time.Duration(len(limits)-index) * time.Millisecond)
		passed := task.Change.GetEdit("a", "").Multiply["cpu_cost"] <= limits[index]
		return Result{Passed: passed, Verdict: &verdict.Verdict{Scenario: task.Scenario.Name}}, ctx.Err()
	}
	return created, count.Load
}

func newCostChange(factor spec.Ratio) *spec.Change {
	return spec.NewChange(spec.ServiceSet{Names: []string{"a"}}, spec.Edit{Multiply: map[string]spec.Ratio{"cpu_cost": factor}})
}

func TestTrialEndsWithTheFirstFailureInScenarioOrder(t *testing.T) {
	checker, _ := newThresholdChecker(9*spec.One, 9*spec.One, spec.One, 9*spec.One, spec.One)
	current := newTrial(newCostChange(2 * spec.One))
	testsupport.RequireNoError(t, checker.checkChange(t.Context(), current))
	testsupport.AssertEqual(t, "failed scenario", current.failure.Scenario, "2")
	testsupport.AssertEqual(t, "recent failures", checker.recentFailures, []string{"2", "0"})
}

func TestBisectionFindsTheLimitOfAScenarioOutsideTheScreen(t *testing.T) {
	const scenarioCount = 50
	var alternatives []api.Suggestion
	for factor := 2 * spec.One; factor <= valueStepCount*spec.One; factor += spec.One {
		alternatives = append(alternatives, api.Suggestion{Kind: api.SuggestValue, Description: factor.String(), Change: newCostChange(factor)})
	}
	for limit, expected := range map[spec.Ratio][]string{99: {"12"}, 12: {"12"}, 5: {"5"}, 2: {"2"}, 1: nil} {
		limits := slices.Repeat([]spec.Ratio{99 * spec.One}, scenarioCount)
		limits[0], limits[7] = 12*spec.One, limit*spec.One
		checker, getEvaluationCount := newThresholdChecker(limits...)
		s := &suggester{SuggestOptions: SuggestOptions{OnProgress: func(api.Suggestions) {}}, checker: checker}
		testsupport.RequireValue(s.bisectAlternatives(t.Context(), alternatives))
		var actual []string
		for _, suggestion := range s.document.Suggestions {
			actual = append(actual, suggestion.Description)
		}
		testsupport.AssertEqual(t, fmt.Sprint("suggestions for limit ", int(limit)), actual, expected)
		if count := getEvaluationCount(); count > 2*scenarioCount+valueStepCount {
			t.Errorf("limit %d needs %d evaluations: expected at most two rehearsals and the screens", int(limit), count)
		}
	}
}
