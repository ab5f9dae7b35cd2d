package kernelbench

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"time"

	"github.com/kobaltline/twin/internal/cpumeter"
	"github.com/kobaltline/twin/internal/distributed"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/partitioning"
	"github.com/kobaltline/twin/internal/sim/sequential"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// The engines that a benchmark can use.
const (
	EngineOptimistic = "optimistic"
	EngineSequential = "sequential"
)

// Benchmark describes one measured run.
type Benchmark struct {
	Workload       Workload
	Engine         string
	PartitionCount int
	Settings       distributed.EngineSettings
	// Cluster hosts the partitions. If it is nil, they are goroutines of this process.
	Cluster *Cluster
	// DisableRebalancing is described in distributed.Job.
	DisableRebalancing bool
}

// Measurement is the outcome of a Benchmark. Its time includes creating the LPs,
// connecting the nodes and collecting the results.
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
	meter, loader := cpumeter.New(cpumeter.ReadProcessTime), &modelLoader{}
	if b.Cluster != nil {
		loader = b.Cluster.node.models
	}
	model, err := loader.buildModel(ctx, b.Workload)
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
	return Measurement{
		Engine: b.Engine, Partitions: outcome.PartitionCount, Processes: outcome.WorkerCount,
		Attempts: outcome.AttemptCount, Rebalances: outcome.RebalanceCount,
		EventsCommitted: stats.EventsCommitted, EventsExecuted: stats.EventsExecuted,
		EventsPerSecond: float64(stats.EventsCommitted) / elapsed.Seconds(),
		RemoteEvents:    stats.RemoteEvents, Rollbacks: stats.Rollbacks, AntiMessages: stats.AntiMessages,
		GVTRounds: stats.GVTRounds, MaxGVTStallSeconds: time.Duration(stats.MaxGVTStallNanoseconds).Seconds(),
		PeakHistoryBytes: stats.PeakHistoryBytes, ElapsedSeconds: elapsed.Seconds(), CPUSeconds: account.ReadTotal().Seconds(),
		TraceDigest: hex.EncodeToString(outcome.Result.Digest[:]),
	}, nil
}

func (b Benchmark) executeRun(ctx context.Context, model sim.Model, account *cpumeter.Account) (_ *distributed.Outcome, err error) {
	outcome := &distributed.Outcome{PartitionCount: 1, WorkerCount: 1, AttemptCount: 1}
	switch {
	case b.Engine == EngineSequential:
		outcome.Result, err = sequential.Run(ctx, model, sequential.Options{})
	case b.Engine != EngineOptimistic:
		err = fmt.Errorf("unknown engine %q", b.Engine)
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

func (b Benchmark) executeOnCluster(ctx context.Context, model sim.Model, account *cpumeter.Account) (*distributed.Outcome, error) {
	description, err := json.Marshal(b.Workload)
	if err != nil {
		return nil, err
	}
	return b.Cluster.node.Run(ctx, distributed.Job{
		Model: model, ModelDescription: description, Settings: b.Settings, Account: account,
		PlacePartitions:    distributed.PlaceRoundRobin(b.Cluster.addresses, b.PartitionCount),
		DisableRebalancing: b.DisableRebalancing,
	})
}
