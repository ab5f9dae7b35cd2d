package health

import "github.com/kobaltline/twin/api/spec"

// The CPU of a service's only host has no second sample, so only its duration tells an excess from a spike.
// journal/bugs/stage-misses-harm-to-one-of-many-services.md has the measurements behind these constants.
const (
	// Such an excess is a factor of at least minSingleHostFactor, and of singleHostMargin times the limit.
	minSingleHostFactor = spec.One * 16 / 10
	singleHostMargin    = spec.One * 13 / 10
)

// getSingleHostConfirmationTime returns the time for which chance keeps an excess in one of serviceCount services of one host,
// with the probability of minSurprise. It returns 0 if no time suffices.
func getSingleHostConfirmationTime(serviceCount int) spec.Duration {
	switch {
	case serviceCount <= 17:
		return 30 * spec.Minute
	case serviceCount <= 50:
		return 60 * spec.Minute
	}
	return 0
}

// CheckSingleHostCPU pauses a stage that has passed while the CPU of a service's only host is far beyond its limit, and reverses it if that lasts.
// The arguments are those of JudgeStage. A rehearsal does not call it, because a simulated host has no cost beyond the limit.
func (j *Judgment) CheckSingleHostCPU(stage Stage, services []Evidence) {
	if j.Decision != DecisionPass {
		return
	}
	var worst Measurement
	serviceCount := 0
	for index := range services {
		service := &services[index]
		if !service.hasOneHost() {
			continue
		}
		serviceCount++
		cpu, allowed := &service.Cohorts[CohortStage].CPU, service.Limits.Envelope.CPUCost
		factor := convertLogToFactor(cpu.getMean())
		if cpu.Count > 0 && allowed > 0 && factor >= max(minSingleHostFactor, allowed*singleHostMargin/spec.One, worst.Measured) {
			worst = Measurement{IsMeasured: true, Service: index, Measured: factor, Allowed: allowed, Decision: DecisionPause}
		}
	}
	confirmationTime := getSingleHostConfirmationTime(serviceCount)
	if !worst.IsMeasured || confirmationTime == 0 {
		return
	}
	if stage.Elapsed >= max(confirmationTime, 2*stage.Bake) {
		worst.Decision = DecisionReverse
	}
	j.Decision, j.Cause, j.Measurements[CheckCPU] = worst.Decision, CheckCPU, worst
}
