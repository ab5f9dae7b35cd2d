package traffic

import (
	"github.com/kobaltline/twin/internal/model/vec"
	simd "github.com/kobaltline/twin/internal/model/vec/scalar"
)

// computeDistance approximates |ln u|, so that u^n is about exp(-n*distance) below saturation.
func computeDistance(u simd.Vector) simd.Vector {
	drift := getMagnitude(simd.Constant(&one).Sub(u))
	return drift.Add(drift).Div(simd.Constant(&one).Add(u))
}

// computeLossParameters returns the n of sumLosses, and the utilization below which that loss is negligible.
func computeLossParameters(settings *SettingsRow, variation simd.Vector, offset int) (n, threshold simd.Vector) {
	n = simd.Load(&settings.queueLimit, offset).Div(variation).Add(simd.Load(&settings.lossSlack, offset)).Max(simd.Constant(&one))
	return n, computeLossThreshold(n).Max(simd.Load(&settings.threshold, offset))
}

// computeLossThreshold solves n*computeDistance(u) = 2*halfMaxLossExponent for a u below 1.
func computeLossThreshold(n simd.Vector) simd.Vector {
	return n.Sub(simd.Constant(&halfMaxLossExponent)).Div(n.Add(simd.Constant(&halfMaxLossExponent)))
}

// sumLosses sets lost to the weight of the requests that find a short queue full. The diffusion approximation of that
// loss is (1-u) u^n / (1-u^n). This form has no singularity at u = 1, and omits the excess load, which addBacklog handles.
func sumLosses(hosts *Hosts, inputs *hostInputs, lost *vec.Column, lanes vec.LaneSet) {
	for lanes != 0 {
		offset, sum := takeVector(&lanes), simd.Constant(&zero)
		meanWeight, weightLimit := simd.Load(&inputs.meanWeight, offset), loadWeightLimit(inputs, offset)
		scale := simd.Load(&inputs.scale, offset).Mul(simd.Load(&inputs.reloadFactor, offset))
		commonSlowdown := simd.Load(&inputs.commonSlowdown, offset)
		n, threshold := computeLossParameters(hosts.settings, simd.Load(&inputs.variation, offset), offset)
		isMixed := uint32(hosts.mixedLanes)
		for index, end := 0, len(listRows(hosts, offset)); index < end; {
			for cursor := hosts.newRowCursor(index, end); ; cursor = cursor.getNext() {
				slowdown := commonSlowdown
				if cursor.row.getCostExceptions()|isMixed != 0 {
					settings := hosts.getSettings(index)
					slowdown = loadCost(&hosts.Details[index], settings, offset).Mul(simd.Load(&settings.workerFactor, offset))
					n, threshold = computeLossParameters(settings, simd.Load(&inputs.variation, offset), offset)
				}
				one, weight := simd.Constant(&one), chooseWeight(simd.LoadShort(cursor.weights, offset), weightLimit, meanWeight)
				u := weight.Mul(slowdown).Mul(scale).Min(simd.Constant(&upperBound))
				if isLossy := u.Greater(threshold); simd.HoldsAnywhere(isLossy) {
					share := weight.Mul(simd.LoadShort(&cursor.row.liveCapacity, offset)).Masked(isLossy)
					loss := u.Min(one).Div(n.Mul(u.Max(one)).Mul(computeExponentialSlope(n.Mul(computeDistance(u)))))
					sum = sum.Add(loss.Mul(share.Masked(loss.Greater(simd.Constant(&negligible)))))
				}
				index++
				if cursor.row == cursor.lastRow {
					break
				}
			}
		}
		simd.Store(lost, offset, sum)
	}
	simd.EndKernel()
}

// loadRows sets the queueSums of lanes, host by host.
func loadRows(workspace *Workspace, hosts *Hosts, inputs *hostInputs, sums *queueSums, lanes vec.LaneSet) {
	for remaining, partial := lanes, &workspace.queueSums; remaining != 0; {
		offset := takeVector(&remaining)
		vectorLanes := lanes & getVectorLanes(offset)
		end := sumUtilizations(&workspace.queuedRows[0], hosts, inputs, partial, vectorLanes, offset)
		for queue := &workspace.queuedRows[0]; queue != end; queue = queue.advance(vec.AllLanes) {
			addShortQueue(hosts.getSettings(int(queue.index)), inputs, partial, offset, queue)
			backlogLanes := simd.FindLanes(simd.Load(&queue.utilization, offset).Greater(simd.Constant(&one)), offset)
			if (backlogLanes|hosts.Rows[queue.index].backlogLanes|hosts.Rows[queue.index].nextBacklogLanes)&vectorLanes != 0 {
				addBacklog(hosts, inputs, partial, offset, queue)
			}
		}
		sources, targets, isLoaded := partial.listColumns(), sums.listColumns(), simd.SelectLanes(lanes, offset)
		for index := range sources {
			simd.Store(&targets[index], offset, simd.Load(&sources[index], offset).Merge(simd.Load(&targets[index], offset), isLoaded))
			simd.Store(&sources[index], offset, simd.Constant(&zero))
		}
	}
	simd.EndKernel()
}

// sumUtilizations sets the sums of CPU. It stores the rows in which one of lanes has a queue from queue on, and returns their end.
func sumUtilizations(queue *queuedRow, hosts *Hosts, inputs *hostInputs, sums *queueSums, lanes vec.LaneSet, offset int) *queuedRow {
	zero, meanWeight, weightLimit := simd.Constant(&zero), simd.Load(&inputs.meanWeight, offset), loadWeightLimit(inputs, offset)
	scale := simd.Load(&inputs.scale, offset).Mul(simd.Load(&inputs.reloadFactor, offset))
	cpu, sampledCPU, saturation := zero, zero, zero
	for index, end := 0, len(listRows(hosts, offset)); index < end; {
		for cursor := hosts.newRowCursor(index, end); ; cursor = cursor.getNext() {
			row, settings := cursor.row, hosts.getSettings(index)
			weight, capacity := chooseWeight(simd.LoadShort(cursor.weights, offset), weightLimit, meanWeight), simd.LoadShort(&row.liveCapacity, offset)
			cost, sampledCapacity := simd.Load(&inputs.commonCost, offset), capacity
			if row.getCostExceptions()|uint32(row.backlogLanes) != 0 { // A host that is not live can have a backlog, and any cost.
				cost, sampledCapacity = loadCost(&hosts.Details[index], settings, offset), simd.LoadShort(&hosts.Details[index].sampledCapacity, offset)
			}
			slowdown, isLive := cost.Mul(simd.Load(&settings.workerFactor, offset)), capacity.Greater(zero)
			utilization := weight.Mul(slowdown).Mul(scale).Masked(isLive)
			slowdown = slowdown.Mul(simd.Load(&inputs.reloadFactor, offset))
			busyShare := utilization
			if row.backlogLanes != 0 {
				backlog := simd.Load(&hosts.Details[index].backlog, offset).Mul(slowdown.Max(simd.Constant(&negligible)))
				busyShare = busyShare.Add(backlog.Div(simd.Constant(&tickSeconds)).Masked(isLive))
			}
			busyShare = busyShare.Min(simd.Constant(&one))
			cpu, sampledCPU = cpu.Add(busyShare.Mul(capacity)), sampledCPU.Add(busyShare.Mul(sampledCapacity))
			saturation = saturation.Add(getMagnitude(busyShare.Sub(utilization)))
			queuedLanes := simd.FindLanes(utilization.Greater(simd.Load(&settings.threshold, offset)), offset)
			simd.Store(&queue.utilization, offset, utilization)
			simd.Store(&queue.slowdown, offset, slowdown)
			simd.Store(&queue.share, offset, weight.Mul(capacity))
			queue.index = int64(index)
			queue = queue.advance((queuedLanes | row.backlogLanes | row.nextBacklogLanes) & lanes)
			index++
			if row == cursor.lastRow {
				break
			}
		}
	}
	simd.Store(&sums.cpu, offset, cpu)
	simd.Store(&sums.sampledCPU, offset, sampledCPU)
	simd.Store(&sums.saturation, offset, saturation)
	return queue
}

// computeShortLimit returns the capacity of the short queue. It follows the square root of a tick's request count.
func computeShortLimit(settings *SettingsRow, offset int, slowdown simd.Vector) simd.Vector {
	queueLimit, shortLimit := simd.Load(&settings.queueLimit, offset), simd.Load(&settings.tickVariation, offset)
	isShorter := queueLimit.Mul(queueLimit).Mul(slowdown).Greater(shortLimit.Mul(shortLimit))
	if !simd.HoldsAnywhere(isShorter) {
		return queueLimit
	}
	return shortLimit.Div(slowdown.Sqrt()).Min(queueLimit).Merge(queueLimit, isShorter)
}

// addShortQueue adds the delay that random arrivals cause in a G/G/c queue with utilization u.
func addShortQueue(settings *SettingsRow, inputs *hostInputs, sums *queueSums, offset int, queue *queuedRow) {
	one, variation := simd.Constant(&one), simd.Load(&inputs.variation, offset)
	u := simd.Load(&queue.utilization, offset).Min(simd.Constant(&upperBound))
	slowdown := simd.Load(&queue.slowdown, offset).Max(simd.Constant(&negligible))
	share := simd.Load(&queue.share, offset).Masked(u.Greater(simd.Load(&settings.threshold, offset)))

	// The length has an exponential distribution that ends at limit. Its mean is limit*occupancy from the end toward
	// which the queue drifts. Far below saturation, that gives Sakasegawa's variation * u^waitExponent / (1-u).
	limit := computeShortLimit(settings, offset, slowdown)
	x := limit.Mul(getMagnitude(one.Sub(u))).Div(variation).Min(simd.Constant(&upperBound))
	series := one.Add(x.Mul(simd.Constant(&occupancySeries[0]).Add(x.Mul(simd.Constant(&occupancySeries[1])))))
	exponent := computeDistance(u).Mul(simd.Load(&settings.waitExponent, offset)).Masked(one.Greater(u))
	inversePower := one.Add(exponent.Mul(computeExponentialSlope(exponent)))
	occupancy := series.Div(x.Mul(series).Add(simd.Constant(&two)).Mul(inversePower))
	length := limit.Mul(occupancy.Merge(one.Sub(occupancy), one.Greater(u)))
	delay := length.Mul(simd.Load(&inputs.departureInterval, offset)).Mul(slowdown)
	simd.Store(&queue.shortDelay, offset, delay)
	simd.Store(&queue.backlogLimit, offset, simd.Load(&settings.queueLimit, offset).Sub(limit))
	addToColumn(&sums.delay, offset, delay.Mul(share))
}

// addBacklog lets the excess load of a row's hosts accumulate, and rejects what exceeds their queues.
func addBacklog(hosts *Hosts, inputs *hostInputs, sums *queueSums, offset int, queue *queuedRow) {
	row, settings, share := &hosts.Details[queue.index], hosts.getSettings(int(queue.index)), simd.Load(&queue.share, offset)
	u := simd.Load(&queue.utilization, offset).Min(simd.Constant(&upperBound))
	slowdown := simd.Load(&queue.slowdown, offset).Max(simd.Constant(&negligible))
	zero, one, tick := simd.Constant(&zero), simd.Constant(&one), simd.Constant(&tickSeconds)
	interval := simd.Load(&inputs.departureInterval, offset).Mul(slowdown)
	limit := simd.Load(&queue.backlogLimit, offset).Mul(interval)
	limit = limit.Min(simd.Load(&inputs.callerTimeout, offset).Max(simd.Load(&settings.minExpiry, offset)))

	initial, growth := simd.Load(&row.backlog, offset).Mul(slowdown), u.Sub(one).Add(simd.Load(&row.burst, offset).Mul(u))
	unlimited := initial.Add(growth.Mul(tick)).Max(zero)
	final := unlimited.Min(limit)
	loss := unlimited.Sub(final).Div(u.Mul(tick).Max(simd.Constant(&negligible))).Min(one)
	simd.Store(&row.nextBacklog, offset, final.Div(slowdown))
	// The backlog changes until the queue is full or empty, and is final for the rest of the tick.
	change := final.Sub(initial.Min(limit))
	changingShare := getMagnitude(change).Div(getMagnitude(growth.Mul(tick)).Max(simd.Constant(&negligible))).Min(one)
	mean := final.Sub(change.Mul(changingShare).Mul(simd.Constant(&half)))
	addToColumn(&sums.delay, offset, mean.Mul(share))
	term := share
	for power := range sums.backlogPowers {
		sum := &sums.backlogPowers[power]
		term = term.Mul(mean.Min(simd.Constant(&maxCubedDelay)))
		addToColumn(sum, offset, term)
	}
	addToColumn(&sums.rejected, offset, loss.Mul(share))

	probeTime := simd.LoadShort(&row.probePhase, offset).Add(one).Mul(simd.Constant(&probePhaseSeconds))
	probeDelay := initial.Add(growth.Mul(probeTime)).Min(limit)
	probeDelay = probeDelay.Add(simd.Load(&queue.shortDelay, offset)).Masked(probeDelay.Greater(zero))
	overloaded := simd.FindLanes(probeDelay.Greater(simd.Load(&settings.probeTimeout, offset)), offset)
	row.nextOverloadedLanes = row.nextOverloadedLanes&^getVectorLanes(offset) | overloaded
	nextLanes := &hosts.Rows[queue.index].nextBacklogLanes
	*nextLanes = *nextLanes&^getVectorLanes(offset) | overloaded | simd.FindLanes(mean.Greater(zero), offset)
	hosts.hasBacklog = true
}

// commitRows makes the next backlogs current, and returns the lanes in which one changed.
func commitRows(hosts *Hosts) (changed vec.LaneSet) {
	for index := range hosts.Rows[:hosts.rowCounts[1]] {
		for lanes := hosts.Rows[index].backlogLanes | hosts.Rows[index].nextBacklogLanes; lanes != 0; {
			offset, details := takeVector(&lanes), &hosts.Details[index]
			changed |= replaceLanes(&details.backlog, offset, simd.Load(&details.nextBacklog, offset))
			changed |= replaceLanes(&details.burst, offset, simd.Constant(&zero))
		}
	}
	simd.EndKernel()
	return changed
}
