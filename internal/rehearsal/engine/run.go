package engine

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/cluster/distributed"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/differential"
	"github.com/kobaltline/twin/internal/sim/partitioning"
	"github.com/kobaltline/twin/internal/sim/sequential"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// run is one call of Execute.
type run struct {
	engine    *Engine
	fleet     *model.Prepared
	spec      model.RunSpec
	options   Options
	session   *process.Session
	startTime time.Time
}

func buildModel(fleet *model.Prepared, runSpec model.RunSpec, session *process.Session) (sim.Model, error) {
	simulation, err := model.New(fleet, runSpec, controllers.NewSet(process.ListRoles(fleet.Snapshot)...))
	if err != nil {
		return sim.Model{}, err
	}
	simulation.Caller = session
	return *simulation, nil
}

func (r *run) execute(ctx context.Context) (outcome Outcome, err error) {
	r.startTime = time.Now()
	simulation, err := buildModel(r.fleet, r.spec, r.session)
	if err != nil {
		return outcome, err
	}
	options := &r.options
	engine, partitionCount := cmp.Or(options.Engine, Optimistic), max(options.Partitions, 1)
	isDifferential := options.AllowsLogs() && options.Base.CanAccelerate(simulation)
	var result *sim.Result
	switch {
	case options.AllowsLogs() && options.KeepLog:
		engine = Sequential
		result, outcome.Log, err = differential.Record(ctx, simulation, options.Base)
	case isDifferential:
		result, err = differential.Run(ctx, simulation, options.Base)
	case engine != Sequential && r.engine.Node != nil && !options.AllowsLogs():
		return r.executeOnWorkers(ctx, simulation)
	case engine == Sequential || options.AllowsLogs():
		engine, partitionCount = Sequential, 1
		result, err = sequential.Run(ctx, simulation, sequential.Options{BeforeTime: func(now sim.Time) error { return r.waitUntil(ctx, now) }})
	default:
		layout := timewarp.Layout{PartitionCount: partitionCount, Assignment: partitioning.Assign(&simulation, partitionCount, nil)}
		result, err = timewarp.RunLocal(ctx, simulation, layout, timewarp.Options{
			UnitsPerSecond: int64(options.Speed * float64(spec.Second)),
			Throttle:       timewarp.ThrottleOptions{Conservative: engine == Conservative},
		})
	}
	if err != nil {
		return Outcome{}, err
	}
	if isDifferential {
		engine = Differential
	}
	outcome.Result, outcome.Stats = r.fleet.ConvertResult(result), newRunStats(engine, partitionCount, result.Stats)
	return outcome, r.waitUntil(ctx, simulation.EndTime)
}

// waitUntil yields, and then blocks until a paced run may execute virtual time now.
func (r *run) waitUntil(ctx context.Context, now sim.Time) error {
	if r.options.Yield != nil {
		if err := r.options.Yield(); err != nil {
			return err
		}
	}
	if r.options.Speed <= 0 {
		return nil
	}
	select {
	case <-time.After(time.Duration(float64(now)*float64(time.Millisecond)/r.options.Speed) - time.Since(r.startTime)):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// modelDescription is what a peer needs to build the model of a run.
type modelDescription struct {
	Request Request `json:"request"`
	// Coordinator has the snapshot, so a peer that lacks it fetches it from there.
	Coordinator string `json:"coordinator"`
}

// LoadPeerModel is the distributed.ModelLoader that builds the model of another worker's run.
func (e *Engine) LoadPeerModel(ctx context.Context, encoded []byte, account *cpumeter.Account) (sim.Model, func(), error) {
	var description modelDescription
	if err := json.Unmarshal(encoded, &description); err != nil {
		return sim.Model{}, nil, fmt.Errorf("decode model description: %w", err)
	}
	fleet, err := e.LoadFleet(ctx, description.Request.SnapshotID, description.Coordinator)
	if err != nil {
		return sim.Model{}, nil, err
	}
	session, closeSession, err := e.openControllers(ctx, fleet, account)
	if err != nil {
		return sim.Model{}, nil, err
	}
	simulation, err := buildModel(fleet, description.Request.RunSpec, session)
	return simulation, closeSession, err
}

func (r *run) executeOnWorkers(ctx context.Context, simulation sim.Model) (Outcome, error) {
	options, node := &r.options, r.engine.Node
	request := Request{SnapshotID: r.fleet.Snapshot.ID, RunSpec: r.spec}
	encodedRequest, err := json.Marshal(request)
	if err != nil {
		return Outcome{}, err
	}
	description, err := json.Marshal(modelDescription{Request: request, Coordinator: node.Address()})
	if err != nil {
		return Outcome{}, err
	}
	outcome, err := node.Run(ctx, distributed.Job{
		Model: simulation, ModelDescription: description,
		Settings: distributed.EngineSettings{
			Throttle:           timewarp.ThrottleOptions{Conservative: options.Engine == Conservative},
			CheckpointInterval: r.engine.CheckpointInterval,
			UnitsPerSecond:     int64(math.Ceil(options.Speed * float64(spec.Second))),
		},
		PlacePartitions: distributed.PlaceRoundRobin(append([]string{node.Address()}, options.Peers...), max(options.Partitions, 1)),
		Replication: distributed.Replication{
			Key: snapshot.ComputeDigest(encodedRequest), Candidates: options.Peers, PreviousHolders: options.CheckpointHolders,
			OnStored: func(address string) {
				if options.OnCheckpointStored != nil {
					options.OnCheckpointStored(address)
				}
			},
		},
		Account: options.Account,
		OnProgress: func(gvt sim.Time, addresses []string) {
			if options.OnProgress != nil {
				options.OnProgress(spec.Duration(gvt), addresses)
			}
		},
	})
	stats := newRunStats(cmp.Or(options.Engine, Optimistic), outcome.PartitionCount, outcome.Result.Stats)
	if err != nil {
		return Outcome{Stats: stats}, err
	}
	stats.Workers, stats.Attempts, stats.MultiWorkerEvents = outcome.WorkerCount, outcome.AttemptCount, outcome.MultiWorkerEventCount
	if stats.Attempts == 1 {
		err = r.waitUntil(ctx, simulation.EndTime)
	}
	return Outcome{Result: r.fleet.ConvertResult(outcome.Result), Stats: stats}, err
}
