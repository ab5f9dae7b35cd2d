package verdict

import (
	"cmp"
	"slices"
	"sync"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
)

// Limits on the lists in a verdict, which keep a ledger entry small.
const (
	maxViolationCount          = 20
	maxWeaknessCount           = 5
	maxInteractionCount        = 6
	maxInteractionServiceCount = 8
	maxFidelityCount           = 10
)

// Judge compares runs of one change on one snapshot with their controls.
type Judge struct {
	prepared  *model.Prepared
	change    *spec.Change
	margins   spec.Margins
	getGroups func() model.EffectGroups
}

// NewJudge returns the judge of a change that is valid for the prepared snapshot.
func NewJudge(prepared *model.Prepared, change *spec.Change) *Judge {
	return &Judge{
		prepared: prepared, change: change, margins: prepared.Snapshot.Config.GetMargins(),
		getGroups: sync.OnceValue(func() model.EffectGroups { return prepared.GroupByEffect(change) }),
	}
}

func getRecords(result *sim.Result, service int) sim.RecordLog {
	return result.LPs[model.GetServiceLP(service)].Records
}

func (j *Judge) isChanged(service int) bool {
	return j.change.TargetsService(j.prepared.Snapshot.Services[service].Name)
}

// isNamed reports whether the change is narrow and lists the service.
func (j *Judge) isNamed(service int) bool { return !j.change.IsBroad() && j.isChanged(service) }

func (j *Judge) getServiceName(service int) string {
	if service == NoService {
		return ""
	}
	return j.prepared.Snapshot.Services[service].Name
}

// findRaisedMinHosts returns the service's autoscaler.min_hosts if the change raises it, and otherwise 0.
func (j *Judge) findRaisedMinHosts(service int) int {
	if !j.isChanged(service) {
		return 0
	}
	before, after, err := j.prepared.ResolveEdit(service, j.change.GetEdit(j.prepared.Snapshot.Services[service].Name, ""))
	if err != nil || after.Autoscaler.MinHosts <= before.Autoscaler.MinHosts {
		return 0
	}
	return after.Autoscaler.MinHosts
}

// CheckRollout returns a violated measurement if the push of a run in the given mode did not finish as planned.
func (j *Judge) CheckRollout(run *sim.Result, mode spec.ChangeMode) (measurement Measurement, isViolated bool) {
	outcome := model.DecodeRollout(run.LPs[j.prepared.GetDistributorLP()].Records)
	expected := model.RolloutCompleted
	if mode == spec.ModeReverted {
		expected = model.RolloutReverted
	}
	measurement = Measurement{Check: CheckRollout, Service: NoService, Candidate: spec.One}
	if outcome.GateFailed {
		measurement.Service = outcome.Service
	} else if names := j.change.Services.Names; len(names) > 0 {
		measurement.Service, _ = j.prepared.Snapshot.FindService(slices.Min(names))
	}
	return measurement, outcome.Status != expected || outcome.GateFailed
}

// CheckFailures returns a violated measurement for each LP that exceeded the event budget. Any other
// failure of an LP is an error, because the run is then no evidence for or against the change.
func (j *Judge) CheckFailures(run *sim.Result) (measurements []Measurement, err error) {
	for index := 0; index < len(run.LPs) && run.Failure != nil; index++ {
		failure := run.LPs[index].Failure
		if failure == nil {
			continue
		}
		if failure.Cause != sim.FailureEventBudget {
			return nil, failure
		}
		measurement := Measurement{Check: CheckEventBudget, Service: NoService, Candidate: spec.One}
		if index < len(j.prepared.Snapshot.Services) {
			measurement.Service = index
		}
		measurements = append(measurements, measurement)
	}
	return measurements, nil
}

// BuildVerdict returns the verdict for the runs of replicate 0 and the confirmed measurements.
func (j *Judge) BuildVerdict(scenario *spec.Scenario, control *Control, candidate *sim.Result, confirmed []Measurement) Verdict {
	summary := control.getSummary(j.prepared)
	result := Verdict{
		Scenario: scenario.Name, Result: Pass, ScenarioDigest: scenario.Digest(), ModelVersion: model.Version,
		TraceDigest: candidate.Digest.String(), ControlDigest: control.Result.Digest.String(),
		Violations: []Violation{}, ViolationCount: len(confirmed),
		Interactions: j.findInteractions(control.Result, candidate, confirmed),
		Weaknesses:   summary.weaknesses, WeaknessCount: summary.weaknessCount,
		Notes: j.describeSaturation(summary),
	}
	confirmed = slices.Clone(confirmed)
	slices.SortStableFunc(confirmed, func(a, b Measurement) int {
		return cmp.Or(cmp.Compare(j.getListRank(&a), j.getListRank(&b)), compareSeverity(a, b))
	})
	for _, m := range truncate(confirmed, maxViolationCount) {
		result.Result = Fail
		result.Violations = append(result.Violations, Violation{m.Check, j.getServiceName(m.Service), m.Control, m.Candidate, m.Limit})
	}
	return result
}

// getListRank orders violations: those of the whole run, those of changed services, then the others.
func (j *Judge) getListRank(measurement *Measurement) int {
	switch {
	case measurement.Check == CheckRollout || measurement.Check == CheckEventBudget:
		return 0
	case j.isChanged(measurement.Service):
		return 1
	}
	return 2
}

func compareSeverity(a, b Measurement) int { return cmp.Compare(b.GetSeverity(), a.GetSeverity()) }

func truncate[T any](values []T, limit int) []T { return values[:min(len(values), limit)] }
