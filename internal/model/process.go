package model

import (
	"math"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/fixed"
)

// The functions of this file start and end a host's process. Their callers call updateHost afterwards.

const (
	// bootCallTicks is the time from a process start until the health of its boot callees reflects its calls: one tick
	// for the load to arrive and one for the reply.
	bootCallTicks = 2
	// bootFailureProbability is the chance that a boot fails without a cause in the model.
	bootFailureProbability = fixed.One / 200
	// startup_time varies between machines, and between the boots of one.
	machineSpread, bootSpread = fixed.One / 10, fixed.One / 20
	// leakSpread is the per-host variation of crash_after.
	leakSpread = fixed.One / 20
)

// startInitialHosts creates the hosts of tick 0. A leak that the recording already had is at a random point of its cycle.
func (s *service) startInitialHosts() {
	s.block.CallFactor[s.lane], s.block.ReloadFactors[s.lane] = s.configs[0].policy.CallFactor, s.configs[0].reloadFactor
	for slot, recorded := range s.slots {
		if !recorded.isInitial {
			continue
		}
		h := &s.hosts[slot]
		*h = host{phase: phaseRunning, flags: flagAdmitted, zone: recorded.zone, homeZone: recorded.zone}
		if s.slotVariants != nil {
			h.config = s.findConfig(s.slotVariants[slot], s.initialLayers)
		}
		switch config := s.getConfig(slot); {
		case config.Crash == spec.CrashAlways:
			s.exitProcess(slot, ReasonCrashed)
		case config.CrashAfter > 0 && s.recorded.CrashAfter > 0 && !s.exceedsMemoryLimit(slot, config):
			h.deadline = scaleDuration(config.CrashAfter, s.random.drawFraction(slot, purposeLeak, 0))
		default:
			s.scheduleExit(slot)
		}
		s.updateHost(slot)
	}
}

func (s *service) endPhase(slot int) {
	switch s.hosts[slot].phase {
	case phaseProvisioning:
		s.finishProvisioning(slot)
	case phaseReimaging, phaseLost:
		s.bootMachine(slot)
	case phaseStopped:
		s.startProcess(slot)
	case phaseStarting:
		s.finishBoot(slot)
	case phaseRunning:
		reason := ReasonCrashed
		if s.exceedsMemoryLimit(slot, s.getConfig(slot)) {
			reason = ReasonOutOfMemory
		}
		s.exitProcess(slot, reason)
	}
}

// endProcess moves a host to a phase, and clears everything that belongs to its previous process.
func (s *service) endProcess(slot int, next phase, deadline tick) {
	h := &s.hosts[slot]
	if h.phase == phaseRunning {
		s.block.EndProcess(int(s.lane), slot)
	}
	h.phase, h.deadline = next, deadline
	h.flags &^= flagUnproven | flagBootCalling | flagRestartDue
	h.startedAt, h.sampledAt = 0, 0
}

func (s *service) bootMachine(slot int) {
	s.hosts[slot].cancelRequest()
	s.recordActivity(slot, RecordHostsStarted, ReasonNone)
	s.startProcess(slot)
}

// startProcess drains the host and starts a new process on it.
func (s *service) startProcess(slot int) {
	h, now := &s.hosts[slot], s.shard.now
	s.endProcess(slot, phaseStarting, now+s.drawBootTicks(slot))
	h.flags = h.flags&^flagAdmitted | flagUnproven
	h.startedAt, h.createdAt = now, now
	s.bootCount++
	if s.hasBootCallees {
		h.flags |= flagBootCalling
		h.deadline = max(h.deadline, now+bootCallTicks)
	}
	s.setFailure(slot, ReasonStarting)
}

// drawBootTicks returns the time until the first probe after a boot. A slow machine is slow in every boot, so restarts
// rarely help a host whose start outlasts its probes.
func (s *service) drawBootTicks(slot int) tick {
	config, now := s.getConfig(slot), s.shard.now
	factor := s.random.drawFactor(slot, purposeMachineSpeed, 0, machineSpread).Mul(s.random.drawFactor(slot, purposeBootTime, now, bootSpread))
	bootTime := multiplyDuration(s.applySlowStarts(slot, config.StartupTime), factor)
	probeWait := multiplyDuration(config.Repair.ProbePeriod, s.random.drawFraction(slot, purposeFirstProbe, now))
	// Rounding up adds half a tick, which is the mean wait for a probe at the default period. It must not reorder that
	// probe and repair's deadline, though, and within one tick a boot ends before repair decides.
	duration, deadline := max(ceilTicks(bootTime), 1), config.Repair.GetStartupDeadline()
	if !config.Repair.Enabled || config.LiveBeforeReady {
		return duration
	}
	if config.ProbesBeforeRestart && config.Repair.StartupTimeout == 0 {
		// The deciding probe follows the deadline by probeWait, and a boot that ends before it survives. Repair decides
		// at the deadline, so such a boot ends then, which is at most one tick early.
		if bootTime <= deadline+min(probeWait, spec.Duration(TickLength)) {
			return min(duration, max(ceilTicks(deadline), 1))
		}
	} else if bootTime+probeWait <= deadline {
		return duration
	}
	return max(duration, ceilTicks(deadline)+1)
}

// restartProcess drains the host, kills its process and starts another after delay. It follows the traffic of this
// tick, which the old process has served, so the downtime counts from the next one.
func (s *service) restartProcess(slot int, delay tick) {
	h, now := &s.hosts[slot], s.shard.now
	if delay > 0 {
		s.endProcess(slot, phaseStopped, now+1+delay)
		h.flags = h.flags&^flagAdmitted | flagUnproven
		h.startedAt = h.deadline
		return
	}
	s.startProcess(slot)
	// A boot that ends just in time must still precede repair's decision.
	if h.deadline != now+ceilTicks(s.getConfig(slot).Repair.GetStartupDeadline()) {
		h.deadline++
	}
}

func (s *service) finishBootCalls(slot int) {
	s.hosts[slot].flags &^= flagBootCalling
	if s.random.drawEvent(slot, purposeBootDependency, s.shard.now, s.getBootFailure(slot)) {
		s.exitProcess(slot, ReasonBootDependency)
	}
}

func (s *service) finishBoot(slot int) {
	if s.getConfig(slot).Crash != spec.CrashNever || s.random.drawFraction(slot, purposeBootFailure, s.shard.now) < bootFailureProbability {
		s.exitProcess(slot, ReasonCrashed)
		return
	}
	s.hosts[slot].phase = phaseRunning
	if s.getConfig(slot).LiveBeforeReady {
		s.hosts[slot].failingSince = s.shard.now // The probes of the boot do not count.
	}
	s.resetUptime(slot)
	s.recordActivity(slot, RecordHostsReady, ReasonNone)
	s.setProbeResult(slot, s.probeProcess(slot, s.getDeepProbeFailure(slot)))
	if len(s.configs) > 1 {
		s.block.probeLanes |= s.block.deepProbeLanes & s.bit // The host may be the first one with a deep probe.
	}
}

// resetUptime makes a running process cold, and restarts its leak.
func (s *service) resetUptime(slot int) {
	if s.getConfig(slot).WarmupTime > 0 {
		s.block.StartWarmup(int(s.lane), slot)
	}
	s.hosts[slot].readyAt, s.hosts[slot].sampledAt = s.shard.now, s.getFirstSampleTick()
	s.scheduleExit(slot)
}

// scheduleExit sets when a running process exits, counting its uptime on its config from now.
func (s *service) scheduleExit(slot int) {
	switch h, config, now := &s.hosts[slot], s.getConfig(slot), s.shard.now; {
	case s.exceedsMemoryLimit(slot, config):
		h.deadline = now + s.random.drawDuration(slot, purposeLeak, now, s.getMemoryGrowthTime(config), durationSpread)
	case config.CrashAfter > 0:
		h.deadline = now + s.random.drawDuration(slot, purposeLeak, now, config.CrashAfter, leakSpread)
	default:
		h.deadline = 0
	}
}

// exitProcess ends the process without draining it: the host receives traffic until its ejection or its restart. As the
// kubelet does, a supervisor restarts it at once the first time, and then after a backoff that doubles.
func (s *service) exitProcess(slot int, reason Reason) {
	h, config := &s.hosts[slot], s.getConfig(slot)
	s.endProcess(slot, phaseStopped, 0)
	s.recordActivity(slot, RecordHostsFailed, reason)
	s.setFailure(slot, reason)
	if !config.RestartOnExit {
		return
	}
	var backoff spec.Duration
	if h.exits > 0 {
		const maxDoublings = 30
		backoff = min(config.Repair.Backoff<<min(h.exits-1, maxDoublings), config.Repair.MaxBackoff)
	}
	h.deadline = s.shard.now + max(ceilTicks(backoff), 1)
	h.exits = min(h.exits, math.MaxUint8-1) + 1
}

func (s *service) hangProcess(slot int) {
	if s.hosts[slot].phase >= phaseStarting {
		s.endProcess(slot, phaseHung, 0)
		s.recordActivity(slot, RecordHostsFailed, ReasonHung)
		s.setFailure(slot, ReasonHung)
	}
}

// loseHost makes a host's machine unreachable until the given tick.
func (s *service) loseHost(slot int, until tick) {
	switch h := &s.hosts[slot]; h.phase {
	case phaseProvisioning:
		s.abandonProvisioning(slot, until)
	case phaseLost:
		h.deadline = max(h.deadline, until)
	default:
		s.endProcess(slot, phaseLost, until)
		h.cancelRequest()
		s.recordActivity(slot, RecordHostsFailed, ReasonLost)
		s.setFailure(slot, ReasonLost)
	}
}
