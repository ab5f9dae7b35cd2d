package model

import (
	"unsafe"

	"github.com/kobaltline/twin/internal/base/spill"
)

// storedStreams holds the messages of a full run's log in a file. Those of a divided fleet would fill its worker.
type storedStreams struct {
	// parts has the events of each shard, by stream.
	parts []spill.Section
	// locations is indexed by streamID.
	locations []streamLocation
	file      *spill.File
}

// streamLocation selects count events of a part, from index start on.
type streamLocation struct{ part, start, count int32 }

func newStoredStreams(serviceCount int, file *spill.File) *storedStreams {
	return &storedStreams{locations: make([]streamLocation, getStreamID(int32(serviceCount), 0)), file: file}
}

// addPart stores streams that no other part has.
func (s *storedStreams) addPart(messages transcript) {
	var table streamTable
	table.sortMessages([]transcript{messages}, len(s.locations)/int(topicCount))
	for id := range s.locations {
		if count := len(table.getStream(streamID(id))); count > 0 {
			s.locations[id] = streamLocation{int32(len(s.parts)), int32(table.starts[id]), int32(count)}
		}
	}
	s.parts = append(s.parts, s.file.Store(viewBytes(table.events)))
}

func (s *storedStreams) loadStream(id streamID) []event {
	location := s.locations[id]
	return loadElements[event](s.parts[location.part], location.start, location.start+location.count)
}

// loadElements returns a copy of a section's elements from index start to before end.
func loadElements[T any](section spill.Section, start, end int32) []T {
	if start == end {
		return nil
	}
	elements := make([]T, end-start)
	section.CopyTo(viewBytes(elements), int(start)*int(unsafe.Sizeof(elements[0])))
	return elements
}

// computeCost includes the requestIndex, which is no larger than the parts.
func (s *storedStreams) computeCost() int64 {
	cost := int64(len(s.locations)) * int64(unsafe.Sizeof(streamLocation{}))
	for _, part := range s.parts {
		cost += 2 * part.Cost()
	}
	return cost
}

// addStoredStreams is addStreams for messages in a file.
func (l *Log) addStoredStreams(compiled *plan, stored *storedStreams, eventCount int64) {
	for _, service := range l.services {
		service.isStored = true
	}
	l.runParameters, l.eventCount, l.stored = compiled.runParameters, eventCount, stored
	l.ownSizeBytes = stored.computeCost() + int64(len(l.services))*serviceLogSizeBytes
}

// moveToFile keeps the messages of a finished timeline in file.
func (t *timeline) moveToFile(file *spill.File) {
	t.messages, t.stored = nil, file.Store(viewBytes(t.messages))
}
