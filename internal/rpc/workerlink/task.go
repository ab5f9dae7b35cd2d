package workerlink

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/wakeup"
)

// An unacknowledged result or an unanswered request for runs is sent again after resendInterval. That doubles with each
// repetition in a session, up to maxResendDoublingCount times, so that repetitions do not fill a slow link.
const (
	resendInterval         = 3 * time.Second
	maxResendDoublingCount = 4
)

// Execution is a worker's computation of one task. No method may block or call the Task.
type Execution interface {
	// DescribeProgress returns the fields that only the execution knows.
	DescribeProgress() *twinv1.TaskProgress
	// ApplyUpdate passes a further assignment of the task.
	ApplyUpdate(*twinv1.Assignment)
	// ReceiveRunResult passes the result of a run from Task.RequestRuns, possibly more than once.
	ReceiveRunResult(*twinv1.TaskResult)
	Cancel()
}

// Task is an assignment from its receipt until its result is acknowledged.
type Task struct {
	Assignment *twinv1.Assignment

	client    *Client
	execution Execution
	startTime time.Time
	// message is the task's result, else its requests for runs, else nil. sendTime is zero until it is sent.
	message  *twinv1.SessionRequest
	sendTime time.Time
	// sentRequests is the last list of requests that the session from sessionStart has sent, and resendCount counts its repetitions.
	sentRequests []*twinv1.RunRequest
	sessionStart time.Time
	resendCount  int
}

// RequestRuns replaces the runs for which the task waits. A control precedes its pair, and the two have at most
// MaxPayloadBytes. The leader gets the requests that fit in the window, and the others as it answers those.
func (t *Task) RequestRuns(requests []*twinv1.RunRequest, isExecuting bool) {
	t.setMessage(t.newRequestMessage(requests, isExecuting))
}

func (t *Task) newRequestMessage(requests []*twinv1.RunRequest, isExecuting bool) *twinv1.SessionRequest {
	message := &twinv1.RunRequests{TaskId: t.Assignment.GetTask().GetId(), Requests: requests, Executing: isExecuting}
	return &twinv1.SessionRequest{Message: &twinv1.SessionRequest_RunRequests{RunRequests: message}}
}

// countWindowRequests returns the length of the prefix of requests that one message lists. It includes the first pair.
func countWindowRequests(requests []*twinv1.RunRequest) (count int) {
	sizeBytes := 0
	for index, request := range requests {
		if sizeBytes += proto.Size(request); count > 0 && sizeBytes > maxRequestWindowBytes {
			return count
		}
		if request.GetKind() != twinv1.TaskKind_TASK_KIND_CONTROL {
			count = index + 1
		}
	}
	return len(requests)
}

// takeMessage returns the part of t.message that is sent: the window of its requests, without the runs that the leader has.
func (t *Task) takeMessage() *twinv1.SessionRequest {
	if t.isFinished() {
		return t.message
	}
	isSent := map[string]bool{}
	for _, request := range t.sentRequests {
		isSent[request.GetId()] = true
	}
	requests := t.message.GetRunRequests().GetRequests()
	t.sentRequests = slices.Clone(requests[:countWindowRequests(requests)])
	for index, request := range t.sentRequests {
		if isSent[request.GetId()] {
			t.sentRequests[index] = proto.CloneOf(request)
			t.sentRequests[index].Run = nil
		}
	}
	return t.newRequestMessage(t.sentRequests, t.message.GetRunRequests().GetExecuting())
}

// Finish completes result with the task's identity and duration, and reports it. It is the task's last call.
func (t *Task) Finish(result *twinv1.TaskResult) {
	if size := proto.Size(result); size > MaxPayloadBytes {
		message := fmt.Sprintf("the result has %d bytes: expected at most %d", size, MaxPayloadBytes)
		result = &twinv1.TaskResult{Failure: &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_PERMANENT, Message: message}}
	}
	result.Task, result.ElapsedSeconds = t.Assignment.GetTask(), time.Since(t.startTime).Seconds()
	t.setMessage(&twinv1.SessionRequest{Message: &twinv1.SessionRequest_Result{Result: result}})
}

// ReplaceExecution makes execution receive the task's further calls.
func (t *Task) ReplaceExecution(execution Execution) {
	t.client.mutex.Lock()
	defer t.client.mutex.Unlock()
	t.execution = execution
}

func (t *Task) setMessage(message *twinv1.SessionRequest) {
	t.client.mutex.Lock()
	t.message, t.sendTime, t.resendCount = message, time.Time{}, 0
	t.client.mutex.Unlock()
	wakeup.Send(t.client.sendRequests)
}

func (t *Task) isFinished() bool { return t.message.GetResult() != nil }

func (c *Client) addTask(assignment *twinv1.Assignment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if existing := c.tasks[assignment.GetTask().GetId()]; existing != nil {
		existing.execution.ApplyUpdate(assignment)
		existing.sendTime, existing.sentRequests = time.Time{}, nil // The leader may have dropped the message.
		return
	}
	added := &Task{Assignment: assignment, client: c, startTime: time.Now()}
	added.execution = c.worker.StartTask(added)
	c.tasks[assignment.GetTask().GetId()] = added
}

func (c *Client) findExecution(taskID string) Execution {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if found := c.tasks[taskID]; found != nil {
		return found.execution
	}
	return nil
}

// deliverRunResult also withdraws the request, which a new leader would otherwise execute again.
func (c *Client) deliverRunResult(answer *twinv1.RunResult) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	t := c.tasks[answer.GetTaskId()]
	if t == nil || t.message.GetRunRequests() == nil {
		return
	}
	// The previous message is immutable, because a session may be encoding it.
	previous := t.message.GetRunRequests()
	requests := previous.GetRequests()
	isLimited := countWindowRequests(requests) < len(requests)
	var remaining []*twinv1.RunRequest
	for index, request := range requests {
		if request.GetId() != answer.GetResult().GetTask().GetId() {
			remaining = append(remaining, request)
		} else if isLimited && index > 0 && requests[index-1].GetKind() == twinv1.TaskKind_TASK_KIND_CONTROL {
			remaining = remaining[:len(remaining)-1] // A control gets no answer, and would stay in the window.
		}
	}
	if isLimited {
		t.sendTime = time.Time{}
		wakeup.Send(c.sendRequests)
	}
	t.message = t.newRequestMessage(remaining, previous.GetExecuting())
	t.execution.ReceiveRunResult(answer.GetResult())
}

// removeFinishedTask ignores a running task, whose acknowledgment refers to an earlier task with the same ID.
func (c *Client) removeFinishedTask(taskID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if found := c.tasks[taskID]; found != nil && found.isFinished() {
		delete(c.tasks, taskID)
	}
}

// CountTasks returns the number of tasks that run or await acknowledgment.
func (c *Client) CountTasks() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.tasks)
}

// ListExecutions returns the executions of the unfinished tasks, oldest first.
func (c *Client) ListExecutions() (executions []Execution) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, t := range slices.SortedFunc(maps.Values(c.tasks), func(a, b *Task) int { return a.startTime.Compare(b.startTime) }) {
		if !t.isFinished() {
			executions = append(executions, t.execution)
		}
	}
	return executions
}

func (c *Client) describeTasks() (descriptions []*twinv1.TaskProgress) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id, t := range c.tasks {
		progress := t.execution.DescribeProgress()
		progress.TaskId, progress.ElapsedSeconds, progress.Finished = id, time.Since(t.startTime).Seconds(), t.isFinished()
		descriptions = append(descriptions, progress)
	}
	return descriptions
}

// takeDueMessages returns the messages that the session which began at sessionStart has not sent, or has not sent
// recently, and whether any task is unfinished.
func (c *Client) takeDueMessages(sessionStart time.Time) (messages []*twinv1.SessionRequest, isBusy bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	for _, t := range c.tasks {
		isBusy = isBusy || !t.isFinished()
		if !t.sessionStart.Equal(sessionStart) {
			t.sessionStart, t.sendTime, t.sentRequests, t.resendCount = sessionStart, time.Time{}, nil, 0
		}
		if !t.sendTime.IsZero() && now.Sub(t.sendTime) > resendInterval<<min(t.resendCount, maxResendDoublingCount) {
			t.sendTime, t.sentRequests = time.Time{}, nil
			t.resendCount++
		}
		if t.message != nil && t.sendTime.IsZero() {
			t.sendTime = now
			messages = append(messages, t.takeMessage())
		}
	}
	return messages, isBusy
}
