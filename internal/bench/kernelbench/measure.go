package kernelbench

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/cluster/distributed"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/partitioning"
	"github.com/kobaltline/twin/internal/sim/sequential"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// Benchmark describes one measured run.
type Benchmark struct {
	Workload Workload
	// Engine is one of the values of engine.Settings.Engine.
	Engine         string
	PartitionCount int
	Settings       distributed.EngineSettings
	// Cluster hosts the partitions. If it is nil, they are goroutines of this process.
	Cluster *Cluster
	// DisableRebalancing is described in distributed.Job.
	DisableRebalancing bool
	// TimeLimit, if positive, abandons a run on a Cluster. The measurement then has no
	// TraceDigest, and its counts are those that the partitions reported last.
	TimeLimit time.Duration
	// OnProgress optionally receives GVT as a fraction of the end time, on a Cluster.
	OnProgress func(fraction float64)
}

// Measurement is the outcome of a Benchmark. Its time includes creating the LPs and
// collecting the results, but not connecting the nodes or loading a snapshot.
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
}

// Measure executes the benchmark.
func (b Benchmark) Measure(ctx context.Context) (Measurement, error) {
	b.Settings.Throttle.Conservative = b.Engine == engine.Conservative
	meter := cpumeter.New(cpumeter.ReadProcessTime)
	model, err := b.Workload.BuildModel()
	if err == nil && b.Cluster != nil {
		err = b.warmUpCluster(ctx, model, meter.NewAccount())
	}
	if err != nil {
		return Measurement{}, err
	}
	account, startTime := meter.NewAccount(), time.Now()
	stopActivity := account.StartActivities(1)
	outcome, err := b.executeRun(ctx, model, account)
	elapsed := time.Since(startTime)
	stopActivity()
	if err != nil {
		return Measurement{}, err
	}
	stats := outcome.Result.Stats
	if b.Workload.PHOLD != nil { // The timers that send the first events are not PHOLD events.
		timerCount := min(int64(model.LPCount), stats.EventsCommitted)
		stats.EventsCommitted, stats.EventsExecuted = stats.EventsCommitted-timerCount, stats.EventsExecuted-timerCount
	}
	var digest string
	if outcome.Result.LPs != nil {
		digest = hex.EncodeToString(outcome.Result.Digest[:])
	}
	return Measurement{
		Engine: b.Engine, Partitions: outcome.PartitionCount, Processes: outcome.WorkerCount,
		Attempts: outcome.AttemptCount, Rebalances: outcome.RebalanceCount,
		EventsCommitted: stats.EventsCommitted, EventsExecuted: stats.EventsExecuted,
		EventsPerSecond: float64(stats.EventsCommitted) / elapsed.Seconds(),
		RemoteEvents:    stats.RemoteEvents, Rollbacks: stats.Rollbacks, AntiMessages: stats.AntiMessages,
		GVTRounds: stats.GVTRounds, MaxGVTStallSeconds: time.Duration(stats.MaxGVTStallNanoseconds).Seconds(),
		PeakHistoryBytes: stats.PeakHistoryBytes, ElapsedSeconds: elapsed.Seconds(), CPUSeconds: account.ReadTotal().Seconds(),
		TraceDigest: digest,
	}, nil
}

func (b Benchmark) executeRun(ctx context.Context, model sim.Model, account *cpumeter.Account) (_ *distributed.Outcome, err error) {
	outcome := &distributed.Outcome{PartitionCount: 1, WorkerCount: 1, AttemptCount: 1}
	switch {
	case b.Engine == engine.Sequential:
		outcome.Result, err = sequential.Run(ctx, model, sequential.Options{})
	case b.Cluster != nil:
		return b.executeOnCluster(ctx, model, account)
	default:
		layout := timewarp.Layout{PartitionCount: b.PartitionCount, Assignment: partitioning.Assign(&model, b.PartitionCount, nil)}
		options := timewarp.Options{Throttle: b.Settings.Throttle, SpinDuration: b.Settings.SpinDuration}
		outcome.PartitionCount = b.PartitionCount
		outcome.Result, err = timewarp.RunLocal(ctx, model, layout, options)
	}
	return outcome, err
}

// warmUpCluster connects the nodes to each other and makes them load the snapshot.
func (b Benchmark) warmUpCluster(ctx context.Context, model sim.Model, account *cpumeter.Account) error {
	b.Cluster.node.models.fleet.Store(b.Workload.Fleet)
	b.TimeLimit, model.EndTime = 0, 1
	_, err := b.executeOnCluster(ctx, model, account)
	return err
}

// placePartitions drops the partition of a failed node if each partition had a node of its own,
// as a worker does for a run that it has split. A node with two would halve the pace of all.
func (b Benchmark) placePartitions(isUsable func(address string) bool) []string {
	placement := distributed.PlaceRoundRobin(b.Cluster.addresses, b.PartitionCount)(isUsable)
	if repeat := slices.Index(placement[1:], placement[0]); repeat >= 0 && b.PartitionCount <= len(b.Cluster.addresses) {
		return placement[:1+repeat]
	}
	return placement
}

var errTimeLimit = errors.New("time limit reached")

// executeOnCluster returns, at the time limit, an outcome that has only statistics.
func (b Benchmark) executeOnCluster(ctx context.Context, model sim.Model, account *cpumeter.Account) (*distributed.Outcome, error) {
	description, err := json.Marshal(modelDescription{Workload: b.Workload, Coordinator: b.Cluster.node.Address(), EndTime: model.EndTime})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, cmp.Or(b.TimeLimit, math.MaxInt64), errTimeLimit)
	defer cancel()
	lastAdvance := time.Now()
	outcome, err := b.Cluster.node.Run(ctx, distributed.Job{
		Model: model, ModelDescription: description, Settings: b.Settings, Account: account,
		PlacePartitions:    b.placePartitions,
		DisableRebalancing: b.DisableRebalancing,
		OnProgress: func(gvt sim.Time, _ []string) {
			lastAdvance = time.Now()
			if b.OnProgress != nil && model.EndTime > 1 {
				b.OnProgress(float64(gvt) / float64(model.EndTime))
			}
		},
	})
	if errors.Is(err, errTimeLimit) {
		stats := &outcome.Result.Stats
		stats.MaxGVTStallNanoseconds, err = max(stats.MaxGVTStallNanoseconds, int64(time.Since(lastAdvance))), nil
	}
	return outcome, err
}
