package scheduler

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// task is one execution that rehearsals, an audit or a prewarm wait for. It is
// queued, has attempts, or has a result that is being saved.
type task struct {
	identity   *twinv1.TaskIdentity
	input      *Input
	scenario   Scenario
	rehearsals []*rehearsal
	flow       *flow
	group      *affinityGroup
	cost       *scenarioCost

	// startBy is the acceptance time less the predicted duration, so long tasks start first.
	startBy  time.Time
	isQueued bool
	// readyAt is when the task entered the queue, plus any retry backoff.
	readyAt      time.Time
	attempts     []*attempt
	savingResult *twinv1.TaskResult

	// interruptionCount counts the attempts that failed or were lost with their worker.
	interruptionCount int
	failureCount      int
	lastFailedWorker  *worker
	checkpointHolders []string
	// expectsViolation makes the next attempt execute all of its runs at once, as full runs.
	expectsViolation bool
}

// attempt is a task's execution on one worker.
type attempt struct {
	task      *task
	worker    *worker
	slot      slotKind
	startedAt time.Time
	// sequence is the assignment's number in the worker's session; zero if the attempt is older.
	sequence uint64
	// isWarm reports that the worker had, or could fetch, the scenario's control run at the start.
	isWarm bool
	// hadBase is isWarm for a relative scenario, whose control starts from the fault-free one.
	hadBase bool
	// computesControl reports that the attempt is its worker's first of the affinity group.
	computesControl bool
	progress        *twinv1.TaskProgress

	demands []*demand
	// isDemanding reports that the attempt is in Scheduler.demanding. The others stay set once it has
	// demanded any run, or a replicate.
	isDemanding, hasDelegated, hasViolation bool
}

// newTask returns a task whose ID depends only on what it computes. Identical
// requests thus share a task, and a new leader recognizes running ones.
func newTask(kind twinv1.TaskKind, input *Input, scenario Scenario, rehearsalID string) *task {
	digest := sha256.Sum256(fmt.Appendln(make([]byte, 0, 512), int32(kind), input.SnapshotID, input.ChangeDigest, scenario.Digest, input.Options, rehearsalID))
	return &task{input: input, scenario: scenario, identity: &twinv1.TaskIdentity{
		Id: hex.EncodeToString(digest[:16]), Kind: kind, RehearsalId: rehearsalID,
		SnapshotId: input.SnapshotID, ChangeDigest: input.ChangeDigest, ScenarioDigest: scenario.Digest,
	}}
}

// hasAffinity reports whether t needs, on its own worker, a control run that other rehearsals use too.
func (t *task) hasAffinity() bool {
	needsOnlyResult := (t.input.IsFleetWide || t.expectsViolation) && t.canDelegate()
	return !t.input.Options.NoReuse && !t.scenario.IsRelative && !needsOnlyResult
}

func (t *task) isPaced() bool { return t.input.Options.Speed > 0 }

func (t *task) isPrewarm() bool { return t.identity.Kind == twinv1.TaskKind_TASK_KIND_PREWARM }

func (t *task) findAttempt(w *worker) *attempt {
	for _, a := range t.attempts {
		if a.worker == w {
			return a
		}
	}
	return nil
}

func (s *Scheduler) addTask(now time.Time, t *task, owner *flow, acceptedAt time.Time) {
	t.flow, t.readyAt = owner, now
	t.group = s.getAffinityGroup(now, t.input, t.scenario.Digest)
	t.cost = s.costs.getScenarioCost(t.scenario.Digest, t.input.HostCount)
	t.startBy = acceptedAt.Add(-time.Duration(t.predictSeconds(len(t.group.holdings) > 0) * float64(time.Second)))
	t.group.snapshot.taskCount++
	owner.taskCount++
	owner.enqueueTask(t)
	s.tasks[t.identity.Id] = t
}

func (s *Scheduler) removeTask(t *task) {
	s.stopTask(t)
	t.flow.taskCount--
	t.group.snapshot.taskCount--
	delete(s.tasks, t.identity.Id)
}

// stopTask takes t out of the queue and cancels its attempts.
func (s *Scheduler) stopTask(t *task) {
	t.flow.dequeueTask(t)
	for len(t.attempts) > 0 {
		s.sendCancellation(t.attempts[0].worker, t.identity.Id)
		t.attempts[0].detach()
	}
}

// startAttempt records that w executes t.
func (t *task) startAttempt(now time.Time, w *worker) *attempt {
	a := &attempt{task: t, worker: w, slot: t.selectSlot(w), startedAt: now}
	a.hadBase = t.scenario.IsRelative && w.speed.baseSnapshotID == t.input.SnapshotID
	if t.hasAffinity() {
		held := w.holdings[t.group]
		if a.computesControl = held == nil; a.computesControl {
			held = t.group.addHolder(w, t.predictSeconds(true))
		}
		a.isWarm = held.isReady
	} else if holder := t.findControlHolder(""); holder != nil {
		a.isWarm = holder.holdings[t.group].isReady && w.hasSnapshot(t.input)
	}
	t.flow.dequeueTask(t)
	t.attempts = append(t.attempts, a)
	w.attempts = append(w.attempts, a)
	w.usedSlots[a.slot]++
	t.flow.runningCount++
	t.flow.lastStart, t.group.lastStart = now, now
	for _, r := range t.rehearsals {
		r.hasStarted = true
	}
	return a
}

func (a *attempt) detach() {
	a.dropDemands()
	a.task.attempts = removeElement(a.task.attempts, a)
	a.worker.attempts = removeElement(a.worker.attempts, a)
	a.worker.usedSlots[a.slot]--
	a.task.flow.runningCount--
}

// interrupt ends an attempt that has no verdict. If it was the task's last one,
// the task is queued again, to start at readyAt or later.
func (a *attempt) interrupt(readyAt time.Time) {
	a.detach()
	a.task.interruptionCount++
	if len(a.task.attempts) == 0 {
		a.task.readyAt = readyAt
		a.task.flow.enqueueTask(a.task)
	}
}
