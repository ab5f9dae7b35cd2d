package traffic

import (
	"slices"
	"unsafe"

	"github.com/kobaltline/twin/internal/model/vec"
)

// Host is what the traffic formulas read of one host. The zero value is an empty slot.
type Host struct {
	// Each capacity is 0 unless the host receives requests, also has a running process, or is also measured by the
	// autoscaler, respectively.
	BackendCapacity, LiveCapacity, SampledCapacity uint16
	// Cost is the CPU per request, relative to the recording.
	Cost vec.Float
}

// Settings is the part of a host's config that rarely differs within a service.
type Settings struct {
	// WarmupTicks is at least 1. The extras are the factors of a cold process, less 1.
	WarmupTicks, WarmupExtraCPU, WarmupExtraCalls vec.Float
	Concurrency, QueueLimit, ProbeTimeout         vec.Float
	DropsExpired                                  bool
}

// HostID names a host of a block.
type HostID struct{ Lane, Slot int32 }

// HostRow holds 16 hosts: one slot of each service, or 16 consecutive slots of a service in a wide block. It is all that
// the formulas read of a row without exceptions.
type HostRow struct {
	liveCapacity vec.ShortColumn
	rowExceptions
}

// rowExceptions lists the lanes of a row for which the formulas need its HostDetails.
type rowExceptions struct {
	// The three capacities of a regular host are equal, and if it is live, it has its service's common cost.
	irregularLanes, coldLanes vec.LaneSet
	// backlogLanes have a backlog or a failed probe, and nextBacklogLanes will have one after this tick.
	backlogLanes, nextBacklogLanes vec.LaneSet
}

// getCostExceptions returns irregularLanes and coldLanes, in either order.
func (e *rowExceptions) getCostExceptions() uint32 { return *(*uint32)(unsafe.Pointer(e)) }

// HostDetails completes a HostRow.
type HostDetails struct {
	backendCapacity, sampledCapacity vec.ShortColumn
	cost                             vec.Column
	// coldness falls from 1 to 0 during the warm-up.
	coldness vec.Column
	// backlog counts the requests beyond the short queue, as the seconds that they would take at the recorded cost.
	backlog, nextBacklog vec.Column
	// burst is the share by which this tick's requests need more work than usual.
	burst      vec.Column
	probePhase vec.ShortColumn
	// The probes of overloadedLanes time out, and those of nextOverloadedLanes will after this tick.
	overloadedLanes, nextOverloadedLanes vec.LaneSet
	_                                    [28]byte // keeps each column within one cache line
}

// SettingsRow holds the Settings of a HostRow, in the form that the formulas use.
type SettingsRow struct {
	warmupRate, warmupExtraCPU, warmupExtraCalls vec.Column
	queueSettings
	// The short queue holds at most tickVariation requests at the recorded cost.
	waitExponent, tickVariation vec.Column
	// minExpiry is 0 if expired requests are dropped, and otherwise longer than any run.
	minExpiry, probeTimeout vec.Column
	// shortLimit is the capacity of the short queue at the recorded cost.
	shortLimit vec.Column
}

// queueSettings is the part of a SettingsRow that the loss of a warm host needs.
type queueSettings struct {
	// workerFactor is the utilization of the workers relative to that of the CPU.
	workerFactor vec.Column
	// Below the utilization threshold, delay and loss are negligible.
	threshold, lossSlack, queueLimit vec.Column
}

// HostsState is the part of Hosts that has a fixed size.
type HostsState struct {
	// irregularLanes covers the hosts that are cold, not regular or of mixedLanes. Only weighRows removes lanes.
	irregularLanes vec.LaneSet
	// hasBacklog is false if no row has backlogLanes or nextBacklogLanes.
	hasBacklog bool
	// rowCounts is a binary tree. Element 16+lane counts the rows that a lane uses, and element i is the larger of
	// elements 2i and 2i+1.
	rowCounts [2 * vec.LaneCount]int32
}

// Hosts holds the hosts of a block, or of one service of a wide block. The elements of its slices are plain data.
type Hosts struct {
	// Rows and Details are parallel.
	Rows    []HostRow
	Details []HostDetails
	// MixedSettings is parallel to Rows if two hosts of a service can differ in their Settings, and otherwise empty.
	MixedSettings []SettingsRow
	settings      *SettingsRow
	// Weights holds the recorded CPU of the first rows at the current sample, or 0 for a slot that did not serve.
	Weights []vec.ShortColumn
	// mixedLanes use MixedSettings.
	mixedLanes vec.LaneSet
	HostsState
}

// hostInputs is what the formulas of a host read of its service.
type hostInputs struct {
	// departureInterval is the time between two responses of a saturated host, at the recorded cost.
	callerTimeout, departureInterval vec.Column
	// commonCost is the Host.Cost of the regular hosts.
	commonCost vec.Column
	// variation is the mean of the squared coefficients of variation of arrivals and of service times.
	variation  vec.Column
	meanWeight vec.Column
	// UsesRecordedShares is 1, or 0 if all backends have the same weight.
	UsesRecordedShares vec.Column
	// scale converts a host's weight to its utilization at the recorded cost.
	scale vec.Column
	// commonSlowdown is commonCost times SettingsRow.workerFactor. reloadFactor multiplies the cost of every host.
	commonSlowdown, reloadFactor vec.Column
}

// weightSums holds the sums over a service's live hosts that do not depend on its load. A host's slowdown is its time per
// request relative to the recording, outside a reload. Its work is its weight times that.
type weightSums struct {
	// These are weighted by capacity.
	liveWeight, work vec.Column
	// These are upper bounds. They affect speed, and no result.
	peakWork, peakSlowdown vec.Column
}

// weightCorrections completes weightSums. It is 0 for a service whose hosts are regular and warm.
type weightCorrections struct {
	// deadWeight is that of the backends without a process, and unsampledWork the part of work that the autoscaler ignores.
	deadWeight, unsampledWork vec.Column
	// These are weighted by capacity times weight, which is proportional to a host's requests. extraCost is relative to the common one.
	extraCost, extraCalls vec.Column
}

// queueSums holds the sums that only a service with a long queue needs.
type queueSums struct {
	// These are weighted by capacity. They apply if saturation is positive, which means that some host's CPU differs from its utilization.
	cpu, sampledCPU, saturation vec.Column
	// These are weighted by capacity times weight. rejected is the loss of the full backlogs.
	rejected, delay vec.Column
	// backlogPowers sums the first three powers of the part of delay that a backlog causes.
	backlogPowers [3]vec.Column
}

func (s *queueSums) listColumns() *[unsafe.Sizeof(queueSums{}) / unsafe.Sizeof(vec.Column{})]vec.Column {
	return (*[unsafe.Sizeof(queueSums{}) / unsafe.Sizeof(vec.Column{})]vec.Column)(unsafe.Pointer(s))
}

// Workspace holds the temporary data of Serve, for all blocks of one goroutine.
type Workspace struct {
	// The allocator aligns only objects without pointers to a cache line.
	*workspaceColumns
	queuedRows []queuedRow
	crossings  []HostID
	attempt    attemptDistribution
	outcomes   []OutcomeRow
}

// NewWorkspace returns an empty workspace.
func NewWorkspace() *Workspace { return &Workspace{workspaceColumns: new(workspaceColumns)} }

type workspaceColumns struct {
	// wideInputs holds one service of a wide block in every lane, and the others its sums before their reduction.
	wideInputs      hostInputs
	wideWeights     weightSums
	wideCorrections weightCorrections
	wideLost        vec.Column
	wideQueues      queueSums
	// queueSums collects the sums of loadRows. It is 0 between the calls.
	queueSums queueSums
}

// queuedRow is a row that needs the queue formulas.
type queuedRow struct {
	// slowdown is a host's time per request relative to the recording, and share its weight in the sums.
	utilization, slowdown, share vec.Column
	// shortDelay is the mean wait in the short queue, and backlogLimit the rest of the queue's capacity.
	shortDelay, backlogLimit vec.Column
	index                    int64
	_                        [vec.CacheLineSize - 8]byte
}

// advance returns the next element of Workspace.queuedRows, or the receiver if queuedLanes is empty. Whether a row has a
// queue is too hard to predict for a branch.
func (q *queuedRow) advance(queuedLanes vec.LaneSet) *queuedRow {
	count := (uintptr(queuedLanes) + uintptr(vec.AllLanes)) >> vec.LaneCount
	return (*queuedRow)(unsafe.Add(unsafe.Pointer(q), count*unsafe.Sizeof(*q)))
}

// rowCursor iterates over rows and their recorded weights, with a third of the instructions that indexes need.
type rowCursor struct {
	row, lastRow *HostRow
	weights      *vec.ShortColumn
	weightStride uintptr
}

var noWeights vec.ShortColumn

// newRowCursor returns a cursor from row index to before end, or to the last recorded row if that comes first.
func (h *Hosts) newRowCursor(index, end int) rowCursor {
	if index >= len(h.Weights) {
		return rowCursor{&h.Rows[index], &h.Rows[end-1], &noWeights, 0}
	}
	return rowCursor{&h.Rows[index], &h.Rows[min(end, len(h.Weights))-1], &h.Weights[index], unsafe.Sizeof(noWeights)}
}

// skipCursor returns the index that follows the rows of newRowCursor.
func (h *Hosts) skipCursor(index, end int) int {
	if index >= len(h.Weights) {
		return end
	}
	return len(h.Weights)
}

// getNext requires that row is not lastRow.
func (c rowCursor) getNext() rowCursor {
	c.row = (*HostRow)(unsafe.Add(unsafe.Pointer(c.row), unsafe.Sizeof(*c.row)))
	c.weights = (*vec.ShortColumn)(unsafe.Add(unsafe.Pointer(c.weights), c.weightStride))
	return c
}

func (h *Hosts) getSettings(row int) *SettingsRow {
	if row < len(h.MixedSettings) {
		return &h.MixedSettings[row]
	}
	return h.settings
}

// AllowMixedSettings must follow the last AddService if a host of the service in lane needs SetHostSettings.
func (b *Block) AllowMixedSettings(lane int) {
	hosts, _, _ := b.locateHost(lane, 0)
	hosts.MixedSettings = slices.Repeat([]SettingsRow{*hosts.settings}, len(hosts.Rows))
	hosts.mixedLanes |= b.getRowLanes(lane)
	hosts.irregularLanes |= hosts.mixedLanes
	b.threshold[lane], b.queueLimit[lane], b.lossSlack[lane] = 0, 0, 0 // The bounds of scaleLoad hold only for common settings.
	b.RequireLatency(lane)
}

// GetRecordedWeight returns the CPU of a recorded slot at the current sample, or 0 if it did not serve.
func (b *Block) GetRecordedWeight(lane, slot int) uint16 {
	hosts, row, rowLane := b.locateHost(lane, slot)
	return hosts.Weights[row][rowLane]
}

func (b *Block) locateHost(lane, slot int) (hosts *Hosts, row int, rowLane uint) {
	if b.isWide {
		return &b.Hosts[lane], slot / vec.LaneCount, uint(slot) % vec.LaneCount
	}
	return &b.Hosts[0], slot, uint(lane) % vec.LaneCount
}

// getRowLanes returns the lanes of a row that belong to the service in lane.
func (b *Block) getRowLanes(lane int) vec.LaneSet {
	if b.isWide {
		return vec.AllLanes
	}
	return 1 << lane
}

// ReserveSlots lets the service in lane grow to slotCount slots without an allocation.
func (b *Block) ReserveSlots(lane, slotCount int) {
	hosts, lastRow, _ := b.locateHost(lane, slotCount-1)
	added := max(lastRow+1-len(hosts.Rows), 0)
	hosts.Rows, hosts.Details = slices.Grow(hosts.Rows, added), slices.Grow(hosts.Details, added)
}

// ResizeSlots sets the slot count of the service in lane. The slots that it removes must be empty.
func (b *Block) ResizeSlots(lane, slotCount int) {
	hosts, lastRow, _ := b.locateHost(lane, slotCount-1)
	hosts.rowCounts[vec.LaneCount+lane] = int32(lastRow + 1)
	for node := 0; b.isWide && node < len(hosts.rowCounts); node++ {
		hosts.rowCounts[node] = int32(lastRow + 1)
	}
	for node := (vec.LaneCount + lane) / 2; node > 0; node /= 2 {
		hosts.rowCounts[node] = max(hosts.rowCounts[2*node], hosts.rowCounts[2*node+1])
	}
	hosts.Rows, hosts.Details = extendSlice(hosts.Rows, lastRow+1), extendSlice(hosts.Details, lastRow+1)
	for len(hosts.MixedSettings) > 0 && len(hosts.MixedSettings) < len(hosts.Rows) {
		hosts.MixedSettings = append(hosts.MixedSettings, *hosts.settings)
	}
}

func extendSlice[T any](values []T, minLength int) []T {
	return append(values, make([]T, max(minLength-len(values), 0))...)
}

// SetHost replaces the host in a slot, and keeps its warm-up and its backlog.
func (b *Block) SetHost(lane, slot int, host Host) {
	hosts, index, rowLane := b.locateHost(lane, slot)
	row, details := &hosts.Rows[index], &hosts.Details[index]
	details.backendCapacity[rowLane], row.liveCapacity[rowLane] = host.BackendCapacity, host.LiveCapacity
	details.sampledCapacity[rowLane], details.cost[rowLane] = host.SampledCapacity, host.Cost
	row.irregularLanes.Assign(1<<rowLane, !host.isRegular(b.commonCost[lane]))
	hosts.irregularLanes |= row.irregularLanes
	b.staleLanes |= 1 << lane
}

// SetProbePhase sets the time of a slot's probes within a tick, in units of 1/65536.
func (b *Block) SetProbePhase(lane, slot int, phase uint16) {
	hosts, index, rowLane := b.locateHost(lane, slot)
	hosts.Details[index].probePhase[rowLane] = phase
}

func (h Host) isRegular(commonCost vec.Float) bool {
	return h.BackendCapacity == h.LiveCapacity && h.SampledCapacity == h.LiveCapacity &&
		(h.LiveCapacity == 0 || h.Cost == commonCost)
}

// SetCommonCost states the Host.Cost of most hosts of the service in lane. The others are slower to compute.
func (b *Block) SetCommonCost(lane, slotCount int, cost vec.Float) {
	if cost == b.commonCost[lane] {
		return
	}
	first, _, firstLane := b.locateHost(lane, 0)
	b.commonCost[lane], b.commonSlowdown[lane] = cost, cost.Mul(first.settings.workerFactor[firstLane])
	b.staleLanes |= 1 << lane
	for slot := range slotCount {
		hosts, index, rowLane := b.locateHost(lane, slot)
		row, details := &hosts.Rows[index], &hosts.Details[index]
		host := Host{
			BackendCapacity: details.backendCapacity[rowLane], LiveCapacity: row.liveCapacity[rowLane],
			SampledCapacity: details.sampledCapacity[rowLane], Cost: details.cost[rowLane],
		}
		row.irregularLanes.Assign(1<<rowLane, !host.isRegular(cost))
		hosts.irregularLanes |= row.irregularLanes
	}
}

// SetHostSettings replaces the settings that AddService gave the host in a slot.
func (b *Block) SetHostSettings(lane, slot int, settings *Settings) {
	hosts, row, rowLane := b.locateHost(lane, slot)
	b.storeSettings(lane, &hosts.MixedSettings[row], 1<<rowLane, settings)
}

func (b *Block) storeSettings(lane int, row *SettingsRow, rowLanes vec.LaneSet, settings *Settings) {
	workers := settings.Concurrency
	recordedWorkers := b.serviceTime[lane].Div(b.departureInterval[lane]).Add(0.5).Floor()
	// With this slack, the loss of a saturated host without a queue is near that of Erlang's formula.
	slack := workers.Sqrt().Mul(1.25)
	minLossExponent := settings.QueueLimit.Mul(2).Div(b.serviceVariation[lane].Add(1)).Add(slack)
	// With this many idle workers, the wait is a few percent of the service time, or else under a millisecond.
	idleWorkers := vec.Float(5).Merge(2, b.serviceTime[lane] > 1.0/128)
	// A backlog changes once per tick, and so misses the queue's variation within one. By Siegmund's correction, that
	// is 0.583 standard deviations of a tick's work at each end of the queue. The variation is that for four hosts.
	requestsPerTick := vec.Float(TickSeconds).Div(b.departureInterval[lane])
	tickVariation := requestsPerTick.Mul(b.serviceVariation[lane].Add(0.25)).Sqrt().Mul(2 * 0.583).Max(workers.Mul(2))
	for rowLane := range rowLanes.All() {
		row.warmupRate[rowLane] = vec.Float(1).Div(settings.WarmupTicks)
		row.warmupExtraCPU[rowLane], row.warmupExtraCalls[rowLane] = settings.WarmupExtraCPU, settings.WarmupExtraCalls
		row.workerFactor[rowLane] = recordedWorkers.Div(workers).Max(1)
		row.threshold[rowLane] = workers.Div(workers.Add(idleWorkers)).Min(minLossExponent.Div(minLossExponent.Add(8)))
		row.waitExponent[rowLane], row.lossSlack[rowLane] = workers.Add(1).Mul(2).Sqrt().Sub(1), slack
		row.queueLimit[rowLane], row.shortLimit[rowLane] = settings.QueueLimit, settings.QueueLimit.Min(tickVariation)
		row.tickVariation[rowLane] = tickVariation
		row.minExpiry[rowLane] = vec.Float(unreachable).Masked(vec.Condition(!settings.DropsExpired))
		row.probeTimeout[rowLane] = settings.ProbeTimeout
	}
	b.staleLanes |= 1 << lane
}

// StartWarmup makes the process in a slot cold.
func (b *Block) StartWarmup(lane, slot int) {
	hosts, row, rowLane := b.locateHost(lane, slot)
	// warmRows lowers it to the mean over the first tick.
	hosts.Details[row].coldness[rowLane] = hosts.getSettings(row).warmupRate[rowLane].Mul(0.5).Add(1)
	hosts.Rows[row].coldLanes |= 1 << rowLane
	hosts.irregularLanes |= 1 << rowLane
	b.WarmingLanes |= 1 << lane
}

// EndProcess discards the backlog and the warm-up of the process in a slot.
func (b *Block) EndProcess(lane, slot int) {
	hosts, row, rowLane := b.locateHost(lane, slot)
	details := &hosts.Details[row]
	if hosts.Rows[row].coldLanes.Contains(int(rowLane)) {
		details.coldness[rowLane] = 0
		hosts.Rows[row].coldLanes &^= 1 << rowLane
	}
	if hosts.Rows[row].backlogLanes.Contains(int(rowLane)) {
		details.backlog[rowLane], details.nextBacklog[rowLane] = 0, 0
		details.overloadedLanes &^= 1 << rowLane
		details.nextOverloadedLanes &^= 1 << rowLane
		hosts.Rows[row].backlogLanes &^= 1 << rowLane
		hosts.Rows[row].nextBacklogLanes &^= 1 << rowLane
	}
	b.queueLanes |= 1 << lane
}

// IsOverloaded reports whether the backlog of the host in a slot made its latest probe time out.
func (b *Block) IsOverloaded(lane, slot int) bool {
	hosts, row, rowLane := b.locateHost(lane, slot)
	return hosts.hasBacklog && hosts.Details[row].overloadedLanes.Contains(int(rowLane))
}
