package engine

import (
	"slices"

	"github.com/kobaltline/twin/internal/distributed"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// enginesByScope orders the engines from the one that executes least to those that partition a run.
var enginesByScope = []string{"", Differential, Sequential, Conservative, Optimistic}

// newRunStats returns the statistics of one run.
func newRunStats(engine string, shardCount int, outcome distributed.Outcome) verdict.Stats {
	stats := verdict.Stats{
		Engine: engine, Partitions: shardCount, Workers: outcome.WorkerCount, Attempts: outcome.AttemptCount, Runs: 1,
		EventsCommitted: outcome.EventCount, EventsExecuted: outcome.Stats.EventsExecuted, MultiWorkerEvents: outcome.MultiWorkerEventCount,
		Rollbacks: outcome.Stats.Rollbacks, MaxGVTStallSeconds: outcome.Stats.MaxGVTStall.Seconds(),
	}
	if shardCount > 1 {
		stats.PartitionedEvents = outcome.EventCount
	}
	return stats
}

// AddStats accumulates the statistics of further runs in total. Its engine is Differential only if every run was.
func AddStats(total *verdict.Stats, other verdict.Stats) {
	if slices.Index(enginesByScope, other.Engine) > slices.Index(enginesByScope, total.Engine) {
		total.Engine = other.Engine
	}
	total.Partitions = max(total.Partitions, other.Partitions)
	total.Workers = max(total.Workers, other.Workers)
	total.Attempts = max(total.Attempts, other.Attempts)
	total.Runs += other.Runs
	total.ReusedPairs += other.ReusedPairs
	total.EventsCommitted += other.EventsCommitted
	total.EventsExecuted += other.EventsExecuted
	total.EventsReused += other.EventsReused
	total.MultiWorkerEvents += other.MultiWorkerEvents
	total.PartitionedEvents += other.PartitionedEvents
	total.Rollbacks += other.Rollbacks
	total.MaxGVTStallSeconds = max(total.MaxGVTStallSeconds, other.MaxGVTStallSeconds)
	total.CPUSeconds += other.CPUSeconds
}
