package differential

import (
	"bytes"
	"slices"

	"github.com/kobaltline/twin/internal/base/prefetch"
	"github.com/kobaltline/twin/internal/sim"
)

// recordReplies logs the calls of an executed step.
func (r *run) recordReplies(process *sim.Process, _ []sim.Event, calls []sim.Call) {
	if len(calls) > 0 {
		r.recorded.lps[process.ID].appendReplies(calls)
	}
}

// prefetchWriters loads the status, the writer and the end of the data of the events' channels.
func (r *run) prefetchWriters(handles []int32) {
	for depth := range 3 {
		for _, handle := range handles {
			switch channel := &r.channels[r.shape.getChannelIndex(r.stepper.Pool.Get(handle).Target)]; {
			case depth == 0:
				prefetch.AddValue(&r.prefetches, &channel.writer)
			case channel.writer == nil:
			case depth == 1:
				prefetch.AddValue(&r.prefetches, channel.writer)
			default:
				prefetch.AddEnd(&r.prefetches, channel.writer.log.data)
			}
		}
		r.prefetches.Flush()
	}
}

// recordEvents logs the events of r.handles on the channels that are not shared with the base log.
func (r *run) recordEvents() {
	for index, handle := range r.handles {
		if index%sim.PrefetchGroupSize == 0 {
			r.prefetchWriters(r.handles[index:min(index+sim.PrefetchGroupSize, len(r.handles))])
		}
		event := r.stepper.Pool.Get(handle)
		channel := &r.channels[r.shape.getChannelIndex(event.Target)]
		if channel.writer == nil && r.base == nil {
			channel.writer = &channelWriter{}
		}
		if channel.writer != nil {
			channel.writer.appendEvent(event, r.segment)
		}
	}
}

// forkChannel starts a channel's own log with the base log's events before now. The channel stays
// watched, so that its reused events pass through recordEvents as well.
func (r *run) forkChannel(index int32, now sim.Time) {
	writer, base := &channelWriter{}, r.base.channels[index]
	if count := min(r.segment, base.countSegments()); count > 0 {
		writer.log = channelLog{data: slices.Clip(base.data[:base.segmentEnds[count-1]]), segmentEnds: slices.Clip(base.segmentEnds[:count])}
	}
	var cursor channelCursor
	for cursor.seekSegment(base, r.segment); cursor.time < now; {
		r.coastInputs = cursor.appendEvent(r.coastInputs[:0], r.shape.getTarget(index))
		writer.appendEvent(&r.coastInputs[0], r.segment)
	}
	r.channels[index].writer = writer
	r.watchChannel(index, now)
}

// recordBoundary logs the current boundary of every touched LP.
func (r *run) recordBoundary() {
	if r.recorded == nil {
		return
	}
	r.executedLPs = r.executedLPs[:0]
	for _, id := range r.touched {
		isAwake := r.stepper.IsAttached(id)
		if !isAwake {
			r.spliceLog(id)
		}
		process, status := &r.stepper.Processes[id], &r.lps[id]
		if r.segment > 0 && process.Counters.EventCount == status.recordedEventCount {
			continue
		}
		if status.recordedEventCount = process.Counters.EventCount; isAwake {
			r.executedLPs = append(r.executedLPs, id)
			continue
		}
		log, base := r.recorded.lps[id], r.base.lps[id]
		log.replies = append(log.replies, base.replies[base.getBoundary(r.segment-1).replyOffset:base.getBoundary(r.segment).replyOffset]...)
		log.appendBoundary(r.segment, process, base.getState(r.segment))
	}
	for group := range slices.Chunk(r.executedLPs, sim.PrefetchGroupSize) {
		if r.segment > 0 {
			r.prefetchStates(group)
		}
		for _, id := range group {
			r.recordState(id)
		}
	}
}

// prefetchStates loads the current and the previous state of each LP of group.
func (r *run) prefetchStates(group []sim.LPID) {
	sim.PrefetchSteps(&r.prefetches, sim.Never, group, func(id sim.LPID) (*sim.Process, sim.KindSet) {
		prefetch.AddValue(&r.prefetches, r.recorded.lps[id])
		return &r.stepper.Processes[id], 0
	})
	for _, id := range group {
		prefetch.AddValue(&r.prefetches, r.recorded.lps[id].getBoundary(r.segment-1))
	}
	r.prefetches.Flush()
	for _, id := range group {
		prefetch.AddSlice(&r.prefetches, r.recorded.lps[id].getState(r.segment-1))
	}
	r.prefetches.Flush()
}

// recordState logs the current boundary of awake LP id. An unchanged state is stored once.
func (r *run) recordState(id sim.LPID) {
	process, log := &r.stepper.Processes[id], r.recorded.lps[id]
	if r.state = r.state[:0]; process.Failure == nil {
		r.state = process.LP.AppendState(r.state)
	}
	if r.segment > 0 && bytes.Equal(r.state, log.getState(r.segment-1)) {
		log.appendBoundary(r.segment, process, log.getState(r.segment-1))
	} else {
		log.appendBoundary(r.segment, process, r.states.storeState(r.state))
	}
}

// recordOutputs finds the output channels of the touched LPs: those of the base log, and the new
// channel logs in which they are senders. Reading those once is cheaper than a lookup per event sent.
func (r *run) recordOutputs() {
	type senderStatus struct {
		// nextChannel is one more than the latest channel that was found.
		nextChannel int
		maxDelay    sim.Time
	}
	senders := make([]senderStatus, len(r.lps))
	var cursor channelCursor
	for index := range r.channels {
		if r.channels[index].writer == nil {
			continue
		}
		for cursor.seekSegment(r.recorded.channels[index], 0); cursor.time != sim.Never; cursor.advance() {
			sender, log := &senders[cursor.getSender()], r.recorded.lps[cursor.getSender()]
			if sender.maxDelay = max(sender.maxDelay, cursor.getDelay()); sender.nextChannel <= index && log != nil {
				sender.nextChannel, log.outputChannels = index+1, append(log.outputChannels, int32(index))
			}
		}
	}
	for _, id := range r.touched {
		log := r.recorded.lps[id]
		if log.maxDelay = senders[id].maxDelay; r.base != nil {
			channels := slices.Concat(log.outputChannels, r.base.lps[id].outputChannels)
			slices.Sort(channels)
			log.outputChannels, log.maxDelay = slices.Compact(channels), max(log.maxDelay, r.base.lps[id].maxDelay)
		}
	}
}

// finishLog completes the recorded log. The results then share their records with it.
func (r *run) finishLog(results []sim.LPResult) {
	for index := range r.channels {
		if writer := r.channels[index].writer; writer != nil {
			r.recorded.channels[index] = writer.finish()
		} else if r.base != nil {
			r.recorded.channels[index] = r.base.channels[index]
		}
	}
	r.recordOutputs()
	for id, log := range r.recorded.lps {
		if log == nil {
			r.recorded.lps[id] = r.base.lps[id]
		} else {
			log.finish(results[id])
			results[id] = log.result
		}
	}
	r.recorded.measureSize(r.base)
}
