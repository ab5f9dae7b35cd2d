package traffic

import (
	"github.com/kobaltline/twin/internal/model/vec"
	simd "github.com/kobaltline/twin/internal/model/vec/scalar"
)

// computeTimeouts returns the probability that a log-normal latency exceeds limit.
func computeTimeouts(limit, median, inverseSigma simd.Vector) simd.Vector {
	zero, one := simd.Constant(&zero), simd.Constant(&one)
	score := computeLog2(limit.Div(median).Max(simd.Constant(&negligible))).Mul(inverseSigma)
	z := score.Max(zero.Sub(score)).Min(simd.Constant(&maxScore))
	series := z.Mul(simd.Constant(&normalSeries[3])).Add(simd.Constant(&normalSeries[2]))
	series = series.Mul(z).Add(simd.Constant(&normalSeries[1])).Mul(z).Add(simd.Constant(&normalSeries[0])).Mul(z).Add(one)
	square := series.Mul(series)
	tail := simd.Constant(&half).Div(square.Mul(square))
	return tail.Merge(one.Sub(tail), score.Greater(zero))
}

// evaluateCalls sets the outcome of each group's calls, and reports whether any group retries.
func evaluateCalls(table *CallTable) (hasRetries bool) {
	zero, one, negligible := simd.Constant(&zero), simd.Constant(&one), simd.Constant(&negligible)
	delayedShare := one.Sub(simd.Broadcast(&table.health.Undelayed).Div(simd.Constant(&undelayedUnit)))
	errorRate, latency := simd.Broadcast(&table.health.ErrorRate), simd.Broadcast(&table.health.Latency).Div(delayedShare)
	median, inverseSigma := simd.Broadcast(&table.latencyP50), simd.Broadcast(&table.inverseSigma)
	for offset := 0; offset < table.count; offset += simd.Width {
		policy, outcome := &table.rows[offset/vec.LaneCount], &table.Outcomes[offset/vec.LaneCount]
		timeout := simd.Load(&policy.timeout, offset)
		timeouts := computeTimeouts(timeout.Sub(latency), median, inverseSigma).Sub(simd.Load(&policy.recordedTimeouts, offset))
		timeouts = timeouts.Mul(delayedShare).Masked(timeouts.Greater(simd.Constant(&minTimeouts)))
		failure := combineProbabilities(errorRate, timeouts)
		// A retry after a timeout may meet the same congestion.
		retryFailure := combineProbabilities(failure, timeouts.Div(failure.Max(negligible)).Mul(simd.Constant(&timeoutCorrelation)))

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
		hasRetries = hasRetries || simd.HoldsAnywhere(retries.Greater(zero))

		simd.Store(&outcome.retries, offset, retries)
		simd.Store(&outcome.AttemptFailure, offset, failure)
		simd.Store(&outcome.CallFailure, offset, failure.Sub(retries.Mul(one.Sub(retryFailure))).Max(zero))
		simd.Store(&outcome.Wait, offset, latency.Min(timeout.Sub(median).Max(zero)))
	}
	simd.EndKernel()
	return hasRetries
}
