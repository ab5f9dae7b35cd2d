package distributed

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/rpc/transport"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/partitioning"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// Job describes a run to coordinate.
type Job struct {
	// Model is what Config.LoadModel builds from ModelDescription.
	Model            sim.Model
	ModelDescription []byte
	Settings         EngineSettings
	// PlacePartitions returns the worker address of each partition of the next
	// attempt. It must return at least one, and only addresses that isUsable accepts.
	// The Node's own address is always usable.
	PlacePartitions func(isUsable func(address string) bool) []string
	// IsSplitLater calls PlacePartitions periodically while the run has one partition.
	// If it returns more, the run moves to them at a checkpoint.
	IsSplitLater bool
	// Costs optionally holds the LP costs that a similar run measured.
	Costs []int64
	// DisableRebalancing keeps hot LPs where they are. It gains nothing in production,
	// and is turned on only to measure rebalancing; see journal/restart-storm.md.
	DisableRebalancing bool
	Replication        Replication
	// Account is charged for the run on all workers, failed attempts included.
	Account *cpumeter.Account
	// OnProgress, which is optional, is called when an attempt starts and when GVT
	// advances. It must not block.
	OnProgress func(gvt sim.Time, addresses []string)
}

// Outcome is the result of a run and how it was obtained.
type Outcome struct {
	// Result.Stats includes the work that earlier attempts reported.
	Result *sim.Result
	// Costs holds the measured execution time of each LP in nanoseconds.
	Costs []int64
	// PartitionCount and WorkerCount describe the last attempt.
	PartitionCount, WorkerCount int
	// AttemptCount is one more than the number of attempts that failed.
	AttemptCount   int
	RebalanceCount int
	// ResumeTime is the virtual time at which the last attempt started.
	ResumeTime sim.Time
	// MultiWorkerEventCount counts the events that attempts on several workers committed.
	MultiWorkerEventCount int64
}

// PlaceRoundRobin returns a Job.PlacePartitions that deals partitionCount
// partitions to the usable addresses in order. One of them must always be usable.
func PlaceRoundRobin(addresses []string, partitionCount int) func(func(string) bool) []string {
	return func(isUsable func(string) bool) []string {
		usable := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return !isUsable(address) })
		placement := make([]string, partitionCount)
		for index := range placement {
			placement[index] = usable[index%len(usable)]
		}
		return placement
	}
}

// run is the coordinator's state that outlives an attempt.
type run struct {
	node        *Node
	job         Job
	id          uint64
	replicator  *replicator
	failedPeers map[string]bool
	// assignment holds the partition of each LP in the current attempt.
	assignment []int

	// mutex guards the fields below, and the report state of the current attempt.
	mutex   sync.Mutex
	outcome Outcome
	// checkpoint is the latest complete checkpoint, or nil.
	checkpoint *timewarp.Checkpoint
	// checkpointProfile covers the run from time 0 to checkpoint.
	checkpointProfile partitioning.Profile
	// recentProfile covers the interval from profileBaseline to checkpoint. The interval
	// spans several checkpoints if it takes that many to become significant.
	recentProfile, profileBaseline partitioning.Profile
	// earlierStats sums the attempts that have ended without a result.
	earlierStats sim.Stats
	// gvt is the highest GVT so far; advancingAttempt reported it at lastAdvance.
	gvt              sim.Time
	advancingAttempt uint32
	lastAdvance      time.Time
	maxStall         time.Duration
}

// Run executes job to its end time. The failure of a peer costs an attempt, never
// the run: if no peer is left, the last attempt is local. With an error, the outcome
// describes the work done, and its Result has only Stats.
func (n *Node) Run(ctx context.Context, job Job) (*Outcome, error) {
	r := &run{node: n, job: job, id: rand.Uint64(), failedPeers: map[string]bool{}}
	r.outcome.AttemptCount = 1
	r.replicator = n.startReplicator(job.Replication)
	succeeded := false
	defer func() { r.replicator.stop(succeeded) }()
	r.recoverCheckpoint(ctx)

	for number := uint32(1); ; number++ {
		current := r.newAttempt(ctx, number)
		err := current.execute()
		if err == nil {
			succeeded = true
			return current.buildOutcome()
		}
		r.earlierStats = combineStats(r.earlierStats, current.sumOwnStats())
		r.outcome.Result = &sim.Result{Stats: r.earlierStats}
		if ctx.Err() != nil {
			return &r.outcome, context.Cause(ctx)
		}
		if errors.Is(err, errRepartition) {
			r.outcome.RebalanceCount++
			n.counters.Rebalances.Add(1)
			continue
		}
		address := findFailedPeer(err)
		if address == n.config.Address || !slices.Contains(current.addresses, address) {
			return &r.outcome, err
		}
		n.config.Logger.Warn("attempt failed", "run", r.id, "attempt", number, "error", err)
		n.recordFailure(err)
		n.counters.FailedAttempts.Add(1)
		r.failedPeers[address] = true
		r.outcome.AttemptCount++
	}
}

// findFailedPeer returns the worker without which another attempt may succeed, or "".
func findFailedPeer(err error) string {
	if peerError, ok := errors.AsType[*transport.PeerError](err); ok {
		return peerError.Address
	}
	if remote, ok := errors.AsType[*RemoteError](err); ok && remote.Failure.GetKind() == twinv1.FailureKind_FAILURE_KIND_RETRYABLE {
		return remote.Address
	}
	return ""
}

func (r *run) isUsable(address string) bool {
	return address == r.node.config.Address || !r.failedPeers[address] && !r.node.IsSuspected(address)
}

// recoverCheckpoint adopts the latest checkpoint of a previous coordinator, and
// replicates it at once, because this coordinator may fail too.
func (r *run) recoverCheckpoint(ctx context.Context) {
	stored := r.node.findCheckpoint(ctx, r.job.Replication)
	if stored == nil {
		return
	}
	if err := r.adoptCheckpoint(stored.GetParts(), int(stored.GetAttemptCount())+1); err != nil {
		r.node.config.Logger.Warn("ignoring replicated checkpoint", "key", stored.GetKey(), "error", err)
	}
}

// adoptCheckpoint makes parts the checkpoint from which the next attempt starts.
func (r *run) adoptCheckpoint(parts [][]byte, attemptCount int) error {
	checkpoint, err := timewarp.DecodeCheckpoint(parts)
	if err != nil {
		return err
	}
	profile := partitioning.Profile{SampledNanoseconds: checkpoint.ListCosts(), EventCounts: checkpoint.ListEventCounts()}
	if len(profile.EventCounts) != r.job.Model.LPCount {
		return errors.New("checkpoint and model differ in LP count")
	}
	if r.recentProfile.IsSignificant(r.outcome.PartitionCount) {
		r.profileBaseline = r.checkpointProfile
	}
	r.recentProfile = partitioning.Profile{SampledNanoseconds: slices.Clone(profile.SampledNanoseconds), EventCounts: slices.Clone(profile.EventCounts)}
	r.recentProfile.Subtract(r.profileBaseline)
	r.checkpoint, r.checkpointProfile, r.outcome.AttemptCount = checkpoint, profile, attemptCount
	r.replicator.offerCheckpoint(&twinv1.RunCheckpoint{
		Key: r.job.Replication.Key, CutTime: int64(checkpoint.Time), Parts: parts, AttemptCount: uint32(attemptCount),
	})
	return nil
}

// combineStats returns the statistics of two consecutive attempts.
func combineStats(earlier, later sim.Stats) sim.Stats {
	combined := earlier
	combined.Add(later)
	combined.EventsCommitted = later.EventsCommitted
	combined.GVTRounds = earlier.GVTRounds + later.GVTRounds
	combined.PeakHistoryBytes = max(earlier.PeakHistoryBytes, later.PeakHistoryBytes)
	return combined
}
