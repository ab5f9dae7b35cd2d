package health

import "github.com/kobaltline/twin/internal/fleet/spec"

// journal/stage-health.md has the measurements behind these constants.
const (
	// minSurprise is the significance at which a count of hosts is an excess: a chance of 1 in 256.
	minSurprise = 8 * bit
	// callerWeight divides the callers' probability of a false alarm, because they have no comparison group.
	callerWeight = 4
	// minFailureRate is the assumed share of hosts with an ordinary failure, if the comparison group has none.
	minFailureRate = one / 2000
	// factorDeviation and errorRateDeviation are the assumed standard deviations of one host's
	// reading. They weigh as much as priorHostCount hosts against the observed ones.
	factorDeviation    = bit / 12
	errorRateDeviation = one / 200
	priorHostCount     = 2
)

// comparison is a group of updated hosts and the hosts that it is compared with.
type comparison struct {
	service          int
	limits           *Limits
	family           familySize
	updated, control Totals
}

// checkService compares the stage's hosts with all others, so that earlier stages do not dilute
// them, and all updated hosts with the rest, which finds an effect that outlasts one bake.
func (j *judge) checkService(index int, service *Evidence) {
	cohorts, family := &service.Cohorts, j.changed
	if service.IsCaller {
		family = familySize{callerWeight * j.callers.hostCount, callerWeight * j.callers.serviceCount}
	}
	if cohorts[CohortStage].HostCount > 0 {
		group := comparison{index, &service.Limits, family, cohorts[CohortStage], cohorts[CohortOther]}
		group.control.addTotals(&cohorts[CohortEarlier])
		j.checkHosts(&group)
		j.checkErrorRate(&group)
		j.checkFactor(CheckCPU, &group, group.updated.CPU, group.control.CPU, service.Limits.Envelope.CPUCost)
		j.checkFactor(CheckStartupTime, &group, group.updated.StartupTime, Sample{}, service.Limits.Envelope.StartupTime)
	}
	if cohorts[CohortEarlier].HostCount > 0 {
		group := comparison{index, &service.Limits, family, cohorts[CohortStage], cohorts[CohortOther]}
		group.updated.addTotals(&cohorts[CohortEarlier])
		j.checkHosts(&group)
		j.checkErrorRate(&group)
	}
}

func (j *judge) checkHosts(group *comparison) {
	updated, control := &group.updated, &group.control
	others := &j.all.Cohorts[CohortOther]
	failureRate := max(minFailureRate, others.FailedCount*one/max(others.HostCount, 1))
	if control.FailedCount > 0 {
		failureRate = max(failureRate, group.getPooledRate(updated.FailedCount+control.FailedCount))
	}
	failed := group.measureShare(updated.FailedCount, control.FailedCount)
	switch {
	case failed.Measured <= failed.Allowed:
	case group.isSignificant(updated.ConfirmedCount, failureRate):
		failed.Decision = DecisionReverse
	case !j.isExtensionOver() && group.isSignificant(updated.FailedCount, failureRate):
		failed.Decision = DecisionPause
	}
	j.recordMeasurement(CheckFailedHosts, failed)

	// A scale-down can remove any share of a service, so losses have no assumed rate.
	lost := group.measureShare(updated.LostCount, control.LostCount)
	lossRate := group.getPooledRate(updated.LostCount + control.LostCount)
	if lost.Measured > lost.Allowed && group.isSignificant(updated.LostCount, lossRate) {
		lost.Decision = j.decideExcess()
	}
	j.recordMeasurement(CheckLostHosts, lost)
}

// getPooledRate returns the rate of count events if they hit both groups alike.
func (c *comparison) getPooledRate(count int64) int64 {
	return max(1, count*one/(c.updated.HostCount+c.control.HostCount))
}

func (c *comparison) measureShare(updatedCount, controlCount int64) Measurement {
	excess := updatedCount*one/c.updated.HostCount - controlCount*one/max(c.control.HostCount, 1)
	return Measurement{Service: c.service, Measured: spec.Ratio(max(0, excess)), Allowed: c.limits.MaxErrorRate}
}

// isSignificant reports whether count events on the updated hosts are too many for rate. Each group gets
// the part of the false-alarm probability that matches its part of its family's hosts.
func (c *comparison) isSignificant(count, rate int64) bool {
	total := c.updated.HostCount
	return computeSurprise(count, total, rate) >= minSurprise+computeLog2(c.family.hostCount)-computeLog2(total)
}

// isExtensionOver reports whether a pause has had its time, which is a second bake.
func (j *judge) isExtensionOver() bool { return j.stage.Elapsed >= 2*j.stage.Bake }

// decideExcess confirms an excess that is still there after a second bake.
func (j *judge) decideExcess() Decision {
	if j.isExtensionOver() {
		return DecisionReverse
	}
	return DecisionPause
}

func (j *judge) checkErrorRate(group *comparison) {
	updated, control := group.updated.ErrorRate, group.control.ErrorRate
	if updated.Count == 0 {
		return
	}
	// Hosts that recover must not make the others look worse.
	excess, allowed := updated.getMean()-max(0, control.getMean()), int64(group.limits.MaxErrorRate)
	result := Measurement{Service: group.service, Measured: spec.Ratio(max(0, excess)), Allowed: spec.Ratio(allowed)}
	if excess > allowed && excess > allowed+group.computeMargin(updated, control, errorRateDeviation) {
		// Failed requests are harm already, so they get no second bake.
		result.Decision = DecisionPause
		if j.stage.Elapsed >= j.stage.Bake/2 {
			result.Decision = DecisionReverse
		}
	}
	j.recordMeasurement(CheckErrorRate, result)
}

// checkFactor divides the updated hosts' factor by that of the control, which cancels a change of demand.
func (j *judge) checkFactor(check Check, group *comparison, updated, control Sample, allowed spec.Ratio) {
	if updated.Count == 0 || allowed <= 0 {
		return
	}
	factor, limit := updated.getMean()-control.getMean(), convertFactorToLog(allowed)
	result := Measurement{Service: group.service, Allowed: allowed}
	if factor > limit && factor > limit+group.computeMargin(updated, control, factorDeviation) {
		result.Decision = j.decideExcess()
	}
	if result.Decision != DecisionBake || !j.Measurements[check].IsMeasured {
		result.Measured = convertLogToFactor(factor)
		j.recordMeasurement(check, result)
	}
}

// computeMargin returns how far the difference of two means can be off by noise alone.
func (c *comparison) computeMargin(updated, control Sample, priorDeviation int64) int64 {
	squares := updated.sumSquaredDeviations() + control.sumSquaredDeviations() + priorHostCount*priorDeviation*priorDeviation
	hostVariance := squares / (updated.Count - 1 + max(0, control.Count-1) + priorHostCount)
	variance := hostVariance/updated.Count + hostVariance/max(1, control.Count)
	// One standard error, and half of one more for each doubling of the number of services.
	return computeSquareRoot(variance) * (2*bit + computeLog2(c.family.serviceCount)) / (2 * bit)
}

// GetMinEnvelope returns the narrowest factors that the stages of a rollout to hostCount hosts
// can tell from noise: two standard errors of a stage with a quarter of those hosts.
func GetMinEnvelope(hostCount int) spec.Envelope {
	variance := factorDeviation * factorDeviation * 2 / int64(max(1, hostCount/4))
	factor := max(convertLogToFactor(2*computeSquareRoot(variance)), spec.One+spec.One/100)
	return spec.Envelope{CPUCost: factor, StartupTime: factor}
}
