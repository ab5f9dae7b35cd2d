package rollout

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/health"
	"github.com/kobaltline/twin/test/testsupport"
)

// newFleetWithFailedCatchUp returns a complete rollout that 8 hosts have missed, and the host that has failed in its first catch-up stage.
func newFleetWithFailedCatchUp(t *testing.T) (f *testFleet, failedHost string) {
	f = newTestFleet(t, 1)
	f.Rollout.Services = []string{"api"}
	for index := 4; index < 12; index++ {
		delete(f.agents, fmt.Sprint("api", index))
	}
	f.runFor(600)
	for index := 4; index < 12; index++ {
		f.connectHost("api", index)
		member := Member{Name: fmt.Sprint("api", index), Service: "api"}
		f.Records[member.Name], _ = ApplyReport(f.Rollout, HostRecord{Member: member}, Report{})
	}
	f.Rollout.IsCatchingUp, f.planner = true, nil
	f.onApply = func(host string) {
		f.failHost(host, true)
		f.Records[host], _ = ApplyReport(f.Rollout, f.Records[host], Report{IsApplied: true, IsUnhealthy: true})
		failedHost = host
	}
	f.expectRun(200, "499s stage 1", "recovery")
	f.onApply = func(string) {}
	return f, failedHost
}

func TestFailedCatchUpWaitsForItsDisconnectedHostToRecover(t *testing.T) {
	f, host := newFleetWithFailedCatchUp(t)
	agent := f.agents[host]
	delete(f.agents, host)
	f.expectRun(300, "", "recovery")
	f.planner = nil
	f.expectRun(300, "", "recovery")
	f.agents[host], agent.Unavailable, f.reports[host] = agent, false, nil
	f.Records[host], _ = ApplyReport(f.Rollout, f.Records[host], Report{IsApplied: true})
	f.expectFinish(12)
}

func TestFailedCatchUpStaysStoppedWithoutItsHost(t *testing.T) {
	f, host := newFleetWithFailedCatchUp(t)
	delete(f.agents, host)
	f.expectRun(4000, "", "twin rollout resume r")
	// The catch-up must not end while the hosts that are behind are disconnected.
	connected := maps.Clone(f.agents)
	maps.DeleteFunc(f.agents, func(name string, _ *twinv1.HostPresence) bool { return f.Records[name].Status == HostBehind })
	f.expectRun(300, "", "twin rollout resume r")
	f.agents, f.Rollout.ResumedStageCount = connected, f.Rollout.CountStages()
	f.expectFinish(12)
}

func TestCatchUpRemembersTheErrorsOfADisconnectedHost(t *testing.T) {
	f, host := newFleetWithFailedCatchUp(t)
	agent := f.agents[host]
	agent.Unavailable, f.reports[host] = false, nil
	f.Signals = &Signals{ErrorRates: map[string]health.Reading{}}
	for name := range f.agents {
		f.Signals.ErrorRates[name] = health.Reading{IsKnown: true}
	}
	f.Signals.ErrorRates[host] = health.Reading{IsKnown: true, After: int64(spec.One)}
	f.Records[host], _ = ApplyReport(f.Rollout, f.Records[host], Report{IsApplied: true})
	f.expectRun(300, "", "recovery: the error rate")
	delete(f.agents, host)
	f.planner = nil
	f.expectRun(4000, "", "recovery: the error rate")
	f.agents[host], f.Signals.ErrorRates[host] = agent, health.Reading{IsKnown: true}
	f.expectFinish(12)
}

func TestResumeOfACatchUpCoversOnlyItsFailedStage(t *testing.T) {
	f, host := newFleetWithFailedCatchUp(t)
	delete(f.agents, host)
	f.Rollout.ResumedStageCount = f.Rollout.CountStages()
	f.onApply = func(name string) { f.failHost(name, true) }
	f.expectRun(30, "699s stage 1", "recovery")
	f.Rollout.ResumedStageCount = f.Rollout.CountStages()
	f.expectRun(600, "820s stage 1", "recovery")
}

func TestErrorsOfACallerWithoutAgentsReverseTheRollout(t *testing.T) {
	f := newTestFleet(t, 3)
	f.Rollout.Services, f.Signals = []string{"api"}, &Signals{ErrorRates: map[string]health.Reading{}}
	f.Limits.Services["api"] = ServiceLimits{Limits: f.Limits.Services["api"].Limits, Callers: []string{"web"}}
	for index := range 12 {
		delete(f.agents, fmt.Sprint("web", index))
		f.Signals.ErrorRates[fmt.Sprint("web", index)] = health.Reading{IsKnown: true, After: int64(spec.One / 2)}
	}
	f.expectRun(100, "0s stage 3, 62s reverse, 63s stage 3, 64s finish", `caller "web"`)
}

func TestRolloutEndsAfterRandomHaltsAndShrinkingBudgets(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		f := newTestFleet(t, 1+random.IntN(3), 2+random.IntN(5))
		for range 4 {
			f.runFor(random.IntN(130))
			f.isCutOff = true
			f.runFor(random.IntN(130))
			f.IsHalted, f.isCutOff = true, false
			f.runFor(random.IntN(300))
			f.Policy.MaxStageHosts = min(f.Policy.MaxStageHosts, 1+random.IntN(6))
			if host := fmt.Sprint("api", random.IntN(12)); f.Records[host].Status == "" {
				delete(f.agents, host)
			}
			f.IsHalted, f.Rollout.IsReversing = false, f.Rollout.IsReversing || random.IntN(8) == 0
		}
		f.runFor(4000)
		testsupport.AssertEqual(t, fmt.Sprintf("seed %d, waiting for %q: HasEnded", seed, f.Rollout.WaitingFor), f.Rollout.HasEnded(), true)
	}
}

func TestFailedCatchUpRetriesOnlyItsReimagedHost(t *testing.T) {
	f, host := newFleetWithFailedCatchUp(t)
	record := f.Records[host]
	record.ListedAt = f.Rollout.EndedAt.Add(time.Minute)
	for range 2 {
		record, _ = ApplyReport(f.Rollout, record, Report{KeepsFailure: true})
	}
	// The host is still unavailable, so a stage would otherwise list it last.
	f.Records[host], f.reports[host] = record, nil
	var appliedHosts []string
	f.onApply = func(name string) {
		appliedHosts = append(appliedHosts, name)
		f.failHost(name, true)
		f.Records[name], _ = ApplyReport(f.Rollout, f.Records[name], Report{IsApplied: true, IsUnhealthy: true})
	}
	f.runFor(600)
	testsupport.AssertEqual(t, "hosts that got the value", appliedHosts, []string{host})
}

func TestCatchUpWaitsForTheStageThatIncludesItsValues(t *testing.T) {
	f, host := newFleetWithFailedCatchUp(t)
	f.agents[host].Unavailable, f.reports[host] = false, nil
	f.Records[host], _ = ApplyReport(f.Rollout, f.Records[host], Report{IsApplied: true})
	merging := *f.Rollout
	merging.ID, merging.MergedRollouts = "merging", []string{f.Rollout.ID}
	f.Rollout.Sequence++
	f.Open = []Rollout{merging}
	if transcript := f.runFor(600); strings.Contains(transcript, "stage") || !strings.Contains(f.Rollout.WaitingFor, "rollout merging") {
		t.Fatalf("transcript %q, waiting for %q; expected a wait for rollout merging", transcript, f.Rollout.WaitingFor)
	}
	f.Open = nil
	f.expectFinish(12)
}

func TestFailureFromBeforeACatchUpStageDoesNotStopIt(t *testing.T) {
	for failingMillis, isStopped := range map[int64]bool{60_000: true, 300_000: false} {
		f, host := newFleetWithFailedCatchUp(t)
		f.agents[host].Unavailable, f.reports[host] = false, nil
		f.Records[host], _ = ApplyReport(f.Rollout, f.Records[host], Report{IsApplied: true})
		f.failHost("api0", true)
		f.reports["api0"].FailingMillis = failingMillis
		testsupport.AssertEqual(t, fmt.Sprint("a stage starts with FailingMillis ", failingMillis), strings.Contains(f.runFor(30), "stage"), !isStopped)
	}
}

func TestLossOfAHealthyHostDoesNotHoldARecoveredCatchUp(t *testing.T) {
	f, host := newFleetWithFailedCatchUp(t)
	healthy := f.Records["api0"]
	healthy.Stage = f.Rollout.CountStages() - 1
	f.Records["api0"] = healthy
	f.expectRun(30, "", "recovery")
	delete(f.agents, "api0")
	f.agents[host].Unavailable, f.reports[host] = false, nil
	f.Records[host], _ = ApplyReport(f.Rollout, f.Records[host], Report{IsApplied: true})
	f.expectFinish(12)
}

func TestRecoveryByALaterRolloutDoesNotContinueAFailedCatchUp(t *testing.T) {
	f, host := newFleetWithFailedCatchUp(t)
	f.Rollout.Keys = []string{"banner", "mode"}
	f.Open = []Rollout{{Definition: Definition{ID: "fix", Services: []string{"api"}, Keys: []string{"mode"}}, ForwardStageCount: 1}}
	f.agents[host].Unavailable, f.reports[host] = false, nil
	f.Records[host], _ = ApplyReport(f.Rollout, f.Records[host], Report{IsApplied: true})
	f.expectRun(600, "", "recovery")
	f.Open[0].Keys = []string{"other"}
	f.expectFinish(12)
}

func TestRecoveredMergedCatchUpWaitsOnlyForRolloutsOfItsKeys(t *testing.T) {
	f, host := newFleetWithFailedCatchUp(t)
	f.Rollout.Keys, f.Rollout.MergedRollouts, f.MergedKeys = []string{"mode"}, []string{"merged"}, []string{"database", "mode"}
	f.Open = []Rollout{{Definition: Definition{ID: "later", Services: []string{"api"}, Keys: []string{"database"}}, ForwardStageCount: 1}}
	f.agents[host].Unavailable, f.reports[host] = false, nil
	f.Records[host], _ = ApplyReport(f.Rollout, f.Records[host], Report{IsApplied: true})
	f.expectRun(600, "", "recovery")
	f.Open[0].Keys = []string{"banner"}
	f.expectFinish(12)
}

func TestRecoveryByAnotherValueDoesNotContinueAFailedCatchUp(t *testing.T) {
	f, host := newFleetWithFailedCatchUp(t)
	f.IsOverwritten = map[string]bool{host: true}
	f.agents[host].Unavailable, f.reports[host] = false, nil
	f.Records[host], _ = ApplyReport(f.Rollout, f.Records[host], Report{IsApplied: true})
	f.expectRun(4000, "", "recovery")
	f.IsOverwritten = nil
	f.expectFinish(12)
}

func TestCatchUpWithoutWaitingHostsStaysFailedWhileItsHostFails(t *testing.T) {
	f, host := newFleetWithFailedCatchUp(t)
	maps.DeleteFunc(f.Records, func(_ string, record HostRecord) bool { return record.Status == HostBehind })
	f.expectRun(4000, "", "twin rollout resume r")
	delete(f.agents, host)
	f.runFor(60)
	testsupport.AssertEqual(t, "IsCatchingUp without that host", f.Rollout.IsCatchingUp, false)
}

func TestRevertWaitsForAHostThatLacksALaterRevert(t *testing.T) {
	f := newTestFleet(t, 6)
	f.runFor(10)
	f.Rollout.IsReversing, f.IsBlocked = true, map[string]bool{slices.Sorted(maps.Keys(f.Records))[0]: true}
	f.expectRun(600, "10s stage 5", "the revert of another rollout")
	f.IsBlocked = nil
	f.expectRun(600, "610s stage 1, 611s finish", "")
}

func TestRolloutOnOtherHostsDoesNotHoldARecoveredCatchUp(t *testing.T) {
	f, host := newFleetWithFailedCatchUp(t)
	f.Rollout.Keys, f.UninvolvedRollouts = []string{"mode"}, []string{"other"}
	f.Open = []Rollout{{Definition: Definition{ID: "other", Services: f.Rollout.Services, Keys: f.Rollout.Keys}, ForwardStageCount: 1}}
	f.agents[host].Unavailable, f.reports[host] = false, nil
	f.Records[host], _ = ApplyReport(f.Rollout, f.Records[host], Report{IsApplied: true})
	f.expectFinish(12)
}

func TestFailedCatchUpRetriesAReimagedHostThatWasHealthy(t *testing.T) {
	f, host := newFleetWithFailedCatchUp(t)
	f.agents[host].Unavailable, f.reports[host] = false, nil
	f.Records[host], _ = ApplyReport(f.Rollout, f.Records[host], Report{})
	var appliedHosts []string
	f.onApply = func(name string) { appliedHosts = append(appliedHosts, name) }
	f.runFor(60)
	testsupport.AssertEqual(t, "hosts of the next stage", appliedHosts, []string{host})
	f.expectFinish(12)
}
