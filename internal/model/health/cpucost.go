package health

import "github.com/kobaltline/twin/api/spec"

// MeasureCPUCost returns the factor that the value has on the CPU of the stage's hosts, to the nearest hundredth.
// hostCount counts the hosts with a reading. If it is 0, so is factor.
func (e *Evidence) MeasureCPUCost() (factor spec.Ratio, hostCount int64) {
	staged, others := e.Cohorts[CohortStage].CPU, e.Cohorts[CohortOther].CPU
	if staged.Count == 0 {
		return 0, 0
	}
	others.addSample(e.Cohorts[CohortEarlier].CPU)
	halfStep := convertFactorToLog(spec.One + spec.One/200)
	return convertLogToFactor(staged.getMean() - others.getMean() - halfStep), staged.Count
}
