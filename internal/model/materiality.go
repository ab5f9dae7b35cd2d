package model

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/traffic"
	"github.com/kobaltline/twin/internal/model/vec"
)

// What a service sends in two runs differs materially for a receiver if some sum over the run differs by half of its margin.
// Like that of a check, a margin is a fixed part plus a share of the smaller sum, so a shift in time alone is never material.
// journal/cone-pairs.md has the measurements behind these constants. All sums are in millionths.
const (
	relativeMargin = spec.One / 4
	// Latency counts between these seconds. waitMargin is in seconds times ticks.
	minCountedWait, maxCountedWait, waitMargin = 0.1, 8, 20 * spec.One
	// loadMargin is in recorded loads of the callee times ticks, and peakLoadMargin in recorded loads.
	loadMargin, peakLoadMargin = 4 * spec.One, spec.One * 6 / 100
	// These count boots, and reloads that a controller of the caller can or cannot notice.
	bootMargin, tracedReloadMargin, reloadMargin = 4 * spec.One, spec.One, 20 * spec.One
	// spareMargin is a share of the fleet's spares, and pushMargin the ticks for which the push queue works.
	spareMargin, pushMargin = spec.One / 10, 12 * spec.One
	// finalTicks is the part of a run in which the check of recovery looks for failures.
	finalTicks = tick(int64(30*spec.Minute) / int64(TickLength))
)

func isMaterial(a, b, weight, fixedMargin, relativeMargin spec.Ratio) bool {
	if a == b {
		return false
	}
	smaller := min(max(a, -a), max(b, -b))
	return (2*max(a-b, b-a)-smaller/1000*relativeMargin/1000)/1000*weight/1000 > fixedMargin
}

// LogComparison finds the material differences between two logs of one recording. It is not safe for concurrent use.
type LogComparison struct {
	prepared           *Prepared
	candidate, control *Log
	margins            spec.Margins
	workspace          *traffic.Workspace
}

// CompareLogs returns the comparison of two logs.
func (p *Prepared) CompareLogs(candidate, control *Log) *LogComparison {
	return &LogComparison{p, candidate, control, p.Snapshot.Config.GetMargins(), traffic.NewWorkspace()}
}

func (c *LogComparison) differs(service int, sources ...topic) bool {
	return c.candidate.services[service] != c.control.services[service] && slices.ContainsFunc(sources, func(source topic) bool {
		return !slices.Equal(c.candidate.getServiceStream(service, source), c.control.getServiceStream(service, source))
	})
}

// getDuration returns for how many ticks from start on an event of a stream is the latest.
func (l *Log) getDuration(events []event, index int, start tick) spec.Ratio {
	end := l.common.tickCount
	if index+1 < len(events) {
		end = events[index+1].at
	}
	return spec.Ratio(max(end, start) - max(events[index].at, start))
}

// outputToCallers sums what a service sent to its callers.
type outputToCallers struct {
	// failures and finalFailures have an element for each retry policy of the callers.
	failures, finalFailures []spec.Ratio
	wait, reloadCount       spec.Ratio
}

func (c *LogComparison) sumOutputToCallers(log *Log, service int, groups *traffic.CallGroups) outputToCallers {
	sum := outputToCallers{failures: make([]spec.Ratio, groups.Count()), finalFailures: make([]spec.Ratio, groups.Count())}
	sum.reloadCount = spec.Ratio(len(log.getServiceStream(service, topicMembership))+len(log.getServiceStream(service, topicBackendReset))) * spec.One
	events := log.getServiceStream(service, topicHealth)
	for index, e := range events {
		health := decodeHealth(&message{index: e.index, first: e.first, second: e.second})
		duration, finalDuration := log.getDuration(events, index, 0), log.getDuration(events, index, max(log.common.tickCount, finalTicks)-finalTicks)
		rows := groups.Evaluate(health, c.workspace).Rows
		for group := range sum.failures {
			failure := roundToRatio(rows[group/vec.LaneCount].CallFailure[group%vec.LaneCount])
			sum.failures[group] += failure * duration
			sum.finalFailures[group] += failure * finalDuration
		}
		sum.wait += roundToRatio(health.Latency.Min(maxCountedWait).Sub(minCountedWait).Max(0)) * duration
	}
	return sum
}

// listAffectedCallers returns the callers for which a service's health or its host lists differ materially.
func (c *LogComparison) listAffectedCallers(service int) (callers []int) {
	incoming := c.prepared.recordings[service].incoming
	if len(incoming) == 0 || !c.differs(service, topicHealth, topicMembership, topicBackendReset) {
		return nil
	}
	var policies []traffic.RetryPolicy
	for _, edge := range incoming {
		for _, policy := range c.candidate.runParameters.services[edge.peer].policies {
			policies = appendDistinct(policies, policy)
		}
	}
	groups := traffic.NewCallGroups(c.candidate.runParameters.services[service].profile, policies)
	a, b := c.sumOutputToCallers(c.candidate, service, &groups), c.sumOutputToCallers(c.control, service, &groups)
	failed, tickCount := &c.margins.FailedRequests, c.prepared.tickCount
	// The smaller of the margins of failed_requests and error_spike counts.
	failureMargin := min(failed.Fraction*spec.Ratio(tickCount), c.margins.ErrorSpike.Rate*spec.Ratio(spanTicks))
	finalMargin := c.margins.Recovery.Rate * spec.Ratio(min(finalTicks, tickCount))
	for _, edge := range incoming {
		caller, margin := c.candidate.runParameters.services[edge.peer], reloadMargin
		if caller.configs[0].hasTracedReload() {
			margin = tracedReloadMargin
		}
		failsDifferently := func(policy traffic.RetryPolicy) bool {
			group := slices.Index(policies, policy)
			return isMaterial(a.failures[group], b.failures[group], edge.callerFraction, failureMargin, min(relativeMargin, failed.Factor-spec.One)) ||
				isMaterial(a.finalFailures[group], b.finalFailures[group], edge.callerFraction, finalMargin, 0)
		}
		if (edge.kind == snapshot.CallHard || edge.kind == snapshot.CallBoot) && slices.ContainsFunc(caller.policies, failsDifferently) ||
			edge.isAwaited() && isMaterial(a.wait, b.wait, edge.callerFraction, waitMargin, relativeMargin) ||
			edge.kind != snapshot.CallBoot && isMaterial(a.reloadCount, b.reloadCount, spec.One, margin, relativeMargin) {
			callers = append(callers, int(edge.peer))
		}
	}
	return callers
}

// outputToCallees sums what a service sent to its callees. The loads are those beyond the recorded one.
type outputToCallees struct{ load, peakLoad, bootCount spec.Ratio }

func (l *Log) sumOutputToCallees(service int) (sum outputToCallees) {
	loads, load := l.getServiceStream(service, topicLoad), -spec.One
	for index, e := range loads {
		load += spec.Ratio(decodeLoad(&message{first: e.first, second: e.second})) * spec.One / traffic.LoadUnit
		if e.index == 0 { // The routes of one tick are consecutive, and route 0 is the last.
			sum.load += load * l.getDuration(loads, index, 0)
			sum.peakLoad, load = max(sum.peakLoad, load), -spec.One
		}
	}
	for _, e := range l.getServiceStream(service, topicBoots) {
		sum.bootCount += spec.Ratio(e.first) * spec.One
	}
	return sum
}

// listAffectedCallees returns the callees for which a service's load, its boots or its retry policy differ materially.
func (c *LogComparison) listAffectedCallees(service int) (callees []int) {
	// A callee computes its callers' retries.
	hasOtherPolicies := !slices.Equal(c.candidate.runParameters.services[service].policies, c.control.runParameters.services[service].policies)
	if !hasOtherPolicies && !c.differs(service, topicLoad, topicBoots) {
		return nil
	}
	a, b := c.candidate.sumOutputToCallees(service), c.control.sumOutputToCallees(service)
	for _, edge := range c.prepared.recordings[service].outgoing {
		isAffected := hasOtherPolicies || isMaterial(a.load, b.load, edge.share, loadMargin, relativeMargin) ||
			isMaterial(a.peakLoad, b.peakLoad, edge.share, peakLoadMargin, relativeMargin)
		if edge.kind == snapshot.CallBoot {
			isAffected = isMaterial(a.bootCount, b.bootCount, spec.One, bootMargin, relativeMargin)
		}
		if isAffected {
			callees = append(callees, int(edge.peer))
		}
	}
	return callees
}

// ListLoadedCallees returns the affected callees of a service that sends more load or boots in the candidate.
func (c *LogComparison) ListLoadedCallees(service int) []int {
	if a, b := c.candidate.sumOutputToCallees(service), c.control.sumOutputToCallees(service); a.peakLoad <= b.peakLoad && a.bootCount <= b.bootCount {
		return nil
	}
	return c.listAffectedCallees(service)
}

// ListAffected returns the neighbors for which a service's output differs materially. It may repeat some.
func (c *LogComparison) ListAffected(service int) []int {
	return append(c.listAffectedCallers(service), c.listAffectedCallees(service)...)
}

// AffectsPlatform reports whether services take materially more or less of the spares, the repairs or the push queue.
// That can affect any other service.
func (c *LogComparison) AffectsPlatform(services []int) bool {
	sumUse := func(log *Log) (grantCount, pushTicks spec.Ratio) {
		var pushedHostCount spec.Ratio
		for _, service := range services {
			for _, e := range log.getServiceStream(service, topicReplies) {
				grantCount += spec.One * spec.Ratio(encodeBool(e.kind == messageGrant))
			}
			for _, e := range log.getServiceStream(service, topicRequests) {
				pushedHostCount += spec.One * spec.Ratio(e.first*encodeBool(e.kind == messagePushRequest))
			}
		}
		return grantCount, pushedHostCount / spec.Ratio(log.platform.config.configs[0].Platform.PushRate*int(TickLength)/int(spec.Second))
	}
	candidateGrants, candidatePushes := sumUse(c.candidate)
	controlGrants, controlPushes := sumUse(c.control)
	return isMaterial(candidateGrants, controlGrants, spec.One, spareMargin*spec.Ratio(c.prepared.countSpares(spec.One)), relativeMargin) ||
		isMaterial(candidatePushes, controlPushes, spec.One, pushMargin, relativeMargin)
}

// ListCauses returns the sorted services, and every other one from which a chain of material differences leads to one of them.
// It may stop once the result is no small cone.
func (c *LogComparison) ListCauses(services []int) []int {
	isListed, causes := make([]bool, len(c.prepared.recordings)), slices.Clone(services)
	for _, service := range services {
		isListed[service] = true
	}
	addCauses := func(receiver int, edges []call, cache map[int32][]int, listReceivers func(service int) []int) {
		for _, edge := range edges {
			if isListed[edge.peer] {
				continue
			}
			if _, isCached := cache[edge.peer]; !isCached {
				cache[edge.peer] = listReceivers(int(edge.peer))
			}
			if slices.Contains(cache[edge.peer], receiver) {
				causes, isListed[edge.peer] = append(causes, int(edge.peer)), true
			}
		}
	}
	callers, callees := map[int32][]int{}, map[int32][]int{}
	for index := 0; index < len(causes) && c.prepared.IsSmallCone(causes); index++ {
		receiver := &c.prepared.recordings[causes[index]]
		addCauses(causes[index], receiver.outgoing, callers, c.listAffectedCallers)
		addCauses(causes[index], receiver.incoming, callees, c.listAffectedCallees)
	}
	slices.Sort(causes)
	return causes
}
