//go:build !linux

package wire

func waitUntilReadable(uintptr) {}
