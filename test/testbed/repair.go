package testbed

import (
	"errors"
	"time"

	"github.com/kobaltline/twin/controller"
)

type repairHistory struct {
	restartCount, reimageCount  int
	lastRepairAt, lastFailureAt Duration
}

func (r *repairHistory) expire(now Duration) {
	if toMillis(now-r.lastFailureAt) >= controller.RepairHistoryRetention {
		*r = repairHistory{}
	}
}

func (s *service) observeProbes() controller.RepairObservation {
	var observation controller.RepairObservation
	for _, host := range s.selectHosts((*host).isMember) {
		observation.Hosts++
		if host.state == hostRepairing {
			observation.Repairing++
		}
		if host.failedProbeCount > 0 {
			hasExited := host.server != nil && !host.server.isRunning()
			observation.Failing = append(observation.Failing, controller.FailingHost{
				Host: host.index, FailingSince: toMillis(host.failingSince), Unreachable: host.isLost,
				Starting: !host.hasPassedProbe && !hasExited, StartedAt: toMillis(host.startedAt),
				Restarts: host.repairs.restartCount, Reimages: host.repairs.reimageCount,
				LastRepairAt: toMillis(host.repairs.lastRepairAt),
			})
		}
	}
	return observation
}

func (s *service) runRepair() error {
	observation := s.observeProbes()
	if !s.config.IsRepaired || len(observation.Failing) == 0 {
		return nil
	}
	settings := []controller.RepairSettings{{
		Enabled: true, ProbePeriod: toMillis(s.config.ProbePeriod), FailureThreshold: s.config.FailureThreshold,
		StartupGrace: toMillis(s.config.StartupGrace), Backoff: toMillis(s.config.Backoff),
		MaxBackoff:            toMillis(s.config.MaxBackoff),
		RestartsBeforeReimage: s.config.RestartsBeforeReimage, MaxUnhealthy: toMillionths(s.config.MaxUnhealthy),
	}}
	actions, err := requestActions(s.system, controller.RoleRepair, &s.repair, settings, observation)
	for _, action := range actions {
		err = errors.Join(err, s.hosts[action.Target].applyRepair(action))
	}
	return err
}

func (h *host) applyRepair(action controller.Action) error {
	if action.Kind == controller.Replace {
		h.repairs = repairHistory{}
		h.shutDownMachine(hostRepairing, h.service.config.ProvisionTime)
		h.isListed = false // the new machine has another address
		return nil
	}
	h.service.current.repairCount++
	h.repairs.lastRepairAt = h.service.system.now
	if action.Kind == controller.Reimage {
		h.repairs.restartCount = 0
		h.repairs.reimageCount++
		h.shutDownMachine(hostRepairing, h.service.config.ReimageTime)
		return nil
	}
	h.repairs.restartCount++
	if action.Count == 0 {
		return h.restartServer(false)
	}
	now := h.service.system.now
	start := now + Duration(action.Count)*Duration(time.Millisecond)
	return h.stopServer(serverState{startedAt: start, restartAt: start, failedProbeCount: 1, failingSince: now})
}
