package rollout

import (
	"cmp"
	"maps"
	"slices"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// addLayout tells the agent where the permitted keys belong in its file. A host may have skipped the rollout that added a key,
// so the layout comes from all rollouts of that key. A revert has no order: it restores the positions that the agent has stored.
func (h *reconciler) addLayout() {
	var ordered []*Rollout
	for _, key := range slices.Sorted(maps.Keys(h.permit.GetValues())) {
		setting, isPushed := h.desired.findSetting(key)
		if !isPushed || setting.Rollout == "" {
			continue
		}
		var first *Rollout
		for _, earlier := range h.listSettingHistory(setting) {
			if first = h.getRollout(earlier.Rollout); len(first.Order) > 0 && !IsRevert(h.permit) {
				ordered = append(ordered, first)
			}
		}
		if slices.Contains(first.NestedKeys, key) || first.ContextDigest == "" && spec.WasApplicationKey(key) {
			h.permit.NestedKeys = append(h.permit.NestedKeys, key)
		}
	}
	if len(ordered) == 0 || h.host.IsController { // An order can name the members of a secret of the hosts.
		return
	}
	slices.SortFunc(ordered, func(a, b *Rollout) int { return cmp.Compare(a.Sequence, b.Sequence) })
	h.permit.Orders = map[string]*twinv1.NameList{}
	for _, r := range slices.Compact(ordered) {
		for pointer, names := range r.Order {
			h.permit.Orders[pointer] = &twinv1.NameList{Names: names}
		}
	}
}
