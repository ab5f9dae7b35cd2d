package rehearsal

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// Outcome is a verdict with the statistics of its runs.
type Outcome struct {
	Verdict verdict.Verdict
	Stats   verdict.Stats
	// Costs describes the first pair.
	Costs PairCosts
}

// RemotePair is a pair that an evaluation asks other workers to execute.
type RemotePair struct {
	Run model.RunSpec
	// IsSpeculative reports that the verdict may not need the pair.
	IsSpeculative bool
	// SharedControl is the control run whose log makes the pair cheap. With IsDifferential the pair should execute
	// where that log is, and otherwise beside its control.
	SharedControl  RunID
	IsDifferential bool
	PredictedCosts PairCosts
	// Finish passes the pair's outcome to the evaluation. It does not block, and ignores further calls.
	Finish func(*verdict.PairResult, verdict.Stats, error)
}

// evaluation executes the pairs that one verdict.Evaluation asks for.
type evaluation struct {
	*execution
	rule *verdict.Evaluation
	// costs are those of the first pair, and predict the others.
	costs PairCosts
	// pairs holds every pair that was started, and remotePairs those that were last passed to RequestPairs.
	pairs       map[verdict.PairKey]*startedPair
	remotePairs []*RemotePair
	finished    chan *startedPair
	goroutines  sync.WaitGroup
}

type startedPair struct {
	request verdict.PairRequest
	// remote is nil for a pair that executes in this process.
	remote *RemotePair
	// The evaluation reads the other fields once it has set isFinished.
	isFinished bool
	result     *verdict.PairResult
	costs      PairCosts
	err        error
}

// Evaluate returns the verdict of one scenario, with the frozen controllers making no decision in any run.
// An error that wraps *spec.InputError or *sim.Failure is permanent.
func (e Executor) Evaluate(ctx context.Context, fleet *Fleet, change *spec.Change, source *spec.Scenario, frozen ...spec.ControllerName) (Outcome, error) {
	rule, err := verdict.NewEvaluation(fleet.Prepared, fleet.resolver, change, source, frozen...)
	if err != nil {
		return Outcome{}, err
	}
	current := &evaluation{execution: e.newExecution(fleet), rule: rule, pairs: map[verdict.PairKey]*startedPair{}, finished: make(chan *startedPair)}
	result, err := current.computeVerdict(ctx)
	if err != nil {
		return Outcome{}, fmt.Errorf("scenario %s: %w", source.Name, err)
	}
	return Outcome{Verdict: *result, Stats: current.getStats(), Costs: current.costs}, nil
}

func (e *evaluation) computeVerdict(ctx context.Context) (*verdict.Verdict, error) {
	defer e.goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		stopMeter := e.startMeter()
		step := e.rule.Next()
		stopMeter()
		if step.Verdict != nil {
			return step.Verdict, nil
		}
		if err := e.startPairs(ctx, step); err != nil {
			return nil, err
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case pair := <-e.finished:
			e.recordPair(pair)
		}
	}
}

func (e *evaluation) recordPair(pair *startedPair) {
	pair.isFinished = true
	if pair.err == nil {
		e.rule.Add(pair.request, pair.result)
	}
	if pair.request.Key.IsFirst() {
		e.costs = pair.costs
	}
	e.remotePairs = slices.DeleteFunc(e.remotePairs, func(remote *RemotePair) bool { return remote == pair.remote })
}

// startPairs starts the pairs of step that have not started. It returns the error of a needed pair that has failed.
func (e *evaluation) startPairs(ctx context.Context, step verdict.Step) error {
	var remotePairs []*RemotePair
	hasNewNeed := false
	for index, request := range slices.Concat(step.Needed, selectSpeculativePairs(step)) {
		isSpeculative := index >= len(step.Needed)
		if e.pairs[request.Key] == nil {
			e.startPair(ctx, request, isSpeculative)
		}
		switch pair := e.pairs[request.Key]; {
		case pair == nil:
		case pair.isFinished && !isSpeculative:
			return pair.err
		case !pair.isFinished && pair.remote != nil:
			hasNewNeed = hasNewNeed || pair.remote.IsSpeculative && !isSpeculative
			pair.remote.IsSpeculative = isSpeculative
			remotePairs = append(remotePairs, pair.remote)
		}
	}
	if hasNewNeed || !slices.Equal(remotePairs, e.remotePairs) {
		e.remotePairs = remotePairs
		e.RequestPairs(remotePairs)
	}
	return nil
}

// selectSpeculativePairs returns the probable pairs of the decision after the next, which at most doubles the replicates.
func selectSpeculativePairs(step verdict.Step) []verdict.PairRequest {
	replicateCount := 0
	for _, request := range step.Needed {
		replicateCount = max(replicateCount, request.Key.Replicate+1)
	}
	return slices.DeleteFunc(step.Probable, func(request verdict.PairRequest) bool { return request.Key.Replicate >= 2*replicateCount })
}

// startPair starts a short pair in this process, unless it is speculative, and prepares a long one for RequestPairs.
func (e *evaluation) startPair(ctx context.Context, request verdict.PairRequest, isSpeculative bool) {
	control := verdict.ControlOf(request.Run)
	// The costs are 0 until the first pair has finished, so that pair always executes here.
	isShort := e.costs.Control+e.costs.Candidate <= e.MaxInlineCost.Seconds() ||
		e.costs.Candidate <= e.MaxInlineCost.Seconds() && e.Cache.contains(e.computeKey(control, true))
	if e.RequestPairs == nil || isShort {
		if !isSpeculative {
			e.startLocalPair(ctx, request)
		}
		return
	}
	// A differential run that costs half of a full one ends later after its control than a full run beside it.
	isDifferential := e.isDifferential(request.Run) && e.costs.Candidate < e.costs.Control/2
	if isDifferential && hasOnlyNarrowFaults(control) {
		control = removeFaults(control)
	}
	pair := &startedPair{request: request}
	var once sync.Once
	pair.remote = &RemotePair{
		Run: request.Run, SharedControl: e.fleet.ComputeRunID(control), IsDifferential: isDifferential, PredictedCosts: e.costs,
		Finish: func(result *verdict.PairResult, stats verdict.Stats, err error) {
			go once.Do(func() {
				e.addStats(stats)
				pair.result, pair.err = result, err
				e.reportFinished(ctx, pair)
			})
		},
	}
	e.pairs[request.Key] = pair
}

func (e *evaluation) startLocalPair(ctx context.Context, request verdict.PairRequest) {
	pair := &startedPair{request: request}
	e.pairs[request.Key] = pair
	e.goroutines.Go(func() {
		if request.Key.IsFirst() {
			pair.result, pair.costs, pair.err = e.executePair(ctx, request.Run, true)
		} else {
			pair.result, pair.err = e.getSharedPair(ctx, request.Run)
		}
		e.reportFinished(ctx, pair)
	})
}

func (e *evaluation) reportFinished(ctx context.Context, pair *startedPair) {
	select {
	case e.finished <- pair:
	case <-ctx.Done():
	}
}
