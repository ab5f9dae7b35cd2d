// Package spill keeps immutable data outside the heap, in temporary files. A file has no name, so it ends when its last
// Section becomes unreachable, or with the process.
package spill

import (
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	// alignment is that of every section in its file, and so of its mapping.
	alignment = 64
	// diskBytesPerCost makes one limit on Section.Cost bound both memory and disk space.
	diskBytesPerCost = 16
)

// File is an append-only temporary file. It is safe for concurrent use. A nil File keeps all data in the heap.
type File struct {
	open        func() (*os.File, error)
	size        atomic.Int64
	logger      *slog.Logger
	warningOnce sync.Once
}

// NewFile returns a File in directory, or nil if that is empty. The first Store creates it.
func NewFile(directory string, logger *slog.Logger) *File {
	if directory == "" {
		return nil
	}
	return &File{logger: logger, open: sync.OnceValues(func() (*os.File, error) {
		file, err := os.CreateTemp(directory, "spill-")
		if err != nil {
			return nil, err
		}
		return file, os.Remove(file.Name())
	})}
}

// Store appends data to the file. If that fails, as on a full disk, the section retains data instead.
func (f *File) Store(data []byte) Section {
	if f == nil || len(data) == 0 {
		return Section{data: data, size: len(data)}
	}
	paddedSize := int64(len(data)+alignment-1) / alignment * alignment
	offset := f.size.Add(paddedSize) - paddedSize
	file, err := f.open()
	if err == nil {
		_, err = file.WriteAt(data, offset)
	}
	if err != nil {
		f.warningOnce.Do(func() { f.logger.Warn("data stays in memory, because its temporary file failed", "error", err) })
		return Section{data: data, size: len(data)}
	}
	return Section{file: file, offset: offset, size: len(data)}
}

// Section is the data of one call of Store. The zero value is empty.
type Section struct {
	file   *os.File
	offset int64
	size   int
	// data is nil unless file is.
	data []byte
}

// Len returns the size of the data in bytes.
func (s Section) Len() int { return s.size }

// Cost returns the bytes that a cache should charge for the section: its size in the heap, or a sixteenth of it on disk.
func (s Section) Cost() int64 {
	if s.file == nil {
		return int64(s.size)
	}
	return int64(s.size / diskBytesPerCost)
}

// CopyTo fills buffer with the data from offset on. Like an access to mapped memory, it panics if the disk fails.
func (s Section) CopyTo(buffer []byte, offset int) {
	if s.file == nil {
		copy(buffer, s.data[offset:][:len(buffer)])
		return
	}
	if _, err := s.file.ReadAt(buffer, s.offset+int64(offset)); err != nil {
		panic(fmt.Errorf("read %d bytes of a temporary file: %w", len(buffer), err))
	}
}

// Load returns all the data, which is read-only.
func (s Section) Load() []byte {
	if s.file == nil {
		return s.data
	}
	data := make([]byte, s.size)
	s.CopyTo(data, 0)
	return data
}

// Map is Load without heap memory, unless mapping fails. The operating system holds the pages while it has memory to
// spare. The data is valid only while owner is reachable.
func (s Section) Map() (data []byte, owner any) {
	if s.file == nil {
		return s.data, nil
	}
	pageOffset := int(s.offset) % os.Getpagesize()
	mapped, err := syscall.Mmap(int(s.file.Fd()), s.offset-int64(pageOffset), pageOffset+s.size, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return s.Load(), nil
	}
	reference := new(mapped)
	runtime.AddCleanup(reference, func(mapped []byte) { _ = syscall.Munmap(mapped) }, mapped)
	return mapped[pageOffset:], reference
}
