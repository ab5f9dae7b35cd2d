package verdict

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
)

// The errors up to which the replay of a fleet, or of one service, follows its recording.
const (
	UtilizationTolerance = spec.One / 50
	hostCountTolerance   = spec.One / 20

	serviceUtilizationTolerance = spec.One / 10
	serviceHostCountTolerance   = spec.One / 5
)

// Fidelity compares a replay without change or fault with the recording.
type Fidelity struct {
	Snapshot string `json:"snapshot"`
	// FollowsRecording is true if the fleet's utilization, host count and repairs are all within their tolerances.
	FollowsRecording bool `json:"follows_recording"`
	// MeanUtilizationError is the unweighted mean over the services.
	MeanUtilizationError spec.Ratio `json:"mean_utilization_error"`
	// HostCountError is the sum of the services' errors, as a fraction of the recorded hosts.
	HostCountError        spec.Ratio `json:"host_count_error"`
	ServicesOverTolerance int        `json:"services_over_tolerance"`
	RecordedFailures      int        `json:"recorded_failures"`
	SimulatedRepairs      int        `json:"simulated_repairs"`
	// DeviatingServiceCount counts the services with a ServiceFidelity.Deviation.
	DeviatingServiceCount int `json:"deviating_service_count"`
	// Services has the deviating services first, and is otherwise sorted by descending utilization error.
	Services []ServiceFidelity `json:"services"`
}

func measureFidelity(prepared *model.Prepared, replay *model.Result) *Fidelity {
	fidelity := &Fidelity{Snapshot: prepared.Snapshot.ID}
	var utilizationError, hostCountError, recordedHosts spec.Ratio
	for index := range prepared.Snapshot.Services {
		service := measureServiceFidelity(prepared, index, prepared.DecodeService(index, replay.GetRecords(index)))
		utilizationError += service.UtilizationError
		hostCountError += service.HostCountError
		recordedHosts += service.RecordedHosts
		fidelity.RecordedFailures += service.RecordedFailures
		fidelity.SimulatedRepairs += service.SimulatedRepairs
		if service.UtilizationError > UtilizationTolerance {
			fidelity.ServicesOverTolerance++
		}
		service.Deviation = describeDeviation(&service)
		if service.Deviation != "" {
			fidelity.DeviatingServiceCount++
		}
		fidelity.Services = append(fidelity.Services, service)
	}
	fidelity.MeanUtilizationError = utilizationError / spec.Ratio(max(1, len(fidelity.Services)))
	fidelity.HostCountError = divide(int64(hostCountError), int64(recordedHosts))
	fidelity.FollowsRecording = fidelity.MeanUtilizationError <= UtilizationTolerance && fidelity.HostCountError <= hostCountTolerance &&
		!hasExcessRepairs(fidelity.SimulatedRepairs, fidelity.RecordedFailures, recordedHosts/50)
	slices.SortStableFunc(fidelity.Services, func(a, b ServiceFidelity) int {
		return cmp.Or(cmp.Compare(min(len(b.Deviation), 1), min(len(a.Deviation), 1)), cmp.Compare(b.UtilizationError, a.UtilizationError))
	})
	return fidelity
}

// hasExcessRepairs allows two repairs for each recorded failure, and extraCount more. Fewer repairs than failures
// are no deviation, because a supervisor restarts most processes.
func hasExcessRepairs(repairCount, failureCount int, extraCount spec.Ratio) bool {
	return convertCount(repairCount) > convertCount(2*failureCount+2)+extraCount
}

func describeDeviation(f *ServiceFidelity) string {
	switch {
	case f.HostCountError > max(spec.One, multiply(f.RecordedHosts, serviceHostCountTolerance)):
		return fmt.Sprintf("its host count is off by %s of %s hosts", roundUp(f.HostCountError), roundUp(f.RecordedHosts))
	case hasExcessRepairs(f.SimulatedRepairs, f.RecordedFailures, f.RecordedHosts/2):
		return fmt.Sprintf("it has %d repairs for %d recorded failures", f.SimulatedRepairs, f.RecordedFailures)
	case f.UtilizationError > serviceUtilizationTolerance:
		return fmt.Sprintf("its utilization is off by %s points", roundUp(100*f.UtilizationError))
	}
	return ""
}

func measureServiceFidelity(prepared *model.Prepared, index int, report model.ServiceReport) ServiceFidelity {
	return measureFidelityBetween(prepared, index, report, 0, prepared.Snapshot.Duration())
}

// measureFidelityBetween compares the spans that start from start to before end, and the repairs of the whole run.
func measureFidelityBetween(prepared *model.Prepared, index int, report model.ServiceReport, start, end spec.Duration) ServiceFidelity {
	source, duration := &prepared.Snapshot.Services[index], prepared.Snapshot.Duration()
	findSpan := func(at spec.Duration) int {
		return int((at + spec.Duration(model.SpanLength) - 1) / spec.Duration(model.SpanLength))
	}
	firstSpan := min(findSpan(start), findSpan(end)-1)
	recordedSpans, simulatedSpans := prepared.GetRecordedSpans(index)[firstSpan:findSpan(end)], report.Spans[firstSpan:findSpan(end)]
	var recordedSum, simulatedSum, errorSum spec.Ratio
	var hostTickError, tickCount int64
	for span, recorded := range recordedSpans {
		simulated, weight := simulatedSpans[span], spec.Ratio(countSpanTicks(firstSpan+span, duration))
		tickCount += int64(weight)
		recordedSum += weight * recorded.Utilization
		simulatedSum += weight * simulated.Utilization
		errorSum += weight * max(recorded.Utilization-simulated.Utilization, simulated.Utilization-recorded.Utilization)
		hostTickError += max(recorded.HostTicks-simulated.HostTicks, simulated.HostTicks-recorded.HostTicks)
	}
	if prepared.Snapshot.Config.Imported[source.Name][spec.FollowsNodesKey] != "" {
		hostTickError = 0 // No controller of the service determines its size.
	}
	return ServiceFidelity{
		Service:              source.Name,
		RecordedUtilization:  recordedSum / spec.Ratio(tickCount),
		SimulatedUtilization: simulatedSum / spec.Ratio(tickCount),
		UtilizationError:     errorSum / spec.Ratio(tickCount),
		RecordedHosts:        divide(sumHostTicks(recordedSpans), tickCount),
		SimulatedHosts:       divide(sumHostTicks(simulatedSpans), tickCount),
		HostCountError:       divide(hostTickError, tickCount),
		RecordedFailures:     len(source.Failures),
		SimulatedRepairs:     countHosts(report.Activities, model.RecordRestart, model.RecordReimage, model.RecordReplace),
	}
}

// ListChanged returns the changed services with the largest utilization errors.
func (f *Fidelity) ListChanged(change *spec.Change) (services []ServiceFidelity) {
	for _, service := range f.Services {
		if len(services) < maxFidelityCount && change.TargetsService(service.Service) {
			services = append(services, service)
		}
	}
	return services
}
