package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
)

// The full run of a narrow candidate differs little from its control for much of its time. Holders of that control can
// therefore share the run with few rounds between them. Such a group executes a second attempt, on idle cores, so
// neither a slow member nor a lost one delays the task. journal/predicted-groups.md has the measurements.
//
// A differential run that has become long may still spread. Its second attempt is a full run on one core, which may get a group too.
// In a rehearsal's costliest scenarios that run would set the wait, so it starts at once.

const (
	// A group has peerGroupSize workers. It takes its overhead, plus groupCostShare of the run's time on one core.
	groupCostShare = 0.4
	// initialGroupOverheadSeconds is assumed for a probe. Most of the overhead is the network's.
	initialGroupOverheadSeconds = 2
	// A group must be expected to need less than maxGroupTimeShare of what remains of the first attempt.
	maxGroupTimeShare = 0.85
	// A shorter run would end before a second attempt has caught up with the delay of a heartbeat.
	minRepeatedRunSeconds = 4
	// The control of a costly scenario takes costlyScenarioFactor times the mean of its rehearsal's.
	costlyScenarioFactor = 1.75
	// From minShardingCoreCount cores, a worker divides a run among its own.
	minShardingCoreCount = 4
)

// groupState holds the attempts that may get a group, and the groups that execute.
type groupState struct {
	firstAttempts []*attempt
	active        []*group
	// overhead is in seconds, and was measured on the recording with recordingID.
	overhead    movingAverage
	recordingID string
}

// predictOverhead returns the overhead of a further group. Until one has ended on the latest recording, a single group
// may probe with the initial value. So a slow network costs one group for each recording, and a slow period ends.
func (s *Scheduler) predictOverhead() float64 {
	state, seconds := &s.groups, math.Inf(1)
	if state.overhead.sampleCount > 0 {
		seconds = state.overhead.value
	}
	if len(state.active) == 0 && (state.overhead.sampleCount == 0 || state.recordingID != s.latestSnapshotID) {
		return min(seconds, initialGroupOverheadSeconds)
	}
	return seconds
}

func (s *Scheduler) recordOverhead(seconds float64) {
	if s.groups.recordingID != s.latestSnapshotID {
		s.groups.recordingID, s.groups.overhead = s.latestSnapshotID, movingAverage{}
	}
	s.groups.overhead.addSample(seconds, costSmoothing)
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

// offerToGroups follows each assignment, and the change of a short attempt to a long one.
func (s *Scheduler) offerToGroups(a *attempt) {
	t := a.task
	isNarrowCandidate := t.control != nil && !t.input.IsWide && !t.isControl() && t.analysis == nil
	// A differential attempt may also be long because of its control or its cones.
	isInCandidate := !t.isDifferential() || t.run == nil && t.reuse.GetFullControl() && (a.progress != nil || a.usage == shortUsage) && a.progress.GetRunsCompleted() <= 1
	isSlow := t.predictControlSeconds() >= minRepeatedRunSeconds && a.worker.countCores() < minShardingCoreCount && !a.worker.dividesFleet(t)
	if isNarrowCandidate && isInCandidate && isSlow && !t.hasHadGroup && (a.usage == longUsage || a.isCostlyCandidate()) {
		s.groups.firstAttempts = append(s.groups.firstAttempts, a)
	}
}

// isCostlyCandidate reports whether a executes the differential candidate of a costly scenario from a finished log.
func (a *attempt) isCostlyCandidate() bool {
	t, sum := a.task, 0.0
	for _, other := range t.owner.pending {
		sum += other.predictControlSeconds()
	}
	isCostly := t.predictControlSeconds()*float64(len(t.owner.pending)) >= costlyScenarioFactor*sum
	return isCostly && a.usage == shortUsage && t.isDifferential() && !a.isLookup && t.control.isReportedBy(a.worker)
}

func (a *attempt) isExecuting() bool {
	return a.usage != noUsage && a.task.findAttempt(a.worker) == a
}

// isOnGroup is false once the attempt has executed its first pair.
func (a *attempt) isOnGroup() bool {
	return len(a.groupAddresses) > 0 && a.usage != noUsage && !a.progress.GetHasReleasedGroup()
}

// releaseGroups frees the members of the groups that have ended, and learns from their times.
func (s *Scheduler) releaseGroups(now time.Time) {
	s.groups.active = slices.DeleteFunc(s.groups.active, func(g *group) bool {
		a, t := g.attempt, g.attempt.task
		if a.isExecuting() && !a.progress.GetHasReleasedGroup() {
			return false
		}
		g.addToCounts(-1)
		seconds := now.Sub(a.startedAt).Seconds() - groupCostShare*t.predictControlSeconds()
		// If the other attempt has won, that is only a lower bound.
		hasEnded := a.progress.GetHasReleasedGroup() || a.hasSucceeded
		if hasEnded || t.result.GetTask() != nil && seconds > max(s.groups.overhead.value, initialGroupOverheadSeconds) {
			s.recordOverhead(seconds)
		}
		return true
	})
}

// placeGroups follows the placement of the needed tasks of p.level.
func (p *placement) placeGroups() {
	var fullAttempts []*attempt
	p.groups.firstAttempts = slices.DeleteFunc(p.groups.firstAttempts, func(first *attempt) bool {
		t := first.task
		if !first.isExecuting() || t.hasHadGroup || t.isDifferential() && (len(t.attempts) > 1 || t.queue != nil) {
			return true
		}
		if _, queueIndex, _ := t.selectOwner(); first.level != p.level || queueIndex != neededQueue || !p.maySpeculate(minSpeculationProbability) {
			return false
		}
		if t.isDifferential() {
			w := p.selectWorker(t, true) // The holders are left to differential runs.
			if w != nil {
				fullAttempts = append(fullAttempts, p.startSecondAttempt(t, w, nil))
			}
			return w != nil
		}
		if slices.ContainsFunc(t.attempts, func(a *attempt) bool { return a.usage != longUsage }) { // The full run is probably not needed.
			return false
		}
		remainingSeconds := t.predictControlSeconds() - p.now.Sub(first.startedAt).Seconds()
		return p.predictOverhead()+groupCostShare*t.predictControlSeconds() <= maxGroupTimeShare*remainingSeconds && p.startGroup(t)
	})
	p.groups.firstAttempts = append(p.groups.firstAttempts, fullAttempts...)
}

// startSecondAttempt makes t a full run, and assigns it to w with a group of peers, which may be empty.
func (p *placement) startSecondAttempt(t *task, w *worker, peers []*worker) *attempt {
	t.reuse = proto.CloneOf(t.reuse)
	t.reuse.Differential = false
	a := p.startAttempt(p.now, t, w)
	t.startCount-- // No attempt was interrupted.
	for _, peer := range peers {
		a.groupAddresses = append(a.groupAddresses, peer.address)
	}
	p.busyCoreCount += 1 + len(peers)
	p.counters.Assignments++
	p.counters.DuplicateAttempts++
	p.sendAssignment(a)
	return a
}

// startGroup reports whether enough holders of t's control have an idle core. It takes the fastest machines.
func (p *placement) startGroup(t *task) bool {
	members := slices.DeleteFunc(slices.Clone(t.control.holders), func(w *worker) bool {
		hasLog := slices.Contains(w.heartbeat.GetControlKeys(), t.control.key)
		return !hasLog || !w.takesTasks() || w.computeLoad(getLevel(batchPriority, false)) >= 1 || t.findAttempt(w) != nil || w.isPreloading(p.getPreloadID())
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
	peers := members[1:peerGroupSize]
	started := &group{attempt: p.startSecondAttempt(t, members[0], peers), peers: peers, level: p.level}
	started.addToCounts(1)
	t.hasHadGroup = true
	p.groups.active = append(p.groups.active, started)
	return true
}
