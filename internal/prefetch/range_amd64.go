package prefetch

import "unsafe"

// prefetchRange prefetches each cache line that overlaps the size bytes at address.
//
//go:noescape
func prefetchRange(address unsafe.Pointer, size uintptr)

// prefetchRanges prefetches the first cache line of each of count ranges, so that their page-table
// walks overlap, and then the other lines. count must be positive.
//
//go:noescape
func prefetchRanges(first *addressRange, count int)
