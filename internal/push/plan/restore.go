package plan

import (
	"fmt"
	"math"
	"slices"

	"github.com/kobaltline/twin/internal/push/revision"
)

// This file holds the rules for a ledger that has continued from an earlier state. The hosts' files are then the truth:
// what the ledger cannot explain is drift, and no write replaces it until a person decides.

// settledGeneration is the Write.Generation of a write that no permit may repeat.
const settledGeneration = math.MaxUint64

// SetRestoreCount stores a number that rises whenever the ledger continues from an earlier state.
func (s *State) SetRestoreCount(restoreCount int) { s.restoreCount = restoreCount }

// predatesRestore reports whether the host may have had reports and permits that its record lacks.
func (s *State) predatesRestore(host *Host) bool { return host.RestoreCount < s.restoreCount }

// recordNewDisk stores that a data directory is younger than the last restore, if report is its first. An agent of an earlier release
// shows that only by having no key, because it reports every one that any ledger has named to it.
func (s *State) recordNewDisk(answer *Answer, report *Report, previous *Host) {
	isFirst := !report.WasAnswered && len(report.Values) == 0 && report.Error == ""
	if s.predatesRestore(previous) && answer.Host == nil && isFirst && (previous.Incarnation == 0 || hasNewDisk(report, previous)) {
		answer.Host = new(*previous)
		if answer.Host.RestoreCount = s.restoreCount; previous.Incarnation == 0 {
			answer.Host.Identity = report.Identity
		}
	}
}

// hasVote is false for a host that has left the fleet, or whose record is that of the backup. A connected host reports after a restore.
func (s *State) hasVote(host *hostState) bool {
	return s.IsInFleet(host.Name) && (!s.predatesRestore(host.Host) || host.presence.isConnected())
}

// hasRecordedWrite reports whether the record explains that a leaf has value.
func (h *Host) hasRecordedWrite(path revision.Path, value revision.Value) bool {
	isEqual := func(change revision.Change) bool { return change.Path == path && change.To == value }
	return slices.ContainsFunc(h.LastChanges, isEqual) || slices.ContainsFunc(h.Permitted, isEqual)
}

// isRevertedSinceRestore reports whether change has given the host a value of a rollout whose revert began after a restore that its record predates.
// The ledger has lost that permit, and the revert is the decision on the value.
func (v *hostView) isRevertedSinceRestore(change revision.Change) bool {
	if reversing := v.findReversingRollout(revision.Change{Path: change.Path, From: change.To}); reversing != nil {
		return reversing.RevertRestoreCount > v.RestoreCount
	}
	return slices.ContainsFunc(v.service.findLastPush(change.Path).listReverts(), func(revert Revert) bool {
		return revert.RestoreCount > v.RestoreCount && slices.Contains(revert.Withdrawn, revision.Leaf{Path: change.Path, Value: change.To})
	})
}

// reconcileLostFirstWrites completes the first report after a restore in the managed paths that the backup's record lacks, and that the agent has written since.
// The host's own values are those from before that write, and what the backup does not give it is drift.
func (s *State) reconcileLostFirstWrites(host, previous *Host, originals revision.Values, written, edited revision.Paths) {
	service := s.findService(host.Service)
	paths := service.Committed.Paths.Select(func(path revision.Path) bool {
		return s.predatesRestore(previous) && !host.ReconciledPaths.Has(path) && (written.Overlaps(path) || edited.Overlaps(path)) && !previous.Released.Overlaps(path)
	})
	if len(paths) == 0 {
		return
	}
	unwritten := *host
	unwritten.Observed = host.Observed.Select(func(path revision.Path) bool { return !written.Covers(path) || !paths.Covers(path) }).SetLeaves(originals.SelectPaths(paths)...)
	view := s.resolveHost(&unwritten, service)
	host.Own, host.CapturedMembers, host.ReconciledPaths = view.own, view.listCapturedMembers(), service.Committed.Paths.ListRoots()
	view = s.resolveHost(host, service)
	for _, change := range view.observed.ListChanges(view.desired.ListValues()) {
		if paths.Covers(change.Path) {
			host.Drift = sortLeaves(append(host.Drift, revision.Leaf{Path: change.Path, Value: change.To}))
		}
	}
}

// reconcileMissedAdoptions completes the first report after a restore in the adopted paths that the backup's record lacks, and that the agent has never written.
// The host may have missed a lost rollout, so another value than the adopted one is drift, and not its own.
func (s *State) reconcileMissedAdoptions(host, previous *Host, written, edited revision.Paths) {
	if !s.predatesRestore(previous) {
		return
	}
	service := s.findService(host.Service)
	committed := service.Committed.SelectConfig(host.GetScope())
	paths := service.Adopted.Select(func(path revision.Path) bool {
		return !host.ReconciledPaths.Overlaps(path) && !written.Overlaps(path) && !edited.Overlaps(path) && committed.GetValue(path) != "" &&
			committed.FindSource(path) == revision.Source{} && host.Observed.GetValue(path) != committed.GetValue(path)
	})
	for _, path := range paths {
		host.Drift = sortLeaves(append(host.Drift, committed.ListValues().GetLeaf(path)))
	}
	host.ReconciledPaths = host.ReconciledPaths.Add(paths...)
}

// resolveHostWithLostValues is resolveHost, after it has added the results of listCopiedLostValues to host.
func (s *State) resolveHostWithLostValues(host *Host, service *serviceState, hasWritten bool) *hostView {
	view := s.resolveHost(host, service)
	copied := s.listCopiedLostValues(view, hasWritten)
	if len(copied) == 0 {
		return view
	}
	host.Drift, host.Unexplained = sortLeaves(append(host.Drift, copied...)), sortLeaves(append(host.Unexplained, copied...))
	return s.resolveHost(host, service)
}

// listCopiedLostValues returns the further drift of a host that seems behind: its values that another host has from a lost rollout or revert.
// Its agent may have lost the record of that write, its image may be a copy of such a host, or it may have caught up and been reverted since the backup.
// A file without a write may simply lack a key.
func (s *State) listCopiedLostValues(view *hostView, hasWritten bool) (drift []revision.Leaf) {
	if s.restoreCount == 0 || view.isCurrent {
		return nil
	}
	for _, change := range view.observed.ListChanges(view.desired.ListValues()) {
		isLost := func(lost revision.Change) bool { return lost.Path == change.Path && lost.From == change.From }
		hasLostValue := func(other *hostState) bool {
			return other.Name != view.Name && s.IsInFleet(other.Name) && slices.ContainsFunc(s.listLostValues(other), isLost)
		}
		if (change.From != "" || hasWritten) && slices.ContainsFunc(view.service.hosts, hasLostValue) {
			drift = append(drift, revision.Leaf{Path: change.Path, Value: change.To})
		}
	}
	return drift
}

// listUnmanagedWrites returns the unmanaged part of Host.Unexplained, and Host.Released. The ledger explains the writes of every path
// that it has managed for the host. In the first report after a restore, it explains only the values that it has recorded.
func (s *State) listUnmanagedWrites(report *Report, previous *Host, values revision.Values, managed revision.Paths) (unexplained []revision.Leaf, released revision.Paths) {
	released = previous.Released.Select(func(path revision.Path) bool { return !managed.Covers(path) })
	isManaged := managed.NewCoverTest()
	for _, path := range report.parsed.writtenKeys {
		if isManaged(path) {
			continue
		}
		wasManaged := previous.ReconciledPaths.Covers(path) || previous.Leftovers.Overlaps(path) || released.Covers(path)
		if wasManaged {
			if released = released.Add(path); !s.predatesRestore(previous) {
				continue
			}
		}
		original, _ := revision.ParseValues(path, report.Replaced[path]) // Invalid text counts as no value.
		for _, change := range values.SelectPaths(revision.Paths{path}).ListChanges(original) {
			isObserved := previous.ReportedPaths.Covers(change.Path) && previous.Observed.GetValue(change.Path) == change.From
			if !managed.Overlaps(change.Path) && (!wasManaged || !isObserved && !previous.hasRecordedWrite(change.Path, change.From)) {
				unexplained = append(unexplained, revision.Leaf{Path: change.Path, Value: change.To})
			}
		}
	}
	unexplained = sortLeaves(unexplained)
	lost := revision.Values(unexplained).ListPaths()
	return unexplained, released.Select(func(path revision.Path) bool { return !lost.Overlaps(path) })
}

// addLostDrift adds to host.Unexplained the drift that the agent has written, if the first report after a restore has shown it.
func (s *State) addLostDrift(host, previous *Host, report *Report) {
	known := revision.Values(previous.Unexplained).ListPaths()
	if !s.predatesRestore(previous) && len(known) == 0 {
		return
	}
	written := report.parsed.writtenKeys
	host.Unexplained = sortLeaves(slices.Concat(host.Unexplained, revision.Values(host.Drift).Select(func(path revision.Path) bool {
		return written.Covers(path) && s.predatesRestore(previous) ||
			known.Has(path) && (written.Covers(path) || host.Observed.GetValue(path) == previous.Observed.GetValue(path))
	})))
}

// listLostValues returns the part of a host's drift that a lost rollout has written. An adoption ends it, like all drift.
func (s *State) listLostValues(host *hostState) []revision.Change {
	if s.restoreCount == 0 || len(host.Unexplained) == 0 {
		return nil
	}
	unexplained := revision.Values(host.Unexplained).ListPaths()
	return slices.DeleteFunc(s.listHostDrift(host), func(change revision.Change) bool { return !unexplained.Has(change.Path) })
}

// listHostsWithLostValues returns the hosts of the fleet in which a forward rollout would overwrite a value of a lost one.
func (s *State) listHostsWithLostValues(rollout *rolloutState) (hosts HostSet) {
	if s.restoreCount == 0 {
		return hosts
	}
	for _, target := range rollout.targets {
		for _, host := range s.getSummary(s.services[target.Service]).connected {
			for _, lost := range s.listLostValues(host) {
				if listOwnedPaths(s.getView(host).selectAfter(&target), rollout.ID).Overlaps(lost.Path) {
					hosts.AddHost(host.Name, "a rollout after the restored backup has changed key "+string(lost.Path))
					break
				}
			}
		}
	}
	return hosts
}

func describeLostValues(hosts HostSet) string {
	return fmt.Sprintf("a decision on the drift of %v; abort this rollout and adopt the drift, or supersede this rollout", hosts)
}

// describeRestoredStageObstacle returns why a forward stage of the backup gets no judgement, or "". Its hosts may have got other values since.
func (s *State) describeRestoredStageObstacle(stage *Stage) string {
	rollout := s.rollouts[stage.Rollout]
	if rollout == nil || stage.RestoreCount >= s.restoreCount || !s.IsJudged(stage) {
		return ""
	}
	if hosts := s.listHostsWithLostValues(rollout); hosts.Count > 0 {
		return describeLostValues(hosts)
	}
	return ""
}

// checkLostValues refuses the revert of an ended rollout while a host of the fleet has a value of one that a restore has lost, which may depend on it.
// A value that the revert restores is no obstacle.
func (s *State) checkLostValues(target *Target) error {
	for _, host := range s.findService(target.Service).hosts {
		for _, lost := range s.listLostValues(host) {
			isRestored := func(scope revision.Scope) bool {
				return lost.From == target.Before.SelectConfig(scope).GetValue(lost.Path)
			}
			isOwn := lost.From == s.getView(host).addOwnValues(target.Before.SelectConfig(host.GetScope())).GetValue(lost.Path)
			if s.IsInFleet(host.Name) && (!target.Paths.Covers(lost.Path) || !isOwn && !slices.ContainsFunc(target.Before.ListScopes(), isRestored)) {
				return newRefusal("a rollout after the restored backup has since changed key %s on host %s; "+
					"adopt that value first, or push the old values with a change", lost.Path, host.Name)
			}
		}
	}
	return nil
}

// checkLostStart refuses the revert of a queued start that has run after the backup. The ledger has not captured its old values.
func (s *State) checkLostStart(rollout *rolloutState) error {
	for _, target := range rollout.targets {
		for _, host := range s.findService(target.Service).hosts {
			unexplained := revision.Values(host.Unexplained).ListPaths()
			for _, edit := range target.Edits {
				values, _ := revision.ParseValues(edit.Path, edit.Value) // QueueRollout has parsed it.
				if s.restoreCount > 0 && unexplained.Overlaps(edit.Path) && host.Observed.SelectPaths(revision.Paths{edit.Path}).Equals(values) {
					return newRefusal("rollout %s is queued in the restored backup, but host %s has since got its value of key %s; "+
						"abort the rollout, and push the old values, which `twin config show %s` lists with the drift", rollout.ID, host.Name, edit.Path, target.Service)
				}
			}
		}
	}
	return nil
}

// RepeatRestoredStage replaces a forward stage of the backup, if later stages were lost, by one that bakes and judges the connected hosts
// that have the values. The hosts of the backup's stage may have left since, and no host could repeat it. It reports whether it did.
func (d *Decision) RepeatRestoredStage(stage *Stage) bool {
	s, rollout := d.state, d.state.rollouts[stage.Rollout]
	if stage.RestoreCount >= s.restoreCount || rollout == nil || !s.IsJudged(stage) || stage.Phase == PhaseApplying || s.IsHalted(rollout.ID) {
		return false
	}
	isListed := map[string]bool{}
	for _, write := range stage.Writes {
		isListed[write.Host] = true
	}
	var listed, lost []Write
	for index := range rollout.targets {
		target := &rollout.targets[index]
		for _, host := range s.getSummary(s.services[target.Service]).connected {
			view := s.getView(host)
			if !view.holdsRollout(rollout) {
				continue
			}
			write := Write{
				Scope: host.GetScope(), Service: host.Service, Generation: settledGeneration, DiskID: host.DiskID, Sources: []Source{newForwardSource(rollout.ID)},
				Changes:    view.committed.ListValues().SelectPaths(target.Paths).ListChanges(view.desired.ListValues().SelectPaths(target.Paths)),
				WasHealthy: host.presence == PresenceHealthy || host.IsUnhealthy, IsApplied: true,
			}
			isUnrecorded := func(change revision.Change) bool { return !host.hasRecordedWrite(change.Path, change.To) }
			if isListed[host.Name] {
				listed = append(listed, write)
			} else if rollout.hasReached(host.Host) && slices.ContainsFunc(write.Changes, isUnrecorded) {
				lost = append(lost, write)
			}
		}
	}
	if len(lost) == 0 {
		return false
	}
	slices.SortStableFunc(lost, func(a, b Write) int { return s.compareUrgency(&a, &b) })
	writes := slices.Concat(listed, lost)
	d.ClosedStages = append(d.ClosedStages, stage)
	d.Stages = append(d.Stages, &Stage{
		ID: FormatStageID(d.Progress.Number), Rollout: rollout.ID, Writes: writes[:min(len(writes), max(len(stage.Writes), s.policy.MaxStageHosts))],
		Bake: stage.Bake, Budget: stage.Budget, Indexes: stage.Indexes, RestoreCount: s.restoreCount,
		Phase: PhaseBaking, StartClock: d.Progress.Clock, PhaseStart: d.Progress.Clock,
	})
	return true
}
