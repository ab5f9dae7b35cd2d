package rehearsal

import (
	"cmp"
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/controllers/process"
	"github.com/kobaltline/twin/internal/cpumeter"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/partitioning"
	"github.com/kobaltline/twin/internal/sim/sequential"
	"github.com/kobaltline/twin/internal/sim/timewarp"
	"github.com/kobaltline/twin/internal/spec"
	"github.com/kobaltline/twin/internal/verdict"
)

// localCacheBytes limits the control runs that the scenarios of one local rehearsal share.
const localCacheBytes = 512 << 20

// localMeter divides the process's CPU time among the local runs.
var localMeter = sync.OnceValue(func() *cpumeter.Meter { return cpumeter.New(cpumeter.ReadProcessTime) })

// LocalRunner executes every partition of a run in this process.
type LocalRunner struct {
	// Controllers keeps controller processes between runs. If it is nil, each run starts its own.
	Controllers *process.Host
}

// Run implements Runner.
func (r LocalRunner) Run(ctx context.Context, fleet *Fleet, request RunRequest, options Options) (*sim.Result, verdict.Stats, error) {
	engine, partitionCount := cmp.Or(options.Engine, EngineOptimistic), max(1, options.Partitions)
	if engine == EngineSequential {
		return r.RunObserved(ctx, fleet, request, sequential.Options{BeforeTime: NewPacer(ctx, options.Speed)})
	}
	return r.runModel(ctx, fleet, request, engine, partitionCount, func(simulation *sim.Model) (*sim.Result, error) {
		if engine != EngineOptimistic && engine != EngineConservative {
			return nil, spec.Errorf("", 0, "engine %q is not one of optimistic, conservative, sequential", engine)
		}
		layout := timewarp.Layout{PartitionCount: partitionCount, Assignment: partitioning.Assign(simulation, partitionCount, nil)}
		return timewarp.RunLocal(ctx, *simulation, layout, timewarp.Options{
			UnitsPerSecond: int64(options.Speed * float64(spec.Second)),
			Throttle:       timewarp.ThrottleOptions{Conservative: engine == EngineConservative},
		})
	})
}

// RunObserved executes a run on the sequential engine, which passes its trace to observers in time order.
func (r LocalRunner) RunObserved(ctx context.Context, fleet *Fleet, request RunRequest, observers sequential.Options) (*sim.Result, verdict.Stats, error) {
	return r.runModel(ctx, fleet, request, EngineSequential, 1, func(simulation *sim.Model) (*sim.Result, error) {
		return sequential.Run(ctx, *simulation, observers)
	})
}

// runModel builds the model of a request, connects its controller processes, and measures execute.
func (r LocalRunner) runModel(
	ctx context.Context, fleet *Fleet, request RunRequest, engine string, partitionCount int, execute func(*sim.Model) (*sim.Result, error),
) (result *sim.Result, stats verdict.Stats, err error) {
	account := localMeter().NewAccount()
	defer account.StartActivities(partitionCount)()
	if r.Controllers == nil {
		r.Controllers = &process.Host{}
		defer r.Controllers.Close()
	}
	simulation, err := fleet.BuildModel(request)
	if err != nil {
		return nil, stats, err
	}
	session, err := r.Controllers.OpenSession(ctx, fleet.Snapshot)
	if err != nil {
		return nil, stats, err
	}
	defer session.Close()
	simulation.Caller = session
	if result, err = execute(simulation); err == nil {
		stats = NewRunStats(engine, partitionCount, result.Stats)
	}
	stats.CPUSeconds = (account.ReadTotal() + session.CPUTime()).Seconds()
	return result, stats, err
}

// Outcome is a verdict with the statistics of its runs.
type Outcome struct {
	Verdict verdict.Verdict
	Stats   verdict.Stats
}

// RehearseLocally evaluates the scenarios on all cores and returns their outcomes in order. It
// calls onOutcome, unless that is nil, for one outcome at a time as they finish.
func RehearseLocally(
	ctx context.Context, fleet *Fleet, change *spec.Change, scenarios []spec.Scenario, options Options, onOutcome func(Outcome),
) ([]Outcome, error) {
	if err := fleet.ValidateInput(change, scenarios); err != nil {
		return nil, err
	}
	runner := LocalRunner{Controllers: &process.Host{}}
	defer runner.Controllers.Close()
	if options.Cache == nil {
		options.Cache = NewControlCache(localCacheBytes)
	}
	group, ctx := errgroup.WithContext(ctx)
	if options.Speed == 0 { // Paced runs are mostly idle, so they all start at once.
		group.SetLimit(max(1, runtime.GOMAXPROCS(0)/max(1, options.Partitions)))
	}
	outcomes := make([]Outcome, len(scenarios))
	var mutex sync.Mutex
	for index := range scenarios {
		group.Go(func() (err error) {
			outcome := &outcomes[index]
			outcome.Verdict, outcome.Stats, err = Evaluate(ctx, runner, fleet, change, &scenarios[index], options)
			if err == nil && onOutcome != nil {
				mutex.Lock()
				defer mutex.Unlock()
				onOutcome(*outcome)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return outcomes, nil
}
