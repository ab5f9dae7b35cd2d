package engine

import (
	"errors"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// journal/differential-passes.md has the measurements behind these constants.
const (
	// passOverhead is the cost of a pass without services, in services.
	passOverhead = 8
	// All passes of a run together may execute maxPassFactor times as many services as a single one.
	maxPassFactor = 3
)

// ErrSpread ends a run that differs too much from Options.Base, if it has Options.RequireDifferential.
var ErrSpread = errors.New("the differential run has spread")

// reserveMemory keeps the shards of a divided fleet from this worker during a scoped run that needs about as much memory.
func (r *run) reserveMemory() (release func(), _ error) {
	const minExclusiveScopePercent = 2
	if !r.fleet.IsDivided() || r.engine.Node == nil || 100*len(r.options.Scope) < minExclusiveScopePercent*len(r.fleet.Snapshot.Services) {
		return func() {}, nil
	}
	priority := 0
	if r.options.GetPriority != nil {
		priority = r.options.GetPriority()
	}
	return r.engine.Node.ReserveMemory(r.ctx, priority)
}

// executeDifferentially returns model.ErrNeedsFullRun or ErrSpread once a full run is likely to end sooner.
func (r *run) executeDifferentially() (outcome Outcome, err error) {
	release, err := r.reserveMemory()
	if err != nil {
		return outcome, err
	}
	defer release()
	limit := computeNarrowLimit(len(r.fleet.Snapshot.Services))
	options := model.DifferentialOptions{
		Options: newModelOptions(r.session, 1),
		AllowsPass: func(serviceCount int, previous model.DifferentialStats) bool {
			return serviceCount <= limit && serviceCount+previous.ServiceCount+previous.PassCount*passOverhead <= maxPassFactor*limit
		},
		BeforeSpan: func(step int) error {
			_, err := r.pause(step, nil)
			return err
		},
	}
	var log *Log
	var stats model.DifferentialStats
	if r.options.Scope != nil {
		log, stats, err = model.ExecuteScoped(r.fleet, r.spec, r.options.Base, r.options.Scope, options)
	} else {
		log, stats, err = model.ExecuteDifferential(r.fleet, r.spec, r.options.Base, options)
	}
	outcome.Stats = verdict.Stats{Engine: Differential, Partitions: 1, Workers: 1, Attempts: 1, Runs: 1, EventsExecuted: stats.ExecutedEventCount}
	if r.options.RequireDifferential && errors.Is(err, model.ErrNeedsFullRun) {
		return outcome, ErrSpread
	}
	if err != nil {
		return outcome, err
	}
	outcome.Result, outcome.Stats.EventsCommitted, outcome.Stats.EventsReused = log.GetResult(), log.CountEvents(), stats.ReusedEventCount
	if r.options.Scope != nil { // The other services are no part of that run.
		outcome.Stats.EventsCommitted, outcome.Stats.EventsReused = stats.ExecutedEventCount, 0
	}
	if r.options.KeepLog || r.options.RequireLog {
		outcome.Log = log
	}
	return outcome, nil
}
