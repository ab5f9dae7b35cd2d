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

// loadRows gives each host its share of the load, and sets the sums that depend on it.
func loadRows(hosts *Hosts, inputs *hostInputs, sums *hostSums, lanes vec.LaneSet, hasColdHosts bool) {
	for lanes != 0 {
		offset, zero, one := takeVector(&lanes), simd.Constant(&zero), simd.Constant(&one)
		hasBacklog := (hosts.backlogLanes|hosts.nextBacklogLanes)&getVectorLanes(offset) != 0
		hosts.nextBacklogLanes &^= getVectorLanes(offset)
		simd.Store(&sums.lost, offset, zero)
		simd.Store(&sums.delay, offset, zero)
		costSum, cpuSum, sampledSum := zero, zero, zero
		rows, weights := listRows(hosts, offset), hosts.Weights
		for index := range rows {
			row, settings, weight := &rows[index], hosts.getSettings(index), simd.Load(&inputs.meanWeight, offset)
			if index < len(weights) {
				weight = chooseWeight(simd.LoadShort(&weights[index], offset).Mul(simd.Load(&inputs.usesRecordedShares, offset)), weight)
			}
			cost := simd.Load(&row.cost, offset).Mul(simd.Load(&inputs.reloadFactor, offset))
			if hasColdHosts {
				cost = cost.Mul(one.Add(simd.Load(&settings.warmupExtraCPU, offset).Mul(simd.Load(&row.coldness, offset))))
			}
			capacity, workerFactor := simd.LoadShort(&row.liveCapacity, offset), simd.Load(&settings.workerFactor, offset)
			share := weight.Mul(capacity)
			utilization := weight.Mul(simd.Load(&inputs.scale, offset)).Mul(cost.Mul(workerFactor)).Masked(capacity.Greater(zero))
			busyShare := utilization.Min(one)
			if isQueued := utilization.Greater(simd.Load(&settings.threshold, offset)); hasBacklog || simd.HoldsAnywhere(isQueued) {
				utilization = utilization.Min(simd.Constant(&upperBound))
				slowdown := cost.Mul(workerFactor).Max(simd.Constant(&negligible))
				addShortQueue(settings, inputs, sums, offset, utilization, slowdown, share.Masked(isQueued))
				if hasBacklog || simd.HoldsAnywhere(utilization.Greater(one)) {
					busyShare = addBacklog(hosts, index, inputs, sums, offset, utilization, slowdown, share)
				}
			}
			costSum, cpuSum = costSum.Add(cost.Mul(share)), cpuSum.Add(busyShare.Mul(capacity))
			sampledSum = sampledSum.Add(busyShare.Mul(simd.LoadShort(&row.sampledCapacity, offset)))
		}
		simd.Store(&sums.cost, offset, costSum)
		simd.Store(&sums.cpu, offset, cpuSum)
		simd.Store(&sums.sampledCPU, offset, sampledSum)
	}
	simd.EndKernel()
}

// addShortQueue adds the delay and the loss that random arrivals cause in a G/G/c queue with utilization u.
// slowdown is the host's time per request relative to the recording, and share its weight in the sums.
func addShortQueue(settings *SettingsRow, inputs *hostInputs, sums *hostSums, offset int, u, slowdown, share simd.Vector) {
	one, variation := simd.Constant(&one), simd.Load(&inputs.variation, offset)
	// distance approximates |ln u|, so that u^n is about exp(-n*distance) below saturation.
	idleShare := one.Sub(u)
	distance := idleShare.Max(u.Sub(one)).Mul(simd.Constant(&two)).Div(one.Add(u))

	// Sakasegawa's mean queue length is variation * u^waitExponent / (1-u).
	exponent := distance.Mul(simd.Load(&settings.waitExponent, offset))
	inversePower := one.Add(exponent.Mul(computeExponentialSlope(exponent)))
	length := variation.Div(inversePower.Mul(idleShare).Max(simd.Constant(&negligible)))
	limit := simd.Load(&settings.shortLimit, offset)
	delay := length.Min(limit).Merge(limit, one.Greater(u)).Mul(simd.Load(&inputs.departureInterval, offset)).Mul(slowdown)

	// The diffusion approximation of the loss is (1-u) u^n / (1-u^n) with n = queueLimit/variation + lossSlack. This
	// form has no singularity at u = 1, and omits the excess load, which addBacklog handles.
	n := simd.Load(&settings.queueLimit, offset).Div(variation).Add(simd.Load(&settings.lossSlack, offset)).Max(one)
	loss := u.Min(one).Div(n.Mul(computeExponentialSlope(n.Mul(distance))).Mul(u.Max(one)))

	simd.Store(&sums.delay, offset, simd.Load(&sums.delay, offset).Add(delay.Mul(share)))
	simd.Store(&sums.lost, offset, simd.Load(&sums.lost, offset).Add(loss.Masked(loss.Greater(simd.Constant(&negligible))).Mul(share)))
}

// addBacklog lets the excess load of a row's hosts accumulate, and rejects what exceeds their queues. It returns the
// share of the tick in which each host is busy.
func addBacklog(hosts *Hosts, index int, inputs *hostInputs, sums *hostSums, offset int, u, slowdown, share simd.Vector) simd.Vector {
	row, settings := &hosts.Rows[index], hosts.getSettings(index)
	zero, one, tick := simd.Constant(&zero), simd.Constant(&one), simd.Constant(&tickSeconds)
	interval := simd.Load(&inputs.departureInterval, offset).Mul(slowdown)
	limit := simd.Load(&settings.backlogLimit, offset).Mul(interval)
	limit = limit.Min(simd.Load(&inputs.callerTimeout, offset).Max(simd.Load(&settings.minExpiry, offset)))

	initial, growth := simd.Load(&row.backlog, offset).Mul(slowdown), u.Sub(one)
	unlimited := initial.Add(growth.Mul(tick)).Max(zero)
	final := unlimited.Min(limit)
	loss := unlimited.Sub(final).Div(u.Mul(tick).Max(simd.Constant(&negligible))).Min(one)
	simd.Store(&row.nextBacklog, offset, final.Div(slowdown))
	simd.Store(&sums.delay, offset, simd.Load(&sums.delay, offset).Add(final.Mul(share)))
	simd.Store(&sums.lost, offset, simd.Load(&sums.lost, offset).Add(loss.Mul(share)))

	probeTime := simd.LoadShort(&row.probePhase, offset).Add(one).Mul(simd.Constant(&probePhaseSeconds))
	probeDelay := initial.Add(growth.Mul(probeTime)).Min(limit)
	probeDelay = probeDelay.Add(simd.Load(&settings.shortLimit, offset).Mul(interval)).Masked(probeDelay.Greater(zero))
	overloaded := simd.FindLanes(probeDelay.Greater(simd.Load(&settings.probeTimeout, offset)), offset)
	hosts.Probes[index].next = hosts.Probes[index].next&^getVectorLanes(offset) | overloaded
	hosts.nextBacklogLanes |= overloaded | simd.FindLanes(final.Greater(zero), offset)
	return u.Add(initial.Div(tick)).Min(one)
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
