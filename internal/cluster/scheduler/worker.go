package scheduler

import (
	"cmp"
	"slices"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// workerRetention is how long a disconnected worker's CPU time is attributed to it.
const workerRetention = 10 * time.Minute

var heartbeatAck = &twinv1.SessionResponse{Message: &twinv1.SessionResponse_HeartbeatAck{HeartbeatAck: &twinv1.HeartbeatAck{}}}

type worker struct {
	address         string
	session         SessionID
	assignmentsSent uint64
	heartbeat       *twinv1.Heartbeat
	// lastMessageTime is the time of the worker's last message.
	lastMessageTime time.Time
	// isEligible reports that the worker is connected, has the right model version and is not draining.
	isEligible bool
	// isStraggler reports that the worker is silent, stalled or slow. Its tasks are then also assigned to others.
	isStraggler bool
	speed       workerSpeed
	// runSeconds is the CPU time of its long attempts.
	runSeconds movingAverage
	// isFailing reports that an attempt has failed on the worker since its last result without a failure.
	isFailing    bool
	verdictLimit verdictLimit
	// preloadID is the snapshot of the last Preload of this session.
	preloadID string
	// holdsOneRecording reports that the worker divides the fleet that it has loaded last.
	holdsOneRecording bool

	// attempts is in order of assignment.
	attempts []*attempt
	// attemptCounts counts the attempts of each level or a more urgent one. The others pause for them.
	attemptCounts [levelCount][usageCount]int
	controls      map[*control]bool
}

func (w *worker) isConnected() bool { return w.session != 0 }

func (w *worker) countCores() int { return max(1, int(w.heartbeat.GetCores())) }

func (w *worker) takesTasks() bool { return w.isEligible && !w.isStraggler }

func (w *worker) dividesFleet(t *task) bool {
	return slices.Contains(w.heartbeat.GetDividedSnapshotIds(), t.input.getRecordingID())
}

// hasCapacity reports whether w may get another attempt of the given level and usage.
func (w *worker) hasCapacity(level int, usage usage) bool {
	counts, coreCount := &w.attemptCounts[level], w.countCores()
	return counts[usage] < maxAttemptsPerCore[usage]*coreCount && counts[longUsage] < maxSpreadRunsPerCore*coreCount
}

// mayQueueFullRun reports whether w may get another long attempt, if need be as a spare one. An attempt keeps its slot while it waits
// for a control or a round trip, and a spare one then takes its core. On a single core it would wait for a whole run, and so it would in a group.
func (w *worker) mayQueueFullRun(level int) bool {
	hasShortRuns := w.runSeconds.sampleCount > 0 && w.runSeconds.value < maxSpareRunSeconds && !w.holdsOneRecording
	return w.hasCapacity(level, longUsage) || hasShortRuns && w.countSpareAttempts(level) <= w.countCores()/coresPerSpareAttempt
}

// countSpareAttempts returns how many long attempts would lack a core if w got another of the given level.
func (w *worker) countSpareAttempts(level int) int {
	return max(0, w.attemptCounts[level][longUsage]+1-w.countCores())
}

// computeLoad returns the attempts per core with which one of the given level would compete.
func (w *worker) computeLoad(level int) float64 {
	counts := &w.attemptCounts[level]
	return float64(counts[longUsage]+counts[shortUsage]) / float64(w.countCores())
}

func (s *Scheduler) findWorkerIndex(address string) (int, bool) {
	return slices.BinarySearchFunc(s.workers, address, func(w *worker, address string) int { return cmp.Compare(w.address, address) })
}

// recordActivity returns the worker of a session that has sent a message, or nil if the session has none.
func (s *Scheduler) recordActivity(now time.Time, session SessionID) *worker {
	w := s.sessions[session]
	if w != nil {
		w.lastMessageTime = now
	}
	return w
}

// ReceiveKeepAlive records an empty message.
func (s *Scheduler) ReceiveKeepAlive(now time.Time, session SessionID) {
	s.recordActivity(now, session)
}

// ReceiveHeartbeat updates the state of a worker. The first heartbeat of a session registers the worker, and
// supersedes its earlier sessions.
func (s *Scheduler) ReceiveHeartbeat(now time.Time, session SessionID, heartbeat *twinv1.Heartbeat) {
	if s.sessions[session] == nil {
		s.openSession(session, heartbeat)
	}
	w := s.recordActivity(now, session)
	if w == nil {
		return
	}
	w.speed.addInterval(now, w.heartbeat, heartbeat)
	w.heartbeat = heartbeat
	w.recordDivision()
	s.setEligibility(w, !heartbeat.GetDraining() && heartbeat.GetModelVersion() == s.config.ModelVersion)
	s.sendMessage(w, heartbeatAck)
	s.reconcileAttempts(now, w)
	s.setHeldControls(w, heartbeat.GetControlKeys())
}

// openSession binds a session to its worker, unless the worker has a later session.
func (s *Scheduler) openSession(session SessionID, heartbeat *twinv1.Heartbeat) {
	index, isKnown := s.findWorkerIndex(heartbeat.GetAddress())
	if !isKnown {
		s.workers = slices.Insert(s.workers, index, &worker{address: heartbeat.GetAddress(), controls: map[*control]bool{}})
	}
	w := s.workers[index]
	if w.isConnected() {
		s.output.SupersededSessions = append(s.output.SupersededSessions, min(w.session, session))
	}
	if w.session > session {
		return
	}
	delete(s.sessions, w.session)
	if w.heartbeat.GetBootId() != heartbeat.GetBootId() {
		s.retiredCPUSeconds += w.heartbeat.GetCpuSeconds()
	}
	w.session, w.heartbeat = session, heartbeat
	w.assignmentsSent, w.preloadID, w.speed = 0, "", workerSpeed{}
	for _, a := range w.attempts {
		a.sequence = 0
	}
	s.sessions[session] = w
}

func (s *Scheduler) setEligibility(w *worker, isEligible bool) {
	if w.isEligible != isEligible {
		w.isEligible, s.mesh = isEligible, nil
	}
}

// finishAdoption adopts the runs whose worker connected before the worker that requests them.
func (s *Scheduler) finishAdoption(now time.Time) {
	for _, w := range s.workers {
		if w.isConnected() {
			s.reconcileAttempts(now, w)
		}
	}
	s.isAdopting = false
}

// reconcileAttempts makes w's attempts agree with the tasks in its heartbeat.
func (s *Scheduler) reconcileAttempts(now time.Time, w *worker) {
	for _, a := range w.attempts {
		a.progress = nil
	}
	for _, progress := range w.heartbeat.GetTasks() {
		s.recordProgress(now, w, progress)
	}
	s.loseAttempts(w, func(a *attempt) bool { return a.progress == nil && a.sequence <= w.heartbeat.GetAssignmentsReceived() })
}

func (s *Scheduler) loseAttempts(w *worker, isLost func(*attempt) bool) {
	// The loss of one attempt can end others, those of its requested runs.
	for index := slices.IndexFunc(w.attempts, isLost); index >= 0; index = slices.IndexFunc(w.attempts, isLost) {
		s.loseAttempt(w.attempts[index])
	}
}

func (s *Scheduler) recordProgress(now time.Time, w *worker, progress *twinv1.TaskProgress) {
	t := s.tasks[progress.GetTaskId()]
	if t == nil || t.result != nil {
		if !progress.GetFinished() && !s.isAdopting {
			s.sendCancellation(w, progress.GetTaskId())
		}
		return
	}
	a := t.findAttempt(w)
	if a == nil {
		if progress.GetFinished() {
			return
		}
		a = s.startAttempt(now, t, w)
		a.startedAt = now.Add(-time.Duration(progress.GetElapsedSeconds() * float64(time.Second)))
		s.counters.AdoptedAttempts++
	}
	a.progress = progress
	s.recordInterimMean(t, progress.GetInterimMean())
	// A differential run that has cost this much has spread, and occupies a core as a full run does.
	if a.usage == shortUsage && progress.GetCpuSeconds() > t.predictControlSeconds()/4 {
		a.reclassify(a.flow, a.level, longUsage)
		s.offerToGroups(a)
	}
	if holders := progress.GetCheckpointHolders(); len(holders) > 0 {
		t.checkpointHolders = holders
	}
}

// CloseSession queues the tasks of the session's worker again. If the worker reconnects, the tasks that it still
// runs are adopted.
func (s *Scheduler) CloseSession(session SessionID) {
	w := s.sessions[session]
	if w == nil {
		return
	}
	delete(s.sessions, session)
	w.session = 0
	s.setEligibility(w, false)
	s.loseAttempts(w, func(*attempt) bool { return true })
	s.setHeldControls(w, nil)
}

func (s *Scheduler) removeDisconnectedWorkers(now time.Time) {
	s.workers = slices.DeleteFunc(s.workers, func(w *worker) bool {
		isExpired := !w.isConnected() && now.Sub(w.lastMessageTime) > workerRetention
		if isExpired {
			s.retiredCPUSeconds += w.heartbeat.GetCpuSeconds()
		}
		return isExpired
	})
}
