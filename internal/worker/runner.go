package worker

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"

	"github.com/kobaltline/twin/internal/cpumeter"
	"github.com/kobaltline/twin/internal/distributed"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/snapshot"
	"github.com/kobaltline/twin/internal/verdict"
)

const defaultPartitionCount = 4

// modelDescription is what a peer needs to build the model of a run.
type modelDescription struct {
	Request rehearsal.RunRequest `json:"request"`
	// ChunkSources names the coordinator, which has the snapshot.
	ChunkSources []string `json:"chunk_sources"`
}

// loadPeerModel is the worker's distributed.ModelLoader.
func (w *Worker) loadPeerModel(ctx context.Context, encoded []byte, account *cpumeter.Account) (sim.Model, func(), error) {
	var description modelDescription
	if err := json.Unmarshal(encoded, &description); err != nil {
		return sim.Model{}, nil, fmt.Errorf("decode model description: %w", err)
	}
	if err := w.checkAdmission(); err != nil {
		return sim.Model{}, nil, err
	}
	fleet, err := w.fleets.getFleet(ctx, description.Request.SnapshotID, description.ChunkSources)
	if err != nil {
		return sim.Model{}, nil, retryableError{err} // The coordinator could load the snapshot.
	}
	return w.openModel(ctx, fleet, description.Request, account)
}

// openModel builds a model and connects it to its controller processes.
func (w *Worker) openModel(
	ctx context.Context, fleet *rehearsal.Fleet, request rehearsal.RunRequest, account *cpumeter.Account,
) (sim.Model, func(), error) {
	built, err := fleet.BuildModel(request)
	if err != nil {
		return sim.Model{}, nil, err
	}
	session, err := w.controllers.OpenSession(ctx, fleet.Snapshot)
	if err != nil {
		return sim.Model{}, nil, err
	}
	built.Caller = session
	return *built, func() {
		session.Close()
		account.AddTime(session.CPUTime())
		w.controllerNanoseconds.Add(int64(session.CPUTime()))
	}, nil
}

// taskRunner is the rehearsal.Runner of one task. It leaves Stats.CPUSeconds to the
// task's account.
type taskRunner struct {
	rehearsal.LocalRunner
	worker *Worker
	task   *task
}

func (r *taskRunner) Run(
	ctx context.Context, fleet *rehearsal.Fleet, request rehearsal.RunRequest, options rehearsal.Options,
) (result *sim.Result, stats verdict.Stats, err error) {
	if cmp.Or(options.Engine, rehearsal.EngineOptimistic) != rehearsal.EngineOptimistic {
		return rehearsal.LocalRunner{Controllers: r.worker.controllers}.Run(ctx, fleet, request, options)
	}
	job, err := r.newJob(request, options)
	if err != nil {
		return nil, stats, err
	}
	var releaseModel func()
	if job.Model, releaseModel, err = r.worker.openModel(ctx, fleet, request, r.task.account); err != nil {
		return nil, stats, err
	}
	defer releaseModel()
	recordProgress, finishRun := r.task.trackRun(job.Model.EndTime)
	defer func() { finishRun(result) }()
	job.OnProgress = recordProgress

	outcome, err := r.worker.node.Run(ctx, job)
	if err != nil {
		return nil, stats, err
	}
	stats = rehearsal.NewRunStats(rehearsal.EngineOptimistic, outcome.PartitionCount, outcome.Result.Stats)
	stats.Workers, stats.Attempts = outcome.WorkerCount, outcome.AttemptCount
	if outcome.WorkerCount > 1 {
		stats.MultiWorkerEvents = stats.EventsCommitted
	}
	return outcome.Result, stats, nil
}

func (r *taskRunner) newJob(request rehearsal.RunRequest, options rehearsal.Options) (distributed.Job, error) {
	assignment, ownAddress := r.task.assignment, r.worker.config.Address
	addresses := []string{ownAddress}
	for _, peer := range assignment.GetPeers() {
		addresses = append(addresses, peer.GetAddress())
	}
	encodedRequest, err := json.Marshal(request)
	if err != nil {
		return distributed.Job{}, err
	}
	description, err := json.Marshal(modelDescription{Request: request, ChunkSources: []string{ownAddress}})
	return distributed.Job{
		ModelDescription: description,
		Settings: distributed.EngineSettings{
			CheckpointInterval: r.worker.config.CheckpointInterval,
			UnitsPerSecond:     int64(math.Ceil(options.Speed * 1000)),
		},
		PlacePartitions: distributed.PlaceRoundRobin(addresses, cmp.Or(options.Partitions, defaultPartitionCount)),
		Replication: distributed.Replication{
			Key: snapshot.ComputeDigest(encodedRequest), Candidates: addresses[1:],
			PreviousHolders: assignment.GetCheckpointHolders(), OnStored: r.task.addCheckpointHolder,
		},
		Account: r.task.account,
	}, err
}
