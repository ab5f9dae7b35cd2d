package verdict

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
)

// trial feeds the pairs of one envelope step to a sequential test, in the order of their replicates.
type trial struct {
	*Evaluation
	// kind is PairChange or PairFaultFree.
	kind                PairKind
	envelopeStep        int
	omitsControllerKeys bool
	hasUnrecordedCosts  bool
	isSeries            bool
	// bundle is nil unless the series starts at a config from before a rollout of several keys.
	bundle     *bundledRestoration
	allowances []allowance
	// replicateOffset is added to the number of each replicate but the first.
	replicateOffset int
	// These are the results of selectsRandomHosts and, once the first pair has ended, of hasStress.
	hasRandomHosts, isStressed bool
	// screening is nil until its pairs have been measured.
	screening *screening
	test      sequentialTest
	// faultFree tests the change without the scenario's faults. It is nil if this trial does so itself.
	faultFree          *trial
	failsWithoutFaults bool
	// missing lists the pairs that getPair did not find. companionKinds lists those that it was asked for in
	// every replicate, beside the change's own.
	missing        []PairKey
	companionKinds []PairKind
	// reliefs caches listReliefs for reliefSource.
	reliefs      []Measurement
	reliefSource *PairResult
}

// demand lists the pairs that a trial lacks. Both lists are empty once its test has ended.
type demand struct {
	needed   []PairKey
	probable []probablePair
}

type probablePair struct {
	key         PairKey
	probability float64
}

func (d *demand) addProbable(probability float64, keys ...PairKey) {
	for _, key := range keys {
		d.probable = append(d.probable, probablePair{key, probability})
	}
}

func (e *Evaluation) newTrial(envelopeStep int) *trial {
	main := &trial{Evaluation: e, envelopeStep: envelopeStep, allowances: e.listAllowances()}
	main.hasRandomHosts = e.selectsRandomHosts()
	if e.run.Mode != spec.ModeDeployed || len(e.run.Faults) > 0 {
		main.faultFree = &trial{Evaluation: e, kind: PairFaultFree, envelopeStep: envelopeStep}
	}
	return main
}

func (t *trial) isDeployed() bool { return t.kind == PairFaultFree || t.run.Mode == spec.ModeDeployed }

func (t *trial) getKey(kind PairKind, replicate int) PairKey {
	if replicate > 0 {
		replicate += t.replicateOffset
	}
	key := PairKey{Kind: kind, Replicate: replicate, HasUnrecordedCosts: t.hasUnrecordedCosts}
	if kind == PairChange {
		key.Kind = t.kind
	}
	if kind == PairBundledKey || kind == PairBundledConfig || kind == PairFaultFreeBundled {
		key.BundleIndex = t.bundle.index
	}
	// The other changes have no envelope.
	if kind == PairChange || kind == PairFaultFree || kind == PairFaultFreePush || kind == PairWholeChange {
		key.EnvelopeStep, key.OmitsControllerKeys = t.envelopeStep, t.omitsControllerKeys
	}
	return key
}

// missingPair stands in for a result that has not arrived.
var missingPair = &PairResult{rollout: rolloutSummary{gateService: NoService}}

// getPair adds a pair that has no result yet to t.missing. What the caller computes from it must then be discarded.
func (t *trial) getPair(kind PairKind, replicate int) *PairResult {
	isCompanion := slices.Contains([]PairKind{PairSmallestPush, PairPlannedPush, PairBaseline, PairContinuedBaseline, PairBundledKey, PairBundledConfig}, kind)
	if isCompanion && !slices.Contains(t.companionKinds, kind) {
		t.companionKinds = append(t.companionKinds, kind)
	}
	key := t.getKey(kind, replicate)
	if result := t.results[key]; result != nil {
		return result
	}
	if !slices.Contains(t.missing, key) {
		t.missing = append(t.missing, key)
	}
	return missingPair
}

// advance consumes the replicates whose pairs are complete.
func (t *trial) advance() demand {
	if t.screening == nil && !t.screenSubjects() {
		return t.describeFirstDemand()
	}
	if t.test.replicateCount == 0 {
		if pending := t.startTest(); len(pending.needed) > 0 {
			return pending
		}
	}
	for t.test.result == "" && t.consumeReplicate() {
		continue
	}
	return t.describeLaterDemand()
}

// consumeReplicate passes the next replicate to the test, unless one of its pairs is missing.
func (t *trial) consumeReplicate() (isConsumed bool) {
	t.missing = nil
	var scores []spec.Ratio
	for _, subject := range t.test.listOpen() {
		scores = append(scores, t.computeScore(subject, t.test.replicateCount))
	}
	if len(t.missing) == 0 {
		t.test.addReplicate(scores)
	}
	return len(t.missing) == 0
}

// The probabilities of a demand are rough shares for changes of many services, whose runs are the long ones.
const likelyProbability, evenProbability, unlikelyProbability, leastProbability = 0.9, 0.5, 0.25, 0.2

func (t *trial) describeFirstDemand() demand {
	pending := demand{needed: t.missing}
	if t.isStressed {
		pending.needed = slices.Concat(t.missing, t.listKeys(1, t.countScreeningPairs()))
		return pending
	}
	if !t.isDeployed() && t.reloadsHosts {
		pending.addProbable(likelyProbability,
			t.getKey(t.selectInertPush(CheckFailedRequests), 0), t.getKey(PairFaultFreeInertPush, 0))
	}
	for replicate := 1; replicate < screeningCount && t.disturbsAllServices(); replicate++ {
		pending.addProbable(evenProbability, t.getKey(PairChange, replicate))
		if !t.isDeployed() && t.reloadsHosts {
			pending.addProbable(leastProbability, t.getKey(t.selectInertPush(CheckFailedRequests), replicate))
		}
	}
	return pending
}

// disturbsAllServices reports whether the trial has a push or a fault on all services. Most replicates are of such trials.
func (t *trial) disturbsAllServices() bool {
	if t.kind != PairChange {
		return false
	}
	return !t.isDeployed() && t.run.Change.Services.IsAll() ||
		slices.ContainsFunc(t.run.Faults, func(fault model.Fault) bool { return fault.Services == nil })
}

func (t *trial) describeLaterDemand() demand {
	if t.test.result != "" {
		return demand{}
	}
	next := findDecisionCount(t.test.replicateCount)
	afterNext := findDecisionCount(next)
	pending := demand{needed: slices.Concat(t.missing, t.listKeys(t.test.replicateCount, next))}
	probability := unlikelyProbability
	if t.test.isLikelyToContinue() {
		probability = evenProbability
	}
	pending.addProbable(probability, t.listKeys(next, afterNext)...)
	return pending
}

// listKeys returns the pairs of the replicates from start to before end.
func (t *trial) listKeys(start, end int) (keys []PairKey) {
	for replicate := start; replicate < end; replicate++ {
		keys = append(keys, t.getKey(PairChange, replicate))
		for _, kind := range t.companionKinds {
			keys = append(keys, t.getKey(kind, replicate))
		}
	}
	return keys
}

// measureExcess returns a subject's measurement with all allowances but that of `accept`.
func (t *trial) measureExcess(subject Subject, replicate int) Measurement {
	const minExcusedScore = spec.One / 2 // A smaller one is not worth the further pairs.
	m := findMeasurement(t.getPair(PairChange, replicate).Measurements, subject)
	if m == (Measurement{Subject: subject}) && !t.isSeries {
		return t.measureContinuedSteps(subject, replicate)
	}
	m = t.applyChangeTerms(t.applyFirstLimit(m))
	for _, current := range t.allowances {
		if m.ComputeScore() > minExcusedScore {
			current.apply(t, &m, replicate)
		}
	}
	if t.isSeries {
		return t.measureSeries(m, replicate)
	}
	if t.analysis.baseline != nil && t.chargesSteps() && m.getExcess() != 0 {
		t.addEarlierSteps(&m, replicate)
	}
	return m
}

// applyFirstLimit extends an absolute limit that the first pair exceeds to the other replicates. Those with less load
// would otherwise have the relative margin, and their low scores would offset the violations at the recorded load.
func (t *trial) applyFirstLimit(m Measurement) Measurement {
	if first := findMeasurement(t.getPair(PairChange, 0).Measurements, m.Subject); first.ChangedMargin < first.Margin {
		m.ChangedMargin = min(m.ChangedMargin, first.ChangedMargin)
	}
	return m
}

// measureSubject returns a subject's measurement with all allowances.
func (t *trial) measureSubject(subject Subject, replicate int) Measurement {
	return t.applyAcceptance(t.measureExcess(subject, replicate))
}

func (t *trial) computeScore(subject Subject, replicate int) spec.Ratio {
	measurement := t.measureSubject(subject, replicate)
	return measurement.ComputeScore()
}
