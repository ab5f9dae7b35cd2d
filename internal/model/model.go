// Package model simulates a fleet, tick by tick. It replays the recorded demand and computes utilization, errors,
// health and host counts from it, so that controller loops emerge from the mechanisms. docs/internals/model.md gives the rules.
//
// A run consists of shards, each of which owns some blocks of 16 services and a replica of the platform. Package
// traffic computes a block's requests in columns. The life cycle of hosts and the controllers are scalar, have one file
// per mechanism, and execute only for the lanes that a mask selects. No effect passes between services within a tick,
// so results do not depend on the shard count.
//
// The package is deterministic: it has no I/O, clock or goroutine, and uses floating point only through package vec.
package model

import (
	"cmp"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/sim"
)

// Version identifies the behavior of the model, the stock controllers and the verdict rules.
const Version = snapshot.ModelVersion

// Options says how a run executes. The zero value is one shard with the stock controllers.
type Options struct {
	ShardCount  int
	Controllers *controllers.Set
	// Caller answers the calls to the process controllers of Controllers.
	Caller sim.Caller
	// OnMessage, unless it is nil, receives every message. It suits only an engine that neither rolls back nor
	// executes shards concurrently.
	OnMessage func(Message)
	// Recorder, unless it is nil, collects the run's log.
	Recorder *Recorder
	// RecordsMessages replaces Recorder for any engine and placement. Only BuildLog can decode the outcome.
	RecordsMessages bool
	// Prediction, unless it is nil, is the log of any run on the same recording, which then predicts the batches between shards.
	// All processes of a run need logs with equal message digests. It excludes Recorder and RecordsMessages.
	Prediction *Log
}

func (o Options) withDefaults() Options {
	o.ShardCount, o.Controllers = max(o.ShardCount, 1), cmp.Or(o.Controllers, controllers.NewSet())
	return o
}

func (o Options) verifyCalls() error {
	if verifier, isVerifier := o.Caller.(sim.Verifier); isVerifier {
		return verifier.Verify()
	}
	return nil
}

// NewSimulation compiles one run. BuildResult decodes its outcome.
func NewSimulation(prepared *Prepared, runSpec RunSpec, options Options) (sim.Simulation, error) {
	compiled, err := newPlan(prepared, runSpec, nil)
	if err != nil {
		return sim.Simulation{}, err
	}
	options = options.withDefaults()
	if options.Recorder != nil {
		options.Recorder.reset(compiled, options.ShardCount)
	}
	simulation := sim.Simulation{
		ShardCount: options.ShardCount,
		StepCount:  int(prepared.tickCount),
		NewShard: func(index int) (sim.Shard, error) {
			created := newShard(compiled, compiled.getWiring(shardID{index, options.ShardCount}), index == 0, options)
			if options.Prediction != nil {
				return newOrderingShard(created), nil
			}
			if options.RecordsMessages {
				return newRecordingShard(created), nil
			}
			if options.Recorder != nil {
				options.Recorder.attachShard(created, index)
			}
			return created, nil
		},
		Verify: options.verifyCalls,
	}
	if options.Prediction != nil {
		simulation.NewPrediction = func(index int) sim.Prediction {
			return compiled.newLogPrediction(options.Prediction, shardID{index, options.ShardCount})
		}
	}
	return simulation, simulation.Validate()
}
