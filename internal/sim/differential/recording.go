package differential

import (
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

// recordStep logs the replies and the output channels of an executed step.
func (r *run) recordStep(process *sim.Process, outputs []sim.Event, calls []sim.Call) {
	log := r.recorded.lps[process.ID]
	log.appendReplies(calls)
	for index := range outputs {
		event := &outputs[index]
		log.noteOutput(r.shape.getChannelIndex(event.Target), event.ReceiveTime-event.SendTime)
	}
}

// recordEvents logs the events of r.handles on the channels that are not shared with the base log.
func (r *run) recordEvents() {
	for _, handle := range r.handles {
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
	for _, id := range r.touched {
		switch process, log := &r.stepper.Processes[id], r.recorded.lps[id]; {
		case !r.stepper.IsAttached(id):
			base := r.base.lps[id]
			log.replies = append(log.replies, base.replies[base.boundaries[r.segment-1].replyOffset:base.boundaries[r.segment].replyOffset]...)
			r.spliceLog(id)
			log.appendBoundary(process, base.getState(r.segment))
		case process.Failure != nil:
			log.appendBoundary(process, nil)
		case r.segment > 0 && process.Counters.EventCount == log.boundaries[r.segment-1].eventCount:
			log.appendBoundary(process, log.getState(r.segment-1))
		default:
			r.state = process.LP.AppendState(r.state[:0])
			log.appendBoundary(process, r.state)
		}
	}
}

// finishLog completes the recorded log. The results then share their records with it.
func (r *run) finishLog(results []sim.LPResult) {
	for id, log := range r.recorded.lps {
		if log == nil {
			r.recorded.lps[id] = r.base.lps[id]
		} else {
			log.finish(results[id])
			results[id] = log.result
		}
	}
	for index := range r.channels {
		if writer := r.channels[index].writer; writer != nil {
			r.recorded.channels[index] = writer.finish()
		} else if r.base != nil {
			r.recorded.channels[index] = r.base.channels[index]
		}
	}
	r.recorded.measureSize(r.base)
}
