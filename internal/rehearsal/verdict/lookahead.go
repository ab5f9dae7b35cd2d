package verdict

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kobaltline/twin/api/spec"
)

// The rule takes its trials and parts in turn, and each has several rounds of pairs. ListLaterPairs takes them all at once, on
// copies of the trials, so that idle cores can execute their pairs early. journal/chains-of-rounds.md has the measurements.

const (
	// maxAssumedRoundCount bounds the rounds of a trial that follow from assumed results.
	maxAssumedRoundCount = 6
	// maxLaterPairCount bounds the result of ListLaterPairs.
	maxLaterPairCount = 128
	// possibleProbability is that of a trial which needs one of two results of the change's own.
	possibleProbability = 0.6
)

// forecast follows a copy of one trial.
type forecast struct {
	trial *trial
	// needed lists the pairs for which that waits, and later those of its further rounds.
	needed []PairKey
	later  []probablePair
}

// lookahead is the state of ListLaterPairs. No verdict depends on it.
type lookahead struct {
	// forecasts is keyed by the settings of a trial.
	forecasts map[trialSettings]*forecast
	requests  map[PairKey]PairRequest
}

type trialSettings struct {
	envelopeStep                            int
	omitsControllerKeys, hasUnrecordedCosts bool
	reference                               PairKind
}

func (e *Evaluation) startTrial(settings trialSettings) *trial {
	t := e.newTrial(settings.envelopeStep)
	t.omitsControllerKeys, t.hasUnrecordedCosts, t.reference = settings.omitsControllerKeys, settings.hasUnrecordedCosts, settings.reference
	return t
}

func (t *trial) getSettings() trialSettings {
	return trialSettings{t.envelopeStep, t.omitsControllerKeys, t.hasUnrecordedCosts, t.reference}
}

// ListLaterPairs follows a call of Next without a verdict. It returns the pairs that the verdict may need, the most likely first,
// and may repeat those of that Step. It costs several looks, so it is for a caller that waits for long runs.
func (e *Evaluation) ListLaterPairs() []PairRequest {
	requests := e.predictRequests(1)
	if len(e.listFailedTrials()) == 0 && !e.trials[0].isLikelyToFail() {
		requests = append(requests, e.predictPartRequests()...)
	}
	slices.SortStableFunc(requests, func(a, b PairRequest) int { return cmp.Compare(b.Probability, a.Probability) })
	return truncate(removeRepeatedRequests(requests), maxLaterPairCount)
}

// removeRepeatedRequests keeps the first request of each key.
func removeRepeatedRequests(requests []PairRequest) []PairRequest {
	isListed := map[PairKey]bool{}
	return slices.DeleteFunc(requests, func(request PairRequest) bool {
		wasListed := isListed[request.Key]
		isListed[request.Key] = true
		return wasListed
	})
}

// predictPartRequests advances the parts early. listDecidingEvaluations ignores them after a failure.
func (e *Evaluation) predictPartRequests() (requests []PairRequest) {
	previousPart := 0
	for _, needed := range e.advanceParts() {
		if key := needed.Key; key.Part != previousPart {
			for _, request := range e.findPartEvaluation(key).predictRequests(likelyProbability) {
				request.Key.Part, request.Key.IsPartAlone = key.Part, key.IsPartAlone
				requests = append(requests, request)
			}
			previousPart = key.Part
		}
	}
	return requests
}

// isLikelyToFail is false once the test has ended.
func (t *trial) isLikelyToFail() bool {
	return t.test.result == "" && (t.isConfirming || len(t.listLikelyFailures()) > 0)
}

// predictRequests returns the missing pairs of all trials of an evaluation that is needed with the given probability.
func (e *Evaluation) predictRequests(probability float64) (requests []PairRequest) {
	if e.lookahead.forecasts == nil {
		e.lookahead = lookahead{forecasts: map[trialSettings]*forecast{}, requests: map[PairKey]PairRequest{}}
	}
	addTrial := func(t *trial, trialProbability float64) {
		for _, pair := range e.predictPairs(t) {
			if e.results[pair.key] != nil {
				continue
			}
			request, isBuilt := e.lookahead.requests[pair.key]
			if !isBuilt {
				request = e.NewRequest(pair.key)
				e.lookahead.requests[pair.key] = request
			}
			request.Probability = min(likelyProbability, probability*trialProbability*pair.probability)
			requests = append(requests, request)
		}
	}
	e.visitProbableTrials(addTrial)
	return requests
}

// visitProbableTrials passes each trial that advanceTrials may reach, with the probability of that.
func (e *Evaluation) visitProbableTrials(visit func(_ *trial, probability float64)) {
	submitted, narrowest := e.trials[0], e.trials[len(e.trials)-1]
	visit(submitted, 1)
	if len(submitted.cones) == 0 {
		return
	}
	for _, other := range e.stepTrials {
		if !other.hasReference() || !submitted.startsWithCone() {
			visit(other, 1)
		}
	}
	hasFailed := func(other *trial) bool { return other.test.result == Fail }
	switch {
	case slices.ContainsFunc(e.stepTrials, hasFailed):
	case hasFailed(submitted) || submitted.isLikelyToFail():
		// The narrowest envelope comes first, and then the others up to one that passes.
		for index := 1; index < len(e.trials) && !hasFailed(narrowest) && e.trials[index-1].test.result != Pass; index++ {
			probability := possibleProbability
			if isNext := e.trials[index] == narrowest || narrowest.test.result == Pass && hasFailed(e.trials[index-1]); isNext && hasFailed(submitted) {
				probability = 1
			}
			visit(e.trials[index], probability)
		}
	default:
		for _, other := range [...]*trial{e.newHostKeysTrial(), e.newUnrecordedCostTrial()} {
			if other != nil {
				visit(other, likelyProbability)
			}
		}
	}
}

// predictPairs returns the pairs that a trial with the settings of source lacks, and those of its later rounds. It assumes once that
// further pairs have no harm, and once that they repeat the earlier ones.
func (e *Evaluation) predictPairs(source *trial) (pairs []probablePair) {
	settings := source.getSettings()
	current := e.lookahead.forecasts[settings]
	isNew := current == nil
	if isNew {
		current = &forecast{trial: e.startTrial(settings)}
		e.lookahead.forecasts[settings] = current
	}
	isMissing := func(key PairKey) bool { return e.results[key] == nil }
	if isNew || len(current.needed) > 0 && !slices.ContainsFunc(current.needed, isMissing) {
		current.needed, current.later = slices.Clone(current.trial.advance().needed), nil
		if len(current.needed) > 0 && !source.hasReference() { // Most changes need no run of a reference.
			current.later = averageProbabilities(e.listPairsAssuming(settings, assumeNoHarm), e.listPairsAssuming(settings, e.assumeEarlierResult))
		}
	}
	for _, key := range current.needed {
		pairs = append(pairs, probablePair{key, 1})
	}
	return append(pairs, current.later...)
}

// averageProbabilities takes the pairs of equally likely assumptions.
func averageProbabilities(lists ...[]probablePair) (pairs []probablePair) {
	sums := map[PairKey]spec.Ratio{}
	for _, pair := range slices.Concat(lists...) {
		if _, isListed := sums[pair.key]; !isListed {
			pairs = append(pairs, pair)
		}
		sums[pair.key] += spec.Ratio(pair.probability * float64(spec.One))
	}
	for index := range pairs {
		pairs[index].probability = float64(sums[pairs[index].key]) / float64(spec.One) / float64(len(lists))
	}
	return pairs
}

// listPairsAssuming returns the pairs that a trial would still need, if assume gave their measurements. Each round is less likely.
func (e *Evaluation) listPairsAssuming(settings trialSettings, assume func(PairKey) []Measurement) (pairs []probablePair) {
	assuming := *e
	assuming.results = maps.Clone(e.results)
	t, probability := assuming.startTrial(settings), 1.0
	for range maxAssumedRoundCount {
		needed := t.advance().needed
		for _, key := range needed {
			assuming.results[key] = &PairResult{Measurements: assume(key), ConeSize: min(key.Cone, 1), rollout: missingPair.rollout}
			pairs = append(pairs, probablePair{key, probability})
		}
		if probability *= likelyProbability; len(needed) == 0 {
			break
		}
	}
	e.plannedCones = assuming.plannedCones // The keys index it.
	return pairs
}

func assumeNoHarm(PairKey) []Measurement { return nil }

// assumeEarlierResult takes turns among the other replicates of a key, or if there is none, among the pairs of its kind.
func (e *Evaluation) assumeEarlierResult(key PairKey) []Measurement {
	var replicates, sameKind []PairKey
	for _, other := range e.addedKeys {
		aligned := other
		if aligned.Replicate, aligned.Cone = key.Replicate, key.Cone; aligned == key {
			replicates = append(replicates, other)
		} else if other.Kind == key.Kind {
			sameKind = append(sameKind, other)
		}
	}
	if len(replicates) == 0 {
		replicates = sameKind
	}
	if len(replicates) == 0 {
		return nil
	}
	return e.results[replicates[key.Replicate%len(replicates)]].Measurements
}
