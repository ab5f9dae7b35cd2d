package stagesim

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/model/health"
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

func TestFixOfACallerThatWasDownIsNotReversedForItsRemainingErrors(t *testing.T) {
	f := newTestFleet(t, 1, 3)
	f.watchCaller()
	f.exportSeries("")
	f.Signals.LacksBaseline = map[string]bool{}
	f.onApply = func(string) {
		for index := range 12 {
			name := fmt.Sprint("web", index)
			f.Signals.ErrorRates[name] = health.Reading{IsKnown: true, After: int64(spec.One) * int64(12-len(f.Records)) / 12}
			f.Signals.LacksBaseline[name] = true
		}
	}
	f.runFor(100)
	knownbug.Expect(t, "outage-of-only-a-caller-reverses-fix", f.Rollout.IsReversed, "the fix is reversed")
}

func TestFixIsNotReversedForTheRemainingErrorsOfACallerThatWasIdle(t *testing.T) {
	f := startOutage(t, 12, 500)
	f.watchCaller()
	f.exportSeries("")
	repairHost := f.onApply
	f.onApply = func(host string) {
		repairHost(host)
		for index := range 12 {
			// The signals give a host that was idle a Before of 0, and omit it from LacksBaseline.
			f.Signals.ErrorRates[fmt.Sprint("web", index)] = health.Reading{IsKnown: true, After: int64(spec.One) * int64(12-len(f.Records)) / 15}
		}
	}
	f.runFor(1000)
	knownbug.Expect(t, "idle-caller-reverses-outage-fix", f.Rollout.IsReversed, "the fix is reversed")
}
