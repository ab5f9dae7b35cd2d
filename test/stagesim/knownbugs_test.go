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

func TestCascadeReversesNoFixBeforeTheNextStageHasErrorRates(t *testing.T) {
	f := startRequestErrors(t, spec.One*6/10, 500, 500)
	f.watchCaller()
	for index := range 12 {
		f.Signals.ErrorRates[fmt.Sprint("web", index)] = health.Reading{IsKnown: true, Before: 480_000, After: 480_000}
	}
	f.runFor(30)
	for index := range 4 {
		f.failHost(fmt.Sprint("web", index), true)
		f.answers[fmt.Sprint("web", index)].FailingMillis = 20_000
	}
	f.onApply = func(string) {
		// The first reading of a stage has no samples from after its apply.
		for host, rate := range f.Signals.ErrorRates {
			f.Signals.ErrorRates[host] = health.Reading{Before: rate.Before}
		}
	}
	f.runFor(200)
	if len(f.Records) < 2 {
		t.Fatalf("the first stage has not passed: %s", f.describeState())
	}
	knownbug.Expect(t, "next-stage-forgets-error-outage", f.Rollout.IsReversed, "the fix is reversed")
}
