package health

import (
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// One host's reading gives at most this much surprise, because noise has no upper bound. So one slow start
// reverses nothing, and among thousands of services neither does the CPU of two hosts.
const (
	maxCPUSurprise     = 10 * bit
	maxStartupSurprise = 7 * bit
	// minLastSurprise replaces the usual threshold if no further stage can confirm an excess.
	minLastSurprise = 6 * bit
	// minSecondSampleSurprise exceeds what one host can give.
	minSecondSampleSurprise = 11 * bit
	// From minDoubtSurprise on, the next stage is no larger than this one.
	minDoubtSurprise = 4 * bit
)

// Suspect is a group that failed a check in the last stage that measured it, with too little evidence to reverse.
type Suspect struct {
	// Service is an index into the argument of JudgeStage, or AllServices.
	Service int
	Check   Check
}

// checkEnvelope divides the CPU factor of the stage's hosts by that of the others, which cancels a change of demand.
func (j *judge) checkEnvelope(group *comparison) {
	envelope := group.limits.Envelope
	cpu := factorCheck{Check: CheckCPU, updated: group.updated.CPU, control: group.control.CPU, allowed: envelope.CPUCost, maxHostSurprise: maxCPUSurprise}
	// Among many services are some so noisy that a small excess is the rule.
	if cpu.needsSecondSample = group.service != AllServices && group.family.serviceCount > 1; !cpu.needsSecondSample {
		cpu.baseSurprise = 3 * bit
	}
	j.checkFactor(group, cpu)
	j.checkFactor(group, factorCheck{
		Check: CheckStartupTime, updated: group.updated.StartupTime, allowed: envelope.StartupTime, baseSurprise: bit, maxHostSurprise: maxStartupSurprise,
	})
}

type factorCheck struct {
	Check
	updated, control Sample
	allowed          spec.Ratio
	// baseSurprise is that of any excess, however small.
	baseSurprise, maxHostSurprise int64
	// needsSecondSample is true for the CPU of one among several services, in which one host's excess is to be expected.
	needsSecondSample bool
}

func (j *judge) checkFactor(group *comparison, check factorCheck) {
	suspect := Suspect{group.service, check.Check}
	if check.updated.Count == 0 || check.allowed <= 0 {
		j.addSuspect(suspect, j.stage.Suspects[suspect])
		return
	}
	factor, earlier, threshold := check.updated.getMean()-check.control.getMean(), &j.all.Cohorts[CohortEarlier], group.getServiceThreshold()
	if check.needsSecondSample {
		// A decrease on other hosts is no evidence. One host's spike would otherwise count twice: first as its own
		// excess, and at its end as that of the next host. Two independent excesses are rare enough for a lower threshold.
		factor, earlier = min(factor, check.updated.getMean()), &j.services[group.service].Cohorts[CohortEarlier]
		threshold = min(threshold, minSecondSampleSurprise+computeLog2(group.family.serviceCount)/2)
	}
	result := Measurement{Service: group.service, Allowed: check.allowed}
	if excess := factor - convertFactorToLog(check.allowed); excess > 0 {
		// Earlier stages count for at most twice this one, or a noisy service would add up many small excesses.
		surprise := check.computeSurprise(excess)
		surprise += min(j.stage.Suspects[suspect], 2*surprise)
		if check.updated.Count == 1 && j.stage.Suspects[suspect] == 0 && earlier.HealthyCount > 0 {
			// One host does not outweigh the earlier ones, which stayed within the limit.
			surprise = min(surprise, minLastSurprise)
		}
		j.addSuspect(suspect, surprise)
		result.Decision = j.decideFactor(group, surprise, threshold)
	}
	if result.Decision != DecisionBake || !j.Measurements[check.Check].IsMeasured {
		result.Measured = convertLogToFactor(factor)
		j.recordMeasurement(check.Check, result)
	}
}

func (j *judge) addSuspect(suspect Suspect, surprise int64) {
	if surprise <= 0 {
		return
	}
	if j.Suspects == nil {
		j.Suspects = map[Suspect]int64{}
	}
	j.Suspects[suspect] = surprise
}

// computeSurprise estimates -log2 of the probability that noise puts the mean logarithm excess above the limit.
// One host's noise has a tail that falls like a power, and the mean of many hosts has a normal one.
func (c *factorCheck) computeSurprise(excess int64) int64 {
	count, variance := c.updated.Count, estimateVariance(c.updated, c.control, factorDeviation)
	score := min(excess*bit/computeSquareRoot(variance), 1000*bit)
	hostScore := excess * bit / computeSquareRoot(variance*count)
	normalTail := 2*score + score*score/bit*3/4
	powerTail := 3 * count * (computeLog2(bit+hostScore) - computeLog2(bit))
	return min(c.baseSurprise+min(normalTail, powerTail), count*c.maxHostSurprise)
}

// decideFactor takes the sum of the surprise over the consecutive stages that exceeded the limit.
func (j *judge) decideFactor(group *comparison, surprise, threshold int64) Decision {
	isLastStage := group.control.HostCount == 0 && group.family.serviceCount == 1
	switch {
	case surprise >= threshold || isLastStage && surprise >= minLastSurprise:
		return j.decideExcess()
	case surprise < minDoubtSurprise || group.service != AllServices:
		return DecisionBake
	case j.isExtensionOver():
		return DecisionRepeat
	}
	return DecisionPause
}

// GetMinEnvelope returns the narrowest factors that the stages of a rollout to hostCount hosts
// can tell from noise: two standard errors of a stage with a quarter of those hosts, or
// multiStageFactor if that is lower and the rollout has enough stages.
func GetMinEnvelope(hostCount int) spec.Envelope {
	variance := factorDeviation * factorDeviation * 2 / int64(max(1, hostCount/4))
	factor := max(convertLogToFactor(2*computeSquareRoot(variance)), spec.One+spec.One/100)
	// Evidence adds up over the stages. journal/fitting.md has the rates of detection and of false reversals.
	const minMultiStageHostCount, multiStageFactor = 4, spec.One * 107 / 100
	if hostCount >= minMultiStageHostCount {
		factor = min(factor, multiStageFactor)
	}
	return spec.Envelope{CPUCost: factor, StartupTime: factor}
}
