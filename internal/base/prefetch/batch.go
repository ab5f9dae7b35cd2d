package prefetch

import "unsafe"

const cacheLineBytes = 64

// Batch collects memory ranges and loads them in one tight loop, in which their cache misses overlap.
// It reads them, because a processor drops prefetch instructions that come in such bursts. So no
// other goroutine may write to them. The zero value is an empty batch.
type Batch struct {
	ranges []memoryRange
	// checksum keeps the compiler from removing the loads.
	checksum byte
}

type memoryRange struct {
	start unsafe.Pointer
	size  uintptr
}

// AddValue adds *pointer, which must not be nil, to batch.
func AddValue[T any](batch *Batch, pointer *T) {
	batch.addRange(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer))
}

// AddPrefix adds the first size bytes of *pointer to batch. Taking the address of a field instead
// would read *pointer at once, to check for nil.
func AddPrefix[T any](batch *Batch, pointer *T, size uintptr) {
	batch.addRange(unsafe.Pointer(pointer), min(size, unsafe.Sizeof(*pointer)))
}

// AddSlice adds the start of elements to batch.
func AddSlice[T any](batch *Batch, elements []T) {
	if len(elements) > 0 {
		batch.addRange(unsafe.Pointer(&elements[0]), min(uintptr(len(elements))*unsafe.Sizeof(elements[0]), maxSliceBytes))
	}
}

// AddEnd adds the last byte of buffer, next to which an append writes, to batch.
func AddEnd(batch *Batch, buffer []byte) { AddSlice(batch, buffer[max(len(buffer)-1, 0):]) }

func (b *Batch) addRange(start unsafe.Pointer, size uintptr) {
	b.ranges = append(b.ranges, memoryRange{start, size})
}

// Flush loads the collected ranges and empties the batch. It reports whether there were any.
func (b *Batch) Flush() bool {
	if len(b.ranges) == 0 {
		return false
	}
	var checksum byte
	for _, current := range b.ranges {
		checksum += *(*byte)(current.start)
	}
	for _, current := range b.ranges {
		for offset := cacheLineBytes - uintptr(current.start)%cacheLineBytes; offset < current.size; offset += cacheLineBytes {
			checksum += *(*byte)(unsafe.Add(current.start, offset))
		}
	}
	b.ranges, b.checksum = b.ranges[:0], checksum
	return true
}
