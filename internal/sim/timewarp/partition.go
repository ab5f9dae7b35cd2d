package timewarp

import (
	"slices"

	"github.com/kobaltline/twin/internal/base/prefetch"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/eventqueue"
)

// SendFunc transmits a frame to another partition. It must not retain frame. Frames may be delayed,
// reordered or duplicated, but not lost.
type SendFunc func(partition int, frame []byte) error

// Partition executes a subset of a run's LPs. It does no I/O and starts no goroutine: the caller
// passes frames to Receive and calls Advance until IsDone. It is not safe for concurrent use.
type Partition struct {
	model    sim.Model
	options  Options
	index    int
	send     SendFunc
	routes   routingTable
	executor *sim.Executor
	// lps, undone, costs and visitTimes are indexed by local index.
	lps    []localLP
	undone []*undoneSteps
	costs  []lpCost
	// visitTimes holds the time of each LP's latest entry in queue.
	visitTimes []sim.Time
	// freeUndone holds empty stacks. An LP without undone steps has nil in undone.
	freeUndone []*undoneSteps

	// queue holds message handles, and LP visits as complemented local indexes. Every kind of pending
	// work has an entry, so its minimum is the partition's contribution to GVT.
	queue      eventqueue.Queue
	pool       eventqueue.Pool
	history    history
	inboxes    *eventqueue.Inboxes[int32]
	prefetches prefetch.Batch

	// outbox holds sent events while their routes are prefetched, and outboxTime their earliest
	// receive time. It is empty outside executeUntil.
	outbox     []sim.Event
	outboxTime sim.Time

	peers []peer
	// dirtyPeers lists the peers with a non-empty outgoing frame.
	dirtyPeers  []int32
	workAtFlush int64
	// heldOutput lists speculative events whose transmission waits until they are final.
	// Those missing from isHeld have been cancelled.
	heldOutput []sim.Event
	isHeld     map[sim.Event]bool

	gvt      gvtState
	throttle throttle
	sampler  costSampler
	density  densityEstimator
	// safeTime bounds the steps that cannot be rolled back: no event or anti-message with an
	// earlier receive time can still arrive.
	safeTime sim.Time
	// cutTime is the time of the checkpoint in progress, or sim.Never.
	cutTime             sim.Time
	checkpointRequested bool
	lastStepTime        sim.Time

	// visitCount counts LP visits. With the executed events, it measures the work done.
	visitCount int64
	stats      sim.Stats

	// Scratch buffers.
	items, antiMessages []int32
	coastSteps          []stepLink
	sorter              sim.EventSorter
	encoded             []byte
}

// NewPartition returns partition index of a run, at time 0 or at options.Resume.
func NewPartition(model sim.Model, layout Layout, index int, send SendFunc, options Options) (*Partition, error) {
	if err := model.Validate(); err != nil {
		return nil, err
	}
	if err := layout.validate(model.LPCount, index); err != nil {
		return nil, err
	}
	var ids []sim.LPID
	for id, partition := range layout.Assignment {
		if partition == index {
			ids = append(ids, sim.LPID(id))
		}
	}
	p := &Partition{
		model: model, options: options, index: index, send: send,
		routes:     newRoutingTable(&model, layout, index),
		lps:        make([]localLP, len(ids)),
		undone:     make([]*undoneSteps, len(ids)),
		costs:      make([]lpCost, len(ids)),
		history:    newHistory(),
		isHeld:     map[sim.Event]bool{},
		visitTimes: slices.Repeat([]sim.Time{sim.Never}, len(ids)),
		inboxes:    eventqueue.NewInboxes[int32](len(ids)),
		peers:      make([]peer, layout.PartitionCount),
		gvt:        newGVTState(index, layout.PartitionCount),
		throttle:   newThrottle(&model, layout.PartitionCount, options.Throttle),
		cutTime:    sim.Never,
		outboxTime: sim.Never,
	}
	p.executor = sim.NewExecutor(&p.model)
	for localIndex, id := range ids {
		p.lps[localIndex] = localLP{Process: sim.NewProcess(&model, id), lastStep: stepLink{time: -1, segment: unloggedSegment}}
	}
	if options.Resume != nil {
		if err := p.restoreCheckpoint(options.Resume); err != nil {
			return nil, err
		}
	}
	for localIndex := range p.lps {
		p.scheduleVisit(&p.lps[localIndex])
	}
	start := p.gvt.bounds.minimum
	p.gvt.bounds = timeBounds{minimum: start, horizon: model.EarliestReceiveTime(start), frontier: start}
	if p.isAlone() {
		p.safeTime = sim.Never
	}
	return p, nil
}

// SetClock gives the partition a monotonic clock in nanoseconds, with which it measures LP costs
// and decides whether speculation pays. Without a clock it always speculates.
func (p *Partition) SetClock(readClock func() int64) { p.sampler.readClock = readClock }

// isAlone reports whether this is the run's only partition, in which every step is safe.
func (p *Partition) isAlone() bool { return len(p.peers) == 1 }

// GVT returns the latest known global virtual time. Every earlier step of the run is committed.
func (p *Partition) GVT() sim.Time { return min(p.gvt.bounds.minimum, p.model.EndTime) }

// IsDone reports whether the whole run is committed.
func (p *Partition) IsDone() bool { return p.gvt.bounds.minimum >= p.model.EndTime }

// Advance executes pending times up to maxTime until it has done about workLimit events of work,
// then sends its frames and takes its turn in the GVT protocol. If it returns false, the next call
// is useful only after Receive or with a later maxTime.
func (p *Partition) Advance(workLimit int64, maxTime sim.Time) (runnable bool, err error) {
	if err := p.applyBounds(); err != nil {
		return false, err
	}
	if err := p.executeUntil(min(p.computeExecutionLimit(), maxTime), workLimit); err != nil {
		return false, err
	}
	p.releaseHeldOutput()
	round := p.gvt.completedRounds
	if p.isReportDue() || !p.isRunnable(maxTime) || p.isFlushDue() {
		if err := p.flushEventFrames(); err != nil {
			return false, err
		}
	}
	if p.isReportDue() { // The flush may have used up the credit, which makes a report due.
		if err := p.sendReport(); err != nil {
			return false, err
		}
	}
	return p.gvt.completedRounds != round || p.isRunnable(maxTime), nil
}

func (p *Partition) isRunnable(maxTime sim.Time) bool {
	return p.queue.MinTime() <= min(p.computeExecutionLimit(), maxTime)
}

func (p *Partition) executeUntil(limit sim.Time, workLimit int64) error {
	if p.queue.MinTime() > limit {
		return nil
	}
	start, workEnd := p.readClock(), p.countWork()+workLimit
	for now := p.queue.MinTime(); now <= limit && p.countWork() < workEnd; now = p.queue.MinTime() {
		p.density.countTime(now, &p.model)
		p.lastStepTime = now
		if err := p.executeTime(now); err != nil {
			return err
		}
		if p.outboxTime <= p.queue.MinTime() || len(p.outbox) >= maxOutboxLength {
			p.routeOutbox()
		}
	}
	p.routeOutbox()
	elapsed := p.readClock() - start
	p.density.addExecutionTime(elapsed)
	p.throttle.busyNanoseconds += elapsed
	return nil
}

// readClock returns 0 if the partition has no clock.
func (p *Partition) readClock() int64 {
	if p.sampler.readClock == nil {
		return 0
	}
	return p.sampler.readClock()
}

func (p *Partition) countWork() int64 { return p.visitCount + p.executor.ExecutedCount }

// Stats returns the partition's statistics so far. EventsCommitted is set only in the result.
func (p *Partition) Stats() sim.Stats {
	stats := p.stats
	stats.EventsExecuted += p.executor.ExecutedCount
	stats.EventsCoasted = p.executor.CoastedCount
	stats.GVTRounds = int64(p.gvt.completedRounds)
	return stats
}
