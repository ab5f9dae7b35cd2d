package health

import "github.com/kobaltline/twin/api/spec"

// Stage is the progress of the stage that is judged.
type Stage struct {
	// Elapsed is the time since the stage's hosts applied the value.
	Elapsed, Bake spec.Duration
	// IsRepeat is true if the previous stage ended with DecisionRepeat.
	IsRepeat bool
	// Suspects is Judgment.Suspects at the end of the previous stage, with the current indexes.
	Suspects map[Suspect]int64
}

// Decision is what a rollout does next.
type Decision uint8

// Decisions.
const (
	// DecisionBake waits for the end of the bake.
	DecisionBake Decision = iota
	// DecisionPass allows the next stage.
	DecisionPass
	// DecisionRepeat follows a bake without evidence, or with too little for a decision. It allows one more stage of the same size.
	DecisionRepeat
	// DecisionPause waits until an excess is confirmed or has ended.
	DecisionPause
	// DecisionReverse follows a confirmed excess, or a second stage without evidence.
	DecisionReverse
)

// String returns the decision's name in the API.
func (d Decision) String() string {
	return [...]string{"bake", "pass", "repeat", "pause", "reverse"}[d]
}

// Check is one quantity that a stage is judged by.
type Check uint8

// Checks.
const (
	// CheckEvidence is the share of the stage's hosts that gave no evidence.
	CheckEvidence Check = iota
	// CheckFailedHosts, CheckLostHosts and CheckErrorRate are shares in excess of the comparison group's.
	CheckFailedHosts
	CheckLostHosts
	CheckErrorRate
	// CheckCPU and CheckStartupTime are factors.
	CheckCPU
	CheckStartupTime
	CheckCount
)

// String returns the check's name in the API.
func (c Check) String() string {
	return [...]string{"hosts_without_evidence", "failed_hosts", "lost_hosts", "error_rate", "cpu_cost", "startup_time"}[c]
}

// AllServices is the Service of a measurement over the hosts of all changed services.
const AllServices = -1

// Measurement is the result of one check on one group of hosts.
type Measurement struct {
	IsMeasured bool
	// Service is an index into the argument of JudgeStage, or AllServices.
	Service           int
	Measured, Allowed spec.Ratio
	// Decision is DecisionBake unless the check objects to the stage.
	Decision Decision
}

// Judgment is the result of JudgeStage.
type Judgment struct {
	Decision Decision
	// Cause is the check behind DecisionRepeat, DecisionPause or DecisionReverse.
	Cause Check
	// Measurements holds the worst result of each check.
	Measurements [CheckCount]Measurement
	// Suspects holds each suspect's surprise, summed over stages. It is negative if they measured less than the envelope.
	Suspects map[Suspect]int64
}

// HoldsStage reports whether the pusher must see the stage as still in flight.
func (j *Judgment) HoldsStage() bool { return j.Decision == DecisionPause }

// GetErrorIncrease returns the pusher's signal, which exceeds maxErrorRate exactly on DecisionReverse.
func (j *Judgment) GetErrorIncrease(maxErrorRate int64) int64 {
	if j.Decision != DecisionReverse {
		return 0
	}
	return max(maxErrorRate+1, min(one, int64(j.Measurements[j.Cause].Measured)))
}

// IsUnproven reports whether updated hosts of the service with the given index have failed or vanished, and none is healthy.
// The rollout must then not complete before a second host has tested the value, or a failing one has recovered.
func (j *Judgment) IsUnproven(index int, service *Evidence) bool {
	return j.Suspects[Suspect{index, CheckEvidence}] > 0 && service.Cohorts[CohortEarlier].HealthyCount+service.Cohorts[CohortStage].HealthyCount == 0
}

// JudgeStage judges the current stage from the changed services and their hard callers. Its
// cost is linear in the number of services. A service without a listed host may be left out.
func JudgeStage(stage Stage, services []Evidence) Judgment {
	j := newJudge(stage, services)
	j.checkService(AllServices, &j.all)
	for index := range services {
		// A fleet-wide simulated push judges thousands of services in most ticks.
		if len(stage.Suspects) > 0 || !services[index].hasNoEvents() {
			j.checkService(index, &services[index])
		}
	}
	j.checkEvidence()
	for check, measurement := range j.Measurements {
		// A later check wins a tie, because it names the cause better than CheckEvidence.
		if measurement.Decision != DecisionBake && measurement.Decision >= j.Decision {
			j.Decision, j.Cause = measurement.Decision, Check(check)
		}
	}
	if j.Decision == DecisionBake && stage.Elapsed >= stage.Bake {
		j.Decision = DecisionPass
	}
	return j.Judgment
}

// judge holds what the checks of one call of JudgeStage share.
type judge struct {
	Judgment
	stage    Stage
	services []Evidence
	// all sums the changed services, and has the widest of their limits.
	all Evidence
	// Every group is one more chance of a false alarm, so thresholds rise with these sizes. Callers
	// are counted apart, or a widely called service would need more evidence against its canary.
	changed, callers familySize
	// singleHostServiceCount counts the updated services of one host. No second host can confirm their failures,
	// so those are a family of their own, which the hosts of larger services do not dilute.
	singleHostServiceCount int64
}

// familySize counts the hosts and services that share one probability of a false alarm.
type familySize struct{ hostCount, serviceCount int64 }

func (f *familySize) addService(service *Evidence) {
	hostCount := service.Cohorts[CohortEarlier].HostCount + service.Cohorts[CohortStage].HostCount
	f.hostCount += hostCount
	f.serviceCount += min(1, hostCount+service.Cohorts[CohortEarlier].ErrorRate.Count)
}

func newJudge(stage Stage, services []Evidence) judge {
	j := judge{stage: stage, services: services}
	for index := range services {
		service := &services[index]
		if service.IsCaller {
			j.callers.addService(service)
			continue
		}
		if j.changed.addService(service); service.hasOneHost() {
			j.singleHostServiceCount++
		}
		for cohort := range service.Cohorts {
			j.all.Cohorts[cohort].addTotals(&service.Cohorts[cohort])
		}
		j.all.EarlierLosses.addLosses(&service.EarlierLosses)
		limits := &j.all.Limits
		limits.MaxErrorRate = max(limits.MaxErrorRate, service.Limits.MaxErrorRate)
		limits.Envelope.CPUCost = max(limits.Envelope.CPUCost, service.Limits.Envelope.CPUCost)
		limits.Envelope.StartupTime = max(limits.Envelope.StartupTime, service.Limits.Envelope.StartupTime)
	}
	return j
}

// checkEvidence requires that at least half of the stage's hosts are healthy with the value. Once other
// hosts have proven it, those that were already down are not expected to.
func (j *judge) checkEvidence() {
	staged, earlier, others := &j.all.Cohorts[CohortStage], &j.all.Cohorts[CohortEarlier], &j.all.Cohorts[CohortOther]
	expectedCount := staged.HostCount
	if earlier.HealthyCount+staged.HealthyCount > 0 {
		expectedCount -= staged.DownCount
	}
	if expectedCount == 0 {
		return
	}
	missingShare := spec.Ratio((expectedCount - staged.HealthyCount) * one / expectedCount)
	result := Measurement{Service: AllServices, Measured: missingShare, Allowed: spec.One / 2}
	if result.Measured > result.Allowed && j.stage.Elapsed >= j.stage.Bake {
		result.Decision = DecisionRepeat
		// The cause is not the value if most other hosts vanished too. If only vanished hosts are missing and
		// earlier ones run the value without suspicion, checkSurvival decides.
		isScaleDown := staged.LostCount-staged.ReimagedCount == expectedCount-staged.HealthyCount &&
			earlier.HealthyCount > earlier.LostCount && j.stage.Suspects[Suspect{AllServices, CheckCPU}]+cpuBaseSurprise < minInconclusiveSurprise
		if j.stage.IsRepeat && 2*others.LostCount <= others.HostCount && !isScaleDown {
			result.Decision = DecisionReverse
		}
	}
	j.recordMeasurement(CheckEvidence, result)
}

// recordMeasurement keeps the first of the most severe results of a check. An objection that names a
// service replaces one that does not, and a service's larger loss its smaller one.
func (j *judge) recordMeasurement(check Check, result Measurement) {
	worst := &j.Measurements[check]
	isMoreSpecific := result.Decision == worst.Decision && result.Decision != DecisionBake && worst.Service == AllServices
	isLargerLoss := check == CheckLostHosts && result.Decision == worst.Decision && result.Service == worst.Service && result.Measured > worst.Measured
	if !worst.IsMeasured || result.Decision > worst.Decision || isMoreSpecific || isLargerLoss {
		result.IsMeasured = true
		*worst = result
	}
}
