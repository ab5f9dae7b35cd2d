package traffic

import (
	"github.com/kobaltline/twin/internal/model/vec"
	simd "github.com/kobaltline/twin/internal/model/vec/scalar"
)

// listRows returns the rows that the vector at offset uses.
func listRows(hosts *Hosts, offset int) []HostRow {
	return hosts.Rows[:hosts.rowCounts[uint(vec.LaneCount+offset)/simd.Width]]
}

// loadWeightLimit returns the value above which a recorded weight applies.
func loadWeightLimit(inputs *hostInputs, offset int) simd.Vector {
	return simd.Constant(&one).Sub(simd.Load(&inputs.UsesRecordedShares, offset)).Mul(simd.Constant(&upperBound))
}

// chooseWeight returns a host's share of the requests per unit of capacity.
func chooseWeight(recorded, limit, mean simd.Vector) simd.Vector {
	return recorded.Merge(mean, recorded.Greater(limit))
}

// warmRows advances the warm-up by one tick, and returns the lanes that still have a cold host.
func warmRows(hosts *Hosts, progress *vec.Column, lanes vec.LaneSet) (warming vec.LaneSet) {
	for lanes != 0 {
		offset := takeVector(&lanes)
		rows := listRows(hosts, offset)
		for index := range rows {
			row := &rows[index]
			if row.coldLanes&getVectorLanes(offset) == 0 {
				continue
			}
			step := simd.Load(&hosts.getSettings(index).warmupRate, offset).Mul(simd.Load(progress, offset))
			coldness := simd.Load(&hosts.Details[index].coldness, offset).Sub(step).Min(simd.Constant(&one))
			isCold := coldness.Greater(simd.Constant(&negligible))
			simd.Store(&hosts.Details[index].coldness, offset, coldness.Masked(isCold))
			row.coldLanes = row.coldLanes&^getVectorLanes(offset) | simd.FindLanes(isCold, offset)
			warming |= row.coldLanes & getVectorLanes(offset)
		}
	}
	simd.EndKernel()
	return warming
}

// loadWeight returns the weights of a row, for the loops that are too rare to need a rowCursor.
func loadWeight(hosts *Hosts, inputs *hostInputs, index, offset int) simd.Vector {
	weight := simd.Load(&inputs.meanWeight, offset)
	if index < len(hosts.Weights) {
		weight = chooseWeight(simd.LoadShort(&hosts.Weights[index], offset), loadWeightLimit(inputs, offset), weight)
	}
	return weight
}

// loadCost returns the CPU per request of a row's hosts outside a reload. That of a regular host is the common cost.
func loadCost(details *HostDetails, settings *SettingsRow, offset int) simd.Vector {
	extra := simd.Load(&settings.warmupExtraCPU, offset).Mul(simd.Load(&details.coldness, offset))
	return simd.Load(&details.cost, offset).Mul(simd.Constant(&one).Add(extra))
}

// weighRows sets the sums that do not depend on the load. It sets corrections only for the vectors with
// Hosts.irregularLanes.
func weighRows(hosts *Hosts, inputs *hostInputs, sums *weightSums, corrections *weightCorrections, lanes vec.LaneSet) {
	for lanes != 0 {
		offset, zero := takeVector(&lanes), simd.Constant(&zero)
		meanWeight, weightLimit := simd.Load(&inputs.meanWeight, offset), loadWeightLimit(inputs, offset)
		liveWeight, peakWeight := zero, zero
		for index, end := 0, len(listRows(hosts, offset)); index < end; index = hosts.skipCursor(index, end) {
			for cursor := hosts.newRowCursor(index, end); ; cursor = cursor.getNext() {
				weight := chooseWeight(simd.LoadShort(cursor.weights, offset), weightLimit, meanWeight)
				liveWeight = liveWeight.Add(weight.Mul(simd.LoadShort(&cursor.row.liveCapacity, offset)))
				peakWeight = peakWeight.Max(weight)
				if cursor.row == cursor.lastRow {
					break
				}
			}
		}
		slowdown := simd.Load(&inputs.commonSlowdown, offset)
		simd.Store(&sums.liveWeight, offset, liveWeight)
		simd.Store(&sums.work, offset, liveWeight.Mul(slowdown))
		simd.Store(&sums.peakWork, offset, peakWeight.Mul(slowdown))
		simd.Store(&sums.peakSlowdown, offset, slowdown)
		if hosts.irregularLanes&getVectorLanes(offset) != 0 {
			correctWeights(hosts, inputs, sums, corrections, offset)
		}
	}
	simd.EndKernel()
}

// correctWeights adds how the hosts of one vector differ from regular ones. Each term of a regular host is exactly 0, so
// no result depends on the rows that other lanes make it visit.
func correctWeights(hosts *Hosts, inputs *hostInputs, sums *weightSums, corrections *weightCorrections, offset int) {
	zero, commonCost, commonSlowdown := simd.Constant(&zero), simd.Load(&inputs.commonCost, offset), simd.Load(&sums.peakSlowdown, offset)
	deadWeight, extraCost, extraWork, unsampledWork, extraCalls := zero, zero, zero, zero, zero
	peakWork, peakSlowdown := simd.Load(&sums.peakWork, offset), commonSlowdown
	hosts.irregularLanes &^= getVectorLanes(offset)
	for index, rows, mixed := 0, listRows(hosts, offset), hosts.mixedLanes; index < len(rows); index++ {
		row := &rows[index]
		irregular := (row.irregularLanes | row.coldLanes | mixed) & getVectorLanes(offset)
		if irregular == 0 {
			continue
		}
		hosts.irregularLanes |= irregular
		details, settings := &hosts.Details[index], hosts.getSettings(index)
		weight, capacity := loadWeight(hosts, inputs, index, offset), simd.LoadShort(&row.liveCapacity, offset)
		share, cost := weight.Mul(capacity), loadCost(details, settings, offset)
		slowdown := cost.Mul(simd.Load(&settings.workerFactor, offset)).Masked(capacity.Greater(zero))
		deadWeight = deadWeight.Add(weight.Mul(simd.LoadShort(&details.backendCapacity, offset).Sub(capacity)))
		extraCost, extraWork = extraCost.Add(share.Mul(cost.Sub(commonCost))), extraWork.Add(share.Mul(slowdown.Sub(commonSlowdown)))
		unsampledWork = unsampledWork.Add(weight.Mul(slowdown).Mul(capacity.Sub(simd.LoadShort(&details.sampledCapacity, offset))))
		extraCalls = extraCalls.Add(share.Mul(simd.Load(&settings.warmupExtraCalls, offset).Mul(simd.Load(&details.coldness, offset))))
		peakWork, peakSlowdown = peakWork.Max(weight.Mul(slowdown)), peakSlowdown.Max(slowdown)
	}
	simd.Store(&sums.work, offset, simd.Load(&sums.work, offset).Add(extraWork).Max(zero))
	simd.Store(&sums.peakWork, offset, peakWork)
	simd.Store(&sums.peakSlowdown, offset, peakSlowdown)
	simd.Store(&corrections.deadWeight, offset, deadWeight)
	simd.Store(&corrections.extraCost, offset, extraCost)
	simd.Store(&corrections.unsampledWork, offset, unsampledWork)
	simd.Store(&corrections.extraCalls, offset, extraCalls)
}

// broadcastInputs copies one lane of source to every lane of target.
func broadcastInputs(target, source *hostInputs, lane int) {
	for offset := 0; offset < vec.LaneCount; offset += simd.Width {
		simd.Store(&target.meanWeight, offset, simd.Broadcast(&source.meanWeight[lane]))
		simd.Store(&target.UsesRecordedShares, offset, simd.Broadcast(&source.UsesRecordedShares[lane]))
		simd.Store(&target.scale, offset, simd.Broadcast(&source.scale[lane]))
		simd.Store(&target.commonCost, offset, simd.Broadcast(&source.commonCost[lane]))
		simd.Store(&target.commonSlowdown, offset, simd.Broadcast(&source.commonSlowdown[lane]))
		simd.Store(&target.reloadFactor, offset, simd.Broadcast(&source.reloadFactor[lane]))
		simd.Store(&target.variation, offset, simd.Broadcast(&source.variation[lane]))
		simd.Store(&target.departureInterval, offset, simd.Broadcast(&source.departureInterval[lane]))
		simd.Store(&target.callerTimeout, offset, simd.Broadcast(&source.callerTimeout[lane]))
	}
	simd.EndKernel()
}
