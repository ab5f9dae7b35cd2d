package evidence

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
)

// outage is a watched service that fails with the old value.
type outage struct {
	health.Outage
	service string
	// isCaller is true for a caller that has recovered only in part since the start of the rollout. Outage is then empty.
	isCaller bool
}

func isRepaired(outages []outage, service string) bool {
	return slices.ContainsFunc(outages, func(o outage) bool { return o.service == service && o.HasRepairedHost() })
}

// allowForOutages returns the assessment that decides the stage. a compares each signal with the normal state. If it objects
// during an outage, a second one omits what the outage can explain, and so compares with the old value. Only that one can undo a repair,
// or stop the stages before hosts that still fail. Once none is left, the rollout waits for the normal state.
func (a *assessment) allowForOutages() *assessment {
	if len(a.outages) == 0 || a.Decision <= health.DecisionPass {
		return a
	}
	residual := assessStage(a.Observation, a.watched, a.answeredAt, otherCauses{excused: a.outages})
	if residual.hasFailures() {
		return residual
	}
	if !slices.ContainsFunc(a.outages, func(o outage) bool {
		return o.NeedsNextStage() && (a.HasRequiredHost || a.hasUnlistedHost(o.service))
	}) {
		a.isExplained = true
		return a
	}
	isUntested := residual.Cause == health.CheckEvidence && residual.Decision > health.DecisionPass && residual.hasOnlyDownHosts()
	// Further hosts can complete a quorum, but cannot repair a reload that has failed for a whole stage.
	if isUntested && residual.hasFailedReload() {
		residual.Decision = health.DecisionReverse
		return residual
	}
	residual.isExplained, residual.needsNextStage = true, true
	if isUntested {
		if residual.Decision, residual.isUntested = health.DecisionPass, true; a.mayTakeHealthyHost() {
			residual.Decision = health.DecisionRepeat
		}
	}
	return residual
}

// mayTakeHealthyHost reports whether the next stage can list a host that is up. It must then not grow with an untested value.
func (a *assessment) mayTakeHealthyHost() bool {
	downServiceCount := 0
	for _, o := range a.outages {
		if !o.isCaller && o.LacksSpareHost(a.Policy.MaxServicePercent/100) {
			downServiceCount++
		}
	}
	return downServiceCount < a.TargetCount
}

// hasFailures reports whether a check has confirmed that hosts or requests fail. A stage that waits for long loses its hosts
// to scale-downs, and with them its evidence. A check of the evidence that names a service has seen its hosts fail.
func (a *assessment) hasFailures() bool {
	isHarm := func(measured health.Measurement) bool { return measured.Decision == health.DecisionReverse }
	hasFailedService := isHarm(a.Measurements[health.CheckEvidence]) && a.Measurements[health.CheckEvidence].Service != health.AllServices
	return hasFailedService || slices.ContainsFunc(a.Measurements[health.CheckFailedHosts:health.CheckCPU], isHarm)
}

// hasOnlyDownHosts reports whether the stage has been applied, and all updated hosts were down and still are.
func (a *assessment) hasOnlyDownHosts() bool {
	return a.latestTested.hostCount == 0 && a.confirmedCount == len(a.Stage.Writes)
}

// hasFailedReload reports whether the last reload of a listed host has failed.
func (a *assessment) hasFailedReload() bool {
	return slices.ContainsFunc(a.watched, func(service *watchedService) bool {
		return slices.ContainsFunc(service.hosts, func(host observedHost) bool { return host.listing != nil && host.report.GetReloadFailed() })
	})
}

// addOutage adds the changed service of entries and turnover to outages, if it has one.
func (a *assessment) addOutage(service *watchedService, limits *ServiceLimits) {
	if service.isCaller || a.isCatchUp() {
		return
	}
	added := outage{service: service.name}
	_, isInherited := a.InheritedBaselines[service.name]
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
		if hasOnlyStageHosts && a.sinceStageStart[index].ErrorRate.IsKnown {
			entry.ErrorRate.Before = min(entry.ErrorRate.Before, a.sinceStageStart[index].ErrorRate.Before)
		}
		// RestartCount covers the whole stage, so a single failure would otherwise hold the completion long after it has ended.
		if entry.RestartCount == 1 && spec.Duration(host.report.GetRestartAgeMillis()) >= a.stage.Bake {
			entry.RestartCount = 0
		}
		added.AddHost(health.OutageHost{
			Host: entry, Past: host.getPast(), IsOriginal: isOriginal, HealthyCPU: cpu,
			IsCrashLooping: host.report.GetCrashLooping(), IsStarting: host.report.GetStarting(),
		})
		// An inherited baseline has an earlier value than the old one, so their difference is not that of the demand.
		if pastCPU := host.report.GetPastCpuMillicores(); entry.Cohort == health.CohortStage && host.getPast() == health.PastUp && cpu.IsKnown && pastCPU > 0 && !isInherited {
			added.AddOldValueCPU(cpu.Before, pastCPU)
		}
	}
	// Among many services, the recovery of a single host is ordinary.
	hasOutage := added.HasMostHosts(min(2, int64(a.TargetCount)))
	if hasOutage {
		a.outages = append(a.outages, added)
	}
	if hasOutage && added.HasRepairedHost() || isInherited {
		a.repairs = append(a.repairs, added)
	}
}

// collectCPUBaselines returns plan.Health.CPUBaselines.
func (a *assessment) collectCPUBaselines() map[string]plan.CPUBaseline {
	baselines := make(map[string]plan.CPUBaseline, len(a.repairs))
	for _, repair := range a.repairs {
		baseline, isInherited := a.InheritedBaselines[repair.service]
		if !isInherited {
			baseline.Clock = a.getHealthyClock()
		}
		if demandFactor := repair.MeasureDemandFactor(); demandFactor > health.DemandTolerance {
			// The CPU of saturated hosts lacks the demand that they failed. A later rollout sees no such loss.
			baseline.DemandFactor = demandFactor * spec.One / max(spec.One/10, spec.One-spec.Ratio(repair.GetLoss()))
		}
		baselines[repair.service] = baseline
	}
	return baselines
}

// omitOutageEffects removes from entries what the outages in excused can explain.
func (a *assessment) omitOutageEffects(service *watchedService, caller callerBaseline) {
	if service.isCaller {
		caller.adjustHosts(service, a.entries)
		return
	}
	if len(a.excused) == 0 {
		return
	}
	hasOutage := slices.ContainsFunc(a.excused, func(o outage) bool { return o.service == service.name })
	// The requests of a repaired service return to others. Only a comparison group cancels that.
	lacksControl := slices.ContainsFunc(a.excused, func(o outage) bool { return o.HasRepairedHost() && o.service != service.name }) &&
		!slices.ContainsFunc(a.entries, func(entry health.Host) bool { return entry.Cohort != health.CohortStage && entry.CPU.IsKnown })
	// lostMajority is positive if most updated hosts have vanished, which no scale-down explains.
	lostMajority := 0
	var peerRateSum, peerCount int64
	for _, entry := range a.entries {
		if entry.Cohort == health.CohortOther && entry.State == health.StateHealthy && entry.ErrorRate.IsKnown {
			peerRateSum, peerCount = peerRateSum+entry.ErrorRate.After, peerCount+1
		}
		if entry.Cohort != health.CohortOther && entry.State == health.StateLost {
			lostMajority++
		} else if entry.Cohort != health.CohortOther {
			lostMajority--
		}
	}
	for index := range a.entries {
		entry := &a.entries[index]
		if lacksControl {
			entry.CPU = health.Reading{}
		}
		// A host that served no request cannot do worse. The first ones to return get the load of all.
		if hasOutage && entry.Cohort != health.CohortOther && service.hosts[index].getPast() == health.PastDown {
			if entry.StartupTime = (health.Reading{}); peerCount == 0 {
				entry.ErrorRate = health.Reading{}
			} else {
				// Hosts that serve with the old value show the errors of that load.
				entry.ErrorRate.Before = max(entry.ErrorRate.Before, min(entry.ErrorRate.After, peerRateSum/peerCount))
			}
			if omitFailure(entry); entry.State == health.StateLost && lostMajority < 0 {
				entry.State = health.StateDown
			}
		}
	}
}

// omitFailure makes a failing host one that was down before.
func omitFailure(entry *health.Host) {
	if entry.RestartCount = 0; entry.State == health.StateFailing {
		entry.State = health.StateDown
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

// describeOutageHold returns "" unless a reversal would restore an outage.
func (a *assessment) describeOutageHold() string {
	index := slices.IndexFunc(a.outages, func(o outage) bool { return o.HasRepairedHost() || o.isCaller && a.Cause == health.CheckErrorRate })
	if index < 0 || !a.isExplained {
		return ""
	}
	return formatOutageHold(a.reason, a.outages[index].service)
}

// selectHold returns the judgement of a stage that waits. A host that has joined has the failing value until a stage or the completion replaces it.
func (a *assessment) selectHold() plan.Judgement {
	if !a.HasRequiredHost && slices.ContainsFunc(a.repairs, func(o outage) bool { return a.hasUnlistedHost(o.service) }) {
		return plan.JudgementInconclusive
	}
	return plan.JudgementPending
}

// checkEndedOutages returns what the completion waits for, or "". The repaired hosts have had no CPU before their stages to compare with.
// An excess that it has found ends only within the envelope itself, also in a repeated stage, or repeated readings would soon pass by chance.
func (m *Monitor) checkEndedOutages(a *assessment) string {
	for _, outage := range a.repairs {
		if !a.hasHostKey() {
			continue
		}
		// Earlier stages have deferred these excesses, and the last one has no comparison group.
		if excess := m.checkErrorIncrease(a, &outage); excess != "" {
			return formatOutageHold(excess, outage.service)
		}
		if outage.HasUnrepairedHosts() {
			return formatOutageHold("over a quarter of the updated hosts still fail", outage.service)
		}
		allowed, cpuFactor := a.Limits.Services[outage.service].Envelope.CPUCost, outage.MeasureCPUFactor()
		if demandFactor := max(outage.MeasureDemandFactor(), a.InheritedBaselines[outage.service].DemandFactor); demandFactor > health.DemandTolerance {
			allowed = allowed * demandFactor / spec.One
		} else if outage.service != m.costlyService && !a.Findings.IsRepeat {
			allowed = allowed * health.DemandTolerance / spec.One
		}
		if allowed > 0 && cpuFactor > allowed {
			check := plan.Check{Name: health.CheckCPU.String(), Service: outage.service, Measured: cpuFactor, Allowed: allowed}
			a.checks = append(slices.DeleteFunc(a.checks, func(other plan.Check) bool { return other.Name == check.Name }), check)
			m.costlyService = outage.service
			return formatOutageHold(fmt.Sprintf("the cpu_cost is %v times that before the outage; the limit is %v", check.Measured, allowed), outage.service)
		}
	}
	return ""
}

// checkErrorIncrease returns the excess of the errors over those before the outage, or "". A connected host's part in it ends only with a lower rate,
// because a load balancer may take all requests from a failing host.
func (m *Monitor) checkErrorIncrease(a *assessment, repair *outage) (excess string) {
	if a.Signals == nil {
		return ""
	}
	if m.excessErrorHosts == nil {
		m.excessErrorHosts = map[string]bool{}
	}
	increase, allowed := repair.MeasureErrorIncrease(), a.Limits.Services[repair.service].MaxErrorRate
	for _, host := range m.tracker.byName[repair.service].hosts {
		if rate := a.Signals.ErrorRates[host.name]; rate.IsKnown {
			m.excessErrorHosts[host.name] = rate.After-rate.Before > int64(allowed) && (increase > allowed || m.excessErrorHosts[host.name])
		} else if m.excessErrorHosts[host.name] && host.agent != nil {
			excess = fmt.Sprintf("host %q has no current error rate, and its last one was above that before the outage", host.name)
		}
	}
	if increase > allowed {
		return fmt.Sprintf("the error rate is %.1f points above that before the outage", 100*float64(increase)/float64(spec.One))
	}
	return excess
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
	return a.Cause == health.CheckEvidence && !a.isCatchUp() && a.hasOnlyDownHosts() && !a.hasHostKey()
}

// hasHostKey reports whether the stage changes a key that a host's service reads.
func (a *assessment) hasHostKey() bool {
	isHostKey := func(change revision.Change) bool { return !spec.IsControllerKey(string(change.Path)) }
	return slices.ContainsFunc(a.Stage.Writes, func(write plan.Write) bool { return slices.ContainsFunc(write.Changes, isHostKey) })
}
