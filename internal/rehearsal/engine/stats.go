package engine

import (
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/sim"
)

// enginesByScope orders the engines from the one that executes least to those that partition a run.
var enginesByScope = []string{"", Differential, Sequential, Conservative, Optimistic}

// newRunStats returns the statistics of one run that one worker finished in one attempt.
func newRunStats(engine string, partitionCount int, stats sim.Stats) verdict.Stats {
	return verdict.Stats{
		Engine: engine, Partitions: partitionCount, Workers: 1, Attempts: 1, Runs: 1,
		EventsCommitted: stats.EventsCommitted, EventsExecuted: stats.EventsExecuted, EventsReused: stats.EventsReused,
		Rollbacks: stats.Rollbacks, MaxGVTStallSeconds: time.Duration(stats.MaxGVTStallNanoseconds).Seconds(),
	}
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
	total.EventsCommitted += other.EventsCommitted
	total.EventsExecuted += other.EventsExecuted
	total.EventsReused += other.EventsReused
	total.MultiWorkerEvents += other.MultiWorkerEvents
	total.Rollbacks += other.Rollbacks
	total.MaxGVTStallSeconds = max(total.MaxGVTStallSeconds, other.MaxGVTStallSeconds)
	total.CPUSeconds += other.CPUSeconds
}
