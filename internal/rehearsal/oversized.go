package rehearsal

import (
	"context"

	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// spreadOversizeProbability is the probability that the first cones are oversized after a first pair that has spread.
const spreadOversizeProbability = 0.5

// oversizedCones follows the growing cones of an evaluation that need exact pairs.
type oversizedCones struct {
	isOversized map[verdict.PairKey]bool
	// coneCounts is keyed by getSeriesKey.
	coneCounts map[verdict.PairKey]coneCount
	// replacements holds the exact pairs that were requested beside their cones. Once a cone is oversized, its exact pair is
	// stored, or shares the task of that request.
	replacements map[verdict.PairKey]*startedPair
}

type coneCount struct{ finished, oversized int }

func newOversizedCones() oversizedCones {
	return oversizedCones{map[verdict.PairKey]bool{}, map[verdict.PairKey]coneCount{}, map[verdict.PairKey]*startedPair{}}
}

// getSeriesKey returns what the replicates of a pair have in common.
func getSeriesKey(key verdict.PairKey) verdict.PairKey {
	key.Replicate, key.Cone = 0, 0
	return key
}

func isGrowingCone(request verdict.PairRequest) bool {
	return request.Run.Cone != nil && !request.Run.Cone.IsFixed && !request.Run.Cone.IsWide
}

// recordConeSize takes any finished pair, and reports whether it is an oversized cone.
func (o *oversizedCones) recordConeSize(request verdict.PairRequest, result *verdict.PairResult) bool {
	count := o.coneCounts[getSeriesKey(request.Key)]
	if result.IsOversizedCone() {
		o.isOversized[request.Key] = true
		count.oversized++
	}
	if count.finished++; isGrowingCone(request) {
		o.coneCounts[getSeriesKey(request.Key)] = count
	}
	return result.IsOversizedCone()
}

// removeOversizedCones turns the requests of isOversized into those for their exact pairs.
func (o *oversizedCones) removeOversizedCones(requests []verdict.PairRequest) {
	for index := range requests {
		if o.isOversized[requests[index].Key] {
			requests[index].Run.Cone = nil
		}
	}
}

// predictOversizeProbability returns the share of oversized cones among the earlier replicates of any pair, or 0 unless runs are long.
func (e *evaluation) predictOversizeProbability(request verdict.PairRequest) float64 {
	if !isGrowingCone(request) || !e.hasLongRuns() {
		return 0
	}
	count, initial := e.coneCounts[getSeriesKey(request.Key)], 0.0
	if request.Key.Kind == verdict.PairChange && e.resemblesFirstPair(request) && e.costs.Candidate.IsFull {
		initial = spreadOversizeProbability
	}
	return (initial + float64(count.oversized)) / float64(1+count.finished)
}

// startReplacement prepares the exact pair of a cone for RequestPairs, so that an oversized cone costs no further round.
func (e *evaluation) startReplacement(ctx context.Context, request verdict.PairRequest) *startedPair {
	if e.replacements[request.Key] == nil {
		request.Run.Cone = nil
		e.replacements[request.Key] = e.newRemotePair(ctx, request, true)
		e.replacements[request.Key].isReplacement = true
	}
	return e.replacements[request.Key]
}
