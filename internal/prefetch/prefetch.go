// Package prefetch asks the processor to load memory into its cache without waiting for it.
// No function has an effect on a program's results.
package prefetch

import "unsafe"

// maxSliceBytes is enough for the hardware prefetcher to continue a sequential read.
const maxSliceBytes = 256

// Value prefetches *pointer, which may be nil.
func Value[T any](pointer *T) { prefetchRange(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer)) }

// SliceEnd prefetches the last of elements, next to which an append writes.
func SliceEnd[T any](elements []T) { Slice(elements[max(len(elements)-1, 0):]) }

// Slice prefetches the start of elements.
func Slice[T any](elements []T) {
	if len(elements) > 0 {
		prefetchRange(unsafe.Pointer(&elements[0]), min(uintptr(len(elements))*unsafe.Sizeof(elements[0]), maxSliceBytes))
	}
}
