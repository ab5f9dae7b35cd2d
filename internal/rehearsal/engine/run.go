package engine

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/spill"
	"github.com/kobaltline/twin/internal/distributed"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/sequential"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

const (
	// pollInterval is the time between a run's calls of Options.Yield, ClaimCores and OnProgress.
	pollInterval = 2 * time.Millisecond
	// maxPacedWindow is the wall-clock time by which a paced run may be ahead of its pace.
	maxPacedWindow = 100 * time.Millisecond
	// dividedShardCount is the most workers that exchange their frames in one hop.
	dividedShardCount = 8
	// maxSingleWorkerShardCount shards take 0.75 MiB for each step of their history.
	maxSingleWorkerShardCount = 128
)

// run is one call of Execute.
type run struct {
	ctx     context.Context
	engine  *Engine
	fleet   *model.Prepared
	spec    model.RunSpec
	options Options
	session *process.Session

	// recorder is nil unless a full run keeps its log.
	recorder *model.Recorder

	cores        coreClaim
	lastPollTime time.Time
	// paceOrigin is the time at which a paced run would have executed step 0.
	paceOrigin time.Time

	// hostingPeers is nil unless the fleet is divided or the run has a group.
	hostingPeers []string
	group        *Group
}

func newModelOptions(session *process.Session, shardCount int) model.Options {
	return model.Options{ShardCount: shardCount, Controllers: session.NewControllerSet(), Caller: session}
}

func (r *run) execute() (Outcome, error) {
	if r.options.Base == nil || !r.options.AllowsLogs() && r.options.Scope == nil {
		return r.executeFully()
	}
	attempt, err := r.executeDifferentially()
	if !errors.Is(err, model.ErrNeedsFullRun) {
		return attempt, err
	}
	outcome, err := r.executeFully()
	outcome.Stats.EventsExecuted += attempt.Stats.EventsExecuted
	return outcome, err
}

func (r *run) executeFully() (outcome Outcome, err error) {
	if r.options.KeepLog && r.options.AllowsLogs() && !r.options.RequireLog {
		r.recorder = new(model.Recorder)
	}
	r.cores = coreClaim{claim: r.options.ClaimCores, account: r.options.Account}
	defer r.cores.release()
	var executed distributed.Outcome
	engine, shardCount := Sequential, 1
	switch r.group = r.takeGroup(); {
	case r.group != nil:
		executed, shardCount, err = r.executeOnGroup()
	case r.options.Engine == Sequential:
		executed, err = r.executeSequentially()
	default:
		executed, shardCount, err = r.executeOnShards()
	}
	if shardCount > 1 || r.options.Engine != "" {
		engine = cmp.Or(r.options.Engine, Optimistic)
	}
	outcome.Stats = newRunStats(engine, shardCount, executed)
	if err != nil {
		return outcome, err
	}
	var file *spill.File
	if r.fleet.IsDivided() && r.engine.Node != nil {
		file = r.engine.Node.NewSpillFile()
	}
	switch {
	case r.options.RequireLog:
		outcome.Result, outcome.Log, err = model.BuildLog(r.fleet, r.spec, executed.EventCount, shardCount, executed.LoadRecords, file)
	case r.recorder != nil:
		outcome.Result, outcome.Log, err = r.recorder.BuildResult(executed.Outcome)
	case file != nil:
		outcome.Result, err = model.BuildStoredResult(r.fleet, shardCount, executed.LoadRecords, file)
	default:
		outcome.Result, err = model.BuildResult(r.fleet, executed.Outcome)
	}
	return outcome, err
}

func (r *run) executeSequentially() (distributed.Outcome, error) {
	options := newModelOptions(r.session, 1)
	options.OnMessage, options.RecordsMessages = r.options.OnMessage, r.options.RequireLog
	simulation, err := model.NewSimulation(r.fleet, r.spec, options)
	if err != nil {
		return distributed.Outcome{}, err
	}
	outcome, err := sequential.Execute(simulation, func(step int) error {
		_, err := r.pause(step, nil)
		return err
	})
	return newLocalOutcome(outcome, timewarp.Stats{EventsExecuted: outcome.EventCount}), err
}

func newLocalOutcome(outcome sim.Outcome, stats timewarp.Stats) distributed.Outcome {
	return distributed.Outcome{Outcome: outcome, Stats: stats, WorkerCount: 1, AttemptCount: 1}
}

// executeOnShards executes the run on the Time Warp kernel. It starts again if that pays with the cores that it gains.
func (r *run) executeOnShards() (_ distributed.Outcome, shardCount int, _ error) {
	config, err := r.newRunConfig()
	if err != nil {
		return distributed.Outcome{}, 0, err
	}
	shardCount = cmp.Or(limitShardCount(r.options.Partitions, 1+len(r.options.Peers)), len(config.Resume.GetParts()))
	if r.fleet.IsDivided() {
		r.hostingPeers = append([]string{}, r.options.Peers...)
		shardCount = cmp.Or(shardCount, min(dividedShardCount, 1+len(r.hostingPeers)))
	}
	if shardCount == 0 {
		shardCount = roundShardCount(r.cores.resize(computeMaxShardCount(r.fleet)))
	}
	if shardCount != len(config.Resume.GetParts()) {
		config.Resume = nil
	}
	var discardedEventCount int64
	for {
		outcome, err := r.executeShards(config, shardCount)
		outcome.Stats.EventsExecuted += discardedEventCount
		if !errors.Is(err, errRestart) {
			return outcome, shardCount, err
		}
		shardCount, config.Resume, discardedEventCount = roundShardCount(r.cores.count), nil, outcome.Stats.EventsExecuted
	}
}

// limitShardCount bounds the memory of a requested shard count. In each step, every shard keeps two batches for every
// other one, so a worker holds the square of the count, divided by workerCount.
func limitShardCount(requested, workerCount int) int {
	return min(requested, int(maxSingleWorkerShardCount*math.Sqrt(float64(workerCount))))
}

func (r *run) executeShards(config distributed.RunConfig, shardCount int) (_ distributed.Outcome, err error) {
	options := newModelOptions(r.session, shardCount)
	options.Recorder, options.RecordsMessages = r.recorder, r.options.RequireLog
	if r.group != nil {
		options.Prediction = r.group.Log
	}
	config.Simulation, err = model.NewSimulation(r.fleet, r.spec, options)
	if err != nil {
		return distributed.Outcome{}, err
	}
	config.ThreadCount = r.cores.resize(shardCount)
	config.BeforeRound = func(kernel *timewarp.Node, addresses []string) error {
		hasPolled, err := r.pause(kernel.GVT(), addresses)
		if !hasPolled || err != nil {
			return err
		}
		return r.adjustCores(kernel, config.Simulation)
	}
	if r.engine.Node != nil {
		return r.executeOnNode(config)
	}
	result, err := timewarp.Run(config.Simulation, timewarp.Options{
		Limits: config.Settings.Limits, ThreadCount: config.ThreadCount,
		BeforeRound: func(kernel *timewarp.Node) error { return config.BeforeRound(kernel, nil) },
	})
	return newLocalOutcome(result.Outcome, result.Stats), err
}

// computeLimits returns the run's limits on speculation.
func (r *run) computeLimits() timewarp.Limits {
	switch {
	case r.options.Engine == Conservative:
		return timewarp.Limits{MaxWindow: 1}
	case r.options.Speed > 0:
		return timewarp.Limits{MaxWindow: min(1+int(maxPacedWindow/max(r.computePacedDuration(1), 1)), timewarp.DefaultMaxWindow)}
	default:
		return timewarp.Limits{}
	}
}

func (r *run) computePacedDuration(stepCount int) time.Duration {
	return time.Duration(float64(stepCount) * float64(model.TickLength) * float64(time.Millisecond) / r.options.Speed)
}

// pause blocks until the run may execute step. Once in each pollInterval it also reports progress and yields.
func (r *run) pause(step int, addresses []string) (hasPolled bool, err error) {
	if r.options.Speed > 0 {
		if r.paceOrigin.IsZero() {
			r.paceOrigin = time.Now().Add(-r.computePacedDuration(step))
		}
		select {
		case <-time.After(time.Until(r.paceOrigin.Add(r.computePacedDuration(step)))):
		case <-r.ctx.Done():
		}
	}
	if r.ctx.Err() != nil {
		return false, context.Cause(r.ctx)
	}
	if time.Since(r.lastPollTime) < pollInterval {
		return false, nil
	}
	if r.options.OnProgress != nil {
		r.options.OnProgress(min(spec.Duration(step)*spec.Duration(model.TickLength), r.fleet.Snapshot.Duration()), addresses)
	}
	// The peers of a run keep cores for it. If it paused, two runs could each wait for a core that the other keeps.
	if r.options.Yield != nil && len(addresses) <= 1 {
		err = r.options.Yield()
	}
	r.lastPollTime = time.Now()
	return true, err
}
