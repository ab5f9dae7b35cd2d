package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

// benchmarkChangeName matches the names of the load benchmark's changes. A saved verdict is
// permanent, so it must not match a name such as "load-balancer-timeout".
var benchmarkChangeName = regexp.MustCompile(`^load-[0-9]+$`)

// StandInConfig configures RunStandIns. Every field is required.
type StandInConfig struct {
	Servers  []string
	Identity *pki.Identity
	Logger   *slog.Logger
	// MachineCount one-core machines are imitated, each with WorkersPerMachine workers.
	MachineCount, WorkersPerMachine int
	// Speed divides the task durations of the reference fleet.
	Speed float64
}

// standIn has a real session and task table, but sleeps instead of simulating.
type standIn struct {
	config     *StandInConfig
	ctx        context.Context
	goroutines *sync.WaitGroup
	address    string
	tasks      *taskTable
	// core divides wall-clock time among the tasks of one machine.
	core           *cpumeter.Meter
	cpuNanoseconds atomic.Int64
	// snapshotIDs and controlRuns are the sets that a real worker would hold in memory.
	snapshotIDs, controlRuns sync.Map
}

// RunStandIns loads the servers as a large cluster would, until ctx ends. Stand-in workers
// accept only the load benchmark's changes, and their verdicts always fail, so none opens a gate.
func RunStandIns(ctx context.Context, config StandInConfig) {
	var goroutines sync.WaitGroup
	processID, startTime := rand.Uint32(), time.Now()
	for machineIndex := range config.MachineCount {
		core := cpumeter.New(func() time.Duration { return time.Since(startTime) })
		for workerIndex := range config.WorkersPerMachine {
			s := &standIn{
				config: &config, ctx: ctx, goroutines: &goroutines, tasks: newTaskTable(), core: core,
				address: fmt.Sprintf("%08x-%d.invalid:%d", processID, machineIndex, workerIndex+1),
			}
			goroutines.Go(func() { newLeaderLink(s, s.tasks, config.Servers, config.Identity, config.Logger).maintainSession(ctx) })
		}
	}
	goroutines.Wait()
}

func (s *standIn) buildHeartbeat() *twinv1.Heartbeat {
	heartbeat := &twinv1.Heartbeat{
		Address: s.address, ModelVersion: snapshot.ModelVersion, Cores: 1, MachineCores: 1,
		CpuSeconds:       time.Duration(s.cpuNanoseconds.Load()).Seconds(),
		MemoryLimitBytes: DefaultMemoryBytesPerCore, MachineMemoryBytes: 2 * DefaultMemoryBytesPerCore,
	}
	for id := range s.snapshotIDs.Range {
		heartbeat.SnapshotIds = append(heartbeat.SnapshotIds, id.(string))
	}
	return heartbeat
}

// newResponseHandler ignores analyses, which need a simulation.
func (s *standIn) newResponseHandler(context.Context, chan<- *twinv1.SessionRequest) func(*twinv1.SessionResponse) {
	return func(*twinv1.SessionResponse) {}
}

func (s *standIn) startTask(assignment *twinv1.Assignment) {
	started, ctx := s.tasks.addTask(s.ctx, assignment, s.core.NewAccount())
	if started == nil {
		return
	}
	s.goroutines.Go(func() {
		result, err := s.imitateTask(ctx, started)
		if err != nil {
			result = &twinv1.TaskResult{Failure: classifyTaskError(ctx, err)}
		}
		s.cpuNanoseconds.Add(int64(started.account.ReadTotal()))
		s.tasks.finishTask(started, result)
	})
}

func (s *standIn) imitateTask(ctx context.Context, current *task) (*twinv1.TaskResult, error) {
	identity := current.assignment.GetTask()
	s.snapshotIDs.Store(identity.GetSnapshotId(), true)
	change, err := decodeDocument[spec.Change](current.assignment.GetChangeJson())
	if err != nil || identity.GetScenarioDigest() == "" {
		return &twinv1.TaskResult{}, err
	}
	if change != nil && !benchmarkChangeName.MatchString(change.Name) {
		return nil, retryableError{errors.New("a stand-in worker accepts only the changes of twin bench load")}
	}
	seconds := drawCandidateSeconds(identity, change)
	if current.assignment.GetControlHolder() == "" {
		if _, isHeld := s.controlRuns.Swap(identity.GetSnapshotId()+identity.GetScenarioDigest(), true); !isHeld {
			seconds += drawControlSeconds(current.assignment)
		}
	}
	if err := occupyCore(ctx, current.account, time.Duration(seconds/s.config.Speed*float64(time.Second))); err != nil || change == nil {
		return &twinv1.TaskResult{}, err
	}
	return buildStandInResult(identity, change, current.account.ReadTotal())
}

// occupyCore sleeps until account has been charged duration.
func occupyCore(ctx context.Context, account *cpumeter.Account, duration time.Duration) error {
	const timerResolution = time.Millisecond
	defer account.StartActivities(1)()
	for remaining := duration; remaining > timerResolution; remaining = duration - account.ReadTotal() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(remaining):
		}
	}
	return nil
}
