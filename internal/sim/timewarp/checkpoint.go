package timewarp

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/wire"
)

const (
	checkpointVersion = 2
	// maxCutRounds bounds how far a cut is ahead of GVT, in advances of the latest round.
	maxCutRounds = 4
)

// Checkpoint is a committed cut of a run: the state of every LP before Time, and the events that
// were sent before Time and are received at or after it. It does not depend on the partitioning.
// It is immutable, so partitions can share it.
type Checkpoint struct {
	Time sim.Time
	lps  []lpCheckpoint
	// encodedEvents holds a reader of each part's events, which would be four times as large if decoded.
	encodedEvents []wire.Reader
	sizeBytes     int
	// window is the median of the partitions' optimism windows. A resumed run would otherwise spend
	// about 40 GVT rounds on growing its windows again.
	window sim.Time
	// omittedLPCount is positive only in a slice of a checkpoint.
	omittedLPCount int
}

type lpCheckpoint struct {
	id              sim.LPID
	costNanoseconds int64
	snapshot        []byte
	records         sim.RecordLog
	failure         *sim.Failure
}

func (c lpCheckpoint) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUint(wire.AppendUint(buffer, c.id), c.costNanoseconds)
	return sim.AppendFailure(wire.AppendBytes(wire.AppendBytes(buffer, c.snapshot), c.records), c.failure)
}

func readLPCheckpoint(reader *wire.Reader) lpCheckpoint {
	id := sim.LPID(reader.ReadBounded(math.MaxInt32))
	return lpCheckpoint{
		id: id, costNanoseconds: reader.ReadBounded(math.MaxInt64),
		snapshot: reader.ReadBytes(), records: reader.ReadBytes(), failure: sim.ReadFailure(reader, id),
	}
}

// RequestCheckpoint starts a checkpoint of the run with the next GVT round. It has an effect only on
// partition 0. Every partition then passes its part to Options.OnCheckpoint, unless the run ends first.
func (p *Partition) RequestCheckpoint() { p.checkpointRequested = p.index == 0 }

// chooseCutTime returns the cut of a checkpoint that the round with the given result announces.
func (g *gvtState) chooseCutTime(result *gvtSummary) sim.Time {
	// A checkpoint undoes every step after its cut, so the cut follows the executed steps, as far as
	// GVT will soon get.
	gvt := max(result.minimum, g.bounds.minimum)
	preferred := min(result.latestStep, gvt.Add(min(gvt-g.bounds.minimum, sim.Never/maxCutRounds)*maxCutRounds))
	// No partition has treated a step at or after any horizon so far as safe. The cut is also later
	// than GVT, so that every partition transmits its held output before GVT reaches the cut.
	return max(result.horizon, g.bounds.horizon, max(gvt, preferred).Add(1))
}

// takeCheckpoint is called when GVT has reached cutTime and the round is drained, so that every
// event sent before cutTime is final and has arrived.
func (p *Partition) takeCheckpoint() error {
	cutTime, undoneCount := p.cutTime, p.throttle.undoneCount
	if err := p.rollBackAll(cutTime); err != nil {
		return err
	}
	p.collectAllFossils()
	p.cutTime, p.throttle.undoneCount = sim.Never, undoneCount
	if p.options.OnCheckpoint == nil {
		return nil
	}
	if err := p.executor.VerifyCalls(); err != nil {
		return err
	}
	p.options.OnCheckpoint(cutTime, p.encodeCheckpointPart(cutTime))
	return nil
}

func (p *Partition) encodeCheckpointPart(cutTime sim.Time) []byte {
	var part []byte
	for _, value := range []int64{int64(cutTime), int64(p.index), int64(len(p.peers)), int64(p.throttle.window), int64(len(p.lps))} {
		part = wire.AppendUint(part, value)
	}
	for index := range p.lps {
		lp := &p.lps[index]
		p.encoded = lp.AppendSnapshot(p.encoded[:0])
		part = lpCheckpoint{lp.ID, p.costs[index].nanoseconds, p.encoded, lp.Records, lp.Failure}.appendTo(part)
	}
	for _, event := range p.listCrossingEvents(cutTime) {
		part = sim.AppendEvent(part, &event)
	}
	return wire.Seal(part, checkpointVersion)
}

// listCrossingEvents returns the pending events that were sent before cutTime and are not cancelled.
func (p *Partition) listCrossingEvents(cutTime sim.Time) []sim.Event {
	var events []sim.Event
	// balances holds each event's copies minus its anti-messages.
	balances := map[sim.Event]int{}
	for _, undone := range p.undone {
		if undone == nil {
			continue
		}
		for _, event := range undone.inputs {
			if balances[event] == 0 { // One delivered publication is an input of several LPs.
				events, balances[event] = append(events, event), 1
			}
		}
	}
	for _, item := range p.queue.AppendItems(nil) {
		if item>>antiMessageShift > 0 {
			balances[*p.pool.Get(item &^ (1 << antiMessageShift))]--
		} else if item >= 0 {
			events = append(events, *p.pool.Get(item))
			balances[*p.pool.Get(item)]++
		}
	}
	return slices.DeleteFunc(events, func(event sim.Event) bool {
		isCrossing := event.SendTime < cutTime && balances[event] > 0
		delete(balances, event) // An event that was cancelled and sent again is listed twice.
		return !isCrossing
	})
}

// DecodeCheckpoint combines the parts of all partitions, in any order. It retains the parts.
func DecodeCheckpoint(parts [][]byte) (*Checkpoint, error) {
	if len(parts) == 0 {
		return nil, errors.New("checkpoint has no parts")
	}
	checkpoint, seen, lpCounts, totalLPCount := &Checkpoint{}, make([]bool, len(parts)), make([]int, len(parts)), 0
	windows := make([]sim.Time, len(parts))
	for position, part := range parts {
		reader, err := wire.Open(part, checkpointVersion)
		if err != nil {
			return nil, fmt.Errorf("checkpoint part %d: %w", position, err)
		}
		cutTime, index, count := sim.ReadTime(&reader), reader.ReadUint(), reader.ReadUint()
		if count != uint64(len(parts)) || index >= count || seen[index] || position > 0 && cutTime != checkpoint.Time {
			return nil, fmt.Errorf("checkpoint part of partition %d of %d at time %d does not complete a set of %d parts",
				index, count, cutTime, len(parts))
		}
		checkpoint.Time, seen[index] = cutTime, true
		windows[position], lpCounts[position] = sim.ReadTime(&reader), reader.ReadCount(sim.SnapshotHeaderSize)
		checkpoint.encodedEvents = append(checkpoint.encodedEvents, reader)
		checkpoint.sizeBytes += len(part)
		totalLPCount += lpCounts[position]
	}
	slices.Sort(windows)
	checkpoint.window, checkpoint.lps = windows[len(windows)/2], make([]lpCheckpoint, totalLPCount)
	hasLP := make([]bool, totalLPCount)
	for position, lpCount := range lpCounts {
		reader := &checkpoint.encodedEvents[position]
		for range lpCount {
			lp := readLPCheckpoint(reader)
			if int(lp.id) >= totalLPCount || hasLP[lp.id] {
				return nil, fmt.Errorf("checkpoint part %d: LP %d is repeated or not among %d LPs", position, lp.id, totalLPCount)
			}
			checkpoint.lps[lp.id], hasLP[lp.id] = lp, true
		}
		if err := validateEvents(*reader); err != nil {
			return nil, fmt.Errorf("checkpoint part %d: %w", position, err)
		}
	}
	return checkpoint, nil
}

func validateEvents(reader wire.Reader) error {
	var event sim.Event
	for reader.Len() > 0 {
		sim.ReadEvent(&reader, &event)
	}
	return reader.Err()
}

// iterateEvents yields each event once. The event is valid only during the call of yield.
func (c *Checkpoint) iterateEvents(yield func(*sim.Event) bool) {
	// A publication appears in the part of every partition that has a subscriber.
	isYielded := map[sim.Event]bool{}
	var event sim.Event
	for _, reader := range c.encodedEvents {
		for reader.Len() > 0 {
			if sim.ReadEvent(&reader, &event); event.Target.IsTopic() {
				if isYielded[event] {
					continue
				}
				isYielded[event] = true
			}
			if !yield(&event) {
				return
			}
		}
	}
}

// ListCosts returns each LP's estimated execution time in nanoseconds from time 0 to the checkpoint.
// The difference between two checkpoints shows which LPs are hot.
func (c *Checkpoint) ListCosts() []int64 {
	costs := make([]int64, len(c.lps))
	for id := range c.lps {
		costs[id] = c.lps[id].costNanoseconds
	}
	return costs
}

// restoreCheckpoint loads the local LPs and their pending events into a new partition.
func (p *Partition) restoreCheckpoint(checkpoint *Checkpoint) error {
	if len(checkpoint.lps)+checkpoint.omittedLPCount != p.model.LPCount || checkpoint.Time > p.model.EndTime {
		return fmt.Errorf("checkpoint of %d LPs at time %d does not fit a model of %d LPs with end time %d",
			len(checkpoint.lps), checkpoint.Time, p.model.LPCount, p.model.EndTime)
	}
	for index := range p.lps {
		lp := &p.lps[index]
		saved := checkpoint.findLP(lp.ID)
		lp.Records, lp.Failure, p.costs[index].nanoseconds = slices.Clone(saved.records), saved.failure, saved.costNanoseconds
		if err := lp.RestoreSnapshot(saved.snapshot, checkpoint.Time); err != nil {
			return err
		}
		p.stats.EventsExecuted += lp.Counters.EventCount
	}
	for event := range checkpoint.iterateEvents {
		if !p.model.HasTarget(event.Target) || event.ReceiveTime < checkpoint.Time {
			return fmt.Errorf("checkpoint at time %d has an invalid event for target %d at time %d",
				checkpoint.Time, event.Target, event.ReceiveTime)
		}
		if localLPs, _ := p.routes.resolve(event.Target); len(localLPs) > 0 {
			p.enqueue(event, signEvent)
		}
	}
	p.gvt.bounds.minimum = checkpoint.Time
	// A new throttle doubles an efficient window, so it starts from half.
	p.throttle.window = min(max(p.throttle.window, checkpoint.window/2), p.throttle.maxWindow)
	return nil
}
