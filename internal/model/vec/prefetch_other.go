//go:build !amd64

package vec

import "unsafe"

func prefetchBytes(unsafe.Pointer, uintptr) {}
