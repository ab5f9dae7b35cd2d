package stagesim

import (
	"maps"
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestStageOutlastsItsTimeoutWhileItsHostsAreServedSlowly(t *testing.T) {
	f := newTestFleet(t, 6)
	f.isCutOff = true
	f.runFor(106)
	for _, host := range slices.Sorted(maps.Keys(f.Records))[1:] {
		f.runFor(8)
		write := f.sendReport(f.reports[host])
		if write == nil {
			t.Fatalf("%s gets no permit at %d s", host, f.seconds)
		}
		f.applyPermit(f.reports[host], write)
	}
	f.runFor(20)
	testsupport.AssertEqual(t, "phase once only a silent host remains", f.state.ListStages()[0].Phase, plan.PhaseBaking)
}

func TestStageWaitsForASlowLeaderButNotForever(t *testing.T) {
	f := newTestFleet(t, 6)
	f.isCutOff = true
	for f.runFor(1); f.state.ListStages()[0].Phase == plan.PhaseApplying && f.seconds < 1000; f.runFor(1) {
		f.seconds += 4 // The leader's commits take that long.
	}
	testsupport.AssertEqual(t, "time of the timeout", f.seconds, 601)
}
