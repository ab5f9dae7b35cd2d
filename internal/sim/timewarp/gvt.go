package timewarp

import (
	"errors"
	"fmt"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/wire"
)

// GVT is computed by Mattern's algorithm with vector counters, in one pass up and down a tree of the
// run's partitions per round. A partition's report for round k ends its epoch k. It covers the
// partition's pending work and everything it sent in that epoch, and counts that epoch's frames per
// destination. The result tells each partition how many frames of epoch k it must receive before it
// reports for round k+1. Execution never waits for a round, except through the throttle.
const (
	treeArity = 16
	// trackedEpochs exceeds the count of epochs whose frames can be in flight at once.
	trackedEpochs = 4
	// These are the bounds of computeReportInterval.
	minReportWork = 1024
	maxReportWork = 4096
)

func getParent(partition int) int { return (partition - 1) / treeArity }

// timeBounds holds lower bounds over a set of partitions.
type timeBounds struct {
	// minimum covers pending work, held output and messages in flight. Over all partitions it is GVT.
	minimum sim.Time
	// horizon bounds the receive time of every message that is transmitted in a later epoch.
	horizon sim.Time
	// frontier covers pending work only. It estimates progress without the lag of GVT.
	frontier sim.Time
}

// gvtSummary is the content of a report on its way up the tree, or of a result on its way down.
type gvtSummary struct {
	timeBounds
	// cutTime announces a checkpoint in a result. Otherwise it is sim.Never.
	cutTime sim.Time
	// latestStep is the maximum, over the partitions, of the time that each executed last.
	latestStep  sim.Time
	frameCounts []int64
	// denseCount is the count of partitions whose lookahead windows are dense. A result has 0
	// unless the rounds of partition 0 are fast.
	denseCount uint64
}

func (s *gvtSummary) reset() {
	s.timeBounds, s.cutTime = timeBounds{sim.Never, sim.Never, sim.Never}, sim.Never
	s.denseCount, s.latestStep = 0, 0
	clear(s.frameCounts)
}

func (s *gvtSummary) mergeBounds(other timeBounds) {
	s.timeBounds = timeBounds{min(s.minimum, other.minimum), min(s.horizon, other.horizon), min(s.frontier, other.frontier)}
}

func (s *gvtSummary) appendTo(buffer []byte) []byte {
	for _, time := range [...]sim.Time{s.minimum, s.horizon, s.frontier, s.cutTime, s.latestStep} {
		buffer = wire.AppendUint(buffer, time)
	}
	for _, count := range s.frameCounts {
		buffer = wire.AppendUint(buffer, count)
	}
	return wire.AppendUint(buffer, s.denseCount)
}

// mergeEncoded merges the output of appendTo into s.
func (s *gvtSummary) mergeEncoded(reader *wire.Reader) error {
	s.mergeBounds(timeBounds{sim.ReadTime(reader), sim.ReadTime(reader), sim.ReadTime(reader)})
	s.cutTime = min(s.cutTime, sim.ReadTime(reader))
	s.latestStep = max(s.latestStep, sim.ReadTime(reader))
	for index := range s.frameCounts {
		s.frameCounts[index] += int64(reader.ReadUint())
	}
	s.denseCount += reader.ReadUint()
	return reader.Finish()
}

// gvtState is one partition's state in the GVT protocol.
type gvtState struct {
	firstChild, childCount int
	// epoch is the count of own reports. It exceeds completedRounds while a result is outstanding.
	epoch, completedRounds uint64
	// report accumulates the subtree's report for the current epoch.
	report           gvtSummary
	childReportCount int
	// sentMinimum is the earliest receive time of the messages transmitted in the current epoch.
	sentMinimum sim.Time
	// reportedMinimum is this partition's share of the outstanding report, or 0 if there is none.
	reportedMinimum sim.Time
	workAtReport    int64
	// missingFrames holds, per epoch, the announced minus the received frames.
	missingFrames [trackedEpochs]int64
	// sentBytes holds, per epoch, the bytes that no result has acknowledged yet.
	sentBytes [trackedEpochs]int64
	// bounds holds the result of the latest round.
	bounds timeBounds
	result gvtSummary
}

func newGVTState(index, partitionCount int) gvtState {
	state := gvtState{
		firstChild:  index*treeArity + 1,
		sentMinimum: sim.Never,
		report:      gvtSummary{frameCounts: make([]int64, partitionCount)},
		result:      gvtSummary{frameCounts: make([]int64, partitionCount)},
	}
	state.childCount = max(min(partitionCount-state.firstChild, treeArity), 0)
	state.report.reset()
	return state
}

// isDrained reports whether the latest round is complete and all frames of its epoch have arrived.
func (g *gvtState) isDrained() bool {
	return g.epoch == g.completedRounds && g.missingFrames[(g.epoch-1)%trackedEpochs] == 0
}

func (g *gvtState) countUnacknowledgedBytes() (total int64) {
	for _, size := range g.sentBytes {
		total += size
	}
	return total
}

func (p *Partition) receiveReport(reader *wire.Reader) error {
	g := &p.gvt
	if g.childReportCount++; g.childReportCount > g.childCount || g.epoch != g.completedRounds {
		return errors.New("unexpected GVT report")
	}
	if p.index == 0 && g.epoch > 0 && g.childReportCount == g.childCount {
		p.density.endWait(p.readClock())
	}
	return g.report.mergeEncoded(reader)
}

// computeReportInterval returns the work after which a partition reports although it is not
// throttled. Short rounds keep the history in the CPU cache, but each flushes a frame to every peer.
func (p *Partition) computeReportInterval() int64 {
	return min(max(minWorkPerFrame*int64(len(p.peers)), minReportWork), maxReportWork)
}

// isReportDue reports whether the protocol permits a report and the report would be useful. The
// partition that holds GVT back does not report until it has advanced, which paces the rounds.
func (p *Partition) isReportDue() bool {
	g, next := &p.gvt, p.queue.MinTime()
	if p.IsDone() || !g.isDrained() || g.childReportCount < g.childCount || next <= g.bounds.minimum ||
		next < p.safeTime && !p.isAlone() {
		return false
	}
	return p.countWork()-g.workAtReport >= p.computeReportInterval() || p.checkpointRequested ||
		next > p.computeExecutionLimit() || next >= p.safeTime && next > p.throttle.computeReportTime(g.bounds)
}

// sendReport ends the current epoch. All event frames must have been flushed.
func (p *Partition) sendReport() error {
	g, next := &p.gvt, p.queue.MinTime()
	own := timeBounds{minimum: min(next, g.sentMinimum), frontier: next}
	own.horizon = p.model.EarliestReceiveTime(own.minimum)
	for index := range p.heldOutput {
		receiveTime := p.heldOutput[index].ReceiveTime
		own = timeBounds{min(own.minimum, receiveTime), min(own.horizon, receiveTime), min(own.frontier, receiveTime)}
	}
	g.report.mergeBounds(own)
	g.report.latestStep = max(g.report.latestStep, p.lastStepTime)
	if p.density.isDense() {
		g.report.denseCount++
	}
	g.epoch++
	g.childReportCount, g.sentMinimum, g.reportedMinimum, g.workAtReport = 0, sim.Never, own.minimum, p.countWork()
	defer g.report.reset()
	p.density.waitStartNanoseconds = p.readClock()
	if p.index > 0 {
		return p.sendSummary(getParent(p.index), frameReport, &g.report)
	}
	if !p.density.hasFastRounds {
		g.report.denseCount = 0
	}
	if p.checkpointRequested && p.cutTime == sim.Never {
		p.checkpointRequested, g.report.cutTime = false, g.chooseCutTime(&g.report)
	}
	return p.completeRound(&g.report)
}

func (p *Partition) sendSummary(destination int, kind frameType, summary *gvtSummary) error {
	p.encoded = summary.appendTo(p.appendFrameHeader(p.encoded[:0], &p.peers[destination], kind))
	return p.sendFrame(destination, p.encoded)
}

func (p *Partition) receiveResult(reader *wire.Reader) error {
	if p.gvt.epoch == p.gvt.completedRounds {
		return errors.New("unexpected GVT result")
	}
	p.density.endWait(p.readClock())
	p.gvt.result.reset()
	if err := p.gvt.result.mergeEncoded(reader); err != nil {
		return err
	}
	if gvt := p.gvt.result.minimum; gvt > p.queue.MinTime() || p.gvt.result.cutTime <= max(gvt, p.gvt.bounds.minimum) && p.gvt.result.cutTime != sim.Never {
		return fmt.Errorf("GVT %d is later than pending work or than the checkpoint cut", gvt)
	}
	return p.completeRound(&p.gvt.result)
}

// completeRound adopts the result of a round and forwards it to the children.
func (p *Partition) completeRound(result *gvtSummary) error {
	g := &p.gvt
	for child := g.firstChild; child < g.firstChild+g.childCount; child++ {
		if err := p.sendSummary(child, frameResult, result); err != nil {
			return err
		}
	}
	g.missingFrames[g.completedRounds%trackedEpochs] += result.frameCounts[p.index]
	// Every partition had received the previous epoch's frames when it reported: their credit returns.
	g.sentBytes[(g.completedRounds-1)%trackedEpochs] = 0
	g.completedRounds++
	g.bounds = timeBounds{max(g.bounds.minimum, result.minimum), max(g.bounds.horizon, result.horizon), result.frontier}
	g.reportedMinimum = 0
	p.density.isRunDense = result.denseCount*denseRunDivisor >= uint64(len(p.peers))
	p.cutTime = min(p.cutTime, result.cutTime)
	p.collectFossils()
	window := p.throttle.window
	if p.throttle.adapt(p.executor.ExecutedCount, p.readClock(), p.GVT()); p.throttle.window < window && p.throttle.isAdaptive() {
		p.throttle.shrinkGeneration = p.history.generation
	}
	return nil
}

// applyBounds advances safeTime, and takes a due checkpoint, once the latest round is drained.
func (p *Partition) applyBounds() error {
	if !p.gvt.isDrained() || p.IsDone() {
		return nil
	}
	if p.gvt.bounds.minimum >= p.cutTime {
		if err := p.takeCheckpoint(); err != nil {
			return err
		}
	}
	p.safeTime = max(p.safeTime, min(p.gvt.bounds.horizon, p.cutTime))
	return nil
}
