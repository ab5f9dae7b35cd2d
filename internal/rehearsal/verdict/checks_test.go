package verdict

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
)

const (
	testSpanCount    = 72
	testSpanRequests = 1_000_000_000_000_000 // A window of these times spec.One overflows 64 bits.
)

// newReport returns six hours on hostCount hosts, with errorRate in the spans from first to last.
func newReport(hostCount int64, errorRate spec.Ratio, first, last int) model.ServiceReport {
	spans := slices.Repeat([]model.SpanMetrics{{Requests: testSpanRequests, HostTicks: 30 * hostCount}}, testSpanCount)
	for index := first; index <= last; index++ {
		spans[index].FailedRequests = testSpanRequests / int64(spec.One) * int64(errorRate)
	}
	return model.ServiceReport{Spans: spans}
}

// newActiveReport returns a report on ten hosts with count activities on hostCount hosts each.
func newActiveReport(count, hostCount int, kinds ...model.RecordKind) model.ServiceReport {
	report := newReport(10, 0, 0, 0)
	for index := range count {
		report.Activities = append(report.Activities, model.Activity{Kind: kinds[index%len(kinds)], HostCount: hostCount, Total: 10})
	}
	return report
}

func TestEachCheckIsViolatedJustAboveItsLimit(t *testing.T) {
	margins := spec.NewDefaultMargins()
	for _, test := range []struct {
		check          Check
		buildReport    func(value int) model.ServiceReport
		control, limit int
	}{
		{CheckFailedRequests, func(rate int) model.ServiceReport { return newReport(10, spec.Ratio(rate), 0, 71) }, 40_000, 51_000},
		{CheckErrorSpike, func(rate int) model.ServiceReport { return newReport(10, spec.Ratio(rate), 9, 9) }, 0, 100_000},
		{CheckRecovery, func(rate int) model.ServiceReport { return newReport(10, spec.Ratio(rate), 66, 71) }, 10_000, 30_000},
		{CheckChurn, func(count int) model.ServiceReport {
			return newActiveReport(count, 1, model.RecordRestart, model.RecordReimage)
		}, 4, 14},
		{CheckOscillation, func(count int) model.ServiceReport {
			return newActiveReport(count+1, 2, model.RecordScaleUp, model.RecordScaleDown)
		}, 2, 10},
		{CheckCost, func(hosts int) model.ServiceReport { return newReport(int64(hosts), 0, 0, 0) }, 10, 16},
	} {
		for _, candidate := range []int{test.limit, test.limit + 1} {
			pair := servicePair{control: test.buildReport(test.control), candidate: test.buildReport(candidate), margins: &margins, duration: 6 * spec.Hour}
			all := pair.measureAll(0)
			measurement := all[slices.IndexFunc(all[:], func(m Measurement) bool { return m.Check == test.check })]
			if (measurement.ComputeScore() > spec.One) != (candidate > test.limit) {
				t.Errorf("control %d, candidate %d: measurement %+v, expected a limit of %d", test.control, candidate, measurement, test.limit)
			}
		}
	}
}

func TestASpikeThatOnlyMovesIsNoExcess(t *testing.T) {
	margins := spec.NewDefaultMargins()
	for lastSpan, expected := range map[int]spec.Ratio{40: 0, 41: 10 * spec.One} {
		pair := servicePair{control: newReport(10, spec.One, 5, 5), candidate: newReport(10, spec.One, 40, lastSpan), margins: &margins}
		if measurement := pair.measureErrorSpike(); measurement.ComputeScore() != expected {
			t.Errorf("spans 40 to %d: measurement is %+v, expected a score of %s", lastSpan, measurement, expected)
		}
	}
}

func TestExchangingTheRunsNegatesEveryScore(t *testing.T) {
	margins := spec.NewDefaultMargins()
	reports := rapid.Custom(func(t *rapid.T) model.ServiceReport {
		first := rapid.IntRange(0, 71).Draw(t, "first")
		rate := spec.Ratio(rapid.Int64Range(0, int64(spec.One)).Draw(t, "rate"))
		report := newReport(rapid.Int64Range(1, 30).Draw(t, "hosts"), rate, first, rapid.IntRange(first, 71).Draw(t, "last"))
		count := rapid.IntRange(0, 40).Draw(t, "activities")
		report.Activities = newActiveReport(count, 2, model.RecordRestart, model.RecordScaleUp, model.RecordScaleDown).Activities
		return report
	})
	rapid.Check(t, func(t *rapid.T) {
		pair := servicePair{control: reports.Draw(t, "control"), candidate: reports.Draw(t, "candidate"), margins: &margins, duration: 6 * spec.Hour}
		forward := pair.measureAll(0)
		pair.control, pair.candidate = pair.candidate, pair.control
		for index, reverse := range pair.measureAll(0) {
			if forward[index].ComputeScore() != -reverse.ComputeScore() {
				t.Fatalf("measurement is %+v, and in reverse %+v", forward[index], reverse)
			}
		}
	})
}

func TestReversalsNeedASwingOfTwoHosts(t *testing.T) {
	up, down := model.RecordScaleUp, model.RecordScaleDown
	if count := countReversals(newActiveReport(20, 1, up, down).Activities); count != 0 {
		t.Errorf("swings of one host have %d reversals, expected 0", count)
	}
	if count := countReversals(newActiveReport(20, 1, up, up, down, down).Activities); count != 9 {
		t.Errorf("swings of two single hosts have %d reversals, expected 9", count)
	}
}
