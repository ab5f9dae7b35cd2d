package verdict

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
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
		report.Activities = append(report.Activities, model.Activity{Kind: kinds[index%len(kinds)], HostCount: hostCount})
	}
	return report
}

func TestEachCheckIsViolatedJustAboveItsLimit(t *testing.T) {
	margins := spec.NewDefaultMargins()
	for _, test := range []struct {
		check          Check
		buildReport    func(value int) model.ServiceReport
		control, limit int
		raisedMinHosts int
	}{
		{CheckFailedRequests, func(rate int) model.ServiceReport { return newReport(10, spec.Ratio(rate), 0, 71) }, 40_000, 51_000, 0},
		{CheckErrorSpike, func(rate int) model.ServiceReport { return newReport(10, spec.Ratio(rate), 9, 9) }, 0, 100_000, 0},
		{CheckRecovery, func(rate int) model.ServiceReport { return newReport(10, spec.Ratio(rate), 66, 71) }, 10_000, 30_000, 0},
		{CheckChurn, func(count int) model.ServiceReport {
			return newActiveReport(count, 1, model.RecordRestart, model.RecordReimage)
		}, 4, 14, 0},
		{CheckOscillation, func(count int) model.ServiceReport {
			return newActiveReport(count+1, 2, model.RecordScaleUp, model.RecordScaleDown)
		}, 2, 10, 0},
		{CheckCost, func(hosts int) model.ServiceReport { return newReport(int64(hosts), 0, 0, 0) }, 10, 16, 0},
		{CheckCost, func(hosts int) model.ServiceReport { return newReport(int64(hosts), 0, 0, 0) }, 10, 36, 30},
	} {
		for _, candidate := range []int{test.limit, test.limit + 1} {
			pair := servicePair{test.buildReport(test.control), test.buildReport(candidate), &margins, 6 * spec.Hour, test.raisedMinHosts}
			all := pair.measureAll()
			measurement := all[slices.IndexFunc(all[:], func(m Measurement) bool { return m.Check == test.check })]
			if measurement.IsViolated() != (candidate > test.limit) {
				t.Errorf("control %d, candidate %d: measurement %+v, expected a limit of %d", test.control, candidate, measurement, test.limit)
			}
		}
	}
}

func TestErrorSpikeComparesEqualTimes(t *testing.T) {
	margins := spec.NewDefaultMargins()
	pair := servicePair{control: newReport(10, spec.One, 5, 5), candidate: newReport(10, spec.One/2, 40, 40), margins: &margins}
	if measurement := pair.measureErrorSpike(); measurement.Control != 0 || measurement.Candidate != spec.One/2 {
		t.Errorf("measurement is %+v: an earlier spike of the control must not hide the candidate's", measurement)
	}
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
