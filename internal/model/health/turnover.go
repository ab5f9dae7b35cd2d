package health

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/api/spec"
)

// Member is one present or former host of a service.
type Member struct {
	Lifecycle
	// Zone is empty if it is unknown.
	Zone   string
	Cohort Cohort
	State  State
	// IsOriginal is true if the host belonged to the fleet before the rollout, and IsRecorded if the latest recording has it.
	IsOriginal, IsRecorded bool
}

// DesiredSize summarizes the number of hosts that a service's autoscaler has requested since shortly before the stage.
type DesiredSize struct {
	IsKnown bool
	// Decrease is the sum of all reductions.
	Minimum, Decrease int
}

// Turnover holds the joins and departures of one service's hosts.
type Turnover struct {
	Members []Member
	// StageStartedAt is on the clock of Lifecycle.
	StageStartedAt int64
	// RecordingID is that of the latest recording.
	RecordingID string
	Desired     DesiredSize
}

// isNew reports whether the host has joined during the stage. Without an agent, only a recording shows that.
func (t *Turnover) isNew(member *Member) bool {
	return member.JoinedAt > t.StageStartedAt || member.JoinedAt == 0 && !member.IsOriginal
}

// hasLeft reports whether the host was lost during the stage, and has not returned.
func (t *Turnover) hasLeft(member *Member) bool {
	return member.State == StateLost && member.HasLeftSince(t.StageStartedAt)
}

// IsDecommissioned reports whether the host has shut down, and a later recording lacks it.
func (t *Turnover) IsDecommissioned(member *Member) bool {
	return member.IsStopped() && !member.IsRecorded && member.RecordingID != t.RecordingID
}

// FindScaledDownHosts returns the sorted indexes of the members that a scale-down has removed during the stage.
func (t *Turnover) FindScaledDownHosts() []int {
	if t.Desired.IsKnown {
		return t.findRequestedShutdowns()
	}
	return t.inferScaleDown()
}

// findRequestedShutdowns returns as many shutdowns as the autoscaler has requested. Those of updated hosts are explained last.
func (t *Turnover) findRequestedShutdowns() (indexes []int) {
	hostCount := 0
	for index := range t.Members {
		member := &t.Members[index]
		if member.IsConnected || member.HasLeftSince(t.StageStartedAt) {
			hostCount++
		}
		if t.hasLeft(member) && member.IsStopped() {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(t.Members[a].Cohort, t.Members[b].Cohort) })
	indexes = indexes[:max(0, min(len(indexes), t.Desired.Decrease, hostCount-t.Desired.Minimum))]
	slices.Sort(indexes)
	return indexes
}

// inferScaleDown returns the hosts that shut down, left the recording and were not replaced. A hang or a cut lacks the first
// sign, the stop of only an agent the second, and an eviction the third. Nor does a scale-down spare all hosts without the value.
func (t *Turnover) inferScaleDown() (indexes []int) {
	joinedCount, hasRemainingControl, hasLostControl := 0, false, false
	for index := range t.Members {
		member := &t.Members[index]
		if t.isNew(member) {
			if member.IsConnected || member.IsRecorded {
				joinedCount++
			}
			continue
		}
		if member.Cohort == CohortOther {
			hasRemainingControl, hasLostControl = hasRemainingControl || member.IsConnected, hasLostControl || t.hasLeft(member)
		}
		if t.hasLeft(member) && t.IsDecommissioned(member) {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 || !hasLostControl && (hasRemainingControl || t.hasStageAvoidedRemovals(len(indexes))) {
		return nil
	}
	return indexes[min(joinedCount, len(indexes)):]
}

// hasStageAvoidedRemovals reports whether the service has lost no host of the current stage, although removedCount random removals
// would hit one. These hosts got the value last, so they stand in for a comparison group. Hosts that joined
// during the rollout do not count, because a scale-down may prefer old ones.
func (t *Turnover) hasStageAvoidedRemovals(removedCount int) bool {
	var surprise, remainingCount, remainingStageCount int64
	for index := range t.Members {
		switch member := &t.Members[index]; {
		case !member.IsConnected && member.Cohort == CohortStage:
			return false
		case member.IsConnected && member.IsOriginal:
			remainingCount++
			if member.Cohort == CohortStage {
				remainingStageCount++
			}
		}
	}
	for index := range remainingStageCount {
		surprise += computeLog2(remainingCount+int64(removedCount)-index) - computeLog2(remainingCount-index)
	}
	return surprise > minSurprise
}

// lossCounts counts the hosts that a group had at the start of the stage, those among them that it has lost since,
// and those of the latter whose agents shut down.
type lossCounts struct{ hostCount, lostCount, stoppedCount int64 }

func (c *lossCounts) addHost(isLost, isStopped bool) {
	c.hostCount++
	if isLost {
		c.lostCount++
	}
	if isLost && isStopped {
		c.stoppedCount++
	}
}

func (c lossCounts) omitStoppedHosts() lossCounts {
	return lossCounts{hostCount: c.hostCount - c.stoppedCount, lostCount: c.lostCount - c.stoppedCount}
}

// computeExcess returns the number of lost hosts beyond the rate of control.
func (c lossCounts) computeExcess(control lossCounts) spec.Ratio {
	return spec.Ratio(c.lostCount)*spec.One - spec.Ratio(c.hostCount*control.lostCount)*spec.One/spec.Ratio(max(1, control.hostCount))
}

// hasReturned reports whether the host vanished during the stage, and is connected again.
func (t *Turnover) hasReturned(member *Member) bool {
	return member.IsConnected && member.VanishedAt > t.StageStartedAt
}

// hasReimageOnSameDisk reports whether an updated host has returned without the value, and without a new disk ID.
// On a comparison host, such a reimage cannot be told from a reboot.
func (t *Turnover) hasReimageOnSameDisk() bool {
	return slices.ContainsFunc(t.Members, func(member Member) bool {
		return member.State == StateReimaged && t.hasReturned(&member) && member.ReimagedAt <= t.StageStartedAt
	})
}

// CountEarlierLosses returns the hosts of earlier stages that the service has lost in the current stage, and as many of those
// lost before as the comparison group does not explain. scaledDown is the result of FindScaledDownHosts. excess is the number
// of updated hosts lost beyond that group's rates before this stage, and nextExcess that after it. Both can be fractional or negative.
func (t *Turnover) CountEarlierLosses(scaledDown []int, excess spec.Ratio) (losses Losses, nextExcess spec.Ratio) {
	var past Losses
	var updated, control lossCounts
	areRebootsReimages := t.hasReimageOnSameDisk()
	for index := range t.Members {
		member := &t.Members[index]
		_, isScaledDown := slices.BinarySearch(scaledDown, index)
		isLost, hasLeft := member.State == StateLost || member.State == StateReimaged, member.HasLeftSince(t.StageStartedAt)
		switch {
		case member.Cohort == CohortOther:
			isReimaged := t.hasReturned(member) && (areRebootsReimages || member.ReimagedAt > t.StageStartedAt)
			if isReimaged {
				losses.ControlReimagedCount++
			} else if hasLeft && member.IsStopped() {
				losses.ControlStoppedCount++
			}
			if !isScaledDown && !t.isNew(member) && (member.IsConnected || hasLeft) {
				control.addHost(hasLeft || isReimaged, member.IsStopped())
			}
		case isScaledDown:
		case !isLost:
			updated.addHost(false, false)
		case hasLeft || t.hasReturned(member): // An edit also removes the value, so a reimaged host counts only if it had vanished.
			updated.addHost(true, member.IsStopped())
			losses.addHost(member)
		default:
			past.addHost(member)
		}
	}
	// Some of the hosts in excess may have returned.
	excess = min(excess, spec.Ratio(past.Count)*spec.One)
	pastCount := max(0, int64((excess+spec.One/2)/spec.One))
	losses.Count, losses.AbruptCount = losses.Count+pastCount, losses.AbruptCount+min(pastCount, past.AbruptCount)
	losses.ReimagedCount += min(pastCount, past.ReimagedCount)
	// Such shutdowns are evictions, which have spared the comparison group.
	areShutdownsEvictions := t.Desired.IsKnown && control.stoppedCount == 0
	if areShutdownsEvictions {
		losses.AbruptCount = losses.Count
	}
	if losses.AbruptCount > 0 {
		losses.SameZoneCount = min(losses.AbruptCount, t.countLargestZoneLoss(areShutdownsEvictions))
	}
	// Shutdowns that do not spare a comparison group are a scale-down, even if nothing else shows that yet.
	if control.stoppedCount > 0 || control.hostCount == 0 {
		updated, control = updated.omitStoppedHosts(), control.omitStoppedHosts()
	}
	return losses, excess + updated.computeExcess(control)
}

// countLargestZoneLoss returns the most lost hosts of CohortEarlier that one failure in one zone can explain. Unless the
// zone has no host left, that failure took place either in the current stage or before it.
func (t *Turnover) countLargestZoneLoss(includesShutdowns bool) (largest int64) {
	hasSurvivor, pastCounts, currentCounts := map[string]bool{}, map[string]int64{}, map[string]int64{}
	for index := range t.Members {
		switch member := &t.Members[index]; {
		case member.State != StateLost && member.State != StateReimaged:
			hasSurvivor[member.Zone] = hasSurvivor[member.Zone] || member.IsOriginal
		case member.Cohort != CohortEarlier || member.IsStopped() && !includesShutdowns:
		case member.GetDisconnectionTime() > t.StageStartedAt:
			currentCounts[member.Zone]++
		default:
			pastCounts[member.Zone]++
		}
	}
	for zone, count := range pastCounts {
		if largest = max(largest, count); !hasSurvivor[zone] {
			currentCounts[zone] += count
		}
	}
	for _, count := range currentCounts {
		largest = max(largest, count)
	}
	return largest
}

// addHost counts a lost host if it belongs to CohortEarlier.
func (l *Losses) addHost(member *Member) {
	if member.Cohort != CohortEarlier {
		return
	}
	l.Count++
	if !member.IsStopped() {
		l.AbruptCount++
	}
	if member.State == StateReimaged {
		l.ReimagedCount++
	}
}
