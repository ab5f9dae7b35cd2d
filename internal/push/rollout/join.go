package rollout

import (
	"maps"
	"slices"
)

// emptyJoinRevision is the HostConfig.JoinRevision of a host that takes no committed value outside the budgets.
const emptyJoinRevision = 1

// startJoin records that the host is new, or names another service than before.
func (h *reconciler) startJoin(previous *HostConfig) {
	h.host.JoinRevision, h.host.CatchUpRollout = h.view.CommittedRevision()+1, ""
	h.host.IsServiceUnverified = true
	// A host that returns from a move which no recording confirmed is not new to its service.
	if previous.JoinRevision != 0 && h.recording.byName[h.host.Name].Service == h.host.Service {
		h.host.JoinRevision = emptyJoinRevision
	}
	for key, state := range h.host.Keys {
		state.Rollout, state.Fallbacks, state.Transition, state.Lost = "", nil, Transition{}, LostValue{}
		state.Original, state.Image = h.removeSharedSecret(key, state), ImageValue{}
		h.host.Keys[key] = state
	}
}

// finishJoin records that the host has had the committed config. A move stays open while the recording contradicts it.
func (h *reconciler) finishJoin() {
	h.host.JoinRevision = min(h.host.JoinRevision, emptyJoinRevision)
	if !h.isRecordedElsewhere(h.host.Name) {
		h.host.JoinRevision = 0
	}
}

// isRecordedElsewhere reports whether the recording has a host with the name in another service than the agent names.
// The agent of a service's controllers may run on any machine.
func (h *reconciler) isRecordedElsewhere(name string) bool {
	member, isRecorded := h.recording.byName[name]
	return isRecorded && member.Service != h.host.Service && !h.host.IsController
}

// listLackingAdoptedKeys returns the keys in which a host that joins in catch-up stages lacks an adopted value that has no rollout, and so no stage.
func (h *reconciler) listLackingAdoptedKeys(exemptKeys keysByRollout) []string {
	if h.host.JoinRevision == 0 || !h.isServiceCertified() && h.isRecordedElsewhere(h.host.Name) || !h.view.HasVersion3() {
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h.host.Keys)), func(key string) bool {
		setting, _ := h.base.findSetting(key)
		isLacking := !h.isStaged[key] && !h.host.Keys[key].HasDrifted && !h.base.isHeld(&h.host, key) && !h.desired.isHeld(&h.host, key)
		return !isLacking || setting.CommitRevision == 0 || h.findSource(key).ID != "" || slices.Contains(exemptKeys[h.getRollout("")], key)
	})
}

// permitAdoptedKeys adds each of keys to the first write with a value that was committed after its adoption, or else to the last write of the join.
func (h *reconciler) permitAdoptedKeys(keys []string) {
	var lastRevision uint64
	for key := range h.permit.GetValues() {
		if setting, _ := h.base.findSetting(key); setting.Rollout == h.host.Keys[key].Transition.To {
			lastRevision = max(lastRevision, setting.CommitRevision)
		}
	}
	for _, key := range keys {
		setting, _ := h.base.findSetting(key)
		if !IsRevert(h.permit) && (len(h.host.LackingKeys) == 0 || setting.CommitRevision <= lastRevision) {
			h.permitExemptKey(h.getRollout(""), key, setting, "")
		}
		_, isPermitted := h.permit.GetValues()[key]
		h.isBehind = h.isBehind || !isPermitted
	}
}
