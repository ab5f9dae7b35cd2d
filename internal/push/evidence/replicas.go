package evidence

import (
	"slices"

	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/plan"
)

// isWorkload reports whether the stage's hosts are the replicas of a workload.
func (a *assessment) isWorkload() bool {
	return len(a.Stage.Writes) > 0 && plan.IsReplicaName(a.Stage.Writes[0].Host, a.Stage.Writes[0].Service)
}

// findScaledDownHosts returns their sorted indexes. A replica outlasts its pods, and one process connects all replicas of a workload.
// So while any is connected, only a scale-down has removed the others. That takes the failed ones last, and does not excuse them.
func (a *assessment) findScaledDownHosts(service *watchedService) (indexes []int) {
	isConnected := func(host observedHost) bool { return host.agent != nil && plan.IsReplicaName(host.name, service.name) }
	if !a.isWorkload() || !slices.ContainsFunc(service.hosts, isConnected) {
		return a.turnover.FindScaledDownHosts()
	}
	for index := range service.hosts {
		if host := &service.hosts[index]; host.agent == nil && plan.IsReplicaName(host.name, service.name) && host.getOutcome() != plan.OutcomeUnhealthy {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// dropEarlierReplicaCPU leaves only the old version in the comparison group, because the past CPU of every replica is from before the rollout.
// Once that group is empty, the earlier stages have measured the version, and nothing would cancel a change of load since then.
func (a *assessment) dropEarlierReplicaCPU(service *watchedService) {
	if !a.isWorkload() || service.isCaller {
		return
	}
	hasControl := slices.ContainsFunc(a.entries, func(entry health.Host) bool { return entry.Cohort == health.CohortOther && entry.CPU.IsKnown })
	hasEarlier := slices.ContainsFunc(a.entries, func(entry health.Host) bool { return entry.Cohort == health.CohortEarlier })
	for index, entry := range a.entries {
		if entry.Cohort == health.CohortEarlier || hasEarlier && !hasControl {
			a.entries[index].CPU = health.Reading{}
		}
	}
}
