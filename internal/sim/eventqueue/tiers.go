package eventqueue

import (
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

const (
	// minSortedEntries is the size of the far tier from which sorting is cheaper than the heap.
	minSortedEntries = 256
	// A refill takes the entries up to the sample of rank limitRank, which is about a fifth of them.
	sampleCount = 24
	limitRank   = 4
	radixBits   = 8
)

// refill moves the earliest entries of the far tier to the near tier, which must be empty.
func (q *Queue) refill() {
	if len(q.far) < minSortedEntries {
		for _, moved := range q.far {
			q.heap.push(moved)
			q.nearLimit = max(q.nearLimit, moved.time)
		}
		q.far = q.far[:0]
		return
	}
	var samples [sampleCount]sim.Time
	for index := range samples {
		samples[index] = q.far[index*len(q.far)/sampleCount].time
	}
	slices.Sort(samples[:])
	q.nearLimit = samples[limitRank]
	q.sorted, q.far = splitEntries(q.sorted, q.far, q.nearLimit)
	q.sorted, q.scratch = sortDescending(q.sorted, q.scratch, q.nearLimit)
	q.previewStart = len(q.sorted)
}

// splitEntries moves the entries up to limit into buffer, without a branch per entry.
func splitEntries(buffer, entries []entry, limit sim.Time) (near, far []entry) {
	near = slices.Grow(buffer[:0], len(entries))[:len(entries)]
	farCount := 0
	for index, current := range entries {
		near[index-farCount], entries[farCount] = current, current
		farCount += isEarlier(limit, current.time)
	}
	return near[:len(entries)-farCount], entries[:farCount]
}

// sortDescending is a radix sort by distance from limit, which no time exceeds. It returns the
// arrays of entries and buffer in either order.
func sortDescending(entries, buffer []entry, limit sim.Time) (sorted, unused []entry) {
	buffer = slices.Grow(buffer[:0], len(entries))[:len(entries)]
	var distanceBits sim.Time
	for _, current := range entries {
		distanceBits |= limit - current.time
	}
	for shift := uint(0); shift < 64 && distanceBits>>shift != 0; shift += radixBits {
		var offsets [1 << radixBits]int32
		for _, current := range entries {
			offsets[uint8((limit-current.time)>>shift)]++
		}
		total := int32(0)
		for digit, count := range &offsets {
			offsets[digit], total = total, total+count
		}
		for _, current := range entries {
			offset := &offsets[uint8((limit-current.time)>>shift)]
			buffer[*offset] = current
			*offset++
		}
		entries, buffer = buffer, entries
	}
	return entries, buffer
}
