package rollout

import "github.com/kobaltline/twin/internal/push/health"

// findScaledDownHosts returns the indexes of the hosts of service that a scale-down has removed during the current stage. Each shut down
// while healthy, is absent from the recording, and was not replaced. A hang or a cut lacks the first sign, the stop of
// only an agent the second, and an eviction the third. Nor does a scale-down spare all hosts without the value.
func (b *evidenceBuilder) findScaledDownHosts(service *serviceInventory) (indexes []int) {
	stageCount, joinedCount := b.Rollout.CountStages(), 0
	hasRemainingControl, hasLostControl := false, false
	for index := range service.hosts {
		host := &service.hosts[index]
		isNew := !host.isOriginal && host.joinStageCount == stageCount
		if isNew && (host.agent != nil || b.Recording.HasMember(host.record.Name)) {
			joinedCount++
		}
		isRecentLoss := !isNew && b.entries[index].State == health.StateLost && host.stageCount == stageCount
		if b.entries[index].Cohort == health.CohortOther && !isNew {
			hasRemainingControl, hasLostControl = hasRemainingControl || host.agent != nil, hasLostControl || isRecentLoss
		}
		if isRecentLoss && b.isDecommissioned(host) {
			indexes = append(indexes, index)
		}
	}
	if !hasLostControl && (hasRemainingControl || b.isStageSpared(service, len(indexes))) {
		return nil
	}
	return indexes[min(joinedCount, len(indexes)):]
}

// minSparingChance is the significance level of health's checks.
const minSparingChance = 1.0 / 181

// isStageSpared reports whether service has lost no host of the current stage, although removedCount random removals
// would hit one. These hosts got the value last, so they stand in for a comparison group. Hosts that joined
// during the rollout do not count, because a scale-down may prefer old ones.
func (b *evidenceBuilder) isStageSpared(service *serviceInventory, removedCount int) bool {
	chance, remainingCount, sparedCount := 1.0, 0, 0
	for index, entry := range b.entries {
		host := &service.hosts[index]
		switch {
		case host.agent == nil && entry.Cohort == health.CohortStage:
			return false
		case host.agent != nil && host.isOriginal:
			remainingCount++
			if entry.Cohort == health.CohortStage {
				sparedCount++
			}
		}
	}
	for index := range sparedCount {
		chance *= float64(remainingCount-index) / float64(remainingCount+removedCount-index)
	}
	return chance < minSparingChance
}

func (b *evidenceBuilder) isDecommissioned(host *observedHost) bool {
	return b.Agents.IsStopped[host.record.Name] && host.hasLeftRecording
}

// hasUnresolvedDoubt reports whether a repeated stage has another cause than a scale-down.
func (b *evidenceBuilder) hasUnresolvedDoubt() bool {
	getSurprise := func(check health.Check) int64 {
		return b.stage.Suspects[health.Suspect{Service: health.AllServices, Check: check}]
	}
	return !b.latestRemaining.isSufficient() || getSurprise(health.CheckCPU)+getSurprise(health.CheckStartupTime) > 0
}
