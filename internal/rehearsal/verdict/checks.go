package verdict

import (
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
)

const (
	// recoverySpanCount covers the last 30 minutes of a run.
	recoverySpanCount = int(int64(30*spec.Minute) / int64(model.SpanLength))
	ticksPerHour      = int64(spec.Hour) / int64(model.TickLength)
)

// NoService is the Measurement.Service of a check that applies to the whole run.
const NoService = -1

// Measurement is one check of one service in one pair of runs.
type Measurement struct {
	Check   Check `json:"check"`
	Service int   `json:"service"`
	// Control, Candidate and Limit are as in Violation.
	Control   spec.Ratio `json:"control"`
	Candidate spec.Ratio `json:"candidate"`
	Limit     spec.Ratio `json:"limit"`
	// Allowance is the part of Limit beyond the check's margin.
	Allowance spec.Ratio `json:"allowance,omitempty"`
	// Span is, for failed_requests and error_spike, the span with the service's largest excess of errors.
	Span int `json:"span,omitempty"`
	// IsPooled marks a violation that one of any other service, also pooled, can confirm.
	IsPooled bool `json:"pooled,omitempty"`
	// IsInLargeGroup marks a violation of one among so many equally changed services that chance
	// makes some of them severe several times in a row.
	IsInLargeGroup bool `json:"large_group,omitempty"`
}

// IsViolated reports whether the candidate exceeds the margin.
func (m *Measurement) IsViolated() bool { return m.Candidate > m.Limit }

// GetSeverity returns the candidate's excess over the control in units of the margin, or 0 without an excess.
func (m *Measurement) GetSeverity() spec.Ratio {
	return divide(int64(m.Candidate-m.Control), int64(m.Limit-m.Control))
}

// getRawSeverity is GetSeverity without the allowance.
func (m *Measurement) getRawSeverity() spec.Ratio {
	return divide(int64(m.Candidate-m.Control), int64(m.Limit-m.Allowance-m.Control))
}

func (m *Measurement) raiseLimit(allowance spec.Ratio) {
	m.Limit += allowance
	m.Allowance += allowance
}

// divide returns numerator/denominator. It treats a negative numerator as 0 and a denominator below 1 as 1.
func divide(numerator, denominator int64) spec.Ratio {
	return spec.Ratio(fixed.Value(max(numerator, 0)).MulDiv(int64(spec.One), max(denominator, 1)))
}

func multiply(value, factor spec.Ratio) spec.Ratio {
	return spec.Ratio(fixed.Value(value).MulDiv(int64(factor), int64(spec.One)))
}

func convertCount(count int) spec.Ratio { return spec.Ratio(count) * spec.One }

// servicePair is the input of the checks of one service.
type servicePair struct {
	control, candidate model.ServiceReport
	margins            *spec.Margins
	duration           spec.Duration
	// raisedMinHosts is autoscaler.min_hosts if the change raises it, and otherwise 0.
	raisedMinHosts int
}

func (p *servicePair) measureAll() [6]Measurement {
	failed, spike := p.measureFailedRequests(), p.measureErrorSpike()
	failed.Span = spike.Span
	return [...]Measurement{failed, spike, p.measureRecovery(), p.measureChurn(), p.measureOscillation(), p.measureCost()}
}

// appendExcesses appends the measurements in which the candidate is worse than the control.
func (p *servicePair) appendExcesses(measurements []Measurement, service int) []Measurement {
	for _, measurement := range p.measureAll() {
		if measurement.Candidate > measurement.Control {
			measurement.Service = service
			measurements = append(measurements, measurement)
		}
	}
	return measurements
}

func computeErrorRate(spans []model.SpanMetrics) spec.Ratio {
	var failed, requests int64
	for _, span := range spans {
		failed += span.FailedRequests
		requests += span.Requests
	}
	return divide(failed, requests)
}

func (p *servicePair) measureFailedRequests() Measurement {
	control, margin := computeErrorRate(p.control.Spans), p.margins.FailedRequests
	return Measurement{
		Check: CheckFailedRequests, Control: control, Candidate: computeErrorRate(p.candidate.Spans),
		Limit: multiply(control, margin.Factor) + margin.Fraction,
	}
}

func (p *servicePair) measureErrorSpike() Measurement {
	worst := Measurement{Check: CheckErrorSpike}
	for index, span := range p.candidate.Spans {
		if span.FailedRequests <= p.control.Spans[index].FailedRequests {
			continue
		}
		control, candidate := computeErrorRate(p.control.Spans[index:index+1]), divide(span.FailedRequests, span.Requests)
		if candidate-control > worst.Candidate-worst.Control {
			worst.Control, worst.Candidate, worst.Span = control, candidate, index
		}
	}
	worst.Limit = worst.Control + p.margins.ErrorSpike.Rate
	return worst
}

func computeFinalErrorRate(spans []model.SpanMetrics) spec.Ratio {
	return computeErrorRate(spans[max(0, len(spans)-recoverySpanCount):])
}

func (p *servicePair) measureRecovery() Measurement {
	control := computeFinalErrorRate(p.control.Spans)
	return Measurement{
		Check: CheckRecovery, Control: control, Candidate: computeFinalErrorRate(p.candidate.Spans),
		Limit: control + p.margins.Recovery.Rate,
	}
}

// countHosts sums the host counts of the activities whose kind is from first to last.
func countHosts(activities []model.Activity, first, last model.RecordKind) (count int) {
	for index := range activities {
		if activity := &activities[index]; activity.Kind >= first && activity.Kind <= last {
			count += activity.HostCount
		}
	}
	return count
}

func (p *servicePair) measureChurn() Measurement {
	margin := p.margins.Churn
	control := convertCount(countHosts(p.control.Activities, model.RecordRestart, model.RecordReimage))
	hostCount := divide(sumHostTicks(p.control.Spans), countTicks(p.duration))
	return Measurement{
		Check: CheckChurn, Control: control,
		Candidate: convertCount(countHosts(p.candidate.Activities, model.RecordRestart, model.RecordReimage)),
		Limit:     multiply(control, margin.Factor) + multiply(hostCount, margin.PerHost) + convertCount(margin.Count),
	}
}

// getSizeChange returns the hosts that an activity adds to the size that the autoscaler asks for.
func getSizeChange(activity *model.Activity) int {
	switch activity.Kind {
	case model.RecordScaleUp:
		return activity.HostCount
	case model.RecordScaleDown:
		return -activity.HostCount
	}
	return 0
}

// countReversals counts how often the size moves back by two or more hosts from an extreme. A
// single host is the rounding step of a small service.
func countReversals(activities []model.Activity) (count int) {
	var size, lowest, highest, direction int
	for index := range activities {
		size += getSizeChange(&activities[index])
		lowest, highest = min(lowest, size), max(highest, size)
		switch {
		case direction <= 0 && size-lowest > 1:
			direction, highest, count = 1, size, count+1
		case direction >= 0 && highest-size > 1:
			direction, lowest, count = -1, size, count+1
		}
	}
	return max(0, count-1)
}

func (p *servicePair) measureOscillation() Measurement {
	control, margin := convertCount(countReversals(p.control.Activities)), p.margins.Oscillation
	return Measurement{
		Check: CheckOscillation, Control: control, Candidate: convertCount(countReversals(p.candidate.Activities)),
		Limit: multiply(control, margin.Factor) + convertCount(margin.Count),
	}
}

func sumHostTicks(spans []model.SpanMetrics) (sum int64) {
	for _, span := range spans {
		sum += span.HostTicks
	}
	return sum
}

func countTicks(duration spec.Duration) int64 {
	return (int64(duration) + int64(model.TickLength) - 1) / int64(model.TickLength)
}

// countSpanTicks returns the length of a span. The last span of a window may be short.
func countSpanTicks(span int, duration spec.Duration) int64 {
	const spanLength = spec.Duration(model.SpanLength)
	return countTicks(min(spanLength, duration-spec.Duration(span)*spanLength))
}

// computeHostHours charges for the hosts that the autoscaler asks for, if those are more than it
// gets. Otherwise a fleet without spares would make any request free.
func computeHostHours(report *model.ServiceReport, duration spec.Duration) spec.Ratio {
	var requestedTicks int64
	isFirst := true
	for index := range report.Activities {
		activity := &report.Activities[index]
		if change := getSizeChange(activity); change != 0 {
			if isFirst {
				requestedTicks, isFirst = int64(activity.Total)*countTicks(duration), false
			}
			requestedTicks += int64(change) * countTicks(duration-spec.Duration(activity.Time))
		}
	}
	return divide(max(requestedTicks, sumHostTicks(report.Spans)), ticksPerHour)
}

func (p *servicePair) measureCost() Measurement {
	var exemptTicks int64
	for index, span := range p.control.Spans {
		exemptTicks += max(0, int64(p.raisedMinHosts)*countSpanTicks(index, p.duration)-span.HostTicks)
	}
	control, margin := computeHostHours(&p.control, p.duration), p.margins.Cost
	return Measurement{
		Check: CheckCost, Control: control, Candidate: computeHostHours(&p.candidate, p.duration),
		Limit: multiply(control, margin.Factor) + divide(exemptTicks+int64(margin.Hosts)*countTicks(p.duration), ticksPerHour),
	}
}
