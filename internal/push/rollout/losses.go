package rollout

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/health"
)

// lossCounts counts the hosts that a group had at the start of the current stage, those among them that it has lost since,
// and those of the latter whose agents shut down, or may have before a leader change.
type lossCounts struct{ hostCount, lostCount, stoppedCount int64 }

func (c lossCounts) omitStoppedHosts() lossCounts {
	return lossCounts{hostCount: c.hostCount - c.stoppedCount, lostCount: c.lostCount - c.stoppedCount}
}

// computeExcess returns the number of lost hosts beyond the rate of control.
func (c lossCounts) computeExcess(control lossCounts) spec.Ratio {
	return spec.Ratio(c.lostCount)*spec.One - spec.Ratio(c.hostCount*control.lostCount)*spec.One/spec.Ratio(max(1, control.hostCount))
}

// countEarlierLosses returns the hosts of earlier stages that service has lost in the current stage, and as many of those lost before as
// the comparison group does not explain. It also sets the service's excessLosses. scaledDown is the result of findScaledDownHosts,
// and unknownCount that of countUnknownControls.
func (b *evidenceBuilder) countEarlierLosses(service *serviceInventory, scaledDown []int, unknownCount int64) health.Losses {
	var recent, past health.Losses
	updated, control := lossCounts{}, lossCounts{unknownCount, unknownCount, unknownCount}
	stageCount, areReimagesShared := b.Rollout.CountStages(), b.haveControlsReturned(service)
	for index, entry := range b.entries {
		host := &service.hosts[index]
		_, isScaledDown := slices.BinarySearch(scaledDown, index)
		isEarlier, isOther := entry.Cohort == health.CohortEarlier, entry.Cohort == health.CohortOther
		isLost := entry.State == health.StateLost || entry.State == health.StateReimaged
		// A restarted server does not know of earlier shutdowns.
		isAbrupt := !b.Agents.IsStopped[host.record.Name] && (host.wasConnected || !host.hasLeftRecording)
		// An edit also removes the value, so a reimaged host counts only if it had vanished.
		isRecent := host.agent == nil && host.stageCount == stageCount || host.abruptLossStageCount == stageCount && !areReimagesShared
		group := &updated
		if isOther {
			group = &control
		}
		switch {
		case isScaledDown || isOther && !host.isOriginal && host.joinStageCount == stageCount:
		case !isLost:
			group.hostCount++
		case isRecent:
			group.hostCount, group.lostCount = group.hostCount+1, group.lostCount+1
			if isEarlier {
				addLoss(&recent, isAbrupt)
			}
			if host.abruptLossStageCount != stageCount {
				group.stoppedCount++
			}
		case isEarlier:
			addLoss(&past, isAbrupt)
		}
	}
	var excess spec.Ratio
	if absences := b.Rollout.Checkpoint.Absences; absences != nil {
		// Some of those hosts may have returned.
		excess = min(absences.Excess[service.name], spec.Ratio(past.Count)*spec.One)
	}
	pastCount := max(0, int64((excess+spec.One/2)/spec.One))
	abruptExcess := excess + updated.omitStoppedHosts().computeExcess(control.omitStoppedHosts())
	if abruptExcess > 0 {
		b.abruptExcessLosses[service.name] = abruptExcess
	}
	excess += updated.computeExcess(control)
	// Shutdowns that do not spare a comparison group are a scale-down, even if no recording shows it yet.
	if control.stoppedCount > 0 || control.hostCount == 0 {
		excess = abruptExcess
	}
	if excess != 0 {
		b.excessLosses[service.name] = excess
	}
	return health.Losses{Count: recent.Count + pastCount, AbruptCount: recent.AbruptCount + min(pastCount, past.AbruptCount)}
}

// recordExcessLosses raises the excesses of result to the previous leader's, which saw whether the lost hosts had shut down, and updates the checkpoint.
func (p *Planner) recordExcessLosses(result *assessment) {
	if p.inherited != nil {
		for service, inherited := range p.inherited.NextExcess {
			result.excessLosses[service] = max(result.excessLosses[service], inherited)
			result.abruptExcessLosses[service] = max(result.abruptExcessLosses[service], inherited)
		}
	}
	if p.checkpoint.Absences != nil {
		// The ledger's view shares the original.
		p.checkpoint.Absences = new(*p.checkpoint.Absences)
		p.checkpoint.Absences.NextExcess = result.abruptExcessLosses
	}
}

// countControls returns Absences.ControlSizes for a stage that lists the given hosts.
func (c *hostInventory) countControls(listed []Member) []int {
	isListed := make(map[string]bool, len(listed))
	for _, member := range listed {
		isListed[member.Name] = true
	}
	sizes := make([]int, len(c.Rollout.Services))
	for serviceIndex, service := range c.services[:len(sizes)] {
		for index := range service.hosts {
			if host := &service.hosts[index]; host.agent != nil && host.isControl() && !isListed[host.record.Name] {
				sizes[serviceIndex]++
			}
		}
	}
	return sizes
}

// countUnknownControls returns the number of hosts that the comparison group had at the start of the stage, and that service lacks.
// A new leader cannot know those that have disconnected and are in no recording.
func (b *evidenceBuilder) countUnknownControls(service *serviceInventory) int64 {
	absences := b.Rollout.Checkpoint.Absences
	serviceIndex, isChanged := slices.BinarySearch(b.Rollout.Services, service.name)
	if absences == nil || !isChanged || serviceIndex >= len(absences.ControlSizes) {
		return 0
	}
	count := absences.ControlSizes[serviceIndex]
	for index := range service.hosts {
		if host := &service.hosts[index]; host.isControl() && host.stageCount == b.Rollout.CountStages() {
			count--
		}
	}
	return int64(max(0, count))
}

// haveControlsReturned reports whether over 5% of the comparison group vanished during the current stage and are connected again.
// Those hosts may have been reimaged, which shows only on a host that had the value.
func (b *evidenceBuilder) haveControlsReturned(service *serviceInventory) bool {
	connectedCount, returnedCount := 0, 0
	for index, entry := range b.entries {
		if host := &service.hosts[index]; entry.Cohort == health.CohortOther && host.agent != nil {
			connectedCount++
			if host.abruptLossStageCount == b.Rollout.CountStages() {
				returnedCount++
			}
		}
	}
	return 20*returnedCount > connectedCount
}

func addLoss(losses *health.Losses, isAbrupt bool) {
	losses.Count++
	if isAbrupt {
		losses.AbruptCount++
	}
}
