package rehearsal

import (
	"context"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// ReusesRuns is false if the caller has asked for executions: without reuse, or with a particular engine, partition count or pace.
func (e *Executor) ReusesRuns() bool { return !e.NoReuse && e.Options.AllowsLogs() }

// findPair returns nil unless the pair is stored. An invalid run is not, and its execution reports the error.
func (x *execution) findPair(run model.RunSpec, isFirst bool) (pairKey, *storedPair) {
	if x.NoReuse || isFirst && !x.ReusesRuns() {
		return pairKey{}, nil
	}
	id, err := verdict.ComputePairID(x.fleet.Prepared, run)
	if err != nil {
		return pairKey{}, nil
	}
	key := pairKey{id, isFirst}
	return key, x.Cache.pairs.findPair(key)
}

// HasFirstPair reports whether Evaluate would find its first pair in e.Cache.
func (e Executor) HasFirstPair(fleet *Fleet, change *spec.Change, source *spec.Scenario) bool {
	candidate, err := fleet.PlanCandidate(change, source)
	if err != nil {
		return false
	}
	_, pair := e.newExecution(fleet).findPair(candidate.RunSpec, true)
	return pair != nil
}

// storePair takes a key from findPair.
func (x *execution) storePair(key pairKey, pair *storedPair) {
	if key != (pairKey{}) {
		x.Cache.addPair(key, pair)
	}
}

// takeStoredPairs passes the stored pairs that step needs to the rule, and reports whether there was any.
func (e *evaluation) takeStoredPairs(step verdict.Step) (hasTaken bool) {
	defer e.startMeter()()
	for _, request := range step.Needed {
		if e.pairs[request.Key] != nil {
			continue
		}
		_, stored := e.findPair(request.Run, request.Key.IsFirst())
		if stored == nil {
			continue
		}
		pair := &startedPair{request: request, costs: stored.costs}
		pair.result, pair.err = stored.getResult(e.fleet.Snapshot.ID)
		e.pairs[request.Key], hasTaken = pair, true
		e.addStats(verdict.Stats{ReusedPairs: 1})
		e.recordPair(pair)
	}
	return hasTaken
}

// storeFinishedPair stores the first pair, or one that another worker has executed.
func (e *evaluation) storeFinishedPair(pair *startedPair) {
	if pair.err != nil || pair.remote == nil && !pair.request.Key.IsFirst() { // getPair has stored the latter.
		return
	}
	defer e.startMeter()()
	key, stored := e.findPair(pair.request.Run, pair.request.Key.IsFirst())
	switch {
	case stored != nil || key == pairKey{}:
	case key.isFirst:
		e.storePair(key, &storedPair{first: pair.result, costs: pair.costs, snapshotID: e.fleet.Snapshot.ID})
	default:
		if encoded, err := pair.result.MarshalBinary(); err == nil {
			e.storePair(key, &storedPair{encoded: encoded})
		}
	}
}

func (p *storedPair) getResult(snapshotID string) (*verdict.PairResult, error) {
	switch {
	case p.first == nil:
		result := &verdict.PairResult{}
		return result, result.UnmarshalBinary(p.encoded)
	case p.snapshotID != snapshotID:
		return p.first.CopyForOtherSnapshot(), nil
	}
	return p.first, nil
}

// getSharedPair returns the comparison of a pair that other scenarios or changes may need too. The result does not
// retain the runs.
func (x *execution) getSharedPair(ctx context.Context, run model.RunSpec) (*verdict.PairResult, error) {
	getPair := x.joinPair
	// A worker's pairs are short, and waiting for one of a less urgent task could take long.
	if x.RequestPairs != nil {
		getPair = x.getPair
	}
	pair, err := getPair(ctx, run)
	if err != nil {
		return nil, err
	}
	return pair.getResult(x.fleet.Snapshot.ID)
}

// joinPair is getPair that waits for a concurrent call for an equal pair.
func (x *execution) joinPair(ctx context.Context, run model.RunSpec) (*storedPair, error) {
	key, _ := x.findPair(run, false)
	for key != (pairKey{}) {
		hasExecuted := false
		pair, err, _ := x.Cache.runningPairs.Do(string(key.id[:]), func() (any, error) {
			hasExecuted = true
			return x.getPair(ctx, run)
		})
		// Another caller's error may be its own cancellation.
		if err == nil || hasExecuted {
			return pair.(*storedPair), err
		}
	}
	return x.getPair(ctx, run)
}

func (x *execution) getPair(ctx context.Context, run model.RunSpec) (*storedPair, error) {
	key, pair := x.findPair(run, false)
	if pair != nil {
		return pair, nil
	}
	result, _, err := x.executePair(ctx, run, false)
	if err != nil {
		return nil, err
	}
	pair = &storedPair{}
	if pair.encoded, err = result.MarshalBinary(); err == nil {
		x.storePair(key, pair)
	}
	return pair, err
}
