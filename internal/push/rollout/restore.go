package rollout

import (
	"maps"
	"slices"
	"strings"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// RestoreHaltPrefix starts the IDs of the halts with which a restored ledger begins.
const RestoreHaltPrefix = "restore-"

// IsRestoreHalt reports whether halt comes from a ledger whose records of the hosts may be out of date.
func IsRestoreHalt(halt *twinv1.Halt) bool { return strings.HasPrefix(halt.GetId(), RestoreHaltPrefix) }

// LostWrites describes the values that hosts got after a restored backup, for the revert of a rollout.
type LostWrites struct {
	// Host has such a value in Key, which is one of the rollout's, and the revert would write another key or host. Both are empty if there is none.
	Host, Key string
	// HasOtherKey is true if a host has such a value in a key that the rollout does not have, or one that precedes the rollout.
	HasOtherKey bool
}

// FindLostWrites returns the LostWrites of hosts for the revert of r. It ignores r's own stages of either direction.
func FindLostWrites(view View, recording *Recording, r *Rollout, hosts []HostConfig) (writes LostWrites) {
	b, hasWrite := newGrantBuilder(view, recording, nil), false
	settings := map[string][]Setting{}
	for _, host := range hosts {
		resolver := b.getResolver(host.Service)
		h, desired := &reconciler{grantBuilder: b, config: &resolver.config, host: host}, resolver.ResolveAgent(&host)
		own := loadOnce(settings, host.Service, func() []Setting { return view.ListRolloutSettings(r.ID, host.Service) })
		for _, key := range slices.Sorted(maps.Keys(host.Keys)) {
			state := host.Keys[key]
			isLost := state.IsWriteLost && desired.hasDrifted(&host, key)
			if !overlapsHostKey(own, &host, key) || isLost && h.followsLostWrite(r, state) {
				writes.HasOtherKey = writes.HasOtherKey || isLost
				continue
			}
			pushed, isPushed := h.findSettingIn(own, key)
			earlier, found := h.findEarlierSetting(key, r.Sequence-1)
			if !found {
				earlier.Value = state.Original
			}
			switch {
			case state.Held == host.selectPart(key, earlier.Value).computeFingerprint():
			case isPushed && state.Held == host.selectPart(key, pushed.Value).computeFingerprint():
				hasWrite = true
			case isLost:
				writes.Host, writes.Key = host.Name, key
			}
		}
	}
	if !hasWrite {
		writes.Host, writes.Key = "", ""
	}
	return writes
}

func overlapsHostKey(settings []Setting, host *HostConfig, key string) bool {
	return slices.ContainsFunc(settings, func(setting Setting) bool { return setting.overlapsKey(key) && setting.appliesToZone(host.Zone) })
}

// keepPartlyReplacedRollouts turns the remaining values of a reverted rollout into drift if a lost write has replaced another of them,
// because that write was rehearsed only with them.
func (h *reconciler) keepPartlyReplacedRollouts() {
	var lostKeys []string
	for key, state := range h.host.Keys {
		if state.IsWriteLost {
			lostKeys = append(lostKeys, key)
		}
	}
	if len(lostKeys) == 0 {
		return
	}
	for key, state := range h.host.Keys {
		desired, _ := h.desired.findSetting(key)
		r := h.getRollout(state.Rollout)
		if state.HasDrifted || !r.IsReversing || r.Sequence <= desired.Sequence || h.desired.isHeld(&h.host, key) {
			continue
		}
		settings := h.view.ListRolloutSettings(r.ID, h.host.Service)
		isReplacing := func(lostKey string) bool {
			return overlapsHostKey(settings, &h.host, lostKey) && !h.followsLostWrite(r, h.host.Keys[lostKey])
		}
		if slices.ContainsFunc(lostKeys, isReplacing) {
			state.Rollout, state.HasDrifted, state.IsWriteLost, state.DriftValue = desired.Rollout, true, true, h.decodeHeldValue(key).part
			h.host.Keys[key] = state
		}
	}
}

// followsLostWrite reports whether r started after the restore that lost the write of state. That write is then not r's own, and does not build on r.
func (b *grantBuilder) followsLostWrite(r *Rollout, state KeyState) bool {
	return r.RestoreHaltCount > 0 && r.RestoreHaltCount >= b.getRestoreHaltCount(state)
}

// getRestoreHaltCount returns KeyState.RestoreHaltCount, or the current one for a lost write that is new.
func (b *grantBuilder) getRestoreHaltCount(state KeyState) int {
	if state.RestoreHaltCount > 0 {
		return state.RestoreHaltCount
	}
	return b.view.CountRestoreHalts()
}

// isWriteLost reports whether the agent wrote the value of key under a permit that a restore has discarded.
// The ledger remembers that until the value changes, because the agent may lose its disk.
func (h *reconciler) isWriteLost(key string, state KeyState) bool {
	return (state.IsWriteLost || state.Held != state.Permitted && h.hasWrittenValue(key, state.Held)) && h.view.HasVersion3() && h.view.IsRestored()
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

// saveLostValue returns KeyState.Lost for a key whose lost write setting replaces. An adoption replaces it for good.
func (h *reconciler) saveLostValue(key string, state KeyState, setting Setting) LostValue {
	if setting.Sequence != h.getRollout(setting.Rollout).Sequence || setting.Sequence < state.Lost.Sequence {
		return state.Lost
	}
	lost := LostValue{Value: h.decodeHeldValue(key).text, IsSecret: state.IsSecret || setting.IsSecret, Sequence: setting.Sequence}
	lost.RestoreHaltCount = h.getRestoreHaltCount(state)
	for parent, held := range h.request.GetHeld() {
		lost.IsSecret = lost.IsSecret || held.GetSecret() && ContainsKey(parent, key)
	}
	if h.getRollout(state.Rollout).Sequence < setting.Sequence {
		lost.Rollout = state.Rollout
	}
	return lost
}

// recoverLostValue returns KeyState.Lost for a key whose lost write was overwritten under a permit that a further restore has discarded.
func (h *reconciler) recoverLostValue(key string, state KeyState) LostValue {
	for _, layer := range h.config.Layers {
		if setting, found := h.findSettingIn(layer.Settings, key); found && layer.IsLocked && state.Held == h.host.selectPart(key, setting.Value).computeFingerprint() {
			lost := h.saveLostValue(key, state, setting)
			lost.Value = state.DriftValue
			return lost
		}
	}
	return state.Lost
}

// updateLostValues gives each of the sorted newKeys its part of a mapping's lost value, and drops the lost values of reverted rollouts.
func (h *reconciler) updateLostValues(newKeys []string) {
	for _, key := range newKeys {
		if parentKey, found := h.host.findParentKey(key); found && h.host.Keys[parentKey].Lost.Sequence > 0 {
			state := h.host.Keys[key]
			state.Lost = h.host.Keys[parentKey].Lost
			state.Lost.Value = state.Lost.Value.getMember(parentKey, key)
			h.host.Keys[key] = state
		}
	}
	for key, lost := range h.host.listLostValues() {
		if !h.getRollout(lost.Rollout).IsReversing {
			continue
		}
		reverted, found := h.findSettingIn(h.view.ListRolloutSettings(lost.Rollout, h.host.Service), key)
		if state := h.host.Keys[key]; found && h.host.selectPart(key, reverted.Value) == h.host.selectPart(key, lost.Value) {
			state.Lost = LostValue{}
			h.host.Keys[key] = state
		}
	}
	h.desired.lost = h.host.listLostValues()
}

// releaseLostValues drops the lost value of each key that has no value of the overwriting or a later rollout. If the file has it, it is a lost write again.
func (h *reconciler) releaseLostValues() {
	for key, lost := range h.host.listLostValues() {
		state := h.host.Keys[key]
		if h.getRollout(state.Rollout).Sequence >= lost.Sequence {
			continue
		}
		if state.Lost = (LostValue{}); state.Held == h.host.selectPart(key, lost.Value).computeFingerprint() {
			state.Rollout, state.HasDrifted, state.IsWriteLost, state.RestoreHaltCount = lost.Rollout, true, true, lost.RestoreHaltCount
		}
		delete(h.desired.lost, key)
		h.storeState(key, state)
	}
}
