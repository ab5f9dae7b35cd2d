package timewarp

import (
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/eventqueue"
)

// storedEventBytes is the memory of one event with its status.
const storedEventBytes = 80

// eventStatus is a partition's bookkeeping for one stored event.
type eventStatus struct {
	// serial identifies an own cancellable event at remote partitions. It is 0 until transmission.
	serial         uint64
	referenceCount int32
	// delivered is true once the event has been fanned out to the local LPs.
	delivered bool
	cancelled bool
}

// eventStore holds each event once per partition, however many LPs receive it. The queue, the LP
// histories and the held output refer to it by reference-counted handle.
type eventStore struct {
	pool     eventqueue.Pool
	statuses []eventStatus
}

// add stores a copy of event without references.
func (s *eventStore) add(event *sim.Event) int32 {
	handle := s.pool.Add(event)
	if int(handle) == len(s.statuses) {
		s.statuses = append(s.statuses, eventStatus{})
	} else {
		s.statuses[handle] = eventStatus{}
	}
	return handle
}

func (s *eventStore) retain(handle int32) { s.statuses[handle].referenceCount++ }

func (s *eventStore) release(handle int32) {
	status := &s.statuses[handle]
	if status.referenceCount--; status.referenceCount == 0 {
		s.pool.Release(handle)
	}
}

func (s *eventStore) releaseAll(handles []int32) {
	for _, handle := range handles {
		s.release(handle)
	}
}
