// Package hugepages asks Linux to back the Go heap with transparent huge pages. A run reads about 12 MB in no particular
// order, which is more than the processor's TLB covers with small pages. See journal/step-roofline.md.
package hugepages

import (
	"bytes"
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// chunkBytes is small enough for the kernel's overcommit heuristic.
const chunkBytes = 64 << 20

// AdviseHeap requests huge pages for the next sizeBytes by which the heap grows, if the kernel gives them only on request.
// It must precede debug.SetMemoryLimit. It returns the bytes that it advised.
//
// The runtime has no such setting, and forgets no mapping. So this allocates the range without touching it, advises it,
// and frees it.
func AdviseHeap(sizeBytes int64) (advisedBytes int64) {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	overcommit, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	if !bytes.Contains(mode, []byte("[madvise]")) || !bytes.ContainsAny(overcommit, "01") {
		return 0 // Without overcommit, an untouched range counts as used, and the allocation could end the process.
	}
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for ; advisedBytes+chunkBytes <= sizeBytes; advisedBytes += chunkBytes {
		if unix.Madvise(make([]byte, chunkBytes), unix.MADV_HUGEPAGE) != nil {
			break
		}
	}
	return advisedBytes
}
