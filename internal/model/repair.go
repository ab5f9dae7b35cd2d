package model

import (
	"cmp"
	"math"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
)

func (s *service) startRepairDecision() {
	instance := &s.controllers[instanceRepair]
	// The stock controller ignores the host counts and its settings while no host fails.
	if s.counts[classFailing] == 0 && !s.repairSawFailures && !s.shard.decider.controllers.Repair.IsProcess() {
		instance.hasChange = false
	}
	if !instance.isDue(s.shard.now.toMillis(), 0) {
		return
	}
	d := &s.shard.decider
	input := &d.repairInput
	input.Now, input.Settings = s.shard.now.toMillis(), input.Settings[:0]
	for _, config := range s.configs {
		input.Settings = append(input.Settings, config.getRepairSettings())
	}
	failing := input.Observation.Failing[:0]
	for _, slot := range s.listSlots(classFailing) {
		failing = append(failing, s.describeFailure(slot))
	}
	failing = slices.DeleteFunc(s.appendLateRecoveries(failing), func(host controller.FailingHost) bool {
		config := s.configs[host.SettingsIndex]
		if config.LiveBeforeReady {
			return config.Repair.StartupTimeout > 0 || s.hosts[host.Host].phase == phaseStarting
		}
		return config.Repair.StartupTimeout > 0 && (!host.Starting || host.Unreachable)
	})
	input.Observation = controller.RepairObservation{
		Hosts: int(s.countProvisioned()), Repairing: int(s.counts[classRepairing]), Failing: failing,
	}
	s.repairSawFailures = len(failing) > 0
	invokeController(s, instanceRepair, &d.controllers.Repair, input)
}

func (s *service) describeFailure(slot int) controller.FailingHost {
	h := &s.hosts[slot]
	return controller.FailingHost{
		Host: slot, SettingsIndex: int(h.config), FailingSince: s.getFirstFailureTime(slot),
		Starting: h.has(flagUnproven), StartedAt: h.startedAt.toMillis(), Unreachable: h.phase == phaseLost,
		Restarts: int(h.restarts), Reimages: int(h.reimages), LastRepairAt: h.lastRepairAt.toMillis(),
	}
}

// recovery is a running process's failure that a probe of this tick has ended.
type recovery struct {
	controller.FailingHost
	reason Reason
}

// appendLateRecoveries lets repair observe the instant at which the unhealthy hosts fall to repair.max_unhealthy, if
// that is within this tick. Hosts pass their probes one after another, so the last ones still count as failing then.
func (s *service) appendLateRecoveries(failing []controller.FailingHost) []controller.FailingHost {
	if len(s.recoveries) == 0 {
		return failing
	}
	s.recoveries = slices.DeleteFunc(s.recoveries, func(r recovery) bool {
		return s.hosts[r.Host].phase != phaseRunning || s.hosts[r.Host].failure != ReasonNone
	})
	limit := max(1, int(s.getMajorityConfig().Repair.MaxUnhealthy*spec.Ratio(s.countProvisioned())/spec.One))
	lateCount := limit - len(failing) - int(s.counts[classRepairing])
	if lateCount <= 0 || lateCount >= len(s.recoveries) {
		return failing
	}
	slices.SortFunc(s.recoveries, func(a, b recovery) int {
		return cmp.Or(cmp.Compare(s.summaries[b.Host].probePhase, s.summaries[a.Host].probePhase), a.Host-b.Host)
	})
	s.recoveries = s.recoveries[:lateCount]
	slices.SortFunc(s.recoveries, func(a, b recovery) int { return a.Host - b.Host })
	for _, late := range s.recoveries {
		failing = append(failing, late.FailingHost)
	}
	slices.SortFunc(failing, func(a, b controller.FailingHost) int { return a.Host - b.Host })
	return failing
}

// findRepairReason returns why repair's latest observation listed a host.
func (s *service) findRepairReason(slot int) Reason {
	index, isLate := slices.BinarySearchFunc(s.recoveries, slot, func(r recovery, slot int) int { return r.Host - slot })
	if isLate {
		return s.recoveries[index].reason
	}
	return s.hosts[slot].failure
}

func (s *service) applyRepairDecision(actions *instanceActions) {
	ready, total := s.counts[classReady], s.countProvisioned()
	for _, action := range actions[instanceRepair] {
		slot, h := action.Target, &s.hosts[action.Target]
		reason := s.findRepairReason(slot)
		if h.failure == ReasonNone {
			s.setFailure(slot, reason) // The action precedes the probe that would have passed.
			s.block.probeLanes |= s.bit
		}
		activity := s.recordActivity(slot, RecordRestart+RecordKind(action.Kind-controller.Restart), reason)
		activity.ready, activity.total = ready, total
		switch {
		case s.shard.hasMachines && (action.Kind == controller.Replace || action.Kind == controller.Reimage && h.isReachable()):
			s.repairInstance(slot, action.Kind == controller.Reimage)
		case action.Kind == controller.Replace:
			h.queueRequest(requestReplace)
		case action.Kind == controller.Reimage && h.isReachable():
			h.queueRequest(requestReimage)
		case action.Kind == controller.Restart:
			h.restarts, h.lastRepairAt = min(h.restarts, math.MaxUint16-1)+1, s.shard.now
			if h.isReachable() {
				s.restartProcess(slot, ceilTicks(max(int64(action.Count)-int64(TickLength)/2, 0)))
			}
		}
		s.controllers[instanceRepair].hasChange = true
		s.updateHost(slot)
	}
}
