package vec

import "unsafe"

//go:noescape
func prefetchBytes(address unsafe.Pointer, size uintptr)
