package evidence

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/plan"
)

func decodeSuspects(suspects []plan.Suspect, watched []*watchedService) map[health.Suspect]int64 {
	indexes, surprises := map[string]int{"": health.AllServices}, map[health.Suspect]int64{}
	for index, service := range watched {
		indexes[service.name] = index
	}
	for _, suspect := range suspects {
		if index, found := indexes[suspect.Service]; found {
			key := health.Suspect{Service: index, Check: suspect.Check}
			surprises[key] = max(cmp.Or(surprises[key], suspect.Surprise), suspect.Surprise)
		}
	}
	return surprises
}

// collectFindings returns what the next stage's judgement depends on.
func (a *assessment) collectFindings(judgement plan.Judgement) plan.Findings {
	findings := plan.Findings{IsRepeat: judgement == plan.JudgementInconclusive || a.isUntested, ExcessLosses: a.excessLosses}
	// Hosts that were down or could not write say nothing against the values of a catch-up.
	if a.isCatchUp() && findings.IsRepeat && a.Cause == health.CheckEvidence && (a.isInterrupted || a.testedCount == 0) {
		return a.Findings
	}
	for key, surprise := range a.Suspects {
		if surprise < 0 && a.isCatchUp() { // The next catch-up may have other values.
			continue
		}
		suspect := plan.Suspect{Check: key.Check, Surprise: surprise}
		if key.Service != health.AllServices {
			suspect.Service = a.watched[key.Service].name
		}
		findings.Suspects = append(findings.Suspects, suspect)
	}
	slices.SortFunc(findings.Suspects, func(a, b plan.Suspect) int {
		return cmp.Or(cmp.Compare(a.Service, b.Service), cmp.Compare(a.Check, b.Check))
	})
	return findings
}

// addMeasurements returns the rollout's measurements with the readings of the current stage.
func (a *assessment) addMeasurements() map[string]plan.Measurement {
	measurements := map[string]plan.Measurement{}
	maps.Copy(measurements, a.StageState.Measurements)
	for index, service := range a.watched {
		if service.isCaller {
			continue
		}
		limits, measured, staged := a.Limits.Services[service.name], measurements[service.name], &a.evidence[index].Cohorts[health.CohortStage]
		if factor, hostCount := a.evidence[index].MeasureCPUCost(); limits.ModelledCPUCost > 0 && hostCount > 0 {
			measured.CPUHostCount += hostCount
			measured.CPUCost += (factor*spec.One/limits.ModelledCPUCost - measured.CPUCost) * spec.Ratio(hostCount) / spec.Ratio(measured.CPUHostCount)
		}
		// A far shorter time than the stated one is that of a reload without a restart.
		if staged.StartupTimeSum > staged.StartupTime.Count*max(MinStartupMillis, int64(limits.StartupTime/2)) {
			sum := int64(measured.StartupTime)*measured.StartupHostCount + staged.StartupTimeSum
			measured.StartupHostCount += staged.StartupTime.Count
			measured.StartupTime, measured.StatedStartupTime = spec.Duration(sum/measured.StartupHostCount), limits.StartupTime
		}
		if measured != (plan.Measurement{}) {
			measurements[service.name] = measured
		}
	}
	return measurements
}

// listFailedHosts returns the hosts of a failed stage whose recovery would end the excess. If their health checks pass, it returns all
// that have the values, and only an operator can tell that the excess has ended.
func (a *assessment) listFailedHosts() (hosts []string, needsResume bool) {
	var applied []string
	for _, name := range slices.Sorted(maps.Keys(a.stageHosts)) {
		switch entry := a.stageHosts[name]; entry.State {
		case health.StateFailing, health.StateReloadFailed, health.StateLost, health.StateReimaged:
			hosts = append(hosts, name)
		default:
			applied = append(applied, name)
		}
	}
	if len(hosts) == 0 || a.Cause != health.CheckFailedHosts && a.Cause != health.CheckLostHosts && a.Cause != health.CheckEvidence {
		return append(hosts, applied...), true
	}
	return hosts, false
}
