package traffic

import (
	"github.com/kobaltline/twin/internal/model/vec"
	simd "github.com/kobaltline/twin/internal/model/vec/scalar"
)

// accumulateMetrics repeats the values of the latest Serve in the window and the sums, for the ticks before end.
func accumulateMetrics(b *Block, end int32) {
	for lanes, sums := b.activeLanes, &b.sums; lanes != 0; {
		offset := takeVector(&lanes)
		metric, cpu := simd.Load(&b.Metric, offset), simd.Load(&b.CPU, offset)
		demand, offered := simd.Load(&b.demand, offset), simd.Load(&b.offeredDemand, offset)
		failed := simd.Load(&b.failedDemand, offset)
		demandSum, offeredSum := simd.Load(&sums.Demand, offset), simd.Load(&sums.OfferedDemand, offset)
		failedSum, cpuSum := simd.Load(&sums.FailedDemand, offset), simd.Load(&sums.CPU, offset)
		// A multiplication would round differently, depending on the ticks in which the other lanes have events.
		for now := uint32(b.accumulatedTicks); now < uint32(end); now++ {
			simd.Store(&b.window[now%WindowTicks], offset, metric)
			demandSum, offeredSum = demandSum.Add(demand), offeredSum.Add(offered)
			failedSum, cpuSum = failedSum.Add(failed), cpuSum.Add(cpu)
		}
		simd.Store(&sums.Demand, offset, demandSum)
		simd.Store(&sums.OfferedDemand, offset, offeredSum)
		simd.Store(&sums.FailedDemand, offset, failedSum)
		simd.Store(&sums.CPU, offset, cpuSum)
	}
	b.accumulatedTicks = end
	simd.EndKernel()
}

// deriveMetrics sets the Metrics of a tick. It returns the lanes whose wake condition holds, and a superset of those
// whose condition would hold in a later tick of the sample if their Metric stayed the same.
func deriveMetrics(b *Block, sample *Sample, clock *Clock) (due, dueLater vec.LaneSet) {
	newest := uint32(clock.now) % WindowTicks
	b.accumulatedTicks = clock.now + 1
	for lanes, errors, disturbances := b.activeLanes, b.getErrors(), b.getDisturbances(); lanes != 0; {
		offset, zero, unit := takeVector(&lanes), simd.Constant(&zero), simd.Constant(&signalUnit)
		demand, metric := simd.Load(&sample.Demand, offset), simd.Load(&b.Metric, offset)
		offered := demand.Mul(simd.Load(&b.FirstLoad, offset))
		failed := demand.Mul(combineProbabilities(simd.Load(&errors.ErrorRate, offset), simd.Load(&disturbances.LateShare, offset)))
		reloadFactor := simd.Load(&b.ReloadFactors, offset).Merge(simd.Constant(&one), simd.SelectLanes(b.reloadLanes&^b.slowLanes, offset))
		simd.Store(&b.demand, offset, demand)
		simd.Store(&b.offeredDemand, offset, offered)
		simd.Store(&b.failedDemand, offset, failed)
		addToColumn(&b.sums.Demand, offset, demand)
		addToColumn(&b.sums.OfferedDemand, offset, offered)
		addToColumn(&b.sums.FailedDemand, offset, failed)
		addToColumn(&b.sums.CPU, offset, simd.Load(&b.CPU, offset).Mul(reloadFactor))

		if clock.now == 0 {
			for index := range b.window {
				simd.Store(&b.window[index], offset, metric.Mul(reloadFactor))
			}
		}
		simd.Store(&b.window[newest], offset, metric.Mul(reloadFactor))
		window := &b.window // The compiler unrolls no loop.
		windowSum := simd.Load(&window[0], offset).Add(simd.Load(&window[1], offset)).Add(simd.Load(&window[2], offset))
		windowSum = windowSum.Add(simd.Load(&window[3], offset)).Add(simd.Load(&window[4], offset)).Add(simd.Load(&window[5], offset))
		signal := simd.Floor(windowSum.Mul(unit).Add(simd.Constant(&half)))
		simd.Store(&b.Signal, offset, signal)
		below, above, after := simd.Load(&b.WakeBelow, offset), simd.Load(&b.WakeAbove, offset), simd.Load(&b.WakeAfter, offset)
		excess := below.Sub(signal).Max(signal.Sub(above)).Max(simd.Broadcast(&clock.currentTick).Sub(after))
		due |= simd.FindLanes(excess.Greater(zero), offset)

		lowest, highest := windowSum, windowSum
		for _, index := range clock.laterWindowIndexes {
			windowSum = windowSum.Add(metric.Sub(simd.Load(&b.window[index], offset)))
			lowest, highest = lowest.Min(windowSum), highest.Max(windowSum)
		}
		slack := highest.Mul(simd.Constant(&signalSlack)).Add(simd.Constant(&one))
		excess = below.Sub(lowest.Mul(unit).Sub(slack).Max(zero)).Max(highest.Mul(unit).Add(slack).Sub(above))
		dueLater |= simd.FindLanes(excess.Max(simd.Broadcast(&clock.lastTick).Sub(after)).Greater(zero), offset)
	}
	simd.EndKernel()
	return due & b.activeLanes, dueLater & b.activeLanes
}
