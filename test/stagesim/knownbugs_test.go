package stagesim

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestFleetWideValueThatDoublesTheCPUOfAServiceOfOneHostIsReversed(t *testing.T) {
	f := newFleetWithFailingService(t)
	f.agents["x007-0"].Unavailable = false
	for host := range f.agents {
		f.answers[host] = &twinv1.HealthReport{Healthy: true, PastCpuMillicores: 1000, CpuMillicores: 1000}
	}
	f.answers["x007-0"].CpuMillicores = 2000
	f.runFor(300)
	knownbug.Expect(t, "stage-misses-harm-to-one-of-many-services", f.Rollout.Status == plan.StatusComplete, "the rollout completes")
}

func TestValueThatHangsTheHostsOfOneZoneAfterTheirBakeIsReversed(t *testing.T) {
	f := newTestFleet(t, 2)
	f.runWithLateLosses(1, func(name string) {
		if f.Records[name].Zone == "0" {
			delete(f.agents, name)
		}
	})
	knownbug.Expect(t, "hosts-lost-one-stage-later-pass", f.Rollout.Status == plan.StatusComplete && f.countRemovedHosts()["api"] >= 3, "the rollout completes")
}

func TestFixOfDownHostsIsNotHeldByTheRestoredCPUOfTheirCallee(t *testing.T) {
	f := startOutage(t, 12, 500)
	f.Stages = []spec.Stage{{Budget: spec.Budget{Hosts: 4}}}
	f.Services, f.Limits.Services["db"] = []string{"api", "db"}, f.Limits.Services["api"]
	f.connectHost("db", 0)
	repairHost := f.onApply
	f.onApply = func(host string) {
		// The repaired hosts of api call db again.
		if repairHost(host); host == "db0" {
			f.answers[host].PastCpuMillicores = 250
		}
	}
	f.runFor(1500)
	knownbug.Expect(t, "restored-callee-cpu-holds-outage-fix", strings.Contains(f.describeState(), "cpu_cost") && len(f.Records) < 13, "the fix waits with most hosts down")
}
