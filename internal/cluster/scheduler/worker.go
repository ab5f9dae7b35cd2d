package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/store/swarm"
)

const (
	// HeartbeatTimeout is the silence after which a worker's tasks are assigned elsewhere.
	HeartbeatTimeout = 1600 * time.Millisecond
	// DefaultBusySavesPerSecond is the default of Config.BusySavesPerSecond.
	DefaultBusySavesPerSecond = 5000
	// Standby workers of a busy leader omit standbySkipCount heartbeats, which take standbySkipDuration, after each one.
	standbySkipCount    = 4
	standbySkipDuration = standbySkipCount * 400 * time.Millisecond
	// workerRetention is how long a disconnected worker's control runs and CPU time are attributed to it.
	workerRetention = 10 * time.Minute
	// maxOversubscription bounds the cores that a machine's active workers offer, per core that it has.
	// A machine with one core has one active worker: a second would double the time to load a snapshot.
	maxOversubscription = 2
	// maxStepGap is the gap between two steps that indicates a pause of the leader itself.
	maxStepGap = 10 * TickInterval
)

var heartbeatAck, skippingHeartbeatAck = newHeartbeatAck(0), newHeartbeatAck(standbySkipCount)

func newHeartbeatAck(skipCount uint32) *twinv1.SessionResponse {
	return &twinv1.SessionResponse{Message: &twinv1.SessionResponse_HeartbeatAck{HeartbeatAck: &twinv1.HeartbeatAck{SkipCount: skipCount}}}
}

type worker struct {
	address string
	hash    uint64

	session         SessionID
	assignmentsSent uint64
	heartbeat       *twinv1.Heartbeat
	// lastHeard is the time of the last heartbeat, or of the last one that the worker may skip.
	lastHeard time.Time
	probe     probeState
	// isEligible reports that the worker may get tasks and partitions.
	isEligible bool
	// isStandby reports that the worker gets no tasks, because others fill its machine.
	isStandby bool

	attempts  []*attempt
	usedSlots [slotKindCount]int
	holdings  map[*affinityGroup]*holding
	speed     workerSpeed
	load      snapshotLoad
	// leaseCount counts the used core slots that other workers' runs occupy.
	leaseCount int
	// idleCores is valid during sendAssignments.
	idleCores int
}

func (w *worker) isConnected() bool { return w.session != 0 }

func (w *worker) countCores() int { return max(1, int(w.heartbeat.GetCores())) }

func (w *worker) takesTasks() bool { return w.isEligible && !w.isStandby }

func (w *worker) hasFreeSlot() bool {
	return w.takesTasks() && w.usedSlots[coreSlot] < w.countCores()
}

func (s *Scheduler) findWorkerIndex(address string) (int, bool) {
	return slices.BinarySearchFunc(s.workers, address, func(w *worker, address string) int { return cmp.Compare(w.address, address) })
}

// getWorker returns the worker with the given address, and creates it if necessary.
func (s *Scheduler) getWorker(now time.Time, address string) *worker {
	index, isKnown := s.findWorkerIndex(address)
	if !isKnown {
		created := &worker{address: address, hash: xxhash.Sum64String(address), lastHeard: now, holdings: map[*affinityGroup]*holding{}}
		s.workers = slices.Insert(s.workers, index, created)
	}
	return s.workers[index]
}

// ReceiveHeartbeat updates the state of a worker. The first heartbeat of a
// session registers the worker, and supersedes its earlier sessions.
func (s *Scheduler) ReceiveHeartbeat(now time.Time, session SessionID, heartbeat *twinv1.Heartbeat) {
	w := s.sessions[session]
	if w == nil {
		if w = s.openSession(now, session, heartbeat); w == nil {
			s.output.ExpiredSessions = append(s.output.ExpiredSessions, session)
			return
		}
	}
	w.heartbeat, w.lastHeard = heartbeat, now
	s.finishProbe(now, w)
	s.setEligibility(w, !heartbeat.GetDraining() && heartbeat.GetModelVersion() == s.config.ModelVersion)
	if w.isStandby && len(heartbeat.GetTasks()) == 0 && s.saves.computeRate() > s.config.BusySavesPerSecond {
		s.counters.SkippedHeartbeats += standbySkipCount
		w.lastHeard = now.Add(standbySkipDuration)
		s.sendMessage(w, skippingHeartbeatAck)
	} else {
		s.sendMessage(w, heartbeatAck)
	}
	s.reconcileAttempts(now, w)
}

// openSession binds a session to its worker. It returns nil if the worker has a later session.
func (s *Scheduler) openSession(now time.Time, session SessionID, heartbeat *twinv1.Heartbeat) *worker {
	w := s.getWorker(now, heartbeat.GetAddress())
	if w.session > session {
		return nil
	}
	if w.isConnected() {
		s.output.ExpiredSessions = append(s.output.ExpiredSessions, w.session)
		delete(s.sessions, w.session)
	}
	if w.heartbeat != nil && w.heartbeat.GetBootId() != heartbeat.GetBootId() {
		s.retireProcess(w)
	}
	w.session, w.assignmentsSent = session, 0
	for _, a := range w.attempts {
		a.sequence = 0
		a.dropDemands() // Their grants may have been lost.
	}
	s.sessions[session] = w
	return w
}

func (s *Scheduler) retireProcess(w *worker) {
	s.retiredCPUSeconds += w.heartbeat.GetCpuSeconds()
	w.dropHoldings()
	w.speed = workerSpeed{}
}

func (s *Scheduler) setEligibility(w *worker, isEligible bool) {
	if w.isEligible != isEligible {
		// Resetting lastTick makes the next step select the standby workers before it assigns.
		w.isEligible, s.mesh, s.lastTick = isEligible, nil, time.Time{}
	}
}

// reconcileAttempts makes w's attempts agree with the tasks in its heartbeat.
func (s *Scheduler) reconcileAttempts(now time.Time, w *worker) {
	for _, a := range w.attempts {
		a.progress = nil
	}
	for _, progress := range w.heartbeat.GetTasks() {
		s.recordProgress(now, w, progress)
	}
	for _, a := range slices.Backward(w.attempts) {
		if a.progress == nil && a.sequence <= w.heartbeat.GetAssignmentsReceived() {
			a.interrupt(now)
			s.counters.LostAttempts++
		}
	}
}

func (s *Scheduler) recordProgress(now time.Time, w *worker, progress *twinv1.TaskProgress) {
	identity := progress.GetTask()
	t := s.tasks[identity.GetId()]
	if t == nil || t.savingResult != nil {
		// A prewarm task is useful even if this leader did not assign it.
		if !progress.GetFinished() && identity.GetKind() != twinv1.TaskKind_TASK_KIND_PREWARM {
			s.sendCancellation(w, identity.GetId())
		}
		return
	}
	a := t.findAttempt(w)
	if a == nil {
		if progress.GetFinished() {
			return
		}
		a = t.startAttempt(now, w)
		a.startedAt = now.Add(-time.Duration(progress.GetElapsedSeconds() * float64(time.Second)))
		s.counters.AdoptedAttempts++
	}
	a.progress = progress
	s.recordDemands(a)
	if holders := progress.GetCheckpointHolders(); len(holders) > 0 {
		t.checkpointHolders = holders
	}
}

// CloseSession queues the tasks of the session's worker again. If the worker
// reconnects, the tasks that it still runs are adopted.
func (s *Scheduler) CloseSession(now time.Time, session SessionID) {
	w := s.sessions[session]
	if w == nil {
		return
	}
	delete(s.sessions, session)
	w.session = 0
	s.setEligibility(w, false)
	for len(w.attempts) > 0 {
		w.attempts[0].interrupt(now)
		s.counters.LostAttempts++
	}
}

// selectStandbyWorkers keeps the workers of one machine from starving each other, and
// any server there, of CPU. Once the active workers cover the machine's cores, a further
// one must also fit in its memory, because each decodes the snapshots for itself.
func (s *Scheduler) selectStandbyWorkers() {
	// The totals cover the machine's active workers so far. A slow one keeps its memory, but not its cores.
	var coreCount, responsiveCoreCount int
	var memoryBytes uint64
	s.activeWorkerCount = 0
	for index, w := range s.workers {
		if index > 0 && !swarm.IsSameMachine(w.address, s.workers[index-1].address) {
			coreCount, responsiveCoreCount, memoryBytes = 0, 0, 0
		}
		machineCores := int(w.heartbeat.GetMachineCores())
		lacksMemory := coreCount >= machineCores && memoryBytes+w.heartbeat.GetMemoryLimitBytes() > w.heartbeat.GetMachineMemoryBytes()
		w.isStandby = machineCores > 0 && (lacksMemory || responsiveCoreCount >= min(maxOversubscription, machineCores)*machineCores)
		if !w.takesTasks() {
			continue
		}
		s.activeWorkerCount++
		coreCount, memoryBytes = coreCount+w.countCores(), memoryBytes+w.heartbeat.GetMemoryLimitBytes()
		// An overloaded machine delays probes, and must not get more active workers for that.
		if !w.speed.isSlow || w.probe.isOverdue {
			responsiveCoreCount += w.countCores()
		}
	}
}

func (s *Scheduler) expireWorkers(now time.Time) {
	// After a pause of the leader, the missing heartbeats wait in its socket buffers.
	wasPaused := now.Sub(s.lastStep) > maxStepGap
	s.workers = slices.DeleteFunc(s.workers, func(w *worker) bool {
		switch silence := now.Sub(w.lastHeard); {
		case w.isConnected() && wasPaused && silence > 0:
			w.lastHeard = now
		case w.isConnected() && silence > HeartbeatTimeout:
			s.output.ExpiredSessions = append(s.output.ExpiredSessions, w.session)
			s.CloseSession(now, w.session)
		case silence > workerRetention:
			s.retireProcess(w)
			return true
		}
		return false
	})
}
