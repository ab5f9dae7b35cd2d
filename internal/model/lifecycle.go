package model

import (
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

const (
	// bootCallTicks is the time from a process start until the health of its boot callees reflects
	// its calls: one tick for the load to arrive and one for the reply.
	bootCallTicks = 2
	// bootFailureProbability is the chance that a boot fails without a cause in the model.
	bootFailureProbability = fixed.One / 200
	// After a transient boot failure the host's supervisor starts the process again, unless repair
	// does so first.
	bootRetryDelay  = 5 * spec.Minute
	bootRetrySpread = fixed.One / 2
	// leakSpread is the per-host variation of crash_after.
	leakSpread = fixed.One / 20
	// A service with fewer than minDrainedHostCount initial hosts cannot spare one, so its reloads
	// keep the old process until the new one is ready.
	minDrainedHostCount = 4
)

// applyInitialConfig gives the initial processes the effects of a deployed or pending change that
// would otherwise need a push. A leak that the recording already had is at a random point of its cycle.
func (s *service) applyInitialConfig() {
	config, recorded := s.epoch.configs[versionOld], s.prepared.recorded
	if config.Crash != spec.CrashAlways && config.CrashAfter == 0 {
		return
	}
	for slot := range s.hosts {
		switch h := &s.hosts[slot]; {
		case h.phase != phaseRunning:
		case config.Crash == spec.CrashAlways:
			s.crashProcess(slot, ReasonCrashed)
		case recorded.CrashAfter > 0:
			h.deadline = scaleDuration(config.CrashAfter, s.random.drawFraction(slot, purposeLeak, 0))
		default:
			s.scheduleLeak(slot, config)
		}
	}
	s.markAllHostsChanged()
}

// advanceHosts fires the host timers that are due.
func (s *service) advanceHosts() {
	s.refreshCensus()
	s.delayWarmup()
	now, summaries := s.step.now, s.census.summaries
	if s.census.nextTimer > now {
		return
	}
	if s.run.isExhaustive {
		now = neverTick
	}
	for slot := range summaries {
		if summaries[slot].nextTimer <= now {
			s.advanceHost(slot)
			s.markHostChanged(slot)
		}
	}
}

func (s *service) advanceHost(slot int) {
	h, now := &s.hosts[slot], s.step.now
	isDue := func(timer tick) bool { return timer != 0 && timer <= now }
	if h.has(flagBootCalling) && h.startedAt+bootCallTicks <= now {
		h.flags &^= flagBootCalling
		if s.random.drawFraction(slot, purposeBootDependency, now) < s.dependencies.effects[s.getConfigIndex(slot, s.epoch)].bootFailure {
			s.failBoot(slot, ReasonDependency)
		}
	}
	if isDue(h.deadline) {
		s.endPhase(slot)
	}
	if isDue(h.reloadAt) {
		s.reloadByRestart(slot)
	}
	if isDue(h.warmAt) {
		h.warmAt = 0
	}
	if isDue(h.historyResetAt) {
		h.restarts, h.reimages, h.lastRepairAt, h.historyResetAt = 0, 0, 0, 0
	}
	if isDue(h.retryAt) {
		s.countActivity(RecordRequestFailed, ReasonNone)
		s.queueRequest(slot, h.request)
	}
	if h.failure != ReasonNone {
		s.advanceFailure(slot)
	}
}

func (s *service) endPhase(slot int) {
	switch s.hosts[slot].phase {
	case phaseProvisioning:
		s.finishProvisioning(slot)
	case phaseReimaging, phaseLost:
		s.hosts[slot].cancelRequest()
		s.countActivity(RecordHostsStarted, ReasonNone)
		s.startProcess(slot)
	case phaseCrashed:
		s.startProcess(slot)
	case phaseStarting:
		s.finishBoot(slot)
	case phaseRunning:
		s.crashProcess(slot, ReasonCrashed)
	}
}

// startProcess drains the host and starts a new process on it.
func (s *service) startProcess(slot int) {
	h, now := &s.hosts[slot], s.step.now
	h.endProcess(phaseStarting, now+s.random.drawDuration(slot, purposeBootTime, now, s.getConfig(slot).StartupTime, durationSpread))
	h.flags = h.flags&^flagAdmitted | flagUnproven
	h.startedAt = now
	if s.prepared.hasBootCallees {
		h.flags |= flagBootCalling
		h.deadline = max(h.deadline, now+bootCallTicks)
		s.step.bootCount++
	}
	s.setFailure(slot, ReasonStarting)
}

func (s *service) finishBoot(slot int) {
	h, config := &s.hosts[slot], s.getConfig(slot)
	switch {
	case config.Crash != spec.CrashNever:
		s.crashProcess(slot, ReasonCrashed)
	case s.random.drawFraction(slot, purposeBootFailure, s.step.now) < bootFailureProbability:
		s.failBoot(slot, ReasonCrashed)
	default:
		h.phase = phaseRunning
		s.resetUptime(slot, config)
		s.countActivity(RecordHostsReady, ReasonNone)
		s.setProbeResult(slot, s.probeProcess(slot))
	}
}

// resetUptime makes a running process cold, and restarts its leak.
func (s *service) resetUptime(slot int, config *hostConfig) {
	if config.warmupTicks > 0 {
		s.hosts[slot].warmAt = s.step.now + config.warmupTicks
	}
	s.scheduleLeak(slot, config)
}

func (s *service) failBoot(slot int, reason Reason) {
	s.crashProcess(slot, reason)
	s.hosts[slot].deadline = s.step.now + s.random.drawDuration(slot, purposeBootRetry, s.step.now, bootRetryDelay, bootRetrySpread)
}

// scheduleLeak sets when a running process crashes, counting its uptime on config from now.
func (s *service) scheduleLeak(slot int, config *hostConfig) {
	s.hosts[slot].deadline = 0
	if config.CrashAfter > 0 {
		s.hosts[slot].deadline = s.step.now + s.random.drawDuration(slot, purposeLeak, s.step.now, config.CrashAfter, leakSpread)
	}
}

// crashProcess ends the process without draining it: the host receives traffic until its ejection.
func (s *service) crashProcess(slot int, reason Reason) {
	s.hosts[slot].endProcess(phaseCrashed, 0)
	s.countActivity(RecordHostsFailed, reason)
	s.setFailure(slot, reason)
}

// loseHost makes a host's machine unreachable until the given tick.
func (s *service) loseHost(slot int, until tick) {
	h := &s.hosts[slot]
	switch h.phase {
	case phaseProvisioning:
		s.abandonProvisioning(slot, until)
	case phaseLost:
		h.deadline = max(h.deadline, until)
		s.markHostChanged(slot)
	default:
		h.endProcess(phaseLost, until)
		h.cancelRequest()
		s.countActivity(RecordHostsFailed, ReasonLost)
		s.setFailure(slot, ReasonLost)
	}
}

// applyConfig makes a host act on a push that replaced the config previous. A restart is immediate
// if restartDelay is 0. A push also starts a process that has crashed.
func (s *service) applyConfig(slot int, previous *hostConfig, restartDelay tick) {
	h, config := &s.hosts[slot], s.getConfig(slot)
	s.markHealthChanged(slot)
	switch {
	case !h.isReachable():
	case h.phase == phaseCrashed:
		s.startProcess(slot)
	case config.Reload == spec.ReloadRestart:
		s.scheduleRestart(slot, restartDelay)
	case h.phase == phaseStarting:
	case config.Crash == spec.CrashAlways:
		s.crashProcess(slot, ReasonCrashed)
	default:
		h.flags |= flagReloading
		if config.CrashAfter != previous.CrashAfter {
			s.scheduleLeak(slot, config)
		}
	}
}

// scheduleRestart restarts a process after delay. A restart that is already scheduled covers it.
func (s *service) scheduleRestart(slot int, delay tick) {
	if h := &s.hosts[slot]; delay == 0 {
		s.reloadByRestart(slot)
	} else if h.reloadAt == 0 {
		h.reloadAt = s.step.now + delay
		s.markHostChanged(slot)
	}
}

// reloadByRestart replaces the process of a host whose config says reload: restart.
func (s *service) reloadByRestart(slot int) {
	h, config := &s.hosts[slot], s.getConfig(slot)
	if s.prepared.initialHostCount >= minDrainedHostCount || h.phase != phaseRunning || config.Crash != spec.CrashNever {
		s.startProcess(slot)
		return
	}
	h.reloadAt = 0
	s.step.bootCount++
	s.resetUptime(slot, config)
}

// delayWarmup holds back the warm-up of every host for one tick, with the probability that a call
// fails: a cache does not fill from a callee that does not answer.
func (s *service) delayWarmup() {
	now := s.step.now
	if s.census.counts[classWarming] == 0 || !s.dependencies.hasEffect {
		return
	}
	draw := s.random.drawFraction(0, purposeWarmup, now)
	for slot := range s.census.listSlots(classWarming) {
		if draw < s.dependencies.effects[s.census.summaries[slot].config].attemptFailure {
			s.hosts[slot].warmAt++
			s.markHostChanged(slot)
		}
	}
}
