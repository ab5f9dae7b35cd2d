package rollout

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// reconcileCommitted permits the values that the host lacks and that no unfinished rollout will give it. A joining host
// and a controller's agent get them at once. Another host gets each only in a catch-up stage of the rollout that set or
// withdrew it, and has drift if there is none.
func (h *reconciler) reconcileCommitted() {
	pendingKeys, exemptKeys, isCurrent := map[*Rollout][]string{}, map[*Rollout][]string{}, true
	for _, key := range slices.Sorted(maps.Keys(h.host.Keys)) {
		state := h.host.Keys[key]
		if h.isStaged[key] || h.desired.isHeld(&h.host, key) {
			continue
		}
		source := h.findSource(key)
		// A rollout overwrites drift in its keys, and no stage does that for a controller's agent.
		isOverwritten := h.host.IsController && source.ID != "" && (source.IsReversing || source.ID != state.Rollout)
		if state.HasDrifted && !isOverwritten || source.Outcome == OutcomeAborted && source.ID != "" {
			continue // An abort leaves every host as it is, also in the middle of a revert.
		}
		isCurrent = false
		switch {
		case h.isWithheld(key):
			h.isBehind = true
		case h.isExemptFromBudgets(key, source):
			exemptKeys[source] = append(exemptKeys[source], key)
			// A stage that replaces the halted keys brings the others in the same write.
			if h.isHalted(source) {
				h.lackingKeys = append(h.lackingKeys, key)
			}
		case source.CanCatchUp():
			pendingKeys[source], h.lackingKeys, h.isBehind = append(pendingKeys[source], key), append(h.lackingKeys, key), true
		case source.ID == "" && h.host.JoinRevision == 0:
			state.HasDrifted = true
			h.storeState(key, state)
		}
	}
	if isCurrent {
		h.finishJoin()
	}
	h.permitExemptKeys(exemptKeys)
	h.reconcileCatchUps(pendingKeys)
}

// permitExemptKeys permits all of exemptKeys in one write. If one of their rollouts is halted, it permits the reverts and
// the committed config from before that rollout, because the later values were not rehearsed without its own.
func (h *reconciler) permitExemptKeys(exemptKeys map[*Rollout][]string) {
	permitKey := func(source *Rollout, key string, setting Setting) {
		if stage := h.describeStage(source, h.request); stage != nil {
			stage.Stage, stage.CatchUp = uint32(source.CountStages()), true
			h.addPermitStage(stage)
			h.permitSetting(key, setting, source.IsReversing)
			h.permitStagedKeys(source)
		}
	}
	haltedSequence := h.findHaltedSequence(exemptKeys)
	for _, source := range slices.SortedFunc(maps.Keys(exemptKeys), compareCatchUps) {
		for _, key := range exemptKeys[source] {
			if source.IsReversing || source.Sequence < haltedSequence {
				setting, _ := h.desired.findSetting(key)
				permitKey(source, key, setting)
			} else if earlier, isLacking := h.findLackingSetting(key, haltedSequence); isLacking {
				permitKey(h.getRollout(earlier.Rollout), key, earlier)
			}
		}
	}
}

// findHaltedSequence returns the largest sequence below which the host lacks no halted value of exemptKeys. It returns 0 if
// the host would then get a value that a rollout without a halt has replaced, because that value may no longer work.
func (h *reconciler) findHaltedSequence(exemptKeys map[*Rollout][]string) uint64 {
	sequence := uint64(math.MaxUint64)
	for source := range exemptKeys {
		if h.isHalted(source) {
			sequence = min(sequence, source.Sequence)
		}
	}
	for previous := uint64(math.MaxUint64); sequence < previous; {
		previous = sequence
		for _, key := range slices.Concat(slices.Collect(maps.Values(exemptKeys))...) {
			if earlier, isLacking := h.findLackingSetting(key, previous); isLacking && h.isHalted(h.getRollout(earlier.Rollout)) {
				sequence = min(sequence, earlier.Sequence)
			}
		}
	}
	for source, keys := range exemptKeys {
		lacksReplacedValue := func(key string) bool {
			_, isLacking := h.findLackingSetting(key, sequence)
			return isLacking
		}
		if source.Sequence > sequence && !source.IsReversing && !h.isHalted(source) && slices.ContainsFunc(keys, lacksReplacedValue) {
			return 0
		}
	}
	return sequence
}

// findLackingSetting returns the last committed setting of key before sequence, and whether the host holds an older value.
func (h *reconciler) findLackingSetting(key string, sequence uint64) (setting Setting, isLacking bool) {
	setting, found := h.findEarlierSetting(key, max(1, sequence)-1)
	state := h.host.Keys[key]
	isWritable := found && setting.Corrects == nil && !state.HasDrifted && !h.isSettingWithheld(setting)
	isOlder := h.getRollout(state.Rollout).Sequence <= setting.Sequence
	return setting, isWritable && isOlder && state.Held != h.host.selectPart(key, setting.Value).computeFingerprint()
}

func (h *reconciler) isHalted(r *Rollout) bool { return h.describeStage(r, h.request) == nil }

func (h *reconciler) isExemptFromBudgets(key string, source *Rollout) bool {
	setting, isPushed := h.desired.findSetting(key)
	switch {
	case h.host.IsController:
		return true
	case h.host.JoinRevision == 0 || source.ID != setting.Rollout:
		return false
	}
	return !isPushed || setting.CommitRevision < h.host.JoinRevision && !h.isRecordedElsewhere(h.host.Name)
}

// findSource returns the rollout that decides the host's value of key: the one that pushed the desired value,
// or a later one whose value the host has, if that is unfinished or was taken back.
func (h *reconciler) findSource(key string) *Rollout {
	setting, _ := h.desired.findSetting(key)
	if last := h.getRollout(h.host.Keys[key].Rollout); (last.IsReversing || !last.HasEnded()) && last.Sequence > setting.Sequence {
		return last
	}
	return h.getRollout(setting.Rollout)
}

// compareCatchUps orders reverts first, the newest of them first, and then completed rollouts as they started.
func compareCatchUps(a, b *Rollout) int {
	getRank := func(r *Rollout) int64 {
		if r.IsReversing {
			return -int64(r.Sequence)
		}
		return int64(r.Sequence)
	}
	return cmp.Compare(getRank(a), getRank(b))
}

// reconcileCatchUps asks for a catch-up stage for the first group of pendingKeys that no halt stops, with the smallest
// budget and the longest bake of its members. It permits the group's keys once that stage lists the host.
func (h *reconciler) reconcileCatchUps(pendingKeys map[*Rollout][]string) {
	h.confirmCatchUps(pendingKeys)
	if len(pendingKeys) == 0 {
		return
	}
	group := h.findNextGroup(pendingKeys)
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
		h.permitGroup(group, pendingKeys)
	}
}

// confirmCatchUps reports to the ended rollouts whose values the host has, and that wait for it or watch its health.
func (h *reconciler) confirmCatchUps(pendingKeys map[*Rollout][]string) {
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
