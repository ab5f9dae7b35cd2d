package prefetch

import "unsafe"

// Batch collects memory ranges and prefetches them together. A prefetch that misses the TLB stalls
// the processor until its page-table walk ends, and only the walks of nearby instructions overlap.
// The zero value is an empty batch.
type Batch struct{ ranges []addressRange }

// addressRange need not keep its memory alive, because a prefetch never faults.
type addressRange struct{ start, end uintptr }

// AddValue adds *pointer to batch.
func AddValue[T any](batch *Batch, pointer *T) {
	batch.addRange(uintptr(unsafe.Pointer(pointer)), unsafe.Sizeof(*pointer))
}

// AddSlice adds the start of elements to batch.
func AddSlice[T any](batch *Batch, elements []T) {
	if len(elements) > 0 {
		batch.addRange(uintptr(unsafe.Pointer(&elements[0])), min(uintptr(len(elements))*unsafe.Sizeof(elements[0]), maxSliceBytes))
	}
}

// AddEnd adds the last byte of buffer, next to which an append writes, to batch.
func AddEnd(batch *Batch, buffer []byte) { AddSlice(batch, buffer[max(len(buffer)-1, 0):]) }

func (b *Batch) addRange(start, size uintptr) {
	b.ranges = append(b.ranges, addressRange{start, start + size})
}

// Flush prefetches the collected ranges and empties the batch. It reports whether there were any.
func (b *Batch) Flush() bool {
	if len(b.ranges) == 0 {
		return false
	}
	prefetchRanges(&b.ranges[0], len(b.ranges))
	b.ranges = b.ranges[:0]
	return true
}
