package search

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// The time limits of a search.
const (
	DefaultScanTimeLimit    = 10 * time.Minute
	DefaultSuggestTimeLimit = 2 * time.Minute
	MaxTimeLimit            = 24 * time.Hour
)

// NewState returns the state of a search that starts now.
func NewState(snapshotID string) api.SearchState {
	return api.SearchState{Status: api.SearchRunning, Snapshot: snapshotID, StartedAt: time.Now()}
}

// finishState records the end of a search. err is the error of the work that was done under ctx.
func finishState(ctx context.Context, state *api.SearchState, err error) {
	state.Status, state.ElapsedSeconds = api.SearchComplete, time.Since(state.StartedAt).Seconds()
	if err == nil {
		return
	}
	if !api.HasCode(err, api.CodeUnavailable) { // That error says why the time did not suffice.
		err = cmp.Or(context.Cause(ctx), err)
	}
	state.Status, state.Error = api.SearchIncomplete, api.ConvertError(err)
}

func newTimeLimitError(limit time.Duration) error {
	return api.Errorf(api.CodeTimeout, "the search did not finish within its time limit of %v", limit)
}

// applyTimeLimit returns a context that ends once the search with the given state has lasted for limit.
func applyTimeLimit(ctx context.Context, state api.SearchState, limit time.Duration) (context.Context, context.CancelFunc) {
	return context.WithDeadlineCause(ctx, state.StartedAt.Add(limit), newTimeLimitError(limit))
}

// forEach calls visit for the items in order, at most limit at a time, until one returns an error.
func forEach[T any](ctx context.Context, limit int, items []T, visit func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(limit, 1))
	for _, item := range items {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return visit(ctx, item)
		})
	}
	return group.Wait()
}

// checker rehearses changes only until their first failure. It is safe for concurrent use.
type checker struct {
	Runner
	scenarios []spec.Scenario

	mutex sync.Mutex
	// recentFailures names the scenarios that similar changes failed, the latest first.
	recentFailures []string
}

var errScenarioFailed = errors.New("a scenario failed")

// listBatches returns the scenarios in three groups, so that most failing changes cost one or a few verdicts.
func (c *checker) listBatches() (batches [3][]*spec.Scenario) {
	const likelyFailureCount = 8
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.scenarios {
		batch := len(batches) - 1
		if rank := slices.Index(truncate(c.recentFailures, likelyFailureCount), c.scenarios[index].Name); rank >= 0 {
			batch = min(rank, 1)
		}
		batches[batch] = append(batches[batch], &c.scenarios[index])
	}
	return batches
}

// checkChange reports whether change passes every scenario, and with what evidence.
func (c *checker) checkChange(ctx context.Context, change *spec.Change) (passed bool, _ verdict.Evidence, _ error) {
	var verdicts []verdict.Verdict
	evaluateScenario := func(ctx context.Context, source *spec.Scenario) error {
		result, err := c.RunTask(ctx, Task{Kind: taskEvaluate, Change: change, Scenario: source})
		if err != nil {
			return err
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if !result.Passed {
			others := slices.DeleteFunc(c.recentFailures, func(name string) bool { return name == source.Name })
			c.recentFailures = slices.Insert(others, 0, source.Name)
			return errScenarioFailed
		}
		verdicts = append(verdicts, *result.Verdict)
		return nil
	}
	for _, batch := range c.listBatches() {
		err := forEach(ctx, c.CountCores(), batch, evaluateScenario)
		if errors.Is(err, errScenarioFailed) {
			return false, "", nil
		} else if err != nil {
			return false, "", err
		}
	}
	return true, verdict.Assess(verdicts).Evidence, nil
}
