package rollout

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// listHeldReverts returns, by reverting or reverted rollout, the keys in which the host has a value that it should no longer have.
func (h *reconciler) listHeldReverts() keysByRollout {
	held := keysByRollout{}
	for key, state := range h.host.Keys {
		r := h.getRollout(state.Rollout)
		if r.IsReversing && r.Outcome != OutcomeAborted && !state.HasDrifted && !h.base.isHeld(&h.host, key) {
			held[r] = append(held[r], key)
		}
	}
	return held
}

// SharesKey reports whether a key of d is, contains or is a member of one of keys.
func (d *Definition) SharesKey(keys []string) bool {
	return slices.ContainsFunc(d.Keys, func(own string) bool {
		return slices.ContainsFunc(keys, func(key string) bool { return ContainsKey(key, own) || ContainsKey(own, key) })
	})
}

// SharesService reports whether d changes one of services.
func (d *Definition) SharesService(services []string) bool {
	return slices.ContainsFunc(services, func(service string) bool {
		_, found := slices.BinarySearch(d.Services, service)
		return found
	})
}

// listRevertGroup returns r and the earlier reverts without which its own would leave the host with a part of a change, or with a change
// but not the values that it was rehearsed with. It returns nil if a halt leaves only such a part, or if the host must first get the revert
// of a later rollout. Only a rehearsed revert overtakes that, and only while it cannot proceed.
func (h *reconciler) listRevertGroup(r *Rollout) []*Rollout {
	group, lacksLaterRevert := []*Rollout{r}, false
	for _, other := range h.heldReverts.listRollouts() {
		sharesKey := slices.ContainsFunc(group, func(member *Rollout) bool { return member.SharesKey(other.Keys) })
		isUndone := slices.ContainsFunc(group, func(member *Rollout) bool { return cmp.Or(member.MinRevertSequence, member.Sequence) <= other.Sequence })
		canProceed := !h.isHalted(other) && slices.ContainsFunc(h.heldReverts[other], func(key string) bool { return h.findSource(key) == other })
		switch {
		case other.Sequence > r.Sequence && (sharesKey || !r.CompletedAt.IsZero()) && (canProceed || !r.IsRevertRehearsed):
			return nil
		case other.Sequence >= r.Sequence:
			lacksLaterRevert = lacksLaterRevert || other != r
		case sharesKey && h.isHalted(other):
			return nil
		case sharesKey || isUndone && r.HasEnded() && !lacksLaterRevert && !h.isHalted(other):
			group = append(group, other)
		}
	}
	return group
}

// planRevert returns the write that takes back keys and the values of group. It spares the host the values of stopped rollouts
// that it has skipped, and prefers a rehearsed config without them. mustWait is true if no rehearsal had the resulting config, and the first
// member of group had ended before its revert. The rollback of an unfinished rollout never waits; listSkippedKeys preserves a config for it.
func (h *reconciler) planRevert(group []*Rollout, keys []string) (settings map[string]Setting, mustWait bool) {
	settings = map[string]Setting{}
	// replacedKeys holds the keys of aborted rollouts in which the host lacks a later value.
	var replacedKeys []string
	for _, key := range keys {
		settings[key], _ = h.base.findSetting(key)
	}
	for _, r := range group {
		for _, key := range h.heldReverts[r] {
			// A later rollout of the key needs a stage of its own.
			if settings[key], _ = h.base.findSetting(key); h.getRollout(settings[key].Rollout).Sequence > r.Sequence {
				settings[key], _ = h.findEarlierSetting(key, r.Sequence)
				if r.IsReopened && r.CompletedAt.IsZero() {
					replacedKeys = append(replacedKeys, key)
				}
			}
		}
	}
	if restored := h.planReturnToFallbacks(group, settings); restored != nil {
		return restored, false
	}
	if spared := h.planWithoutRollouts(settings, h.isStopped); spared != nil && h.findLastGap(spared) == 0 {
		return spared, false
	}
	// A member of group may have overwritten a revert that the host had not yet applied.
	reverts := slices.Clone(group)
	for key := range settings {
		for _, fallback := range h.host.Keys[key].Fallbacks {
			reverts = append(reverts, h.getRollout(fallback.Rollout))
		}
	}
	// The rehearsal of an omission assumes that the host has got every other revert.
	lacksRevert := slices.ContainsFunc(h.heldReverts.listRollouts(), func(r *Rollout) bool { return r.HasEnded() && !slices.Contains(group, r) })
	isOmitted := func(id string) bool {
		return !lacksRevert && slices.ContainsFunc(reverts, func(r *Rollout) bool {
			return slices.Contains(r.OmittedRollouts, id) && (h.host.HasOmission || slices.ContainsFunc(r.OmittedRollouts, h.isStopped))
		})
	}
	rehearsed := h.planWithoutRollouts(settings, isOmitted)
	if rehearsed != nil {
		settings = rehearsed
	}
	unforeseen := h.planWithoutRollouts(settings, h.isStopped)
	if unforeseen != nil {
		for key, setting := range unforeseen {
			if setting.Key == "" {
				setting.Value = h.host.Keys[key].Original
			}
			mustWait = mustWait || settings[key].Key != "" && h.host.selectPart(key, setting.Value) != h.host.selectPart(key, settings[key].Value)
		}
		settings = unforeseen
	}
	hasGap := slices.ContainsFunc(replacedKeys, func(key string) bool { return h.findGap(key, h.listHolders(settings)) > 0 })
	mustWait = group[0].IsReopened && (mustWait || hasGap)
	h.host.HasOmission = h.host.HasOmission || (rehearsed != nil || unforeseen != nil) && (!mustWait || h.host.IsController)
	return settings, mustWait
}

// planReturnToFallbacks returns settings as they undo the forward stage of a member of group with which the host skipped
// a rollout, if that is stopped or the host was waiting for it. It returns nil otherwise, or if the host has since got a value that needs that rollout.
func (h *reconciler) planReturnToFallbacks(group []*Rollout, settings map[string]Setting) map[string]Setting {
	isUndone := func(fallback Fallback) bool {
		r := h.getRollout(fallback.OverwrittenBy)
		return slices.Contains(group, r) && r.CompletedAt.IsZero()
	}
	restored, isNeeded, previousDigest := maps.Clone(settings), false, uint64(0)
	for key, state := range h.host.Keys {
		setting, isWritten := settings[key]
		if fallback, found := h.findFallback(key, setting); found && isUndone(fallback) {
			restored[key], isNeeded = h.getFallbackSetting(key, fallback), isNeeded || fallback.WasWaiting || h.isStopped(setting.Rollout)
			previousDigest = max(previousDigest, fallback.HoldersDigest)
		} else if last := len(state.Fallbacks) - 1; !isWritten && !state.HasDrifted && last >= 0 && isUndone(state.Fallbacks[last]) {
			restored[key] = h.getFallbackSetting(key, state.Fallbacks[last])
		}
	}
	if !isNeeded || h.findLastGap(restored) > 0 && h.computeHoldersDigest(restored) != previousDigest {
		return nil
	}
	return restored
}

// planWithoutRollouts returns settings with the values from before the skipped rollouts that isOmitted accepts, or nil if it has none of those.
func (h *reconciler) planWithoutRollouts(settings map[string]Setting, isOmitted func(rolloutID string) bool) (spared map[string]Setting) {
	// Omitting a rollout of which the host has a value leaves it with half of that change, which only a halt justifies.
	mayOmit := func(id string) bool { return (!h.host.HasValueOf(id) || h.hasOwnHalt(id)) && isOmitted(id) }
	for key, setting := range settings {
		for fallback, found := h.findFallback(key, setting); found && mayOmit(setting.Rollout); fallback, found = h.findFallback(key, setting) {
			if setting, _ = h.findEarlierSetting(key, setting.Sequence-1); !h.isMissed(setting, fallback.Rollout) {
				setting = h.getFallbackSetting(key, fallback)
			}
			if spared == nil {
				spared = maps.Clone(settings)
			}
			spared[key] = setting
		}
	}
	return spared
}

// listHolders returns the rollout of each key after a write of settings.
func (h *reconciler) listHolders(settings map[string]Setting) map[string]*Rollout {
	holders := map[string]*Rollout{}
	for key, state := range h.host.Keys {
		if setting, isWritten := settings[key]; isWritten {
			state.Rollout = setting.Rollout
		}
		holders[key] = h.getRollout(state.Rollout)
	}
	return holders
}

// computeHoldersDigest returns a digest of the result of listHolders.
func (h *reconciler) computeHoldersDigest(settings map[string]Setting) (digest uint64) {
	for key, holder := range h.listHolders(settings) {
		if holder.ID != "" {
			digest += xxhash.Sum64String(holder.ID + " " + key)
		}
	}
	return digest
}

// findLastGap returns the last EndSequence of the completed rollouts that the host lacks after a write of settings, although
// it then has a value that was rehearsed only with them. It returns 0 if there is none.
func (h *reconciler) findLastGap(settings map[string]Setting) (gapEnd uint64) {
	holders := h.listHolders(settings)
	for key := range holders {
		gapEnd = max(gapEnd, h.findGap(key, holders))
	}
	return gapEnd
}

// findGap is findLastGap for one key of a result of listHolders.
func (h *reconciler) findGap(key string, holders map[string]*Rollout) uint64 {
	var sequence, endSequence uint64
	for _, holder := range holders {
		sequence, endSequence = max(sequence, holder.Sequence), max(endSequence, holder.MinCatchUpEnd)
	}
	required, _ := h.findCommittedSetting(key, func(setting Setting) bool {
		return setting.Sequence <= sequence || h.getRollout(setting.Rollout).EndSequence <= endSequence
	})
	if !h.isMissed(required, holders[key].ID) {
		return 0
	}
	return h.getRollout(required.Rollout).EndSequence
}

// permitReverseWrites permits the reverse stage of the newest rollout that can take its values back, and records those that cannot.
func (h *reconciler) permitReverseWrites() {
	h.host.BlockedReverts = nil
	for _, r := range h.reverseWrites.listRollouts() {
		var settings map[string]Setting
		group, mustWait, hadOmission := h.listRevertGroup(r), false, h.host.HasOmission
		if group != nil && len(h.reverseWrites[r]) > 0 {
			settings, mustWait = h.planRevert(group, h.reverseWrites[r])
		}
		switch {
		case (group == nil || mustWait) && h.view.HasVersion3():
			h.host.BlockedReverts, h.isBehind = append(h.host.BlockedReverts, r.ID), true
		case settings != nil && h.permit == nil && h.isListed(r) && !h.isHalted(r):
			h.permitGroup(group, settings)
			continue
		}
		h.host.HasOmission = hadOmission
	}
}
