package engine

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/distributed"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/sim"
)

// dividedHistoryBytes allows a shard of a divided fleet about two saved states.
const dividedHistoryBytes = 32 << 20

// modelDescription is what a peer needs to build the simulation of a run.
type modelDescription struct {
	Request    Request `json:"request"`
	ShardCount int     `json:"shard_count"`
	// Coordinator has the snapshot, so a peer that lacks it fetches it from there.
	Coordinator string `json:"coordinator"`
	NoReuse     bool   `json:"no_reuse,omitempty"`
	HangScope   string `json:"hang_scope,omitempty"`
	RequireLog  bool   `json:"require_log,omitempty"`
	// LogID is that of the run's Group, if it has one.
	LogID string `json:"log_id,omitempty"`
}

// LoadPeerModel is the distributed.ModelLoader that builds the simulation of another worker's run.
func (e *Engine) LoadPeerModel(ctx context.Context, encoded []byte, account *cpumeter.Account) (sim.Simulation, func(), error) {
	var description modelDescription
	if err := json.Unmarshal(encoded, &description); err != nil {
		return sim.Simulation{}, nil, fmt.Errorf("decode model description: %w", err)
	}
	fleet, err := e.LoadFleet(ctx, description.Request.SnapshotID, description.Coordinator)
	if err != nil {
		return sim.Simulation{}, nil, err
	}
	var prediction *Log
	if description.LogID != "" {
		if prediction, err = e.FindLog(description.LogID); err != nil {
			return sim.Simulation{}, nil, err
		}
	}
	session, closeSession, err := e.openControllers(process.WithHangScope(ctx, description.HangScope), fleet, description.Request.Change, account)
	if err != nil {
		return sim.Simulation{}, nil, err
	}
	if description.NoReuse {
		session.DisableReuse()
	}
	options := newModelOptions(session, description.ShardCount)
	options.RecordsMessages, options.Prediction = description.RequireLog, prediction
	simulation, err := model.NewSimulation(fleet, description.Request.RunSpec, options)
	if err != nil {
		closeSession()
		return sim.Simulation{}, nil, err
	}
	return simulation, closeSession, nil
}

// computeKey identifies a run on all workers.
func (r *run) computeKey(runSpec model.RunSpec) (string, error) {
	encoded, err := json.Marshal(Request{SnapshotID: r.fleet.Snapshot.ID, RunSpec: runSpec})
	if r.options.RequireLog { // Its checkpoints have other records.
		encoded = append(encoded, "log"...)
	}
	return snapshot.ComputeDigest(encoded), err
}

// newRunConfig returns the part of the run's config that does not depend on its shard count, with any checkpoint to resume from.
func (r *run) newRunConfig() (distributed.RunConfig, error) {
	config := distributed.RunConfig{Settings: distributed.Settings{Limits: r.computeLimits()}, Account: r.options.Account}
	if r.engine.Node == nil {
		return config, nil
	}
	key, err := r.computeKey(r.spec)
	if err != nil {
		return config, err
	}
	config.GetPriority, config.Settings.IsPaced = r.options.GetPriority, r.options.Speed > 0
	if r.fleet.IsDivided() {
		config.Settings.IsExclusive = true
		config.Settings.Limits.MaxHistoryBytes, config.RecordFile = dividedHistoryBytes, r.engine.Node.NewSpillFile()
	}
	config.Resume = r.engine.Node.FindCheckpoint(r.ctx, key, r.options.CheckpointHolders)
	config.Replication = distributed.Replication{Key: key, Candidates: r.options.Peers, OnStored: r.options.OnCheckpointStored}
	if len(r.options.Peers) > 0 {
		config.CheckpointInterval = r.engine.CheckpointInterval
	}
	return config, nil
}

// executeOnNode executes config with checkpoints. If peers host shards, the boundary logs of a control predict its candidates.
func (r *run) executeOnNode(config distributed.RunConfig) (_ distributed.Outcome, err error) {
	node, shardCount := r.engine.Node, config.Simulation.ShardCount
	config.Peers = r.hostingPeers
	if r.options.Partitions > 1 {
		config.Peers = r.options.Peers
	}
	if config.Peers == nil {
		return node.Run(r.ctx, config)
	}
	config.ModelDescription, err = json.Marshal(modelDescription{
		Request{r.fleet.Snapshot.ID, r.spec}, shardCount, node.Address(), r.options.NoReuse, r.options.HangScope, r.options.RequireLog,
		cmp.Or(r.group, &Group{}).LogID,
	})
	if err != nil {
		return distributed.Outcome{}, err
	}
	if r.group != nil {
		return node.Run(r.ctx, config)
	}
	controlKey, err := r.computeKey(ToControl(r.spec))
	if err != nil {
		return distributed.Outcome{}, err
	}
	logKey := fmt.Sprint(controlKey, "/", shardCount)
	if controlKey == config.Replication.Key {
		config.Settings.LogKey = logKey
	} else {
		config.Settings.PredictionKey = logKey
	}
	return node.Run(r.ctx, config)
}
