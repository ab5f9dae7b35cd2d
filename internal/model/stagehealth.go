package model

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/health"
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
	layer    layer
	bake     tick
	reported evidenceCounts
}

type watchedHost struct {
	isPresent bool
	// isActivating is true from a push to a healthy host until the host is healthy again or has failed.
	isActivating bool
	cohort       health.Cohort
	state        health.State
	restartCount uint16
	failingSince tick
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
	}
}

// addToStage must follow the push to a host.
func (w *stageWatch) addToStage(slot int) {
	if slot >= len(w.hosts) {
		return
	}
	watched := &w.hosts[slot]
	watched.cohort, watched.isActivating, watched.state = health.CohortStage, watched.state == health.StateHealthy, health.StateUnknown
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
		var evidence health.Evidence
		watch, now := &s.watches[watchIndex], s.shard.now
		for slot := range watch.hosts {
			watched, h := &watch.hosts[slot], &host{}
			if !watched.isPresent {
				continue
			}
			if slot < len(s.hosts) {
				h = &s.hosts[slot]
			}
			watched.observe(h, now)
			evidence.AddHost(health.Host{
				Cohort: watched.cohort, State: watched.state, RestartCount: int(watched.restartCount),
				FailingFor: (now - watched.failingSince).toDuration(),
			}, watch.bake.toDuration())
		}
		for cohort := range evidence.Cohorts {
			totals := &evidence.Cohorts[cohort]
			for offset, count := range locateCounts(totals) {
				if index := cohort*countsPerCohort + offset; int32(*count) != watch.reported[index] {
					watch.reported[index] = int32(*count)
					s.sendToPlatform(messageStageHealth, uint16(index), int32(*count), int32(watch.layer))
				}
			}
			hasUnconfirmedFailure = hasUnconfirmedFailure || totals.FailedCount > totals.ConfirmedCount
		}
	}
	return hasUnconfirmedFailure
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
