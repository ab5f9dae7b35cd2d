//go:build !linux

package rawpoll

func waitUntilReadable(uintptr) {}
