// Package oracle labels a change as harmful or harmless from many paired replicates. It shares no code with the
// verdict rule and none of its replicates: it compares plain means, in floating point, with the documented margins.
package oracle

import (
	"context"
	"math"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

const (
	firstReplicate = 1000
	// A scenario gets replicateCount pairs, unless no mean of the first screeningCount reaches screeningScore margins.
	screeningCount, replicateCount = 6, 32
	screeningScore                 = 0.3
	// Harm is a mean that exceeds the margin by harmfulErrorCount standard errors. A harmless change has no mean that
	// is above harmlessScore margins and also more than unclearErrorCount standard errors above 0.
	harmfulErrorCount, unclearErrorCount = 3, 2
	harmlessScore                        = 0.5
	// maxRestartMinutes is the longest outage that the restarts of an inert push may cause and still excuse.
	maxRestartMinutes = 10
)

// Label is the oracle's answer.
type Label string

// The labels.
const (
	Harmless Label = "harmless"
	Unclear  Label = "unclear"
	Harmful  Label = "harmful"
)

// Finding is the label of a change, with the mean that decided it.
type Finding struct {
	Label    Label  `json:"label"`
	Scenario string `json:"scenario,omitempty"`
	Service  string `json:"service,omitempty"`
	Check    string `json:"check,omitempty"`
	// Score is the mean excess in margins.
	Score         float64 `json:"score"`
	StandardError float64 `json:"standard_error"`
}

// SelectWorse returns the finding with the worse label, or else with the higher score.
func SelectWorse(a, b Finding) Finding {
	labels := []Label{Harmless, Unclear, Harmful}
	if rankA, rankB := slices.Index(labels, a.Label), slices.Index(labels, b.Label); rankB > rankA || rankB == rankA && b.Score > a.Score {
		return b
	}
	return a
}

// Oracle labels changes of one fleet, which must have the default margins.
type Oracle struct {
	Fleet    *rehearsal.Fleet
	Executor rehearsal.Executor
	// OmitsLoadJitter gives every replicate the recorded load.
	OmitsLoadJitter bool
}

// series sums one service's differences over replicates.
type series struct {
	differenceCount          float64
	hostCount, overloadRate  float64
	control, excess, squares [checkCount]float64
}

// sample holds the series of the services that differed in some replicate.
type sample map[int]*series

// JudgeScenario labels a change by one scenario.
func (o *Oracle) JudgeScenario(ctx context.Context, change *spec.Change, source *spec.Scenario) (Finding, error) {
	return o.JudgeWithFaultsOf(ctx, change, change, 0, source)
}

// JudgeWithFaultsOf labels a change by the faults that a scenario has for other, or for its part with a number above 0.
func (o *Oracle) JudgeWithFaultsOf(ctx context.Context, change, other *spec.Change, part int, source *spec.Scenario) (Finding, error) {
	request, err := o.Fleet.PlanPart(other, source, part)
	if err != nil {
		return Finding{}, err
	}
	run, changed, inert := request.RunSpec, sample{}, sample{}
	run.Change = change
	if err := o.addReplicates(ctx, changed, run, source, 0, screeningCount); err != nil {
		return Finding{}, err
	}
	if finding := o.findWorst(change, changed, inert, screeningCount); finding.Score < screeningScore {
		return Finding{Label: Harmless}, nil
	}
	if err := o.addReplicates(ctx, changed, run, source, screeningCount, replicateCount); err != nil {
		return Finding{}, err
	}
	reloadsHosts := slices.ContainsFunc(change.ListKeys(), func(key string) bool { return !spec.IsControllerKey(key) })
	if run.Mode != spec.ModeDeployed && reloadsHosts {
		run.Change = &spec.Change{Services: change.Services, Rollout: change.Rollout}
		if run.Mode == spec.ModeStaged && len(run.Faults) == 0 {
			run.Change.Rollout = []spec.Stage{{Budget: spec.Budget{Fraction: spec.One / 50}, Bake: 10 * spec.Minute}}
		}
		err = o.addReplicates(ctx, inert, run, source, 0, replicateCount)
	}
	finding := o.findWorst(change, changed, inert, replicateCount)
	finding.Scenario = source.Name
	return finding, err
}

func (o *Oracle) getWindowHours() float64 {
	return float64(o.Fleet.Snapshot.Duration()) / float64(spec.Hour)
}

func (o *Oracle) addReplicates(ctx context.Context, sums sample, first model.RunSpec, source *spec.Scenario, start, end int) error {
	maxRestoredLoad := 1.0
	for _, fault := range first.Faults {
		if fault.Kind == spec.FaultTrafficSurge {
			maxRestoredLoad = max(maxRestoredLoad, fault.Factor.Float64())
		}
	}
	if slices.ContainsFunc(first.Change.ListKeys(), func(key string) bool { return key == "call_factor" || key == "cold_call_factor" }) {
		maxRestoredLoad = 0
	}
	var before, after model.ServiceReport
	for replicate := start; replicate < end; replicate++ {
		run := scenario.DeriveReplicate(first, firstReplicate+replicate, source.Vary, o.Fleet.Snapshot.Duration())
		run.LoadJitter = !o.OmitsLoadJitter
		control, _, err := o.Executor.StoreControl(ctx, o.Fleet, model.RunSpec{Faults: run.Faults, Replicate: run.Replicate, LoadJitter: run.LoadJitter})
		if err != nil {
			return err
		}
		candidate, err := o.Executor.ExecuteRun(ctx, o.Fleet, run)
		if err != nil {
			return err
		}
		for _, service := range candidate.ListDifferences(control) {
			o.Fleet.Prepared.DecodeServiceInto(service, control.GetRecords(service), &before)
			o.Fleet.Prepared.DecodeServiceInto(service, candidate.GetRecords(service), &after)
			sums.addDifference(service, compareService(&before, &after, o.getWindowHours(), maxRestoredLoad))
		}
	}
	return nil
}

func (s sample) addDifference(service int, d difference) {
	if s[service] == nil {
		s[service] = &series{}
	}
	sums := s[service]
	sums.differenceCount++
	sums.hostCount += d.hostCount
	sums.overloadRate += d.overloadRate
	for check := range checkCount {
		sums.control[check] += d.control[check]
		sums.excess[check] += d.excess[check]
		sums.squares[check] += d.excess[check] * d.excess[check]
	}
}

// describeSettings reports whether a change alters a service's settings, and whether it alters only its scaling settings.
func (o *Oracle) describeSettings(change *spec.Change, service int) (isChanged, isOnlyRescaled bool) {
	name := o.Fleet.Snapshot.Services[service].Name
	if !change.TargetsService(name) {
		return false, false
	}
	before, after, err := o.Fleet.Prepared.ResolveEdit(service, change.GetEdit(name, ""))
	if err != nil || *before == *after {
		return false, false
	}
	rescaled := *before
	rescaled.Autoscaler, rescaled.Replicas = after.Autoscaler, after.Replicas
	return true, rescaled == *after
}

func (o *Oracle) findWorst(change *spec.Change, changed, inert sample, count float64) Finding {
	worst := Finding{Label: Harmless}
	for service := range o.Fleet.Snapshot.Services {
		sums := changed[service]
		if sums == nil {
			continue
		}
		isChanged, isOnlyRescaled := o.describeSettings(change, service)
		getMargin := func(check int) float64 {
			n := sums.differenceCount
			return computeMargin(check, sums.control[check]/n, sums.overloadRate/n, sums.hostCount/n, isChanged)
		}
		isImproved := -sums.excess[failedRequests]/count > min(getMargin(failedRequests), 0.01)
		restarts := inert[service]
		hasBriefRestarts := restarts != nil && restarts.excess[failedRequests]/count <= maxRestartMinutes/(60*o.getWindowHours())
		for check := range checkCount {
			mean := sums.excess[check] / count
			standardError := math.Sqrt(max(0, sums.squares[check]/count-mean*mean) / (count - 1))
			if hasBriefRestarts && (check == failedRequests || check == errorSpike || check == oscillation) {
				mean -= 2 * max(0, restarts.excess[check]/count)
			}
			if check >= churn && isImproved || check == cost && isOnlyRescaled {
				continue
			}
			finding := newFinding(mean/getMargin(check), standardError/getMargin(check))
			finding.Service, finding.Check = o.Fleet.Snapshot.Services[service].Name, checkNames[check]
			worst = SelectWorse(worst, finding)
		}
	}
	return worst
}

func newFinding(score, standardError float64) Finding {
	const roundingError = 1e-9 // An excess of exactly one margin is tolerated.
	finding := Finding{Label: Harmless, Score: score, StandardError: standardError}
	if score-harmfulErrorCount*standardError > 1+roundingError {
		finding.Label = Harmful
	} else if score > harmlessScore && score > unclearErrorCount*standardError {
		finding.Label = Unclear
	}
	return finding
}
