package vec

import "unsafe"

// Prefetch starts to load values into the processor's cache.
func Prefetch[T any](values []T) {
	prefetchBytes(unsafe.Pointer(unsafe.SliceData(values)), uintptr(len(values))*unsafe.Sizeof(values[0]))
}
