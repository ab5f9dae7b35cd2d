package model

import (
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/sim"
)

// phase is the stage of a host's life cycle.
type phase uint8

// From phaseProvisioning on, a host has a machine; from phaseLost on, it is probed.
const (
	phaseAbsent       phase = iota // the slot is empty
	phaseRequested                 // the autoscaler asked for a host and no zone has granted one
	phaseProvisioning              // a spare is being installed
	phaseReimaging
	phaseLost // the machine is unreachable
	phaseCrashed
	phaseStarting
	phaseRunning
)

type hostFlags uint8

const (
	flagAdmitted    hostFlags = 1 << iota // the load balancer considers the host healthy
	flagUnlisted                          // callers have not yet received a host list that includes it
	flagUpdated                           // the host has versionNew
	flagUnproven                          // the process has passed no probe since startedAt
	flagProbeFailed                       // a probe has observed the current failure
	flagBootCalling                       // the starting process awaits its boot callees
	flagReloading                         // the host does a hot reload in this tick
	flagRequestDue                        // the request is to be sent at the end of this tick
)

const (
	// ejectionProbeCount is the count of consecutive failed probes that ejects a host from the
	// load balancer, with effect from the following tick.
	ejectionProbeCount = 3
	// repairHistoryTicks is how long a host must pass probes before its repair history is reset.
	repairHistoryTicks = tick(sim.Time(controller.RepairHistoryRetention) / TickLength)
)

// host is the state of one slot. A tick field is 0 while it does not apply.
type host struct {
	phase phase
	flags hostFlags
	// failure is why the host fails probes, or ReasonNone.
	failure Reason
	// request is the platform operation that the host awaits or undergoes, and attempt counts the
	// zones that have denied it since its last timeout.
	request  requestKind
	attempt  uint8
	reimages uint8
	// zoneOffset is the distance, modulo the zone count, from the slot's zone to the machine's.
	zoneOffset uint16
	restarts   int32

	// deadline ends the phase. For phaseRunning it is the time of a crash_after crash.
	deadline  tick
	startedAt tick
	warmAt    tick
	// failingSince is the time of the first probe that observes failure.
	failingSince   tick
	lastRepairAt   tick
	historyResetAt tick
	// reloadAt is the host's turn in a rolling restart.
	reloadAt tick
	// retryAt is the timeout of a request that no zone has granted.
	retryAt tick
}

func (h *host) has(flag hostFlags) bool { return h.flags&flag != 0 }

func (h *host) hasMachine() bool { return h.phase >= phaseProvisioning }

func (h *host) isProbed() bool { return h.phase >= phaseLost }

// isReachable reports whether the host can act on a push or a restart.
func (h *host) isReachable() bool { return h.phase >= phaseCrashed }

func (h *host) getVersion() configVersion { return configVersion(encodeBool(h.has(flagUpdated))) }

func (h *host) setVersion(version configVersion) {
	h.flags &^= flagUpdated
	if version == versionNew {
		h.flags |= flagUpdated
	}
}

// endProcess moves the host to a phase and clears everything that belongs to its previous process.
func (h *host) endProcess(next phase, deadline tick) {
	h.phase, h.deadline = next, deadline
	h.flags &^= flagUnproven | flagBootCalling
	h.startedAt, h.warmAt, h.reloadAt = 0, 0, 0
}

// getEjectionTick returns when the load balancer stops using a failing host.
func (h *host) getEjectionTick(config *hostConfig) tick {
	return h.failingSince + (ejectionProbeCount-1)*config.probeTicks + 1
}

// mayHaveTimer is false for a host that stays as it is until something acts on it.
func (h *host) mayHaveTimer() bool {
	return h.deadline|h.warmAt|h.historyResetAt|h.reloadAt|h.retryAt|tick(h.failure) != 0
}

// getNextTimer returns the earliest tick at which the host changes by itself, or neverTick.
func (h *host) getNextTimer(config *hostConfig) tick {
	next := neverTick
	for _, timer := range [...]tick{h.deadline, h.warmAt, h.historyResetAt, h.reloadAt, h.retryAt} {
		if timer != 0 {
			next = min(next, timer)
		}
	}
	if h.failure == ReasonNone {
		return next
	}
	if h.has(flagBootCalling) {
		next = min(next, h.startedAt+bootCallTicks)
	}
	if !h.has(flagProbeFailed) {
		next = min(next, h.failingSince)
	}
	if h.has(flagAdmitted) {
		next = min(next, h.getEjectionTick(config))
	}
	return next
}

// getZone returns the zone of the machine in a slot.
func (s *service) getZone(slot int) int {
	zone := int(s.prepared.getSlot(slot).zone) + int(s.hosts[slot].zoneOffset)
	if zone >= len(s.run.zones) {
		zone -= len(s.run.zones)
	}
	return zone
}

func (s *service) isSelected(slot int, fault *serviceFault) bool {
	return fault.selectsHost(slot, s.getZone(slot))
}

// getConfigIndex returns the index of a host's config in the configs of an epoch.
func (s *service) getConfigIndex(slot int, current *epoch) int {
	index := int(s.hosts[slot].getVersion())
	for bit, fault := range current.badValues {
		if s.isSelected(slot, fault) {
			index += int(versionCount) << bit
		}
	}
	return index
}

func (s *service) getConfig(slot int) *hostConfig {
	return s.epoch.configs[s.getConfigIndex(slot, s.epoch)]
}
