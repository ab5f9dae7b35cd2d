package worker

import (
	"encoding/json"
	"strings"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

func TestDemandedRunsMoveFromASilentWorkerToTheNextGrant(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	leader.input.change.Edits[0].Set = spec.Settings{"crash": "always"}
	owner := leader.startWorker()
	peer, silentAddress := leader.startSibling().startWorker(), transporttest.Listen(t).Addr().String()
	leader.assignTask("harmful", &twinv1.Assignment{ControlHolder: silentAddress, ExpectsViolation: true})
	testsupport.WaitUntil(t, "the task has a result", func() bool {
		for _, progress := range leader.heartbeat.Swap(nil).GetTasks() {
			message := &twinv1.RunGrants{TaskId: "harmful"}
			for _, demand := range progress.GetRunDemands() {
				address := map[string]string{"": silentAddress, silentAddress: peer.config.Address}[demand.GetFailedAddress()]
				message.Grants = append(message.Grants, &twinv1.RunGrant{DemandId: demand.GetId(), Address: address, HasCore: true})
			}
			leader.responses <- &twinv1.SessionResponse{Message: &twinv1.SessionResponse_RunGrants{RunGrants: message}}
			owner.link.requestHeartbeat() // The fake leader sends only in answer to a request.
		}
		return len(leader.results) > 0
	})
	leader.input.checkVerdict(t, leader.waitForResult("harmful", noFailure).GetVerdictJson())
	if peer.controls.GetSizeBytes() == 0 {
		t.Error("the peer stored no run")
	}
}

func TestBusyWorkerServesOnlyLeasedAndStoredRuns(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	busy := leader.startWorker()
	leader.assignTask("paced", &twinv1.Assignment{Speed: 100})
	leader.waitForProgress()
	job := rehearsal.Job{Request: rehearsal.RunRequest{SnapshotID: leader.input.snapshot.ID}, IsShared: true}
	for index, test := range []struct{ hasCore, isServed bool }{{false, false}, {true, true}, {false, true}} {
		work, err := json.Marshal(jobRequest{job, test.hasCore})
		testsupport.RequireNoError(t, err)
		if result, err := busy.serveJob(t.Context(), work, busy.meter.NewAccount()); err != nil || (len(result) > 0) != test.isServed {
			t.Errorf("request %d, %+v: result of %d bytes, error %v", index, test, len(result), err)
		}
	}
}

// The leader grants no core, as in a cluster whose workers are all busy.
func TestTasksThatShareAPlaceboFinishOnOneCore(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	leader.input.change.Services, leader.input.change.Edits[0].Set = spec.ServiceSet{Group: spec.GroupAll}, spec.Settings{"crash": "always"}
	leader.startWorker()
	taskIDs := []string{"a", "b"}
	for _, id := range taskIDs {
		leader.assignTask(id, &twinv1.Assignment{})
	}
	for _, id := range taskIDs {
		leader.input.checkVerdict(t, leader.waitForResult(id, noFailure).GetVerdictJson())
	}
}

func TestJobOverTheMemoryLimitFailsAsRetryable(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	worker := leader.startWorker()
	// The job waits for this load of its snapshot until the test ends.
	worker.fleets.loads.DoChan(leader.input.snapshot.ID, func() (any, error) {
		<-t.Context().Done()
		return nil, t.Context().Err()
	})
	work, err := json.Marshal(jobRequest{rehearsal.Job{Request: rehearsal.RunRequest{SnapshotID: leader.input.snapshot.ID}}, true})
	testsupport.RequireNoError(t, err)
	jobErrors := make(chan error, 1)
	go func() {
		_, err := worker.serveJob(t.Context(), work, worker.meter.NewAccount())
		jobErrors <- err
	}()
	testsupport.WaitUntil(t, "the job has ended", func() bool {
		worker.shedWork()
		return len(jobErrors) > 0
	})
	if failure := classifyError(<-jobErrors); failure.GetKind() != twinv1.FailureKind_FAILURE_KIND_RETRYABLE || !strings.Contains(failure.GetMessage(), "memory limit") {
		t.Errorf("failure is %v, expected a retryable one that names the memory limit", failure)
	}
}
