package model

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model/health"
)

// A simulated stage is judged by the function that judges a live one. Each service reports what its agents would:
// probes and restarts. Request errors and callers give no evidence, so the simulated gate is never the more alert one.

// judgmentPeriod is the time between two judgments of a stage that is baking.
const judgmentPeriod tick = 3

// evidenceCounts holds the host counts of a health.Evidence, by cohort and then in the order of locateCounts.
type evidenceCounts [len(health.Evidence{}.Cohorts) * countsPerCohort]int32

const countsPerCohort = 5

func locateCounts(t *health.Totals) [countsPerCohort]*int64 {
	return [countsPerCohort]*int64{&t.HostCount, &t.HealthyCount, &t.LostCount, &t.FailedCount, &t.ConfirmedCount}
}

// stageWatch follows the hosts of a service while a rollout moves forward on it.
type stageWatch struct {
	stageWatchState
	// hosts is indexed by slot, and covers the hosts that existed at the start of the stage.
	hosts []watchedHost
}

type stageWatchState struct {
	layer layer
	bake  tick
	// counts sums the counted state of all hosts. firstPending is 1 plus the first slot of a list of the hosts that must
	// be observed and counted again, or 0.
	counts, reported evidenceCounts
	firstPending     int32
}

type watchedHost struct {
	isPresent bool
	// isActivating is true from a push to, or a rolling restart of, a healthy host until it is healthy again or has failed.
	isActivating bool
	cohort       health.Cohort
	state        health.State
	restartCount uint16
	failingSince tick
	// counted is the host's part of stageWatch.counts if isCounted. nextPending continues the list if isPending.
	counted              countedHost
	isCounted, isPending bool
	nextPending          int32
}

// countedHost is the part of a health.Host that the model sets.
type countedHost struct {
	cohort       health.Cohort
	state        health.State
	restartCount uint16
	failingFor   tick
}

func (c countedHost) addTo(evidence *health.Evidence, bake tick) {
	evidence.AddHost(health.Host{
		Cohort: c.cohort, State: c.state, RestartCount: int(c.restartCount), FailingFor: c.failingFor.toDuration(),
	}, bake.toDuration())
}

// markPending must follow every change to the host in a slot.
func (w *stageWatch) markPending(slot int) {
	if slot < len(w.hosts) && w.hosts[slot].isPresent && !w.hosts[slot].isPending {
		w.hosts[slot].isPending, w.hosts[slot].nextPending, w.firstPending = true, w.firstPending, int32(slot+1)
	}
}

func (s *service) findWatch(pushed layer) *stageWatch {
	index := slices.IndexFunc(s.watches, func(watch stageWatch) bool { return watch.layer == pushed })
	if index < 0 {
		index, s.watches = len(s.watches), append(s.watches, stageWatch{stageWatchState: stageWatchState{layer: pushed}})
	}
	return &s.watches[index]
}

func (s *service) stopWatching(pushed layer) {
	s.watches = slices.DeleteFunc(s.watches, func(watch stageWatch) bool { return watch.layer == pushed })
}

// beginStage precedes the pushes of a forward stage, whether or not it has one for this service.
func (s *service) beginStage(pushed layer, bake tick) {
	if s.isWithdrawn(pushed) {
		return
	}
	watch := s.findWatch(pushed)
	keptCount := min(len(watch.hosts), len(s.hosts))
	watch.bake, watch.hosts = bake, append(watch.hosts[:keptCount], make([]watchedHost, len(s.hosts)-keptCount)...)
	watch.counts, watch.firstPending = evidenceCounts{}, 0
	for slot := range s.hosts {
		h, watched := &s.hosts[slot], &watch.hosts[slot]
		if watched.state == health.StateLost {
			*watched = watchedHost{}
		}
		watched.isPresent, watched.cohort, watched.restartCount = h.isReachable(), health.CohortOther, 0
		if s.getConfig(slot).key.layers.contains(pushed) {
			watched.cohort = health.CohortEarlier
		}
		watched.observe(h, s.shard.now)
		watched.isCounted, watched.isPending = false, false
		watch.markPending(slot)
	}
}

// addToStage must follow the push to a host.
func (w *stageWatch) addToStage(slot int) {
	if slot >= len(w.hosts) {
		return
	}
	watched := &w.hosts[slot]
	watched.cohort, watched.isActivating, watched.state = health.CohortStage, watched.state == health.StateHealthy, health.StateUnknown
	w.markPending(slot)
}

func (w *watchedHost) observe(h *host, now tick) {
	// An agent cannot tell one failed boot from a slow start.
	isStarting := h.failure == ReasonStarting || h.phase == phaseStopped && h.exits == 1
	switch {
	case w.state == health.StateLost || !h.isReachable():
		w.state = health.StateLost
	case h.failure == ReasonNone:
		w.state, w.isActivating = health.StateHealthy, false
	case !h.has(flagProbeFailed):
	case w.state == health.StateHealthy && h.has(flagRolling) && isStarting:
		// A rolling restart is planned, and takes all hosts of a service. As failures, its restarts would look independent.
		w.state, w.isActivating = health.StateUnknown, true
	case w.state == health.StateHealthy:
		w.state, w.failingSince = health.StateFailing, now
		w.restartCount++
	case w.isActivating && !isStarting:
		w.state, w.failingSince, w.isActivating = health.StateFailing, now, false
	}
}

// reportStageHealth sends the distributor the counts that changed. It reports whether time alone can change them.
func (s *service) reportStageHealth() (hasUnconfirmedFailure bool) {
	for watchIndex := range s.watches {
		watch := &s.watches[watchIndex]
		if watch.firstPending != 0 {
			s.countPendingHosts(watch)
		}
		for index := 0; watch.counts != watch.reported; index++ {
			if count := watch.counts[index]; count != watch.reported[index] {
				watch.reported[index] = count
				s.sendToPlatform(messageStageHealth, uint16(index), count, int32(watch.layer))
			}
		}
		hasUnconfirmedFailure = hasUnconfirmedFailure || watch.firstPending != 0
	}
	return hasUnconfirmedFailure
}

// countPendingHosts updates watch.counts. A host stays pending while its failure is not confirmed.
func (s *service) countPendingHosts(watch *stageWatch) {
	var added, removed health.Evidence
	next, now := watch.firstPending, s.shard.now
	watch.firstPending = 0
	for next != 0 {
		slot := int(next - 1)
		watched, h := &watch.hosts[slot], &host{}
		if slot < len(s.hosts) {
			h = &s.hosts[slot]
		}
		if watched.isCounted {
			watched.counted.addTo(&removed, watch.bake)
		}
		watched.observe(h, now)
		watched.counted = countedHost{watched.cohort, watched.state, watched.restartCount, now - watched.failingSince}
		watched.isCounted, watched.isPending, next = true, false, watched.nextPending
		confirmedCount := added.Cohorts[watched.cohort].ConfirmedCount
		watched.counted.addTo(&added, watch.bake)
		if watched.state == health.StateFailing && added.Cohorts[watched.cohort].ConfirmedCount == confirmedCount {
			watch.markPending(slot)
		}
	}
	for cohort := range added.Cohorts {
		removedCounts := locateCounts(&removed.Cohorts[cohort])
		for offset, count := range locateCounts(&added.Cohorts[cohort]) {
			watch.counts[cohort*countsPerCohort+offset] += int32(*count - *removedCounts[offset])
		}
	}
}

func (p *platform) receiveStageHealth(report message) {
	r := &p.rolloutStates[slices.IndexFunc(p.rollouts, func(plan *rolloutPlan) bool { return plan.layer == layer(report.second) })]
	target, _ := slices.BinarySearch(r.plan.targets, report.service)
	*locateCounts(&r.evidence[target].Cohorts[report.index/countsPerCohort])[report.index%countsPerCohort] = int64(report.first)
	r.hasNewEvidence = true
}

// judgeStage updates what the pusher sees of the current forward stage, once that has reached its hosts.
func (r *rollout) judgeStage(now tick) {
	bake, elapsed := r.plan.getBake(r.stagesStarted-1), now-r.appliedAt
	if elapsed < bake.shortened && !r.isHeld && (!r.hasNewEvidence || elapsed%judgmentPeriod != 0) {
		return
	}
	judgment := health.JudgeStage(health.Stage{Elapsed: elapsed.toDuration(), Bake: bake.judged.toDuration(), IsRepeat: r.isRepeat}, r.evidence)
	if judgment.Cause == health.CheckEvidence && judgment.Decision > health.DecisionPass && elapsed < maxStartTicks && r.hasStartingHost() {
		judgment.Decision = health.DecisionPause
	}
	// Shortening a bake must not deny hosts the time to start.
	missing := judgment.Measurements[health.CheckEvidence]
	isHeld := judgment.HoldsStage() || judgment.Decision == health.DecisionBake && missing.Measured > missing.Allowed && elapsed >= bake.shortened
	r.pusher.hasChange = r.pusher.hasChange || r.isHeld && !isHeld
	r.isHeld, r.hasNewEvidence, r.needsRepeat = isHeld, false, judgment.Decision == health.DecisionRepeat
	r.errorIncrease = spec.Ratio(judgment.GetErrorIncrease(r.plan.settings.MaxErrorRate))
	r.worstService = r.plan.targets[max(judgment.Measurements[judgment.Cause].Service, 0)]
}

// maxStartTicks bounds the wait for hosts that start more slowly than their stage bakes. A live bake waits for them too.
const maxStartTicks = tick(5 * spec.Minute / spec.Duration(TickLength))

func (r *rollout) hasStartingHost() bool {
	return slices.ContainsFunc(r.evidence, func(evidence health.Evidence) bool {
		staged := &evidence.Cohorts[health.CohortStage]
		return staged.HostCount > staged.HealthyCount+staged.LostCount+staged.ConfirmedCount
	})
}
