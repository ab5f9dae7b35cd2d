package rollout

// MarkUnknownOriginals sets KeyState.IsOriginalUnknown for each key whose Original is the old value of one of removals,
// and not in the file. It reports whether it changed h. The migration to ledger version 3 calls it.
func (h *HostConfig) MarkUnknownOriginals(removals []Setting) (isChanged bool) {
	for _, removal := range removals {
		state := h.Keys[removal.Key]
		if state.Original == removal.Old && state.Held != state.Original.computeFingerprint() && !state.IsOriginalUnknown {
			state.IsOriginalUnknown, isChanged = true, true
			h.Keys[removal.Key] = state
		}
	}
	return isChanged
}
