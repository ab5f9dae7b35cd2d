package rollout

// hasIrreversibleImage reports whether the host's image came with a value of r that no revert can replace, because the host's
// earlier value is unknown.
func (h *reconciler) hasIrreversibleImage(r *Rollout) bool {
	for key, state := range h.host.Keys {
		if _, isPushed := h.desired.findSetting(key); isPushed || !state.Image.IsPushed {
			continue
		}
		setting, found := h.findSettingIn(h.view.ListRolloutSettings(r.ID, h.host.Service), key)
		if found && h.host.selectPart(key, setting.Value) == h.host.selectPart(key, state.Original) {
			return true
		}
	}
	return false
}

// keepIrreversibleImages turns all values of a reverted rollout into drift if one of them is irreversible, because
// that one was rehearsed only with the others.
func (h *reconciler) keepIrreversibleImages() {
	for key, state := range h.host.Keys {
		desired, isPushed := h.desired.findSetting(key)
		r := h.getRollout(state.Rollout)
		if !r.IsReversing || r.Sequence <= desired.Sequence || !h.hasIrreversibleImage(r) {
			continue
		}
		if !isPushed && !state.HasDrifted {
			state.Original, state.Image = h.decodeHeldValue(key).text, ImageValue{IsPushed: true, IsSecret: state.IsSecret}
		}
		state.Rollout, state.HasDrifted = desired.Rollout, true
		h.storeState(key, state)
	}
}
