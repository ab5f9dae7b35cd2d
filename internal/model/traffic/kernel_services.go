package traffic

import (
	"github.com/kobaltline/twin/internal/model/vec"
	simd "github.com/kobaltline/twin/internal/model/vec/scalar"
)

// deriveVariation sets hostInputs.variation.
func deriveVariation(b *Block, lanes vec.LaneSet) {
	for lanes != 0 {
		offset, one := takeVector(&lanes), simd.Constant(&one)
		// Round robin over n hosts divides the variance of Poisson arrivals by n.
		arrivalVariation := one.Div(simd.Load(&b.LiveCount, offset).Max(one))
		variation := arrivalVariation.Add(simd.Load(&b.serviceVariation, offset)).Mul(simd.Constant(&half))
		simd.Store(&b.variation, offset, variation)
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

// scaleLoad spreads the demand over the weight of the backends, and returns the lanes whose hosts have another load.
func scaleLoad(b *Block, sample *Sample, lanes vec.LaneSet) (changed vec.LaneSet) {
	for disturbances := b.getDisturbances(); lanes != 0; {
		offset, upperBound := takeVector(&lanes), simd.Constant(&upperBound)
		load := simd.Load(&b.FirstLoad, offset).Add(simd.Load(&disturbances.RetryLoad, offset)).Min(upperBound)
		arrivals := load.Add(load.Mul(simd.Load(&disturbances.ArrivalBurst, offset)))
		demand := arrivals.Mul(simd.Load(&sample.Demand, offset)).Add(simd.Load(&disturbances.BootDemand, offset))
		scale := demand.Div(simd.Load(&b.hostSums.backendWeight, offset).Max(simd.Constant(&one))).Min(upperBound)
		simd.Store(&b.Load, offset, load)
		changed |= replaceLanes(&b.scale, offset, scale.Div(simd.Constant(&saturatedWeight)))
	}
	simd.EndKernel()
	return changed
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
	for sums, disturbances := &b.hostSums, b.getDisturbances(); lanes != 0; {
		offset, zero, one := takeVector(&lanes), simd.Constant(&zero), simd.Constant(&one)
		backendWeight, liveWeight := simd.Load(&sums.backendWeight, offset), simd.Load(&sums.liveWeight, offset)
		isLive, isServing := liveWeight.Greater(zero), simd.LoadShort(&sample.IsServing, offset).Greater(zero)

		deadShare := one.Sub(liveWeight.Div(backendWeight.Max(one)))
		liveWeight = liveWeight.Max(one)
		recordedLoss := simd.LoadShort(&sample.loss, offset).Mul(simd.Constant(&inverseLossUnit))
		loss := simd.Load(&sums.lost, offset).Div(liveWeight).Sub(recordedLoss).Max(zero).Div(one.Sub(recordedLoss)).Min(one)
		localErrors := combineProbabilities(combineProbabilities(deadShare, loss), simd.Load(&disturbances.InjectedErrors, offset))
		errorRate := combineProbabilities(localErrors, simd.Load(&disturbances.InheritedErrors, offset)).Masked(isServing)

		queueing := simd.Load(&sums.delay, offset).Div(liveWeight).Sub(simd.Load(&sample.delay, offset))
		processing := simd.Load(&sums.cost, offset).Div(liveWeight).Sub(one).Mul(simd.Load(&b.serviceTime, offset))
		waiting := simd.Load(&disturbances.InjectedLatency, offset).Add(simd.Load(&disturbances.InheritedWait, offset))
		latency := queueing.Add(processing).Max(zero).Add(waiting).Min(simd.Constant(&upperBound)).Masked(isLive).Masked(isServing)

		simd.Store(&b.Loss, offset, loss)
		simd.Store(&b.LocalErrors, offset, localErrors)
		simd.Store(&b.ErrorRate, offset, errorRate)
		simd.Store(&b.Latency, offset, latency)
		noticeable := simd.FindLanes(errorRate.Greater(simd.Constant(&errorStep)), offset) |
			simd.FindLanes(latency.Greater(simd.Load(&b.latencyStep, offset)), offset)
		if (noticeable|b.unhealthyLanes&getVectorLanes(offset))&b.activeLanes != 0 {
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
	for sums, disturbances := &b.hostSums, b.getDisturbances(); lanes != 0; {
		offset, zero, one := takeVector(&lanes), simd.Constant(&zero), simd.Constant(&one)
		liveWeight := simd.Load(&sums.liveWeight, offset)
		callsPerRequest := simd.Load(&disturbances.CallFactor, offset).Mul(one.Add(simd.Load(&sums.extraCalls, offset).Div(liveWeight.Max(one))))
		outgoing := simd.Load(&b.Load, offset).Mul(one.Sub(simd.Load(&b.LocalErrors, offset)).Max(zero)).Mul(callsPerRequest)
		outgoing = outgoing.Min(simd.Constant(&upperBound)).Merge(one, simd.LoadShort(&sample.IsServing, offset).Greater(zero))
		isDeviating := outgoing.Sub(one).Max(one.Sub(outgoing)).Mul(simd.Constant(&loadUnit)).Greater(simd.Constant(&loadDeadband))
		if deviating := simd.FindLanes(isDeviating, offset) & b.activeLanes; deviating|b.deviatingLanes&getVectorLanes(offset) != 0 {
			changed |= replaceLanes(&b.OutgoingLoad, offset, roundLoad(outgoing))
			b.deviatingLanes = b.deviatingLanes&^getVectorLanes(offset) | deviating
		}
		deriveUtilizations(b, offset)
	}
	simd.EndKernel()
	return changed
}

// deriveUtilizations sets the utilizations and the autoscaler's metric of one vector.
func deriveUtilizations(b *Block, offset int) {
	sums, zero, one, scale := &b.hostSums, simd.Constant(&zero), simd.Constant(&one), simd.Load(&b.scale, offset)
	readyCapacity, sampledCapacity := simd.Load(&b.ReadyCapacity, offset).Max(one), simd.Load(&b.SampledCapacity, offset)
	cpu := simd.Load(&sums.cpu, offset).Div(readyCapacity)
	metric := simd.Load(&sums.sampledCPU, offset).Div(sampledCapacity.Max(one)).Merge(cpu, sampledCapacity.Greater(zero))
	if b.isDisturbed {
		blocking := simd.Load(&b.InheritedWait, offset).Sub(simd.Constant(&toleratedWait)).Max(zero).Mul(simd.Load(&b.blocksOnCalls, offset))
		cpu, metric = cpu.Div(one.Add(blocking)), metric.Div(one.Add(blocking))
	}
	requests := scale.Mul(simd.Load(&sums.liveWeight, offset)).Div(readyCapacity)
	if b.otherMetricLanes != 0 {
		// By Little's law, the requests in progress grow with their rate and with their latency.
		concurrency := requests.Mul(one.Add(simd.Load(&b.Latency, offset).Div(simd.Load(&b.latencyP50, offset))))
		metric = metric.Mul(simd.Load(&b.cpuWeight, offset)).Add(requests.Mul(simd.Load(&b.requestsWeight, offset)))
		metric = metric.Add(concurrency.Mul(simd.Load(&b.concurrencyWeight, offset))).Add(simd.Load(&b.metricOffset, offset))
	}
	simd.Store(&b.Requests, offset, requests)
	simd.Store(&b.CPU, offset, cpu)
	simd.Store(&b.OfferedCPU, offset, scale.Mul(simd.Load(&sums.cost, offset)).Div(readyCapacity))
	simd.Store(&b.Metric, offset, metric.Min(simd.Constant(&maxMetric)))
}
