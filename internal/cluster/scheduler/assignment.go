package scheduler

import (
	"cmp"
	"slices"
	"sync"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/store/swarm"
)

const (
	minPeerCount = 16
	// sparePeerCount peers replace those that fail during a task.
	sparePeerCount = 4
)

// sendAssignments sends the attempts that one step started. The cluster's idle
// cores are shared among all running attempts by predicted cost; each takes its share only on its own machine.
func (s *Scheduler) sendAssignments(started []*attempt) {
	if len(started) == 0 {
		return
	}
	idleCoreCount := 0
	for _, w := range s.workers {
		w.idleCores = 0
		if w.isResponsive() {
			w.idleCores = max(0, w.countCores()-max(w.usedSlots[coreSlot], int(w.heartbeat.GetRunningPartitions())))
		}
		idleCoreCount += w.idleCores
	}
	getRunningSeconds := sync.OnceValue(s.predictRunningSeconds)
	for _, a := range started {
		takenCount := 0
		takeIdleCores := func(w *worker) uint32 {
			if w.idleCores == 0 || !swarm.IsSameMachine(w.address, a.worker.address) {
				return 0
			}
			coreBudget := int(float64(idleCoreCount) * a.task.predictSeconds(a.isWarm) / getRunningSeconds())
			count := min(coreBudget-takenCount, w.idleCores)
			takenCount, w.idleCores = takenCount+count, w.idleCores-count
			return uint32(count)
		}
		assignment := s.buildAssignment(a.task, a.worker)
		assignment.FreeCores = takeIdleCores(a.worker)
		for _, peer := range s.listPeers(a.worker, a.task.input.Options.Partitions) {
			assignment.Peers = append(assignment.Peers, &twinv1.Peer{Address: peer.address, FreeCores: takeIdleCores(peer)})
		}
		a.sequence = s.sendAssignment(a.worker, assignment)
		s.counters.Assignments++
		if a.computesControl {
			s.counters.ColdAssignments++
		}
	}
}

// predictRunningSeconds returns the cost of all running attempts.
func (s *Scheduler) predictRunningSeconds() (seconds float64) {
	for _, w := range s.workers {
		for _, a := range w.attempts {
			seconds += a.task.predictSeconds(a.isWarm)
		}
	}
	return seconds
}

func (s *Scheduler) buildAssignment(t *task, w *worker) *twinv1.Assignment {
	options := t.input.Options
	assignment := &twinv1.Assignment{
		Task: t.identity, ChangeJson: t.input.ChangeJSON, ScenarioJson: t.scenario.JSON,
		Engine: options.Engine, Partitions: uint32(options.Partitions), NoReuse: options.NoReuse, Speed: options.Speed,
		ChunkSources: s.getChunkSources(w, t.input.SnapshotID), CheckpointHolders: t.checkpointHolders, ExpectsViolation: t.expectsViolation,
	}
	if holder := t.findControlHolder(""); holder != nil {
		assignment.ControlHolder = holder.address
	}
	return assignment
}

// sendAssignment returns the assignment's sequence number in w's session.
func (s *Scheduler) sendAssignment(w *worker, assignment *twinv1.Assignment) uint64 {
	s.sendMessage(w, &twinv1.SessionResponse{Message: &twinv1.SessionResponse_Assignment{Assignment: assignment}})
	w.assignmentsSent++
	return w.assignmentsSent
}

// listPeers returns workers that follow owner in address order, the
// least loaded first and slow ones last. Neighbors tend to share a machine, and
// they bound each worker's connections in a cluster of any size. Standby workers have
// no core of their own, so only a request for partitionCount partitions gets them.
// Without that request a run stays on its machine, and others only hold its checkpoints.
func (s *Scheduler) listPeers(owner *worker, partitionCount int) []*worker {
	count := max(partitionCount, minPeerCount) + sparePeerCount
	ownerIndex, _ := s.findWorkerIndex(owner.address)
	if partitionCount == 0 && !s.sharesMachine(ownerIndex) {
		count = sparePeerCount
	}
	var peers, slowPeers []*worker
	for offset := 1; offset < len(s.workers) && len(peers)+len(slowPeers) < count; offset++ {
		switch w := s.workers[(ownerIndex+offset)%len(s.workers)]; {
		case !w.isEligible || w.isStandby && partitionCount == 0:
		case w.speed.isSlow:
			slowPeers = append(slowPeers, w)
		default:
			peers = append(peers, w)
		}
	}
	slices.SortStableFunc(peers, func(a, b *worker) int { return cmp.Compare(b.idleCores, a.idleCores) })
	return append(peers, slowPeers...)
}

// sharesMachine reports whether the machine of s.workers[ownerIndex] has another active worker.
func (s *Scheduler) sharesMachine(ownerIndex int) bool {
	address := s.workers[ownerIndex].address
	for _, direction := range [...]int{-1, 1} {
		for index := ownerIndex + direction; index >= 0 && index < len(s.workers) && swarm.IsSameMachine(address, s.workers[index].address); index += direction {
			if s.workers[index].takesTasks() {
				return true
			}
		}
	}
	return false
}
