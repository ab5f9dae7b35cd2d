package differential

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/wire"
)

// channelLog holds the events for one target, in event order. An event is a byte that flags the
// fields that differ from the previous event's, followed by their differences as varints. Each
// segment starts from zero fields, so it can be decoded by itself. A nil log is empty.
type channelLog struct {
	data []byte
	// segmentEnds holds the end offset of each segment, up to the last one that has an event.
	segmentEnds []uint32
}

func (l *channelLog) measureSize() int64 {
	const headerBytes = 48
	if l == nil {
		return 0
	}
	return int64(headerBytes + cap(l.data) + 4*cap(l.segmentEnds))
}

func (l *channelLog) countSegments() int {
	if l == nil {
		return 0
	}
	return len(l.segmentEnds)
}

// eventFields holds the time since the previous event, the delay, the sender, the index and kind,
// and the payload.
type eventFields [8]int64

const (
	maxEventBytes = 1 + len(eventFields{})*binary.MaxVarintLen64
	// Above minDoubledBytes, append would grow a channel's data by less than a factor of 2.
	minDoubledBytes = 256
)

// channelWriter builds a channelLog.
type channelWriter struct {
	log          channelLog
	previous     eventFields
	previousTime sim.Time
}

// appendEvent adds an event of segment, which must not sort before the previous one.
func (w *channelWriter) appendEvent(event *sim.Event, segment int) {
	data := w.log.data
	if len(data) > minDoubledBytes && cap(data)-len(data) < maxEventBytes {
		data = append(make([]byte, 0, 2*len(data)), data...)
	}
	for len(w.log.segmentEnds) < segment {
		w.log.segmentEnds = append(w.log.segmentEnds, uint32(len(data)))
		w.previous, w.previousTime = eventFields{}, 0
	}
	fields := eventFields{
		int64(event.ReceiveTime - w.previousTime), int64(event.ReceiveTime - event.SendTime), int64(event.Sender),
		int64(event.Index)<<16 | int64(event.Kind), event.Payload[0], event.Payload[1], event.Payload[2], event.Payload[3],
	}
	flagOffset, flags := len(data), byte(0)
	data = append(data, 0)
	for index, value := range &fields {
		if difference := value - w.previous[index]; difference != 0 {
			flags |= 1 << index
			data = binary.AppendVarint(data, difference)
		}
	}
	data[flagOffset] = flags
	w.log.data, w.previous, w.previousTime = data, fields, event.ReceiveTime
}

func (w *channelWriter) finish() *channelLog {
	return &channelLog{
		data:        slices.Clone(w.log.data),
		segmentEnds: slices.Concat(w.log.segmentEnds, []uint32{uint32(len(w.log.data))}),
	}
}

// channelCursor iterates over a channelLog.
type channelCursor struct {
	// time is the receive time of the current event, or sim.Never at the end.
	time    sim.Time
	fields  eventFields
	reader  wire.Reader
	log     *channelLog
	segment int
}

// seekSegment moves to the first event in or after segment.
func (c *channelCursor) seekSegment(log *channelLog, segment int) {
	*c = channelCursor{log: log, segment: segment - 1}
	c.advance()
}

func (c *channelCursor) advance() {
	for c.reader.Len() == 0 {
		if c.segment++; c.segment >= c.log.countSegments() {
			c.time = sim.Never
			return
		}
		data := c.log.data[:c.log.segmentEnds[c.segment]]
		if c.segment > 0 {
			data = data[c.log.segmentEnds[c.segment-1]:]
		}
		c.reader, c.fields, c.time = wire.NewReader(data), eventFields{}, 0
	}
	for flags := c.reader.ReadUint8(); flags != 0; flags &= flags - 1 {
		c.fields[bits.TrailingZeros8(flags)] += c.reader.ReadInt()
	}
	c.time += sim.Time(c.fields[0])
}

func (c *channelCursor) getDelay() sim.Time { return sim.Time(c.fields[1]) }

func (c *channelCursor) getSender() sim.LPID { return sim.LPID(c.fields[2]) }

// appendEvent appends the current event and advances.
func (c *channelCursor) appendEvent(events []sim.Event, target sim.Target) []sim.Event {
	events = append(events, sim.Event{})
	event := &events[len(events)-1]
	event.ReceiveTime, event.SendTime, event.Target = c.time, c.time-c.getDelay(), target
	event.Sender, event.Index, event.Kind = c.getSender(), uint32(c.fields[3]>>16), sim.Kind(c.fields[3])
	event.Payload = sim.Payload(c.fields[4:])
	c.advance()
	return events
}
