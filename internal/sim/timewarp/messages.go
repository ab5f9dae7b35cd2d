package timewarp

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/wire"
)

// A message in an event frame starts with a header of serial<<1|antiMessageFlag. An event follows
// unless the flag is set. Serial 0 marks an event that is final and cannot be cancelled.
const antiMessageFlag = 1

// cancellableEvent maps the serial of a received speculative event to its handle. An anti-message
// names the serial, so it can match no other event, not even a later one with the same key.
type cancellableEvent struct {
	serial      uint64
	receiveTime sim.Time
	handle      int32
}

// sendFinal sends the output of a safe step.
func (p *Partition) sendFinal(event *sim.Event) {
	localLPs, remotePartitions := p.routes.resolve(event.Target)
	if len(localLPs) > 0 {
		p.enqueue(p.store.add(event), event.ReceiveTime)
	}
	if len(remotePartitions) > 0 {
		p.transmitEvent(remotePartitions, event, 0)
	}
}

// sendSpeculative sends a cancellable event and returns its handle with one reference.
func (p *Partition) sendSpeculative(event *sim.Event) int32 {
	handle := p.store.add(event)
	p.store.retain(handle)
	localLPs, remotePartitions := p.routes.resolve(event.Target)
	if len(localLPs) > 0 {
		p.enqueue(handle, event.ReceiveTime)
	}
	switch {
	case len(remotePartitions) == 0:
	case p.throttle.holdingOutput:
		p.store.retain(handle)
		p.heldOutput = append(p.heldOutput, handle)
	default:
		p.transmitCancellable(remotePartitions, handle)
	}
	return handle
}

func (p *Partition) transmitCancellable(partitions []int32, handle int32) {
	p.lastSerial++
	p.store.statuses[handle].serial = p.lastSerial
	p.transmitEvent(partitions, p.store.pool.Get(handle), p.lastSerial)
}

// transmitEvent encodes event once and adds it to the frame of each destination partition.
func (p *Partition) transmitEvent(partitions []int32, event *sim.Event, serial uint64) {
	p.encoded = sim.AppendEvent(wire.AppendUint(p.encoded[:0], serial<<1), event)
	p.appendMessage(partitions, p.encoded, event.ReceiveTime)
	p.stats.RemoteEvents += int64(len(partitions))
}

// cancelOutput cancels an own event everywhere and releases the caller's reference. An event that
// is still held is dropped by releaseHeldOutput and needs no anti-message.
func (p *Partition) cancelOutput(handle int32) {
	p.cancelLocally(handle)
	if serial := p.store.statuses[handle].serial; serial != 0 {
		event := p.store.pool.Get(handle)
		_, partitions := p.routes.resolve(event.Target)
		p.encoded = wire.AppendUint(p.encoded[:0], serial<<1|antiMessageFlag)
		p.appendMessage(partitions, p.encoded, event.ReceiveTime)
		p.stats.AntiMessages += int64(len(partitions))
	}
	p.store.release(handle)
}

// cancelLocally marks an event as cancelled. If it was delivered, it is queued again, so that its
// receivers roll back when it reaches the front.
func (p *Partition) cancelLocally(handle int32) {
	status := &p.store.statuses[handle]
	status.cancelled = true
	if status.delivered {
		p.enqueue(handle, p.store.pool.Get(handle).ReceiveTime)
	}
}

// releaseHeldOutput transmits the held events that are final. It transmits all of them once holding
// has ended, or if a checkpoint, which collects crossing events at their receivers, is in progress.
func (p *Partition) releaseHeldOutput() {
	finalTime := sim.Never
	if p.throttle.holdingOutput && p.cutTime == sim.Never {
		finalTime = min(p.safeTime, p.queue.MinTime())
	}
	p.heldOutput = slices.DeleteFunc(p.heldOutput, func(handle int32) bool {
		if event := p.store.pool.Get(handle); !p.store.statuses[handle].cancelled {
			if event.SendTime >= finalTime {
				return false
			}
			_, partitions := p.routes.resolve(event.Target)
			p.transmitCancellable(partitions, handle)
		}
		p.store.release(handle)
		return true
	})
}

// receiveMessages applies the events and anti-messages of one frame from source.
func (p *Partition) receiveMessages(source *peer, reader *wire.Reader) error {
	if len(source.cancellable) >= source.pruneThreshold {
		source.cancellable = slices.DeleteFunc(source.cancellable,
			func(entry cancellableEvent) bool { return entry.receiveTime < p.safeTime })
		source.pruneThreshold = 2*len(source.cancellable) + 64
	}
	var event sim.Event
	for reader.Len() > 0 {
		header := reader.ReadUint()
		if header&antiMessageFlag != 0 {
			if err := p.receiveAntiMessage(source, header>>1); err != nil {
				return err
			}
			continue
		}
		if sim.ReadEvent(reader, &event); reader.Err() != nil {
			break
		}
		if !p.model.HasTarget(event.Target) || event.ReceiveTime < p.safeTime || event.ReceiveTime >= p.model.EndTime {
			return fmt.Errorf("event for target %d at time %d has no receiver or is outside [%d, %d)",
				event.Target, event.ReceiveTime, p.safeTime, p.model.EndTime)
		}
		handle := p.store.add(&event)
		p.enqueue(handle, event.ReceiveTime)
		if header != 0 {
			source.cancellable = append(source.cancellable, cancellableEvent{header >> 1, event.ReceiveTime, handle})
		}
	}
	return reader.Err()
}

// receiveAntiMessage cancels the event that source sent with serial. An event at or after safeTime
// is still referenced by the queue or by its receivers, so its handle is valid.
func (p *Partition) receiveAntiMessage(source *peer, serial uint64) error {
	index, found := slices.BinarySearchFunc(source.cancellable, serial,
		func(entry cancellableEvent, serial uint64) int { return cmp.Compare(entry.serial, serial) })
	if !found || source.cancellable[index].receiveTime < p.safeTime {
		return fmt.Errorf("anti-message for serial %d matches no uncommitted event", serial)
	}
	p.cancelLocally(source.cancellable[index].handle)
	source.cancellable[index].receiveTime = -1
	return nil
}
