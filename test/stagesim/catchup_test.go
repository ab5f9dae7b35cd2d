package stagesim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/test/testsupport"
)

// newFleetWithCatchUp returns a complete rollout to api that 8 hosts have missed. They have just returned.
func newFleetWithCatchUp(t *testing.T) *testFleet {
	f := newTestFleet(t, 1)
	f.Services = []string{"api"}
	f.requestPermits()
	for index := 4; index < 12; index++ {
		delete(f.agents, fmt.Sprint("api", index))
	}
	f.expectRun(600, "10s stage 1, 132s stage 1, 254s stage 1, 376s stage 1, 498s finish", "")
	for index := 4; index < 12; index++ {
		f.connectHost("api", index)
	}
	return f
}

// newFleetWithFailedCatchUp also returns the host that has failed in the first catch-up stage.
func newFleetWithFailedCatchUp(t *testing.T) (f *testFleet, failedHost string) {
	f = newFleetWithCatchUp(t)
	f.onApply = func(host string) {
		f.failHost(host, true)
		failedHost = host
	}
	f.expectRun(200, "500s stage 1", "failed catch-up: 100.0% of the updated hosts")
	f.onApply = func(string) {}
	return f, failedHost
}

func TestAbsentHostsCatchUpWithinTheBudget(t *testing.T) {
	f := newFleetWithCatchUp(t)
	f.expectRun(250, "500s stage 1, 622s stage 1, 744s stage 1", "")
	f.expectFinish(12)
}

func TestFailedCatchUpWaitsForItsDisconnectedHostToRecover(t *testing.T) {
	f, host := newFleetWithFailedCatchUp(t)
	agent := f.agents[host]
	delete(f.agents, host)
	f.expectRun(300, "", "failed catch-up")
	f.replaceLeader()
	f.expectRun(4000, "", "failed catch-up")
	f.agents[host] = agent
	f.healHost(host)
	f.expectFinish(12)
}

func TestResumeOfACatchUpCoversOnlyItsFailedStage(t *testing.T) {
	f, host := newFleetWithFailedCatchUp(t)
	delete(f.agents, host)
	f.onApply = func(name string) { f.failHost(name, true) }
	f.resumeCatchUps()
	f.expectRun(600, "699s stage 1", "failed catch-up")
}

func TestCatchUpWithRequestErrorsNeedsAResume(t *testing.T) {
	f := newFleetWithCatchUp(t)
	f.exportSeries("")
	f.onApply = func(host string) { f.Signals.ErrorRates[host] = health.Reading{IsKnown: true, After: int64(spec.One)} }
	f.expectRun(4000, "500s stage 1", "failed catch-up: the error rate")
	f.exportSeries("")
	f.onApply = func(string) {}
	f.resumeCatchUps()
	f.expectFinish(12)
}

func TestCatchUpThatHangsItsHostsStopsAtTheSecond(t *testing.T) {
	for name, loseHost := range map[string]func(f *testFleet, host string){
		"vanished": func(f *testFleet, host string) { delete(f.agents, host) },
		"frozen":   func(f *testFleet, host string) { f.isFrozen[host] = true },
	} {
		f := newFleetWithCatchUp(t)
		f.onApply = func(host string) { loseHost(f, host) }
		for range 30 {
			f.runFor(100)
			f.replaceLeader()
		}
		testsupport.AssertEqual(t, name+": stages, and whether the catch-up has failed",
			[]any{f.forwardStageCount, strings.Contains(f.describeState(), "failed catch-up")}, []any{4 + 2, true})
	}
}

func TestCatchUpWithoutSamplesWaitsAndFreesItsShare(t *testing.T) {
	f := newFleetWithCatchUp(t)
	f.exportSeries("web")
	f.expectRun(1000, "500s stage 1", "")
	testsupport.AssertEqual(t, "charged stages", f.countChargedStages(), 0)
	f.exportSeries("")
	f.expectFinish(12)
}

func TestFailedCatchUpRetriesOnlyItsReimagedHost(t *testing.T) {
	for _, failsAgain := range []bool{false, true} {
		f, host := newFleetWithFailedCatchUp(t)
		f.reimageHost(host)
		f.healHost(host)
		var appliedHosts []string
		f.onApply = func(name string) {
			if appliedHosts = append(appliedHosts, name); failsAgain {
				f.failHost(name, true)
			}
		}
		f.runFor(2000)
		testsupport.AssertEqual(t, "first host and host count", []any{appliedHosts[0], len(appliedHosts)}, []any{host, map[bool]int{false: 8, true: 1}[failsAgain]})
	}
}

func TestFailureFromBeforeACatchUpStageDoesNotStopIt(t *testing.T) {
	f := newFleetWithCatchUp(t)
	f.agents["api0"].Unavailable, f.answers["api0"] = true, &twinv1.HealthReport{WasHealthy: true, FailingMillis: 3_000_000}
	f.expectFinish(12)
}

func TestRecoveryByAnEditDoesNotContinueAFailedCatchUp(t *testing.T) {
	f, host := newFleetWithFailedCatchUp(t)
	f.editHost(host)
	f.healHost(host)
	f.expectRun(4000, "", "failed catch-up")
}
