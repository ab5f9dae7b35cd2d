package plan

import (
	"maps"
	"slices"

	"github.com/kobaltline/twin/internal/push/revision"
)

// maxEarlierRevertCount bounds LastPush.EarlierReverts, and the length of each Revert.SupersededBy.
const maxEarlierRevertCount = 16

// recordLastPush notes that the hosts stop getting the values of target from the stages of rollout.
func (d *Decision) recordLastPush(target *Target, rollout *Rollout, status Status) {
	service, paths, pushes := d.editService(target.Service), target.Paths, map[revision.Path]LastPush{}
	for _, path := range slices.Sorted(maps.Keys(service.LastPushes)) {
		if !paths.Covers(path) && service.Committed.Paths.Covers(path) {
			pushes[path] = service.LastPushes[path]
		}
	}
	for _, path := range paths {
		push := LastPush{Limits: rollout.Limits, EndedAt: d.WallTime}
		push.DottedNames = service.LastPushes[path].DottedNames | target.Before.SelectConfig(revision.Scope{}).GetLeaf(path).DottedNames
		if status == StatusReverted {
			push = d.AddRevert(push, rollout, target.After, path)
		}
		if status != StatusComplete {
			service.addPushedLeaves(listOwnedLeaves(target.After, rollout.ID, path))
		}
		for _, earlier := range service.findLastPush(path).listReverts() {
			earlier.SupersededBy = slices.DeleteFunc(slices.Clone(earlier.SupersededBy), func(id string) bool { return id == rollout.ID && status == StatusReverted })
			if status == StatusComplete {
				earlier.SupersededBy = append(earlier.SupersededBy, rollout.ID)
			}
			if len(earlier.SupersededBy) <= maxEarlierRevertCount && d.state.findService(target.Service).mayHoldLeaves(earlier.Withdrawn) {
				push.EarlierReverts = append(push.EarlierReverts, earlier)
			}
		}
		push.EarlierReverts = push.EarlierReverts[max(0, len(push.EarlierReverts)-maxEarlierRevertCount):]
		pushes[path] = push
	}
	service.LastPushes = pushes
}

// mayHoldLeaves reports whether some host has got one of leaves from twin and has not lost it, or has a permit for one.
func (service *serviceState) mayHoldLeaves(leaves []revision.Leaf) bool {
	isWritten := func(change revision.Change) bool {
		return slices.ContainsFunc(leaves, func(leaf revision.Leaf) bool { return leaf.Value == change.To && leaf.Path.Contains(change.Path) })
	}
	return slices.ContainsFunc(service.hosts, func(host *hostState) bool {
		return slices.ContainsFunc(host.LastChanges, isWritten) || slices.ContainsFunc(host.Permitted, isWritten)
	})
}

func (push LastPush) listReverts() []Revert {
	if len(push.Withdrawn) == 0 {
		return push.EarlierReverts
	}
	return append(slices.Clip(push.EarlierReverts), push.Revert)
}

// findLastPush returns that of path, or else of its nearest parent with one.
func (service *Service) findLastPush(path revision.Path) LastPush {
	for ; path != ""; path = path.GetParent() {
		if push, found := service.LastPushes[path]; found {
			return push
		}
	}
	return LastPush{}
}

// findMissedRevert returns the source of the latest reverted rollout from which the host got the value that change replaces.
func (v *hostView) findMissedRevert(change revision.Change) (source Source, isMissed bool) {
	for _, revert := range slices.Backward(v.service.findLastPush(change.Path).listReverts()) {
		if len(revert.SupersededBy) == 0 && v.hasWithdrawnValue(revert.Withdrawn, change) {
			return revert.Reverted, true
		}
	}
	return source, false
}

// findRevertOfValue returns the source of the latest reverted rollout that had the value which change replaces.
func (service *Service) findRevertOfValue(change revision.Change) (source Source, isFound bool) {
	for _, revert := range slices.Backward(service.findLastPush(change.Path).listReverts()) {
		if len(revert.SupersededBy) == 0 && explainsValue(revert.Withdrawn, change) {
			return revert.Reverted, true
		}
	}
	return source, false
}

// explainsValue reports whether a rollout with the leaves in withdrawn has given hosts change.From, also by displacing the leaf.
func explainsValue(withdrawn []revision.Leaf, change revision.Change) bool {
	return slices.Contains(withdrawn, revision.Leaf{Path: change.Path, Value: change.From}) ||
		change.From == "" && slices.ContainsFunc(withdrawn, func(leaf revision.Leaf) bool { return leaf.Path != change.Path && leaf.Path.Overlaps(change.Path) })
}

func (v *hostView) hasWithdrawnValue(withdrawn []revision.Leaf, change revision.Change) bool {
	isWithdrawn := explainsValue(withdrawn, change)
	// Any rollout may have removed a leaf, so only the return of the value that the host had counts.
	if change.From == "" {
		return isWithdrawn && v.hasHeldValue(change)
	}
	return isWithdrawn && slices.ContainsFunc(v.LastChanges, func(last revision.Change) bool { return last.Path == change.Path && last.To == change.From })
}

// AddRevert returns the push of path with the revert of rollout, which had given the hosts the values of after.
func (d *Decision) AddRevert(push LastPush, rollout *Rollout, after revision.Revision, path revision.Path) LastPush {
	push.Reverted, push.Withdrawn = newReverseSource(rollout.ID), listOwnedLeaves(after, rollout.ID, path)
	push.FirstStagePosition = rollout.FirstStagePosition
	push.Reverted.Limits, push.RestoreCount = d.state.computeReverseLimits(rollout), rollout.RevertRestoreCount
	return push
}

// listOwnedLeaves returns the leaves within path that a rollout sets or removes in any config of r.
func listOwnedLeaves(r revision.Revision, rolloutID string, path revision.Path) (leaves []revision.Leaf) {
	for _, scope := range r.ListScopes() {
		for _, setting := range r.SelectConfig(scope) {
			leaf := revision.Leaf{Path: setting.Path, Value: setting.Value}
			if setting.Source.Rollout == rolloutID && path.Contains(leaf.Path) && !slices.Contains(leaves, leaf) {
				leaves = append(leaves, leaf)
			}
		}
	}
	return leaves
}
