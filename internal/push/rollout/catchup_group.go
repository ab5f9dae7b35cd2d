package rollout

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// findNextGroup returns the group of the first rollout of pendingKeys that is not halted. It returns nil if that is
// a completed one, and a member was rehearsed with a value that a halt keeps from the host.
func (h *reconciler) findNextGroup(pendingKeys map[*Rollout][]string) []*Rollout {
	sorted := slices.SortedFunc(maps.Keys(pendingKeys), compareCatchUps)
	first := slices.IndexFunc(sorted, func(r *Rollout) bool { return !h.isHalted(r) })
	if first < 0 {
		return nil
	}
	group := h.listCatchUpGroup(sorted[first], pendingKeys)
	for _, other := range sorted {
		dependsOnOther := func(member *Rollout) bool {
			// permitHaltedKeys supplies the member's own keys.
			isLacking := func(key string) bool { return !h.isKeyOf(member, key) && h.lacksEarlierValue(member, key) }
			return compareCatchUps(other, member) < 0 || slices.ContainsFunc(pendingKeys[other], isLacking)
		}
		if !sorted[first].IsReversing && h.isHalted(other) && slices.ContainsFunc(group, dependsOnOther) {
			return nil
		}
	}
	return group
}

// listCatchUpGroup returns r and the rollouts of pendingKeys that it or another member needs. The host gets their
// current values in one write: a part of a change was never rehearsed, and a replaced value may no longer work. No member is halted.
func (h *reconciler) listCatchUpGroup(r *Rollout, pendingKeys map[*Rollout][]string) []*Rollout {
	group, candidates := []*Rollout{r}, slices.SortedFunc(maps.Keys(pendingKeys), compareCatchUps)
	for index := 0; index < len(group); index++ {
		for _, other := range candidates {
			// A member was rehearsed with the values of all rollouts before it.
			isBetween := !r.IsReversing && !other.IsReversing && r.Sequence < other.Sequence && other.Sequence < group[index].Sequence
			if !slices.Contains(group, other) && (isBetween || h.needsRollout(group[index], other, pendingKeys)) && !h.isHalted(other) {
				group = append(group, other)
			}
		}
	}
	return group
}

// needsRollout reports whether other decides one of r's keys or has replaced a value that r was rehearsed with and that
// the host lacks, or whether the revert of r restores one of other's values.
func (h *reconciler) needsRollout(r, other *Rollout, pendingKeys map[*Rollout][]string) bool {
	if other.Sequence > r.Sequence {
		return slices.ContainsFunc(pendingKeys[other], func(key string) bool { return h.isKeyOf(r, key) || h.lacksEarlierValue(r, key) })
	}
	return r.IsReversing && slices.ContainsFunc(pendingKeys[r], func(key string) bool {
		setting, _ := h.desired.findSetting(key)
		return setting.Sequence == other.Sequence
	})
}

// lacksEarlierValue reports whether the host lacks the value that rollouts before the complete rollout r gave to key.
func (h *reconciler) lacksEarlierValue(r *Rollout, key string) bool {
	if r.IsReversing {
		return false
	}
	setting, found := h.findEarlierSetting(key, r.Sequence)
	return found && h.host.Keys[key].Held != h.host.selectPart(key, setting.Value).computeFingerprint()
}

// isKeyOf reports whether a catch-up with r would write key if no later rollout had changed that.
func (h *reconciler) isKeyOf(r *Rollout, key string) bool {
	if r.IsReversing {
		return h.host.Keys[key].Rollout == r.ID || slices.ContainsFunc(r.Keys, func(parent string) bool { return ContainsKey(parent, key) })
	}
	setting, _ := h.findEarlierSetting(key, r.Sequence)
	return setting.Sequence == r.Sequence
}

// compareCatchUpPlans orders rollouts by the budget of their next step, smallest first, and then by its bake, longest first.
func compareCatchUpPlans(a, b *Rollout) int {
	first, second := a.GetPlanStep(a.CountPlanSteps(), &spec.Policy{}), b.GetPlanStep(b.CountPlanSteps(), &spec.Policy{})
	return cmp.Or(
		cmp.Compare(first.Budget.CountHosts(a.TargetHostCount), second.Budget.CountHosts(b.TargetHostCount)), cmp.Compare(second.Bake, first.Bake),
	)
}

// selectStagingRollout returns the member of group that lists the host, or else that with the smallest budget.
// A forward member takes precedence, because no reverse stage is judged.
func (h *reconciler) selectStagingRollout(group []*Rollout) *Rollout {
	if forward := slices.DeleteFunc(slices.Clone(group), func(r *Rollout) bool { return r.IsReversing }); len(forward) > 0 && h.view.HasVersion3() {
		group = forward
	}
	if index := slices.IndexFunc(group, h.isListed); index >= 0 {
		return group[index]
	}
	return slices.MinFunc(group, compareCatchUpPlans)
}

func (h *reconciler) isListed(r *Rollout) bool {
	record, _ := h.view.GetRolloutHost(r.ID, h.host.Name)
	return r.IsPermitted(&record)
}

// countNextBudget returns the number of hosts that r's own plan gives to its next stage.
func (r *Rollout) countNextBudget() int {
	return r.GetPlanStep(r.CountPlanSteps(), &spec.Policy{}).Budget.CountHosts(r.TargetHostCount)
}

// getGroupBake returns the longest bake of the members of group other than strictest, or 0 if none exceeds that of strictest.
func getGroupBake(group []*Rollout, strictest *Rollout) (longest spec.Duration) {
	for _, r := range group {
		if bake := r.getNextBake(); bake > strictest.getNextBake() {
			longest = max(longest, bake)
		}
	}
	return longest
}

// getNextBake returns the bake that r's own plan gives to its next stage.
func (r *Rollout) getNextBake() spec.Duration {
	if r.IsReversing {
		return r.getReverseBake()
	}
	return r.GetPlanStep(r.CountPlanSteps(), &spec.Policy{}).Bake
}

// permitGroup permits the keys of all members of group. The permit names each, so that any halt stops it.
func (h *reconciler) permitGroup(group []*Rollout, pendingKeys map[*Rollout][]string) {
	for _, r := range group {
		stage := h.describeStage(r, h.request)
		stage.Merged = !h.isListed(r)
		h.permitKeys(stage, pendingKeys[r])
	}
	for _, r := range group {
		h.permitHaltedKeys(r, pendingKeys)
		h.permitStagedKeys(r)
	}
}

// permitStagedKeys adds the committed values that r was rehearsed with in the keys for which the host awaits a stage of an unfinished rollout.
func (h *reconciler) permitStagedKeys(r *Rollout) {
	for key := range h.isStaged {
		setting, found := h.findEarlierSetting(key, math.MaxUint64)
		if h.isHalted(h.getRollout(setting.Rollout)) {
			setting, found = h.findEarlierSetting(key, r.Sequence)
		}
		found = found && !h.isHalted(h.getRollout(setting.Rollout))
		state := h.host.Keys[key]
		isOutdated := found && setting.Corrects == nil && !state.HasDrifted && !h.desired.isHeld(&h.host, key)
		if isOutdated && h.getRollout(state.Rollout).Sequence <= setting.Sequence && h.lacksEarlierValue(r, key) && !h.isSettingWithheld(setting) {
			h.permitSetting(key, setting, false)
		}
	}
}

// permitHaltedKeys completes r's change with its own values of the keys that a later, halted rollout has replaced.
func (h *reconciler) permitHaltedKeys(r *Rollout, pendingKeys map[*Rollout][]string) {
	for later, keys := range pendingKeys {
		if later.Sequence <= r.Sequence || !h.isHalted(later) {
			continue
		}
		for _, key := range keys {
			setting, _ := h.findEarlierSetting(key, r.Sequence)
			if h.getRollout(h.host.Keys[key].Rollout).Sequence <= r.Sequence && h.isKeyOf(r, key) && !h.isSettingWithheld(setting) {
				h.permitSetting(key, setting, r.IsReversing)
			}
		}
	}
}

// findMergingRollout returns the ID of a rollout in open whose unfinished catch-up stage has given hosts r's values, or "". Only that
// rollout knows whether they failed. It must precede r in a total order, so that no two rollouts wait for each other.
func findMergingRollout(r *Rollout, open []Rollout) string {
	for index := range open {
		other := &open[index]
		isMerging := other.IsCatchingUp && other.Checkpoint.IsStageOpen && slices.Contains(other.MergedRollouts, r.ID)
		if isMerging && cmp.Or(compareCatchUpPlans(other, r), compareCatchUps(other, r)) < 0 {
			return other.ID
		}
	}
	return ""
}
