package sim

import "slices"

// minRunLength is the length to which insertion sort extends a shorter ascending run.
const minRunLength = 8

// EventSorter sorts by CompareEvents without allocating once its buffers have grown. It is a stable
// natural merge sort, because the engines' inputs are concatenations of a few sorted runs.
// The zero value is ready for use.
type EventSorter struct {
	runEnds       []int
	order, merged []int32
	copies        []Event
}

// SortIndexes sorts indexes by the elements of events to which they refer.
func (s *EventSorter) SortIndexes(indexes []int32, events []Event) {
	s.runEnds = s.runEnds[:0]
	for start := 0; start < len(indexes); s.runEnds = append(s.runEnds, start) {
		start += extendRun(indexes[start:], events)
	}
	for runEnds := s.runEnds; len(runEnds) > 1; runEnds = runEnds[:(len(runEnds)+1)/2] {
		for run, start := 0, 0; run < len(runEnds); run += 2 {
			end := runEnds[min(run+1, len(runEnds)-1)]
			s.mergeRuns(indexes[start:end], runEnds[run]-start, events)
			runEnds[run/2], start = end, end
		}
	}
}

// extendRun sorts a prefix of indexes and returns its length.
func extendRun(indexes []int32, events []Event) int {
	for length := 1; length < len(indexes); length++ {
		index, position := indexes[length], length
		for ; position > 0 && CompareEvents(&events[index], &events[indexes[position-1]]) < 0; position-- {
			if length >= minRunLength {
				return length
			}
			indexes[position] = indexes[position-1]
		}
		indexes[position] = index
	}
	return len(indexes)
}

// mergeRuns merges the sorted indexes[:middle] and indexes[middle:].
func (s *EventSorter) mergeRuns(indexes []int32, middle int, events []Event) {
	if middle == len(indexes) {
		return
	}
	s.merged = append(s.merged[:0], indexes[:middle]...)
	left, right, position := s.merged, indexes[middle:], 0
	for ; len(left) > 0 && len(right) > 0; position++ {
		if CompareEvents(&events[right[0]], &events[left[0]]) < 0 {
			indexes[position], right = right[0], right[1:]
		} else {
			indexes[position], left = left[0], left[1:]
		}
	}
	copy(indexes[position:], left)
}

// SortEvents sorts events in place. It moves each event twice, whatever their count.
func (s *EventSorter) SortEvents(events []Event) {
	s.order = s.order[:0]
	for index := range events {
		s.order = append(s.order, int32(index))
	}
	if s.SortIndexes(s.order, events); slices.IsSorted(s.order) {
		return
	}
	s.copies = append(s.copies[:0], events...)
	for position, index := range s.order {
		events[position] = s.copies[index]
	}
}
