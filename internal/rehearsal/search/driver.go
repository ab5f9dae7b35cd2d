package search

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api"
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
