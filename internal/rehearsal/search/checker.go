package search

import (
	"context"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// likelyFailureCount bounds the scenarios that screenChange evaluates.
const likelyFailureCount = 8

// checker rehearses similar changes, one at a time, and each only until its first failure. A copy is independent.
type checker struct {
	Runner
	scenarios []spec.Scenario
	// recentFailures names the scenarios that similar changes failed, the latest first.
	recentFailures []string
}

// trial is the rehearsal of one change, as far as a checker has taken it.
type trial struct {
	change    *spec.Change
	passed    []verdict.Verdict
	hasFailed bool
	// failure is nil unless a scenario failed. An invalid change fails without one.
	failure *verdict.Verdict
}

// newTrial returns the trial of a change as it will be printed.
func newTrial(change *spec.Change) *trial {
	change = reparseChange(change)
	return &trial{change: change, hasFailed: change == nil}
}

// screenChange evaluates the scenarios that the change most likely fails, so most failing changes cost one verdict.
func (c *checker) screenChange(ctx context.Context, current *trial) error {
	likelyFailures := truncate(c.recentFailures, likelyFailureCount)
	for _, names := range [][]string{truncate(likelyFailures, 1), likelyFailures} {
		if err := c.evaluateScenarios(ctx, current, func(name string) bool { return slices.Contains(names, name) }); err != nil {
			return err
		}
	}
	return nil
}

// checkChange continues a trial until it has a failure, or has passed every scenario.
func (c *checker) checkChange(ctx context.Context, current *trial) error {
	if err := c.screenChange(ctx, current); err != nil {
		return err
	}
	return c.evaluateScenarios(ctx, current, func(string) bool { return true })
}

// evaluateScenarios adds the missing verdicts of the selected scenarios to a trial, up to the first that fails. A
// failure cancels only the later scenarios, so the trial does not depend on the order in which tasks end.
func (c *checker) evaluateScenarios(ctx context.Context, current *trial, isSelected func(name string) bool) error {
	type evaluation struct {
		task Task
		ctx  context.Context
		// cancel also cancels all later evaluations.
		cancel context.CancelFunc
		result Result
	}
	var evaluations []*evaluation
	parent := ctx
	for _, source := range c.scenarios {
		hasPassed := slices.ContainsFunc(current.passed, func(passed verdict.Verdict) bool { return passed.Scenario == source.Name })
		if current.hasFailed || hasPassed || !isSelected(source.Name) {
			continue
		}
		added := &evaluation{task: Task{Kind: taskEvaluate, Change: current.change, Scenario: &source}}
		added.ctx, added.cancel = context.WithCancel(parent)
		defer added.cancel()
		evaluations, parent = append(evaluations, added), added.ctx
	}
	err := forEach(ctx, c.CountCores(), evaluations, func(_ context.Context, e *evaluation) (err error) {
		if e.ctx.Err() == nil {
			e.result, err = c.RunTask(e.ctx, e.task)
		}
		if e.ctx.Err() != nil && ctx.Err() == nil { // An earlier evaluation has ended the trial.
			return nil
		}
		if err != nil || !e.result.Passed {
			e.cancel()
		}
		return err
	})
	for index := 0; index < len(evaluations) && err == nil && !current.hasFailed; index++ {
		c.addResult(current, evaluations[index].task.Scenario.Name, evaluations[index].result)
	}
	return err
}

func (c *checker) addResult(current *trial, scenarioName string, result Result) {
	if result.Passed {
		current.passed = append(current.passed, *result.Verdict)
		return
	}
	current.hasFailed, current.failure = true, result.Verdict
	others := slices.DeleteFunc(slices.Clone(c.recentFailures), func(name string) bool { return name == scenarioName })
	c.recentFailures = slices.Insert(others, 0, scenarioName)
}
