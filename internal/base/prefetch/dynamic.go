package prefetch

import "unsafe"

// dynamicValueBytes is the prefetched length of a value whose size is unknown.
const dynamicValueBytes = 32

// DynamicValue prefetches the start of the data to which an interface value points.
func DynamicValue(value any) {
	prefetchRange((*[2]unsafe.Pointer)(unsafe.Pointer(&value))[1], dynamicValueBytes)
}
