package scheduler

import (
	"cmp"
	"slices"
	"time"
)

// The full run of a narrow candidate differs little from its control for much of its time. Holders of that control can
// therefore share the run with few rounds between them. Such a group executes a second attempt, on idle cores, so
// neither a slow member nor a lost one delays the task. journal/predicted-groups.md has the measurements.

const (
	// A group has peerGroupSize workers. It takes its overhead, plus groupCostShare of the run's time on one core.
	groupCostShare = 0.4
	// initialGroupOverheadSeconds applies until a group has ended. Most of the overhead is the network's.
	initialGroupOverheadSeconds = 2
	// A group must be expected to need less than maxGroupTimeShare of what remains of the first attempt.
	maxGroupTimeShare = 0.85
	// From minShardingCoreCount cores, a worker divides a run among its own.
	minShardingCoreCount = 4
)

// groupState holds the attempts that may get a group, and the groups that execute.
type groupState struct {
	firstAttempts []*attempt
	active        []*group
	// overhead is in seconds. It is measured anew for each recording, so that one slow period does not end all groups.
	overhead    movingAverage
	recordingID string
}

// group reserves a core of each of peers for an attempt on another holder.
type group struct {
	attempt *attempt
	peers   []*worker
	level   int
}

func (g *group) addToCounts(delta int) {
	for _, w := range g.peers {
		for level := g.level; level < levelCount; level++ {
			w.attemptCounts[level][longUsage] += delta
		}
	}
}

// offerToGroups follows each assignment.
func (s *Scheduler) offerToGroups(a *attempt) {
	t := a.task
	isNarrowCandidate := t.control != nil && !t.input.IsWide && !t.isControl() && !t.isDifferential() && t.analysis == nil
	if isNarrowCandidate && a.usage == longUsage && len(t.attempts) == 1 && a.worker.countCores() < minShardingCoreCount && !a.worker.dividesFleet(t) {
		s.groups.firstAttempts = append(s.groups.firstAttempts, a)
	}
}

func (a *attempt) isExecuting() bool {
	return a.usage == longUsage && a.task.findAttempt(a.worker) == a
}

// releaseGroups frees the members of the groups that have ended, and learns from their times.
func (s *Scheduler) releaseGroups(now time.Time) {
	state := &s.groups
	if state.recordingID != s.latestSnapshotID || state.overhead.sampleCount == 0 {
		state.recordingID, state.overhead = s.latestSnapshotID, movingAverage{initialGroupOverheadSeconds, 1}
	}
	state.active = slices.DeleteFunc(state.active, func(g *group) bool {
		a, t := g.attempt, g.attempt.task
		if a.isExecuting() && !a.progress.GetHasReleasedGroup() {
			return false
		}
		g.addToCounts(-1)
		// If the first attempt has won, the sample is a lower bound.
		if a.progress.GetHasReleasedGroup() || t.result.GetTask() != nil && t.result.GetFailure() == nil {
			state.overhead.addSample(now.Sub(a.startedAt).Seconds()-groupCostShare*t.predictControlSeconds(), costSmoothing)
		}
		return true
	})
}

// placeGroups follows the placement of the needed tasks of p.level.
func (p *placement) placeGroups() {
	p.groups.firstAttempts = slices.DeleteFunc(p.groups.firstAttempts, func(first *attempt) bool {
		t := first.task
		remainingSeconds := t.predictControlSeconds() - p.now.Sub(first.startedAt).Seconds()
		groupSeconds := p.groups.overhead.value + groupCostShare*t.predictControlSeconds()
		if !first.isExecuting() || len(t.attempts) > 1 || groupSeconds > maxGroupTimeShare*remainingSeconds {
			return true
		}
		_, queueIndex, _ := t.selectOwner()
		return first.level == p.level && queueIndex == neededQueue && p.maySpeculate(minSpeculationProbability) && p.startGroup(t)
	})
}

// startGroup reports whether enough holders of t's control have an idle core. It takes the fastest machines.
func (p *placement) startGroup(t *task) bool {
	members := slices.DeleteFunc(slices.Clone(t.control.holders), func(w *worker) bool {
		hasLog := slices.Contains(w.heartbeat.GetControlKeys(), t.control.key)
		return !hasLog || !w.takesTasks() || w.computeLoad(lastLevel) >= 1 || t.findAttempt(w) != nil || w.isPreloading(p.getPreloadID())
	})
	if len(members) < peerGroupSize {
		return false
	}
	slices.SortStableFunc(members, func(a, b *worker) int {
		return cmp.Compare(a.heartbeat.GetDecodeSeconds(), b.heartbeat.GetDecodeSeconds())
	})
	if !p.mayExecute(t, members[0]) {
		return false
	}
	a := p.startAttempt(p.now, t, members[0])
	t.startCount-- // No attempt was interrupted.
	started := &group{attempt: a, peers: members[1:peerGroupSize], level: p.level}
	for _, w := range started.peers {
		a.groupAddresses = append(a.groupAddresses, w.address)
	}
	started.addToCounts(1)
	p.groups.active = append(p.groups.active, started)
	p.busyCoreCount += peerGroupSize
	p.counters.Assignments++
	p.sendAssignment(a)
	return true
}
