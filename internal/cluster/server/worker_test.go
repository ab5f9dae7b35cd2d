package server

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
	"github.com/kobaltline/twin/test/testsupport"
)

// evaluateFunc returns a task's result, or nil while the task is to keep running.
type evaluateFunc func(*twinv1.Assignment) *twinv1.TaskResult

// fakeWorker speaks the session protocol over the network, but runs no
// simulation, fetches no chunk and listens on no port.
type fakeWorker struct {
	stop                                     func()
	mutex                                    sync.Mutex
	address                                  string
	assignmentsReceived                      uint64
	evaluate                                 evaluateFunc
	tasks                                    map[string]*twinv1.Assignment
	announcedSnapshotID, preloadedSnapshotID string
	// startedCount counts the assignments that started a task other than a control.
	startedCount int
	// delaysControls keeps the control tasks running, except those of undelayedSnapshotID.
	delaysControls      atomic.Bool
	undelayedSnapshotID string
}

func newFakeWorker(evaluate evaluateFunc) *fakeWorker {
	return &fakeWorker{address: rand.Text() + ".invalid:1", evaluate: evaluate, tasks: map[string]*twinv1.Assignment{}}
}

func (c *testCluster) startWorker(evaluate evaluateFunc) *fakeWorker {
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	w := newFakeWorker(evaluate)
	identity := c.issueIdentity(c.TempDir(), pki.Request{Role: pki.RoleWorker, Name: "worker"})
	running.Go(func() {
		for index := 0; ctx.Err() == nil; index = (index + 1) % len(c.servers) {
			if conn, err := link.DialHTTP(ctx, c.clientConfig.Servers[index], workerlink.SessionPath, identity.ClientTLS(pki.RoleServer), workerlink.LeaderSessionConfig); err == nil {
				w.runSession(ctx, conn)
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
	w.stop = func() {
		cancel()
		running.Wait()
	}
	c.Cleanup(w.stop)
	return w
}

func (w *fakeWorker) runSession(ctx context.Context, conn *link.Conn) {
	var sending sync.WaitGroup
	defer sending.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w.assignmentsReceived = 0
	sending.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			for _, request := range w.listRequests() {
				conn.QueueMessage(request)
			}
			conn.Flush()
		}
		conn.Close()
	})
	for response := new(twinv1.SessionResponse); conn.ReceiveMessage(response) == nil; {
		w.handleResponse(response)
	}
}

func (w *fakeWorker) listRequests() []*twinv1.SessionRequest {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	heartbeat := &twinv1.Heartbeat{Address: w.address, Cores: 8, ModelVersion: snapshot.ModelVersion, AssignmentsReceived: w.assignmentsReceived}
	heartbeat.PreloadedSnapshotId = w.preloadedSnapshotID
	requests := []*twinv1.SessionRequest{{Message: &twinv1.SessionRequest_Heartbeat{Heartbeat: heartbeat}}}
	for _, assignment := range w.tasks {
		result := &twinv1.TaskResult{Task: assignment.GetTask()}
		if assignment.GetTask().GetKind() != twinv1.TaskKind_TASK_KIND_CONTROL {
			result = w.evaluate(assignment)
		} else if w.delaysControls.Load() && assignment.GetTask().GetSnapshotId() != w.undelayedSnapshotID {
			result = nil
		}
		heartbeat.Tasks = append(heartbeat.Tasks, &twinv1.TaskProgress{TaskId: assignment.GetTask().GetId(), Finished: result != nil})
		if result != nil {
			requests = append(requests, &twinv1.SessionRequest{Message: &twinv1.SessionRequest_Result{Result: result}})
		}
	}
	return requests
}

func (w *fakeWorker) handleResponse(response *twinv1.SessionResponse) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.tasks, response.GetCancellation().GetTaskId()+response.GetResultAck().GetTaskId())
	if preload := response.GetPreload(); preload.GetDownloadOnly() {
		w.announcedSnapshotID = preload.GetSnapshotId()
	} else if preload != nil {
		w.preloadedSnapshotID = preload.GetSnapshotId()
	}
	if task := response.GetAssignment().GetTask(); task != nil {
		if w.tasks[task.GetId()] == nil && task.GetKind() != twinv1.TaskKind_TASK_KIND_CONTROL {
			w.startedCount++
		}
		w.assignmentsReceived++
		w.tasks[task.GetId()] = response.GetAssignment()
	}
}

func (w *fakeWorker) setEvaluate(evaluate evaluateFunc) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.evaluate = evaluate
}

func (w *fakeWorker) countStartedTasks() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.startedCount
}

func (w *fakeWorker) isIdle() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.tasks) == 0
}

func getScenarioName(assignment *twinv1.Assignment) string {
	var scenario spec.Scenario
	_ = json.Unmarshal(assignment.GetScenarioJson(), &scenario)
	return scenario.Name
}

func reportNothing(*twinv1.Assignment) *twinv1.TaskResult { return nil }

// reportVerdicts returns an evaluateFunc under which every scenario but failingScenario passes.
func reportVerdicts(traceDigest, failingScenario string) evaluateFunc {
	return func(assignment *twinv1.Assignment) *twinv1.TaskResult {
		reported := verdict.Verdict{
			Scenario: getScenarioName(assignment), ScenarioDigest: assignment.GetTask().GetScenarioDigest(), Result: "pass", TraceDigest: traceDigest,
		}
		if reported.Scenario == failingScenario {
			reported.Result = "fail"
		}
		stats := verdict.Stats{Engine: assignment.GetEngine(), Partitions: int(assignment.GetPartitions()), Attempts: 1, CPUSeconds: 2}
		return &twinv1.TaskResult{
			Task: assignment.GetTask(), Passed: reported.Result == "pass", CpuSeconds: stats.CPUSeconds, AlarmUnixNano: assignment.GetAlarmUnixNano(),
			Output: testsupport.RequireValue(json.Marshal(reported)), StatsJson: testsupport.RequireValue(json.Marshal(stats)),
		}
	}
}

var reportPass = reportVerdicts("digest", "")

// reportPassExcept returns an evaluateFunc under which stalledScenario keeps running.
func reportPassExcept(stalledScenario string) evaluateFunc {
	return func(assignment *twinv1.Assignment) *twinv1.TaskResult {
		if getScenarioName(assignment) == stalledScenario {
			return nil
		}
		return reportPass(assignment)
	}
}
