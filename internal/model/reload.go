package model

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/fixed"
)

// minTracedReloadCost is the reload_cpu_cost that raises the one-minute mean of the CPU by 3%.
const minTracedReloadCost = spec.One * 118 / 100

// hasTracedReload reports whether a controller can notice a reload.
func (c *hostConfig) hasTracedReload() bool {
	return c.Reload == spec.ReloadRestart || c.ReloadCPUCost > minTracedReloadCost
}

// pushMode says how a push reaches a host's process.
type pushMode uint8

const (
	pushSilent    pushMode = iota // only controllers read the keys
	pushImmediate                 // the process reloads now
	pushRolling                   // a reload by restart waits for the host's turn
)

// pushConfig gives a host another set of layers. A push that reloads also starts a process that has exited.
func (s *service) pushConfig(slot int, layers layerSet, mode pushMode) {
	h, previous := &s.hosts[slot], s.getConfig(slot)
	h.config = s.findConfig(previous.key.variant, layers)
	s.controllers[instanceRepair].hasChange = true
	s.block.probeLanes |= s.block.deepProbeLanes & s.bit
	switch config := s.getConfig(slot); {
	case mode == pushSilent || !h.isReachable():
	case h.phase == phaseStopped:
		s.startProcess(slot)
	case config.Reload == spec.ReloadRestart && mode == pushImmediate:
		s.reloadByRestart(slot)
	case config.Reload == spec.ReloadRestart:
		h.flags |= flagRestartDue
	case h.phase != phaseRunning:
	case config.Crash == spec.CrashAlways:
		s.exitProcess(slot, ReasonCrashed)
	default:
		h.reloadEnd = s.shard.now + 1
		if config.CrashAfter != previous.CrashAfter || s.exceedsMemoryLimit(slot, config) != s.exceedsMemoryLimit(slot, previous) {
			s.scheduleExit(slot)
		}
	}
	s.updateHost(slot)
}

// reloadByRestart replaces a host's process. With restart_overlaps, that costs only the warm state.
func (s *service) reloadByRestart(slot int) {
	h, config := &s.hosts[slot], s.getConfig(slot)
	if !config.RestartOverlaps || h.phase != phaseRunning || config.Crash != spec.CrashNever {
		s.startProcess(slot)
		return
	}
	h.flags, h.createdAt = h.flags&^flagRestartDue, s.shard.now
	s.bootCount++
	s.resetUptime(slot)
}

// getNextRestartTick returns when the rolling restart takes its next host, or neverTick if none awaits it.
func (s *service) getNextRestartTick() tick {
	if s.counts[classRestartDue] == 0 {
		return neverTick
	}
	return tick(s.nextRestartAt / fixed.One)
}

// continueRollingRestart restarts the oldest processes that have flagRestartDue, at a pace at which all hosts take
// rollingRestartTicks. So overlapping reloads restart no more hosts at once than a single one.
func (s *service) continueRollingRestart() {
	now := s.shard.now
	slots := s.listSlots(classRestartDue)
	slices.SortStableFunc(slots, func(a, b int) int { return cmp.Compare(s.hosts[a].createdAt, s.hosts[b].createdAt) })
	s.nextRestartAt = max(s.nextRestartAt, fixed.Value(now)*fixed.One)
	for _, slot := range slots {
		// A restart that waits for readiness has as many hosts down as its pace allows for: one, in a small service.
		isWaiting := s.getConfig(slot).RestartWaitsForReady && s.counts[classRolling] >= max(s.initialHostCount/rollingRestartFactor, 1)
		if isWaiting || s.getNextRestartTick() > now {
			return
		}
		s.nextRestartAt += fixed.Value(s.rollingRestartTicks) * fixed.One / fixed.Value(s.counts[classProbed])
		s.reloadByRestart(slot)
		if h := &s.hosts[slot]; h.phase == phaseStarting {
			h.flags |= flagRolling
		}
		s.updateHost(slot)
	}
}

// reloadCallers applies a service's membership push, or the loss of its connections, to its owned callers.
func (s *shard) reloadCallers(m *message) {
	for _, callers := range s.peers[s.peerIndexes[m.service]].callers {
		b := s.blocks[callers.block]
		b.reloadLanes |= callers.lanes
		if m.kind == messageMembership {
			for lane := range (callers.lanes & b.tracedReloadLanes).All() {
				b.services[lane].reloadHosts(m.service, m.first)
			}
		}
	}
}

// reloadHosts starts a rolling restart on the hosts that reload by restart, and records the reload.
func (s *service) reloadHosts(callee, pushTick int32) {
	s.expireTimer()
	activity := newActivity(RecordReload, ReasonNone)
	activity.ready, activity.total = callee, pushTick
	for slot := range s.hosts {
		config := s.getConfig(slot)
		if s.hosts[slot].phase != phaseRunning || !config.hasTracedReload() {
			continue
		}
		s.countHost(slot, &activity)
		if config.Reload == spec.ReloadRestart {
			s.hosts[slot].flags |= flagRestartDue
			s.updateHost(slot)
		}
	}
	s.addActivity(activity)
}
