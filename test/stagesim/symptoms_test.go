package stagesim

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/plan"
)

// symptom is an effect of an outage that looks like one of the value.
type symptom string

const (
	symptomOverload     symptom = "the first repaired hosts fail requests"
	symptomCollapse     symptom = "the first repaired hosts collapse"
	symptomQuorum       symptom = "hosts need a quorum"
	symptomFailedReload symptom = "the reload of a down host fails"
	symptomOldAgents    symptom = "agents report the CPU of a down host"
	symptomCrashLoop    symptom = "hosts crash too briefly to be unhealthy"
	symptomCallerDown   symptom = "callers were down and recover in part"
	symptomCascade      symptom = "the hosts of callers fail"
)

// updateSymptoms needs a rollout to one service.
func (f *fleet) updateSymptoms() {
	if f.outage.symptom == "" {
		return
	}
	var hostCount, updatedCount float64
	for _, h := range f.hosts {
		if h.service.hasOutage {
			if hostCount++; h.appliedAt > 0 {
				updatedCount++
			}
		}
	}
	isOfCallers := f.outage.symptom == symptomCallerDown || f.outage.symptom == symptomCascade
	for _, s := range f.services {
		if s.symptom = ""; s.hasOutage != isOfCallers && updatedCount > 0 && updatedCount <= f.outage.requiredShare*hostCount {
			s.symptom = f.outage.symptom
		}
	}
}

func (h *host) failsBySymptom() bool {
	return h.service.symptom == symptomCascade || h.appliedAt > 0 && (h.service.symptom == symptomCollapse || h.service.symptom == symptomQuorum)
}

func (f *fleet) addSymptom(h *host, report *twinv1.HealthReport) {
	switch current := h.service.symptom; {
	case current == symptomCascade:
		report.Starting, report.FailingMillis = false, min(int64(f.now)/2, 60_000)
	case current == symptomCollapse && h.appliedAt > 0:
		report.Starting, report.WasHealthy = false, true
	case current == symptomQuorum && h.appliedAt > 0:
		report.WasHealthy = false
	case !h.service.hasOutage:
	case f.outage.symptom == symptomFailedReload:
		report.ReloadFailed = h.hasCrashed && report.GetStarting()
	case f.outage.symptom == symptomOldAgents && h.hasCrashed && report.GetPastCpuMillicores() == 0:
		report.PastCpuMillicores = 30
	case f.outage.symptom == symptomCrashLoop:
		report.CrashLooping, report.WasCrashLooping = h.appliedAt == 0, h.appliedAt > 0
		if h.createdAt == 0 {
			report.HealthyCpuMillicores = h.getMeanCPU(-f.outage.duration-30*spec.Minute, -f.outage.duration)
		}
	}
}

func TestSymptomsOfAnOutageReverseNoFixAndHideNoHarm(t *testing.T) {
	topology, traces := generateTopology(t), loadTraces(*tracePath)
	for _, ended := range []outage{
		{symptom: symptomOverload, downShare: 1, cpuFactor: 1, requiredShare: 0.6},
		{symptom: symptomCollapse, downShare: 1, cpuFactor: 1, requiredShare: 0.6},
		{symptom: symptomQuorum, downShare: 1, cpuFactor: 1, requiredShare: 0.5},
		{symptom: symptomFailedReload, downShare: 1, cpuFactor: 1},
		{symptom: symptomOldAgents, downShare: 1, cpuFactor: 1},
		{symptom: symptomCrashLoop, cpuFactor: 0.6},
		{symptom: symptomCallerDown, downShare: 1, cpuFactor: 1, requiredShare: 0.9},
		{symptom: symptomCascade, errorRate: 0.8, cpuFactor: 1, requiredShare: 0.5},
	} {
		t.Run(string(ended.symptom), func(t *testing.T) {
			ended.duration = 30 * spec.Minute
			values := []effect{effectNone, effectCrash, effectDoubleCPU}
			if ended.errorRate == 0 {
				values = append(values, effectErrors)
			}
			for _, value := range values {
				outcomes, wrongCount, reversedCount := runRollouts(topology, traces, rolloutKind{value: value, outage: ended, countDivisor: 5}), 0, 0
				for index, o := range outcomes {
					if (o.Status == plan.StatusComplete) != (value == effectNone) || value == effectCrash && !o.IsReversed {
						wrongCount++
						t.Logf("seed %d: %s %s%s", *firstSeed+uint64(index), o.Status, o.Reason, o.WaitingFor)
					}
					if o.IsReversed {
						reversedCount++
					}
				}
				if t.Logf("%s: %d of %d wrong, %d reverse", value, wrongCount, len(outcomes), reversedCount); 10*wrongCount > len(outcomes) {
					t.Error("expected at most 10% of wrong ends")
				}
			}
		})
	}
}
