package rehearsal

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/differential"
	"github.com/kobaltline/twin/internal/sim/partitioning"
	"github.com/kobaltline/twin/internal/sim/sequential"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// localCacheBytes limits the control runs that the scenarios of one local rehearsal share.
const localCacheBytes = 512 << 20

// localMeter divides the process's CPU time among the local runs.
var localMeter = sync.OnceValue(func() *cpumeter.Meter { return cpumeter.New(cpumeter.ReadProcessTime) })

// LocalRunner executes every partition of a run in this process.
type LocalRunner struct {
	// Controllers keeps controller processes between runs. If it is nil, each run starts its own.
	Controllers *process.Host
	// OnControllerTime, unless it is nil, receives the CPU time of each run's controller processes.
	OnControllerTime func(time.Duration)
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

// RunDifferential implements Runner.
func (r LocalRunner) RunDifferential(
	ctx context.Context, fleet *Fleet, request RunRequest, base *differential.Log, keepLog bool,
) (result *sim.Result, log *differential.Log, stats verdict.Stats, err error) {
	result, stats, err = r.runModel(ctx, fleet, request, EngineOptimistic, 1, func(simulation *sim.Model) (result *sim.Result, err error) {
		if !keepLog {
			return differential.Run(ctx, *simulation, base)
		}
		result, log, err = differential.Record(ctx, *simulation, base)
		return result, err
	})
	return result, log, stats, err
}

// OpenModel builds the model of a request and connects it to its controller processes until release is called.
func (r LocalRunner) OpenModel(ctx context.Context, fleet *Fleet, request RunRequest) (simulation *sim.Model, release func(), err error) {
	if simulation, err = fleet.BuildModel(request); err != nil {
		return nil, nil, err
	}
	ownHost := &process.Host{}
	session, err := cmp.Or(r.Controllers, ownHost).OpenSession(ctx, fleet.Snapshot)
	if err != nil {
		return nil, nil, errors.Join(err, ownHost.Close())
	}
	simulation.Caller = session
	return simulation, func() {
		defer ownHost.Close()
		session.Close()
		if r.OnControllerTime != nil {
			r.OnControllerTime(session.CPUTime())
		}
	}, nil
}

// runModel passes the model of a request to execute, and measures both.
func (r LocalRunner) runModel(
	ctx context.Context, fleet *Fleet, request RunRequest, engine string, partitionCount int, execute func(*sim.Model) (*sim.Result, error),
) (result *sim.Result, stats verdict.Stats, err error) {
	account := localMeter().NewAccount()
	defer account.StartActivities(partitionCount)()
	metered := LocalRunner{Controllers: r.Controllers, OnControllerTime: func(duration time.Duration) {
		account.AddTime(duration)
		if r.OnControllerTime != nil {
			r.OnControllerTime(duration)
		}
	}}
	simulation, release, err := metered.OpenModel(ctx, fleet, request)
	if err != nil {
		return nil, stats, err
	}
	if result, err = execute(simulation); err == nil {
		stats = NewRunStats(engine, partitionCount, result.Stats)
	}
	release()
	stats.CPUSeconds = account.ReadTotal().Seconds()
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
