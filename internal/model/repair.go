package model

import (
	"math"

	"github.com/kobaltline/twin/controller"
)

func (s *service) startRepairDecision() {
	instance := &s.controllers[instanceRepair]
	if s.counts[classFailing] == 0 && !s.repairSawFailures {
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
		h := &s.hosts[slot]
		failing = append(failing, controller.FailingHost{
			Host: slot, SettingsIndex: int(h.config), FailingSince: s.getFirstFailureTime(slot),
			Starting: h.has(flagUnproven), StartedAt: h.startedAt.toMillis(), Unreachable: h.phase == phaseLost,
			Restarts: int(h.restarts), Reimages: int(h.reimages), LastRepairAt: h.lastRepairAt.toMillis(),
		})
	}
	input.Observation = controller.RepairObservation{
		Hosts: int(s.countProvisioned()), Repairing: int(s.counts[classRepairing]), Failing: failing,
	}
	s.repairSawFailures = len(failing) > 0
	invokeController(s, instanceRepair, &d.controllers.Repair, input)
}

func (s *service) applyRepairDecision(actions *instanceActions) {
	ready, total := s.counts[classReady], s.countProvisioned()
	for _, action := range actions[instanceRepair] {
		slot, h := action.Target, &s.hosts[action.Target]
		activity := s.recordActivity(slot, RecordRestart+RecordKind(action.Kind-controller.Restart), h.failure)
		activity.ready, activity.total = ready, total
		switch {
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
