package scheduler

import (
	"slices"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

const (
	minPeerCount = 16
	// sparePeerCount peers replace those that fail during a task.
	sparePeerCount = 4
	// peerGroupSize is the size of the disjoint groups of workers that name each other first as peers.
	peerGroupSize = 8
	// From lateRehearsalAge, the runs of a rehearsal may use idle cores for shards although others are unfinished.
	lateRehearsalAge = 2 * time.Second
)

// usage says how an attempt uses its worker's cores.
type usage int

const (
	// longUsage is that of a full run.
	longUsage usage = iota
	// shortUsage is that of a differential run. It shares a core with a full run rather than wait for its end.
	shortUsage
	// pacedUsage is that of a run that mostly sleeps.
	pacedUsage
	// noUsage is that of a task that waits for its requested runs.
	noUsage
	usageCount
)

// maxAttemptsPerCore bounds a worker's attempts by usage. The second short attempt waits on the worker, which
// would otherwise idle for a round trip after each.
var maxAttemptsPerCore = [usageCount]int{longUsage: 1, shortUsage: 2, pacedUsage: 8}

// A worker whose full runs take under maxSpareRunSeconds gets a spare long attempt for every coresPerSpareAttempt cores. Beside
// longer runs the gaps between attempts are negligible, and the wait is not. journal/spare-attempts.md has the measurements.
const coresPerSpareAttempt, maxSpareRunSeconds = 2, 1

// maxSpreadRunsPerCore bounds the short attempts that have become long without ending, as those of analyses do.
const maxSpreadRunsPerCore = 3

// attempt is a task's execution on one worker.
type attempt struct {
	task   *task
	worker *worker
	// The attempt is counted in flow.runningCount, and in worker.attemptCounts under level and usage.
	flow      *flow
	level     int
	usage     usage
	startedAt time.Time
	// sequence is the assignment's number in the worker's session; zero if the attempt is older.
	sequence uint64
	// isLookup reports that the attempt ends at once unless its worker has stored the first pair.
	isLookup bool
	// holdsControl reports that the attempt uses the control's log on its worker, and computes it if necessary.
	holdsControl bool
	// controlSource is the worker from which the attempt otherwise fetches the control's result, or nil.
	controlSource *worker
	// groupAddresses lists the other members of the attempt's group, if it has one.
	groupAddresses []string
	progress       *twinv1.TaskProgress
	// isLate reports that a second attempt would probably end sooner.
	isLate       bool
	hasSucceeded bool
	// requestedRuns holds the tasks for which the attempt waits.
	requestedRuns []*task
}

func (t *task) findAttempt(w *worker) *attempt {
	for _, a := range t.attempts {
		if a.worker == w {
			return a
		}
	}
	return nil
}

// selectUsage returns the usage of a new attempt of t on w.
func (t *task) selectUsage(w *worker) usage {
	switch {
	case t.isPaced():
		return pacedUsage
	case w == t.previousWorker || t.isDifferential() && w.controls[t.control]:
		return shortUsage
	default:
		return longUsage
	}
}

// startAttempt records that w executes t.
func (s *Scheduler) startAttempt(now time.Time, t *task, w *worker) *attempt {
	a := &attempt{task: t, worker: w, flow: t.owner.flow, level: t.getLevelIn(t.owner), usage: t.selectUsage(w), startedAt: now, isLookup: w == t.previousWorker}
	a.addToCounts(1)
	t.previousWorker = nil
	if t.control != nil && !a.isLookup {
		a.holdsControl = t.isDifferential() || t.isControl() || w.controls[t.control] || t.control.findHolder() == nil
	}
	if a.holdsControl {
		t.control.addHolder(w)
		t.control.lastStart = now
	}
	t.startCount++
	t.attempts = append(t.attempts, a)
	w.attempts = append(w.attempts, a)
	a.flow.lastStart = now
	for _, j := range t.jobs {
		j.hasStarted = true
	}
	s.updateTask(t)
	return a
}

func (a *attempt) addToCounts(delta int) {
	for level := a.level; level < levelCount; level++ {
		a.worker.attemptCounts[level][a.usage] += delta
	}
	if a.usage != noUsage {
		a.flow.runningCount += delta
	}
}

func (a *attempt) reclassify(f *flow, level int, usage usage) {
	a.addToCounts(-1)
	a.flow, a.level, a.usage = f, level, usage
	a.addToCounts(1)
}

// updatePriority tells the worker of a if a more urgent job, or a promotion, has come to own its task.
func (s *Scheduler) updatePriority(a *attempt) {
	owning, level := a.task.owner.flow, a.task.getLevelIn(a.task.owner)
	if level < a.level || owning.kind == promotionJob && a.flow != owning {
		a.reclassify(owning, level, a.usage)
		s.sendAssignment(a)
	}
}

func (a *attempt) recordResult(result *twinv1.TaskResult) {
	a.hasSucceeded = result.GetFailure() == nil
	if a.hasSucceeded && a.usage == longUsage {
		a.worker.runSeconds.addSample(result.GetCpuSeconds(), costSmoothing)
	}
}

// endAttempt forgets a and withdraws its requests. The caller updates or stops its task.
func (s *Scheduler) endAttempt(a *attempt) {
	a.releaseWorker()
	s.withdrawRequests(a)
}

func (a *attempt) releaseWorker() {
	a.addToCounts(-1)
	a.task.attempts = removeElement(a.task.attempts, a)
	a.worker.attempts = removeElement(a.worker.attempts, a)
}

func (s *Scheduler) withdrawRequests(a *attempt) {
	for _, requested := range a.requestedRuns {
		requested.removeRequester(a)
		s.updateTask(requested)
	}
}

func (s *Scheduler) sendAssignment(a *attempt) {
	t, w, options := a.task, a.worker, a.task.input.Options
	assignment := &twinv1.Assignment{
		Task: t.identity, Run: t.run, Analysis: t.analysis, Priority: uint32(s.selectAssignedLevel(a)), Reuse: t.reuse,
		Short: a.usage == shortUsage, Lookup: a.isLookup, SavesCpu: s.shouldSaveCPU(a), Starved: a.flow.kind == promotionJob,
		Engine: options.Engine, Partitions: uint32(options.Partitions), NoReuse: options.NoReuse, AlarmUnixNano: s.alarmUnixNano,
		ChunkSources: s.getChunkSources(w, t.input.getRecordingID()), CheckpointHolders: t.checkpointHolders, Group: a.groupAddresses,
	}
	if t.run == nil {
		assignment.ChangeJson, assignment.ScenarioJson, assignment.Speed = t.input.ChangeJSON, t.scenario.JSON, options.Speed
	}
	assignment.Peers = s.listPeers(w, t.input.getRecordingID(), max(options.Partitions, minPeerCount)+sparePeerCount)
	if t.control != nil && !a.holdsControl && !a.isLookup && (a.controlSource == nil || a.hasLostControlSource()) {
		a.controlSource = t.control.selectSource()
	}
	if a.controlSource != nil {
		assignment.ControlHolder = a.controlSource.address
	}
	s.sendMessage(w, &twinv1.SessionResponse{Message: &twinv1.SessionResponse_Assignment{Assignment: assignment}})
	w.assignmentsSent++
	a.sequence = w.assignmentsSent
}

func (a *attempt) hasLostControlSource() bool {
	return a.controlSource != nil && !a.controlSource.takesTasks() && a.usage != noUsage
}

// shouldSaveCPU reports whether the idle cores of a's worker are likely to get more useful work than shards of a.
func (s *Scheduler) shouldSaveCPU(a *attempt) bool {
	rehearsalCount := 0
	for _, f := range s.flows {
		if f.kind == rehearsalJob && f.priority <= a.flow.priority {
			rehearsalCount += f.countJobsUpTo(a.level)
		}
	}
	isLate := a.task.startCount > 1 || a.startedAt.Sub(a.task.owner.acceptedAt) > lateRehearsalAge
	return rehearsalCount > 1 && !isLate || a.flow.kind == backgroundJob || a.task.probability < 1
}

// listPeers returns up to count workers: the others of owner's group, and then those that follow it in address order.
// Neighbors tend to share a machine, and they bound each worker's connections in a cluster of any size.
// It omits up to sparePeerCount that still load the recording, as it does failed ones, if a whole group remains.
func (s *Scheduler) listPeers(owner *worker, recordingID string, count int) []string {
	ownerIndex, _ := s.findWorkerIndex(owner.address)
	addresses := make([]string, 0, min(count, len(s.workers)))
	var loading []string
	groupStart := ownerIndex - ownerIndex%peerGroupSize
	groupSize := min(peerGroupSize, len(s.workers)-groupStart)
	for offset := 1; offset < len(s.workers) && len(addresses) < count; offset++ {
		index := (groupStart + offset) % len(s.workers)
		// Each member starts with its successor, so that no worker is the first choice of the whole group.
		if offset < groupSize {
			index = groupStart + (ownerIndex-groupStart+offset)%groupSize
		}
		if w := s.workers[index]; w.takesTasks() {
			if addresses = append(addresses, w.address); w.isPreloading(recordingID) {
				loading = append(loading, w.address)
			}
		}
	}
	if len(loading) > sparePeerCount || len(addresses)-len(loading) < peerGroupSize-1 {
		return addresses
	}
	return slices.DeleteFunc(addresses, func(address string) bool { return slices.Contains(loading, address) })
}
