package traffic

import (
	"slices"

	"github.com/kobaltline/twin/internal/model/vec"
)

// Host is what the traffic formulas read of one host. The zero value is an empty slot.
type Host struct {
	// Each capacity is 0 unless the host receives requests, also has a running process, or is also measured by the
	// autoscaler, respectively.
	BackendCapacity, LiveCapacity, SampledCapacity uint16
	// ProbePhase is the time of the host's probe within a tick, in units of 1/65536.
	ProbePhase uint16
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

// HostRow holds 16 hosts: one slot of each service, or 16 consecutive slots of a service in a wide block.
type HostRow struct {
	loadColumns
	// coldness falls from 1 to 0 during the warm-up.
	coldness vec.Column
	// backlog counts the requests beyond the short queue, as the seconds that they would take at the recorded cost.
	backlog, nextBacklog vec.Column
}

// loadColumns is the part of a HostRow that every evaluation reads.
type loadColumns struct {
	backendCapacity, liveCapacity, sampledCapacity, probePhase vec.ShortColumn
	cost                                                       vec.Column
}

// SettingsRow holds the Settings of a HostRow, in the form that the formulas use.
type SettingsRow struct {
	warmupRate, warmupExtraCPU, warmupExtraCalls vec.Column
	queueSettings
	// minExpiry is 0 if expired requests are dropped, and otherwise longer than any run.
	backlogLimit, minExpiry, probeTimeout vec.Column
}

// queueSettings is the part of a SettingsRow that a warm host without a backlog needs.
type queueSettings struct {
	// workerFactor is the utilization of the workers relative to that of the CPU.
	workerFactor vec.Column
	// Below the utilization threshold, delay and loss are negligible.
	threshold, waitExponent, lossSlack vec.Column
	queueLimit, shortLimit             vec.Column
}

// ProbeResults holds the hosts of a HostRow whose probes time out.
type ProbeResults struct{ current, next vec.LaneSet }

// HostsState is the part of Hosts that has a fixed size.
type HostsState struct {
	// backlogLanes have a backlog or a failed probe, and nextBacklogLanes will have one after this tick.
	backlogLanes, nextBacklogLanes vec.LaneSet
	// rowCounts is a binary tree. Element 16+lane counts the rows that a lane uses, and element i is the larger of
	// elements 2i and 2i+1.
	rowCounts [2 * vec.LaneCount]int32
}

// Hosts holds the hosts of a block, or of one service of a wide block. The elements of its slices are plain data.
type Hosts struct {
	HostsState
	Rows   []HostRow
	Probes []ProbeResults
	// MixedSettings is parallel to Rows if two hosts of a service can differ in their Settings, and otherwise empty.
	MixedSettings []SettingsRow
	settings      *SettingsRow
	// Weights holds the recorded CPU of the first rows at the current sample, or 0 for a slot that did not serve.
	Weights []vec.ShortColumn
}

// hostInputs is what the formulas of a host read of its service.
type hostInputs struct {
	meanWeight, usesRecordedShares vec.Column
	// scale converts a host's weight to its utilization at the recorded cost.
	scale, reloadFactor vec.Column
	// variation is the mean of the squared coefficients of variation of arrivals and of service times.
	variation vec.Column
	// departureInterval is the time between two responses of a saturated host, at the recorded cost.
	departureInterval, callerTimeout vec.Column
}

// hostSums holds sums over a service's hosts.
type hostSums struct {
	// These are weighted by capacity.
	backendWeight, liveWeight, cpu, sampledCPU vec.Column
	// These are weighted by capacity times weight, which is proportional to the host's requests.
	extraCalls, cost, lost, delay vec.Column
}

// wideBuffers holds one service's inputs in every lane, and its sums before their reduction.
type wideBuffers struct {
	inputs hostInputs
	sums   hostSums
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
}

// GetRecordedWeight returns the CPU of a recorded slot at the current sample, or 0 if it did not serve.
func (b *Block) GetRecordedWeight(lane, slot int) uint16 {
	hosts, row, rowLane := b.locateHost(lane, slot)
	return hosts.Weights[row][rowLane]
}

func (b *Block) locateHost(lane, slot int) (hosts *Hosts, row int, rowLane uint) {
	if b.wide != nil {
		return &b.Hosts[lane], slot / vec.LaneCount, uint(slot) % vec.LaneCount
	}
	return &b.Hosts[0], slot, uint(lane) % vec.LaneCount
}

// ResizeSlots sets the slot count of the service in lane. The slots that it removes must be empty.
func (b *Block) ResizeSlots(lane, slotCount int) {
	hosts, lastRow, _ := b.locateHost(lane, slotCount-1)
	hosts.rowCounts[vec.LaneCount+lane] = int32(lastRow + 1)
	for node := 0; b.wide != nil && node < len(hosts.rowCounts); node++ {
		hosts.rowCounts[node] = int32(lastRow + 1)
	}
	for node := (vec.LaneCount + lane) / 2; node > 0; node /= 2 {
		hosts.rowCounts[node] = max(hosts.rowCounts[2*node], hosts.rowCounts[2*node+1])
	}
	hosts.Rows, hosts.Probes = extendSlice(hosts.Rows, lastRow+1), extendSlice(hosts.Probes, lastRow+1)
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
	row := &hosts.Rows[index]
	row.backendCapacity[rowLane], row.liveCapacity[rowLane] = host.BackendCapacity, host.LiveCapacity
	row.sampledCapacity[rowLane], row.probePhase[rowLane] = host.SampledCapacity, host.ProbePhase
	row.cost[rowLane] = host.Cost
	b.staleLanes |= 1 << lane
}

// SetHostSettings replaces the settings that AddService gave the host in a slot.
func (b *Block) SetHostSettings(lane, slot int, settings *Settings) {
	hosts, row, rowLane := b.locateHost(lane, slot)
	b.storeSettings(lane, &hosts.MixedSettings[row], 1<<rowLane, settings)
}

func (b *Block) storeSettings(lane int, row *SettingsRow, rowLanes vec.LaneSet, settings *Settings) {
	workers := settings.Concurrency
	recordedWorkers := b.serviceTime[lane].Div(b.hostInputs.departureInterval[lane]).Add(0.5).Floor()
	// With this slack, the loss of a saturated host without a queue is near that of Erlang's formula.
	slack := workers.Sqrt().Mul(1.25)
	minLossExponent := settings.QueueLimit.Mul(2).Div(b.serviceVariation[lane].Add(1)).Add(slack)
	// With this many idle workers, the wait is a few percent of the service time, or else under a millisecond.
	idleWorkers := vec.Float(5).Merge(2, b.serviceTime[lane] > 1.0/128)
	for rowLane := range rowLanes.All() {
		row.warmupRate[rowLane] = vec.Float(1).Div(settings.WarmupTicks)
		row.warmupExtraCPU[rowLane], row.warmupExtraCalls[rowLane] = settings.WarmupExtraCPU, settings.WarmupExtraCalls
		row.workerFactor[rowLane] = recordedWorkers.Div(workers).Max(1)
		row.threshold[rowLane] = workers.Div(workers.Add(idleWorkers)).Min(minLossExponent.Div(minLossExponent.Add(8)))
		row.waitExponent[rowLane], row.lossSlack[rowLane] = workers.Add(1).Mul(2).Sqrt().Sub(1), slack
		row.queueLimit[rowLane], row.shortLimit[rowLane] = settings.QueueLimit, settings.QueueLimit.Min(workers.Mul(2))
		row.backlogLimit[rowLane] = settings.QueueLimit.Sub(row.shortLimit[rowLane])
		row.minExpiry[rowLane] = vec.Float(unreachable).Masked(vec.Condition(!settings.DropsExpired))
		row.probeTimeout[rowLane] = settings.ProbeTimeout
	}
	b.staleLanes |= 1 << lane
}

// StartWarmup makes the process in a slot cold.
func (b *Block) StartWarmup(lane, slot int) {
	hosts, row, rowLane := b.locateHost(lane, slot)
	hosts.Rows[row].coldness[rowLane] = 2 // warmRows lowers it to 1.
	b.WarmingLanes |= 1 << lane
}

// EndProcess discards the backlog and the warm-up of the process in a slot.
func (b *Block) EndProcess(lane, slot int) {
	hosts, row, rowLane := b.locateHost(lane, slot)
	if b.WarmingLanes.Contains(lane) {
		hosts.Rows[row].coldness[rowLane] = 0
	}
	if hosts.backlogLanes.Contains(int(rowLane)) {
		hosts.Rows[row].backlog[rowLane], hosts.Rows[row].nextBacklog[rowLane] = 0, 0
		hosts.Probes[row].current &^= 1 << rowLane
		hosts.Probes[row].next &^= 1 << rowLane
	}
	b.queueLanes |= 1 << lane
}

// IsOverloaded reports whether the backlog of the host in a slot made its latest probe time out.
func (b *Block) IsOverloaded(lane, slot int) bool {
	hosts, row, rowLane := b.locateHost(lane, slot)
	return hosts.Probes[row].current.Contains(int(rowLane))
}

// The following methods apply a host kernel to all services at once, or to each service of a wide block.

func (b *Block) warmHosts() {
	if b.wide == nil {
		b.WarmingLanes = kernels.warmRows(&b.Hosts[0], &b.WarmupProgress, b.WarmingLanes)
		return
	}
	progress := &b.wide.inputs.scale
	for lane := range b.WarmingLanes.All() {
		progress.Fill(b.WarmupProgress[lane])
		b.WarmingLanes.Assign(1<<lane, kernels.warmRows(&b.Hosts[lane], progress, vec.AllLanes) != 0)
	}
}

func (b *Block) weighHosts(lanes vec.LaneSet) {
	sums := &b.hostSums
	if b.wide == nil {
		kernels.weighRows(&b.Hosts[0], &b.hostInputs, sums, lanes, b.WarmingLanes != 0)
		return
	}
	for lane := range lanes.All() {
		partial := &b.wide.sums
		kernels.broadcastInputs(&b.wide.inputs, &b.hostInputs, lane)
		if following := lanes &^ (2<<lane - 1); following != 0 {
			b.Hosts[following.First()].prefetchRows()
		}
		kernels.weighRows(&b.Hosts[lane], &b.wide.inputs, partial, vec.AllLanes, b.WarmingLanes.Contains(lane))
		sums.backendWeight[lane], sums.liveWeight[lane] = partial.backendWeight.Sum(), partial.liveWeight.Sum()
		sums.extraCalls[lane] = partial.extraCalls.Sum()
	}
}

func (b *Block) loadHosts(lanes vec.LaneSet) {
	sums := &b.hostSums
	if b.wide == nil {
		kernels.loadRows(&b.Hosts[0], &b.hostInputs, sums, lanes, b.WarmingLanes != 0)
		return
	}
	for lane := range lanes.All() {
		partial := &b.wide.sums
		kernels.broadcastInputs(&b.wide.inputs, &b.hostInputs, lane)
		kernels.loadRows(&b.Hosts[lane], &b.wide.inputs, partial, vec.AllLanes, b.WarmingLanes.Contains(lane))
		sums.cpu[lane], sums.sampledCPU[lane] = partial.cpu.Sum(), partial.sampledCPU.Sum()
		sums.cost[lane], sums.lost[lane], sums.delay[lane] = partial.cost.Sum(), partial.lost.Sum(), partial.delay.Sum()
	}
}

func (b *Block) commitBacklogs(lanes vec.LaneSet) {
	if b.wide == nil && lanes != 0 {
		b.queueLanes |= b.commitHosts(0)
		return
	}
	for lane := range lanes.All() {
		b.queueLanes.Assign(1<<lane, b.commitHosts(lane) != 0)
	}
}

// commitHosts keeps the backlogs and probe results of the settled load. It returns the lanes of b.Hosts[index] in
// which a backlog changed.
func (b *Block) commitHosts(index int) vec.LaneSet {
	hosts := &b.Hosts[index]
	lanes := hosts.backlogLanes | hosts.nextBacklogLanes
	if lanes == 0 {
		return 0
	}
	hosts.backlogLanes = hosts.nextBacklogLanes
	for row := range int(hosts.rowCounts[1]) {
		probes := &hosts.Probes[row]
		for lane := range (probes.current ^ probes.next).All() {
			host := HostID{int32(lane), int32(row)}
			if b.wide != nil {
				host = HostID{int32(index), int32(row*vec.LaneCount + lane)}
			}
			b.Crossings = append(b.Crossings, host)
		}
		probes.current = probes.next
	}
	return kernels.commitRows(hosts, lanes)
}
