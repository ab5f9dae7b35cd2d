package model

import (
	"slices"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// A service may have requestQuotaFactor times its recorded slots, plus requestQuotaBase, in requests
// that no zone has granted. The platform drops further ones.
const (
	requestQuotaFactor = 2
	requestQuotaBase   = 8
)

// scalingState is the runtime's state around the autoscaler.
type scalingState struct {
	// observedCounts holds Ready, Unready, Missing and Pending of the latest call.
	observedCounts [4]int
	// stagedOffset is the net count of hosts that only the staged settings asked to add or remove.
	stagedOffset int
	// history lists the changes of the measured CPU that a telemetry delay may still show.
	history []measurement
}

type measurement struct {
	at  tick
	cpu controller.Millionths
}

// observeScaling returns what the autoscaler sees in this tick.
func (s *service) observeScaling() controller.AutoscalerObservation {
	current, delay := &s.step.traffic, s.epoch.telemetryDelay
	observation := controller.AutoscalerObservation{
		Ready: int(current.ready), Unready: int(current.unready), Pending: int(current.pending), CPU: current.cpu.ToMillionths(),
	}
	s.recordMeasurement(observation.CPU)
	switch delay {
	case 0:
	case neverTick:
		observation.Ready, observation.Missing, observation.CPU = 0, observation.Ready, 0
	default:
		observation.CPU = s.scaling.history[s.findMeasurement(s.step.now-delay)].cpu
	}
	return observation
}

func (s *service) recordMeasurement(cpu controller.Millionths) {
	history := &s.scaling.history
	if s.epoch.historyTicks == 0 {
		*history = (*history)[:0]
		return
	}
	if len(*history) == 0 || (*history)[len(*history)-1].cpu != cpu {
		*history = append(*history, measurement{at: s.step.now, cpu: cpu})
	}
	*history = slices.Delete(*history, 0, s.findMeasurement(s.step.now-s.epoch.historyTicks))
}

// findMeasurement returns the index of the measurement that applied at a tick, or of the oldest.
func (s *service) findMeasurement(at tick) int {
	index := 0
	for index+1 < len(s.scaling.history) && s.scaling.history[index+1].at <= at {
		index++
	}
	return index
}

// getNextPeriodTick returns the first tick from earliest on in which an autoscaler period begins.
func (s *service) getNextPeriodTick(earliest tick) tick {
	if earliest == 0 || earliest >= neverTick {
		return earliest
	}
	period := int64(s.getImageConfig().Autoscaler.Period)
	return ceilTicks(((earliest-1).toMillis()/period + 1) * period)
}

// hasStagedScaling reports whether an unfinished rollout has put other autoscaler settings on some hosts.
func (s *service) hasStagedScaling() bool {
	return s.census.counts[classUpdated] > 0 && s.staging.imageVersion == versionOld &&
		s.epoch.getServiceConfig(versionOld).Autoscaler != s.epoch.getServiceConfig(versionNew).Autoscaler
}

func (s *service) startScalingDecisions() {
	primary, staged := &s.controllers[instanceAutoscaler], &s.controllers[instanceStagedAutoscaler]
	now, observation, hasStaged := s.step.now, s.observeScaling(), s.hasStagedScaling()
	s.step.observedCPU = observation.CPU
	counts := [...]int{observation.Ready, observation.Unready, observation.Missing, observation.Pending}
	primary.hasChange = counts != s.scaling.observedCounts
	staged.hasChange = primary.hasChange && hasStaged
	if !hasStaged {
		staged.state, staged.wake, staged.isForced, s.scaling.stagedOffset = staged.state[:0], controller.Wake{}, false, 0
	}
	isDue := primary.isDue(now, observation.CPU) || staged.isDue(now, observation.CPU)
	if !isDue || !s.canDecide(controller.RoleAutoscaler) || s.getNextPeriodTick(now) != now {
		return
	}
	s.scaling.observedCounts = counts
	input, invoker := &s.step.autoscalerInput, &s.run.controllers.Autoscaler
	input.Observation, input.Settings = observation, s.getImageConfig().getAutoscalerSettings()
	invokeController(s.step.ctx, s.prepareInstance(instanceAutoscaler), invoker, controller.RoleAutoscaler, s.random, input)
	if hasStaged {
		input.Settings = s.epoch.getServiceConfig(versionNew).getAutoscalerSettings()
		invokeController(s.step.ctx, s.prepareInstance(instanceStagedAutoscaler), invoker, controller.RoleAutoscaler, s.random, input)
	}
}

func sumScalingActions(actions []controller.Action) (delta int) {
	for _, action := range actions {
		if action.Kind == controller.ScaleUp {
			delta += action.Count
		} else {
			delta -= action.Count
		}
	}
	return delta
}

func (s *service) applyScalingDecisions() {
	delta := sumScalingActions(s.controllers[instanceAutoscaler].takeActions())
	if staged := &s.controllers[instanceStagedAutoscaler]; staged.status == callDecided {
		delta = s.scaling.limitStagedDelta(delta, sumScalingActions(staged.takeActions()), int(s.census.counts[classUpdated]))
	}
	if delta == 0 {
		return
	}
	observation := &s.step.autoscalerInput.Observation
	activity := Activity{
		Kind: RecordScaleUp, Reason: s.findScalingReason(delta),
		Ready: observation.Ready, Total: observation.Total(), Utilization: spec.Ratio(observation.CPU),
	}
	if delta > 0 {
		activity.HostCount = s.addHosts(delta)
	} else {
		activity.Kind, activity.HostCount = RecordScaleDown, s.removeHosts(-delta)
	}
	if activity.HostCount > 0 {
		s.step.activities = append(s.step.activities, activity)
	}
}

// limitStagedDelta returns the change in host count that is nearest to newDelta while the new
// settings add, remove or withhold at most budget hosts relative to the old ones.
func (s *scalingState) limitStagedDelta(oldDelta, newDelta, budget int) int {
	agreed := clamp(newDelta, min(oldDelta, 0), max(oldDelta, 0))
	withheld := oldDelta - agreed
	if excess := withheld - clamp(withheld, -budget, budget); excess != 0 {
		return agreed + excess
	}
	extra := clamp(newDelta-agreed, min(-budget-s.stagedOffset, 0), max(budget-s.stagedOffset, 0))
	s.stagedOffset += extra
	return agreed + extra
}

func (s *service) findScalingReason(delta int) Reason {
	current := &s.step.traffic
	callerLoad := loadGrid.Truncate(current.load - s.computeExternalLoad())
	switch {
	case delta > 0 && current.unready > 0:
		return ReasonUnreadyHosts
	case delta > 0 && s.census.counts[classWarming] > 0:
		return ReasonWarmup
	case delta < 0 && current.activeShare < fixed.One:
		return ReasonWaiting
	case callerLoad != 0 && (callerLoad > 0) == (delta > 0):
		return ReasonCallerLoad
	default:
		return ReasonDemand
	}
}

// isRecordedMember reports whether the recording has a serving host in the slot at this tick.
func (s *service) isRecordedMember(slot int) bool {
	return slot < len(s.prepared.slots) && s.getWeights()[slot] != 0
}

// addHosts requests hosts for up to count empty slots, those with a recorded share first, and
// returns how many it requested.
func (s *service) addHosts(count int) int {
	count = min(count, max(requestQuotaFactor*len(s.prepared.slots)+requestQuotaBase-int(s.census.counts[classRequested]), 0))
	remaining := count
	requestHost := func(slot int) {
		s.hosts[slot].phase = phaseRequested
		s.queueRequest(slot, requestScaleUp)
		remaining--
	}
	for slot := 0; slot < len(s.prepared.slots) && remaining > 0; slot++ {
		if s.hosts[slot].phase == phaseAbsent && s.isRecordedMember(slot) {
			requestHost(slot)
		}
	}
	for slot := 0; remaining > 0; slot++ {
		if slot == len(s.hosts) {
			s.hosts = append(s.hosts, host{})
		}
		if s.hosts[slot].phase == phaseAbsent {
			requestHost(slot)
		}
	}
	return count
}

// The order in which a scale-down removes hosts.
const (
	removeRequested = iota
	removePending
	removeUnready
	removeUnrecorded
	removeAny
	removalRankCount
)

func (s *service) getRemovalRank(slot int) int {
	switch h := &s.hosts[slot]; {
	case h.phase == phaseRequested:
		return removeRequested
	case h.request == requestScaleUp:
		return removePending
	case h.phase != phaseRunning || !h.has(flagAdmitted):
		return removeUnready
	case !s.isRecordedMember(slot):
		return removeUnrecorded
	default:
		return removeAny
	}
}

// removeHosts empties up to count slots, and returns how many it emptied.
func (s *service) removeHosts(count int) (removed int) {
	for rank := range removalRankCount {
		for slot := len(s.hosts) - 1; slot >= 0 && removed < count; slot-- {
			if s.hosts[slot].phase != phaseAbsent && s.getRemovalRank(slot) == rank {
				s.removeMember(slot)
				s.releaseMachine(slot, s.step.now)
				s.hosts[slot] = host{}
				s.markHostChanged(slot)
				removed++
			}
		}
	}
	for len(s.hosts) > len(s.prepared.slots) && s.hosts[len(s.hosts)-1].phase == phaseAbsent {
		s.hosts = s.hosts[:len(s.hosts)-1]
	}
	s.step.needsNextTick, s.controllers[instanceRepair].hasChange = true, true
	return removed
}
