package server

import (
	"encoding/json"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestEveryServerAnswersAndVerdictsAreReused(t *testing.T) {
	c := startRehearsalCluster(t, 3, Config{})
	worker := c.startWorker(reportVerdicts("digest", "zone-loss"))
	first := c.waitForStatus(c.submitRehearsal(newRequest(240)), api.StatusFail)
	if len(first.Verdicts) != 3 || !first.Verdicts[0].Saved || first.Verdicts[1].Result != "fail" || len(first.MissingRequired) != 0 || first.CPUSeconds != 6 {
		t.Fatalf("first result: %+v", first)
	}
	for _, address := range c.clientConfig.Servers {
		single := c.newClient(address)
		repeated := testsupport.RequireValue(single.WaitForRehearsal(t.Context(), testsupport.RequireValue(single.SubmitRehearsal(t.Context(), newRequest(240))).ID, nil))
		if !reflect.DeepEqual(repeated.Verdicts, first.Verdicts) || repeated.CPUSeconds != 0 {
			t.Fatalf("result through %s: %+v", address, repeated)
		}
	}
	listed := testsupport.RequireValue(c.operator.ListRehearsals(t.Context(), "operator", 0)).Rehearsals
	if worker.countStartedTasks() != 3 || len(listed) != 4 || listed[3].ID != first.ID {
		t.Fatalf("%d tasks started; list %+v", worker.countStartedTasks(), listed)
	}
	input := testsupport.RequireValue(c.operator.GetRehearsalInput(t.Context(), first.ID))
	if input.Change.Digest() != first.Change || input.Scenarios[1].Digest() != first.Verdicts[1].ScenarioDigest {
		t.Fatalf("input: %+v", input)
	}
}

func TestSubsetNamesMissingRequiredScenarios(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	c.startWorker(reportPass)
	request := newRequest(30)
	request.ScenarioNames = []string{"surge"}
	if result := c.waitForStatus(c.submitRehearsal(request), api.StatusPass); !slices.Equal(result.MissingRequired, []string{"no-fault", "zone-loss"}) {
		t.Fatalf("missing_required: %v", result.MissingRequired)
	}
	// A scenario that only shares a required name satisfies nothing.
	c.requireCode(json.Unmarshal([]byte(`[{"name": "surge"}]`), &request.Scenarios), "")
	if result := c.waitForStatus(c.submitRehearsal(request), api.StatusPass); len(result.MissingRequired) != 3 {
		t.Fatalf("missing_required: %v", result.MissingRequired)
	}
}

func TestInvalidSubmissionsNameTheCause(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	const change = `"change": {"services": ["checkout"], "set": {"startup_time": "1m"}}`
	for body, expected := range map[string]string{
		`{"change_file": {"name": "a.yaml", "text": "services: [checkout]\nset: {startup_tme: 1s}"}}`: "a.yaml:2",
		`{"change": {"services": ["chekout"], "set": {"startup_time": "1m"}}}`:                        "did you mean",
		`{` + change + `, "scenario_names": ["surg"]}`:                                                "unknown scenario",
		`{` + change + `, "scenarios": [{"name": "a"}, {"name": "a"}]}`:                               "two scenarios",
		`{` + change + `, "snapshot": "0123456789"}`:                                                  "does not exist",
		`{` + change + `, "priority": "background"}`:                                                  "priority",
		`{` + change + `, "partitions": -1}`:                                                          "partitions",
		`{` + change + `, "engin": "sequential"}`:                                                     "unknown field",
		`{` + change + `} {}`:                                                                         "not JSON",
		`{}`:                                                                                          "exactly one",
		strings.Repeat("[", 100) + strings.Repeat("]", 100):                                           "nests deeper",
		strings.Repeat(" ", maxJSONBytes+1):                                                           "exceeds",
	} {
		response := c.sendRequest(rawRequest{method: http.MethodPost, path: "/v1/rehearsals", token: c.clientConfig.Token, body: body})
		if response.Error == nil || response.Error.Code.ExitCode() != 2 || !strings.Contains(response.Error.Message, expected) {
			t.Errorf("%.120s: response %s; expected invalid input with %q", body, response.body, expected)
		}
	}
	if status := c.getStatus(); status.QueueDepth != 0 {
		t.Fatalf("queue depth %d", status.QueueDepth)
	}
}

func TestFullQueueRefusesOnlyItsSubmitterAndNotRetries(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{QueueCapacity: 4})
	request := rawRequest{
		method: http.MethodPost, path: "/v1/rehearsals", token: c.clientConfig.Token, requestID: "key", body: string(testsupport.RequireValue(json.Marshal(newRequest(1)))),
	}
	if first, retry := c.sendRequest(request), c.sendRequest(request); first.ID == "" || retry.ID != first.ID {
		t.Fatalf("first response %s, retry %s", first.body, retry.body)
	}
	request.body = strings.Replace(request.body, "{", `{"scenario_names": ["surge"],`, 1)
	c.requireCode(c.sendRequest(request).Error, api.CodeConflict)
	_, err := c.operator.SubmitRehearsal(t.Context(), newRequest(2))
	if c.requireCode(err, api.CodeOverloaded); api.ConvertError(err).RetryAfterSeconds <= 0 {
		t.Fatalf("refusal without a retry time: %#v", err)
	}
	testsupport.RequireValue(c.newClientWithRole("alice", api.RoleProposer).SubmitRehearsal(t.Context(), newRequest(2)))
	if canceled := testsupport.RequireValue(c.operator.CancelRehearsals(t.Context(), "operator")).Rehearsals; len(canceled) != 1 || canceled[0].Status != api.StatusIncomplete {
		t.Fatalf("canceled: %+v", canceled)
	}
	c.submitRehearsal(newRequest(2))
}

func TestPartialRehearsalNeverPasses(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	worker := c.startWorker(reportPassExcept("surge"))
	id := c.submitRehearsal(newRequest(30))
	canceled := testsupport.RequireValue(c.operator.WaitForRehearsal(t.Context(), id, func(progress api.Rehearsal) {
		if len(progress.Verdicts) == 2 && progress.Status == api.StatusRunning {
			_, err := c.newClientWithRole("alice", api.RoleProposer).CancelRehearsal(t.Context(), id)
			c.requireCode(err, api.CodeForbidden)
			testsupport.RequireValue(c.operator.CancelRehearsal(t.Context(), id))
		}
	}))
	if canceled.Status != api.StatusIncomplete || canceled.Error.Code != api.CodeCanceled || !slices.Equal(canceled.MissingRequired, []string{"surge"}) {
		t.Fatalf("canceled rehearsal: %+v", canceled)
	}
	request := newRequest(30)
	request.TimeoutSeconds = 0.2
	c.requireCode(c.waitForStatus(c.submitRehearsal(request), api.StatusIncomplete).Error, api.CodeTimeout)
	c.waitUntil("the worker's tasks are canceled", worker.isIdle)

	worker.setEvaluate(reportPass)
	c.waitForStatus(c.submitRehearsal(newRequest(30)), api.StatusPass)
	c.waitForStatus(id, api.StatusIncomplete)
}

func TestNoReuseComparesWithSavedVerdict(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	worker := c.startWorker(reportPass)
	request := newRequest(30)
	c.waitForStatus(c.submitRehearsal(request), api.StatusPass)
	request.RunOptions = api.RunOptions{NoReuse: true, Partitions: 16}
	if result := c.waitForStatus(c.submitRehearsal(request), api.StatusPass); worker.countStartedTasks() != 6 || result.Verdicts[0].Stats.Partitions != 16 {
		t.Fatalf("%d tasks started; result %+v", worker.countStartedTasks(), result)
	}
	worker.setEvaluate(reportVerdicts("another digest", ""))
	result := c.waitForStatus(c.submitRehearsal(request), api.StatusIncomplete)
	if alarms := c.getStatus().Alarms; len(alarms) != 3 || result.Verdicts[0].TraceDigest != "digest" {
		t.Fatalf("alarms %+v; result %+v", alarms, result)
	}
	c.waitForStatus(c.submitRehearsal(newRequest(30)), api.StatusIncomplete)

	worker.setEvaluate(func(assignment *twinv1.Assignment) *twinv1.TaskResult {
		// The worker repeats the results that raised the alarm until they are acknowledged.
		if assignment.GetTask().GetChangeDigest() != result.Change && assignment.GetAlarmUnixNano() == 0 {
			t.Error("an assignment after the alarm allows the reuse of earlier runs")
		}
		return reportPass(assignment)
	})
	c.waitForStatus(c.submitRehearsal(newRequest(31)), api.StatusPass)
}

func TestAuditOnAnotherPartitioningRaisesAlarm(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{AuditInterval: 100 * time.Millisecond})
	c.startWorker(func(assignment *twinv1.Assignment) *twinv1.TaskResult {
		if assignment.GetNoReuse() && assignment.GetPartitions() != 3 {
			return reportVerdicts("another digest", "")(assignment)
		}
		return reportPass(assignment)
	})
	request := newRequest(30)
	request.Partitions = 3
	result := c.waitForStatus(c.submitRehearsal(request), api.StatusPass)
	c.waitUntil("the audit raises an alarm", func() bool {
		alarms := c.getStatus().Alarms
		return len(alarms) > 0 && alarms[0].Change == result.Change
	})
}

func TestNondeterministicControllerIsQuarantined(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	c.startWorker(func(assignment *twinv1.Assignment) *twinv1.TaskResult {
		return &twinv1.TaskResult{Task: assignment.GetTask(), Failure: &twinv1.TaskFailure{
			Kind: twinv1.FailureKind_FAILURE_KIND_NONDETERMINISTIC_CONTROLLER, ControllerDigest: "abc", Message: "autoscaler is nondeterministic",
		}}
	})
	result := c.waitForStatus(c.submitRehearsal(newRequest(30)), api.StatusIncomplete)
	if quarantines := c.getStatus().Quarantines; len(quarantines) != 1 || !strings.Contains(result.Error.Message, "autoscaler") {
		t.Fatalf("quarantines %+v; error %v", quarantines, result.Error)
	}
}

func TestContradictoryResultIsNotSaved(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	c.startWorker(func(assignment *twinv1.Assignment) *twinv1.TaskResult {
		result := reportVerdicts("digest", getScenarioName(assignment))(assignment)
		result.Passed = true
		return result
	})
	if result := c.waitForStatus(c.submitRehearsal(newRequest(30)), api.StatusIncomplete); len(result.Verdicts) != 0 {
		t.Fatalf("verdicts: %+v", result.Verdicts)
	}
}
