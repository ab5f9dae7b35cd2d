// Package engine executes one run of the fleet model. It alone decides how: as a difference from a log, on shards
// on several workers, on shards on this worker's idle cores, or on one shard.
package engine

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/distributed"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/sim"
)

// Engine holds what the runs of one process share. It is safe for concurrent use. The zero value executes every
// run in this process.
type Engine struct {
	// Controllers keeps controller processes between runs. If it is nil, each run starts its own.
	Controllers *process.Host
	// OnControllerTime, unless it is nil, receives the CPU time of each run's controller processes.
	OnControllerTime func(time.Duration)

	// Node, unless it is nil, reaches Options.Peers. Its Config.LoadModel must be this Engine's LoadPeerModel.
	Node *distributed.Node
	// CheckpointInterval is the wall-clock time between the checkpoints of a run that has peers. Zero disables them.
	CheckpointInterval time.Duration
	// LoadFleet returns the fleet of another worker's run, or refuses to host it. The worker at coordinatorAddress
	// has the snapshot.
	LoadFleet func(ctx context.Context, snapshotID, coordinatorAddress string) (*model.Prepared, error)
	// FindLog returns the log that has another worker's Group.LogID, or refuses to host its run.
	FindLog func(id string) (*Log, error)
}

// Log records a finished run, so that a similar run executes only what differs. It is immutable.
type Log = model.Log

// Outcome is the product of one run.
type Outcome struct {
	Result *model.Result
	// Log is nil for a run that has a Failure. Without Options.RequireLog, it is also nil without Options.KeepLog, and for a run
	// that resumed from a checkpoint or used peers.
	Log *Log
	// Stats describes the work done, also when there is an error.
	Stats verdict.Stats
}

// processMeter divides the process's CPU time among the runs that have no Options.Account.
var processMeter = sync.OnceValue(func() *cpumeter.Meter { return cpumeter.New(cpumeter.ReadProcessTime) })

// Execute runs runSpec on fleet to its end. It returns a panic as an error.
func (e *Engine) Execute(ctx context.Context, fleet *model.Prepared, runSpec model.RunSpec, options Options) (outcome Outcome, err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic in a run: %w", sim.ConvertPanic(value))
		}
	}()
	if err := options.Validate(); err != nil {
		return Outcome{}, err
	}
	if fleet.IsDivided() {
		// A log is whole on one worker. A run that paused would keep all its workers from any other.
		options.KeepLog, options.Yield = false, nil
	}
	if options.Account == nil {
		options.Account = processMeter().NewAccount()
		stopActivity := options.Account.StartActivities(1)
		defer func() {
			stopActivity()
			outcome.Stats.CPUSeconds = options.Account.ReadTotal().Seconds()
		}()
	}
	session, closeSession, err := e.openControllers(process.WithHangScope(ctx, options.HangScope), fleet, runSpec.Change, options.Account)
	if err != nil {
		return Outcome{}, err
	}
	defer closeSession()
	if options.NoReuse {
		session.DisableReuse()
	}
	return (&run{ctx: ctx, engine: e, fleet: fleet, spec: runSpec, options: options, session: session}).execute()
}

// openControllers connects a run to its controller processes until closeSession is called, which charges account for them.
func (e *Engine) openControllers(
	ctx context.Context, fleet *model.Prepared, change *spec.Change, account *cpumeter.Account,
) (session *process.Session, closeSession func(), err error) {
	host, closeHost := e.Controllers, func() {}
	if host == nil {
		host = &process.Host{}
		closeHost = func() { _ = host.Close() }
	}
	session, err = host.OpenUpgradedSession(ctx, fleet.Snapshot, change)
	if err != nil {
		closeHost()
		return nil, nil, err
	}
	return session, func() {
		defer closeHost()
		session.Close()
		account.AddTime(session.CPUTime())
		if e.OnControllerTime != nil {
			e.OnControllerTime(session.CPUTime())
		}
	}, nil
}
