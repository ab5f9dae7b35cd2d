package worker

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/distributed"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestResultIsRepeatedUntilAcknowledged(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	leader.startWorker()
	leader.assignTask("a", &twinv1.Assignment{})
	leader.assignTask("a", &twinv1.Assignment{})
	result := leader.waitForResult("a", noFailure)
	leader.input.checkVerdict(t, result.GetOutput())
	if repeated := leader.waitForResult("a", noFailure); result.GetCpuSeconds() <= 0 || repeated.GetElapsedSeconds() != result.GetElapsedSeconds() {
		t.Errorf("result has %g core-seconds, or the duplicate assignment was executed", result.GetCpuSeconds())
	}
	leader.acknowledgeResult("a")
	testsupport.WaitUntil(t, "the worker forgets the task", func() bool {
		heartbeat := leader.heartbeat.Load()
		return len(heartbeat.GetTasks()) == 0 && heartbeat.GetAssignmentsReceived() == 2
	})
}

func TestAlarmEvictsStoredRuns(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	leader.startWorker()
	countRuns := func(id string, alarmUnixNano int64) int {
		leader.assignTask(id, &twinv1.Assignment{AlarmUnixNano: alarmUnixNano})
		var stats verdict.Stats
		result := leader.waitForResult(id, noFailure)
		testsupport.RequireNoError(t, json.Unmarshal(result.GetStatsJson(), &stats))
		if result.GetAlarmUnixNano() != alarmUnixNano {
			t.Errorf("result %s names the alarm at %d, expected %d", id, result.GetAlarmUnixNano(), alarmUnixNano)
		}
		return stats.Runs
	}
	cold, warm, afterAlarm, warmAgain := countRuns("a", 0), countRuns("b", 0), countRuns("c", 1), countRuns("d", 1)
	if warm >= cold || afterAlarm != cold || warmAgain != warm {
		t.Errorf("runs before the alarm: %d, then %d; after it: %d, then %d", cold, warm, afterAlarm, warmAgain)
	}
}

func TestNewLeaderAdoptsAndCancelsRunningTask(t *testing.T) {
	t.Parallel()
	oldLeader := startLeader(t)
	follower, newLeader := oldLeader.startSibling(), oldLeader.startSibling()
	follower.redirectTo.Store(&oldLeader.address)
	worker := follower.startWorker()
	oldLeader.assignTask("a", &twinv1.Assignment{Speed: 500})
	oldLeader.waitForProgress()

	follower.redirectTo.Store(&newLeader.address)
	oldLeader.isSilent.Store(true)
	newLeader.waitForProgress()
	newLeader.responses <- &twinv1.SessionResponse{Message: &twinv1.SessionResponse_Cancellation{Cancellation: &twinv1.Cancellation{TaskId: "a"}}}
	if result := newLeader.waitForResult("a", twinv1.FailureKind_FAILURE_KIND_CANCELED); result.GetPassed() || len(result.GetOutput()) > 0 {
		t.Errorf("canceled task has a verdict: %v", result)
	}
	if count := worker.node.PartitionCount(); count != 0 {
		t.Errorf("%d partitions are left", count)
	}
}

func TestFailuresAreTyped(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	leader.startWorker()
	leader.assignTask("malformed", &twinv1.Assignment{ChangeJson: []byte("{")})
	leader.waitForResult("malformed", twinv1.FailureKind_FAILURE_KIND_PERMANENT)
	leader.assignTask("no snapshot", &twinv1.Assignment{Task: &twinv1.TaskIdentity{SnapshotId: strings.Repeat("0", 64)}})
	leader.waitForResult("no snapshot", twinv1.FailureKind_FAILURE_KIND_RETRYABLE)

	fullDisk := fmt.Errorf("install controller: %w", &fs.PathError{Op: "write", Err: syscall.ENOSPC})
	if failure := classifyError(fullDisk); failure.GetKind() != twinv1.FailureKind_FAILURE_KIND_RETRYABLE {
		t.Errorf("a worker's full disk is reported as %v", failure)
	}
	if failure := classifyError(&process.Fault{Kind: process.FaultCrash, IsKilled: true}); failure.GetKind() != twinv1.FailureKind_FAILURE_KIND_RETRYABLE {
		t.Errorf("a killed controller is reported as %v", failure)
	}
	for kind, expected := range map[process.FaultKind]twinv1.FailureKind{
		process.FaultHang:             twinv1.FailureKind_FAILURE_KIND_CONTROLLER_FAULT,
		process.FaultNondeterministic: twinv1.FailureKind_FAILURE_KIND_NONDETERMINISTIC_CONTROLLER,
	} {
		onPeer := classifyError(fmt.Errorf("verify: %w", &process.Fault{Kind: kind, Digest: "abc"}))
		failure := classifyError(errors.Join(&distributed.RemoteError{Failure: onPeer}))
		if failure.GetKind() != expected || failure.GetControllerDigest() != "abc" {
			t.Errorf("%s fault on a peer is reported as %v", kind, failure)
		}
	}
}

func TestDrainingWorkerFinishesItsTaskAndRefusesOthers(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	worker := leader.startWorker()
	leader.assignTask("running", &twinv1.Assignment{Speed: 7200})
	leader.waitForProgress()
	drained := make(chan struct{})
	go func() {
		worker.Drain(t.Context())
		close(drained)
	}()
	testsupport.WaitUntil(t, "a heartbeat reports draining", func() bool { return leader.heartbeat.Load().GetDraining() })
	leader.assignTask("late", &twinv1.Assignment{})
	leader.waitForResult("late", twinv1.FailureKind_FAILURE_KIND_RETRYABLE)
	leader.waitForResult("running", noFailure)
	select {
	case <-drained:
		t.Fatal("Drain returned before the results were acknowledged")
	default:
	}
	leader.acknowledgeResult("late")
	leader.acknowledgeResult("running")
	<-drained

	for path, expected := range map[string]string{"/readyz": "draining", "/metrics": `twin_worker_task_seconds_count{outcome="completed"} 1`} {
		response := httptest.NewRecorder()
		worker.NewMonitoringHandler().ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
		if !strings.Contains(response.Body.String(), expected) {
			t.Errorf("%s does not contain %q", path, expected)
		}
	}
}

func TestTaskOverTheMemoryLimitFailsAsRetryable(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	worker := leader.startWorker(func(config *Config) { config.MemoryLimitBytes = 1 << 20 })
	leader.assignTask("a", &twinv1.Assignment{Speed: 100})
	failure := leader.waitForResult("a", twinv1.FailureKind_FAILURE_KIND_RETRYABLE).GetFailure()
	if !strings.Contains(failure.GetMessage(), "memory limit of 1 MiB") || worker.runs.getCurrentCache().SizeBytes() != 0 {
		t.Errorf("failure is %v, and the control cache holds %d bytes", failure, worker.runs.getCurrentCache().SizeBytes())
	}
}
