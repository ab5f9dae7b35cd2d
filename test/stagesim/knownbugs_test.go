package stagesim

import (
	"testing"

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
