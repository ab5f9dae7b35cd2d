package server

import (
	"reflect"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func (c *testCluster) requireRefusalByAlarm(result api.Rehearsal) {
	c.Helper()
	_, err := c.operator.StartRollout(c.Context(), api.RolloutRequest{Rehearsal: result.ID})
	if !api.HasCode(err, api.CodeGateRefused) || !strings.Contains(err.Error(), "determinism alarm") {
		c.Fatalf("the start of rehearsal %s has error %v, expected a refusal because of a determinism alarm", result.ID, err)
	}
}

func TestVerdictsFromRunsBeforeAnAlarmOpenNoGateUntilTheyAreConfirmed(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	worker := c.startWorker(reportPass)
	c.waitForStatus(c.submitRehearsal(newRequest(30)), api.StatusPass)
	saved := c.waitForStatus(c.submitRehearsal(newRequest(31)), api.StatusPass)
	testsupport.RequireValue(c.operator.ApproveRehearsal(t.Context(), saved.ID, "the recording is old"))

	// This rehearsal's tasks start before the alarm, and end after it.
	worker.setEvaluate(reportNothing)
	runningID := c.submitRehearsal(newRequest(32))
	c.waitUntil("the tasks have started", func() bool { return worker.countStartedTasks() == 9 })
	worker.setEvaluate(func(assignment *twinv1.Assignment) *twinv1.TaskResult {
		if assignment.GetNoReuse() {
			return reportVerdicts("another digest", "")(assignment)
		}
		return nil
	})
	repeated := newRequest(30)
	repeated.NoReuse = true
	c.waitForStatus(c.submitRehearsal(repeated), api.StatusIncomplete)
	worker.setEvaluate(reportPass)
	c.requireRefusalByAlarm(saved)
	c.requireRefusalByAlarm(c.waitForStatus(runningID, api.StatusPass))

	worker.setEvaluate(reportVerdicts("another digest", ""))
	c.requireRefusalByAlarm(c.waitForStatus(c.submitRehearsal(newRequest(32)), api.StatusIncomplete))

	worker.setEvaluate(reportPass)
	startedCount := worker.countStartedTasks()
	confirmed := c.waitForStatus(c.submitRehearsal(newRequest(31)), api.StatusPass)
	if count := worker.countStartedTasks() - startedCount; count != 3 || !reflect.DeepEqual(confirmed.Verdicts, saved.Verdicts) {
		t.Fatalf("%d tasks gave %+v, expected 3 tasks and the saved verdicts %+v", count, confirmed.Verdicts, saved.Verdicts)
	}
	if _, err := c.operator.StartRollout(t.Context(), api.RolloutRequest{Rehearsal: saved.ID}); err != nil {
		t.Fatalf("the start on confirmed verdicts has error %v", err)
	}
}
