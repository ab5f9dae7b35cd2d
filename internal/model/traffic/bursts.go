package traffic

import (
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/vec"
)

// A host that serves few requests per tick gets a random amount of work. Near saturation its backlog is then a random
// walk, which can reach a timeout although the mean load would not. The variation falls with the square root of the
// request count, so a service with short requests has none.

const (
	// minBurstDeviation is the standard deviation of a saturated host's utilization per tick from which it has bursts.
	minBurstDeviation = 0.03
	// minBurstLoad is the utilization, relative to the recording, from which bursts start. The recorded latency and
	// errors include the effect of the recorded bursts, so a replay has none.
	minBurstLoad = 1 + 1.0/32
	// maxBurstScore is the count of standard deviations below saturation beyond which bursts have no effect.
	maxBurstScore = 4
)

// ComputeSamplingVariance returns the variance of a saturated host's mean utilization over some seconds. Poisson
// arrivals cause the part that all hosts have in common, and each host's service times its own part.
func (p Profile) ComputeSamplingVariance(seconds vec.Float) (common, own vec.Float) {
	inverseRequestCount := p.ServiceTime.Div(p.Concurrency).Div(seconds)
	return inverseRequestCount.Div(p.HostCount), inverseRequestCount.Mul(p.computeVariation())
}

// HasBursts reports whether the service's work varies noticeably from tick to tick.
func (p Profile) HasBursts() bool {
	common, own := p.ComputeSamplingVariance(TickSeconds)
	return common.Add(own) >= minBurstDeviation*minBurstDeviation
}

// endBursts removes the bursts of the tick that was just served, and sets BurstingLanes for the next one.
func (b *Block) endBursts() {
	for lane := range b.burstyLanes.All() {
		b.servedBurst[lane] = b.ArrivalBurst[lane]
		if b.servedBurst[lane] != 0 {
			b.ArrivalBurst[lane] = 0
			b.MarkChanged(1 << lane)
		}
		requestCount := b.GetRequests(lane).Mul(TickSeconds).Div(b.departureInterval[lane])
		// The lower limit keeps three standard deviations below the mean, so that no work is negative.
		const minRequestCount = 10
		b.burstDeviation[lane] = vec.Float(1).Div(requestCount.Max(minRequestCount).Sqrt())

		utilization := b.GetOfferedCPU(lane)
		recorded := b.meanWeight[lane].Mul(b.peakCost[lane]).Div(snapshot.CPUScale)
		maxBurst := b.burstDeviation[lane].Mul(b.variation[lane].Mul(2).Sqrt()).Mul(maxBurstScore)
		b.BurstingLanes.Assign(1<<lane, utilization > recorded.Mul(minBurstLoad) && utilization.Mul(maxBurst.Add(1)) > 1)
	}
}

// SetArrivalBurst varies the next tick's requests to one of BurstingLanes by score standard deviations, at most three.
func (b *Block) SetArrivalBurst(lane int, score vec.Float) {
	b.ArrivalBurst[lane] = score.Mul(b.burstDeviation[lane]).Div(b.LiveCount[lane].Max(1).Sqrt())
	b.MarkChanged(1 << lane)
}

// SetServiceTimeBurst does the same for the work per request of the live host in a slot. It skips a host whose queue
// is too short to hold a burst, because the formula for random loss covers that.
func (b *Block) SetServiceTimeBurst(lane, slot int, score vec.Float) {
	hosts, row, rowLane := b.locateHost(lane, slot)
	if settings := hosts.getSettings(row); settings.queueLimit[rowLane] <= settings.shortLimit[rowLane].Mul(2) {
		return
	}
	hosts.Details[row].burst[rowLane] = score.Mul(b.burstDeviation[lane]).Mul(b.serviceVariation[lane].Sqrt())
	hosts.Rows[row].backlogLanes |= 1 << rowLane
	hosts.hasBacklog = true
	b.queueLanes, b.backlogLanes = b.queueLanes|1<<lane, b.backlogLanes|1<<lane
}
