package stagesim

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/evidence"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestCPUOfOtherRolloutsNeitherCausesNorHidesAnExcess(t *testing.T) {
	tripled := evidence.CPUCorrection{Factor: 3 * spec.One, IsUpperBound: true}
	for name, test := range map[string]struct {
		canaryCPU, otherCPU               int64
		canaryCorrection, otherCorrection evidence.CPUCorrection
		expectsReversal                   bool
	}{
		"explained":         {300, 100, tripled, evidence.CPUCorrection{}, false},
		"partly explained":  {600, 100, tripled, evidence.CPUCorrection{}, true},
		"load on all hosts": {300, 300, evidence.CPUCorrection{}, evidence.CPUCorrection{Factor: spec.One, IsUpperBound: true}, false},
	} {
		f := newTestFleet(t, 1)
		f.runFor(1)
		f.CPUCorrections = map[string]evidence.CPUCorrection{}
		for host := range f.agents {
			f.answers[host], f.CPUCorrections[host] = &twinv1.HealthReport{Healthy: true, PastCpuMillicores: 100, CpuMillicores: test.otherCPU}, test.otherCorrection
			if f.Records[host].IsUpdated {
				f.answers[host].CpuMillicores, f.CPUCorrections[host] = test.canaryCPU, test.canaryCorrection
			}
		}
		f.runFor(243)
		testsupport.AssertEqual(t, name, f.Rollout.IsReversed, test.expectsReversal)
	}
}

func TestCPUOfAnotherRolloutOnSomeControlHostsHidesNoExcess(t *testing.T) {
	f := newTestFleet(t, 1)
	f.Services = []string{"api"}
	f.onApply = func(host string) {
		f.answers[host] = &twinv1.HealthReport{Healthy: true, PastCpuMillicores: 100, CpuMillicores: 200}
	}
	f.runFor(1)
	f.CPUCorrections = map[string]evidence.CPUCorrection{}
	for _, member := range f.Recording.ListMembers("api") {
		if f.answers[member.Name] == nil && len(f.CPUCorrections) < 5 {
			f.answers[member.Name] = &twinv1.HealthReport{Healthy: true, PastCpuMillicores: 100, CpuMillicores: 400}
			f.CPUCorrections[member.Name] = evidence.CPUCorrection{Factor: 4 * spec.One, IsUpperBound: true}
		}
	}
	f.expectRun(242, "242s reverse", "cpu_cost")
}

func TestEachStageAddsItsMeasuredCPUCostOnce(t *testing.T) {
	f := newTestFleet(t, 6)
	for service, modelled := range map[string]spec.Ratio{"api": spec.One, "web": spec.One / 2} {
		limits := f.Limits.Services[service]
		limits.ModelledCPUCost = modelled
		f.Limits.Services[service] = limits
	}
	f.onApply = func(host string) {
		for name := range f.answers { // A host compares its CPU with that before the current stage.
			if f.Records[name].Stage != f.Records[host].Stage {
				delete(f.answers, name)
			}
		}
		f.answers[host] = &twinv1.HealthReport{Healthy: true, CpuMillicores: 275, PastCpuMillicores: 500}
		if strings.HasPrefix(host, "api") {
			f.answers[host].CpuMillicores = 575
		}
	}
	for range 20 {
		f.runFor(50)
		f.replaceLeader()
	}
	testsupport.AssertEqual(t, "status", f.Rollout.Status, plan.StatusComplete)
	testsupport.AssertEqual(t, "cost of api", f.Rollout.Measurements["api"], plan.Measurement{CPUCost: spec.One * 115 / 100, CPUHostCount: 12})
	testsupport.AssertEqual(t, "cost of web", f.Rollout.Measurements["web"], plan.Measurement{CPUCost: spec.One * 110 / 100, CPUHostCount: 12})
}

func TestStagesKeepTheMeanStartupTimeAcrossLeaderChanges(t *testing.T) {
	f, appliedCount := newTestFleet(t, 6), int64(0)
	for service, limits := range f.Limits.Services {
		limits.StartupTime = spec.Minute
		f.Limits.Services[service] = limits
	}
	f.onApply = func(host string) {
		f.answers[host] = &twinv1.HealthReport{Healthy: true, StartupMillis: 5000} // a reload without a restart
		if strings.HasPrefix(host, "api") {
			f.answers[host] = &twinv1.HealthReport{Healthy: true, StartupMillis: 60_000 + 6000*(appliedCount/6), PastStartupMillis: 66_000}
			appliedCount++
		}
	}
	for range 20 {
		f.runFor(50)
		f.replaceLeader()
	}
	testsupport.AssertEqual(t, "status", f.Rollout.Status, plan.StatusComplete)
	testsupport.AssertEqual(t, "startup times", f.Rollout.Measurements,
		map[string]plan.Measurement{"api": {StartupTime: 63 * spec.Second, StartupHostCount: 12, StatedStartupTime: spec.Minute}})
}
