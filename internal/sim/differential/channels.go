package differential

import "github.com/kobaltline/twin/internal/sim"

// channelStatus is a run's state for one target. A channel is watched while an awake LP receives
// from it or, in the log, sends to it. Only watched channels are read.
type channelStatus struct {
	// run.expected[expectedStart:expectedEnd] holds the logged events of the current time that awake
	// senders have yet to match.
	expectedStart, expectedEnd int32
	watcherCount               int32
	// streaming is true while cursor follows the current time.
	streaming bool
	differing bool
	// watchUntil extends the watch over the logged events that a sender sent before it became dormant.
	watchUntil sim.Time
	cursor     *channelCursor
	// writer holds the channel's new log from its first difference on.
	writer *channelWriter
}

// watchChannel adds a watcher. If the channel was not streaming, none of its logged events at now
// has a sender that was awake, so they are all reused.
func (r *run) watchChannel(index int32, now sim.Time) {
	channel, log := &r.channels[index], r.base.channels[index]
	if channel.watcherCount++; channel.streaming || log == nil {
		return
	}
	if channel.streaming = true; channel.cursor == nil {
		channel.cursor = &channelCursor{}
	}
	cursor := channel.cursor
	for cursor.seekSegment(log, r.segment); cursor.time < now; {
		cursor.advance()
	}
	r.readChannel(index, now)
}

func (r *run) unwatchChannel(index int32, until sim.Time) {
	channel := &r.channels[index]
	channel.watcherCount--
	channel.watchUntil = max(channel.watchUntil, until)
}

// readChannel decodes a channel's logged events at now. Those of senders that were dormant are
// reused; the others are expected to be sent again.
func (r *run) readChannel(index int32, now sim.Time) {
	channel, target := &r.channels[index], r.shape.getTarget(index)
	cursor := channel.cursor
	channel.expectedStart = int32(len(r.expected))
	for cursor.time == now {
		r.expected = cursor.appendEvent(r.expected, target)
		if last := len(r.expected) - 1; !r.lps[r.expected[last].Sender].wasAwake(r.expected[last].SendTime) {
			r.reused, r.expected = append(r.reused, r.expected[last]), r.expected[:last]
		}
	}
	channel.expectedEnd = int32(len(r.expected))
	if cursor.time != sim.Never {
		r.channelQueue.Push(cursor.time, index)
	}
}

// compareWithLog sets r.reused to the logged events at now that stay valid, and
// r.differingChannels to the channels on which r.handles has an extra, missing or altered event.
func (r *run) compareWithLog(now sim.Time) {
	r.expected, r.reused, r.dueChannels, r.differingChannels = r.expected[:0], r.reused[:0], r.dueChannels[:0], r.differingChannels[:0]
	if r.channelQueue.MinTime() == now {
		r.dueChannels = r.channelQueue.PopEarliest(r.dueChannels)
	}
	for _, index := range r.dueChannels {
		if channel := &r.channels[index]; channel.watcherCount == 0 && now > channel.watchUntil {
			channel.streaming = false
		} else {
			r.readChannel(index, now)
		}
	}
	for _, handle := range r.handles {
		event := r.stepper.Pool.Get(handle)
		index := r.shape.getChannelIndex(event.Target)
		if channel := &r.channels[index]; channel.expectedStart < channel.expectedEnd && r.expected[channel.expectedStart] == *event {
			channel.expectedStart++
		} else {
			r.markDiffering(index)
		}
	}
	for _, index := range r.dueChannels {
		if channel := &r.channels[index]; channel.expectedStart < channel.expectedEnd {
			channel.expectedStart = channel.expectedEnd
			r.markDiffering(index)
		}
	}
}

func (r *run) markDiffering(index int32) {
	if channel := &r.channels[index]; !channel.differing {
		channel.differing = true
		r.differingChannels = append(r.differingChannels, index)
	}
}

// wakeReceivers handles a channel that differs from the log at now.
func (r *run) wakeReceivers(index int32, now sim.Time) error {
	channel, target := &r.channels[index], r.shape.getTarget(index)
	if channel.differing = false; r.recorded != nil && channel.writer == nil {
		r.forkChannel(index, now)
	}
	if !target.IsTopic() {
		return r.wakeLP(target.LP(), now)
	}
	subscribers := r.model.Subscribers[target.Topic()]
	if len(r.stepper.ListReceivers(target)) == len(subscribers) {
		return nil
	}
	for _, id := range subscribers {
		if err := r.wakeLP(id, now); err != nil {
			return err
		}
	}
	return nil
}
