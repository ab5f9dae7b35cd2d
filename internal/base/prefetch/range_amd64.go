package prefetch

import "unsafe"

// prefetchRange prefetches each cache line that overlaps the size bytes at address.
//
//go:noescape
func prefetchRange(address unsafe.Pointer, size uintptr)
