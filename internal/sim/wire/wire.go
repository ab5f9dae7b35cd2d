// Package wire holds the varint reader and the checksummed envelope of the kernel's binary formats.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"unsafe"
)

// ErrMalformed reports truncated input or a value outside its range.
var ErrMalformed = errors.New("truncated input or out-of-range value")

// Reader decodes varints and byte strings. After the first error every read returns zero, so a
// decoder checks Err once at its end.
type Reader struct {
	data   []byte
	offset int
	failed bool
}

// NewReader returns a reader at the start of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Len returns the count of unread bytes.
func (r *Reader) Len() int { return len(r.data) - r.offset }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.failed, r.offset = true, len(r.data) }

// Err returns ErrMalformed if a read has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Finish returns ErrMalformed if a read has failed or unread bytes remain.
func (r *Reader) Finish() error {
	if r.Len() > 0 {
		r.Fail()
	}
	return r.Err()
}

// ReadUint reads a value written by binary.AppendUvarint.
func (r *Reader) ReadUint() uint64 {
	var value uint64
	for offset, shift := r.offset, uint(0); offset < len(r.data) && shift < 64; offset, shift = offset+1, shift+7 {
		next := r.data[offset]
		value |= uint64(next&0x7f) << shift
		if next < 0x80 {
			r.offset = offset + 1
			return value
		}
	}
	r.Fail()
	return 0
}

// ReadBounded reads an unsigned varint and fails if it exceeds the non-negative maximum.
func (r *Reader) ReadBounded(maximum int64) int64 {
	value := r.ReadUint()
	if value > uint64(maximum) {
		r.Fail()
		return 0
	}
	return int64(value)
}

// ReadCount reads an element count and fails if the unread input is too short for that many
// elements of minimumSize bytes, which bounds the decoder's allocations by the input size.
func (r *Reader) ReadCount(minimumSize int) int {
	count := r.ReadUint()
	if count > uint64(r.Len()/minimumSize) {
		r.Fail()
		return 0
	}
	return int(count)
}

// ReadBytes reads a byte string written by AppendBytes. The result aliases the input.
func (r *Reader) ReadBytes() []byte {
	length := r.ReadCount(1)
	if length == 0 {
		return nil
	}
	r.offset += length
	return r.data[r.offset-length : r.offset : r.offset]
}

// AppendBytes appends a length-prefixed byte string.
func AppendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

var isLittleEndian = binary.NativeEndian.Uint16([]byte{1, 0}) == 1

// ViewBytes returns the memory of values, whose type must hold no pointer.
func ViewBytes[T any](values []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(values[0])))
}

// AppendWords appends 32-bit words as a length-prefixed byte string.
func AppendWords(buffer []byte, words []uint32) []byte {
	buffer = slices.Grow(AppendUint(buffer, 4*len(words)), 4*len(words))
	if isLittleEndian {
		return append(buffer, ViewBytes(words)...)
	}
	for _, word := range words {
		buffer = binary.LittleEndian.AppendUint32(buffer, word)
	}
	return buffer
}

// ReadWords appends the words written by AppendWords to words.
func (r *Reader) ReadWords(words []uint32) []uint32 {
	data := r.ReadBytes()
	if start := len(words); isLittleEndian {
		words = slices.Grow(words, len(data)/4)[:start+len(data)/4]
		data = data[copy(ViewBytes(words[start:]), data):]
	}
	for ; len(data) >= 4; data = data[4:] {
		words = append(words, binary.LittleEndian.Uint32(data))
	}
	if len(data) > 0 {
		r.Fail()
	}
	return words
}

// AppendUint appends a non-negative integer as an unsigned varint.
func AppendUint[T ~int | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Seal appends the format version and a CRC-32C of everything before the checksum to body.
func Seal(body []byte, version byte) []byte {
	body = append(body, version)
	return binary.LittleEndian.AppendUint32(body, crc32.Checksum(body, checksumTable))
}

// Open verifies the checksum and the version of the output of Seal and returns a reader of its body.
func Open(data []byte, version byte) (Reader, error) {
	end := len(data) - crc32.Size
	if end < 1 || binary.LittleEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], checksumTable) {
		return Reader{}, fmt.Errorf("checksum mismatch in %d bytes", len(data))
	}
	if data[end-1] != version {
		return Reader{}, fmt.Errorf("format version is %d, expected %d", data[end-1], version)
	}
	return NewReader(data[:end-1]), nil
}
