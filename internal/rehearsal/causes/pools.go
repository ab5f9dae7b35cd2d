package causes

import "github.com/kobaltline/twin/internal/model"

// addPoolAction adds an eviction, a blocked drain, or instances that wait for machines.
func (h *history) addPoolAction(activity model.Activity) {
	node := h.addNode(activity)
	node.Kind, h.hasPoolActions = Consolidation+Kind(activity.Kind-model.RecordConsolidation), true
	switch node.Kind {
	case BlockedDrain:
		node.addCause(h.blockedDrain)
		h.blockedDrain = node
		return
	case Pending:
		for _, slot := range activity.Slots {
			node.addCause(h.getHost(slot).writer)
		}
	default:
		if activity.Reason == model.ReasonDrainTimeout {
			node.addCause(h.blockedDrain)
		}
		h.stopHosts(activity, node)
		h.membershipChanges = append(h.membershipChanges, node)
	}
	for _, slot := range activity.Slots {
		h.getHost(slot).remover = node
	}
}

// addPoolCauses adds what keeps instances out of service, if they are enough to explain its load.
func (h *history) addPoolCauses(effect *Node) {
	var removers []*Node
	for index := range h.hosts {
		if remover := h.hosts[index].remover; remover != nil {
			removers = append(removers, remover)
		}
	}
	for index := 0; index < len(removers) && len(removers)*minHostShareDivisor >= max(effect.Activity.Total, len(h.hosts)); index++ {
		effect.addCause(removers[index])
	}
}
