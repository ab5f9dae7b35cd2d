package traffic

import (
	simd "github.com/kobaltline/twin/internal/model/vec/scalar"
)

// computeWaitVariance returns the variance of the wait in a short queue. The wait is exponential while its mean is far
// below limit, except that requests that find an idle worker have none. residual is the wait for the next idle worker.
func computeWaitVariance(mean, residual, limit simd.Vector) simd.Vector {
	freeShare := simd.Constant(&one).Sub(mean.Div(limit.Max(simd.Constant(&negligible)))).Max(simd.Constant(&zero))
	return mean.Mul(mean.Add(residual.Add(residual))).Mul(freeShare.Mul(freeShare))
}

// computeCongestionVariance returns what short queues, slower work and callees add to the recorded latency's variance.
func computeCongestionVariance(b *Block, sample *Sample, offset int, inverseWeight simd.Vector) simd.Vector {
	sums, zero, serviceTime := &b.queueSums, simd.Constant(&zero), simd.Load(&b.serviceTime, offset)
	cost, limit := computeMeanCost(b, offset, inverseWeight), simd.Load(&b.shortQueueTime, offset)
	wait := simd.Load(&sums.delay, offset).Sub(simd.Load(&sums.backlogPowers[0], offset)).Mul(inverseWeight).Max(zero)
	residual := simd.Load(&b.residualTime, offset)
	queueing := computeWaitVariance(wait, residual.Mul(cost), limit.Mul(cost))
	queueing = queueing.Sub(computeWaitVariance(simd.Load(&sample.delay, offset), residual, limit))
	processing := cost.Mul(cost).Sub(simd.Constant(&one)).Mul(serviceTime.Mul(serviceTime)).Mul(simd.Load(&b.serviceVariation, offset))
	inherited := simd.Load(&b.inheritedWaits.congestion, offset)
	inherited = simd.Load(&b.inheritedWaits.squaredCongestion, offset).Sub(inherited.Mul(inherited))
	return queueing.Add(processing).Add(inherited).Max(zero)
}

// centerMoments converts the means of the first three powers to the variance and the third central moment.
func centerMoments(mean, squared, cubed simd.Vector) (variance, skew simd.Vector) {
	variance = squared.Sub(mean.Mul(mean))
	return variance, cubed.Sub(mean.Mul(squared.Add(variance.Add(variance))))
}

// splitDelay returns the share of the slow requests, and how much longer their delay is. The hosts differ in their
// backlogs, and the requests in their calls. Those are independent, so their central moments add up.
func splitDelay(b *Block, offset int, inverseWeight simd.Vector) (slowShare, gap simd.Vector) {
	sums, waits := &b.queueSums, &b.inheritedWaits
	backlogVariance, backlogSkew := centerMoments(simd.Load(&sums.backlogPowers[0], offset).Mul(inverseWeight),
		simd.Load(&sums.backlogPowers[1], offset).Mul(inverseWeight), simd.Load(&sums.backlogPowers[2], offset).Mul(inverseWeight))
	callVariance, callSkew := centerMoments(simd.Load(&waits.delay, offset),
		simd.Load(&waits.squaredDelay, offset), simd.Load(&waits.cubedDelay, offset))
	variance, half := backlogVariance.Add(callVariance).Max(simd.Constant(&negligible)), simd.Constant(&half)
	// asymmetry is the distance from the mean to the middle of the two delays.
	asymmetry := backlogSkew.Add(callSkew).Div(variance).Mul(half)
	asymmetry = asymmetry.Min(simd.Constant(&upperBound)).Max(simd.Constant(&zero).Sub(simd.Constant(&upperBound)))
	halfGap := asymmetry.Mul(asymmetry).Add(variance).Sqrt()
	return half.Sub(half.Mul(asymmetry).Div(halfGap)), halfGap.Add(halfGap)
}

// deriveLatencyShape returns Health.Shape and Health.DelayGap for one vector.
func deriveLatencyShape(b *Block, sample *Sample, offset int) (shape, delayGap simd.Vector) {
	zero, half, negligible := simd.Constant(&zero), simd.Constant(&half), simd.Constant(&negligible)
	inverseWeight := simd.Constant(&one).Div(simd.Load(&b.liveWeight, offset).Max(simd.Constant(&one)))
	latency := simd.Load(&b.Latency, offset).Max(negligible)

	slowShare, gap := splitDelay(b, offset, inverseWeight)
	slowField := simd.Floor(slowShare.Mul(simd.Constant(&slowShareUnits)).Add(half))
	slowField = slowField.Masked(simd.Constant(&slowShareUnits).Greater(slowField))
	slowField = slowField.Masked(gap.Greater(latency.Add(simd.Load(&b.latencyP50, offset)).Mul(simd.Constant(&minDelayGap))))

	delay := simd.Load(&b.queueSums.backlogPowers[0], offset).Mul(inverseWeight).Add(simd.Load(&b.inheritedWaits.delay, offset))
	congestion := latency.Sub(delay).Sub(simd.Load(&b.getDisturbances().InjectedLatency, offset)).Max(negligible)
	congestionField := simd.Floor(congestion.Div(latency).Mul(simd.Constant(&congestionUnits)).Add(half))
	variation := computeCongestionVariance(b, sample, offset, inverseWeight).Div(congestion.Mul(congestion))
	variationField := simd.Floor(variation.Mul(simd.Constant(&variationUnits)).Add(half))
	variationField = variationField.Min(simd.Constant(&maxVariationFields)).Masked(congestionField.Greater(zero))

	shape = congestionField.Mul(simd.Constant(&congestionRadixes)).Add(variationField.Mul(simd.Constant(&variationRadixes)))
	return shape.Add(slowField), roundMantissa(gap).Masked(slowField.Greater(zero))
}
