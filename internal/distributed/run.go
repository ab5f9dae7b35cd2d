package distributed

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/base/spill"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// RunConfig describes a run to coordinate.
type RunConfig struct {
	// Simulation is what Config.LoadModel builds from ModelDescription.
	Simulation       sim.Simulation
	ModelDescription []byte
	Settings         Settings
	// GetPriority, unless it is nil, replaces Settings.Priority for as long as the run waits for its workers.
	GetPriority func() int
	// Peers lists the other workers that may host shards. This worker and the first of them get one each, or several.
	Peers []string
	// DisableRebalancing keeps shards where they are. That suits a run that is too short to earn a checkpoint, and
	// the measurement of rebalancing; see journal/shard-kernel.md.
	DisableRebalancing bool

	// CheckpointInterval is the least wall-clock time between two periodic checkpoints of a run on few workers. Zero
	// disables them.
	CheckpointInterval time.Duration
	Replication        Replication
	// Resume, unless it is nil, is a result of FindCheckpoint with one part for each shard of Simulation.
	Resume *twinv1.RunCheckpoint

	// Account is charged for the run on the peers, failed attempts included. The caller charges it for the local threads.
	Account *cpumeter.Account
	// RecordFile, unless it is nil, holds the records instead of Outcome.Records.
	RecordFile *spill.File
	// ThreadCount is this worker's timewarp.Options.ThreadCount.
	ThreadCount int
	// BeforeRound, which is optional, is this worker's timewarp.Options.BeforeRound. It also receives the attempt's workers.
	BeforeRound func(kernel *timewarp.Node, addresses []string) error
}

// Outcome is the result of a run and how it was obtained.
type Outcome struct {
	sim.Outcome
	// Stats includes the work that earlier attempts reported, and the stalls between attempts.
	Stats timewarp.Stats
	// WorkerCount describes the last attempt, which started at ResumeStep.
	WorkerCount, ResumeStep int
	// AttemptCount is one more than the number of attempts that failed.
	AttemptCount   int
	RebalanceCount int
	// MultiWorkerEventCount counts the events that attempts on several workers committed.
	MultiWorkerEventCount int64

	// recordSegments holds each shard's compressed records, if there is a RunConfig.RecordFile.
	recordSegments [][]spill.Section
}

// LoadRecords returns the records of one shard, wherever they are.
func (o *Outcome) LoadRecords(shard int) ([]byte, error) {
	if o.Records[shard] != nil {
		return o.Records[shard], nil
	}
	return loadSegments(o.recordSegments[shard])
}

// run is the coordinator's state that outlives an attempt.
type run struct {
	node   *Node
	config RunConfig
	// local is this worker's share of the run, and sessions holds the links to the others, by address.
	local    *hostedRun
	sessions map[string]*session
	// releaseSlot is nil unless the run holds this worker's exclusive slot.
	releaseSlot func()
	// probeFailureCount counts the attempts that watchPeers has ended.
	probeFailureCount int
	replicator        *replicator
	// failureCounts is keyed by address.
	failureCounts map[string]int
	placement     placement
	outcome       Outcome
	// checkpoint is the latest complete checkpoint, or nil. The mutex of the current attempt guards it.
	checkpoint *twinv1.RunCheckpoint

	// highestGVT covers all attempts. It last rose at advanceTime.
	highestGVT  int
	advanceTime time.Time
}

// Run executes config to its end. The failure of a peer costs an attempt, never the run: if no peer is left, the last
// attempt is local. With an error, the outcome describes the work done and has no records.
func (n *Node) Run(ctx context.Context, config RunConfig) (_ Outcome, err error) {
	shardCount := config.Simulation.ShardCount
	if config.Resume != nil && len(config.Resume.GetParts()) != shardCount {
		return Outcome{}, fmt.Errorf("checkpoint has %d shards: expected %d", len(config.Resume.GetParts()), shardCount)
	}
	r := &run{node: n, config: config, failureCounts: map[string]int{}, placement: make(placement, shardCount)}
	r.outcome.AttemptCount = int(config.Resume.GetAttemptCount()) + 1
	r.replicator = n.startReplicator(config.Replication)
	r.local, r.sessions = &hostedRun{node: n, id: rand.Uint64(), settings: config.Settings}, map[string]*session{}
	defer func() { r.finish(err == nil) }()
	if config.Resume != nil {
		// The checkpoint is replicated at once, because this coordinator may fail too.
		r.adoptCheckpoint(config.Resume)
	}
	for {
		err := r.executeAttempt(ctx)
		switch {
		case err == nil:
			// The attempts of an earlier coordinator, and unreported work, count as free of waste.
			r.outcome.Stats.EventsExecuted = max(r.outcome.Stats.EventsExecuted, r.outcome.EventCount)
			return r.outcome, nil
		case ctx.Err() != nil:
			return r.outcome, context.Cause(ctx)
		case errors.Is(err, errRebalance):
			r.outcome.RebalanceCount++
			n.counters.Rebalances.Add(1)
		case errors.Is(err, timewarp.ErrInvalidCheckpoint):
			// All holders of a part have failed, or a worker of another release has written it.
			n.config.Logger.Warn("ignoring checkpoint", "run", config.Replication.Key, "error", err)
			r.checkpoint = nil
		case r.excludeFailedPeer(err):
			n.config.Logger.Warn("attempt failed", "run", config.Replication.Key, "attempt", r.outcome.AttemptCount, "error", err)
			r.outcome.AttemptCount++
			n.counters.FailedAttempts.Add(1)
		default:
			return r.outcome, err
		}
	}
}

// finish releases the workers. The checkpoints of a run that has not succeeded remain for another coordinator.
func (r *run) finish(hasSucceeded bool) {
	r.replicator.stop(hasSucceeded)
	if hasSucceeded {
		r.local.deleteCheckpoints()
		for _, peer := range r.sessions {
			peer.sendCommand(&twinv1.RunCommand{Command: &twinv1.RunCommand_Finish{Finish: &twinv1.PeerSignal{}}})
		}
	}
	r.releaseWorkers()
}

// excludeFailedPeer reports whether a peer that hosts a shard caused err. Later attempts do not use that peer.
func (r *run) excludeFailedPeer(err error) bool {
	address := findFailedPeer(err)
	if address == r.node.config.Address || !slices.Contains(r.placement, address) {
		return false
	}
	r.node.recordFailure(err)
	r.failureCounts[address]++
	return true
}

// listUsableWorkers returns this worker, and then the peers that have not failed.
func (r *run) listUsableWorkers() []string {
	workers := []string{r.node.config.Address}
	for _, address := range r.config.Peers {
		if r.failureCounts[address] == 0 && !r.node.IsSuspected(address) && !slices.Contains(workers, address) {
			workers = append(workers, address)
		}
	}
	return workers
}

// adoptCheckpoint makes the content of complete the checkpoint from which the next attempt starts.
func (r *run) adoptCheckpoint(complete *twinv1.RunCheckpoint) {
	r.checkpoint = &twinv1.RunCheckpoint{
		Key: r.config.Replication.Key, AttemptCount: uint32(r.outcome.AttemptCount),
		RunId: complete.GetRunId(), Step: complete.GetStep(), Parts: complete.GetParts(), EventCount: complete.GetEventCount(),
	}
	r.replicator.offerCheckpoint(r.checkpoint)
}

// addAttemptStats accumulates the statistics of an attempt that has ended.
func (r *run) addAttemptStats(stats timewarp.Stats) {
	earlier := r.outcome.Stats
	r.outcome.Stats.Add(stats)
	r.outcome.Stats.Rounds = earlier.Rounds + stats.Rounds
	r.outcome.Stats.PeakHistoryBytes = max(earlier.PeakHistoryBytes, stats.PeakHistoryBytes)
}
