package worker

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/sim"
)

const resultResendInterval = 3 * time.Second

var errCanceled = errors.New("the leader canceled the task")

// task is an assignment from its receipt until its result is acknowledged.
type task struct {
	assignment *twinv1.Assignment
	account    *cpumeter.Account
	startTime  time.Time
	cancel     context.CancelCauseFunc
	delegator  delegator

	mutex             sync.Mutex
	activeRuns        map[*runProgress]bool
	completedRunCount uint32
	completedStats    sim.Stats
	checkpointHolders []string
	result            *twinv1.TaskResult
	resultSendTime    time.Time
}

// runProgress is guarded by its task's mutex.
type runProgress struct {
	gvt, endTime sim.Time
	addresses    []string
}

// trackRun reports a run in heartbeats until stopTracking is called.
func (t *task) trackRun(endTime sim.Time) (recordProgress func(gvt sim.Time, addresses []string), stopTracking func()) {
	progress := &runProgress{endTime: endTime}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.activeRuns[progress] = true
	recordProgress = func(gvt sim.Time, addresses []string) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		progress.gvt, progress.addresses = gvt, addresses
	}
	return recordProgress, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.activeRuns, progress)
	}
}

// recordRun counts a run, unless it has no result.
func (t *task) recordRun(result *sim.Result) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if result != nil {
		t.completedRunCount++
		t.completedStats.Add(result.Stats)
	}
}

// isComputingAlone reports whether the task uses a core other than through partitions.
func (t *task) isComputingAlone() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.result == nil && len(t.activeRuns) == 0 && !t.delegator.isTaskWaiting()
}

func (t *task) addCheckpointHolder(address string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !slices.Contains(t.checkpointHolders, address) {
		t.checkpointHolders = append(t.checkpointHolders, address)
	}
}

func (t *task) buildProgress(ownAddress string) *twinv1.TaskProgress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	progress := &twinv1.TaskProgress{
		Task:              &twinv1.TaskIdentity{Id: t.assignment.GetTask().GetId(), Kind: t.assignment.GetTask().GetKind()},
		ElapsedSeconds:    time.Since(t.startTime).Seconds(),
		RunsCompleted:     t.completedRunCount,
		Finished:          t.result != nil,
		EventsCommitted:   uint64(t.completedStats.EventsCommitted),
		EventsExecuted:    uint64(t.completedStats.EventsExecuted),
		Rollbacks:         uint64(t.completedStats.Rollbacks),
		CheckpointHolders: slices.Clone(t.checkpointHolders),
	}
	t.delegator.reportDemands(progress)
	for run := range t.activeRuns {
		if progress.EndTime == 0 || int64(run.gvt) < progress.Gvt {
			progress.Gvt, progress.EndTime = int64(run.gvt), int64(run.endTime)
		}
		for _, address := range run.addresses {
			if address != ownAddress && !slices.Contains(progress.PeerAddresses, address) {
				progress.PeerAddresses = append(progress.PeerAddresses, address)
			}
		}
	}
	return progress
}

// taskTable holds a worker's tasks. It outlives sessions, so that work and results
// survive a change of leader.
type taskTable struct {
	// resultReady has a value when a task has finished since the last takeDueResults.
	resultReady chan struct{}

	mutex sync.Mutex
	tasks map[string]*task
}

func newTaskTable() *taskTable {
	return &taskTable{resultReady: make(chan struct{}, 1), tasks: map[string]*task{}}
}

// addTask returns the new task and its context, or nil if the table has its ID.
func (table *taskTable) addTask(ctx context.Context, assignment *twinv1.Assignment, account *cpumeter.Account) (*task, context.Context) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	id := assignment.GetTask().GetId()
	if table.tasks[id] != nil {
		return nil, nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	table.tasks[id] = &task{
		assignment: assignment, account: account, startTime: time.Now(), cancel: cancel,
		activeRuns: map[*runProgress]bool{}, checkpointHolders: slices.Clone(assignment.GetCheckpointHolders()),
	}
	return table.tasks[id], ctx
}

func (table *taskTable) finishTask(finished *task, result *twinv1.TaskResult) {
	finished.cancel(nil)
	result.Task = finished.assignment.GetTask()
	result.CpuSeconds = finished.account.ReadTotal().Seconds()
	result.ElapsedSeconds = time.Since(finished.startTime).Seconds()
	finished.mutex.Lock()
	finished.result = result
	finished.mutex.Unlock()
	wakeup.Send(table.resultReady)
}

func (table *taskTable) cancelTask(id string) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if canceled := table.tasks[id]; canceled != nil {
		canceled.cancel(errCanceled)
	}
}

// acknowledgeResult forgets a finished task. An acknowledgment for a running task
// is a duplicate that refers to an earlier task with the same ID.
func (table *taskTable) acknowledgeResult(id string) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if acknowledged := table.tasks[id]; acknowledged != nil && acknowledged.isFinished() {
		delete(table.tasks, id)
	}
}

func (t *task) isFinished() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.result != nil
}

// listTasks returns the tasks, oldest first.
func (table *taskTable) listTasks() []*task {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return slices.SortedFunc(maps.Values(table.tasks), func(left, right *task) int { return left.startTime.Compare(right.startTime) })
}

// takeDueResults returns the results that the session which began at sessionStart
// has not sent, or has not sent recently.
func (table *taskTable) takeDueResults(sessionStart time.Time) []*twinv1.TaskResult {
	var results []*twinv1.TaskResult
	for _, candidate := range table.listTasks() {
		candidate.mutex.Lock()
		sendTime := candidate.resultSendTime
		if candidate.result != nil && (sendTime.Before(sessionStart) || time.Since(sendTime) > resultResendInterval) {
			candidate.resultSendTime = time.Now()
			results = append(results, candidate.result)
		}
		candidate.mutex.Unlock()
	}
	return results
}
