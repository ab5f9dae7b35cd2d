package stagesim

import (
	"fmt"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/testsupport"
)

// newFleetWithFailingService returns a rollout whose last stage is under way, and in which the only host of one of 1,002 services fails with the value.
func newFleetWithFailingService(t *testing.T) *testFleet {
	f := newTestFleet(t, 2000)
	f.Policy.MaxServicePercent *= 4
	for index := range 1000 {
		service := fmt.Sprintf("x%03d-", index)
		f.Services, f.Limits.Services[service] = append(f.Services, service), f.Limits.Services["api"]
		f.connectHost(service, 0)
	}
	f.onApply = func(host string) {
		if f.agents[host].GetService() == "x007-" {
			f.failHost(host, true)
		}
	}
	f.expectRun(10, "0s stage 1024", "")
	return f
}

func TestRolloutDoesNotCompleteWhileAllHostsOfAServiceFail(t *testing.T) {
	f := newFleetWithFailingService(t)
	f.expectRun(300, "", `all updated hosts of service "x007-" fail`)
	f.agents["x007-0"].Unavailable, f.answers["x007-0"] = false, &twinv1.HealthReport{Healthy: true}
	f.runFor(10)
	testsupport.AssertEqual(t, "status after a recovery", f.Rollout.Status, plan.StatusComplete)
}

func TestServiceWhoseOnlyHostWasReimagedGetsASecondSample(t *testing.T) {
	for _, isValueHarmful := range []bool{true, false} {
		f := newFleetWithFailingService(t)
		f.reimageHost("x007-0")
		f.agents["x007-0"].Unavailable, f.answers["x007-0"] = false, nil
		if !isValueHarmful {
			f.onApply = func(string) {}
		}
		f.expectRun(113, "122s stage 1", "")
		f.runFor(130)
		testsupport.AssertEqual(t, "IsReversed", f.Rollout.IsReversed, isValueHarmful)
		testsupport.AssertEqual(t, "IsUpdated of the host", f.Records["x007-0"].IsUpdated, !isValueHarmful)
	}
}

func TestCrashOfTheOnlyHostOfAServiceReversesAStageOfManyHosts(t *testing.T) {
	f := newTestFleet(t, 2000)
	f.Policy.MaxServicePercent *= 4
	f.Services, f.Limits.Services["db"] = append(f.Services, "db"), f.Limits.Services["api"]
	f.connectHost("db", 0)
	f.onApply = func(host string) {
		if host == "db0" {
			f.failHost(host, true)
		}
	}
	f.runFor(60)
	testsupport.AssertEqual(t, f.describeState(), f.Rollout.IsReversed, true)
}
