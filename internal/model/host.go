package model

import "github.com/kobaltline/twin/controller"

// phase is the stage of a host's life cycle.
type phase uint8

// From phaseProvisioning on, a host has a machine; from phaseLost on, it is probed.
const (
	phaseAbsent       phase = iota // the slot is empty
	phaseRequested                 // a host was requested, and no zone has granted one
	phaseProvisioning              // a spare is being installed
	phaseReimaging
	phaseLost    // the machine is unreachable
	phaseStopped // the process exited or was killed
	phaseHung
	phaseStarting
	phaseRunning
)

type hostFlags uint16

const (
	flagAdmitted        hostFlags = 1 << iota // the load balancer considers the host healthy
	flagUnlisted                              // callers have not yet received a host list that includes it
	flagExcluded                              // max_backends leaves it out of that list
	flagUnproven                              // the process has passed no probe since startedAt
	flagProbeFailed                           // a probe has observed the current failure
	flagBootCalling                           // the starting process awaits its boot callees
	flagRestartDue                            // the process awaits its turn in a rolling restart
	flagRolling                               // a rolling restart took the host, and it is not ready yet
	flagRequestDue                            // the request is to be sent at the end of this tick
	flagMachineRemoving                       // the instance awaits its eviction, because the node autoscaler removes its machine
	flagMachineDraining                       // the same, because of repair or maintenance
)

const (
	// ejectionProbeCount is the count of consecutive failed probes that ejects a host from the load balancer, with
	// effect from the following tick.
	ejectionProbeCount = 3
	// historyTicks is how long a host must pass probes before its counts of restarts and reimages are reset.
	historyTicks = tick(controller.RepairHistoryRetention / int64(TickLength))
)

// host is the state of one slot. A tick field is 0 while it does not apply.
type host struct {
	phase phase
	// failure is why the host fails probes, or ReasonNone.
	failure Reason
	flags   hostFlags
	// request is the platform operation that the host awaits or undergoes, and attempt counts the zones that have
	// denied it since its last timeout.
	request requestKind
	attempt uint8
	// reimages and restarts count repair's actions, and exits those of the supervisor.
	reimages, exits uint8
	restarts        uint16
	// config is an index into parameters.configs.
	config uint16
	// zone is that of the machine, and homeZone the one in which the slot first requests a machine.
	zone, homeZone uint16

	// deadline ends the phase. For phaseRunning it is when the process exits by itself.
	deadline  tick
	startedAt tick
	// readyAt is when a fresh process began to serve, and sampledAt when the autoscaler begins to use its CPU.
	readyAt, sampledAt tick
	// failingSince is the time of the first probe that observes failure.
	failingSince                 tick
	lastRepairAt, historyResetAt tick
	// createdAt is when the process started, and reloadEnd the end of a hot reload.
	createdAt, reloadEnd tick
	// joinedAt is when a host with flagUnlisted became a member.
	joinedAt tick
	// retryAt is the timeout of a request that no zone has granted.
	retryAt tick
}

func (h *host) has(flag hostFlags) bool { return h.flags&flag != 0 }

func (h *host) hasMachine() bool { return h.phase >= phaseProvisioning }

// isReachable reports whether the host can act on a push or a restart.
func (h *host) isReachable() bool { return h.phase >= phaseStopped }

// getEjectionTick returns when the load balancer stops using a failing host.
func (h *host) getEjectionTick(config *hostConfig) tick {
	return h.failingSince + (ejectionProbeCount-1)*config.probeTicks + 1
}

// getNextTimer returns the earliest tick at which the host changes by itself, or neverTick.
func (h *host) getNextTimer(config *hostConfig) tick {
	// Subtracting 1 turns an unset timer into the largest value.
	next := 1 + min(h.deadline-1, h.sampledAt-1, h.historyResetAt-1, h.reloadEnd-1, h.retryAt-1, neverTick-1)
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

// advanceHost fires the timers of getNextTimer that are due.
func (s *service) advanceHost(slot int) {
	h, now := &s.hosts[slot], s.shard.now
	if h.has(flagBootCalling) && h.startedAt+bootCallTicks <= now {
		s.finishBootCalls(slot)
	}
	if h.deadline.isDue(now) {
		s.endPhase(slot)
	}
	if h.sampledAt.isDue(now) {
		h.sampledAt = 0
	}
	if h.reloadEnd.isDue(now) {
		h.reloadEnd = 0
	}
	if h.historyResetAt.isDue(now) {
		h.restarts, h.reimages, h.exits, h.lastRepairAt, h.historyResetAt = 0, 0, 0, 0, 0
	}
	if h.retryAt.isDue(now) {
		s.recordActivity(slot, RecordRequestFailed, ReasonNone)
		h.queueRequest(h.request)
	}
	if h.failure != ReasonNone {
		s.advanceFailure(slot)
	}
}

func (s *service) getConfig(slot int) *hostConfig { return s.configs[s.hosts[slot].config] }

func (s *service) isSelected(slot int, fault *serviceFault) bool {
	return fault.selectsHost(slot, int(s.hosts[slot].zone))
}
