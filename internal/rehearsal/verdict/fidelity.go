package verdict

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
)

// UtilizationTolerance is the mean utilization error up to which a replay follows its recording.
const UtilizationTolerance = spec.One / 50

// Fidelity compares a replay without change or fault with the recording.
type Fidelity struct {
	Snapshot string `json:"snapshot"`
	// FollowsRecording is true if MeanUtilizationError is within UtilizationTolerance.
	FollowsRecording bool `json:"follows_recording"`
	// MeanUtilizationError is the unweighted mean over the services.
	MeanUtilizationError spec.Ratio `json:"mean_utilization_error"`
	// HostCountError is the sum of the services' errors, as a fraction of the recorded hosts.
	HostCountError        spec.Ratio `json:"host_count_error"`
	ServicesOverTolerance int        `json:"services_over_tolerance"`
	RecordedFailures      int        `json:"recorded_failures"`
	SimulatedRepairs      int        `json:"simulated_repairs"`
	// Services is sorted by descending utilization error.
	Services []ServiceFidelity `json:"services"`
}

// MeasureFidelity compares the recording with a run that had RunSpec.MeasureUtilization set.
func MeasureFidelity(prepared *model.Prepared, replay *model.Result) *Fidelity {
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
		fidelity.Services = append(fidelity.Services, service)
	}
	fidelity.MeanUtilizationError = utilizationError / spec.Ratio(max(1, len(fidelity.Services)))
	fidelity.HostCountError = divide(int64(hostCountError), int64(recordedHosts))
	fidelity.FollowsRecording = fidelity.MeanUtilizationError <= UtilizationTolerance
	slices.SortStableFunc(fidelity.Services, func(a, b ServiceFidelity) int { return cmp.Compare(b.UtilizationError, a.UtilizationError) })
	return fidelity
}

func measureServiceFidelity(prepared *model.Prepared, index int, report model.ServiceReport) ServiceFidelity {
	source, duration := &prepared.Snapshot.Services[index], prepared.Snapshot.Duration()
	recordedSpans, tickCount := prepared.GetRecordedSpans(index), countTicks(duration)
	var recordedSum, simulatedSum, errorSum spec.Ratio
	var hostTickError int64
	for span, recorded := range recordedSpans {
		simulated, weight := report.Spans[span], spec.Ratio(countSpanTicks(span, duration))
		recordedSum += weight * recorded.Utilization
		simulatedSum += weight * simulated.Utilization
		errorSum += weight * max(recorded.Utilization-simulated.Utilization, simulated.Utilization-recorded.Utilization)
		hostTickError += max(recorded.HostTicks-simulated.HostTicks, simulated.HostTicks-recorded.HostTicks)
	}
	return ServiceFidelity{
		Service:              source.Name,
		RecordedUtilization:  recordedSum / spec.Ratio(tickCount),
		SimulatedUtilization: simulatedSum / spec.Ratio(tickCount),
		UtilizationError:     errorSum / spec.Ratio(tickCount),
		RecordedHosts:        divide(sumHostTicks(recordedSpans), tickCount),
		SimulatedHosts:       divide(sumHostTicks(report.Spans), tickCount),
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
