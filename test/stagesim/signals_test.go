package stagesim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/evidence"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/testsupport"
)

// exportSeries gives each host whose name starts with prefix a series without errors.
func (f *testFleet) exportSeries(prefix string) {
	f.Signals = &evidence.Signals{ErrorRates: map[string]health.Reading{}, IsMissing: map[string]bool{}, IsStalled: map[string]bool{}}
	for name := range f.agents {
		if strings.HasPrefix(name, prefix) {
			f.Signals.ErrorRates[name] = health.Reading{IsKnown: true}
		}
	}
}

func (f *testFleet) stopSamples(host string) {
	f.Signals.ErrorRates[host], f.Signals.IsMissing[host], f.Signals.IsStalled[host] = health.Reading{}, true, true
}

func TestServiceWithoutSeriesNeedsAnExemptionOrAnApproval(t *testing.T) {
	for name, exempt := range map[string]func(*testFleet){
		"name":    func(f *testFleet) { f.Policy.Signals.ExemptServices = []string{"web"} },
		"pattern": func(f *testFleet) { f.Policy.Signals.ExemptServices = []string{"w*"} },
		"approval": func(f *testFleet) {
			f.Limits.Services["web"] = evidence.ServiceLimits{Limits: f.Limits.Services["web"].Limits, IsUnmonitored: true}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, 6)
			f.exportSeries("api")
			f.expectRun(1000, "0s stage 6", `no current sample shows the effect on service "web"`)
			exempt(f)
			f.runFor(1000)
			testsupport.AssertEqual(t, "status and IsReversed", []any{f.Rollout.Status, f.Rollout.IsReversed}, []any{plan.StatusComplete, false})
		})
	}
}

func TestErrorsOfAnExemptServiceStillReverse(t *testing.T) {
	f := newTestFleet(t, 6)
	f.exportSeries("")
	f.Policy.Signals = &spec.Signals{ErrorRate: "errors", ExemptServices: []string{"*"}}
	f.onApply = func(host string) { f.Signals.ErrorRates[host] = health.Reading{IsKnown: true, After: int64(spec.One)} }
	f.expectRun(63, "0s stage 6, 62s reverse", "the error rate")
}

func TestSamplesOfOtherServicesAreNoEvidence(t *testing.T) {
	f := newTestFleet(t, 6)
	f.exportSeries("")
	for index := range 12 {
		f.stopSamples(fmt.Sprint("web", index))
	}
	f.expectRun(1000, "0s stage 6", `no current sample shows the effect on service "web"`)
}

func TestOneHostWithoutSamplesStopsNoRollout(t *testing.T) {
	f := newTestFleet(t, 2)
	f.exportSeries("")
	f.onApply = func(host string) {
		if len(f.Signals.IsMissing) == 0 {
			f.stopSamples(host)
		}
	}
	f.expectRun(250, "0s stage 2, 122s stage 2, 244s stage 2", "")
}

func TestStageWaitsTwoMinutesForItsNextScrape(t *testing.T) {
	for _, isScraped := range []bool{true, false} {
		f := newTestFleet(t, 1, 6)
		f.exportSeries("")
		f.onApply = f.stopSamples
		f.expectRun(200, "0s stage 1", "no current sample of host")
		if isScraped {
			f.exportSeries("")
			f.expectRun(10, "200s stage 6", "")
		} else {
			f.runFor(400)
			testsupport.AssertEqual(t, "IsReversed and listed hosts", []any{f.Rollout.IsReversed, len(f.Records)}, []any{true, 2})
		}
	}
}

func TestStagePassesOnlyOnAReadingFromTheEndOfItsBake(t *testing.T) {
	f := newTestFleet(t, 6)
	f.exportSeries("")
	f.expectRun(100, "0s stage 6", "")
	f.isStoreHung = true
	f.expectRun(200, "", "")
	f.isStoreHung = false
	f.expectRun(1, "300s stage 6", "")
}

func TestReportFromBeforeARestoreIsNoEvidence(t *testing.T) {
	f := newTestFleet(t, 1, 6)
	f.runFor(10)
	for name := range f.Records {
		f.isFrozen[name], f.agents[name].Reports[0].ClockMillis = true, int64(spec.Hour)
	}
	f.expectRun(130, "132s stage 1", "")
}

func TestStageWaitsFifteenMinutesForItsStore(t *testing.T) {
	for name, startOutage := range map[string]func(*testFleet){
		"signals are missing: refused": func(f *testFleet) { f.Signals = &evidence.Signals{Err: errors.New("refused")} },
		"no current sample of host": func(f *testFleet) {
			for host := range f.agents {
				f.stopSamples(host)
			}
		},
	} {
		for _, isRecovered := range []bool{true, false} {
			f := newTestFleet(t, 1, 6)
			f.exportSeries("")
			startOutage(f)
			f.expectRun(1000, "0s stage 1", name)
			if isRecovered {
				f.exportSeries("")
				f.expectRun(10, "1000s stage 6", "")
			} else {
				f.runFor(1075)
				testsupport.AssertEqual(t, name+": IsReversed and listed hosts", []any{f.Rollout.IsReversed, len(f.Records)}, []any{true, 2})
			}
		}
	}
}

func TestFailingHostsReverseDuringAnOutageOfTheStore(t *testing.T) {
	f := newTestFleet(t, 1, 6)
	f.Signals, f.onApply = &evidence.Signals{Err: errors.New("refused")}, func(host string) { f.failHost(host, true) }
	f.runFor(20)
	testsupport.AssertEqual(t, "IsReversed", f.Rollout.IsReversed, true)
}

func TestCallerWhoseSamplesHaveEndedHoldsTheStage(t *testing.T) {
	for _, hasAgents := range []bool{true, false} {
		for name, release := range map[string]func(*testFleet){
			"one sample":      func(f *testFleet) { delete(f.Signals.IsMissing, "web3") },
			"exemption":       func(f *testFleet) { f.Policy.Signals.ExemptServices = []string{"web"} },
			"never had rates": func(f *testFleet) { clear(f.Signals.IsStalled) },
		} {
			t.Run(fmt.Sprint(name, " with hasAgents ", hasAgents), func(t *testing.T) {
				f := newTestFleet(t, 3)
				f.exportSeries("")
				f.Services = []string{"api"}
				f.Limits.Services["api"] = evidence.ServiceLimits{Limits: f.Limits.Services["api"].Limits, Callers: []string{"web"}}
				for index := range 12 {
					host := fmt.Sprint("web", index)
					if f.stopSamples(host); !hasAgents {
						delete(f.agents, host)
					}
				}
				f.expectRun(1000, "0s stage 3", `no current sample shows the effect on service "web"`)
				release(f)
				f.expectRun(10, "1000s stage 3", "")
			})
		}
	}
}

func TestEvictionOfAFewEarlierHostsReversesUnlessOthersLeftToo(t *testing.T) {
	for cause, expected := range map[string]bool{"the value": true, "a scale-down": false, "a drain": false} {
		f := newTestFleet(t, 4, 1, 7)
		f.Services, f.Policy.MaxServicePercent = []string{"api"}, 100*spec.One
		f.runFor(150)
		f.removeHosts("stopped agent", func(record hostRecord) bool { return record.Stage == 0 })
		f.setDesiredSizes(nil)
		switch control := f.findLastControl(); cause {
		case "a scale-down":
			f.setDesiredSizes(f.countRemovedHosts())
		case "a drain":
			delete(f.agents, control)
			f.isStopped[control] = true
		}
		f.runFor(1000)
		testsupport.AssertEqual(t, cause+": IsReversed and hasEnded", []bool{f.Rollout.IsReversed, f.hasEnded()}, []bool{expected, true})
	}
}

func TestErrorsOfACallerWithoutAgentsReverseTheRollout(t *testing.T) {
	f := newTestFleet(t, 3)
	f.Services, f.Signals = []string{"api"}, &evidence.Signals{ErrorRates: map[string]health.Reading{}}
	f.Limits.Services["api"] = evidence.ServiceLimits{Limits: f.Limits.Services["api"].Limits, Callers: []string{"web"}}
	for index := range 12 {
		delete(f.agents, fmt.Sprint("web", index))
		f.Signals.ErrorRates[fmt.Sprint("web", index)] = health.Reading{IsKnown: true, After: int64(spec.One / 2)}
	}
	f.expectRun(100, "0s stage 3, 62s reverse, 63s stage 3, 64s finish", `caller "web"`)
}

func TestFewFailedRequestsOfAQuietHostAreChance(t *testing.T) {
	for _, test := range []struct {
		failedCount, requestCount int64
		expectsReversal           bool
	}{{1, 16, false}, {2, 40, false}, {4, 16, true}, {1, 1, true}, {100, 1600, true}} {
		f := newTestFleet(t, 1)
		f.Services = []string{"api"}
		f.exportSeries("")
		f.onApply = func(host string) {
			f.Signals.ErrorRates[host] = health.Reading{IsKnown: true, After: test.failedCount * int64(spec.One) / test.requestCount}
			f.Signals.RequestCounts = map[string]int64{host: test.requestCount}
		}
		f.runFor(120)
		testsupport.AssertEqual(t, fmt.Sprint("reversal after ", test), f.Rollout.IsReversed, test.expectsReversal)
	}
}

func TestErrorRateIsNotMeasuredWithoutItsQuery(t *testing.T) {
	for signals, expected := range map[*spec.Signals]bool{{ErrorRate: "errors"}: true, {RequestsPerSecond: "requests"}: false} {
		f := newTestFleet(t, 6)
		f.exportSeries("")
		f.Policy.Signals = signals
		f.expectFinish(24)
		isMeasured := slices.ContainsFunc(f.Rollout.Checks, func(check plan.Check) bool { return check.Name == "error_rate" })
		testsupport.AssertEqual(t, fmt.Sprint("a measurement under ", signals), isMeasured, expected)
	}
}

func TestStageWaitsForTheWindowOfARuleThatItCannotExpand(t *testing.T) {
	f := newTestFleet(t, 3)
	f.exportSeries("api")
	f.Services, f.Signals.IsUnconfirmed, f.Signals.RuleWindow = []string{"api"}, map[string]bool{}, 5*time.Minute
	f.onApply = func(host string) { f.Signals.IsUnconfirmed[host] = true }
	f.runFor(400)
	testsupport.AssertEqual(t, "stages within the window", f.Rollout.StageCount, 1)
	f.onApply, f.Signals.IsUnconfirmed = func(string) {}, nil
	f.runFor(3000)
	testsupport.AssertEqual(t, f.describeState(), f.Rollout.Status, plan.StatusComplete)
}
