package rollout

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/health"
	"github.com/kobaltline/twin/test/testsupport"
)

// exportSeries gives each host whose name starts with prefix a series without errors.
func (f *testFleet) exportSeries(prefix string) {
	f.Signals = &Signals{ErrorRates: map[string]health.Reading{}, IsMissing: map[string]bool{}}
	for name := range f.agents {
		if strings.HasPrefix(name, prefix) {
			f.Signals.ErrorRates[name] = health.Reading{IsKnown: true}
		}
	}
}

func (f *testFleet) stopSamples(host string) {
	f.Signals.ErrorRates[host], f.Signals.IsMissing[host] = health.Reading{}, true
}

func TestServiceWithoutSeriesNeedsAnExemptionOrAnApproval(t *testing.T) {
	for name, exempt := range map[string]func(*testFleet){
		"name":     func(f *testFleet) { f.Policy.Signals.ExemptServices = []string{"web"} },
		"pattern":  func(f *testFleet) { f.Policy.Signals.ExemptServices = []string{"w*"} },
		"approval": func(f *testFleet) { f.Rollout.UnmonitoredServices = []string{"web"} },
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, 6)
			f.exportSeries("api")
			f.expectRun(1000, "0s stage 6", `no updated host of service "web" has a current sample`)
			exempt(f)
			f.runFor(1000)
			testsupport.AssertEqual(t, "outcome and IsReversing", []any{f.Rollout.Outcome, f.Rollout.IsReversing}, []any{OutcomeComplete, false})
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
	f.expectRun(1000, "0s stage 6", `no updated host of service "web" has a current sample`)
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
			testsupport.AssertEqual(t, "IsReversing and listed hosts", []any{f.Rollout.IsReversing, len(f.Records)}, []any{true, 2})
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
