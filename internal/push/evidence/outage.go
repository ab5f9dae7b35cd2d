package evidence

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
)

// endedOutage is a changed service whose hosts fail with the old value, and recover with the new one.
type endedOutage struct {
	service string
	// These are the results of health.Outage.MeasureCPUFactor and MeasureDemandFactor.
	cpuFactor, demandFactor spec.Ratio
}

// addOutage adds the service of entries and turnover to endedOutages, if it is one.
func (a *assessment) addOutage(service *watchedService, limits *ServiceLimits) {
	if service.isCaller || a.isCatchUp() {
		return
	}
	var outage health.Outage
	// With no host outside the stage, only the rate just before it shows whether the errors had ended without the value.
	hasOnlyStageHosts := a.Signals != nil && !slices.ContainsFunc(a.entries, func(entry health.Host) bool {
		return entry.Cohort == health.CohortEarlier || entry.Cohort == health.CohortOther && entry.ErrorRate.IsKnown
	})
	for index, entry := range a.entries {
		host, member := &service.hosts[index], &a.turnover.Members[index]
		before, after := host.report.GetHealthyCpuMillicores(), host.report.GetCpuMillicores()
		cpu := newReading(before, after, minCPUMillicores, limits.Envelope.CPUCost)
		cpu.IsKnown = cpu.IsKnown && before > 0 && (after > 0 || entry.State != health.StateHealthy)
		isOriginal := member.IsOriginal && (member.IsConnected || member.HasLeftSince(a.FirstStage.LifecycleClock))
		wasDown := host.listing != nil && host.listing.WasDown
		if hasOnlyStageHosts && a.sinceStageStart[index].ErrorRate.IsKnown {
			entry.ErrorRate.Before = min(entry.ErrorRate.Before, a.sinceStageStart[index].ErrorRate.Before)
		}
		outage.AddHost(entry, isOriginal, wasDown, cpu)
		if pastCPU := host.report.GetPastCpuMillicores(); entry.Cohort == health.CohortStage && !wasDown && cpu.IsKnown && pastCPU > 0 {
			outage.AddOldValueCPU(cpu.Before, pastCPU)
		}
	}
	// Among many services, the recovery of a single host is ordinary.
	if outage.IsEndedByValue(min(2, int64(a.TargetCount))) {
		a.endedOutages = append(a.endedOutages, endedOutage{service.name, outage.MeasureCPUFactor(), outage.MeasureDemandFactor()})
	}
}

// isOutageRelated reports whether service, or a hard caller of it, has an outage with the old value.
func (a *assessment) isOutageRelated(service *watchedService) bool {
	callers := a.Limits.Services[service.name].Callers
	return slices.ContainsFunc(a.watched, func(watched *watchedService) bool {
		return (watched == service || slices.Contains(callers, watched.name)) && a.hasOutage(watched)
	})
}

// hasOutage compares the mean error rate of service before the rollout with that of an outage. A host that is down without the value counts as 1.
func (a *assessment) hasOutage(service *watchedService) bool {
	var rateSum, hostCount int64
	for index := range service.hosts {
		switch host := &service.hosts[index]; {
		case host.agent == nil:
			continue
		case host.listing == nil && host.agent.GetUnavailable(), host.listing != nil && host.listing.WasDown:
			rateSum += int64(spec.One)
		default:
			rateSum += a.Signals.ErrorRates[host.name].Before
		}
		hostCount++
	}
	return health.IsOutageErrorRate(rateSum / max(1, hostCount))
}

// describeOutageHold returns "" unless a reversal would restore an outage, and no check shows that updated hosts or their requests fail.
func (a *assessment) describeOutageHold() string {
	isHarm := func(measured health.Measurement) bool { return measured.Decision == health.DecisionReverse }
	// A stage that waits for long loses its hosts to scale-downs, and with them its evidence. A check that names a service has seen its hosts fail.
	hasFailedService := isHarm(a.Measurements[health.CheckEvidence]) && a.Measurements[health.CheckEvidence].Service != health.AllServices
	if len(a.endedOutages) == 0 || hasFailedService || slices.ContainsFunc(a.Measurements[health.CheckFailedHosts:health.CheckCPU], isHarm) {
		return ""
	}
	return formatOutageHold(a.reason, a.endedOutages[0].service)
}

// checkEndedOutages returns what the completion waits for, or "". The repaired hosts have had no CPU before their stages to compare with.
// An excess that it has found ends only within the envelope itself, or repeated readings would soon pass by chance.
func (m *Monitor) checkEndedOutages(a *assessment) string {
	for _, outage := range a.endedOutages {
		allowed := a.Limits.Services[outage.service].Envelope.CPUCost
		if outage.demandFactor > health.DemandTolerance {
			allowed = allowed * outage.demandFactor / spec.One
		} else if outage.service != m.costlyService {
			allowed = allowed * health.DemandTolerance / spec.One
		}
		if allowed > 0 && outage.cpuFactor > allowed {
			check := plan.Check{Name: health.CheckCPU.String(), Service: outage.service, Measured: outage.cpuFactor, Allowed: allowed}
			a.checks = append(slices.DeleteFunc(a.checks, func(other plan.Check) bool { return other.Name == check.Name }), check)
			m.costlyService = outage.service
			return formatOutageHold(fmt.Sprintf("the cpu_cost is %v times that before the outage; the limit is %v", check.Measured, allowed), outage.service)
		}
	}
	return ""
}

// hasUnlistedHost reports whether service has an optional host that no stage has listed.
func (a *assessment) hasUnlistedHost(service string) bool {
	watched := a.watched[slices.IndexFunc(a.watched, func(watched *watchedService) bool { return watched.name == service })]
	return slices.ContainsFunc(a.OptionalHosts, func(host *plan.Host) bool {
		index, found := watched.indexes[host.Name]
		return host.Service == service && found && watched.hosts[index].listing == nil
	})
}

func formatOutageHold(excess, service string) string {
	return fmt.Sprintf("recovery: %s; twin does not reverse, because service %q fails with the old value: "+
		"supersede the rollout with a better value, revert it, or abort it and start its value with a wider envelope", excess, service)
}

// isUntestable reports whether the stage lacks evidence only because all updated hosts were already down, while no host reads its keys.
func (a *assessment) isUntestable() bool {
	isHostKey := func(change revision.Change) bool { return !spec.IsControllerKey(string(change.Path)) }
	return a.Cause == health.CheckEvidence && !a.isCatchUp() && a.latestTested.hostCount == 0 && a.confirmedCount == len(a.Stage.Writes) &&
		!slices.ContainsFunc(a.Stage.Writes, func(write plan.Write) bool { return slices.ContainsFunc(write.Changes, isHostKey) })
}
