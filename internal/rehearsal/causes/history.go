package causes

import (
	"sort"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
)

const (
	// observationDelay is how long a condition stays visible to controllers, which read one-minute means and count failed probes.
	observationDelay = sim.Time(spec.Minute)
	// retryPeriod is the time that counts as one round of a retry loop.
	retryPeriod = sim.Time(spec.Minute)
	// Hosts explain a service's load only if they are at least one in minHostShareDivisor. Fewer stay within the autoscaler's tolerance.
	minHostShareDivisor = 10
)

// interval is the time for which the effect of a node lasts.
type interval struct {
	start, end sim.Time
	node       *Node
}

// intervals is sorted by start.
type intervals []interval

// findAt returns the node of the latest interval that started by now, or nil if that has ended.
func (list intervals) findAt(now sim.Time) *Node {
	index := sort.Search(len(list), func(index int) bool { return list[index].start > now }) - 1
	if index < 0 || list[index].end < now {
		return nil
	}
	return list[index].node
}

// hostState says who last wrote the state of one host. A nil node is a fault, or the process itself.
type hostState struct {
	// writer ended or started the host's current process. resizer added the host, or removed it.
	writer, resizer *Node
	isUnready       bool
	// remover evicted the instance or made it wait for a machine, and it is not ready yet.
	remover *Node
	// coldUntil is when the controllers stop seeing the warm-up of the process.
	coldUntil sim.Time
}

// isUnreadyWithoutWriter reports whether the writer only repaired a host that would be unready without it too.
func (h *hostState) isUnreadyWithoutWriter() bool {
	if h.writer == nil || !h.isUnready {
		return false
	}
	switch h.writer.Activity.Reason {
	case model.ReasonCrashed, model.ReasonBootDependency, model.ReasonHung, model.ReasonOutOfMemory, model.ReasonLost:
		return true
	}
	return false
}

// history holds the nodes of one service, with their causes in that service.
type history struct {
	nodes                     []*Node
	overloads, starts, pushes intervals

	// The remaining fields are the state at the activity that newHistory has reached.
	service    int
	warmupTime sim.Time
	hosts      []hostState
	// membershipChanges lists the actions whose changes to the host list are not yet pushed.
	membershipChanges                     []*Node
	overload, scaleDown, stage, hotReload *Node
	// removedCount is the number of hosts that scale-downs removed and that no new, ready host has replaced.
	removedCount   int
	hasPoolActions bool
	// blockedDrain is the latest node of that kind.
	blockedDrain *Node
}

func newHistory(service int, activities []model.Activity, warmupTime spec.Duration, endTime sim.Time) *history {
	h := &history{service: service, warmupTime: sim.Time(warmupTime)}
	restartsHosts := findRestartingActivities(activities)
	for index, activity := range activities {
		h.repeatRetries(activity.Time)
		switch activity.Kind {
		case model.RecordRestart, model.RecordReimage, model.RecordReplace:
			h.addRepair(h.addNode(activity))
		case model.RecordScaleUp, model.RecordScaleDown:
			h.addResize(h.addNode(activity))
		case model.RecordMembershipPush:
			h.addMembershipPush(h.addNode(activity))
		case model.RecordConfigPush:
			h.stage = h.addNode(activity)
			h.reloadHosts(h.stage, restartsHosts[index])
		case model.RecordConfigRevert:
			revert := h.addNode(activity)
			revert.addCause(h.stage)
			h.reloadHosts(revert, restartsHosts[index])
		case model.RecordReload:
			h.addReload(activity, restartsHosts[index])
		case model.RecordOverload:
			h.addOverload(activity)
		case model.RecordConsolidation, model.RecordEviction, model.RecordDrainBlocked, model.RecordHostsPending:
			h.addPoolAction(activity)
		case model.RecordFault:
			if restartsHosts[index] {
				h.stopHosts(activity, nil)
			}
		default:
			h.addTransition(activity)
		}
	}
	h.repeatRetries(endTime)
	return h
}

// findRestartingActivities marks the activities after which some of their hosts are next seen to be starting.
// A push or a fault does not itself record whether it restarts the process.
func findRestartingActivities(activities []model.Activity) []bool {
	restartsHosts, isStartingNext := make([]bool, len(activities)), map[int32]bool{}
	for index := len(activities) - 1; index >= 0; index-- {
		activity := &activities[index]
		for _, slot := range activity.Slots {
			restartsHosts[index] = restartsHosts[index] || isStartingNext[slot]
			isStartingNext[slot] = activity.Kind == model.RecordHostsReady ||
				activity.Reason == model.ReasonStarting || activity.Reason == model.ReasonBootDependency
		}
	}
	return restartsHosts
}

func (h *history) getHost(slot int32) *hostState {
	for len(h.hosts) <= int(slot) {
		h.hosts = append(h.hosts, hostState{})
	}
	return &h.hosts[slot]
}

func (h *history) addNode(activity model.Activity) *Node {
	node := &Node{Kind: min(Kind(activity.Kind-model.RecordRestart), Overload), Service: h.service, Activity: activity}
	h.nodes = append(h.nodes, node)
	return node
}

// stopHosts records that writer took the hosts of an activity out of service.
func (h *history) stopHosts(activity model.Activity, writer *Node) {
	for _, slot := range activity.Slots {
		host := h.getHost(slot)
		host.writer, host.isUnready = writer, true
	}
	h.starts = append(h.starts, interval{activity.Time, activity.Time + observationDelay, writer})
}

func (h *history) reloadHosts(push *Node, restartsHosts bool) {
	if restartsHosts {
		h.stopHosts(push.Activity, push)
	} else if push.Kind == MembershipPush {
		h.hotReload = push
	}
}

func (h *history) addReload(activity model.Activity, restartsHosts bool) {
	push := &Node{Kind: MembershipPush, Activity: activity} // Graph.linkOtherServices replaces it with the callee's node.
	h.reloadHosts(push, restartsHosts)
	if restartsHosts {
		reload := h.addNode(activity)
		reload.Kind = Reload
		reload.addCause(push)
	}
}

func (h *history) addTransition(activity model.Activity) {
	for _, slot := range activity.Slots {
		switch host := h.getHost(slot); activity.Kind {
		case model.RecordHostsStarted:
			host.isUnready = true
			h.starts = append(h.starts, interval{activity.Time, activity.Time + observationDelay, host.writer})
			if host.writer != nil && (host.writer.Kind == ScaleUp || host.writer.Kind == Replace || host.writer.Kind >= Consolidation) {
				h.membershipChanges = append(h.membershipChanges, host.writer)
			}
		case model.RecordHostsReady:
			if host.writer != nil && host.writer.Kind == ScaleUp {
				h.removedCount = max(h.removedCount-1, 0)
			}
			host.remover, host.isUnready, host.coldUntil = nil, false, activity.Time+h.warmupTime+observationDelay
			h.starts = append(h.starts, interval{activity.Time, host.coldUntil, host.writer})
		case model.RecordHostsFailed:
			// Whoever started a process caused the failure of its boot. Any other failure has no writer.
			if !host.isUnready || activity.Reason == model.ReasonLost || activity.Reason == model.ReasonHung {
				host.writer = nil
			}
			host.isUnready = host.isUnready || activity.Reason == model.ReasonCrashed || activity.Reason == model.ReasonOutOfMemory
		}
	}
}

func (h *history) addRepair(repair *Node) {
	switch repair.Activity.Reason {
	case model.ReasonStarting, model.ReasonCrashed, model.ReasonBootDependency:
		for _, slot := range repair.Activity.Slots {
			repair.addCause(h.getHost(slot).writer)
		}
	case model.ReasonOverloaded:
		repair.addCause(h.overloads.findAt(repair.Activity.Time))
	}
	h.stopHosts(repair.Activity, repair)
	if repair.Kind == Replace {
		h.membershipChanges = append(h.membershipChanges, repair)
	}
}

func (h *history) addResize(resize *Node) {
	if resize.Kind == ScaleUp {
		h.addLoadCauses(resize)
	} else {
		h.membershipChanges = append(h.membershipChanges, resize)
		h.scaleDown, h.removedCount = resize, h.removedCount+resize.Activity.HostCount
	}
	followsLoad := resize.Activity.Reason != model.ReasonUnreadyHosts && resize.Activity.Reason != model.ReasonWarmup
	for _, slot := range resize.Activity.Slots {
		host := h.getHost(slot)
		if followsLoad && host.resizer != nil && host.resizer.Kind != resize.Kind {
			resize.addCause(host.resizer)
		}
		*host = hostState{writer: resize, resizer: resize}
	}
}

// addLoadCauses adds what made the service busier than its demand does.
func (h *history) addLoadCauses(effect *Node) {
	now := effect.Activity.Time
	if h.hotReload != nil && now <= h.hotReload.Activity.Time+observationDelay {
		effect.addCause(h.hotReload)
	}
	switch effect.Activity.Reason {
	case model.ReasonUnreadyHosts, model.ReasonWarmup:
		var impaired []*hostState
		for index := range h.hosts {
			// A new host that is not ready has taken no capacity away.
			host := &h.hosts[index]
			if isNew := host.writer != nil && host.writer.Kind == ScaleUp; host.isUnready && !isNew || now <= host.coldUntil {
				impaired = append(impaired, host)
			}
		}
		for index := 0; index < len(impaired) && len(impaired)*minHostShareDivisor >= effect.Activity.Total; index++ {
			host := impaired[index]
			effect.addCause(host.writer)
			if host.isUnreadyWithoutWriter() { // The repair is a step of the chain, but accounts for none of the effect.
				effect.causeCounts[host.writer.Kind]--
			}
		}
	case model.ReasonRetries:
		if effect.Kind == ScaleUp {
			effect.addCause(h.overloads.findAt(now))
		}
	}
	if h.hasPoolActions {
		h.addPoolCauses(effect)
	}
	if effect.Kind == Overload && h.removedCount > 0 {
		effect.addCause(h.scaleDown)
	}
}

func (h *history) addMembershipPush(push *Node) {
	for _, change := range h.membershipChanges {
		push.addCause(change)
	}
	h.membershipChanges = h.membershipChanges[:0]
	h.pushes = append(h.pushes, interval{push.Activity.Time, sim.Never, push})
}

// addOverload ends the current overload, and starts another unless the activity has no reason.
func (h *history) addOverload(activity model.Activity) {
	if h.overload != nil {
		h.overloads[len(h.overloads)-1].end = activity.Time + observationDelay
	}
	h.overload = nil
	if activity.Reason != model.ReasonNone {
		h.overload = h.addNode(activity)
		h.addLoadCauses(h.overload)
		h.overloads = append(h.overloads, interval{activity.Time, sim.Never, h.overload})
	}
}

// repeatRetries unrolls, up to now, an overload that only the retries of its own errors sustain.
func (h *history) repeatRetries(now sim.Time) {
	for h.overload != nil && h.overload.Activity.Reason == model.ReasonRetries && h.overload.Activity.Time+retryPeriod <= now {
		previous := h.overload
		retry := h.addNode(previous.Activity)
		retry.Kind = Retry
		retry.Activity.Time += retryPeriod
		retry.addCause(previous)
		h.overload = h.addNode(retry.Activity)
		h.overload.addCause(retry)
		h.overloads = append(h.overloads, interval{retry.Activity.Time, sim.Never, h.overload})
	}
}
