package outcome

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api"
)

const (
	// cpuMargin is on top of the rehearsed limit. An excess must also be minCPUExcess of each host, and an added host may idle at idleCPU.
	cpuMargin    = 1.05
	minCPUExcess = 0.02
	idleCPU      = 0.05
	// errorMargin is on top of twice the baseline's high error rate.
	errorMargin = 0.01
	// maxDemandFactor is the request rate, relative to the baseline's highest, above which the demand may explain errors and restarts.
	maxDemandFactor = 1.1
	// From minBusyUtilization on, some hosts or some seconds of an interval may be saturated.
	minBusyUtilization = 0.7
	// Restarts are harm if they are at least restartFactor times as frequent as before, and chance gives as many with at most restartProbability.
	restartFactor      = 3
	restartProbability = 1e-6
)

func (p *Prediction) listHarms(compared []comparedInterval) (harms []api.LateHarm) {
	if harm, found := findLastingExcess(compared, p.measureCPU); found {
		harm.Check, harm.Description = "cpu_cost", fmt.Sprintf("uses %.2f times its earlier CPU at equal demand, where %.2f is allowed", harm.Recorded, harm.Allowed)
		harms = append(harms, harm)
	}
	if harm, found := findLastingExcess(compared, p.measureErrors); found {
		harm.Check, harm.Description = "error_rate", fmt.Sprintf("fails %.1f%% of its requests, where %.1f%% are allowed", 100*harm.Recorded, 100*harm.Allowed)
		harms = append(harms, harm)
	}
	if harm, found := p.findExcessRestarts(compared); found {
		harm.Check, harm.Description = "restarts", fmt.Sprintf("has had %.0f failures of hosts, where %.0f are allowed", harm.Recorded, harm.Allowed)
		harms = append(harms, harm)
	}
	for index := range harms {
		harm := &harms[index]
		harm.Service, harm.Description = p.Service, fmt.Sprintf("since %s, service %s %s", harm.Since.Format("2006-01-02 15:04 MST"), p.Service, harm.Description)
		harm.Description += p.Baseline.describeOtherCauses()
	}
	return harms
}

// describeOtherCauses returns a clause that names the newest of b.unobservedIDs, or "" if there is none.
func (b *Baseline) describeOtherCauses() string {
	const maxNamedCount = 5
	count := len(b.unobservedIDs)
	if count == 0 {
		return ""
	}
	names := strings.Join(b.unobservedIDs[:min(count, maxNamedCount)], ", ")
	if count > maxNamedCount {
		names += fmt.Sprintf(" and %d more", count-maxNamedCount)
	}
	return "; the cause may also be an earlier rollout that no baseline shows: " + names
}

// findLastingExcess returns the means of the first consecutive intervals that all exceed their limit, and are evidence.
func findLastingExcess(compared []comparedInterval, measure func(*comparedInterval) (recorded, allowed float64, isJudged bool)) (harm api.LateHarm, found bool) {
	var run []interval
	for index := range compared {
		recorded, allowed, isJudged := measure(&compared[index])
		if isJudged && recorded > allowed {
			run, harm.Recorded, harm.Allowed = append(run, *compared[index].interval), harm.Recorded+recorded, harm.Allowed+allowed
		} else if isEvidence(run) {
			break
		} else {
			run, harm = nil, api.LateHarm{}
		}
	}
	if !isEvidence(run) {
		return harm, false
	}
	return api.LateHarm{Since: run[0].Start, Recorded: harm.Recorded / float64(len(run)), Allowed: harm.Allowed / float64(len(run))}, true
}

// measureCPU returns factors on the CPU that the baseline has at the interval's request rate.
func (p *Prediction) measureCPU(c *comparedInterval) (recorded, allowed float64, isJudged bool) {
	if !c.hasDemand {
		return 0, 0, false
	}
	limit, earlier := p.Baseline.computeMaxCPU(c.requestRate)*p.Effect.MaxCPUCost, p.Baseline.cpuPerRequest*c.requestRate
	limit = max(limit*cpuMargin, limit+minCPUExcess*c.capacity) + idleCPU*p.Baseline.hostCapacity*max(0, c.hostCount-p.Baseline.hostCount)
	// An overloaded service wastes CPU.
	return c.cpu / earlier, limit / earlier, c.predictedCPU <= maxHealthyUtilization*c.capacity
}

func (p *Prediction) measureErrors(c *comparedInterval) (recorded, allowed float64, isJudged bool) {
	allowed = 2*p.Baseline.highErrorRate + errorMargin + p.Effect.AcceptedErrorRate + c.calleeErrorRate
	// Hosts that are down or missing are no effect of a config, unless the restarts show that.
	lacksHosts := c.capacity < 0.9*c.predictedHostCount*p.Baseline.hostCapacity && c.predictedCPU > maxHealthyUtilization*c.capacity
	return c.errorRate, allowed, p.Baseline.hasMetrics && hasMetrics(c.interval) && !lacksHosts && !p.mayBeOverloaded(c)
}

// mayBeOverloaded reports whether the demand is beyond the one that the rehearsal had without a fault, or may be.
func (p *Prediction) mayBeOverloaded(c *comparedInterval) bool {
	if p.Baseline.hasMetrics && hasMetrics(c.interval) {
		// Retries raise the request rate, so the failed requests count only if the service is busy.
		limit := maxDemandFactor * p.Baseline.maxRequestRate
		return c.requestRate*(1-c.errorRate) > limit || c.requestRate > limit && c.getUtilization() > minBusyUtilization
	}
	return c.getUtilization() > maxHealthyUtilization
}

// findExcessRestarts counts the failures of one sample once, because they have one cause. One host among several may just be broken.
func (p *Prediction) findExcessRestarts(compared []comparedInterval) (harm api.LateHarm, found bool) {
	if p.Effect.AcceptsRestarts {
		return harm, false
	}
	rate := (p.Baseline.failureCount + 1) / p.Baseline.hostHours
	// Each interval may be the onset, so a long quiet time after the completion does not dilute an excess.
	onsetCount, hostHours, slots := 0, 0.0, map[int]bool{}
	for _, c := range slices.Backward(compared) {
		if p.mayBeOverloaded(&c) {
			continue
		}
		hostHours += getHostHours(c.interval)
		for index, failure := range c.failures {
			if slots[failure.Slot] = true; index == 0 || failure.FirstSample != c.failures[index-1].FirstSample {
				onsetCount++
			}
		}
		allowed := max(restartFactor*rate*hostHours, computePoissonQuantile(rate*hostHours))
		if len(c.failures) > 0 && float64(onsetCount) > allowed && float64(len(slots)) >= min(2, math.Round(c.hostCount)) {
			harm, found = api.LateHarm{Since: c.Start, Recorded: float64(onsetCount), Allowed: math.Floor(allowed)}, true
		}
	}
	return harm, found
}

// computePoissonQuantile returns a count that a Poisson variable with the given mean exceeds with at most restartProbability.
func computePoissonQuantile(mean float64) float64 {
	// This is Chernoff's bound of the logarithm of the probability of at least count.
	for count := math.Floor(mean) + 1; ; count++ {
		if count-mean-count*math.Log(count/mean) <= math.Log(restartProbability) {
			return count - 1
		}
	}
}
