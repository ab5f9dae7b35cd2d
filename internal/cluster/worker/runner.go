package worker

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/cluster/distributed"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/differential"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// maxCostEntries bounds the number of run classes whose LP costs a worker remembers.
const maxCostEntries = 128

// modelDescription is what a peer needs to build the model of a run.
type modelDescription struct {
	Request rehearsal.RunRequest `json:"request"`
	// Coordinator has the snapshot, so a peer that lacks it fetches it from there.
	Coordinator string `json:"coordinator"`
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
	fleet, err := w.fleets.getFleet(ctx, description.Request.SnapshotID, &twinv1.ChunkSources{Addresses: []string{description.Coordinator}})
	if err != nil {
		return sim.Model{}, nil, retryableError{err} // The coordinator could load the snapshot.
	}
	model, release, err := w.newLocalRunner(account).OpenModel(ctx, fleet, description.Request)
	if err != nil {
		return sim.Model{}, nil, err
	}
	return *model, release, nil
}

func (w *Worker) newLocalRunner(account *cpumeter.Account) rehearsal.LocalRunner {
	return rehearsal.LocalRunner{Controllers: w.controllers, OnControllerTime: func(duration time.Duration) {
		account.AddTime(duration)
		w.controllerNanoseconds.Add(int64(duration))
	}}
}

// taskRunner is the rehearsal.Runner of one task. The task's account, not
// Stats.CPUSeconds, has the CPU time of its runs.
type taskRunner struct {
	worker *Worker
	task   *task
}

// RunDifferential executes on this worker, which holds the control log.
func (r *taskRunner) RunDifferential(
	ctx context.Context, fleet *rehearsal.Fleet, request rehearsal.RunRequest, base *differential.Log, keepLog bool,
) (result *sim.Result, _ *differential.Log, _ verdict.Stats, _ error) {
	defer func() { r.task.recordRun(result) }()
	return r.worker.newLocalRunner(r.task.account).RunDifferential(ctx, fleet, request, base, keepLog)
}

func (r *taskRunner) Run(
	ctx context.Context, fleet *rehearsal.Fleet, request rehearsal.RunRequest, options rehearsal.Options,
) (result *sim.Result, stats verdict.Stats, err error) {
	defer func() { r.task.recordRun(result) }()
	local, engine := r.worker.newLocalRunner(r.task.account), cmp.Or(options.Engine, rehearsal.EngineOptimistic)
	if engine != rehearsal.EngineOptimistic && engine != rehearsal.EngineConservative {
		return local.Run(ctx, fleet, request, options)
	}
	model, releaseModel, err := local.OpenModel(ctx, fleet, request)
	if err != nil {
		return nil, stats, err
	}
	defer releaseModel()
	job, err := r.newJob(*model, request, options)
	if err != nil {
		return nil, stats, err
	}
	costKey := computeCostKey(model, request)
	job.Costs, _ = r.worker.runCosts.Get(costKey)
	if options.Partitions == 0 && options.Speed == 0 {
		placement := automaticPlacement{ctx: ctx, runner: r, startTime: time.Now()}
		for _, cost := range job.Costs {
			placement.predicted += time.Duration(cost)
		}
		job.PlacePartitions, job.IsSplitLater = placement.placePartitions, true
	}
	var stopTracking func()
	job.OnProgress, stopTracking = r.task.trackRun(model.EndTime)
	defer stopTracking()

	outcome, err := r.worker.node.Run(ctx, job)
	stats = rehearsal.NewRunStats(engine, outcome.PartitionCount, outcome.Result.Stats)
	if err != nil {
		return nil, stats, err
	}
	r.worker.runCosts.Add(costKey, outcome.Costs)
	stats.Workers, stats.Attempts, stats.MultiWorkerEvents = outcome.WorkerCount, outcome.AttemptCount, outcome.MultiWorkerEventCount
	return outcome.Result, stats, nil
}

// computeCostKey is equal for runs of similar cost: those with the same faults, in
// any replicate, with any change, and on any recording of the same fleet.
func computeCostKey(model *sim.Model, request rehearsal.RunRequest) string {
	encoded, _ := json.Marshal([]any{model.LPCount, request.Faults, request.Mode, request.MeasureUtilization}) // newJob has encoded these.
	return snapshot.ComputeDigest(encoded)
}

// listWorkers returns this worker's address and then those of the task's peers.
func (r *taskRunner) listWorkers() []string {
	addresses := []string{r.worker.config.Address}
	for _, peer := range r.task.assignment.GetPeers() {
		addresses = append(addresses, peer.GetAddress())
	}
	return addresses
}

func (r *taskRunner) newJob(model sim.Model, request rehearsal.RunRequest, options rehearsal.Options) (distributed.Job, error) {
	encodedRequest, err := json.Marshal(request)
	if err != nil {
		return distributed.Job{}, err
	}
	addresses := r.listWorkers()
	description, err := json.Marshal(modelDescription{Request: request, Coordinator: addresses[0]})
	return distributed.Job{
		Model: model, ModelDescription: description,
		Settings: distributed.EngineSettings{
			Throttle:           timewarp.ThrottleOptions{Conservative: options.Engine == rehearsal.EngineConservative},
			CheckpointInterval: r.worker.config.CheckpointInterval,
			UnitsPerSecond:     int64(math.Ceil(options.Speed * float64(spec.Second))),
		},
		PlacePartitions: distributed.PlaceRoundRobin(addresses, max(options.Partitions, 1)),
		Replication: distributed.Replication{
			Key: snapshot.ComputeDigest(encodedRequest), Candidates: addresses[1:],
			PreviousHolders: r.task.assignment.GetCheckpointHolders(), OnStored: r.task.addCheckpointHolder,
		},
		Account: r.task.account,
	}, err
}
