//go:build !linux

package hugepages

// AdviseHeap does nothing on this operating system.
func AdviseHeap(int64) (advisedBytes int64) { return 0 }
