package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// affinityRetention is how long the holders of an unused snapshot are remembered.
const affinityRetention = time.Hour

// snapshotAffinity records which workers hold the control runs of one snapshot.
type snapshotAffinity struct {
	groups map[string]*affinityGroup
	// heldSeconds sums, per worker, the predicted cost of one task of each group that it holds.
	heldSeconds map[*worker]float64
	taskCount   int
	lastUsed    time.Time
}

// affinityGroup is the tasks of one snapshot and scenario. They share a control
// run, which a worker computes during its first task of the group.
type affinityGroup struct {
	snapshot    *snapshotAffinity
	hash        uint64
	holdings    []*holding
	lastStart   time.Time
	queuedCount int
	// fullIn is the last placement that found no spare slot for the group.
	fullIn *placement
	// prewarm is the task that computes only the control run, or nil.
	prewarm *task
}

// holding says that a worker has, or is computing, a group's control run.
type holding struct {
	worker  *worker
	isReady bool
	// taskSeconds is the holding's part of snapshotAffinity.heldSeconds.
	taskSeconds float64
}

func (s *Scheduler) getAffinityGroup(now time.Time, input *Input, scenarioDigest string) *affinityGroup {
	snapshotID := cmp.Or(input.BaseID, input.SnapshotID)
	snapshot := s.snapshots[snapshotID]
	if snapshot == nil {
		snapshot = &snapshotAffinity{groups: map[string]*affinityGroup{}, heldSeconds: map[*worker]float64{}}
		s.snapshots[snapshotID] = snapshot
	}
	snapshot.lastUsed = now
	if snapshot.groups[scenarioDigest] == nil {
		snapshot.groups[scenarioDigest] = &affinityGroup{snapshot: snapshot, hash: xxhash.Sum64String(scenarioDigest)}
	}
	return snapshot.groups[scenarioDigest]
}

func (g *affinityGroup) addHolder(w *worker, taskSeconds float64) *holding {
	held := &holding{worker: w, taskSeconds: taskSeconds}
	g.holdings = append(g.holdings, held)
	g.snapshot.heldSeconds[w] += taskSeconds
	w.holdings[g] = held
	return held
}

// RestoreHolder tells a new leader that the worker at address has reported a
// verdict for a scenario, and so probably still holds its control run.
func (s *Scheduler) RestoreHolder(now time.Time, input Input, scenario Scenario, address string) {
	t := &task{input: &input, scenario: scenario, cost: s.costs.getScenarioCost(scenario.Digest, input.HostCount)}
	group, w := s.getAffinityGroup(now, &input, scenario.Digest), s.getWorker(now, address)
	if t.hasAffinity() && w.holdings[group] == nil {
		group.addHolder(w, t.predictSeconds(true)).isReady = true
	}
}

// isComputing reports whether an attempt on held's worker is still computing the control run.
func (g *affinityGroup) isComputing(held *holding) bool {
	// The control run is among a task's first two, and is never paced.
	const maxRunsUntilControl = 2
	return !held.isReady && slices.ContainsFunc(held.worker.attempts, func(a *attempt) bool {
		return a.computesControl && a.task.group == g && a.progress.GetRunsCompleted() < maxRunsUntilControl && !a.task.isPaced()
	})
}

// computeRendezvousScore ranks w for the group. The ranking is the same under
// every leader and for every snapshot.
func (g *affinityGroup) computeRendezvousScore(w *worker) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	mixed := (g.hash ^ w.hash) * goldenRatio
	return (mixed ^ mixed>>32) * goldenRatio
}

// dropHoldings forgets the control runs of a worker process that has ended.
func (w *worker) dropHoldings() {
	for group, held := range w.holdings {
		group.holdings = removeElement(group.holdings, held)
		delete(group.snapshot.heldSeconds, w)
	}
	clear(w.holdings)
}

func (s *Scheduler) expireSnapshots(now time.Time) {
	for id, snapshot := range s.snapshots {
		if snapshot.taskCount > 0 || now.Sub(snapshot.lastUsed) < affinityRetention && len(snapshot.groups) < maxCostEntries {
			continue
		}
		for _, group := range snapshot.groups {
			for _, held := range group.holdings {
				delete(held.worker.holdings, group)
			}
		}
		delete(s.snapshots, id)
	}
}
