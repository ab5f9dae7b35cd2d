// Package traffic computes one tick's requests for a block of 16 services: the load of each host, its queue, errors,
// latency, timeouts and retries. Each service is a lane of the block's columns. Times are in seconds. Load is relative
// to the recording, and errors and latency are what a run has beyond it. docs/model.md gives the formulas.
//
// The files named kernel_*.go hold those formulas, written against the scalar back end of package vec. go generate
// copies them for AVX2 and AVX-512. A kernel evaluates whole vectors, so it may evaluate more lanes than it was given.
// That has no effect on a lane whose inputs are unchanged, and a service's results do not depend on its neighbors.
package traffic

import "github.com/kobaltline/twin/internal/model/vec"

const (
	// TickSeconds is the duration of one call of Serve.
	TickSeconds = 10
	// WindowTicks is the time over which the autoscaler's metric is averaged.
	WindowTicks = 6
	// LoadUnit is the value of Outputs.OutgoingLoad in the recording.
	LoadUnit = 256
	// ToleratedWait is the wait for callees that blocks no worker. Each further second blocks as many as are running.
	ToleratedWait = 0.25
	// maxRetryIterations bounds one tick's search for the load at which retries and errors agree. The next tick continues it.
	maxRetryIterations = 12
)

// Profile holds the constants of one service.
type Profile struct {
	// ServiceTime is the time for which a request occupies one of a host's Concurrency workers.
	ServiceTime, Concurrency vec.Float
	// LatencyP50 and LatencyP99 are what callers see. LatencyP99 must be the larger.
	LatencyP50, LatencyP99 vec.Float
	// BlocksOnCalls is true if long waits for callees leave workers idle, and so lower the CPU.
	BlocksOnCalls bool
}

// Sample is the recording of a block's services at one time.
type Sample struct {
	// Demand sums weight times capacity over the serving hosts. A host's weight is its recorded CPU.
	Demand vec.Column
	// MeanWeight applies to a host without a recorded weight. IsServing is 0 while every recorded host is down.
	MeanWeight, IsServing vec.ShortColumn
	// delay and loss are what the queue formulas give for the recording itself. loss is in units of 1/lossUnit.
	delay vec.Column
	loss  vec.ShortColumn
}

// CopyLane overwrites one lane with a lane of source.
func (s *Sample) CopyLane(lane int, source *Sample, sourceLane int) {
	to, from := uint(lane)%vec.LaneCount, uint(sourceLane)%vec.LaneCount
	s.Demand[to], s.MeanWeight[to], s.IsServing[to] = source.Demand[from], source.MeanWeight[from], source.IsServing[from]
	s.delay[to], s.loss[to] = source.delay[from], source.loss[from]
}

// Inputs describes the services apart from their single hosts. Call MarkChanged after a change.
type Inputs struct {
	// FirstLoad is the offered load without retries. BootDemand is the demand of booting callers.
	FirstLoad, BootDemand vec.Column
	// LiveCount counts the backends with a running process, and the capacities sum those of HostRow.
	LiveCount, ReadyCapacity, SampledCapacity vec.Column
	// UsesRecordedShares is 1, or 0 if all backends have the same weight.
	UsesRecordedShares vec.Column
	// ReloadFactor multiplies every host's cost, and CallFactor the outgoing calls.
	ReloadFactor, CallFactor        vec.Column
	InjectedErrors, InjectedLatency vec.Column
	InheritedErrors, InheritedWait  vec.Column
	// WaitExcess is how much longer than InheritedWait, their mean, the requests wait that make the slowest call.
	WaitExcess vec.Column
	// WarmupProgress is the share of a tick by which cold hosts become warm.
	WarmupProgress vec.Column
	// The autoscaler's metric is the sum of the three utilizations with these weights, plus MetricOffset.
	CPUWeight, RequestsWeight, ConcurrencyWeight, MetricOffset vec.Column
}

// Outputs holds the results of the latest tick.
type Outputs struct {
	// RetryLoad is the load of the callers' retries, and Load its sum with FirstLoad.
	RetryLoad, Load vec.Column
	// LocalErrors is the part of ErrorRate that fails before the request makes its calls, and Loss that which the queues reject.
	Loss, LocalErrors, ErrorRate, Latency vec.Column
	// CPU is the mean utilization of the ready hosts, OfferedCPU the same without its limit of 1, and Metric what the
	// autoscaler measures.
	CPU, OfferedCPU, Metric vec.Column
	// Requests is the mean utilization that the ready hosts would have at the recorded cost.
	Requests vec.Column
	// The published values are quantized, so that small differences do not leave a service.
	PublishedErrors, PublishedLatency, publishedUndelayed, OutgoingLoad vec.Column
}

// Metrics accumulates over ticks.
type Metrics struct {
	// Signal is the mean of Metric over WindowTicks, in whole millionths.
	Signal vec.Column
	// A lane is due if its Signal is less than WakeBelow or exceeds WakeAbove, or if the tick exceeds WakeAfter.
	WakeBelow, WakeAbove, WakeAfter vec.Column
	// lateShare is the share of the replies whose callers have timed out, as of the latest UpdateLateShare.
	// FailedShare combines it with ErrorRate.
	lateShare, FailedShare vec.Column
	// The caller reads and clears Sums.
	Sums   Sums
	window [WindowTicks]vec.Column
}

// Sums holds sums over ticks.
type Sums struct {
	// FailedDemand weights the recorded demand by FailedShare, and OfferedDemand by FirstLoad.
	Demand, FailedDemand, OfferedDemand, CPU vec.Column
}

// State is the plain data of a Block, apart from its Hosts.
type State struct {
	Inputs
	Outputs
	Metrics
	hostInputs hostInputs
	hostSums   hostSums
	// The hosts of staleLanes must be weighed again, and changedLanes evaluated again.
	staleLanes, changedLanes vec.LaneSet
	// The queues of queueLanes must be computed again, even at the same load.
	queueLanes vec.LaneSet
	// WarmingLanes may have a cold host, and retriedLanes have callers that retry.
	WarmingLanes, retriedLanes vec.LaneSet
	// The RetryLoad of unsettledLanes is out of date.
	unsettledLanes vec.LaneSet
}

// Block holds the traffic of up to 16 services.
type Block struct {
	profileColumns
	State
	// Hosts has one element, whose lanes are the services. In a wide block it has one for each service.
	Hosts       []Hosts
	narrowHosts [1]Hosts
	// Crossings lists the hosts whose IsOverloaded changed in the latest tick.
	Crossings []HostID
	// BurstyLanes serve so few requests per tick that their work varies noticeably.
	BurstyLanes vec.LaneSet

	calls       [vec.LaneCount]*CallTable
	activeLanes vec.LaneSet
	// wide is nil unless the block is wide.
	wide *wideBuffers
}

// profileColumns holds what follows from the Profile of each service.
type profileColumns struct {
	serviceTime, latencyP50, latencyStep, serviceVariation, blocksOnCalls vec.Column
}

// Changes lists the lanes that need the caller's attention after a tick.
type Changes struct {
	// Health is set if the result of GetHealth may have changed, and Load if OutgoingLoad did.
	Health, Load vec.LaneSet
	// Due is set if a wake condition of Metrics holds.
	Due vec.LaneSet
}

// Initialize prepares an empty block. A wide block suits services with many hosts.
func (b *Block) Initialize(isWide bool) {
	// The divisors of unused lanes must not be 0.
	b.latencyP50, b.latencyStep = one, one
	if isWide {
		b.Hosts, b.wide = make([]Hosts, vec.LaneCount), new(wideBuffers)
	} else {
		b.Hosts = b.narrowHosts[:]
	}
}

// AddService puts a service without hosts in a lane. calls describes its callers.
func (b *Block) AddService(lane int, profile Profile, settings *Settings, calls *CallTable) {
	b.activeLanes |= 1 << lane
	b.calls[lane] = calls
	b.BurstyLanes.Assign(1<<lane, profile.hasBursts())
	b.retriedLanes.Assign(1<<lane, calls.hasRetries)
	b.unsettledLanes = b.retriedLanes
	b.serviceTime[lane], b.latencyP50[lane] = profile.ServiceTime, profile.LatencyP50
	b.latencyStep[lane] = calls.chooseLatencyStep(profile)
	b.serviceVariation[lane] = profile.computeVariation()
	b.blocksOnCalls[lane] = vec.Float(1).Masked(vec.Condition(profile.BlocksOnCalls))
	b.hostInputs.departureInterval[lane] = profile.ServiceTime.Div(profile.Concurrency)
	for _, factor := range []*vec.Column{&b.FirstLoad, &b.UsesRecordedShares, &b.ReloadFactor, &b.CallFactor, &b.WarmupProgress} {
		factor[lane] = 1
	}
	b.OutgoingLoad[lane] = LoadUnit
	hosts, _, _ := b.locateHost(lane, 0)
	if hosts.settings == nil {
		hosts.settings = new(SettingsRow)
	}
	rowLanes := vec.LaneSet(1) << lane
	if b.wide != nil {
		rowLanes = vec.AllLanes
	}
	b.storeSettings(lane, hosts.settings, rowLanes, settings)
}

// MarkChanged must follow a change to the Inputs of lanes.
func (b *Block) MarkChanged(lanes vec.LaneSet) { b.changedLanes |= lanes }

// MarkAttemptsChanged must follow a change to the CallTable.FirstAttempts of lanes.
func (b *Block) MarkAttemptsChanged(lanes vec.LaneSet) { b.unsettledLanes |= lanes & b.retriedLanes }

// MarkHostsChanged must follow a change to LiveCount or UsesRecordedShares, and precede a new sample.
func (b *Block) MarkHostsChanged(lanes vec.LaneSet) { b.staleLanes |= lanes }

// Serve computes tick now. The Weights of b.Hosts must belong to sample.
func (b *Block) Serve(now int, sample *Sample) (changes Changes) {
	b.Crossings = b.Crossings[:0]
	if b.WarmingLanes != 0 {
		b.staleLanes |= b.WarmingLanes
		b.warmHosts()
	}
	if b.staleLanes != 0 {
		kernels.prepareWeights(b, sample, b.staleLanes)
		b.weighHosts(b.staleLanes)
	}
	b.queueLanes |= b.staleLanes
	lanes := b.queueLanes | b.changedLanes | b.updateRetryLoads(b.unsettledLanes)
	b.staleLanes, b.changedLanes = 0, 0
	if lanes != 0 {
		var loaded vec.LaneSet
		changes.Health, loaded = b.settleRetries(sample, lanes)
		changes.Load = kernels.deriveOutputs(b, sample, lanes)
		b.commitBacklogs(loaded)
	}
	changes.Due = kernels.accumulateMetrics(b, sample, now) & b.activeLanes
	changes.Load &= b.activeLanes
	return changes
}

// settleRetries alternates between the health that a load causes and the retries that this health causes, until they
// agree. It returns the lanes whose health changed, and those whose queues it computed.
func (b *Block) settleRetries(sample *Sample, lanes vec.LaneSet) (changed, loaded vec.LaneSet) {
	for iteration := 1; lanes != 0; iteration++ {
		if pending := kernels.scaleLoad(b, sample, lanes)&lanes | b.queueLanes; pending != 0 {
			b.loadHosts(pending)
			loaded, b.queueLanes = loaded|pending, 0
		}
		lanes &= kernels.deriveHealth(b, sample, lanes)
		changed |= lanes
		for lane := range lanes.All() {
			b.calls[lane].Evaluate(b.GetHealth(lane))
		}
		b.unsettledLanes = lanes
		if iteration == maxRetryIterations {
			break
		}
		lanes = b.updateRetryLoads(lanes)
	}
	return changed, loaded
}

// GetHealth returns what the service in lane publishes.
func (b *Block) GetHealth(lane int) Health {
	return Health{b.PublishedErrors[lane], b.PublishedLatency[lane], b.publishedUndelayed[lane]}
}

// updateRetryLoads returns the lanes whose RetryLoad changed.
func (b *Block) updateRetryLoads(lanes vec.LaneSet) (changed vec.LaneSet) {
	b.unsettledLanes = 0
	for lane := range lanes.All() {
		load := b.calls[lane].sumRetries()
		if load != b.RetryLoad[lane] {
			b.RetryLoad[lane] = load
			changed |= 1 << lane
		}
		b.retriedLanes.Assign(1<<lane, b.calls[lane].hasRetries)
	}
	return changed
}

// UpdateCallerTimeout sets the age at which a queued request has expired to the mean timeout of the current callers,
// or to fallback without any.
func (b *Block) UpdateCallerTimeout(lane int, fallback vec.Float) {
	if timeout := b.calls[lane].computeMeanTimeout(fallback); timeout != b.hostInputs.callerTimeout[lane] {
		b.hostInputs.callerTimeout[lane] = timeout
		b.queueLanes |= 1 << lane
	}
}

// UpdateLateShare counts the requests whose callers time out within the service's own delay. Those of a soft or an
// asynchronous call fail nowhere else. It is 0 unless isOverloaded.
func (b *Block) UpdateLateShare(lane int, isOverloaded bool) {
	b.lateShare[lane] = 0
	if isOverloaded && b.FirstLoad[lane] > 0 {
		b.lateShare[lane] = b.calls[lane].sumExpiredLoad(b.getOwnDelay(lane)).Div(b.FirstLoad[lane]).Min(1)
	}
}

// getOwnDelay returns the added latency that a service's queues and its cost cause.
func (b *Block) getOwnDelay(lane int) vec.Float {
	return b.Latency[lane].Sub(b.InheritedWait[lane]).Sub(b.InjectedLatency[lane])
}

// MeasureRecording completes a sample, so that a replay of it has no deviation. Every
// recorded slot must have a live host, and LiveCount must count those that have a weight.
func (b *Block) MeasureRecording(sample *Sample) {
	kernels.prepareWeights(b, sample, b.activeLanes)
	b.hostInputs.meanWeight = zero
	b.weighHosts(b.activeLanes)
	sample.Demand = b.hostSums.backendWeight
	kernels.scaleLoad(b, sample, b.activeLanes)
	b.loadHosts(b.activeLanes)
	for lane := range b.activeLanes.All() {
		weight := sample.Demand[lane].Max(1)
		processing := b.hostSums.cost[lane].Div(weight).Sub(1).Max(0).Mul(b.serviceTime[lane])
		sample.delay[lane] = b.hostSums.delay[lane].Div(weight).Add(processing)
		if lost := b.hostSums.lost[lane]; lost > 0 {
			sample.loss[lane] = uint16(lost.Div(weight).Mul(lossUnit)) + 1
		}
	}
}
