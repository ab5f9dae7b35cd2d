package timewarp

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/wire"
)

// messageSign distinguishes an event from its anti-message, which is an exact copy of it. In a
// frame it is a byte before the event, and in a queue item the bit antiMessageShift.
type messageSign uint8

const (
	signEvent messageSign = iota
	signAntiMessage

	antiMessageShift = 30
)

// maxOutboxLength is the count of events at which the outbox is routed although none is due.
const maxOutboxLength = 32

// enqueue adds a message to the queue, once for all of its local receivers.
func (p *Partition) enqueue(event *sim.Event, sign messageSign) {
	p.queue.Push(event.ReceiveTime, p.pool.Add(event)|int32(sign)<<antiMessageShift)
}

// routeOutbox sends the events in the outbox. It must run before any of them is due.
func (p *Partition) routeOutbox() {
	for index := range p.outbox {
		p.sendEvent(&p.outbox[index])
	}
	p.outbox, p.outboxTime = p.outbox[:0], sim.Never
}

func (p *Partition) sendEvent(event *sim.Event) {
	localLPs, remotePartitions := p.routes.resolve(event.Target)
	if len(localLPs) > 0 {
		p.enqueue(event, signEvent)
	}
	switch {
	case len(remotePartitions) == 0:
	case p.throttle.holdingOutput && event.SendTime >= p.safeTime:
		p.heldOutput = append(p.heldOutput, *event)
		p.isHeld[*event] = true
	default:
		p.transmit(remotePartitions, event, signEvent)
	}
}

// sendAntiMessage cancels an event. Remote partitions need no anti-message if it is still held.
func (p *Partition) sendAntiMessage(event *sim.Event) {
	localLPs, remotePartitions := p.routes.resolve(event.Target)
	if len(localLPs) > 0 {
		p.enqueue(event, signAntiMessage)
	}
	switch {
	case len(remotePartitions) == 0:
	case p.isHeld[*event]:
		delete(p.isHeld, *event)
	default:
		p.transmit(remotePartitions, event, signAntiMessage)
	}
}

// transmit encodes a message once and adds it to the frame of each destination partition.
func (p *Partition) transmit(partitions []int32, event *sim.Event, sign messageSign) {
	p.encoded = sim.AppendEvent(append(p.encoded[:0], byte(sign)), event)
	p.appendMessage(partitions, p.encoded, event.ReceiveTime)
	if sign == signEvent {
		p.stats.RemoteEvents += int64(len(partitions))
	} else {
		p.stats.AntiMessages += int64(len(partitions))
	}
}

// releaseHeldOutput transmits the held events that are final. It transmits all of them once holding
// has ended, or if a checkpoint, which collects crossing events at their receivers, is in progress.
func (p *Partition) releaseHeldOutput() {
	finalTime := sim.Never
	if p.throttle.holdingOutput && p.cutTime == sim.Never {
		finalTime = min(p.safeTime, p.queue.MinTime())
	}
	hasCancelled := len(p.heldOutput) > len(p.isHeld)
	p.heldOutput = slices.DeleteFunc(p.heldOutput, func(event sim.Event) bool {
		if hasCancelled && !p.isHeld[event] {
			return true
		}
		if event.SendTime < finalTime {
			_, partitions := p.routes.resolve(event.Target)
			p.transmit(partitions, &event, signEvent)
			delete(p.isHeld, event)
		}
		return event.SendTime < finalTime
	})
}

// receiveMessages queues the events and anti-messages of one frame.
func (p *Partition) receiveMessages(reader *wire.Reader) error {
	earliest := max(p.safeTime, p.gvt.bounds.minimum)
	var event sim.Event
	for reader.Len() > 0 {
		sign := messageSign(reader.ReadBounded(int64(signAntiMessage)))
		if sim.ReadEvent(reader, &event); reader.Err() != nil {
			break
		}
		if !p.model.HasTarget(event.Target) || event.ReceiveTime < earliest || event.ReceiveTime >= p.model.EndTime {
			return fmt.Errorf("message for target %d at time %d has no receiver or is outside [%d, %d)",
				event.Target, event.ReceiveTime, earliest, p.model.EndTime)
		}
		if p.enqueue(&event, sign); reader.Len() == 0 {
			p.density.sampleMessage(&event, &p.model)
		}
	}
	return reader.Err()
}

// annihilate takes the queued messages of one time, removes each pair of an event and its
// anti-message, and returns the handles of the remaining events, sorted. An event never arrives
// after its anti-message, so the remaining anti-messages, which it leaves sorted in p.antiMessages,
// cancel events that were delivered earlier.
func (p *Partition) annihilate(items []int32) []int32 {
	events, antiMessages := items[:0], p.antiMessages[:0]
	for _, item := range items {
		if item>>antiMessageShift == 0 {
			events = append(events, item)
		} else {
			antiMessages = append(antiMessages, item&^(1<<antiMessageShift))
		}
	}
	p.pool.SortHandles(events)
	if p.antiMessages = antiMessages; len(antiMessages) == 0 {
		return events
	}
	p.pool.SortHandles(antiMessages)
	p.antiMessages = slices.DeleteFunc(antiMessages, func(handle int32) bool {
		position := p.findEvent(events, p.pool.Get(handle))
		if position >= 0 {
			p.pool.ReleaseAll([]int32{handle, events[position]})
			events[position] = ^events[position]
		}
		return position >= 0
	})
	return slices.DeleteFunc(events, func(handle int32) bool { return handle < 0 })
}

// findEvent returns the position in the sorted handles of an exact copy of event, or -1. It skips
// complemented handles. Speculative events can share a key, so it compares the payload too.
func (p *Partition) findEvent(handles []int32, event *sim.Event) int {
	compareKey := func(handle int32, event *sim.Event) int {
		return sim.CompareEvents(p.pool.Get(max(handle, ^handle)), event)
	}
	position, _ := slices.BinarySearchFunc(handles, event, compareKey)
	for ; position < len(handles) && compareKey(handles[position], event) == 0; position++ {
		if handle := handles[position]; handle >= 0 && p.pool.Get(handle).Payload == event.Payload {
			return position
		}
	}
	return -1
}

// isCancelled reports whether an anti-message of the current time cancels a delivered event.
func (p *Partition) isCancelled(event *sim.Event) bool {
	return len(p.antiMessages) > 0 && p.findEvent(p.antiMessages, event) >= 0
}
