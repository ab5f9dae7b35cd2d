package traffic

import "github.com/kobaltline/twin/internal/model/vec"

const (
	// minBurstSeconds is the standard deviation of a host's work per tick below which a service has no bursts.
	minBurstSeconds = 0.25
	// maxBurstScore is the count of standard deviations from saturation beyond which bursts have no lasting effect.
	maxBurstScore = 3
)

// Burst describes how the work that reaches a host in one tick varies, in seconds at the recorded cost.
type Burst struct {
	// Arrivals is the standard deviation that is common to all hosts, and Service that of each host's service times.
	Arrivals, Service vec.Float
	// idleTime is the work that a host without a backlog can absorb.
	idleTime vec.Float
}

func (p Profile) hasBursts() bool {
	return p.ServiceTime.Div(p.Concurrency).Mul(p.computeVariation()).Mul(TickSeconds) >= minBurstSeconds*minBurstSeconds
}

// ListBurstyLanes returns the lanes for which ComputeBurst may report a variation.
func (b *Block) ListBurstyLanes() vec.LaneSet { return b.burstyLanes & b.unhealthyLanes }

// ComputeBurst returns the variation at the latest tick's load of a bursty lane. It reports false unless the service
// is near saturation, and its own delay already exceeds the recording's by a published amount. A replay thus has none.
func (b *Block) ComputeBurst(lane int) (_ Burst, isRelevant bool) {
	requests, offered := b.Requests[lane], b.OfferedCPU[lane]
	if b.PublishedLatency[lane] == 0 || offered == 0 || b.getOwnDelay(lane) < b.latencyStep[lane].Mul(2) {
		return Burst{}, false
	}
	variance := requests.Mul(TickSeconds).Mul(b.departureInterval[lane])
	idleTime := vec.Float(1).Sub(offered).Mul(TickSeconds).Mul(requests.Div(offered))
	if idleTime.Mul(idleTime) > variance.Mul(b.variation[lane]).Mul(2*maxBurstScore*maxBurstScore) {
		return Burst{}, false
	}
	return Burst{variance.Div(b.LiveCount[lane].Max(1)).Sqrt(), variance.Mul(b.serviceVariation[lane]).Sqrt(), idleTime}, true
}

// AddBurst adds work, which may be negative, to the next tick of the live host in a slot. It skips a host whose queue
// is too short to hold a burst, because the formula for random loss covers that.
func (b *Block) AddBurst(lane, slot int, burst Burst, work vec.Float) {
	hosts, row, rowLane := b.locateHost(lane, slot)
	backlog := &hosts.Details[row].backlog[rowLane]
	limit := hosts.getSettings(row).backlogLimit[rowLane].Mul(b.departureInterval[lane])
	if *backlog == 0 && burst.idleTime > 0 && work <= burst.idleTime || limit < burst.Service.Mul(maxBurstScore) {
		return
	}
	*backlog = backlog.Add(work)
	hosts.Rows[row].backlogLanes |= 1 << rowLane
	hosts.hasBacklog = true
	b.queueLanes |= 1 << lane
}
