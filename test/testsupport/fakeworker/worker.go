// Package fakeworker loads the servers as a large cluster would. A fake worker accepts only the load benchmark's
// changes, and its verdicts always fail, so none opens a gate.
package fakeworker

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
)

// benchmarkChangeName matches the names of the load benchmark's changes. A saved verdict is
// permanent, so it must not match a name such as "load-balancer-timeout".
var benchmarkChangeName = regexp.MustCompile(`^load-[0-9]+$`)

// Config configures Run. Every field is required.
type Config struct {
	Servers  []string
	Identity *pki.Identity
	Logger   *slog.Logger
	// MachineCount one-core machines are imitated.
	MachineCount int
	// Speed divides the task durations.
	Speed float64
}

// Run keeps the fake workers connected until ctx ends.
func Run(ctx context.Context, config Config) {
	var sessions sync.WaitGroup
	processID := rand.Uint32()
	for index := range config.MachineCount {
		worker := &fakeWorker{address: fmt.Sprintf("%08x-%d.invalid:1", processID, index), speed: config.Speed}
		sessions.Go(func() { workerlink.NewClient(worker, config.Servers, config.Identity, config.Logger).Run(ctx) })
	}
	sessions.Wait()
}

// fakeWorker is a workerlink.Worker of one core that sleeps instead of simulating. It ignores priorities, and
// requests no runs.
type fakeWorker struct {
	address string
	// speed divides the task durations.
	speed float64
	// core is held by the task that sleeps.
	core           sync.Mutex
	cpuNanoseconds atomic.Int64
	// snapshotIDs and controlKeys are the sets that a real worker would hold in memory.
	snapshotIDs, controlKeys sync.Map
}

func (w *fakeWorker) BuildHeartbeat() *twinv1.Heartbeat {
	heartbeat := &twinv1.Heartbeat{
		Address: w.address, ModelVersion: snapshot.ModelVersion, Cores: 1, CpuSeconds: time.Duration(w.cpuNanoseconds.Load()).Seconds(),
	}
	for id := range w.snapshotIDs.Range {
		heartbeat.SnapshotIds = append(heartbeat.SnapshotIds, id.(string))
	}
	for key := range w.controlKeys.Range {
		heartbeat.ControlKeys = append(heartbeat.ControlKeys, key.(uint64))
	}
	return heartbeat
}

func (w *fakeWorker) StartPreload(preload *twinv1.Preload) {
	w.snapshotIDs.Store(preload.GetSnapshotId(), true)
}

func (w *fakeWorker) StartTask(task *workerlink.Task) workerlink.Execution {
	ctx, cancel := context.WithCancel(context.Background())
	go func() { task.Finish(w.imitateTask(ctx, task.Assignment)) }()
	return fakeExecution{cancel}
}

func newFailure(kind twinv1.FailureKind, message string) *twinv1.TaskResult {
	return &twinv1.TaskResult{Failure: &twinv1.TaskFailure{Kind: kind, Message: message}}
}

func (w *fakeWorker) imitateTask(ctx context.Context, assignment *twinv1.Assignment) *twinv1.TaskResult {
	var change *spec.Change
	if assignment.GetTask().GetKind() != twinv1.TaskKind_TASK_KIND_CONTROL {
		if json.Unmarshal(assignment.GetChangeJson(), &change) != nil || !benchmarkChangeName.MatchString(change.Name) {
			return newFailure(twinv1.FailureKind_FAILURE_KIND_RETRYABLE, "a fake worker accepts only the changes of twin bench load")
		}
	}
	w.core.Lock()
	defer w.core.Unlock()
	costs := drawCosts(assignment.GetTask(), change)
	costs.ControlSeconds /= w.speed
	costs.CandidateSeconds /= w.speed
	seconds := costs.CandidateSeconds
	if assignment.GetControlHolder() == "" && assignment.GetReuse().GetControlKey() != 0 {
		if _, isHeld := w.controlKeys.Swap(assignment.GetReuse().GetControlKey(), true); !isHeld {
			seconds += costs.ControlSeconds
		}
	}
	duration := time.Duration(seconds * float64(time.Second))
	select {
	case <-ctx.Done():
		return newFailure(twinv1.FailureKind_FAILURE_KIND_CANCELED, ctx.Err().Error())
	case <-time.After(duration):
	}
	w.cpuNanoseconds.Add(int64(duration))
	result := &twinv1.TaskResult{CpuSeconds: seconds, Costs: costs}
	if change != nil {
		if err := addFakeVerdict(result, assignment.GetTask(), change); err != nil {
			return newFailure(twinv1.FailureKind_FAILURE_KIND_PERMANENT, err.Error())
		}
	}
	return result
}

type fakeExecution struct{ cancel context.CancelFunc }

func (fakeExecution) DescribeProgress() *twinv1.TaskProgress { return &twinv1.TaskProgress{} }
func (fakeExecution) ApplyUpdate(*twinv1.Assignment)         {}
func (fakeExecution) ReceiveRunResult(*twinv1.TaskResult)    {}
func (e fakeExecution) Cancel()                              { e.cancel() }
