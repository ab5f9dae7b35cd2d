// Package filemap keeps immutable data in file mappings. The operating system holds their pages in its cache while it
// has memory to spare, and reads them from disk otherwise.
package filemap

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
)

// Mapping is a read-only copy of some data.
type Mapping struct {
	// Data is valid only while the Mapping itself is reachable. It starts at a page boundary.
	Data []byte
}

// New maps a copy of data, which must not be empty. Its file in directory has no name, so it ends with the mapping or
// with the process.
func New(directory string, data []byte) (*Mapping, error) {
	file, err := os.CreateTemp(directory, "mapping-")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return nil, err
	}
	if _, err := file.Write(data); err != nil {
		return nil, err
	}
	mapped, err := syscall.Mmap(int(file.Fd()), 0, len(data), syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes in %s: %w", len(data), directory, err)
	}
	mapping := &Mapping{mapped}
	runtime.AddCleanup(mapping, func(mapped []byte) { _ = syscall.Munmap(mapped) }, mapped)
	return mapping, nil
}
