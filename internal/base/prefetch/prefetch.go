// Package prefetch loads memory into the processor's cache before it is used.
// No function has an effect on a program's results.
package prefetch

import "unsafe"

// maxSliceBytes is enough for the hardware prefetcher to continue a sequential read.
const maxSliceBytes = 256

// Value prefetches *pointer, which may be nil.
func Value[T any](pointer *T) { prefetchRange(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer)) }
