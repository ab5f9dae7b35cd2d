package model

import "github.com/kobaltline/twin/controller"

func (s *service) startRepairDecision() {
	instance, c := &s.controllers[instanceRepair], &s.census
	if c.counts[classFailing] == 0 && !s.repairSawFailures {
		instance.hasChange = false
	}
	if !s.canDecide(controller.RoleRepair) || !instance.isDue(s.step.now, 0) {
		return
	}
	input := &s.step.repairInput
	input.Settings = input.Settings[:0]
	for _, config := range s.epoch.configs {
		input.Settings = append(input.Settings, config.getRepairSettings())
	}
	failing := input.Observation.Failing[:0]
	for slot := range c.listSlots(classFailing) {
		h := &s.hosts[slot]
		failing = append(failing, controller.FailingHost{
			Host: slot, SettingsIndex: s.getConfigIndex(slot, s.epoch), FailingSince: h.failingSince.toMillis(),
			Starting: h.has(flagUnproven), StartedAt: h.startedAt.toMillis(), Unreachable: h.phase == phaseLost,
			Restarts: int(h.restarts), Reimages: int(h.reimages), LastRepairAt: h.lastRepairAt.toMillis(),
		})
	}
	input.Observation = controller.RepairObservation{Hosts: int(c.counts[classReady] + c.countUnready()), Repairing: int(c.counts[classRepairing]), Failing: failing}
	s.repairSawFailures = c.counts[classFailing] > 0
	invokeController(s.step.ctx, s.prepareInstance(instanceRepair), &s.run.controllers.Repair, controller.RoleRepair, s.random, input)
}

func (s *service) applyRepairActions(actions []controller.Action) {
	for _, action := range actions {
		h := &s.hosts[action.Target]
		kind, reason := RecordRestart, h.failure
		switch action.Kind {
		case controller.Replace:
			kind = RecordReplace
			s.queueRequest(action.Target, requestReplace)
		case controller.Reimage:
			kind = RecordReimage
			if h.isReachable() {
				s.queueRequest(action.Target, requestReimage)
			}
		default:
			h.restarts++
			h.lastRepairAt = s.step.now
			if h.isReachable() {
				s.startProcess(action.Target)
			}
		}
		activity := s.countActivity(kind, reason)
		activity.Ready, activity.Total = int(s.census.counts[classReady]), int(s.census.counts[classReady]+s.census.countUnready())
		s.markHealthChanged(action.Target)
	}
}
