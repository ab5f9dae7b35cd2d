package server

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestConcurrentAbortsOnAllServersNeedNoRetry(t *testing.T) {
	const rolloutCount = 45
	c := startRehearsalCluster(t, 3, Config{})
	testsupport.RequireValue(c.operator.UploadSnapshot(t.Context(), newTestSnapshot(t, snapshottest.Fleet{End: time.Now().Truncate(time.Minute)})))
	c.startWorker(reportVerdicts("a", ""))
	var ids []string
	for index := range rolloutCount {
		request := api.RolloutRequest{Rehearsal: c.submitRehearsal(newRequest(index + 1)), Queue: true}
		c.waitForStatus(request.Rehearsal, api.StatusPass)
		ids = append(ids, testsupport.RequireValue(c.operator.StartRollout(t.Context(), request)).ID)
	}
	var running sync.WaitGroup
	for index, id := range ids[1:] {
		operator := c.newClient(c.servers[index%len(c.servers)].config.Address)
		operator.FailoverTimeout = 0
		running.Go(func() {
			if aborted, err := operator.AbortRollout(t.Context(), id); err != nil || aborted.Status != api.RolloutAborted {
				t.Errorf("rollout %s has the status %q, error %v; expected it to be aborted", id, aborted.Status, err)
			}
		})
	}
	running.Wait()
}

func TestExpectedStateHoldsWithTheKeyOfAStart(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	testsupport.RequireValue(c.operator.UploadSnapshot(t.Context(), newTestSnapshot(t, snapshottest.Fleet{End: time.Now().Truncate(time.Minute)})))
	c.startWorker(reportPass)
	rehearsal := c.waitForStatus(c.submitRehearsal(newRequest(1)), api.StatusPass)
	request := rawRequest{method: http.MethodPost, path: "/v1/rollouts", token: c.clientConfig.Token, requestID: "build-4711", body: `{"rehearsal": "` + rehearsal.ID + `"}`}
	id := c.sendRequest(request).ID
	for _, action := range []string{"abort", "revert", "resume"} {
		request.path, request.body = "/v1/rollouts/"+id+"/"+action+"?expected_state=earlier", "{}"
		c.requireCode(c.sendRequest(request).Error, api.CodeConflict)
	}
}

func TestAResumeChecksItsExpectedStateInItsOwnCommit(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	testsupport.RequireValue(c.operator.UploadSnapshot(t.Context(), newTestSnapshot(t, snapshottest.Fleet{End: time.Now().Truncate(time.Minute)})))
	c.startWorker(reportPass)
	rehearsal := c.waitForStatus(c.submitRehearsal(newRequest(1)), api.StatusPass)
	rollout := testsupport.RequireValue(c.operator.StartRollout(t.Context(), api.RolloutRequest{Rehearsal: rehearsal.ID}))
	newResume := func(state string) rawRequest {
		path := "/v1/rollouts/" + rollout.ID + "/resume?expected_state=" + state
		return rawRequest{method: http.MethodPost, path: path, token: c.clientConfig.Token, requestID: state, body: `{"halts": ["late"]}`}
	}
	// The first attempt passes the check, and fails for the unknown halt.
	c.requireCode(c.sendRequest(newResume(rollout.State)).Error, api.CodeNotFound)
	c.sendWithKey(http.MethodPost, "/v1/halts", `{"id": "late", "rollout": "`+rollout.ID+`"}`)
	c.requireCode(c.sendRequest(newResume(rollout.State)).Error, api.CodeConflict)
	halted := testsupport.RequireValue(c.operator.GetRollout(t.Context(), rollout.ID, false))
	testsupport.AssertEqual(t, "status of the resume", c.sendRequest(newResume(halted.State)).statusCode, http.StatusOK)
	testsupport.AssertEqual(t, "halt count", len(testsupport.RequireValue(c.operator.GetRollout(t.Context(), rollout.ID, false)).Halts), 0)
}
