package traffic

import (
	"github.com/kobaltline/twin/internal/model/vec"
	simd "github.com/kobaltline/twin/internal/model/vec/scalar"
)

// deriveVariation sets hostInputs.variation, and the bounds that follow from it.
func deriveVariation(b *Block, lanes vec.LaneSet) {
	for lanes != 0 {
		offset, one := takeVector(&lanes), simd.Constant(&one)
		// Round robin over n hosts divides the variance of Poisson arrivals by n.
		arrivalVariation := one.Div(simd.Load(&b.LiveCount, offset).Max(one))
		variation := arrivalVariation.Add(simd.Load(&b.serviceVariation, offset)).Mul(simd.Constant(&half))
		simd.Store(&b.variation, offset, variation)
		simd.Store(&b.residualTime, offset, variation.Mul(simd.Load(&b.departureInterval, offset)))
		n := simd.Load(&b.queueLimit, offset).Div(variation).Add(simd.Load(&b.lossSlack, offset)).Max(one)
		simd.Store(&b.lossThreshold, offset, computeLossThreshold(n).Max(simd.Load(&b.threshold, offset)))
	}
	simd.EndKernel()
}

// readMeanWeights sets hostInputs.meanWeight.
func readMeanWeights(b *Block, sample *Sample) {
	for offset := 0; offset < vec.LaneCount; offset += simd.Width {
		simd.Store(&b.meanWeight, offset, simd.LoadShort(&sample.MeanWeight, offset))
	}
	simd.EndKernel()
}

// scaleLoad spreads the demand over the weight of the backends. It returns the lanes whose hosts have another load, and
// supersets of those with a queue, with a loss, and with a latency that can have an effect.
func scaleLoad(b *Block, sample *Sample, lanes vec.LaneSet) (changed, queued, lossy, slow vec.LaneSet) {
	for disturbances, corrections := b.getDisturbances(), b.getCorrections(); lanes != 0; {
		offset, zero, one, upperBound := takeVector(&lanes), simd.Constant(&zero), simd.Constant(&one), simd.Constant(&upperBound)
		load, liveWeight := loadOfferedLoad(b, disturbances, offset), simd.Load(&b.liveWeight, offset)
		arrivals := load.Add(load.Mul(simd.Load(&disturbances.ArrivalBurst, offset)))
		demand := arrivals.Mul(simd.Load(&sample.Demand, offset)).Add(simd.Load(&disturbances.BootDemand, offset))
		scale := demand.Div(liveWeight.Add(simd.Load(&corrections.deadWeight, offset)).Max(one)).Min(upperBound).Div(simd.Constant(&saturatedWeight))
		changed |= replaceLanes(&b.scale, offset, scale)

		reloadFactor := simd.Load(&b.ReloadFactors, offset).Merge(one, simd.SelectLanes(b.reloadLanes, offset))
		simd.Store(&b.reloadFactor, offset, reloadFactor)
		peak, slowdown := simd.Load(&b.peakWork, offset).Mul(scale.Mul(reloadFactor)), simd.Load(&b.peakSlowdown, offset).Mul(reloadFactor)
		// The queues may add budget before any latency is published.
		budget := simd.Load(&b.latencyStep, offset).Mul(simd.Constant(&unpublishedSteps)).Sub(slowdown.Sub(one).Max(zero).Mul(simd.Load(&b.serviceTime, offset)))
		waiting := simd.Load(&disturbances.InjectedLatency, offset).Add(simd.Load(&disturbances.InheritedWait, offset))
		slow |= simd.FindLanes(waiting.Max(zero.Sub(budget)).Max(one.Sub(liveWeight)).Greater(zero), offset)
		// By the formula of addShortQueue, fewer than variation / (drift * (1 + drift*waitExponent)) requests wait.
		drift := simd.Constant(&nearSaturation).Sub(peak).Max(zero)
		budget = budget.Mul(drift).Mul(one.Add(drift.Mul(simd.Load(&b.waitExponent, offset))))
		above := simd.FindLanes(peak.Greater(simd.Load(&b.threshold, offset)), offset)
		slow |= above &^ simd.FindLanes(budget.Greater(simd.Load(&b.residualTime, offset).Mul(slowdown)), offset)
		queued, lossy = queued|above, lossy|simd.FindLanes(peak.Greater(simd.Load(&b.lossThreshold, offset)), offset)
	}
	simd.EndKernel()
	return changed, queued, lossy, slow
}

// loadOfferedLoad returns Block.GetLoad.
func loadOfferedLoad(b *Block, disturbances *Disturbances, offset int) simd.Vector {
	return simd.Load(&b.FirstLoad, offset).Add(simd.Load(&disturbances.RetryLoad, offset)).Min(simd.Constant(&upperBound))
}

// computeMeanCost returns the CPU per request of all live hosts together.
func computeMeanCost(b *Block, offset int, inverseWeight simd.Vector) simd.Vector {
	extra := simd.Load(&b.getCorrections().extraCost, offset).Mul(inverseWeight)
	return simd.Load(&b.commonCost, offset).Add(extra).Mul(simd.Load(&b.reloadFactor, offset))
}

// roundToGrid returns a multiple of step with five significant bits, or 0 below two steps. It adds at most 3.1% to a
// value, which is less than a call cycle removes, so an effect that circulates there ends.
func roundToGrid(value, step simd.Vector) simd.Vector {
	stepCount := roundMantissa(simd.Floor(value.Div(step)))
	return stepCount.Masked(stepCount.Greater(simd.Constant(&one))).Mul(step)
}

// deriveHealth sets errors and latency from the hosts' sums, and returns the lanes whose published values changed.
// While the recording has an outage, the recordings of callers and callees already show its effects.
func deriveHealth(b *Block, sample *Sample, lanes vec.LaneSet) (changed vec.LaneSet) {
	for sums, disturbances, corrections := b.getQueueSums(), b.getDisturbances(), b.getCorrections(); lanes != 0; {
		offset, zero, one := takeVector(&lanes), simd.Constant(&zero), simd.Constant(&one)
		liveWeight := simd.Load(&b.liveWeight, offset)
		isLive, isServing := liveWeight.Greater(zero), simd.LoadShort(&sample.IsServing, offset).Greater(zero)

		deadShare := one.Sub(liveWeight.Div(liveWeight.Add(simd.Load(&corrections.deadWeight, offset)).Max(one)))
		inverseWeight := one.Div(liveWeight.Max(one))
		recordedLoss := simd.LoadShort(&sample.loss, offset).Mul(simd.Constant(&inverseLossUnit))
		loss := simd.Load(&b.lost, offset).Add(simd.Load(&sums.rejected, offset)).Mul(inverseWeight)
		loss = loss.Sub(recordedLoss).Max(zero).Div(one.Sub(recordedLoss)).Min(one)
		localErrors := combineProbabilities(combineProbabilities(deadShare, loss), simd.Load(&disturbances.InjectedErrors, offset))
		errorRate := combineProbabilities(localErrors, simd.Load(&disturbances.InheritedErrors, offset)).Masked(isServing)
		simd.Store(&b.Loss, offset, loss)
		simd.Store(&b.LocalErrors, offset, localErrors)
		simd.Store(&b.ErrorRate, offset, errorRate)
		failing := simd.FindLanes(localErrors.Max(errorRate).Greater(zero), offset) & b.activeLanes
		b.failingLanes = b.failingLanes&^getVectorLanes(offset) | failing

		noticeable := simd.FindLanes(errorRate.Greater(simd.Constant(&errorStep)), offset) & b.activeLanes
		if noticeable|(b.slowLanes|b.unhealthyLanes)&getVectorLanes(offset) == 0 {
			continue
		}
		queueing := simd.Load(&sums.delay, offset).Mul(inverseWeight).Sub(simd.Load(&sample.delay, offset))
		processing := computeMeanCost(b, offset, inverseWeight).Sub(one).Mul(simd.Load(&b.serviceTime, offset))
		waiting := simd.Load(&disturbances.InjectedLatency, offset).Add(simd.Load(&disturbances.InheritedWait, offset))
		latency := queueing.Add(processing).Max(zero).Add(waiting).Min(simd.Constant(&upperBound)).Masked(isLive).Masked(isServing)
		simd.Store(&b.Latency, offset, latency)
		noticeable |= simd.FindLanes(latency.Greater(simd.Load(&b.latencyStep, offset)), offset) & b.activeLanes
		if noticeable|b.unhealthyLanes&getVectorLanes(offset) != 0 {
			changed |= quantizeHealth(b, sample, offset)
		}
	}
	simd.EndKernel()
	return changed
}

// quantizeHealth sets the published errors and latency of one vector, and returns the lanes in which they changed.
func quantizeHealth(b *Block, sample *Sample, offset int) (changed vec.LaneSet) {
	zero, latency := simd.Constant(&zero), simd.Load(&b.Latency, offset)
	publishedErrors := roundToGrid(simd.Load(&b.ErrorRate, offset), simd.Constant(&errorStep))
	published := roundToGrid(latency, simd.Load(&b.latencyStep, offset))
	changed = replaceLanes(&b.PublishedErrors, offset, publishedErrors) | replaceLanes(&b.PublishedLatency, offset, published)
	b.unhealthyLanes = b.unhealthyLanes&^getVectorLanes(offset) | simd.FindLanes(published.Max(publishedErrors).Greater(zero), offset)

	shape, delayGap := zero, zero
	if isPublished := published.Greater(zero); simd.HoldsAnywhere(isPublished) {
		shape, delayGap = deriveLatencyShape(b, sample, offset)
		shape, delayGap = shape.Masked(isPublished), delayGap.Masked(isPublished)
	}
	return changed | replaceLanes(&b.publishedShape, offset, shape) | replaceLanes(&b.publishedDelayGap, offset, delayGap)
}

// roundLoad returns load in units of 1/LoadUnit. Its deviation from 1 is rounded to five significant bits.
func roundLoad(load simd.Vector) simd.Vector {
	one, unit := simd.Constant(&one), simd.Constant(&loadUnit)
	deviation := load.Sub(one).Max(one.Sub(load)).Mul(unit)
	rounded := simd.Floor(roundMantissa(deviation).Add(simd.Constant(&half))).Masked(deviation.Greater(simd.Constant(&loadDeadband)))
	return unit.Add(rounded).Merge(unit.Sub(rounded), load.Greater(one))
}

// deriveOutputs sets the outgoing load and the utilizations, and returns the lanes whose outgoing load changed.
func deriveOutputs(b *Block, sample *Sample, lanes vec.LaneSet) (changed vec.LaneSet) {
	for disturbances, corrections, errors := b.getDisturbances(), b.getCorrections(), b.getErrors(); lanes != 0; {
		offset, zero, one := takeVector(&lanes), simd.Constant(&zero), simd.Constant(&one)
		extraCalls := simd.Load(&corrections.extraCalls, offset).Div(simd.Load(&b.liveWeight, offset).Max(one))
		callsPerRequest := simd.Load(&disturbances.CallFactor, offset).Mul(one.Add(extraCalls))
		outgoing := loadOfferedLoad(b, disturbances, offset).Mul(one.Sub(simd.Load(&errors.LocalErrors, offset)).Max(zero)).Mul(callsPerRequest)
		outgoing = outgoing.Min(simd.Constant(&upperBound)).Merge(one, simd.LoadShort(&sample.IsServing, offset).Greater(zero))
		isDeviating := outgoing.Sub(one).Max(one.Sub(outgoing)).Mul(simd.Constant(&loadUnit)).Greater(simd.Constant(&loadDeadband))
		if deviating := simd.FindLanes(isDeviating, offset) & b.activeLanes; deviating|b.deviatingLanes&getVectorLanes(offset) != 0 {
			changed |= replaceLanes(&b.OutgoingLoad, offset, roundLoad(outgoing))
			b.deviatingLanes = b.deviatingLanes&^getVectorLanes(offset) | deviating
		}

		// Below saturation, the CPU is proportional to the load.
		scale, work := simd.Load(&b.scale, offset), simd.Load(&b.work, offset)
		readyCapacity, sampledCapacity := simd.Load(&b.ReadyCapacity, offset).Max(one), simd.Load(&b.SampledCapacity, offset)
		cpu := scale.Mul(work).Div(readyCapacity)
		metric := scale.Mul(work.Sub(simd.Load(&corrections.unsampledWork, offset)).Max(zero)).Div(sampledCapacity.Max(one))
		if b.slowLanes&getVectorLanes(offset) != 0 {
			reloadFactor := simd.Load(&b.reloadFactor, offset).Merge(one, simd.SelectLanes(b.slowLanes, offset))
			sums := b.getQueueSums()
			isSaturated := simd.Load(&sums.saturation, offset).Greater(zero)
			cpu = simd.Load(&sums.cpu, offset).Div(readyCapacity).Merge(cpu.Mul(reloadFactor), isSaturated)
			metric = simd.Load(&sums.sampledCPU, offset).Div(sampledCapacity.Max(one)).Merge(metric.Mul(reloadFactor), isSaturated)
			blocking := simd.Load(&disturbances.InheritedWait, offset).Sub(simd.Constant(&toleratedWait)).Max(zero).Mul(simd.Load(&b.blocksOnCalls, offset))
			cpu, metric = cpu.Div(one.Add(blocking)), metric.Div(one.Add(blocking))
		}
		metric = metric.Merge(cpu, sampledCapacity.Greater(zero))
		if b.otherMetricLanes != 0 {
			// By Little's law, the requests in progress grow with their rate and with their latency.
			requests := scale.Mul(simd.Load(&b.liveWeight, offset)).Div(readyCapacity)
			concurrency := requests.Mul(one.Add(simd.Load(&b.Latency, offset).Div(simd.Load(&b.latencyP50, offset))))
			metric = metric.Mul(simd.Load(&b.cpuWeight, offset)).Add(requests.Mul(simd.Load(&b.requestsWeight, offset)))
			metric = metric.Add(concurrency.Mul(simd.Load(&b.concurrencyWeight, offset))).Add(simd.Load(&b.metricOffset, offset))
		}
		simd.Store(&b.CPU, offset, cpu)
		simd.Store(&b.Metric, offset, metric.Min(simd.Constant(&maxMetric)))
	}
	simd.EndKernel()
	return changed
}
