package traffic

import "github.com/kobaltline/twin/internal/model/vec"

// The methods of this file apply a host kernel to all services at once, or to each service of a wide block.

func (b *Block) warmHosts() {
	if !b.isWide {
		b.WarmingLanes = kernels.warmRows(&b.Hosts[0], &b.WarmupProgress, b.WarmingLanes)
		return
	}
	progress := &b.workspace.wideInputs.scale
	for lane := range b.WarmingLanes.All() {
		progress.Fill(b.WarmupProgress[lane])
		b.WarmingLanes.Assign(1<<lane, kernels.warmRows(&b.Hosts[lane], progress, vec.AllLanes) != 0)
	}
}

func (b *Block) weighHosts(lanes vec.LaneSet) {
	if !b.isWide {
		kernels.weighRows(&b.Hosts[0], &b.hostInputs, &b.weightSums, &b.corrections, lanes)
		b.irregularLanes = b.Hosts[0].irregularLanes
		return
	}
	for lane := range lanes.All() {
		hosts, sums, corrections := &b.Hosts[lane], &b.workspace.wideWeights, &b.workspace.wideCorrections
		kernels.broadcastInputs(&b.workspace.wideInputs, &b.hostInputs, lane)
		if following := lanes &^ (2<<lane - 1); following != 0 {
			b.Hosts[following.First()].prefetchRows()
		}
		kernels.weighRows(hosts, &b.workspace.wideInputs, sums, corrections, vec.AllLanes)
		b.liveWeight[lane], b.work[lane] = sums.liveWeight.Sum(), sums.work.Sum()
		b.peakWork[lane], b.peakSlowdown[lane] = sums.peakWork.FindMax(), sums.peakSlowdown[0]
		if hosts.irregularLanes != 0 || b.irregularLanes.Contains(lane) {
			b.peakSlowdown[lane] = sums.peakSlowdown.FindMax()
			b.corrections.deadWeight[lane], b.corrections.unsampledWork[lane] = corrections.deadWeight.Sum(), corrections.unsampledWork.Sum()
			b.corrections.extraCost[lane], b.corrections.extraCalls[lane] = corrections.extraCost.Sum(), corrections.extraCalls.Sum()
			*corrections = weightCorrections{}
			b.irregularLanes.Assign(1<<lane, hosts.irregularLanes != 0)
		}
	}
}

func (b *Block) sumLosses(lanes vec.LaneSet) {
	if !b.isWide {
		kernels.sumLosses(&b.Hosts[0], &b.hostInputs, &b.lost, lanes)
		return
	}
	for lane := range lanes.All() {
		kernels.broadcastInputs(&b.workspace.wideInputs, &b.hostInputs, lane)
		kernels.sumLosses(&b.Hosts[lane], &b.workspace.wideInputs, &b.workspace.wideLost, vec.AllLanes)
		b.lost[lane] = b.workspace.wideLost.Sum()
	}
}

func (b *Block) loadHosts(lanes vec.LaneSet) {
	if !b.isWide {
		b.workspace.loadRows(&b.Hosts[0], &b.hostInputs, &b.queueSums, lanes)
		return
	}
	for lane := range lanes.All() {
		partial := &b.workspace.wideQueues
		kernels.broadcastInputs(&b.workspace.wideInputs, &b.hostInputs, lane)
		b.workspace.loadRows(&b.Hosts[lane], &b.workspace.wideInputs, partial, vec.AllLanes)
		for index := range partial.listColumns() {
			b.queueSums.listColumns()[index][lane] = partial.listColumns()[index].Sum()
		}
	}
}

func (w *Workspace) loadRows(hosts *Hosts, inputs *hostInputs, sums *queueSums, lanes vec.LaneSet) {
	if len(w.queuedRows) <= len(hosts.Rows) {
		w.queuedRows = make([]queuedRow, 2*len(hosts.Rows)+1)
	}
	kernels.loadRows(w, hosts, inputs, sums, lanes)
}

// commitBacklogs follows the last loadHosts of a tick for lanes.
func (b *Block) commitBacklogs(lanes vec.LaneSet) {
	if !b.isWide {
		var changed vec.LaneSet
		changed, b.backlogLanes = b.commitHosts(0)
		b.queueLanes |= changed
		return
	}
	for lane := range lanes.All() {
		changed, remaining := b.commitHosts(lane)
		b.queueLanes.Assign(1<<lane, changed != 0)
		b.backlogLanes.Assign(1<<lane, remaining != 0)
	}
}

// commitHosts keeps the backlogs and probe results of the settled load. It returns the lanes of b.Hosts[index] in
// which a backlog changed, and those that have one.
func (b *Block) commitHosts(index int) (changed, remaining vec.LaneSet) {
	hosts := &b.Hosts[index]
	if !hosts.hasBacklog {
		return 0, 0
	}
	changed = kernels.commitRows(hosts)
	for rowIndex := range int(hosts.rowCounts[1]) {
		row, details := &hosts.Rows[rowIndex], &hosts.Details[rowIndex]
		if row.backlogLanes|row.nextBacklogLanes == 0 {
			continue
		}
		for lane := range (details.overloadedLanes ^ details.nextOverloadedLanes).All() {
			host := HostID{int32(lane), int32(rowIndex)}
			if b.isWide {
				host = HostID{int32(index), int32(rowIndex*vec.LaneCount + lane)}
			}
			b.workspace.crossings = append(b.workspace.crossings, host)
		}
		row.backlogLanes, details.overloadedLanes = row.nextBacklogLanes, details.nextOverloadedLanes
		remaining |= row.backlogLanes
	}
	hosts.hasBacklog = remaining != 0
	return changed, remaining
}
