package rollout

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// reconcileCommitted permits one write, which leaves the host with a config that was rehearsed: a reverse stage, a forward stage,
// or the values that it lacks of ended rollouts. A joining host and a controller's agent get those at once. Another host
// gets each only in a catch-up stage of the rollout that set or withdrew it.
func (h *reconciler) reconcileCommitted() {
	pendingKeys, exemptKeys := h.separateExemptKeys(h.listLackingKeys())
	skippedKeys := h.listSkippedKeys()
	broughtKeys := h.selectBroughtKeys(pendingKeys, exemptKeys, skippedKeys)
	// haltedEnd is the first EndSequence whose values the host must not get.
	haltedEnd := uint64(math.MaxUint64)
	for _, lacking := range []keysByRollout{pendingKeys, exemptKeys} {
		for source, keys := range lacking {
			if h.isHalted(source) {
				haltedEnd = min(haltedEnd, getCommitOrder(source))
			}
			if h.isHalted(source) || !slices.Equal(broughtKeys[source], keys) {
				h.lackingKeys = append(h.lackingKeys, keys...)
			}
		}
	}
	for skipped, keys := range skippedKeys {
		h.lackingKeys, haltedEnd = append(h.lackingKeys, keys...), min(haltedEnd, skipped.EndSequence)
	}
	h.reopenHeldStages(skippedKeys, broughtKeys)
	adoptedKeys := h.listLackingAdoptedKeys(exemptKeys)
	if len(exemptKeys)+len(h.lackingKeys)+len(adoptedKeys) == 0 && !h.isBehind {
		h.finishJoin()
	}
	h.isBehind = h.isBehind || len(pendingKeys) > 0 || len(exemptKeys) == 0 && len(h.lackingKeys) > 0
	h.confirmCatchUps(pendingKeys)
	if h.permitReverseWrites(); h.permit == nil {
		h.permitForwardWrites(broughtKeys)
	}
	if h.permit == nil && len(exemptKeys) > 0 {
		h.permitExemptKeys(exemptKeys, haltedEnd)
	}
	if h.permit == nil && len(pendingKeys) > 0 {
		h.reconcileCatchUps(pendingKeys, haltedEnd)
	}
	h.recordLackingKeys()
	h.permitAdoptedKeys(adoptedKeys)
}

// listLackingKeys returns the keys in which the host lacks its base config, by findSource. A key that no rollout can write becomes drift.
func (h *reconciler) listLackingKeys() keysByRollout {
	lacking := keysByRollout{}
	for _, key := range slices.Sorted(maps.Keys(h.host.Keys)) {
		state := h.host.Keys[key]
		if h.isStaged[key] || h.base.isHeld(&h.host, key) || h.desired.isHeld(&h.host, key) {
			continue
		}
		source := h.findSource(key)
		// A rollout overwrites drift in its keys, and no stage does that for a controller's agent.
		isOverwritten := h.host.IsController && source.ID != "" && (source.IsReversing || source.ID != state.Rollout)
		switch {
		case state.HasDrifted && !isOverwritten:
		case source.Outcome == OutcomeAborted && source.ID != "": // An abort leaves every host as it is, also in the middle of a revert.
		case source.CanCatchUp() || h.isExemptFromBudgets(key, source):
			lacking[source] = append(lacking[source], key)
		case source.ID == "" && h.host.JoinRevision == 0:
			state.HasDrifted = true
			h.storeState(key, state)
		}
	}
	return lacking
}

// separateExemptKeys divides lacking into the keys that need a catch-up stage and those that the host gets at once.
func (h *reconciler) separateExemptKeys(lacking keysByRollout) (pendingKeys, exemptKeys keysByRollout) {
	pendingKeys, exemptKeys = keysByRollout{}, keysByRollout{}
	isJoinDelayed, lacksRevert := false, false
	for source, keys := range lacking {
		lacksRevert = lacksRevert || source.IsReversing && !h.host.IsController
		isJoinDelayed = isJoinDelayed || source.ID != "" && slices.ContainsFunc(keys, func(key string) bool { return h.isExemptFromBudgets(key, source) })
	}
	// A host that still waits for the config of its join gets the current one, because later rollouts may have replaced a part of that.
	if isJoinDelayed && !h.host.IsController && h.host.JoinRevision > emptyJoinRevision {
		h.host.JoinRevision = h.view.CommittedRevision() + 1
	}
	for source, keys := range lacking {
		for _, key := range keys {
			if h.isExemptFromBudgets(key, source) && (!lacksRevert || !source.CanCatchUp()) {
				exemptKeys[source] = append(exemptKeys[source], key)
			} else {
				pendingKeys[source] = append(pendingKeys[source], key)
			}
		}
	}
	return pendingKeys, exemptKeys
}

// permitExemptKeys permits all of exemptKeys in one write. If one of their rollouts is halted, it permits the reverts and
// the committed config from before that rollout, because the later values were not rehearsed without its own.
func (h *reconciler) permitExemptKeys(exemptKeys keysByRollout, haltedEnd uint64) {
	haltedEnd = h.limitJoin(exemptKeys, haltedEnd)
	for _, source := range exemptKeys.listRollouts() {
		if source.IsReversing {
			settings, _ := h.planRevert([]*Rollout{source}, exemptKeys[source])
			for key, setting := range settings {
				h.permitExemptKey(source, key, setting, source.ID)
			}
			continue
		}
		for _, key := range exemptKeys[source] {
			if source.EndSequence < haltedEnd {
				setting, _ := h.base.findSetting(key)
				h.permitExemptKey(source, key, setting, source.ID)
			} else if earlier, isLacking := h.findLackingSetting(key, haltedEnd-1); haltedEnd > 0 && isLacking {
				h.permitExemptKey(h.getRollout(earlier.Rollout), key, earlier, earlier.Rollout)
			}
		}
	}
}

// permitExemptKey is permitSetting outside the stages of source. It does nothing if source is halted.
func (h *reconciler) permitExemptKey(source *Rollout, key string, setting Setting, stagingID string) {
	if stage := h.describeStage(source, h.request); stage != nil {
		stage.Stage, stage.CatchUp = uint32(source.CountStages()), true
		stage.Merged = h.host.JoinRevision == 0 && !h.host.IsController
		h.addPermitStage(stage)
		h.permitSetting(key, setting, stagingID)
	}
}

// limitJoin returns the largest EndSequence up to haltedEnd before which the committed config was rehearsed and has no halted value that the host lacks.
// It returns 0 if that config has a value that a rollout without a halt has replaced, because that value may no longer work, or if the host already has later values.
func (h *reconciler) limitJoin(exemptKeys keysByRollout, haltedEnd uint64) uint64 {
	if haltedEnd == 0 || haltedEnd == math.MaxUint64 {
		return haltedEnd
	}
	isUsable := !h.host.HasOmission
	for _, source := range exemptKeys.listRollouts() {
		if getCommitOrder(source) < haltedEnd {
			if !source.IsReversing && source.MinCatchUpEnd >= haltedEnd {
				return h.limitJoin(exemptKeys, source.EndSequence)
			}
			continue
		}
		for _, key := range exemptKeys[source] {
			earlier, isLacking := h.findLackingSetting(key, haltedEnd-1)
			r := h.getRollout(earlier.Rollout)
			if isLacking && (h.isHalted(r) || r.MinCatchUpEnd >= haltedEnd) {
				return h.limitJoin(exemptKeys, r.EndSequence)
			}
			holder := h.getRollout(h.host.Keys[key].Rollout)
			hasLaterValue := holder.Sequence > source.Sequence && !holder.IsReversing
			isUsable = isUsable && !hasLaterValue && (!isLacking || h.isHalted(source))
		}
	}
	if !isUsable {
		return 0
	}
	return haltedEnd
}

// findLackingSetting returns the result of findSettingAt, and whether the host holds an older or a reverted value instead.
func (h *reconciler) findLackingSetting(key string, endSequence uint64) (setting Setting, isLacking bool) {
	setting, found := h.findSettingAt(key, endSequence)
	state := h.host.Keys[key]
	holder := h.getRollout(state.Rollout)
	isOutdated := len(h.heldReverts[holder]) > 0 || found && (holder.Sequence < setting.Sequence || holder == h.findSource(key))
	return setting, isOutdated && !state.HasDrifted && (!found || state.Held != h.host.selectPart(key, setting.Value).computeFingerprint())
}

func (h *reconciler) isHalted(r *Rollout) bool { return h.describeStage(r, h.request) == nil }

func (h *reconciler) isExemptFromBudgets(key string, source *Rollout) bool {
	setting, isPushed := h.base.findSetting(key)
	switch {
	case h.host.IsController:
		return true
	case h.host.JoinRevision == 0 || source.ID != setting.Rollout:
		return false
	}
	return !isPushed || setting.CommitRevision < h.host.JoinRevision && (h.isServiceCertified() || !h.isRecordedElsewhere(h.host.Name))
}

// findSource returns the rollout that decides the host's value of key: the one that pushed the desired value,
// or a later one whose value the host has, if that is unfinished, was taken back, or is for a zone that the host has left.
func (h *reconciler) findSource(key string) *Rollout {
	setting, isPushed := h.base.findSetting(key)
	last := h.getRollout(h.host.Keys[key].Rollout)
	if (last.IsReversing || !last.HasEnded() || !isPushed && h.hasLeftZone(last, key)) && last.Sequence > setting.Sequence && !h.isImageAhead(last, key) {
		return last
	}
	return h.getRollout(setting.Rollout)
}

// isImageAhead reports whether a joining host has the value of the unfinished rollout r only from its image. The join replaces it like any other,
// unless it cannot replace another of r's values.
func (h *reconciler) isImageAhead(r *Rollout, key string) bool {
	if h.host.JoinRevision == 0 || r.HasEnded() || h.hasWritten(key) || !h.view.HasVersion3() {
		return false
	}
	settings := h.view.ListRolloutSettings(r.ID, h.host.Service)
	// An absent key also has no known old value, but it is a sign of r only beside all of r's other values.
	hasAllValues, hasRemoval := true, false
	for otherKey, state := range h.host.Keys {
		_, isPushed := h.desired.findSetting(otherKey)
		if state.Image.IsPushed && !isPushed && overlapsHostKey(settings, &h.host, otherKey) {
			return false
		}
		if setting, found := h.findSettingIn(settings, otherKey); found {
			hasAllValues = hasAllValues && state.Held == h.host.selectPart(otherKey, setting.Value).computeFingerprint()
			hasRemoval = hasRemoval || setting.Value == "" && !isPushed
		}
	}
	_, hasRecord := h.view.GetRolloutHost(r.ID, h.host.Name)
	return !hasRecord && (!hasAllValues || !hasRemoval)
}

// hasImageOf reports whether the host's file has all values of layer, of which at least one is no removal.
func (h *reconciler) hasImageOf(layer *Layer) (hasValue bool) {
	for _, setting := range layer.Settings {
		if !setting.appliesToZone(h.host.Zone) {
			continue
		}
		if normalizeValue(h.request.GetHeld()[setting.Key].GetValue()) != normalizeValue(string(setting.Value)) {
			return false
		}
		hasValue = hasValue || setting.Value != ""
	}
	return hasValue && h.view.HasVersion3()
}

// hasLeftZone reports whether the completed rollout r gave key a value in another zone than the host's recorded one. That zone must still
// exist, because a recording that renames it must not take the value from all its hosts.
func (h *reconciler) hasLeftZone(r *Rollout, key string) bool {
	return r.Outcome == OutcomeComplete && h.recording.HasMember(h.host.Name) && slices.ContainsFunc(h.view.ListRolloutSettings(r.ID, h.host.Service), func(setting Setting) bool {
		return ContainsKey(setting.Key, key) && slices.ContainsFunc(h.recording.Zones, func(zone snapshot.Zone) bool {
			return zone.Name != h.host.Zone && slices.Contains(listCurrentZones(setting, h.recording.Zones), zone.Name)
		})
	})
}

// getCommitOrder returns the EndSequence of a rollout that is not reversing, and otherwise 0.
func getCommitOrder(r *Rollout) uint64 {
	if r.IsReversing {
		return 0
	}
	return r.EndSequence
}

// compareCatchUps orders reverts first, the newest of them first, and then rollouts as they completed.
func compareCatchUps(a, b *Rollout) int {
	getRank := func(r *Rollout) int64 {
		if r.IsReversing {
			return -int64(r.Sequence)
		}
		return int64(r.Sequence)
	}
	return cmp.Or(cmp.Compare(getCommitOrder(a), getCommitOrder(b)), cmp.Compare(getRank(a), getRank(b)))
}

// reconcileCatchUps asks for a catch-up stage for the first group of pendingKeys that no halt stops, with the smallest
// budget and the longest bake of its members. It permits the group's keys once that stage lists the host.
func (h *reconciler) reconcileCatchUps(pendingKeys keysByRollout, haltedEnd uint64) {
	group, settings := h.planCatchUp(pendingKeys, haltedEnd)
	if len(group) == 0 {
		h.host.CatchUpRollout = ""
		return
	}
	staging := h.selectStagingRollout(group)
	record, _ := h.view.GetRolloutHost(staging.ID, h.host.Name)
	h.host.CatchUpRollout = staging.ID
	report := Report{IsReverse: staging.IsReversing}
	if h.view.HasVersion3() {
		report.MinBake, report.KeepsFailure = getGroupBake(group, staging), record.IsUnhealthy
		if budget := slices.MinFunc(group, compareCatchUpPlans).countNextBudget(); budget < staging.countNextBudget() {
			report.MaxBudget = budget
		}
		for _, member := range group {
			if member != staging {
				report.MergedRollouts = append(report.MergedRollouts, member.ID)
			}
		}
	}
	h.addReport(staging, record, report)
	if staging.IsPermitted(&record) {
		h.permitGroup(group, settings)
	}
}

// confirmCatchUps reports to the ended rollouts whose values the host has, and that wait for it or watch its health.
func (h *reconciler) confirmCatchUps(pendingKeys keysByRollout) {
	last, rollouts := h.getRollout(h.host.CatchUpRollout), h.listCatchUps()
	if !last.IsCatchingUp {
		h.host.CatchUpRollout, rollouts = "", append(slices.Clip(rollouts), last)
	}
	for _, r := range rollouts {
		if _, isTarget := slices.BinarySearch(r.Services, h.host.Service); !isTarget || !r.CanCatchUp() || len(pendingKeys[r]) > 0 {
			continue
		}
		record, _ := h.view.GetRolloutHost(r.ID, h.host.Name)
		if record.Status != HostConfirmed || r.IsCatchingUp && (r == last || record.ListedAt.After(r.EndedAt)) {
			h.addReport(r, record, Report{IsReverse: r.IsReversing, IsApplied: true})
		}
	}
}

// confirmLostReverts reports to the reverted rollouts whose values the host has lost outside their stages, as by a reimage.
func (h *reconciler) confirmLostReverts(previous *HostConfig) {
	for _, key := range slices.Sorted(maps.Keys(previous.Keys)) {
		state := previous.Keys[key]
		for _, id := range []string{state.Rollout, state.Transition.From} {
			isReported := slices.ContainsFunc(h.reports, func(report Report) bool { return report.Rollout == id })
			if id == "" || id == h.host.Keys[key].Rollout || isReported || h.getRollout(id).Outcome != OutcomeReverted || h.host.HasValueOf(id) {
				continue
			}
			if record, _ := h.view.GetRolloutHost(id, h.host.Name); record.IsUpdated {
				// A forward record has no other way to stop counting as updated.
				h.addReport(h.getRollout(id), record, Report{IsReverse: record.IsReverse, IsApplied: true, HasDrifted: h.view.HasVersion3()})
			}
		}
	}
}
