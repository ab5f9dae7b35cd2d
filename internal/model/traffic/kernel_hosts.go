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

// weighRows sets the sums that do not depend on the load.
func weighRows(hosts *Hosts, inputs *hostInputs, sums *hostSums, lanes vec.LaneSet) {
	for lanes != 0 {
		offset, zero := takeVector(&lanes), simd.Constant(&zero)
		meanWeight, weightLimit := simd.Load(&inputs.meanWeight, offset), loadWeightLimit(inputs, offset)
		backendWeight, liveWeight, peakWeight := zero, zero, zero
		simd.Store(&sums.extraCalls, offset, zero)
		for index, end := 0, len(listRows(hosts, offset)); index < end; {
			for cursor := hosts.newRowCursor(index, end); ; cursor = cursor.getNext() {
				weight := chooseWeight(simd.LoadShort(cursor.weights, offset), weightLimit, meanWeight)
				share := weight.Mul(simd.LoadShort(&cursor.row.liveCapacity, offset))
				liveWeight, peakWeight = liveWeight.Add(share), peakWeight.Max(weight)
				if cursor.row.hasExceptions() {
					details := &hosts.Details[index]
					extra := simd.Load(&hosts.getSettings(index).warmupExtraCalls, offset).Mul(simd.Load(&details.coldness, offset))
					addToColumn(&sums.extraCalls, offset, share.Mul(extra))
					share = weight.Mul(simd.LoadShort(&details.backendCapacity, offset))
				}
				backendWeight = backendWeight.Add(share)
				index++
				if cursor.row == cursor.lastRow {
					break
				}
			}
		}
		simd.Store(&hosts.peakWeights, offset, peakWeight)
		simd.Store(&sums.liveWeight, offset, liveWeight)
		simd.Store(&sums.backendWeight, offset, backendWeight)
	}
	simd.EndKernel()
}

// loadRows gives each host of lanes its share of the load, and sets the sums that depend on it.
func loadRows(workspace *Workspace, hosts *Hosts, inputs *hostInputs, sums *hostSums, lanes vec.LaneSet) {
	for remaining, queueSums := lanes, &workspace.queueSums; remaining != 0; {
		offset := takeVector(&remaining)
		simd.Store(&queueSums.lost, offset, simd.Constant(&zero))
		simd.Store(&queueSums.delay, offset, simd.Constant(&zero))
		vectorLanes := lanes & getVectorLanes(offset)
		end := sumUtilizations(&workspace.queuedRows[0], hosts, inputs, sums, vectorLanes, offset)
		for queue := &workspace.queuedRows[0]; queue != end; queue = queue.advance(vec.AllLanes) {
			addShortQueue(hosts.getSettings(int(queue.index)), inputs, queueSums, offset, queue)
			backlogLanes := simd.FindLanes(simd.Load(&queue.utilization, offset).Greater(simd.Constant(&one)), offset)
			if hosts.hasBacklog {
				backlogLanes |= hosts.Rows[queue.index].backlogLanes | hosts.Rows[queue.index].nextBacklogLanes
			}
			if backlogLanes&vectorLanes != 0 {
				addBacklog(hosts, inputs, queueSums, offset, queue)
			}
		}
		isLoaded := simd.SelectLanes(lanes, offset)
		simd.Store(&sums.lost, offset, simd.Load(&queueSums.lost, offset).Merge(simd.Load(&sums.lost, offset), isLoaded))
		simd.Store(&sums.delay, offset, simd.Load(&queueSums.delay, offset).Merge(simd.Load(&sums.delay, offset), isLoaded))
		for power := 0; power < len(sums.backlogPowers) && hosts.hasBacklog; power++ {
			copyLanes(&sums.backlogPowers[power], &queueSums.backlogPowers[power], lanes, offset)
			simd.Store(&queueSums.backlogPowers[power], offset, simd.Constant(&zero))
		}
	}
	simd.EndKernel()
}

// sumUtilizations sets the sums of cost and CPU. It stores the rows in which one of lanes has a queue from queue on,
// and returns their end.
func sumUtilizations(queue *queuedRow, hosts *Hosts, inputs *hostInputs, sums *hostSums, lanes vec.LaneSet, offset int) *queuedRow {
	simd.Store(&sums.cost, offset, simd.Constant(&zero))
	simd.Store(&sums.cpu, offset, simd.Constant(&zero))
	simd.Store(&sums.sampledCPU, offset, simd.Constant(&zero))
	for index, rows := 0, listRows(hosts, offset); index < len(rows); {
		if len(hosts.MixedSettings) == 0 && !rows[index].hasExceptions() {
			queue, index = sumRegularRows(queue, hosts, inputs, sums, lanes, index, offset)
		} else {
			queue = sumRow(queue, hosts, inputs, sums, lanes, index, offset)
			index++
		}
	}
	return queue
}

// sumRow adds one row to the sums of cost and CPU.
func sumRow(queue *queuedRow, hosts *Hosts, inputs *hostInputs, sums *hostSums, lanes vec.LaneSet, index, offset int) *queuedRow {
	row, details, settings := &hosts.Rows[index], &hosts.Details[index], hosts.getSettings(index)
	one, weight, capacity := simd.Constant(&one), simd.Load(&inputs.meanWeight, offset), simd.LoadShort(&row.liveCapacity, offset)
	if index < len(hosts.Weights) {
		weight = chooseWeight(simd.LoadShort(&hosts.Weights[index], offset), loadWeightLimit(inputs, offset), weight)
	}
	cost := simd.Load(&details.cost, offset).Mul(simd.Load(&inputs.reloadFactor, offset))
	cost = cost.Mul(one.Add(simd.Load(&settings.warmupExtraCPU, offset).Mul(simd.Load(&details.coldness, offset))))
	share, slowdown := weight.Mul(capacity), cost.Mul(simd.Load(&settings.workerFactor, offset))
	utilization := weight.Mul(simd.Load(&inputs.scale, offset)).Mul(slowdown).Masked(capacity.Greater(simd.Constant(&zero)))
	busyShare := utilization
	if row.backlogLanes != 0 {
		backlog := simd.Load(&details.backlog, offset).Mul(slowdown.Max(simd.Constant(&negligible)))
		busyShare = busyShare.Add(backlog.Div(simd.Constant(&tickSeconds)))
	}
	addToColumn(&sums.cost, offset, cost.Mul(share))
	addToColumn(&sums.cpu, offset, busyShare.Min(one).Mul(capacity))
	addToColumn(&sums.sampledCPU, offset, busyShare.Min(one).Mul(simd.LoadShort(&details.sampledCapacity, offset)))
	queuedLanes := simd.FindLanes(utilization.Greater(simd.Load(&settings.threshold, offset)), offset)
	simd.Store(&queue.utilization, offset, utilization)
	simd.Store(&queue.slowdown, offset, slowdown)
	simd.Store(&queue.share, offset, share)
	queue.index = int64(index)
	return queue.advance((queuedLanes | row.backlogLanes | row.nextBacklogLanes) & lanes)
}

// sumRegularRows equals sumRow for a run of rows without exceptions from index on, whose end it returns. Those are
// nearly all rows. The loop makes no call, which would move its sums from the registers to the stack.
func sumRegularRows(
	queue *queuedRow, hosts *Hosts, inputs *hostInputs, sums *hostSums, lanes vec.LaneSet, index, offset int,
) (*queuedRow, int) {
	one, threshold := simd.Constant(&one), simd.Load(&hosts.settings.threshold, offset)
	meanWeight, weightLimit := simd.Load(&inputs.meanWeight, offset), loadWeightLimit(inputs, offset)
	scale, cost := simd.Load(&inputs.scale, offset), simd.Load(&inputs.commonCost, offset).Mul(simd.Load(&inputs.reloadFactor, offset))
	slowdown := cost.Mul(simd.Load(&hosts.settings.workerFactor, offset))
	lanes &= simd.FindLanes(simd.Load(&hosts.peakWeights, offset).Mul(scale).Mul(slowdown).Greater(threshold), offset)
	costSum, cpuSum, sampledSum := simd.Load(&sums.cost, offset), simd.Load(&sums.cpu, offset), simd.Load(&sums.sampledCPU, offset)
	for cursor := hosts.newRowCursor(index, len(listRows(hosts, offset))); !cursor.row.hasExceptions(); cursor = cursor.getNext() {
		weight := chooseWeight(simd.LoadShort(cursor.weights, offset), weightLimit, meanWeight)
		capacity := simd.LoadShort(&cursor.row.liveCapacity, offset)
		share, utilization := weight.Mul(capacity), weight.Mul(scale).Mul(slowdown)
		busyCapacity := utilization.Min(one).Mul(capacity)
		costSum, cpuSum, sampledSum = costSum.Add(cost.Mul(share)), cpuSum.Add(busyCapacity), sampledSum.Add(busyCapacity)
		if lanes != 0 {
			utilization = utilization.Masked(capacity.Greater(simd.Constant(&zero)))
			simd.Store(&queue.utilization, offset, utilization)
			simd.Store(&queue.slowdown, offset, slowdown)
			simd.Store(&queue.share, offset, share)
			queue.index = int64(index)
			queue = queue.advance(simd.FindLanes(utilization.Greater(threshold), offset) & lanes)
		}
		index++
		if cursor.row == cursor.lastRow {
			break
		}
	}
	simd.Store(&sums.cost, offset, costSum)
	simd.Store(&sums.cpu, offset, cpuSum)
	simd.Store(&sums.sampledCPU, offset, sampledSum)
	return queue, index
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

// addShortQueue adds the delay and the loss that random arrivals cause in a G/G/c queue with utilization u.
func addShortQueue(settings *SettingsRow, inputs *hostInputs, sums *hostSums, offset int, queue *queuedRow) {
	one, variation := simd.Constant(&one), simd.Load(&inputs.variation, offset)
	u := simd.Load(&queue.utilization, offset).Min(simd.Constant(&upperBound))
	slowdown := simd.Load(&queue.slowdown, offset).Max(simd.Constant(&negligible))
	share := simd.Load(&queue.share, offset).Masked(u.Greater(simd.Load(&settings.threshold, offset)))
	// distance approximates |ln u|, so that u^n is about exp(-n*distance) below saturation.
	drift := getMagnitude(one.Sub(u))
	distance := drift.Mul(simd.Constant(&two)).Div(one.Add(u))

	// The length has an exponential distribution that ends at limit. Its mean is limit*occupancy from the end toward
	// which the queue drifts. Far below saturation, that gives Sakasegawa's variation * u^waitExponent / (1-u).
	limit := computeShortLimit(settings, offset, slowdown)
	x := limit.Mul(drift).Div(variation).Min(simd.Constant(&upperBound))
	series := one.Add(x.Mul(simd.Constant(&occupancySeries[0]).Add(x.Mul(simd.Constant(&occupancySeries[1])))))
	exponent := distance.Mul(simd.Load(&settings.waitExponent, offset)).Masked(one.Greater(u))
	inversePower := one.Add(exponent.Mul(computeExponentialSlope(exponent)))
	occupancy := series.Div(x.Mul(series).Add(simd.Constant(&two)).Mul(inversePower))
	length := limit.Mul(occupancy.Merge(one.Sub(occupancy), one.Greater(u)))
	delay := length.Mul(simd.Load(&inputs.departureInterval, offset)).Mul(slowdown)
	simd.Store(&queue.shortDelay, offset, delay)
	simd.Store(&queue.backlogLimit, offset, simd.Load(&settings.queueLimit, offset).Sub(limit))

	// The diffusion approximation of the loss is (1-u) u^n / (1-u^n) with n = queueLimit/variation + lossSlack. This
	// form has no singularity at u = 1, and omits the excess load, which addBacklog handles.
	n := simd.Load(&settings.queueLimit, offset).Div(variation).Add(simd.Load(&settings.lossSlack, offset)).Max(one)
	loss := u.Min(one).Div(n.Mul(computeExponentialSlope(n.Mul(distance))).Mul(u.Max(one)))

	addToColumn(&sums.delay, offset, delay.Mul(share))
	addToColumn(&sums.lost, offset, loss.Mul(share.Masked(loss.Greater(simd.Constant(&negligible)))))
}

// addBacklog lets the excess load of a row's hosts accumulate, and rejects what exceeds their queues.
func addBacklog(hosts *Hosts, inputs *hostInputs, sums *hostSums, offset int, queue *queuedRow) {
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
	addToColumn(&sums.lost, offset, loss.Mul(share))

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

// broadcastInputs copies one lane of source to every lane of target.
func broadcastInputs(target, source *hostInputs, lane int) {
	for offset := 0; offset < vec.LaneCount; offset += simd.Width {
		simd.Store(&target.meanWeight, offset, simd.Broadcast(&source.meanWeight[lane]))
		simd.Store(&target.UsesRecordedShares, offset, simd.Broadcast(&source.UsesRecordedShares[lane]))
		simd.Store(&target.scale, offset, simd.Broadcast(&source.scale[lane]))
		simd.Store(&target.commonCost, offset, simd.Broadcast(&source.commonCost[lane]))
		simd.Store(&target.reloadFactor, offset, simd.Broadcast(&source.reloadFactor[lane]))
		simd.Store(&target.variation, offset, simd.Broadcast(&source.variation[lane]))
		simd.Store(&target.departureInterval, offset, simd.Broadcast(&source.departureInterval[lane]))
		simd.Store(&target.callerTimeout, offset, simd.Broadcast(&source.callerTimeout[lane]))
	}
	simd.EndKernel()
}
