package workerlink

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

const leaderFrameBytes = 16 << 20

type idleExecution struct{ Execution }

func (idleExecution) ReceiveRunResult(*twinv1.TaskResult) {}

func newTestTask() *Task {
	client := NewClient(nil, nil, nil, nil)
	client.tasks["task"] = &Task{Assignment: &twinv1.Assignment{Task: &twinv1.TaskIdentity{Id: "task"}}, client: client, execution: idleExecution{}}
	return client.tasks["task"]
}

func takeMessage(t *testing.T, task *Task) *twinv1.SessionRequest {
	t.Helper()
	messages, _ := task.client.takeDueMessages(time.Time{})
	if len(messages) != 1 || proto.Size(messages[0]) > leaderFrameBytes {
		t.Fatalf("%d messages are due; expected one of at most %d bytes", len(messages), leaderFrameBytes)
	}
	return messages[0]
}

func TestLargeRunRequestsReachTheLeaderInSeveralMessages(t *testing.T) {
	const pairCount = 8
	task, run := newTestTask(), make([]byte, 3<<20)
	var requests []*twinv1.RunRequest
	for index := range pairCount {
		requests = append(requests,
			&twinv1.RunRequest{Id: fmt.Sprint("control-", index), Kind: twinv1.TaskKind_TASK_KIND_CONTROL, Run: run},
			&twinv1.RunRequest{Id: fmt.Sprint("pair-", index), Kind: twinv1.TaskKind_TASK_KIND_PAIR, Run: run})
	}
	task.RequestRuns(requests, false)
	for index := range pairCount {
		var ids []string
		for _, request := range takeMessage(t, task).GetRunRequests().GetRequests() {
			ids = append(ids, request.GetId())
		}
		testsupport.AssertEqual(t, "requests", ids, []string{fmt.Sprint("control-", index), fmt.Sprint("pair-", index)})
		task.client.deliverRunResult(&twinv1.RunResult{TaskId: "task", Result: &twinv1.TaskResult{Task: &twinv1.TaskIdentity{Id: ids[1]}}})
	}
}

func TestOversizedResultFailsOnlyItsTask(t *testing.T) {
	task := newTestTask()
	task.Finish(&twinv1.TaskResult{Output: make([]byte, leaderFrameBytes)})
	testsupport.AssertEqual(t, "failure", takeMessage(t, task).GetResult().GetFailure().GetKind(), twinv1.FailureKind_FAILURE_KIND_PERMANENT)
}

func TestRunIsSentOnceUntilItsRequestIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		task, sessionStart := newTestTask(), time.Now()
		listSentRuns := func() (runs []string) {
			messages, _ := task.client.takeDueMessages(sessionStart)
			for _, message := range messages {
				for _, request := range message.GetRunRequests().GetRequests() {
					runs = append(runs, string(request.GetRun()))
				}
			}
			return runs
		}
		requests := []*twinv1.RunRequest{{Id: "1", Run: []byte("first")}, {Id: "2", Run: []byte("second")}}
		task.RequestRuns(requests[:1], false)
		testsupport.AssertEqual(t, "first list", listSentRuns(), []string{"first"})
		task.RequestRuns(requests, false)
		testsupport.AssertEqual(t, "extended list", listSentRuns(), []string{"", "second"})
		for index, expected := range [][]string{{"first", "second"}, nil, {"first", "second"}} {
			time.Sleep(resendInterval + time.Millisecond)
			testsupport.AssertEqual(t, fmt.Sprint("list after interval ", index), listSentRuns(), expected)
		}
		sessionStart = time.Now()
		testsupport.AssertEqual(t, "list of a new session", listSentRuns(), []string{"first", "second"})
	})
}
