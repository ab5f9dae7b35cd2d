// Package spill keeps immutable data outside the heap, in temporary files. A file has no name, so it ends when its last
// Section becomes unreachable, or with the process.
package spill

import (
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kobaltline/twin/internal/base/diskwatch"
)

const (
	// blockBytes is the amount of data that one checksum covers.
	blockBytes = 4 << 10
	// diskBytesPerCost makes one limit on Section.Cost bound both memory and disk space.
	diskBytesPerCost = 16
)

// ErrDamaged marks the panic of a read that fails, or that returns other data than was stored.
var ErrDamaged = errors.New("a temporary file is damaged")

var (
	checksumTable    = crc32.MakeTable(crc32.Castagnoli)
	readBuffers      = sync.Pool{New: func() any { return new([16 * blockBytes]byte) }}
	damagedReadCount atomic.Int64
)

// CountDamagedReads returns how many reads of this process have ended with ErrDamaged.
func CountDamagedReads() int64 { return damagedReadCount.Load() }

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
	offset := f.size.Add(int64(len(data))) - int64(len(data))
	operation := diskwatch.Process.StartOperation()
	file, err := f.open()
	if err == nil {
		_, err = file.WriteAt(data, offset)
	}
	if operation.Finish(); err != nil {
		f.warningOnce.Do(func() { f.logger.Warn("data stays in memory, because its temporary file failed", "error", err) })
		return Section{data: data, size: len(data)}
	}
	section := Section{file: file, offset: offset, size: len(data)}
	for block := range slices.Chunk(data, blockBytes) {
		section.checksums = append(section.checksums, crc32.Checksum(block, checksumTable))
	}
	return section
}

// Section is the data of one call of Store. The zero value is empty.
type Section struct {
	file   *os.File
	offset int64
	size   int
	// checksums has an element for each block in file.
	checksums []uint32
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

// CopyTo fills buffer with the data from offset on. It panics with ErrDamaged if the disk fails.
func (s Section) CopyTo(buffer []byte, offset int) {
	if s.file == nil {
		copy(buffer, s.data[offset:][:len(buffer)])
		return
	}
	readBuffer := readBuffers.Get().(*[16 * blockBytes]byte)
	defer readBuffers.Put(readBuffer)
	end := min(s.size, (offset+len(buffer)+blockBytes-1)/blockBytes*blockBytes)
	for start := offset - offset%blockBytes; len(buffer) > 0; start += len(readBuffer) {
		blocks := readBuffer[:min(len(readBuffer), end-start)]
		if err := s.readBlocks(blocks, start); err != nil {
			damagedReadCount.Add(1)
			panic(fmt.Errorf("%w: %w", ErrDamaged, err))
		}
		buffer = buffer[copy(buffer, blocks[max(0, offset-start):]):]
	}
}

// readBlocks fills blocks with the data from start on, which is a multiple of blockBytes, and verifies it.
func (s Section) readBlocks(blocks []byte, start int) error {
	defer diskwatch.Process.StartOperation().Finish()
	if _, err := s.file.ReadAt(blocks, s.offset+int64(start)); err != nil {
		return err
	}
	for block := range slices.Chunk(blocks, blockBytes) {
		if crc32.Checksum(block, checksumTable) != s.checksums[start/blockBytes] {
			return fmt.Errorf("the block at offset %d of %s has a wrong checksum", s.offset+int64(start), s.file.Name())
		}
		start += blockBytes
	}
	return nil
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
