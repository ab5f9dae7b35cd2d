package kernelbench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"

	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/distributed"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/phold"
	"github.com/kobaltline/twin/internal/store/chunkcache"
)

// Workload describes a simulation that every node can build. It has either PHOLD, or Request and Fleet.
type Workload struct {
	PHOLD   *phold.Parameters `json:"phold,omitempty"`
	Request *engine.Request   `json:"request,omitempty"`
	// Fleet is not sent to other nodes: they fetch its chunks from those that have them.
	Fleet *model.Prepared `json:"-"`
	// IsPredicted makes every node execute the control of Request once, and predict the run from that log.
	IsPredicted bool `json:"is_predicted,omitempty"`
	// EmptyStepCount, if positive, replaces the steps by that many without work. OmitsShards then also skips creating the
	// model's shards.
	EmptyStepCount int  `json:"empty_step_count,omitempty"`
	OmitsShards    bool `json:"omits_shards,omitempty"`
}

// Validate returns an error unless the workload can execute on shardCount shards.
func (w Workload) Validate(shardCount int) error {
	_, err := w.newSimulation(shardCount, nil)
	return err
}

// newSimulation returns the workload on shardCount shards. prediction may be nil.
func (w Workload) newSimulation(shardCount int, prediction *model.Log) (simulation sim.Simulation, err error) {
	switch {
	case w.PHOLD != nil:
		simulation, err = phold.NewSimulation(*w.PHOLD, shardCount)
	case w.Request == nil:
		err = errors.New("workload names no model")
	case len(w.Fleet.Snapshot.ControllerDigests) > 0:
		err = errors.New("the fleet has controller executables, but this benchmark runs only the linked controllers")
	default:
		simulation, err = model.NewSimulation(w.Fleet, w.Request.RunSpec, model.Options{ShardCount: shardCount, Prediction: prediction})
	}
	if w.EmptyStepCount > 0 {
		newShard := simulation.NewShard
		simulation.StepCount, simulation.NewPrediction = w.EmptyStepCount, nil
		simulation.NewShard = func(index int) (sim.Shard, error) {
			if w.OmitsShards {
				return emptyShard{}, nil
			}
			shard, err := newShard(index)
			return emptyShard{shard}, err
		}
	}
	return simulation, err
}

type emptyShard struct{ sim.Shard }

func (emptyShard) Step(int, []sim.Batch, *sim.Output) error { return nil }

// computeDigest returns the trace digest of a run, or "" if it was abandoned.
func (w Workload) computeDigest(outcome sim.Outcome) (string, error) {
	if outcome.Records == nil {
		return "", nil
	}
	if w.PHOLD != nil {
		return phold.ComputeDigest(outcome).String(), nil
	}
	result, err := model.BuildResult(w.Fleet, outcome)
	if err != nil {
		return "", err
	}
	return result.Digest.String(), nil
}

// modelDescription is a Workload as the coordinator sends it.
type modelDescription struct {
	Workload
	ShardCount int `json:"shard_count"`
	// Sources lists nodes that have the snapshot.
	Sources []string `json:"sources"`
}

// modelLoader builds the simulations of one node, and keeps the latest fleet and control.
type modelLoader struct {
	node  *distributed.Node
	fleet atomic.Pointer[model.Prepared]

	mutex sync.Mutex
	// controlLog is the log of control.
	control    engine.Request
	controlLog *model.Log
}

// buildSimulation first executes the control of a predicted workload, unless that was the latest one.
func (l *modelLoader) buildSimulation(ctx context.Context, workload Workload, shardCount int) (sim.Simulation, error) {
	if !workload.IsPredicted {
		return workload.newSimulation(shardCount, nil)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	control := engine.Request{SnapshotID: workload.Request.SnapshotID, RunSpec: engine.ToControl(workload.Request.RunSpec)}
	if !reflect.DeepEqual(control, l.control) {
		outcome, err := new(engine.Engine).Execute(ctx, workload.Fleet, control.RunSpec, engine.Options{KeepLog: true})
		if err != nil {
			return sim.Simulation{}, err
		}
		l.control, l.controlLog = control, outcome.Log
	}
	return workload.newSimulation(shardCount, l.controlLog)
}

func (l *modelLoader) loadModel(ctx context.Context, encoded []byte, _ *cpumeter.Account) (_ sim.Simulation, _ func(), err error) {
	var description modelDescription
	if err := json.Unmarshal(encoded, &description); err != nil {
		return sim.Simulation{}, nil, fmt.Errorf("decode workload: %w", err)
	}
	if description.Request != nil {
		description.Fleet, err = l.getFleet(ctx, description.Request.SnapshotID, description.Sources)
		if err != nil {
			return sim.Simulation{}, nil, err
		}
	}
	simulation, err := l.buildSimulation(ctx, description.Workload, description.ShardCount)
	return simulation, func() {}, err
}

func (l *modelLoader) getFleet(ctx context.Context, snapshotID string, sources []string) (*model.Prepared, error) {
	if fleet := l.fleet.Load(); fleet != nil && fleet.Snapshot.ID == snapshotID {
		return fleet, nil
	}
	address := sources[rand.IntN(len(sources))]
	var chunks sync.Map // Later nodes fetch them from this one.
	fetchVerified := func(ctx context.Context, digest string) ([]byte, error) {
		if chunk, isHeld := chunks.Load(digest); isHeld {
			return chunk.([]byte), nil
		}
		chunk, err := l.node.FetchChunk(ctx, address, digest)
		if err != nil {
			return nil, err
		}
		if err := chunkcache.VerifyDigest(digest, chunk); err != nil {
			return nil, err
		}
		chunks.Store(digest, chunk)
		return chunk, nil
	}
	manifest, err := snapshot.OpenManifest(ctx, snapshotID, fetchVerified)
	if err != nil {
		return nil, err
	}
	source, err := snapshot.OpenPacked(ctx, snapshotID, manifest, fetchVerified)
	if err != nil {
		return nil, err
	}
	fleet, err := model.Prepare(source)
	l.fleet.Store(fleet)
	return fleet, err
}

func (l *modelLoader) serveChunk(ctx context.Context, digest string) ([]byte, error) {
	if fleet := l.fleet.Load(); fleet != nil {
		return fleet.Snapshot.FetchChunk(ctx, digest)
	}
	return nil, errors.New("node has no snapshot")
}
