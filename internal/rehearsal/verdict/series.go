package verdict

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// In a chaotic fleet, a small step makes a subject better in some replicates, even if a series of such steps makes it
// much worse. So a change that continues earlier steps is also tested as one change with them, on every service.

// advanceSeriesTrials tests the change with the steps since the continued baseline, and then with those since each bundled config.
// It stops at a config whose keys' steps have no effect, and tests none for a stage, a revert or added hosts.
func (e *Evaluation) advanceSeriesTrials() demand {
	if e.run.Mode != spec.ModeDeployed || e.isStage() || e.prepared.Snapshot.Mix.LacksApproval ||
		e.analysis.continuedBaseline == nil && len(e.analysis.bundles) == 0 || e.removeEnvelope().addsOnlyHosts() {
		return demand{}
	}
	bundles := e.analysis.bundles
	if e.analysis.continuedBaseline != nil {
		bundles = slices.Concat([]*bundledRestoration{nil}, bundles)
	}
	for index, bundle := range bundles {
		if index == len(e.seriesTrials) {
			e.seriesTrials = append(e.seriesTrials, e.newSeriesTrial(bundle))
		}
		current := e.seriesTrials[index]
		if pending := current.advance(); len(pending.needed) > 0 || bundle != nil && !current.hasSuspectSteps() {
			return pending
		}
	}
	return demand{}
}

// hasSuspectSteps reports whether the steps of the bundle's keys and the change differ from no effect by suspectScore in a screening pair.
// A fix in one of those rollouts may then hide the steps after it, which only a later config shows.
func (t *trial) hasSuspectSteps() bool {
	for replicate := range t.countScreeningPairs() {
		for _, undone := range t.listContinuedSteps(replicate) {
			step := findMeasurement(t.getPair(PairChange, replicate).Measurements, undone.Subject)
			step, undone.Margin = t.applyChangeTerms(step), undone.ChangedMargin
			if max(undone.ComputeScore(), -undone.ComputeScore())+max(step.ComputeScore(), 0) > suspectScore {
				return true
			}
		}
	}
	return false
}

// newSeriesTrial takes nil for the steps since the continued baseline.
func (e *Evaluation) newSeriesTrial(bundle *bundledRestoration) *trial {
	result := e.newTrial(0)
	if len(e.envelopes) > 0 {
		result.envelopeStep = noEnvelopeStep
	}
	result.isSeries, result.bundle, result.faultFree = true, bundle, nil
	return result
}

// measureSeries adds what the continued steps have cost or saved a subject to the measurement of the step.
func (t *trial) measureSeries(step Measurement, replicate int) Measurement {
	if t.bundle == nil {
		return t.addUndoneSteps(step, t.listContinuedSteps(replicate), t.analysis.continuedEffects, PairFaultFreeContinued)
	}
	// The steps of the key may have been traded against other keys, and those may have done harm of their own. So the smaller charge counts.
	byKey := t.addUndoneSteps(step, t.listContinuedSteps(replicate), t.bundle.key.effects, PairFaultFreeBundled)
	byConfig := t.addUndoneSteps(step, t.getPair(PairBundledConfig, replicate).Measurements, t.bundle.config.effects, PairFaultFreeBundled)
	if byConfig.ComputeScore() < byKey.ComputeScore() {
		return byConfig
	}
	return byKey
}

// addUndoneSteps takes the measurements of the pair that undoes the steps with effects, and the kind of that pair without faults.
func (t *trial) addUndoneSteps(step Measurement, undone []Measurement, effects map[int]*scenario.Effect, faultFreeKind PairKind) Measurement {
	m := findMeasurement(undone, step.Subject)
	if m == (Measurement{Subject: step.Subject}) {
		return step
	}
	// Requested hosts are no improvement.
	excess := step.getExcess() + max(t.computeEarlierExcess(m, effects[m.Service]), min(-m.getExcess(), 0))
	// The side effects of a fix were judged beside the errors that it ended.
	if excess > 0 && (t.endsErrors(m.Service) || slices.ContainsFunc(t.getPair(faultFreeKind, 0).Measurements, failsMoreRequests)) {
		return step
	}
	m.Control, m.Candidate = m.Candidate, max(m.Control+step.getExcess(), m.Candidate+excess, 0)
	m.Allowance = m.Candidate - m.Control - excess
	return m
}

func failsMoreRequests(m Measurement) bool {
	return m.Check == CheckFailedRequests && m.ComputeScore() > spec.One
}
