package scheduler

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
)

// taskPlan describes what a simulated verdict costs, in core-seconds.
type taskPlan struct {
	control, candidate float64
	// batches holds the number of further pairs that the verdict needs after each of its steps.
	batches []int
	// spreads reports that the candidate of a narrow change is a full run.
	spreads bool
	// group is the time of the candidate on a group.
	group float64
	// untilSpread is the time after which a candidate spreads, unless it is 0.
	untilSpread float64
}

// simulatedWorker follows the protocol of package workerlink and the order of package runqueue. It never evicts a control.
type simulatedWorker struct {
	address   string
	bootID    uint64
	coreCount int
	// speed is the share of a core that each run gets. A frozen worker also sends nothing.
	speed                float64
	isFrozen, isDraining bool
	loadDuration         time.Duration
	// isDivided makes the workers of a group execute one task at a time.
	isDivided        bool
	isDiskStalled    bool
	memoryLimitBytes uint64
	// reportsOnlyFinishedLogs omits from the heartbeats the controls that the worker still computes.
	reportsOnlyFinishedLogs bool

	session                 SessionID
	assignmentsReceived     uint64
	nextHeartbeat, loadedAt time.Time
	preloadID               string
	tasks                   []*simulatedTask
	// controlSeconds holds the remaining work of each control run that was started.
	controlSeconds          map[uint64]float64
	cpuSeconds, busySeconds float64
	// storedPairs has the result of getPairsKey for each verdict that the worker has computed.
	storedPairs []string
}

type simulatedTask struct {
	*twinv1.Assignment
	plan       taskPlan
	controlKey uint64
	// controlHolder is the worker from which the task gets its control.
	controlHolder                                *simulatedWorker
	remainingSeconds, cpuSeconds, elapsedSeconds float64
	// pairCount counts the requested pairs, and requests holds the unanswered ones.
	pairCount int
	requests  []*twinv1.RunRequest
	result    *twinv1.TaskResult
}

func (t *simulatedTask) stopsOnSpread() bool { return t.Short && t.plan.spreads }

// getPairsKey is equal for all changes that multiply no key.
func (t *simulatedTask) getPairsKey() string {
	return fmt.Sprint(t.Task.ScenarioDigest, bytes.Contains(t.ChangeJson, []byte("multiply")))
}

// awaitsPace reports whether t has its result on a divided fleet, and withholds it.
func (w *simulatedWorker) awaitsPace(t *simulatedTask) bool {
	return w.isDivided && t.Speed > 0 && t.remainingSeconds <= 0 && t.elapsedSeconds < testRecordingSeconds/t.Speed
}

func (w *simulatedWorker) restart() {
	w.bootID++
	w.session, w.tasks, w.controlSeconds = 0, nil, map[uint64]float64{}
}

func (s *simulation) reportState(w *simulatedWorker) {
	if w.session == 0 {
		w.session, w.assignmentsReceived, w.nextHeartbeat = SessionID(len(s.sessions)+1), 0, s.now
		s.sessions[w.session] = w
	}
	if len(w.tasks) > 0 && s.now.Sub(w.nextHeartbeat)%workerlink.KeepAliveInterval == 0 {
		s.scheduler.ReceiveKeepAlive(s.now, w.session)
	}
	if s.now.Before(w.nextHeartbeat) && !s.now.Equal(w.loadedAt) {
		return
	}
	w.nextHeartbeat = s.now.Add(workerlink.HeartbeatInterval)
	heartbeat := &twinv1.Heartbeat{
		Address: w.address, BootId: w.bootID, Cores: uint32(w.coreCount), Draining: w.isDraining, AssignmentsReceived: w.assignmentsReceived,
		CpuSeconds: w.cpuSeconds, BusyCoreSeconds: w.busySeconds, ControlKeys: slices.Collect(maps.Keys(w.controlSeconds)),
		DiskStalled: w.isDiskStalled, MemoryLimitBytes: w.memoryLimitBytes,
	}
	if w.reportsOnlyFinishedLogs {
		heartbeat.ControlKeys = slices.DeleteFunc(heartbeat.ControlKeys, func(key uint64) bool { return w.controlSeconds[key] > 0 })
	}
	if !s.now.Before(w.loadedAt) {
		heartbeat.SnapshotIds = []string{w.preloadID}
	}
	if w.isDivided {
		heartbeat.DividedSnapshotIds = heartbeat.SnapshotIds
	}
	for _, t := range w.tasks {
		heartbeat.Tasks = append(heartbeat.Tasks, &twinv1.TaskProgress{
			TaskId: t.Task.Id, ElapsedSeconds: t.elapsedSeconds, CpuSeconds: t.cpuSeconds, Finished: t.result != nil,
			CheckpointHolders: []string{"peer-of-" + w.address}, WaitsForPeers: w.isDivided, AwaitsPace: w.awaitsPace(t),
		})
	}
	s.scheduler.ReceiveHeartbeat(s.now, w.session, heartbeat)
	for _, t := range w.tasks {
		s.sendTaskMessage(w, t)
	}
}

func (s *simulation) sendTaskMessage(w *simulatedWorker, t *simulatedTask) {
	if t.result != nil {
		s.scheduler.ReceiveResult(s.now, w.session, t.result)
	} else if len(t.requests) > 0 {
		s.scheduler.ReceiveRunRequests(s.now, w.session, &twinv1.RunRequests{TaskId: t.Task.Id, Requests: t.requests})
	}
}

// listRunningTasks returns the tasks that have a core. One task computes a missing control run, and the others wait for it.
func (w *simulatedWorker) listRunningTasks() (running []*simulatedTask) {
	tasks := slices.SortedStableFunc(slices.Values(w.tasks), func(a, b *simulatedTask) int { return cmp.Compare(a.Priority, b.Priority) })
	var activeControls []uint64
	var freeForShort, freeForLong, freeForStarved int
	for index, t := range tasks {
		if index == 0 || t.Priority != tasks[index-1].Priority {
			freeForShort, freeForLong, freeForStarved = w.coreCount-len(running), w.coreCount-len(running), 1
		}
		computesControl := w.computesControl(t)
		if t.result != nil || t.Speed > 0 || slices.Contains(activeControls, t.controlKey) || !computesControl && t.remainingSeconds <= 0 {
			continue
		}
		if computesControl {
			activeControls = append(activeControls, t.controlKey)
		}
		freeCount := &freeForLong
		if !computesControl && (t.plan.candidate < t.plan.control || t.stopsOnSpread()) {
			freeCount = &freeForShort
		}
		isStarvedWaiter := func(other *simulatedTask) bool { return other.Starved && other.controlKey == t.controlKey }
		if *freeCount <= 0 && (t.Starved || computesControl && slices.ContainsFunc(w.tasks, isStarvedWaiter)) {
			freeCount = &freeForStarved
		}
		if *freeCount > 0 {
			*freeCount--
			running = append(running, t)
		}
	}
	return running
}

func (w *simulatedWorker) computesControl(t *simulatedTask) bool {
	return t.controlHolder == w && w.controlSeconds[t.controlKey] > 0
}

// executeTasks advances w's tasks by one step.
func (s *simulation) executeTasks(w *simulatedWorker) {
	running := w.listRunningTasks()
	if w.isDivided {
		running = s.listGroupTurn(w)
	}
	busySeconds := simulationStep.Seconds() * float64(min(len(running), w.coreCount))
	w.busySeconds += busySeconds
	w.cpuSeconds += w.speed * busySeconds
	for _, t := range running {
		work := w.speed * busySeconds / float64(len(running))
		t.cpuSeconds += work
		if w.computesControl(t) {
			w.controlSeconds[t.controlKey] -= work
		} else {
			t.remainingSeconds -= work
		}
	}
	for _, t := range w.tasks {
		t.elapsedSeconds += simulationStep.Seconds()
		if t.Speed > 0 && !w.isDivided {
			t.remainingSeconds -= simulationStep.Seconds()
		}
		if w.awaitsPace(t) {
			s.scheduler.ReceiveRunRequests(s.now, w.session, &twinv1.RunRequests{TaskId: t.Task.Id})
			continue
		}
		if t.result != nil || t.remainingSeconds > 0 || len(t.requests) > 0 {
			continue
		}
		if remaining, isHeld := t.controlHolder.controlSeconds[t.controlKey]; isHeld && remaining <= 0 && !t.controlHolder.isFrozen {
			s.requestBatchOrFinish(w, t)
		} else if t.elapsedSeconds > t.plan.candidate+t.plan.control {
			s.startControl(w, t)
		}
	}
}

func (s *simulation) startControl(w *simulatedWorker, t *simulatedTask) {
	t.controlHolder = w
	if _, isStarted := w.controlSeconds[t.controlKey]; !isStarted {
		w.controlSeconds[t.controlKey] = t.plan.control
		s.controlCount++
	}
}

func (s *simulation) requestBatchOrFinish(w *simulatedWorker, t *simulatedTask) {
	if t.stopsOnSpread() {
		t.result = &twinv1.TaskResult{Task: t.Task, Spread: &twinv1.Reuse{ControlKey: t.controlKey}}
		s.sendTaskMessage(w, t)
		return
	}
	if len(t.plan.batches) == 0 {
		s.finishTask(w, t, s.getFailure(w, t.Task))
		return
	}
	for range t.plan.batches[0] {
		t.pairCount++
		pair := &twinv1.RunRequest{
			Id: fmt.Sprint(t.Task.Id, "/", t.pairCount), Kind: twinv1.TaskKind_TASK_KIND_PAIR, Run: []byte(t.Task.Id),
			Reuse: &twinv1.Reuse{
				ControlKey: xxhash.Sum64String(fmt.Sprint(t.Task.ScenarioDigest, "/", t.pairCount)), Differential: t.plan.candidate < t.plan.control/2,
			},
			Probability: 1, PredictedCosts: &twinv1.RunCosts{ControlSeconds: t.plan.control, CandidateSeconds: t.plan.candidate},
		}
		if !pair.Reuse.Differential {
			t.requests = append(t.requests, &twinv1.RunRequest{
				Id: fmt.Sprint(pair.Reuse.ControlKey), Kind: twinv1.TaskKind_TASK_KIND_CONTROL, Run: pair.Run, Reuse: pair.Reuse,
				Probability: 1, PredictedCosts: pair.PredictedCosts,
			})
		}
		t.requests = append(t.requests, pair)
	}
	s.pairPlans[t.Task.Id] = taskPlan{control: t.plan.control, candidate: t.plan.candidate}
	t.plan.batches = t.plan.batches[1:]
	s.sendTaskMessage(w, t)
}

func (s *simulation) finishTask(w *simulatedWorker, t *simulatedTask, failure *twinv1.TaskFailure) {
	w.storedPairs = append(w.storedPairs, t.getPairsKey())
	t.result = &twinv1.TaskResult{
		Task: t.Task, Failure: failure, Passed: !s.isHarmful(t.Task), CpuSeconds: t.cpuSeconds,
		Costs: &twinv1.RunCosts{ControlSeconds: t.plan.control, CandidateSeconds: t.plan.candidate},
	}
	s.sendTaskMessage(w, t)
}

func (s *simulation) deliverMessage(w *simulatedWorker, response *twinv1.SessionResponse) {
	taskID := cmp.Or(response.GetAssignment().GetTask().GetId(), response.GetCancellation().GetTaskId(),
		response.GetResultAck().GetTaskId(), response.GetRunResult().GetTaskId())
	index := slices.IndexFunc(w.tasks, func(t *simulatedTask) bool { return t.Task.Id == taskID })
	switch {
	case response.GetPreload() != nil && w.preloadID != response.GetPreload().GetSnapshotId():
		w.preloadID, w.loadedAt = response.GetPreload().GetSnapshotId(), s.now.Add(simulationStep+w.loadDuration.Truncate(simulationStep))
	case response.GetAssignment() != nil:
		w.assignmentsReceived++
		s.assignments = append(s.assignments, response.GetAssignment())
		if index < 0 {
			s.startTask(w, response.GetAssignment())
		} else {
			w.tasks[index].Priority = response.GetAssignment().GetPriority()
			w.tasks[index].Starved = w.tasks[index].Starved || response.GetAssignment().GetStarved()
			s.selectControlHolder(w, w.tasks[index], response.GetAssignment().GetControlHolder())
		}
	case index < 0:
	case w.tasks[index].result != nil:
		if response.GetResultAck() != nil {
			w.tasks = slices.Delete(w.tasks, index, index+1)
		}
	case response.GetCancellation() != nil:
		s.finishTask(w, w.tasks[index], &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_CANCELED})
	case response.GetRunResult() != nil:
		s.receiveRunResult(w, w.tasks[index], response.GetRunResult().GetResult())
	}
}

func (s *simulation) receiveRunResult(w *simulatedWorker, t *simulatedTask, result *twinv1.TaskResult) {
	if result.GetFailure() != nil {
		s.finishTask(w, t, &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_PERMANENT, Message: result.GetFailure().GetMessage()})
	}
	if index := slices.IndexFunc(t.requests, func(request *twinv1.RunRequest) bool { return request.Id == result.Task.Id }); index >= 0 {
		controlKey := t.requests[index].Reuse.ControlKey
		t.requests = slices.DeleteFunc(t.requests, func(request *twinv1.RunRequest) bool { return request.Reuse.ControlKey == controlKey })
	}
}

func (s *simulation) startTask(w *simulatedWorker, assignment *twinv1.Assignment) {
	t := &simulatedTask{Assignment: assignment, plan: s.pairPlans[string(assignment.GetRun())]}
	if assignment.GetRun() == nil {
		t.plan = s.getPlan(assignment.GetTask())
	}
	if t.Task.Kind == twinv1.TaskKind_TASK_KIND_CONTROL {
		t.plan = taskPlan{control: t.plan.control}
	}
	t.remainingSeconds, t.controlKey = t.plan.candidate, cmp.Or(t.Reuse.GetControlKey(), xxhash.Sum64String(t.Task.Id))
	if isStored := t.ChangeJson != nil && slices.Contains(w.storedPairs, t.getPairsKey()); isStored || t.Lookup {
		t.result, w.tasks = &twinv1.TaskResult{Task: t.Task, Spread: t.Reuse}, append(w.tasks, t)
		if isStored {
			t.result = &twinv1.TaskResult{Task: t.Task, Passed: true}
		}
		s.sendTaskMessage(w, t)
		return
	}
	if t.stopsOnSpread() {
		t.remainingSeconds = cmp.Or(t.plan.untilSpread, t.plan.control/20)
	}
	if len(t.Group) > 0 {
		t.remainingSeconds = cmp.Or(t.plan.group, t.plan.candidate)
	}
	s.selectControlHolder(w, t, assignment.GetControlHolder())
	w.tasks = append(w.tasks, t)
}

func (s *simulation) selectControlHolder(w *simulatedWorker, t *simulatedTask, address string) {
	if index, hasHolder := s.scheduler.findWorkerIndex(address); hasHolder {
		t.controlHolder = s.sessions[s.scheduler.workers[index].session]
	} else {
		s.startControl(w, t)
	}
}
