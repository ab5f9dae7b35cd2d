package traffic

import (
	"github.com/kobaltline/twin/internal/model/vec"
	simd "github.com/kobaltline/twin/internal/model/vec/scalar"
)

// computeTimeouts returns the probability that a value of a latencyDistribution exceeds limit.
func computeTimeouts(limit, rootMean, rootDeviation simd.Vector) simd.Vector {
	zero, one := simd.Constant(&zero), simd.Constant(&one)
	score := limit.Max(zero).Sqrt().Sqrt().Sub(rootMean).Div(rootDeviation)
	z := getMagnitude(score).Min(simd.Constant(&maxScore))
	series := z.Mul(simd.Constant(&normalSeries[3])).Add(simd.Constant(&normalSeries[2]))
	series = series.Mul(z).Add(simd.Constant(&normalSeries[1])).Mul(z).Add(simd.Constant(&normalSeries[0])).Mul(z).Add(one)
	square := series.Mul(series)
	tail := simd.Constant(&half).Div(square.Mul(square))
	return tail.Merge(one.Sub(tail.Masked(limit.Greater(zero))), score.Greater(zero))
}

// evaluateCalls sets the outcome of each group's calls.
func evaluateCalls(groups *CallGroups, attempt *attemptDistribution, outcomes []OutcomeRow, needsWaits bool) {
	zero, one, negligible := simd.Constant(&zero), simd.Constant(&one), simd.Constant(&negligible)
	errorRate := simd.Broadcast(&attempt.errorRate)
	rootMean, rootDeviation := simd.Broadcast(&attempt.latency.rootMean), simd.Broadcast(&attempt.latency.rootDeviation)
	for offset := 0; offset < groups.count; offset += simd.Width {
		policy, outcome := &groups.rows[offset/vec.LaneCount], &outcomes[offset/vec.LaneCount]
		failure, retryFailure := errorRate, errorRate
		if attempt.mayTimeOut {
			timeout := simd.Load(&policy.timeout, offset)
			timeouts := computeTimeouts(timeout.Sub(simd.Broadcast(&attempt.fastDelay)), rootMean, rootDeviation)
			if simd.HoldsAnywhere(simd.Broadcast(&attempt.slowShare).Greater(zero)) {
				slowTimeouts := computeTimeouts(timeout.Sub(simd.Broadcast(&attempt.slowDelay)), rootMean, rootDeviation)
				timeouts = interpolate(timeouts, slowTimeouts, simd.Broadcast(&attempt.slowShare))
			}
			timeouts = timeouts.Sub(simd.Load(&policy.recordedTimeouts, offset))
			timeouts = timeouts.Masked(timeouts.Greater(simd.Constant(&minTimeouts)))
			failure = combineProbabilities(errorRate, timeouts)
			clustering := simd.Broadcast(&groups.clustering).Mul(timeouts.Mul(simd.Constant(&clusteringSlope)).Min(one))
			weighted := timeouts.Mul(one.Add(clustering))
			retryFailure = combineProbabilities(errorRate, weighted.Div(weighted.Add(one.Sub(timeouts))))
		}

		// retries = min(failure * (1 + retryFailure + ... + retryFailure^(maxRetries-1)), budget)
		retries, term := zero, failure
		for remaining := simd.Load(&policy.maxRetries, offset); ; remaining = remaining.Sub(one) {
			isRetried := term.Min(remaining).Greater(negligible)
			if !simd.HoldsAnywhere(isRetried) {
				break
			}
			term = term.Masked(isRetried)
			retries, term = retries.Add(term), term.Mul(retryFailure)
		}
		retries = retries.Min(simd.Load(&policy.budget, offset))
		simd.Store(&outcome.Retries, offset, retries)
		simd.Store(&outcome.AttemptFailure, offset, failure)
		simd.Store(&outcome.CallFailure, offset, failure.Sub(retries.Mul(one.Sub(retryFailure))).Max(zero))
		if !needsWaits {
			continue
		}
		// A failed attempt is retried with the probability granted. Only those that time out are slow.
		mayRepeat := simd.Load(&policy.maxRetries, offset).Greater(one)
		granted := retries.Div(failure.Add(retries.Mul(retryFailure).Masked(mayRepeat)).Max(negligible))
		retriedShare := failure.Sub(errorRate).Mul(granted).Mul(one.Sub(errorRate))
		median := simd.Broadcast(&groups.recordedMedian)
		storeWaits(outcome, offset%vec.LaneCount, attempt, simd.Load(&policy.timeout, offset), median, retriedShare)
	}
	simd.EndKernel()
}

// storeWaits sets the waits of one vector of groups. retriedShare of their calls wait for a timeout, and then for a retry.
func storeWaits(outcome *OutcomeRow, offset int, attempt *attemptDistribution, timeout, recordedMedian, retriedShare simd.Vector) {
	slowShare := simd.Broadcast(&attempt.slowShare)
	timeout = timeout.Min(simd.Constant(&maxCubedDelay))
	maxWait := timeout.Sub(recordedMedian).Max(simd.Constant(&zero))
	congestion := simd.Broadcast(&attempt.congestion).Min(maxWait)
	maxDelay := maxWait.Sub(congestion)
	fast, slow := simd.Broadcast(&attempt.fastDelay).Min(maxDelay), simd.Broadcast(&attempt.slowDelay).Min(maxDelay)
	firstWait := congestion.Add(interpolate(fast, slow, slowShare))
	retried := timeout.Add(firstWait).Sub(congestion)

	simd.Store(&outcome.FirstWait, offset, firstWait)
	simd.Store(&outcome.congestion, offset, congestion)
	simd.Store(&outcome.squaredCongestion, offset, simd.Broadcast(&attempt.squaredCongestion).Min(congestion.Mul(maxWait)))
	fastPower, slowPower, retriedPower := fast, slow, retried
	for _, moment := range [...]*vec.Column{&outcome.delay, &outcome.squaredDelay, &outcome.cubedDelay} {
		simd.Store(moment, offset, interpolate(interpolate(fastPower, slowPower, slowShare), retriedPower, retriedShare))
		fastPower, slowPower, retriedPower = fastPower.Mul(fast), slowPower.Mul(slow), retriedPower.Mul(retried)
	}
}
