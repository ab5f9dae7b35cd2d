package worker

import (
	"context"
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/store/swarm"
)

// A split run costs up to several times the core-seconds of a whole one, so only
// long runs are split. See journal/partition-count.md.
const (
	// A run of at least minSplitDuration on one core is spread over idle cores, with
	// durationPerPartition of work for each, and over two workers even if none is idle.
	minSplitDuration     = 4 * time.Second
	durationPerPartition = 500 * time.Millisecond
	maxSplitPartitions   = 16
	// assignmentFreshness is how long the idle cores that the leader granted are used
	// instead of asking the peers, which may not have received their own tasks yet.
	assignmentFreshness = 200 * time.Millisecond
)

// choosePlacement returns the worker of each partition of a run that is expected to
// take remaining, at least minSplitDuration, on one core.
// addresses starts with the run's own worker, and
// idleCores holds the idle cores of each, besides the task's own.
func choosePlacement(remaining time.Duration, addresses []string, idleCores []int) []string {
	placement := []string{addresses[0]}
	limit := min(int(remaining/durationPerPartition), maxSplitPartitions)
	// One core of each worker in turn leaves the others for that worker's next tasks.
	for round := range limit {
		for index, address := range addresses {
			if idleCores[index] > round && len(placement) < limit {
				placement = append(placement, address)
			}
		}
	}
	if len(addresses) > 1 && !slices.ContainsFunc(placement, func(address string) bool { return address != addresses[0] }) {
		return append(placement, addresses[1])
	}
	return placement
}

// automaticPlacement chooses the partitions of one run by its measured cost and the
// idle cores. A run of unknown cost starts on one core, and is split at a checkpoint
// once it has proved to be long.
type automaticPlacement struct {
	ctx    context.Context
	runner *taskRunner
	// predicted is the one-core time of a similar run, or 0.
	predicted time.Duration
	startTime time.Time
}

func (p automaticPlacement) placePartitions(isUsable func(string) bool) []string {
	// Run times are heavy-tailed: a run is expected to need as long again as it has run.
	elapsed := time.Since(p.startTime)
	remaining := max(p.predicted-elapsed, elapsed)
	// Across machines, the round trips of GVT cost more than the further cores gain.
	addresses := slices.DeleteFunc(p.runner.listWorkers(), func(address string) bool {
		return !isUsable(address) || !swarm.IsSameMachine(address, p.runner.worker.config.Address)
	})
	if remaining < minSplitDuration {
		return addresses[:1]
	}
	return choosePlacement(remaining, addresses, p.listIdleCores(addresses))
}

func (p automaticPlacement) listIdleCores(addresses []string) []int {
	current := p.runner.task
	if time.Since(current.startTime) > assignmentFreshness {
		return p.runner.worker.node.ListIdleCores(p.ctx, addresses)
	}
	idleCores := make([]int, len(addresses))
	idleCores[0] = int(current.assignment.GetFreeCores())
	for _, peer := range current.assignment.GetPeers() {
		if index := slices.Index(addresses, peer.GetAddress()); index > 0 {
			idleCores[index] = int(peer.GetFreeCores())
		}
	}
	return idleCores
}

// countBusyCores counts the hosted partitions and jobs, and the tasks that compute outside them.
func (w *Worker) countBusyCores() int {
	count := w.node.PartitionCount() + int(w.jobCount.Load())
	for _, held := range w.tasks.listTasks() {
		if held.isComputingAlone() {
			count++
		}
	}
	return count
}

func (w *Worker) countIdleCores() int {
	if w.checkAdmission() != nil {
		return 0
	}
	return max(0, w.config.Cores-w.countBusyCores())
}
