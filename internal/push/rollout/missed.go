package rollout

import (
	"slices"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// Fallback is the value that a host had when a rollout overwrote it, although the host had missed an earlier rollout of
// the key. While the missed rollout is halted, a revert returns the host to that value instead of the committed one.
type Fallback struct {
	Value Value `json:"value,omitempty"`
	// Rollout had given the host Value. It is empty for the host's own value.
	Rollout string `json:"rollout,omitempty"`
	// Sequence is that of the rollout that overwrote Value.
	Sequence uint64 `json:"sequence"`
	// OverwrittenBy is the ID of that rollout if the host was waiting for a catch-up stage, or the missed rollout's catch-up had failed.
	// Its revert then restores Value also without a halt, until it completes.
	OverwrittenBy string `json:"overwritten_by,omitempty"`
	// IsExpired is true once the host has another rollout's values. OverwrittenBy then counts only while that catch-up stays failed.
	IsExpired bool `json:"expired,omitempty"`
}

// findEarlierSetting returns the committed setting that key would have without the settings after maxSequence.
func (h *reconciler) findEarlierSetting(key string, maxSequence uint64) (Setting, bool) {
	for settings := h.config.Committed; ; {
		setting, found := h.findSettingIn(settings, key)
		if !found || setting.Sequence <= maxSequence {
			return setting, found
		}
		settings = slices.Concat(settings, h.view.ListReplacedSettings(setting.Rollout, h.host.Service))
		settings = slices.DeleteFunc(settings, func(other Setting) bool { return other.Sequence >= setting.Sequence })
	}
}

// isMissed reports whether setting is that of a completed rollout later than the one with heldRolloutID.
func (h *reconciler) isMissed(setting Setting, heldRolloutID string) bool {
	held := h.getRollout(heldRolloutID)
	return setting.CommitRevision != 0 && setting.Sequence > held.Sequence && setting.Sequence == h.getRollout(setting.Rollout).Sequence
}

// addFallback returns the fallbacks of a key that setting is about to overwrite.
func (h *reconciler) addFallback(key string, setting Setting) []Fallback {
	state, sequence := h.host.Keys[key], setting.Sequence
	earlier, _ := h.findEarlierSetting(key, sequence-1)
	if !h.isMissed(earlier, state.Rollout) || !h.view.HasVersion3() {
		return state.Fallbacks
	}
	fallback := Fallback{Value: h.decodeHeldValue(key).text, Rollout: state.Rollout, Sequence: sequence}
	record, _ := h.view.GetRolloutHost(h.previousCatchUp, h.host.Name)
	wasWaiting := record.Status == HostBehind && h.getRollout(h.previousCatchUp).Sequence < sequence
	if wasWaiting || h.getRollout(earlier.Rollout).HasFailedCatchUp() {
		fallback.OverwrittenBy = setting.Rollout
	}
	return append(selectFallbacks(state.Fallbacks, h.getRollout(state.Rollout).Sequence), fallback)
}

// expireFallbacks sets Fallback.IsExpired if the permit has another rollout's values, which may depend on the missed ones.
func (h *reconciler) expireFallbacks() {
	for _, stage := range h.permit.GetStages() {
		for key, state := range h.host.Keys {
			state.Fallbacks = slices.Clone(state.Fallbacks)
			for index := range state.Fallbacks {
				if id := state.Fallbacks[index].OverwrittenBy; id != "" && id != stage.GetRollout() {
					state.Fallbacks[index].IsExpired = true
				}
			}
			h.host.Keys[key] = state
		}
	}
}

// selectFallbacks returns the fallbacks that a host still needs while it has the value with heldSequence.
func selectFallbacks(fallbacks []Fallback, heldSequence uint64) (selected []Fallback) {
	for _, fallback := range fallbacks {
		if fallback.Sequence <= heldSequence {
			selected = append(selected, fallback)
		}
	}
	return selected
}

// findFallback returns what a revert gives to key instead of setting, if the host has never had that and the fallback applies.
func (h *reconciler) findFallback(key string, setting Setting) (Fallback, bool) {
	for _, fallback := range h.host.Keys[key].Fallbacks {
		isUnconditional := fallback.OverwrittenBy != "" && h.getRollout(fallback.OverwrittenBy).CompletedAt.IsZero() &&
			(!fallback.IsExpired || h.getRollout(setting.Rollout).HasFailedCatchUp())
		if setting.Sequence < fallback.Sequence && h.isMissed(setting, fallback.Rollout) && (isUnconditional || h.hasOwnHalt(setting.Rollout)) {
			if h.getRollout(fallback.Rollout).IsReversing {
				fallback.Value, fallback.Rollout = h.host.Keys[key].Original, ""
			}
			return fallback, true
		}
	}
	return Fallback{}, false
}

// hasOwnHalt reports whether a halt that names the rollout is in force. A fleet-wide one says nothing about its values.
func (h *reconciler) hasOwnHalt(rolloutID string) bool {
	return slices.ContainsFunc(slices.Concat(h.sharedHalts, h.request.GetHalts()), func(halt *twinv1.Halt) bool {
		return halt.GetRollout() == rolloutID && !h.getHalt(halt).IsCleared
	})
}

// findHeldFallback returns the fallback for the desired setting of key if the host has its value.
func (h *reconciler) findHeldFallback(key string) (Fallback, bool) {
	setting, _ := h.desired.findSetting(key)
	fallback, found := h.findFallback(key, setting)
	return fallback, found && h.host.Keys[key].Held == h.host.selectPart(key, fallback.Value).computeFingerprint()
}
