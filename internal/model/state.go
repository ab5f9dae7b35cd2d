package model

import (
	"fmt"
	"slices"
	"unsafe"
)

// Save implements sim.Shard.
func (s *shard) Save(buffer []byte) []byte {
	if cap(buffer) == 0 {
		// Appending would allocate five times the size, whose page faults cost as much as fifty saves.
		measurer := stateCopier{isMeasuring: true}
		s.copyState(&measurer)
		buffer = make([]byte, 0, measurer.size+measurer.size/4)
	}
	c := stateCopier{buffer: buffer}
	s.copyState(&c)
	return c.buffer
}

// Restore implements sim.Shard.
func (s *shard) Restore(state []byte) error {
	c := stateCopier{buffer: state, isRestoring: true}
	s.copyState(&c)
	if c.isTruncated || len(c.buffer) > 0 {
		return fmt.Errorf("a saved state of %d bytes does not match the shard", len(state))
	}
	for _, position := range s.positions {
		owner := s.getService(position)
		owner.activities, owner.recoveries = owner.activities[:0], owner.recoveries[:0]
	}
	return nil
}

// stateCopier appends memory to buffer, or overwrites it from there. All state is plain data, so nothing is encoded.
type stateCopier struct {
	buffer                   []byte
	isRestoring, isTruncated bool
	// With isMeasuring, it only adds to size.
	isMeasuring bool
	size        int
}

// viewBytes returns the memory of values, whose type must hold no pointer.
func viewBytes[T any](values []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(values[0])))
}

// copyElements copies a slice whose length never changes.
func copyElements[T any](c *stateCopier, values []T) {
	memory := viewBytes(values)
	if c.isMeasuring {
		c.size += len(memory)
		return
	}
	if !c.isRestoring {
		c.buffer = append(c.buffer, memory...)
		return
	}
	c.isTruncated = c.isTruncated || len(memory) > len(c.buffer)
	c.buffer = c.buffer[copy(memory, c.buffer):]
}

func copyValue[T any](c *stateCopier, value *T) { copyElements(c, unsafe.Slice(value, 1)) }

func copySlice[S ~[]T, T any](c *stateCopier, values *S) {
	copyLength(c, values)
	copyElements(c, *values)
}

func copyLength[S ~[]T, T any](c *stateCopier, values *S) {
	length := uint32(len(*values))
	copyValue(c, &length)
	if c.isRestoring && int(length) > len(c.buffer) {
		c.isTruncated = true
		return
	}
	if int(length) != len(*values) {
		*values = slices.Grow((*values)[:0], int(length))[:length]
	}
}

func (s *shard) copyState(c *stateCopier) {
	copyElements(c, s.routeLoads)
	copyElements(c, s.firstAttempts)
	copyElements(c, s.deviations)
	copyElements(c, s.effects)
	copyElements(c, s.retries)
	copyElements(c, s.affectedEdges)
	copyElements(c, s.events)
	for _, b := range s.blocks {
		copyValue(c, &b.State)
		copyValue(c, b.RareState)
		copyValue(c, &b.blockState)
		copyElements(c, b.signalHistory)
		for index := range b.Hosts {
			hosts := &b.Hosts[index]
			copyValue(c, &hosts.HostsState)
			copySlice(c, &hosts.Rows)
			copySlice(c, &hosts.Details)
			copySlice(c, &hosts.MixedSettings)
		}
		for lane := range b.ownedLanes.All() {
			b.services[lane].copyState(c)
		}
	}
	s.platform.copyState(c)
}

func (s *service) copyState(c *stateCopier) {
	copyValue(c, &s.serviceState)
	copySlice(c, &s.hosts)
	copySlice(c, &s.summaries)
	copySlice(c, &s.removedHosts)
	copyLength(c, &s.watches)
	for index := range s.watches {
		copyValue(c, &s.watches[index].stageWatchState)
		copySlice(c, &s.watches[index].hosts)
	}
	copyElements(c, s.liveByConfig)
	copyElements(c, s.routeShares)
	for index := range s.controllerStates {
		copySlice(c, &s.controllerStates[index])
	}
}

func (p *platform) copyState(c *stateCopier) {
	p.pools.copyState(c)
	p.residentIndex.isBuilt = p.residentIndex.isBuilt && !c.isRestoring
	copyValue(c, &p.pushQueue)
	copySlice(c, &p.deliveries)
	for index := range p.zoneStates {
		z := &p.zoneStates[index]
		copyValue(c, &z.zoneCounts)
		copySlice(c, &z.returns)
		copySlice(c, &z.repairEnds)
	}
	for index := range p.rolloutStates {
		r := &p.rolloutStates[index]
		copyValue(c, &r.rolloutState)
		copyElements(c, r.groups)
		copyElements(c, r.evidence)
		copySlice(c, &r.pusherState)
	}
}
