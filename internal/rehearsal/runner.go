// Package rehearsal turns (snapshot, change, scenario) into a verdict: it plans the control and
// candidate runs, executes them through a Runner, and passes their results to package verdict.
package rehearsal

import (
	"cmp"
	"context"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/differential"
)

// The values of Options.Engine.
const (
	EngineOptimistic   = "optimistic"
	EngineConservative = "conservative"
	EngineSequential   = "sequential"
)

// Options says how runs are executed. No option affects a verdict.
type Options struct {
	// Engine defaults to EngineOptimistic.
	Engine string `json:"engine,omitempty"`
	// Partitions is the partition count of each run. With 0 the Runner chooses.
	Partitions int `json:"partitions,omitempty"`
	// NoReuse executes every event again, those of the control runs included.
	NoReuse bool `json:"no_reuse,omitempty"`
	// Speed paces a run, in virtual seconds per wall-clock second; 0 is unpaced. Evaluate paces
	// only the candidate run of replicate 0.
	Speed float64 `json:"speed,omitempty"`
	// Cache stores control runs between evaluations. It may be nil.
	Cache *ControlCache `json:"-"`
	// Delegator executes runs concurrently. If it is nil, they execute one after another.
	Delegator Delegator `json:"-"`
	// ExpectsViolation offers the Delegator the runs that confirm a violation before the first pair has ended.
	ExpectsViolation bool `json:"-"`
}

// isDifferential reports whether runs may start from control logs. A request for a particular
// engine, partition count or pace is a request for full runs.
func (o Options) isDifferential() bool {
	return !o.NoReuse && cmp.Or(o.Engine, EngineOptimistic) == EngineOptimistic && o.Partitions == 0 && o.Speed == 0
}

// RunRequest identifies one simulation run. It is JSON-serializable, and equal requests give equal results.
type RunRequest struct {
	SnapshotID string `json:"snapshot"`
	model.RunSpec
}

// ToControl returns the control run of a candidate run.
func (r RunRequest) ToControl() RunRequest {
	return RunRequest{r.SnapshotID, model.RunSpec{Faults: r.Faults, Replicate: r.Replicate, ExtraCPU: r.ExtraCPU}}
}

// Runner executes runs. It must be safe for concurrent use.
type Runner interface {
	// Run executes fleet.BuildModel(request) to its end time. The statistics describe the work
	// done, also when there is an error.
	Run(ctx context.Context, fleet *Fleet, request RunRequest, options Options) (*sim.Result, verdict.Stats, error)
	// RunDifferential gives the result of Run, but executes only what differs from base, which may
	// be nil. With keepLog it also returns the log of this run.
	RunDifferential(
		ctx context.Context, fleet *Fleet, request RunRequest, base *differential.Log, keepLog bool,
	) (*sim.Result, *differential.Log, verdict.Stats, error)
}

// NewRunStats returns the statistics of one run that one worker finished in one attempt.
func NewRunStats(engine string, partitionCount int, stats sim.Stats) verdict.Stats {
	return verdict.Stats{
		Engine: engine, Partitions: partitionCount, Workers: 1, Attempts: 1, Runs: 1,
		EventsCommitted: stats.EventsCommitted, EventsExecuted: stats.EventsExecuted, EventsReused: stats.EventsReused,
		Rollbacks: stats.Rollbacks, MaxGVTStallSeconds: float64(stats.MaxGVTStallNanoseconds) / 1e9,
	}
}

// AddStats accumulates the statistics of further runs in total.
func AddStats(total *verdict.Stats, other verdict.Stats) {
	total.Engine = cmp.Or(other.Engine, total.Engine)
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
