package traffic

import (
	"github.com/kobaltline/twin/internal/model/vec"
	simd "github.com/kobaltline/twin/internal/model/vec/scalar"
)

// prepareWeights sets the host inputs that do not depend on the load.
func prepareWeights(b *Block, sample *Sample, lanes vec.LaneSet) {
	for lanes != 0 {
		offset, one := takeVector(&lanes), simd.Constant(&one)
		simd.Store(&b.hostInputs.meanWeight, offset, simd.LoadShort(&sample.MeanWeight, offset))
		simd.Store(&b.hostInputs.usesRecordedShares, offset, simd.Load(&b.UsesRecordedShares, offset))
		// Round robin over n hosts divides the variance of Poisson arrivals by n.
		arrivalVariation := one.Div(simd.Load(&b.LiveCount, offset).Max(one))
		variation := arrivalVariation.Add(simd.Load(&b.serviceVariation, offset)).Mul(simd.Constant(&half))
		simd.Store(&b.hostInputs.variation, offset, variation)
	}
	simd.EndKernel()
}

// scaleLoad spreads the demand over the weight of the backends, and returns the lanes whose hosts have another load.
func scaleLoad(b *Block, sample *Sample, lanes vec.LaneSet) (changed vec.LaneSet) {
	for lanes != 0 {
		offset, upperBound := takeVector(&lanes), simd.Constant(&upperBound)
		load := simd.Load(&b.FirstLoad, offset).Add(simd.Load(&b.RetryLoad, offset)).Min(upperBound)
		demand := load.Mul(simd.Load(&sample.Demand, offset)).Add(simd.Load(&b.BootDemand, offset))
		scale := demand.Div(simd.Load(&b.hostSums.backendWeight, offset).Max(simd.Constant(&one))).Min(upperBound)
		simd.Store(&b.Load, offset, load)
		changed |= replaceLanes(&b.hostInputs.scale, offset, scale.Div(simd.Constant(&saturatedWeight)))
		changed |= replaceLanes(&b.hostInputs.reloadFactor, offset, simd.Load(&b.ReloadFactor, offset))
	}
	simd.EndKernel()
	return changed
}

// truncateToGrid returns a multiple of step with five significant bits, or 0 below two steps. It never increases a
// value, so an effect that circulates in a call cycle ends.
func truncateToGrid(value, step simd.Vector) simd.Vector {
	stepCount := simd.TruncateMantissa(simd.Floor(value.Div(step)))
	return stepCount.Masked(stepCount.Greater(simd.Constant(&one))).Mul(step)
}

// deriveHealth sets errors and latency from the hosts' sums, and returns the lanes whose published values changed.
// While the recording has an outage, the recordings of callers and callees already show its effects.
func deriveHealth(b *Block, sample *Sample, lanes vec.LaneSet) (changed vec.LaneSet) {
	for sums := &b.hostSums; lanes != 0; {
		offset, zero, one := takeVector(&lanes), simd.Constant(&zero), simd.Constant(&one)
		backendWeight, liveWeight := simd.Load(&sums.backendWeight, offset), simd.Load(&sums.liveWeight, offset)
		isLive, isServing := liveWeight.Greater(zero), simd.LoadShort(&sample.IsServing, offset).Greater(zero)

		deadShare := one.Sub(liveWeight.Div(backendWeight.Max(one)))
		liveWeight = liveWeight.Max(one)
		recordedLoss := simd.LoadShort(&sample.loss, offset).Mul(simd.Constant(&inverseLossUnit))
		loss := simd.Load(&sums.lost, offset).Div(liveWeight).Sub(recordedLoss).Max(zero).Div(one.Sub(recordedLoss)).Min(one)
		localErrors := combineProbabilities(combineProbabilities(deadShare, loss), simd.Load(&b.InjectedErrors, offset))
		errorRate := combineProbabilities(localErrors, simd.Load(&b.InheritedErrors, offset)).Masked(isServing)

		queueing := simd.Load(&sums.delay, offset).Div(liveWeight).Sub(simd.Load(&sample.delay, offset))
		processing := simd.Load(&sums.cost, offset).Div(liveWeight).Sub(one).Mul(simd.Load(&b.serviceTime, offset))
		waiting := simd.Load(&b.InjectedLatency, offset).Add(simd.Load(&b.InheritedWait, offset))
		latency := queueing.Add(processing).Max(zero).Add(waiting).Min(simd.Constant(&upperBound)).Masked(isLive).Masked(isServing)

		simd.Store(&b.Loss, offset, loss)
		simd.Store(&b.LocalErrors, offset, localErrors)
		simd.Store(&b.ErrorRate, offset, errorRate)
		simd.Store(&b.Latency, offset, latency)
		changed |= replaceLanes(&b.PublishedErrors, offset, truncateToGrid(errorRate, simd.Constant(&errorStep)))
		published := truncateToGrid(latency, simd.Load(&b.latencyStep, offset))
		changed |= replaceLanes(&b.PublishedLatency, offset, published)

		// Two classes of requests, one of them undelayed, reproduce both the mean and the latency of the slowest ones.
		unit, slowest := simd.Constant(&undelayedUnit), latency.Add(simd.Load(&b.WaitExcess, offset))
		delayed := simd.Floor(latency.Mul(unit).Div(slowest.Max(simd.Constant(&negligible))).Add(simd.Constant(&half))).Max(one)
		changed |= replaceLanes(&b.publishedUndelayed, offset, unit.Sub(delayed).Masked(published.Greater(zero)))
	}
	simd.EndKernel()
	return changed
}

// roundLoad returns load in units of 1/LoadUnit. Its deviation from 1 is rounded to five significant bits.
func roundLoad(load simd.Vector) simd.Vector {
	one, unit := simd.Constant(&one), simd.Constant(&loadUnit)
	deviation := load.Sub(one).Max(one.Sub(load)).Mul(unit)
	// Adding the truncated remainder reaches the next grid point exactly if that is the nearer one.
	rounded := simd.TruncateMantissa(deviation.Add(deviation.Sub(simd.TruncateMantissa(deviation))))
	rounded = simd.Floor(rounded.Add(simd.Constant(&half))).Masked(deviation.Greater(simd.Constant(&loadDeadband)))
	return unit.Add(rounded).Merge(unit.Sub(rounded), load.Greater(one))
}

// deriveOutputs sets the outgoing load and the utilizations, and returns the lanes whose outgoing load changed.
func deriveOutputs(b *Block, sample *Sample, lanes vec.LaneSet) (changed vec.LaneSet) {
	for sums := &b.hostSums; lanes != 0; {
		offset, zero, one := takeVector(&lanes), simd.Constant(&zero), simd.Constant(&one)
		liveWeight := simd.Load(&sums.liveWeight, offset)
		callsPerRequest := simd.Load(&b.CallFactor, offset).Mul(one.Add(simd.Load(&sums.extraCalls, offset).Div(liveWeight.Max(one))))
		outgoing := simd.Load(&b.Load, offset).Mul(one.Sub(simd.Load(&b.LocalErrors, offset)).Max(zero)).Mul(callsPerRequest)
		outgoing = outgoing.Min(simd.Constant(&upperBound)).Merge(one, simd.LoadShort(&sample.IsServing, offset).Greater(zero))
		changed |= replaceLanes(&b.OutgoingLoad, offset, roundLoad(outgoing))

		readyCapacity, sampledCapacity := simd.Load(&b.ReadyCapacity, offset).Max(one), simd.Load(&b.SampledCapacity, offset)
		cpu := simd.Load(&sums.cpu, offset).Div(readyCapacity)
		sampledCPU := simd.Load(&sums.sampledCPU, offset).Div(sampledCapacity.Max(one)).Merge(cpu, sampledCapacity.Greater(zero))
		blocking := simd.Load(&b.InheritedWait, offset).Sub(simd.Constant(&toleratedWait)).Max(zero).Mul(simd.Load(&b.blocksOnCalls, offset))
		cpu, sampledCPU = cpu.Div(one.Add(blocking)), sampledCPU.Div(one.Add(blocking))
		requests := simd.Load(&b.hostInputs.scale, offset).Mul(liveWeight).Div(readyCapacity)
		// By Little's law, the requests in progress grow with their rate and with their latency.
		concurrency := requests.Mul(one.Add(simd.Load(&b.Latency, offset).Div(simd.Load(&b.latencyP50, offset))))
		metric := sampledCPU.Mul(simd.Load(&b.CPUWeight, offset)).Add(requests.Mul(simd.Load(&b.RequestsWeight, offset)))
		metric = metric.Add(concurrency.Mul(simd.Load(&b.ConcurrencyWeight, offset))).Add(simd.Load(&b.MetricOffset, offset))
		simd.Store(&b.Requests, offset, requests)
		simd.Store(&b.CPU, offset, cpu)
		simd.Store(&b.OfferedCPU, offset, simd.Load(&b.hostInputs.scale, offset).Mul(simd.Load(&sums.cost, offset)).Div(readyCapacity))
		simd.Store(&b.Metric, offset, metric.Min(simd.Constant(&maxMetric)))
	}
	simd.EndKernel()
	return changed
}

// accumulateMetrics advances the window and the sums by tick now, and returns the lanes whose wake condition holds.
func accumulateMetrics(b *Block, sample *Sample, now int) (due vec.LaneSet) {
	tick, newest := vec.Float(now), now%WindowTicks
	for lanes, sums := b.activeLanes, &b.Sums; lanes != 0; {
		offset, windowSum := takeVector(&lanes), simd.Constant(&zero)
		for index := range b.window {
			if now == 0 || index == newest {
				simd.Store(&b.window[index], offset, simd.Load(&b.Metric, offset))
			}
			windowSum = windowSum.Add(simd.Load(&b.window[index], offset))
		}
		signal := simd.Floor(windowSum.Mul(simd.Constant(&signalUnit)).Add(simd.Constant(&half)))
		simd.Store(&b.Signal, offset, signal)
		excess := simd.Load(&b.WakeBelow, offset).Sub(signal).Max(signal.Sub(simd.Load(&b.WakeAbove, offset)))
		excess = excess.Max(simd.Broadcast(&tick).Sub(simd.Load(&b.WakeAfter, offset)))
		due |= simd.FindLanes(excess.Greater(simd.Constant(&zero)), offset)

		demand := simd.Load(&sample.Demand, offset)
		failedShare := combineProbabilities(simd.Load(&b.ErrorRate, offset), simd.Load(&b.lateShare, offset))
		simd.Store(&b.FailedShare, offset, failedShare)
		failed := demand.Mul(failedShare)
		offered := demand.Mul(simd.Load(&b.FirstLoad, offset))
		simd.Store(&sums.Demand, offset, simd.Load(&sums.Demand, offset).Add(demand))
		simd.Store(&sums.FailedDemand, offset, simd.Load(&sums.FailedDemand, offset).Add(failed))
		simd.Store(&sums.OfferedDemand, offset, simd.Load(&sums.OfferedDemand, offset).Add(offered))
		simd.Store(&sums.CPU, offset, simd.Load(&sums.CPU, offset).Add(simd.Load(&b.CPU, offset)))
	}
	simd.EndKernel()
	return due
}
