package model

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/sim"
)

// SpanMetrics describes one service during one span of SpanLength.
type SpanMetrics struct {
	// Requests is the recorded demand, summed over the ticks; it is equal in all runs of a snapshot.
	// FailedRequests weights each tick's demand by its error rate beyond the recording's.
	Requests, FailedRequests int64
	// OfferedRequests counts the first attempts that arrived, in the unit of Requests.
	OfferedRequests int64
	// HostTicks sums the provisioned hosts over the ticks.
	HostTicks int64
	// Utilization is the mean CPU utilization of the serving hosts, if RunSpec.MeasureUtilization is set.
	Utilization spec.Ratio
}

// ServiceReport is the decoded output of one service LP.
type ServiceReport struct {
	Spans []SpanMetrics
	// Activities is sorted by time.
	Activities []Activity
}

// GetServiceLP returns the LP of the service with the given index in the snapshot.
func GetServiceLP(service int) sim.LPID { return sim.LPID(service) }

// DecodeService decodes the records of one service LP.
func (p *Prepared) DecodeService(service int, records ServiceRecords) (report ServiceReport) {
	p.DecodeServiceInto(service, records, &report)
	return report
}

// DecodeServiceInto is DecodeService for a loop over many services: it reuses the memory of report.
func (p *Prepared) DecodeServiceInto(service int, records ServiceRecords, report *ServiceReport) {
	recording := &p.services[service]
	report.Spans, report.Activities = slices.Grow(report.Spans[:0], len(recording.spans)), report.Activities[:0]
	for span := range recording.spans {
		report.Spans = append(report.Spans, SpanMetrics{Requests: recording.spans[span].Requests})
	}
	hostCount, countedUntil := int64(recording.initialHostCount), tick(0)
	addHostTicks := func(until tick) {
		for countedUntil < until {
			end := min(until, (countedUntil/spanTicks+1)*spanTicks)
			report.Spans[countedUntil/spanTicks].HostTicks += hostCount * int64(end-countedUntil)
			countedUntil = end
		}
	}
	for record := range sim.RecordLog(records).All() {
		switch RecordKind(record.Kind) {
		case RecordErrors:
			report.Spans[record.Time/SpanLength].FailedRequests = record.Values[0]
		case RecordUtilization:
			report.Spans[record.Values[1]].Utilization = spec.Ratio(record.Values[0])
		case RecordHostCount:
			addHostTicks(tick(record.Time / TickLength))
			hostCount = record.Values[0]
		default:
			if activity, ok := DecodeActivity(&record); ok {
				report.Activities = append(report.Activities, activity)
			}
		}
	}
	addHostTicks(p.tickCount)
}

// GetRecordedSpans returns the metrics of the recording itself. The result is read-only.
func (p *Prepared) GetRecordedSpans(service int) []SpanMetrics { return p.services[service].spans }

// RolloutStatus is the state of the simulated rollout.
type RolloutStatus uint8

// The rollout statuses. As planned, spec.ModeStaged ends in RolloutCompleted and spec.ModeReverted
// in RolloutReverted with GateFailed false.
const (
	RolloutNone RolloutStatus = iota // a control run, or spec.ModeDeployed
	RolloutRunning
	RolloutCompleted
	RolloutReversing
	RolloutReverted
)

// String returns the status's name.
func (s RolloutStatus) String() string {
	return [...]string{"none", "running", "completed", "reversing", "reverted"}[s]
}

// RolloutOutcome is the last state of the simulated rollout.
type RolloutOutcome struct {
	Status RolloutStatus
	// Time is when the rollout last changed status or stage.
	Time          sim.Time
	StagesStarted int
	// GateFailed is true if the pusher's health gate started the rollback. Service is then the
	// service with the largest ErrorIncrease.
	GateFailed    bool
	Service       int
	ErrorIncrease spec.Ratio
}

// GetDistributorLP returns the LP that distributes config and membership pushes.
func (p *Prepared) GetDistributorLP() sim.LPID { return sim.LPID(len(p.services) + len(p.zones)) }

// DecodeRollout decodes the records of the distributor LP.
func DecodeRollout(records sim.RecordLog) RolloutOutcome {
	var outcome RolloutOutcome
	for record := range records.All() {
		if values := &record.Values; RecordKind(record.Kind) == RecordRollout {
			outcome = RolloutOutcome{
				Time: record.Time, Status: RolloutStatus(values[0]), StagesStarted: int(values[1]),
				GateFailed: values[2] != 0, Service: int(values[3]), ErrorIncrease: spec.Ratio(values[4]),
			}
		}
	}
	return outcome
}
