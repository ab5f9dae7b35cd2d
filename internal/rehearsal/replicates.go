package rehearsal

import (
	"context"
	"sync"
	"time"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/scenario"
	"github.com/kobaltline/twin/internal/verdict"
)

const (
	// The replicates before firstBatchSize are delegated together, and then all others. The
	// sequential test ends within the first batch for a severe violation and for most chance ones.
	firstBatchSize = 3
	// delegationInterval is the time between two searches for an idle core.
	delegationInterval = 100 * time.Millisecond
)

// Replicate is what the sequential test needs of a pair of runs after the first. It is JSON-serializable.
type Replicate struct {
	Violations       []verdict.Measurement `json:"violations"`
	BudgetViolations []verdict.Measurement `json:"budget_violations"`
	Stats            verdict.Stats         `json:"stats"`
}

// DelegateFunc calls EvaluateReplicate on an idle core, in this process or another. It returns nil
// without an error if it finds no such core or loses it.
type DelegateFunc func(ctx context.Context, candidate RunRequest, options Options) (*Replicate, error)

// EvaluateReplicate executes and compares a candidate run and its control. The result has the
// statistics of the work done, also when there is an error.
func EvaluateReplicate(ctx context.Context, runner Runner, fleet *Fleet, candidate model.RunSpec, options Options) (*Replicate, error) {
	e := &executor{runner: runner, fleet: fleet, options: options}
	pair, err := e.runPair(ctx, verdict.NewJudge(fleet.Prepared, candidate.Change), candidate)
	if err != nil {
		return &Replicate{Stats: e.stats}, err
	}
	return &Replicate{verdict.ListViolated(pair.Measurements), pair.budgetViolations, e.stats}, nil
}

// ToControl returns the control run of a candidate run.
func (r RunRequest) ToControl() RunRequest {
	return RunRequest{r.SnapshotID, model.RunSpec{Faults: r.Faults, Replicate: r.Replicate}}
}

// CanReuseControl reports whether candidate would execute as a difference from a stored control run.
func (o Options) CanReuseControl(candidate RunRequest) bool {
	return o.isDifferential() && !candidate.Change.Services.IsAll() && o.Cache.contains(computeRunKey(candidate.ToControl(), true))
}

// replicateSeries provides the replicates of one evaluation after the first. The caller consumes
// them in order, so where and when they execute has no effect on the verdict.
type replicateSeries struct {
	*evaluation
	ctx         context.Context
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	delegations [verdict.MaxReplicateCount]*delegation
}

// delegation is the search for an idle core for one replicate, and its result.
type delegation struct {
	// mutex is held during each call of Options.Delegate.
	mutex   sync.Mutex
	isTaken bool
	result  *Replicate
	err     error
}

func (e *evaluation) newReplicateSeries(ctx context.Context) *replicateSeries {
	series := &replicateSeries{evaluation: e}
	series.ctx, series.cancel = context.WithCancel(ctx)
	return series
}

// delegateBatch offers the replicates from first to the end of its batch to idle cores.
func (s *replicateSeries) delegateBatch(first int) {
	for index := first; index != firstBatchSize && index < len(s.delegations) && s.options.Delegate != nil; index++ {
		if s.delegations[index] != nil {
			continue
		}
		current, candidate := &delegation{}, s.newRequest(scenario.DeriveReplicate(s.candidate, index, s.source.Vary))
		s.delegations[index] = current
		s.goroutines.Go(func() {
			for !current.tryDelegate(s.ctx, candidate, s.options) {
				select {
				case <-time.After(delegationInterval):
				case <-s.ctx.Done():
					return
				}
			}
		})
	}
}

func (d *delegation) tryDelegate(ctx context.Context, candidate RunRequest, options Options) (isDone bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isTaken {
		d.result, d.err = options.Delegate(ctx, candidate, options)
	}
	return d.isTaken || d.result != nil || d.err != nil
}

// takeResult waits for a delegated execution and ends the search. It returns nil if there was none.
func (d *delegation) takeResult() (*Replicate, error) {
	if d == nil {
		return nil, nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isTaken = true
	return d.result, d.err
}

// getReplicate executes a replicate on the caller's core, unless another core has started it.
func (s *replicateSeries) getReplicate(index int) (*Replicate, error) {
	s.delegateBatch(index + 1)
	if result, err := s.delegations[index].takeResult(); result != nil || err != nil {
		return result, err
	}
	result, err := EvaluateReplicate(s.ctx, s.runner, s.fleet, scenario.DeriveReplicate(s.candidate, index, s.source.Vary), s.options)
	AddStats(&s.stats, result.Stats)
	return result, err
}

// close cancels the delegated replicates that still execute, and counts the work of the others.
func (s *replicateSeries) close() {
	s.cancel()
	s.goroutines.Wait()
	for _, current := range s.delegations {
		if result, _ := current.takeResult(); result != nil {
			AddStats(&s.stats, result.Stats)
		}
	}
}
