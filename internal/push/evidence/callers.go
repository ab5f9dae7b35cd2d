package evidence

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model/health"
)

// cascadeFactor is the largest share of a caller's hosts that an outage explains, as a multiple of the share of its requests that fail.
const cascadeFactor = 2

// callerBaseline says what the hosts of one caller are compared with. The zero value leaves their past as it is.
type callerBaseline struct {
	signals *Signals
	// hasRecovered is true if the caller's error rate fell between the starts of the rollout and of the stage as it does at the end of an outage.
	hasRecovered bool
	// isAffected is true if the caller depends on a service in assessment.excused. loss is then the share of its requests that fail with the old value.
	isAffected bool
	loss       int64
	// wasServing is true if the caller's hosts with a past rate had no outage, so that its hosts that were down are no sign of a cascade.
	wasServing bool
}

// callerRates sums the error rates of the recorded hosts of one caller.
type callerRates struct {
	// These cover the hosts with a rate now and at the start of the stage.
	pairCount, pastSum, stageStartSum int64
	// lossSum has the past rates of hostCount hosts. That of a host without a series counts as 1.
	hostCount, lossSum int64
	// downCount counts those without a series.
	downCount int64
}

func (a *assessment) sumCallerRates(service string) (sums callerRates) {
	for _, member := range a.Recording.ListMembers(service) {
		rate, hasSeries := a.Signals.ErrorRates[member.Name]
		if a.Signals.LacksBaseline[member.Name] || !hasSeries && a.Agents.ByName[member.Name].GetUnavailable() {
			sums.hostCount, sums.lossSum, sums.downCount = sums.hostCount+1, sums.lossSum+int64(spec.One), sums.downCount+1
		} else if hasSeries {
			sums.hostCount, sums.lossSum = sums.hostCount+1, sums.lossSum+rate.Before
		}
		if stageStartRate, found := a.Signals.StageStartErrorRates[member.Name]; found && rate.IsKnown {
			sums.pairCount, sums.pastSum, sums.stageStartSum = sums.pairCount+1, sums.pastSum+rate.Before, sums.stageStartSum+stageStartRate
		}
	}
	return sums
}

// findCallerBaseline also adds a caller to outages if it has recovered only in part. The value may be the cause of that recovery.
func (a *assessment) findCallerBaseline(service *watchedService) (baseline callerBaseline) {
	if !service.isCaller {
		return baseline
	}
	for _, excused := range a.excused {
		if limits := a.Limits.Services[excused.service]; excused.service == service.name || slices.Contains(limits.Callers, service.name) {
			baseline.isAffected = true
			baseline.loss += excused.GetLoss() * int64(cmp.Or(limits.CallerFractions[service.name], spec.One)) / int64(spec.One)
		}
	}
	if baseline.signals = a.Signals; a.Signals == nil {
		return baseline
	}
	sums := a.sumCallerRates(service.name)
	if sums.hostCount > 0 {
		// Retries can hide the errors of a callee.
		baseline.loss = min(baseline.loss, sums.lossSum/sums.hostCount)
	}
	if servingCount := sums.hostCount - sums.downCount; servingCount > 0 {
		baseline.wasServing = !health.IsOutageErrorRate((sums.lossSum - sums.downCount*int64(spec.One)) / servingCount)
	}
	decrease := (sums.pastSum - sums.stageStartSum) / max(1, sums.pairCount)
	baseline.hasRecovered = health.IsOutageErrorRate(decrease) && decrease > int64(a.Limits.Services[service.name].MaxErrorRate)
	if baseline.hasRecovered && health.IsOutageErrorRate(sums.stageStartSum/sums.pairCount) && !a.isCatchUp() {
		a.outages = append(a.outages, outage{service: service.name, isCaller: true})
	}
	return baseline
}

// adjustErrorRate returns the rate of a host of the caller. Errors that have ended excuse no later ones, except in a comparison with the old value.
func (b callerBaseline) adjustErrorRate(host string, rate health.Reading) health.Reading {
	if b.isAffected && b.signals.LacksBaseline[host] {
		return health.Reading{}
	}
	if stageStartRate, found := b.signals.StageStartErrorRates[host]; found && b.hasRecovered && !b.isAffected {
		rate.Before = min(rate.Before, stageStartRate)
	}
	return rate
}

// adjustHosts applies adjustErrorRate to entries, and omits the failures of a cascade: one that began before the rollout, or that loss explains.
func (b callerBaseline) adjustHosts(service *watchedService, entries []health.Host) {
	var hostCount, downCount, failedCount int64
	for index := range entries {
		entry := &entries[index]
		if b.signals != nil {
			entry.ErrorRate = b.adjustErrorRate(service.hosts[index].name, entry.ErrorRate)
		}
		if entry.State != health.StateLost {
			hostCount++
		}
		if entry.State == health.StateDown {
			downCount++
		} else if entry.State == health.StateFailing || entry.RestartCount > 0 {
			failedCount++
		}
	}
	if !health.IsOutageErrorRate(b.loss) || failedCount == 0 {
		return
	}
	hasEarlierCascade := !b.wasServing && health.IsOutageErrorRate(downCount*int64(spec.One)/max(1, hostCount))
	if hasEarlierCascade || failedCount*int64(spec.One) <= cascadeFactor*b.loss*hostCount {
		for index := range entries {
			omitFailure(&entries[index])
		}
	}
}
