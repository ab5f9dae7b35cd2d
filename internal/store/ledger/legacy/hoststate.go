package legacy

// BehindHost is the part of a HostConfig with LackingKeys or BlockedReverts that decides which stages the host can apply.
type BehindHost struct {
	Member
	LackingKeys    []string `json:"lacking_keys"`
	HaltedKeys     []string `json:"halted_keys,omitempty"`
	CatchUpRollout string   `json:"catch_up_rollout,omitempty"`
	BlockedReverts []string `json:"blocked_reverts,omitempty"`
}

// Fallback is the value that a host had before a write with which it skipped a completed rollout.
// A revert may return the host to that value instead of the skipped one.
type Fallback struct {
	Value Value `json:"value,omitempty"`
	// Rollout had given the host Value. It is empty for the host's own value.
	Rollout string `json:"rollout,omitempty"`
	// Sequence is that of the setting that overwrote Value.
	Sequence uint64 `json:"sequence"`
	// OverwrittenBy is the ID of the rollout whose forward stage made the write. It is empty after a catch-up or a join.
	OverwrittenBy string `json:"overwritten_by,omitempty"`
	// WasWaiting is true if the host was then waiting for a catch-up stage, to which the rollback of OverwrittenBy returns it.
	WasWaiting bool `json:"waiting,omitempty"`
	// HoldersDigest is the result of computeHoldersDigest before the write.
	HoldersDigest uint64 `json:"holders_digest,omitempty"`
}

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

// LostValue is a lost write that a rollout has overwritten. The host returns to it instead of any earlier setting, and it is then drift again.
type LostValue struct {
	Value    Value `json:"value,omitempty"`
	IsSecret bool  `json:"secret,omitempty"`
	// Rollout and RestoreHaltCount are those of the KeyState before the overwrite.
	Rollout          string `json:"rollout,omitempty"`
	RestoreHaltCount int    `json:"restore_halt_count,omitempty"`
	// Sequence is that of the setting that overwrote Value.
	Sequence uint64 `json:"sequence"`
}

// replaceSetting gives the lost value to a setting of key that precedes the overwrite. The zero setting stands for the host's own value.
func (v LostValue) replaceSetting(key string, setting Setting) Setting {
	if setting.Sequence < v.Sequence {
		setting.Key, setting.Value, setting.IsSecret = key, v.Value, setting.IsSecret || v.IsSecret
	}
	return setting
}

func (h *HostConfig) listLostValues() (values map[string]LostValue) {
	for key, state := range h.Keys {
		if state.Lost.Sequence > 0 {
			if values == nil {
				values = map[string]LostValue{}
			}
			values[key] = state.Lost
		}
	}
	return values
}

// ExclusionError is the HostConfig.Error of an excluded host: one with IsServiceUnverified whose service has a secret value,
// or that may belong to another service. It gets no value of that service, because no part of a config was rehearsed alone.
const ExclusionError = "its service is unverified, so it gets no config; " +
	"store a recording that lists it in that service, or restart its agent with a certificate whose --services name it"

// Adoption makes the values that a service's hosts hold their desired config. The ledger fills in
// the order and the times of its settings.
type Adoption struct {
	Service string `json:"service"`
	// Keys holds the sorted keys that had drifted.
	Keys []string `json:"keys"`
	// Committed holds the values that most hosts have, and Layers those of the others.
	ServiceConfig
}

// ClearAdoptedDrift ends the drift of each key in which host holds a setting from minSequence on, and reports whether there is one.
// The host's next report would, but a later rollout may have replaced the setting by then.
func (c *ServiceConfig) ClearAdoptedDrift(host *HostConfig, minSequence uint64) (isChanged bool) {
	desired := DesiredConfig{pushed: c.ResolveHost(host.Name, host.Zone)}
	for key, state := range host.Keys {
		setting, _ := desired.findSetting(key)
		if !state.HasDrifted || setting.Sequence < minSequence || !desired.isHeld(host, key) {
			continue
		}
		state.HasDrifted, state.DriftValue, state.IsWriteLost, state.Lost, state.Rollout = false, "", false, LostValue{}, ""
		if setting.Corrects == nil {
			state.Rollout = setting.Rollout
		}
		host.Keys[key], isChanged = state, true
	}
	return isChanged
}

// Member is a host of a service.
type Member struct {
	Name    string `json:"name"`
	Service string `json:"service"`
	// Zone is empty for a host that no recording knows.
	Zone string `json:"zone,omitempty"`
}
