package eventqueue

import (
	"github.com/kobaltline/twin/internal/sim"
)

// Pool stores events under reusable non-negative handles. The zero value is an empty pool.
type Pool struct {
	events []sim.Event
	free   []int32
	sorter sim.EventSorter
}

// Add stores a copy of event and returns its handle.
func (p *Pool) Add(event *sim.Event) int32 {
	if last := len(p.free) - 1; last >= 0 {
		handle := p.free[last]
		p.free = p.free[:last]
		p.events[handle] = *event
		return handle
	}
	p.events = extendByDoubling(p.events, len(p.events)+1)
	p.events[len(p.events)-1] = *event
	return int32(len(p.events) - 1)
}

// Get returns the event of handle. The pointer is valid until the next Add.
func (p *Pool) Get(handle int32) *sim.Event { return &p.events[handle] }

// GetSlice is Get as a slice of one event.
func (p *Pool) GetSlice(handle int32) []sim.Event { return p.events[handle : handle+1] }

// Release makes handle available for reuse.
func (p *Pool) Release(handle int32) { p.free = append(p.free, handle) }

// ReleaseAll makes handles available for reuse.
func (p *Pool) ReleaseAll(handles []int32) { p.free = append(p.free, handles...) }

// Len returns the count of stored events.
func (p *Pool) Len() int { return len(p.events) - len(p.free) }

// SortHandles sorts handles by the order of their events.
func (p *Pool) SortHandles(handles []int32) {
	if len(handles) > 1 {
		p.sorter.SortIndexes(handles, p.events)
	}
}
