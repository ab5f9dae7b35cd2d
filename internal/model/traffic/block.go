// Package traffic computes one tick's requests for a block of 16 services: the load of each host, its queue, errors,
// latency, timeouts and retries. Each service is a lane of the block's columns. Times are in seconds. Load is relative
// to the recording, and errors and latency are what a run has beyond it. docs/internals/model.md gives the formulas.
//
// The files named kernel_*.go hold those formulas, written against the scalar back end of package vec. go generate
// copies them for AVX2 and AVX-512. A kernel evaluates whole vectors, so it may evaluate more lanes than it was given.
// That has no effect on a lane whose inputs are unchanged, and a service's results do not depend on its neighbors.
//
// A tick computes only what can have an effect. Below saturation, the CPU follows from sums that do not depend on the load.
// The busiest host of a service bounds its loss and its delay, and only a service above such a bound visits its hosts again.
//
// A kernel must not compare a scalar number, copy a struct or shift a vector. The compiler does those with SSE
// instructions, each of which costs about 100 cycles between AVX instructions on many processors.
package traffic

import (
	"github.com/kobaltline/twin/internal/model/vec"
)

const (
	// TickSeconds is the duration of one call of Serve.
	TickSeconds = 10
	// WindowTicks is the time over which the autoscaler's metric is averaged.
	WindowTicks = 6
	// LoadUnit is the value of RareState.OutgoingLoad in the recording.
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
	// HostCount is that at the start of the recording.
	HostCount vec.Float
	// PeakCost is the highest Host.Cost during the recording.
	PeakCost vec.Float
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
	// FirstLoad is the offered load without retries. MarkLoadChanged suffices for it.
	FirstLoad vec.Column
	// These sum the capacities of the ready hosts, and Host.SampledCapacity.
	ReadyCapacity, SampledCapacity vec.Column
	// ReloadFactors multiplies the cost of every host in the tick of a reload. It is at least 1.
	ReloadFactors vec.Column
}

// Disturbances holds the inputs that equal noDisturbances in most blocks and ticks. Call MarkChanged after a change.
type Disturbances struct {
	InheritedWait, InheritedErrors vec.Column
	// ArrivalBurst is the share by which this tick has more requests than Load says.
	ArrivalBurst vec.Column
	// RetryLoad is the load of the callers' retries, and BootDemand the demand of booting callers.
	RetryLoad, BootDemand vec.Column
	// CallFactor multiplies the outgoing calls.
	CallFactor                      vec.Column
	InjectedErrors, InjectedLatency vec.Column
	// LateShare is the share of the replies whose callers have timed out, as of the latest UpdateLateShare.
	LateShare vec.Column
}

// These stay in the processor's cache, so the kernels read them in place of a block's equal copy.
var (
	noDisturbances = new(Disturbances{CallFactor: one})
	noCorrections  = new(weightCorrections)
	noQueues       = new(queueSums)
	noErrors       = new(Errors)
)

// Errors holds the error rates of the latest tick.
type Errors struct {
	// LocalErrors is the part of ErrorRate that fails before the request makes its calls, and Loss that which the queues reject.
	Loss, LocalErrors, ErrorRate vec.Column
}

// Metrics accumulates over ticks.
type Metrics struct {
	// CPU is the mean utilization of the ready hosts in the latest tick, and Metric what the autoscaler measures. They
	// include a reload only where Latency is valid.
	CPU, Metric vec.Column
	// Signal is the mean of Metric over WindowTicks, in whole millionths.
	Signal vec.Column
	// A lane is due if its Signal is less than WakeBelow or exceeds WakeAbove, or if the tick exceeds WakeAfter.
	WakeBelow, WakeAbove, WakeAfter vec.Column
	// These are what one tick adds to sums.
	demand, offeredDemand, failedDemand vec.Column
	sums                                Sums
	window                              [WindowTicks]vec.Column
}

// IsDue reports whether a wake condition of lane holds in tick now.
func (m *Metrics) IsDue(lane, now int) bool {
	return m.Signal[lane] < m.WakeBelow[lane] || m.Signal[lane] > m.WakeAbove[lane] || vec.Float(now) > m.WakeAfter[lane]
}

// Sums holds sums over ticks.
type Sums struct {
	// FailedDemand weights the recorded demand by ErrorRate and LateShare, and OfferedDemand by FirstLoad.
	Demand, FailedDemand, OfferedDemand, CPU vec.Column
}

// MetricFormula defines the autoscaler's metric as a weighted sum of three utilizations, plus Offset.
type MetricFormula struct{ CPUWeight, RequestsWeight, ConcurrencyWeight, Offset vec.Float }

// State is the plain data of a Block that every sample needs, apart from its Hosts.
type State struct {
	// Only lossyLanes read what precedes hostInputs.meanWeight. lost is the result of sumLosses.
	Errors
	lost vec.Column
	hostInputs
	// threshold and waitExponent are those of the service's SettingsRow.
	serviceTime, latencyStep, threshold, waitExponent vec.Column
	// residualTime is the mean wait for the next idle worker. No host loses requests below the utilization lossThreshold.
	residualTime, lossThreshold vec.Column
	weightSums
	Inputs
	Metrics
	// accumulatedTicks counts the ticks that Metrics.sums and Metrics.window cover.
	accumulatedTicks int32
	// The hosts of staleLanes must be weighed again, and changedLanes evaluated again.
	staleLanes, changedLanes vec.LaneSet
	// The queues of queueLanes must be computed again, even at the same load.
	queueLanes vec.LaneSet
	// lossyLanes may have a host above its lossThreshold, and backlogLanes one with a backlog. Only slowLanes have a valid
	// Latency; that of the others is too low to have an effect. loadedLanes are those of them with a queue or a backlog.
	lossyLanes, backlogLanes, slowLanes, loadedLanes vec.LaneSet
	// The weightCorrections are 0 outside irregularLanes, and the Errors outside failingLanes.
	irregularLanes, failingLanes vec.LaneSet
	// reloadLanes reload in this tick. Outside slowLanes that is not part of CPU and Metric, so its end needs no evaluation.
	reloadLanes vec.LaneSet
	// WarmingLanes may have a cold host, and retriedLanes have callers that retry.
	WarmingLanes, retriedLanes vec.LaneSet
	// BurstingLanes need their bursts before the next tick.
	BurstingLanes vec.LaneSet
	// The RetryLoad of unsettledLanes is out of date.
	unsettledLanes vec.LaneSet
	// unhealthyLanes publish errors or latency, deviatingLanes another load than the recording's, and the metric of
	// otherMetricLanes is not the CPU.
	unhealthyLanes, deviatingLanes, otherMetricLanes vec.LaneSet
	// isDisturbed is false if Disturbances equals noDisturbances, unless hasNewInputs is true.
	isDisturbed, hasNewInputs bool
}

// RareState is the rest of the plain data. A block whose services are healthy and have no event does not read it.
type RareState struct {
	Disturbances
	// inheritedWaits has the mean Disturbances.InheritedWait.
	inheritedWaits waitColumns
	// The published values are quantized, so that small differences do not leave a service.
	PublishedErrors, PublishedLatency, publishedDelayGap, publishedShape, OutgoingLoad vec.Column
	// Latency is valid only for a service that is near saturation, publishes a latency or has had RequireLatency.
	Latency vec.Column
	// queueSums is 0 outside loadedLanes.
	queueSums   queueSums
	corrections weightCorrections
	// WarmupProgress is the share of a tick by which cold hosts become warm.
	WarmupProgress vec.Column
	// LiveCount counts the backends with a running process.
	LiveCount vec.Column
	// These are those of the service's SettingsRow.
	queueLimit, lossSlack vec.Column
	// burstDeviation is the relative standard deviation of a Poisson count with a host's requests per tick.
	burstDeviation, peakCost vec.Column
	// servedBurst is the ArrivalBurst of the latest tick.
	servedBurst vec.Column
	// shortQueueTime is the wait behind a full short queue, at the recorded cost.
	shortQueueTime                                             vec.Column
	serviceVariation, blocksOnCalls, latencyP50                vec.Column
	cpuWeight, requestsWeight, concurrencyWeight, metricOffset vec.Column
}

// Block holds the traffic of up to 16 services.
type Block struct {
	State
	*RareState
	// burstyLanes serve so few requests per tick that their work varies noticeably.
	activeLanes, burstyLanes vec.LaneSet
	// The Latency of latencyLanes has an effect at any value.
	latencyLanes vec.LaneSet
	isWide       bool
	workspace    *Workspace
	calls        []CallTable
	// Hosts has one element, whose lanes are the services. In a wide block it has one for each service.
	Hosts       []Hosts
	narrowHosts [1]Hosts
}

// Initialize prepares an empty block. A wide block suits services with many hosts.
func (b *Block) Initialize(isWide bool, workspace *Workspace) {
	b.RareState, b.calls = &RareState{Disturbances: *noDisturbances}, make([]CallTable, vec.LaneCount)
	b.isWide, b.workspace, b.Hosts = isWide, workspace, b.narrowHosts[:]
	// The divisors of unused lanes must not be 0.
	b.latencyP50, b.latencyStep = one, one
	if isWide {
		b.Hosts = make([]Hosts, vec.LaneCount)
	}
}

// AddService puts a service without hosts in a lane. calls describes its callers.
func (b *Block) AddService(lane int, profile Profile, settings *Settings, calls CallTable) {
	b.activeLanes |= 1 << lane
	b.calls[lane] = calls
	b.burstyLanes.Assign(1<<lane, profile.HasBursts())
	b.peakCost[lane] = profile.PeakCost
	b.retriedLanes.Assign(1<<lane, calls.hasRetries())
	b.unsettledLanes = b.retriedLanes
	b.serviceTime[lane], b.latencyP50[lane] = profile.ServiceTime, profile.LatencyP50
	b.latencyStep[lane] = calls.chooseLatencyStep(profile)
	b.serviceVariation[lane] = profile.computeVariation()
	b.blocksOnCalls[lane] = vec.Float(1).Masked(vec.Condition(profile.BlocksOnCalls))
	b.departureInterval[lane] = profile.ServiceTime.Div(profile.Concurrency)
	for _, factor := range []*vec.Column{&b.FirstLoad, &b.UsesRecordedShares, &b.reloadFactor, &b.commonCost, &b.WarmupProgress} {
		factor[lane] = 1
	}
	b.OutgoingLoad[lane] = LoadUnit
	hosts, _, _ := b.locateHost(lane, 0)
	if hosts.settings == nil {
		hosts.settings = new(SettingsRow)
	}
	rowLanes := b.getRowLanes(lane)
	b.storeSettings(lane, hosts.settings, rowLanes, settings)
	b.shortQueueTime[lane] = hosts.settings.shortLimit[rowLanes.First()].Mul(b.departureInterval[lane])
	b.threshold[lane], b.waitExponent[lane] = hosts.settings.threshold[rowLanes.First()], hosts.settings.waitExponent[rowLanes.First()]
	b.commonSlowdown[lane] = hosts.settings.workerFactor[rowLanes.First()]
	b.queueLimit[lane], b.lossSlack[lane] = settings.QueueLimit, hosts.settings.lossSlack[rowLanes.First()]
	if calls.findMinTimeout() < b.latencyStep[lane].Mul(2) { // UpdateLateShare compares them.
		b.RequireLatency(lane)
	}
}

// RequireLatency keeps the Latency of a lane valid at any value. It affects no other result.
func (b *Block) RequireLatency(lane int) { b.latencyLanes |= 1 << lane }

// MarkChanged must follow a change to the Inputs or the Disturbances of lanes.
func (b *Block) MarkChanged(lanes vec.LaneSet) {
	b.changedLanes |= lanes
	b.hasNewInputs = true
}

// MarkLoadChanged must follow a change to the FirstLoad of lanes.
func (b *Block) MarkLoadChanged(lanes vec.LaneSet) { b.changedLanes |= lanes }

// StartReloads applies the ReloadFactors of lanes to the next tick.
func (b *Block) StartReloads(lanes vec.LaneSet) { b.reloadLanes = lanes }

// SetMetric selects what the autoscaler of the service in lane measures.
func (b *Block) SetMetric(lane int, formula MetricFormula) {
	b.cpuWeight[lane], b.requestsWeight[lane] = formula.CPUWeight, formula.RequestsWeight
	b.concurrencyWeight[lane], b.metricOffset[lane] = formula.ConcurrencyWeight, formula.Offset
	b.otherMetricLanes.Assign(1<<lane, formula != MetricFormula{CPUWeight: 1})
	b.changedLanes |= 1 << lane
}

// getDisturbances returns a value that equals b.Disturbances.
func (b *Block) getDisturbances() *Disturbances {
	if b.isDisturbed {
		return &b.Disturbances
	}
	return noDisturbances
}

// getCorrections returns a value that equals b.corrections.
func (b *Block) getCorrections() *weightCorrections {
	if b.irregularLanes != 0 {
		return &b.corrections
	}
	return noCorrections
}

// getQueueSums returns a value that equals b.queueSums.
func (b *Block) getQueueSums() *queueSums {
	if b.loadedLanes != 0 {
		return &b.queueSums
	}
	return noQueues
}

// getErrors returns a value that equals b.Errors in activeLanes.
func (b *Block) getErrors() *Errors {
	if b.failingLanes != 0 {
		return &b.Errors
	}
	return noErrors
}

// GetLoad returns the sum of a lane's FirstLoad and RetryLoad.
func (b *Block) GetLoad(lane int) vec.Float {
	return b.FirstLoad[lane].Add(b.getDisturbances().RetryLoad[lane]).Min(unreachable)
}

// GetRequests returns the mean utilization that the ready hosts of a lane would have at the recorded cost, without a burst.
func (b *Block) GetRequests(lane int) vec.Float {
	requests := b.scale[lane].Mul(b.liveWeight[lane]).Div(b.ReadyCapacity[lane].Max(1))
	if b.burstyLanes.Contains(lane) {
		return requests.Div(b.servedBurst[lane].Add(1))
	}
	return requests
}

// GetOfferedCPU returns the CPU of a lane without its limit of 1, and without a burst.
func (b *Block) GetOfferedCPU(lane int) vec.Float {
	return b.GetRequests(lane).Mul(computeMeanCost(b, lane, vec.Float(1).Div(b.liveWeight[lane].Max(1))))
}

// TakeSums returns the sums over the ticks from the previous call's end to this one's, which follows the latest Serve.
func (b *Block) TakeSums(end int, sums *Sums) {
	kernels.accumulateMetrics(b, int32(end))
	*sums, b.sums = b.sums, Sums{}
}

// MarkAttemptsChanged must follow a change to the CallTable.FirstAttempts of lanes.
func (b *Block) MarkAttemptsChanged(lanes vec.LaneSet) { b.unsettledLanes |= lanes & b.retriedLanes }

// MarkHostsChanged must follow a change to LiveCount or UsesRecordedShares.
func (b *Block) MarkHostsChanged(lanes vec.LaneSet) { b.staleLanes |= lanes }

// GetHealth returns what the service in lane publishes.
func (b *Block) GetHealth(lane int) Health {
	return Health{b.PublishedErrors[lane], b.PublishedLatency[lane], b.publishedDelayGap[lane], LatencyShape(b.publishedShape[lane])}
}

// UpdateCallerTimeout sets the age at which a queued request has expired to the mean timeout of the current callers,
// or to fallback without any.
func (b *Block) UpdateCallerTimeout(lane int, fallback vec.Float) {
	if timeout := b.calls[lane].computeMeanTimeout(fallback); timeout != b.callerTimeout[lane] {
		b.callerTimeout[lane] = timeout
		b.queueLanes |= 1 << lane
	}
}

// UpdateLateShare counts the requests whose callers time out within the service's own delay. Those of a soft or an
// asynchronous call fail nowhere else. It is 0 unless isOverloaded.
func (b *Block) UpdateLateShare(lane int, isOverloaded bool) {
	b.LateShare[lane], b.hasNewInputs = 0, true
	if isOverloaded && b.FirstLoad[lane] > 0 {
		b.LateShare[lane] = b.calls[lane].sumExpiredLoad(b.getOwnDelay(lane)).Div(b.FirstLoad[lane]).Min(1)
	}
}

// getOwnDelay returns the added latency that a service's queues and its cost cause.
func (b *Block) getOwnDelay(lane int) vec.Float {
	return b.Latency[lane].Sub(b.InheritedWait[lane]).Sub(b.InjectedLatency[lane])
}
