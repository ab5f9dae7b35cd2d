package differential

import (
	"bytes"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

// With over divergedPercent of the LPs awake, an LP that rejoins is soon woken again, which costs
// more than staying awake. States are then compared only at one boundary in divergedRejoinPeriod.
const (
	divergedPercent      = 50
	divergedRejoinPeriod = 6
)

// lpStatus is a run's state for one LP.
type lpStatus struct {
	// transitions holds the ascending times at which the LP woke and, alternately, became dormant.
	transitions []sim.Time
	// comparedEventCount is the LP's event count at the latest state comparison since it woke, or -1.
	comparedEventCount int64
	// comparedLogEventCount is the log's event count at that comparison, which may be several boundaries ago.
	comparedLogEventCount int64
	// recordedEventCount is the LP's event count at the latest boundary that this run recorded.
	recordedEventCount int64
	// changed is true if the LP's parameters differ from the log's. It is then always awake.
	changed bool
	// matchCount is the count of consecutive boundaries at which the state equaled the log's.
	matchCount int16
	// syncedSegment is the boundary up to which the counters and records of a dormant LP are current.
	syncedSegment int32
}

// wasAwake reports whether the LP executed its step at time itself.
func (s *lpStatus) wasAwake(time sim.Time) bool {
	count := len(s.transitions)
	for count > 0 && s.transitions[count-1] > time {
		count--
	}
	return count%2 == 1
}

func (r *run) startChangedLP(id sim.LPID, parameters sim.Digest) {
	r.stepper.Processes[id] = sim.NewProcess(&r.model, id)
	r.touched, r.lps[id].changed = append(r.touched, id), true
	if r.recorded != nil {
		r.recorded.lps[id] = &lpLog{parameters: parameters}
	}
	if r.base != nil {
		r.attachLP(id, 0)
	}
}

// wakeLP brings LP id, if it is dormant, to its logged state before now, and attaches it.
func (r *run) wakeLP(id sim.LPID, now sim.Time) error {
	if r.stepper.IsAttached(id) {
		return nil
	}
	if process := &r.stepper.Processes[id]; process.LP == nil {
		*process = sim.NewProcess(&r.model, id)
		r.touched = append(r.touched, id)
		if r.recorded != nil {
			r.recorded.lps[id] = r.base.lps[id].clonePrefix(r.segment)
		}
	}
	if err := r.restoreBoundary(id); err != nil {
		return err
	}
	if err := r.coastForward(id, now); err != nil {
		return err
	}
	r.attachLP(id, now)
	return nil
}

func (r *run) attachLP(id sim.LPID, now sim.Time) {
	r.stepper.Attach(id)
	status := &r.lps[id]
	status.transitions, status.matchCount, status.comparedEventCount = append(status.transitions, now), 0, -1
	r.visitInputChannels(id, func(index int32) { r.watchChannel(index, now) })
	for _, index := range r.base.lps[id].outputChannels {
		r.watchChannel(index, now)
	}
}

func (r *run) visitInputChannels(id sim.LPID, visit func(index int32)) {
	visit(r.shape.getChannelIndex(sim.LPTarget(id)))
	for _, topic := range r.model.Subscriptions[id] {
		visit(r.shape.getChannelIndex(sim.TopicTarget(topic)))
	}
}

// spliceLog adds the logged counters and records of dormant LP id up to the current boundary.
func (r *run) spliceLog(id sim.LPID) {
	process, status, log := &r.stepper.Processes[id], &r.lps[id], r.base.lps[id]
	from, to := log.getBoundary(int(status.syncedSegment)), log.getBoundary(r.segment)
	process.Counters = sim.Counters{
		Hash:       process.Counters.Hash.Add(to.hash.Subtract(from.hash)),
		EventCount: process.Counters.EventCount + to.eventCount - from.eventCount,
	}
	process.Records = slices.Grow(process.Records, len(log.result.Records)-int(from.recordOffset))
	process.Records = append(process.Records, log.result.Records[from.recordOffset:to.recordOffset]...)
	status.syncedSegment = int32(r.segment)
}

// restoreBoundary puts dormant LP id in its logged state at the current boundary.
func (r *run) restoreBoundary(id sim.LPID) error {
	r.spliceLog(id)
	process, log := &r.stepper.Processes[id], r.base.lps[id]
	if process.Failure = log.getFailureBefore(r.shape.getSegmentStart(r.segment)); process.Failure != nil {
		process.WakeTime = sim.Never
		return nil
	}
	return process.RestoreState(log.getState(r.segment))
}

// coastForward replays the logged steps of LP id from the current boundary until before now.
func (r *run) coastForward(id sim.LPID, now sim.Time) error {
	inputs := r.coastInputs[:0]
	r.visitInputChannels(id, func(index int32) {
		var cursor channelCursor
		for cursor.seekSegment(r.base.channels[index], r.segment); cursor.time < now; {
			inputs = cursor.appendEvent(inputs, r.shape.getTarget(index))
		}
	})
	r.sorter.SortEvents(inputs)
	r.coastInputs, r.calls = inputs, r.base.lps[id].appendCalls(r.calls[:0], r.segment, now)
	if r.recorded != nil {
		r.recorded.lps[id].appendReplies(r.calls)
	}
	process, calls := &r.stepper.Processes[id], r.calls
	for len(inputs) > 0 || process.WakeTime < now {
		stepTime, inputCount, callCount := process.WakeTime, 0, 0
		for ; inputCount < len(inputs) && inputs[inputCount].ReceiveTime <= stepTime; inputCount++ {
			stepTime = inputs[inputCount].ReceiveTime
		}
		for callCount < len(calls) && calls[callCount].Time == stepTime {
			callCount++
		}
		if err := r.stepper.Executor.Replay(process, stepTime, inputs[:inputCount], calls[:callCount]); err != nil {
			return err
		}
		inputs, calls = inputs[inputCount:], calls[callCount:]
	}
	return nil
}

// rejoinLPs makes the awake LPs dormant whose state at the current boundary equals the log's.
// Pending events need no comparison here: one that differs wakes its receivers when it is due.
// Each time that an LP has woken it needs one more matching boundary, because coast-forward costs
// more per event than staying awake.
func (r *run) rejoinLPs() {
	now := r.shape.getSegmentStart(r.segment)
	if r.base == nil || now == r.model.EndTime || r.segment%divergedRejoinPeriod != 0 && r.isMostlyAwake() {
		return
	}
	var rejoined []sim.LPID
	for _, id := range r.touched {
		process, status := &r.stepper.Processes[id], &r.lps[id]
		if status.changed || !r.stepper.IsAttached(id) || process.Failure != nil {
			continue
		}
		if r.base.lps[id].getFailureBefore(now) != nil || !r.matchesLoggedState(id) {
			status.matchCount = 0
		} else if status.matchCount++; int(status.matchCount) > len(status.transitions)/2 {
			r.markDormant(id, now)
			rejoined = append(rejoined, id)
		}
	}
	r.stepper.Detach(rejoined)
}

// isMostlyAwake reports whether over divergedPercent of the LPs are awake.
func (r *run) isMostlyAwake() bool {
	awakeCount := 0
	for _, id := range r.touched {
		if r.stepper.IsAttached(id) {
			awakeCount++
		}
	}
	return 100*awakeCount > divergedPercent*len(r.lps)
}

// matchesLoggedState compares the state of awake LP id with the base log's at the current boundary.
// Encoding the state dominates the cost, so it is avoided where the answer is known.
func (r *run) matchesLoggedState(id sim.LPID) bool {
	process, status, log := &r.stepper.Processes[id], &r.lps[id], r.base.lps[id]
	if r.recorded != nil {
		return bytes.Equal(r.recorded.lps[id].getState(r.segment), log.getState(r.segment))
	}
	logEventCount := log.getBoundary(r.segment).eventCount
	if process.Counters.EventCount == status.comparedEventCount && logEventCount == status.comparedLogEventCount {
		return status.matchCount > 0
	}
	status.comparedEventCount, status.comparedLogEventCount = process.Counters.EventCount, logEventCount
	r.state = process.LP.AppendState(r.state[:0])
	return bytes.Equal(r.state, log.getState(r.segment))
}

func (r *run) markDormant(id sim.LPID, now sim.Time) {
	status, log := &r.lps[id], r.base.lps[id]
	status.transitions, status.syncedSegment = append(status.transitions, now), int32(r.segment)
	r.visitInputChannels(id, func(index int32) { r.unwatchChannel(index, 0) })
	for _, index := range log.outputChannels {
		r.unwatchChannel(index, now.Add(log.maxDelay))
	}
}
