package rehearsal

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
)

// localCacheBytesPerCore limits the runs that the scenarios of one local rehearsal share. Each core has one scenario in progress.
const localCacheBytesPerCore = 256 << 20

// addResources returns an executor that has an engine and a cache.
func (e Executor) addResources() (_ Executor, closeResources func()) {
	if e.Cache == nil {
		e.Cache = NewControlCache(localCacheBytesPerCore * int64(runtime.GOMAXPROCS(0)))
	}
	if e.Engine != nil {
		return e, func() {}
	}
	e.Engine = &engine.Engine{Controllers: &process.Host{}}
	return e, func() { _ = e.Engine.Controllers.Close() }
}

// Rehearse evaluates the scenarios on all cores of this process, and returns their outcomes in order. It calls
// onOutcome, unless that is nil, for one outcome at a time as they finish.
func (e Executor) Rehearse(ctx context.Context, fleet *Fleet, change *spec.Change, scenarios []spec.Scenario, onOutcome func(Outcome)) ([]Outcome, error) {
	if err := fleet.ValidateInput(change, scenarios); err != nil {
		return nil, err
	}
	if err := fleet.Preload(runtime.GOMAXPROCS(0)); err != nil {
		return nil, err
	}
	e, closeResources := e.addResources()
	defer closeResources()
	group, ctx := errgroup.WithContext(ctx)
	if e.Options.Speed == 0 { // Paced runs are mostly idle, so they all start at once.
		group.SetLimit(max(1, runtime.GOMAXPROCS(0)/max(1, e.Options.Partitions)))
	}
	outcomes := make([]Outcome, len(scenarios))
	var mutex sync.Mutex
	for index := range scenarios {
		group.Go(func() (err error) {
			outcomes[index], err = e.Evaluate(ctx, fleet, change, &scenarios[index])
			if err == nil && onOutcome != nil {
				mutex.Lock()
				defer mutex.Unlock()
				onOutcome(outcomes[index])
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return outcomes, nil
}
