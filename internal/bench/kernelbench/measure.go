package kernelbench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/distributed"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/sequential"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// Benchmark describes one measured run.
type Benchmark struct {
	Workload Workload
	// Engine is one of the values of rehearsal.Options.Engine.
	Engine         string
	PartitionCount int
	Settings       distributed.Settings
	// CheckpointInterval applies on a Cluster.
	CheckpointInterval time.Duration
	// Cluster hosts the partitions. If it is nil, they are goroutines of this process.
	Cluster *Cluster
	// DisableRebalancing is described in distributed.RunConfig.
	DisableRebalancing bool
	// TimeLimit, if positive, abandons a run on a Cluster. The measurement then has no
	// TraceDigest, and its counts are those that the partitions reported last.
	TimeLimit time.Duration
	// OnProgress optionally receives GVT as a fraction of the end time, on a Cluster.
	OnProgress func(fraction float64)
}

// Measurement is the outcome of a Benchmark. Its time includes connecting the nodes, creating the shards and
// collecting their records, but not loading a snapshot.
type Measurement struct {
	Engine             string  `json:"engine"`
	Partitions         int     `json:"partitions"`
	Processes          int     `json:"processes"`
	Attempts           int     `json:"attempts"`
	Rebalances         int     `json:"rebalances"`
	EventsCommitted    int64   `json:"events_committed"`
	EventsExecuted     int64   `json:"events_executed"`
	EventsPerSecond    float64 `json:"events_per_second"`
	RemoteEvents       int64   `json:"remote_events"`
	Rollbacks          int64   `json:"rollbacks"`
	AntiMessages       int64   `json:"anti_messages"`
	GVTRounds          int64   `json:"gvt_rounds"`
	MaxGVTStallSeconds float64 `json:"max_gvt_stall_seconds"`
	PeakHistoryBytes   int64   `json:"peak_history_bytes"`
	ElapsedSeconds     float64 `json:"elapsed_seconds"`
	CPUSeconds         float64 `json:"cpu_seconds"`
	TraceDigest        string  `json:"trace_digest"`
	// ResumeStep is the step of the checkpoint from which the last attempt started.
	ResumeStep int `json:"resume_step,omitempty"`
	// EmptyRoundSeconds is the mean time of a round without work or data among the same processes.
	EmptyRoundSeconds float64 `json:"empty_round_seconds,omitempty"`
}

// Measure executes the benchmark.
func (b Benchmark) Measure(ctx context.Context) (Measurement, error) {
	if b.Engine == engine.Conservative {
		b.Settings.Limits.MaxWindow = 1
	}
	if b.Engine == engine.Sequential {
		b.PartitionCount = 1
	}
	meter := cpumeter.New(cpumeter.ReadProcessTime)
	emptyRoundTime, err := b.warmUp(ctx, meter.NewAccount())
	if err != nil {
		return Measurement{}, err
	}
	account, startTime := meter.NewAccount(), time.Now()
	stopActivity := account.StartActivities(1)
	outcome, err := b.executeRun(ctx, account)
	elapsed := time.Since(startTime)
	stopActivity()
	if err != nil {
		return Measurement{}, err
	}
	digest, err := b.Workload.computeDigest(outcome.Outcome)
	stats := outcome.Stats
	return Measurement{
		Engine: b.Engine, Partitions: b.PartitionCount, Processes: outcome.WorkerCount,
		Attempts: outcome.AttemptCount, Rebalances: outcome.RebalanceCount, ResumeStep: outcome.ResumeStep,
		EventsCommitted: outcome.EventCount, EventsExecuted: stats.EventsExecuted,
		EventsPerSecond: float64(outcome.EventCount) / elapsed.Seconds(),
		RemoteEvents:    stats.Corrections, Rollbacks: stats.Rollbacks, AntiMessages: stats.AntiMessages,
		GVTRounds: stats.Rounds, MaxGVTStallSeconds: stats.MaxGVTStall.Seconds(),
		PeakHistoryBytes: stats.PeakHistoryBytes, ElapsedSeconds: elapsed.Seconds(), CPUSeconds: account.ReadTotal().Seconds(),
		TraceDigest: digest, EmptyRoundSeconds: emptyRoundTime.Seconds(),
	}, err
}

// warmUp makes every node load the snapshot. On a Cluster it also measures an empty round, and makes every node execute the
// control of a candidate, whose log then predicts it.
func (b *Benchmark) warmUp(ctx context.Context, account *cpumeter.Account) (emptyRoundTime time.Duration, err error) {
	const emptyRoundCount = 100
	empty := *b
	empty.TimeLimit, empty.DisableRebalancing, empty.CheckpointInterval = 0, true, 0
	empty.Workload.EmptyStepCount, empty.Settings.Limits.MaxWindow = emptyRoundCount, 1
	var startTime time.Time
	empty.OnProgress = func(fraction float64) {
		if fraction == 0 {
			startTime = time.Now()
		}
		emptyRoundTime = time.Since(startTime) / emptyRoundCount
	}
	if b.Cluster != nil && b.Workload.Fleet != nil {
		if err := empty.distributeFleet(ctx, account); err != nil {
			return 0, err
		}
	}
	hasControl := b.Cluster != nil && b.Workload.Request != nil && b.Workload.Request.Change != nil
	b.Workload.IsPredicted = hasControl && b.Settings.Limits.MaxWindow != 1
	empty.Workload.IsPredicted = b.Workload.IsPredicted
	if limits := &b.Settings.Limits; b.Workload.IsPredicted && !limits.DisableWindow {
		limits.MinWindow, limits.MaxRoundWords = engine.PredictedLimits.MinWindow, engine.PredictedLimits.MaxRoundWords
	}
	_, err = empty.executeRun(ctx, account)
	return emptyRoundTime, err
}

// distributeFleet makes the nodes load the fleet in waves, each of which fetches it from the earlier ones. All at once,
// they would keep the coordinator from answering in time. b has an empty workload.
func (b Benchmark) distributeFleet(ctx context.Context, account *cpumeter.Account) error {
	const growthFactor, maxWaveSize = 3, 32
	all := b.Cluster.addresses[:min(len(b.Cluster.addresses), b.PartitionCount)]
	node := b.Cluster.node
	node.models.fleet.Store(b.Workload.Fleet)
	b.Workload.EmptyStepCount, b.Workload.OmitsShards = 1, true
	for loadedCount := 1; loadedCount < len(all); {
		wave := all[loadedCount:min(growthFactor*loadedCount, loadedCount+maxWaveSize, len(all))]
		b.Cluster = &Cluster{node: node, addresses: slices.Concat(all[:1], wave), sources: all[:loadedCount]}
		b.PartitionCount = len(b.Cluster.addresses)
		if _, err := b.executeRun(ctx, account); err != nil {
			return err
		}
		loadedCount += len(wave)
	}
	return nil
}

func (b Benchmark) executeRun(ctx context.Context, account *cpumeter.Account) (distributed.Outcome, error) {
	outcome := distributed.Outcome{WorkerCount: 1, AttemptCount: 1}
	models := &modelLoader{}
	if b.Cluster != nil {
		models = b.Cluster.node.models
	}
	simulation, err := models.buildSimulation(ctx, b.Workload, b.PartitionCount)
	switch {
	case err != nil:
	case b.Engine == engine.Sequential:
		outcome.Outcome, err = sequential.Execute(simulation, func(int) error { return ctx.Err() })
		outcome.Stats.EventsExecuted = outcome.EventCount
	case b.Cluster != nil:
		return b.executeOnCluster(ctx, simulation, account)
	default:
		var result timewarp.Result
		result, err = timewarp.Run(simulation, timewarp.Options{
			Limits: b.Settings.Limits, ThreadCount: runtime.GOMAXPROCS(0), BeforeRound: func(*timewarp.Node) error { return ctx.Err() },
		})
		outcome.Outcome, outcome.Stats = result.Outcome, result.Stats
	}
	return outcome, err
}

var errTimeLimit = errors.New("time limit reached")

// executeOnCluster returns, at the time limit, an outcome that has only statistics.
func (b Benchmark) executeOnCluster(ctx context.Context, simulation sim.Simulation, account *cpumeter.Account) (distributed.Outcome, error) {
	description, err := json.Marshal(modelDescription{b.Workload, b.PartitionCount, b.Cluster.sources})
	if err != nil {
		return distributed.Outcome{}, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, cmp.Or(b.TimeLimit, math.MaxInt64), errTimeLimit)
	defer cancel()
	lastAdvance := time.Now()
	outcome, err := b.Cluster.node.Run(ctx, distributed.RunConfig{
		Simulation: simulation, ModelDescription: description, Settings: b.Settings, Account: account, Peers: b.Cluster.addresses[1:],
		CheckpointInterval: b.CheckpointInterval, DisableRebalancing: b.DisableRebalancing, ThreadCount: runtime.GOMAXPROCS(0),
		BeforeRound: func(kernel *timewarp.Node, _ []string) error {
			lastAdvance = time.Now()
			if b.OnProgress != nil {
				b.OnProgress(float64(kernel.GVT()) / float64(simulation.StepCount))
			}
			return nil
		},
	})
	if errors.Is(err, errTimeLimit) {
		outcome.Stats.MaxGVTStall, err = max(outcome.Stats.MaxGVTStall, time.Since(lastAdvance)), nil
	}
	return outcome, err
}
