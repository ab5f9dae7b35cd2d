package traffic

import (
	"github.com/kobaltline/twin/internal/model/vec"
	simd "github.com/kobaltline/twin/internal/model/vec/scalar"
)

// listRows returns the rows that the vector at offset uses.
func listRows(hosts *Hosts, offset int) []HostRow {
	return hosts.Rows[:hosts.rowCounts[uint(vec.LaneCount+offset)/simd.Width]]
}

// chooseWeight returns a host's share of the requests per unit of capacity.
func chooseWeight(recorded, mean simd.Vector) simd.Vector {
	return recorded.Merge(mean, recorded.Greater(simd.Constant(&zero)))
}

// warmRows advances the warm-up by one tick, and returns the lanes that still have a cold host.
func warmRows(hosts *Hosts, progress *vec.Column, lanes vec.LaneSet) (warming vec.LaneSet) {
	for lanes != 0 {
		offset, peak := takeVector(&lanes), simd.Constant(&zero)
		rows := listRows(hosts, offset)
		for index := range rows {
			step := simd.Load(&hosts.getSettings(index).warmupRate, offset).Mul(simd.Load(progress, offset))
			coldness := simd.Load(&rows[index].coldness, offset).Sub(step).Min(simd.Constant(&one))
			coldness = coldness.Masked(coldness.Greater(simd.Constant(&negligible)))
			simd.Store(&rows[index].coldness, offset, coldness)
			peak = peak.Max(coldness)
		}
		warming |= simd.FindLanes(peak.Greater(simd.Constant(&zero)), offset)
	}
	simd.EndKernel()
	return warming
}

// weighRows sets the sums that do not depend on the load.
func weighRows(hosts *Hosts, inputs *hostInputs, sums *hostSums, lanes vec.LaneSet, hasColdHosts bool) {
	for lanes != 0 {
		offset, zero := takeVector(&lanes), simd.Constant(&zero)
		meanWeight, usesRecorded := simd.Load(&inputs.meanWeight, offset), simd.Load(&inputs.usesRecordedShares, offset)
		backendWeight, liveWeight, extraCalls := zero, zero, zero
		rows, weights := listRows(hosts, offset), hosts.Weights
		for index := range rows {
			row, weight := &rows[index], meanWeight
			if index < len(weights) {
				weight = chooseWeight(simd.LoadShort(&weights[index], offset).Mul(usesRecorded), meanWeight)
			}
			share := weight.Mul(simd.LoadShort(&row.liveCapacity, offset))
			backendWeight = backendWeight.Add(weight.Mul(simd.LoadShort(&row.backendCapacity, offset)))
			liveWeight = liveWeight.Add(share)
			if hasColdHosts {
				extra := simd.Load(&hosts.getSettings(index).warmupExtraCalls, offset).Mul(simd.Load(&row.coldness, offset))
				extraCalls = extraCalls.Add(share.Mul(extra))
			}
		}
		simd.Store(&sums.backendWeight, offset, backendWeight)
		simd.Store(&sums.liveWeight, offset, liveWeight)
		simd.Store(&sums.extraCalls, offset, extraCalls)
	}
	simd.EndKernel()
}

// loadRows gives each host its share of the load, and sets the sums that depend on it. Each formula has its own loop
// over the rows, because the processor overlaps the iterations of only a short chain of dependent operations.
func loadRows(hosts *Hosts, inputs *hostInputs, sums *hostSums, lanes vec.LaneSet, hasColdHosts bool) {
	for lanes != 0 {
		offset, zero := takeVector(&lanes), simd.Constant(&zero)
		hasBacklog := (hosts.backlogLanes|hosts.nextBacklogLanes)&getVectorLanes(offset) != 0
		hosts.nextBacklogLanes &^= getVectorLanes(offset)
		simd.Store(&sums.cost, offset, zero)
		simd.Store(&sums.cpu, offset, zero)
		simd.Store(&sums.sampledCPU, offset, zero)
		simd.Store(&sums.lost, offset, zero)
		simd.Store(&sums.delay, offset, zero)
		for first, rowCount := 0, len(listRows(hosts, offset)); first < rowCount; first += len(hosts.loads) {
			loads := hosts.loads[:min(rowCount-first, len(hosts.loads))]
			isQueued, isSaturated := computeUtilizations(hosts, inputs, loads, first, offset, hasColdHosts)
			if isQueued {
				computeShortQueues(hosts, inputs, loads, first, offset)
			}
			if hasBacklog || isSaturated {
				computeBacklogs(hosts, inputs, loads, first, offset)
			}
			sumLoads(hosts.Rows[first:], loads, sums, offset, hasBacklog || isSaturated)
		}
	}
	simd.EndKernel()
}

// computeUtilizations starts the loads of the rows from first on. It reports whether any host has a queue, and
// whether any has more load than it can serve.
func computeUtilizations(hosts *Hosts, inputs *hostInputs, loads []rowLoad, first, offset int, hasColdHosts bool) (isQueued, isSaturated bool) {
	zero, one := simd.Constant(&zero), simd.Constant(&one)
	meanWeight, usesRecorded := simd.Load(&inputs.meanWeight, offset), simd.Load(&inputs.usesRecordedShares, offset)
	scale, reloadFactor := simd.Load(&inputs.scale, offset), simd.Load(&inputs.reloadFactor, offset)
	rows, weights := hosts.Rows[first:][:len(loads)], hosts.Weights[min(first, len(hosts.Weights)):]
	peak, queuedLanes := zero, vec.LaneSet(0)
	for index := range loads {
		row, load, settings, weight := &rows[index], &loads[index], hosts.getSettings(first+index), meanWeight
		if index < len(weights) {
			weight = chooseWeight(simd.LoadShort(&weights[index], offset).Mul(usesRecorded), meanWeight)
		}
		cost := simd.Load(&row.cost, offset).Mul(reloadFactor)
		if hasColdHosts {
			cost = cost.Mul(one.Add(simd.Load(&settings.warmupExtraCPU, offset).Mul(simd.Load(&row.coldness, offset))))
		}
		capacity, slowdown := simd.LoadShort(&row.liveCapacity, offset), cost.Mul(simd.Load(&settings.workerFactor, offset))
		utilization := weight.Mul(scale).Mul(slowdown).Masked(capacity.Greater(zero)).Min(simd.Constant(&upperBound))
		simd.Store(&load.share, offset, weight.Mul(capacity))
		simd.Store(&load.cost, offset, cost)
		simd.Store(&load.slowdown, offset, slowdown.Max(simd.Constant(&negligible)))
		simd.Store(&load.utilization, offset, utilization)
		load.queuedLanes = simd.FindLanes(utilization.Greater(simd.Load(&settings.threshold, offset)), offset)
		peak, queuedLanes = peak.Max(utilization), queuedLanes|load.queuedLanes
	}
	return queuedLanes != 0, simd.HoldsAnywhere(peak.Greater(one))
}

// computeShortQueues sets the delay and the loss that random arrivals cause in a G/G/c queue with utilization u.
func computeShortQueues(hosts *Hosts, inputs *hostInputs, loads []rowLoad, first, offset int) {
	one, negligible, variation := simd.Constant(&one), simd.Constant(&negligible), simd.Load(&inputs.variation, offset)
	for index := range loads {
		if load := &loads[index]; load.queuedLanes != 0 {
			// distance approximates |ln u|, so that u^n is about exp(-n*distance) below saturation.
			u := simd.Load(&load.utilization, offset)
			simd.Store(&load.distance, offset, one.Sub(u).Max(u.Sub(one)).Mul(simd.Constant(&two)).Div(one.Add(u)))
		}
	}
	for index := range loads {
		if load, settings := &loads[index], hosts.getSettings(first+index); load.queuedLanes != 0 {
			// Sakasegawa's mean queue length is variation * u^waitExponent / (1-u).
			u, limit := simd.Load(&load.utilization, offset), simd.Load(&settings.shortLimit, offset)
			exponent := simd.Load(&load.distance, offset).Mul(simd.Load(&settings.waitExponent, offset))
			inversePower := one.Add(exponent.Mul(computeExponentialSlope(exponent)))
			length := variation.Div(inversePower.Mul(one.Sub(u)).Max(negligible)).Min(limit).Merge(limit, one.Greater(u))
			simd.Store(&load.delay, offset, length.Mul(simd.Load(&inputs.departureInterval, offset)).Mul(simd.Load(&load.slowdown, offset)))
			simd.Store(&load.queuedShare, offset, simd.Load(&load.share, offset).Masked(u.Greater(simd.Load(&settings.threshold, offset))))
		}
	}
	n := one
	for index := range loads {
		// The diffusion approximation of the loss is (1-u) u^n / (1-u^n) with n = queueLimit/variation + lossSlack. This
		// form has no singularity at u = 1, and omits the excess load, which computeBacklogs handles.
		if settings := hosts.getSettings(first + index); index == 0 || len(hosts.MixedSettings) > 0 {
			n = simd.Load(&settings.queueLimit, offset).Div(variation).Add(simd.Load(&settings.lossSlack, offset)).Max(one)
		}
		if load := &loads[index]; load.queuedLanes != 0 {
			u, slope := simd.Load(&load.utilization, offset), computeExponentialSlope(n.Mul(simd.Load(&load.distance, offset)))
			simd.Store(&load.loss, offset, u.Min(one).Div(n.Mul(slope).Mul(u.Max(one))))
		}
	}
}

// computeBacklogs lets the excess load of the hosts accumulate, and rejects what exceeds their queues.
func computeBacklogs(hosts *Hosts, inputs *hostInputs, loads []rowLoad, first, offset int) {
	zero, one, tick := simd.Constant(&zero), simd.Constant(&one), simd.Constant(&tickSeconds)
	for index := range loads {
		row, probes, load, settings := &hosts.Rows[first+index], &hosts.Probes[first+index], &loads[index], hosts.getSettings(first+index)
		u, slowdown := simd.Load(&load.utilization, offset), simd.Load(&load.slowdown, offset)
		interval := simd.Load(&inputs.departureInterval, offset).Mul(slowdown)
		limit := simd.Load(&settings.backlogLimit, offset).Mul(interval)
		limit = limit.Min(simd.Load(&inputs.callerTimeout, offset).Max(simd.Load(&settings.minExpiry, offset)))

		initial, growth := simd.Load(&row.backlog, offset).Mul(slowdown), u.Sub(one)
		unlimited := initial.Add(growth.Mul(tick)).Max(zero)
		final := unlimited.Min(limit)
		simd.Store(&row.nextBacklog, offset, final.Div(slowdown))
		simd.Store(&load.backlogDelay, offset, final)
		simd.Store(&load.backlogLoss, offset, unlimited.Sub(final).Div(u.Mul(tick).Max(simd.Constant(&negligible))).Min(one))
		simd.Store(&load.utilization, offset, u.Add(initial.Div(tick)))

		probeTime := simd.LoadShort(&row.probePhase, offset).Add(one).Mul(simd.Constant(&probePhaseSeconds))
		probeDelay := initial.Add(growth.Mul(probeTime)).Min(limit)
		probeDelay = probeDelay.Add(simd.Load(&settings.shortLimit, offset).Mul(interval)).Masked(probeDelay.Greater(zero))
		overloaded := simd.FindLanes(probeDelay.Greater(simd.Load(&settings.probeTimeout, offset)), offset)
		probes.next = probes.next&^getVectorLanes(offset) | overloaded
		hosts.nextBacklogLanes |= overloaded | simd.FindLanes(final.Greater(zero), offset)
	}
}

func sumLoads(rows []HostRow, loads []rowLoad, sums *hostSums, offset int, hasBacklogs bool) {
	cost, cpu, sampledCPU := simd.Load(&sums.cost, offset), simd.Load(&sums.cpu, offset), simd.Load(&sums.sampledCPU, offset)
	lost, delay := simd.Load(&sums.lost, offset), simd.Load(&sums.delay, offset)
	for index := range loads {
		row, load := &rows[index], &loads[index]
		share, busyShare := simd.Load(&load.share, offset), simd.Load(&load.utilization, offset).Min(simd.Constant(&one))
		cost = cost.Add(simd.Load(&load.cost, offset).Mul(share))
		cpu = cpu.Add(busyShare.Mul(simd.LoadShort(&row.liveCapacity, offset)))
		sampledCPU = sampledCPU.Add(busyShare.Mul(simd.LoadShort(&row.sampledCapacity, offset)))
		if load.queuedLanes != 0 {
			queuedShare, loss := simd.Load(&load.queuedShare, offset), simd.Load(&load.loss, offset)
			delay = delay.Add(simd.Load(&load.delay, offset).Mul(queuedShare))
			lost = lost.Add(loss.Masked(loss.Greater(simd.Constant(&negligible))).Mul(queuedShare))
		}
		if hasBacklogs {
			delay = delay.Add(simd.Load(&load.backlogDelay, offset).Mul(share))
			lost = lost.Add(simd.Load(&load.backlogLoss, offset).Mul(share))
		}
	}
	simd.Store(&sums.cost, offset, cost)
	simd.Store(&sums.cpu, offset, cpu)
	simd.Store(&sums.sampledCPU, offset, sampledCPU)
	simd.Store(&sums.lost, offset, lost)
	simd.Store(&sums.delay, offset, delay)
}

// commitRows makes the next backlogs current, and returns the lanes in which one changed.
func commitRows(hosts *Hosts, lanes vec.LaneSet) (changed vec.LaneSet) {
	for lanes != 0 {
		offset := takeVector(&lanes)
		rows := listRows(hosts, offset)
		for index := range rows {
			changed |= replaceLanes(&rows[index].backlog, offset, simd.Load(&rows[index].nextBacklog, offset))
		}
	}
	simd.EndKernel()
	return changed
}

// broadcastInputs copies one lane of source to every lane of target.
func broadcastInputs(target, source *hostInputs, lane int) {
	for offset := 0; offset < vec.LaneCount; offset += simd.Width {
		simd.Store(&target.meanWeight, offset, simd.Broadcast(&source.meanWeight[lane]))
		simd.Store(&target.usesRecordedShares, offset, simd.Broadcast(&source.usesRecordedShares[lane]))
		simd.Store(&target.scale, offset, simd.Broadcast(&source.scale[lane]))
		simd.Store(&target.reloadFactor, offset, simd.Broadcast(&source.reloadFactor[lane]))
		simd.Store(&target.variation, offset, simd.Broadcast(&source.variation[lane]))
		simd.Store(&target.departureInterval, offset, simd.Broadcast(&source.departureInterval[lane]))
		simd.Store(&target.callerTimeout, offset, simd.Broadcast(&source.callerTimeout[lane]))
	}
	simd.EndKernel()
}
