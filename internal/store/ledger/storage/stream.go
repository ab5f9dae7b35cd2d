package storage

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/s2"
)

// A state stream is the format of state transfers and backups. Inside S2 compression it has a
// streamHeader, the records in key order (key length, value length, key, value), a record with an
// empty key, and the CRC-32C of all that. Integers are big-endian.

const (
	streamMagic = "twinstat"
	blockBytes  = 64 << 10
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type streamHeader struct {
	Magic     [8]byte
	Version   uint32
	ClusterID ClusterID
	// Term is the sender's current term.
	Term    uint64
	Applied Position
}

// WriteState streams a point-in-time copy of the state machine to output in constant memory. It
// reads through Pebble's block checksums, so corruption is not propagated.
func (s *Store) WriteState(output io.Writer) error {
	return s.Read(func(reader *Reader) error { return reader.WriteState(interruptibleWriter{s, output}) })
}

// interruptibleWriter fails once the store is closing, so that Close does not wait for a stream.
type interruptibleWriter struct {
	store  *Store
	output io.Writer
}

func (w interruptibleWriter) Write(data []byte) (int, error) {
	if !w.store.opened.Load() {
		return 0, ErrClosed
	}
	return w.output.Write(data)
}

// WriteState streams the state that r sees to output.
func (r *Reader) WriteState(output io.Writer) error {
	compressor := newCompressor(output)
	checksum := crc32.New(checksumTable)
	writer := io.MultiWriter(compressor, checksum)
	metadata, applied := r.getMetadata()
	r.Fail(binary.Write(writer, binary.BigEndian, streamHeader{
		Magic: [8]byte([]byte(streamMagic)), Version: formatVersion,
		ClusterID: metadata.ClusterID, Term: metadata.Term, Applied: applied,
	}))
	var record []byte
	for key, value := range r.scanRaw(getPrefixBounds([]byte{statePrefix})) {
		record = appendRecord(record[:0], key, value)
		if _, err := writer.Write(record); err != nil {
			return err
		}
	}
	if r.err != nil { // A stream without its trailer is rejected by the receiver.
		return r.err
	}
	_, err := writer.Write(appendRecord(nil, nil, nil))
	return errors.Join(err, binary.Write(compressor, binary.BigEndian, checksum.Sum32()), compressor.Close())
}

func newCompressor(output io.Writer) *s2.Writer {
	return s2.NewWriter(output, s2.WriterConcurrency(1), s2.WriterBlockSize(blockBytes))
}

func appendRecord(buffer, key, value []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(key)))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(value)))
	return append(append(buffer, key...), value...)
}

// readStream calls visit for each record. The records are valid only if it returns no error.
func readStream(input io.Reader, visit func(key, value []byte) error) (streamHeader, error) {
	decompressor := bufio.NewReader(s2.NewReader(input, s2.ReaderMaxBlockSize(blockBytes)))
	checksum := crc32.New(checksumTable)
	reader := io.TeeReader(decompressor, checksum)
	var header streamHeader
	if err := binary.Read(reader, binary.BigEndian, &header); err != nil {
		return header, fmt.Errorf("read state stream header: %w", err)
	}
	if string(header.Magic[:]) != streamMagic || header.Version != formatVersion {
		return header, fmt.Errorf("%w: found %q version %d, expected %q version %d",
			ErrUnsupportedVersion, header.Magic, header.Version, streamMagic, formatVersion)
	}
	if err := readRecords(reader, visit); err != nil {
		return header, fmt.Errorf("read state stream: %w", err)
	}
	trailer, err := io.ReadAll(io.LimitReader(decompressor, crc32.Size+1))
	if err == nil && !bytes.Equal(trailer, checksum.Sum(nil)) {
		err = fmt.Errorf("%w: state stream checksum mismatch", ErrCorrupt)
	}
	return header, err
}

// readRecords accepts every length that WriteState can encode. Its buffer grows only with the data that arrives, so a
// damaged length allocates nothing.
func readRecords(reader io.Reader, visit func(key, value []byte) error) error {
	var lengths [8]byte
	var buffer bytes.Buffer
	for {
		if _, err := io.ReadFull(reader, lengths[:]); err != nil {
			return err
		}
		keyLength := int(binary.BigEndian.Uint32(lengths[:]))
		if keyLength == 0 {
			return nil
		}
		buffer.Reset()
		if _, err := io.CopyN(&buffer, reader, int64(keyLength)+int64(binary.BigEndian.Uint32(lengths[4:]))); err != nil {
			return err
		}
		record := buffer.Bytes()
		if record[0] != statePrefix {
			return fmt.Errorf("%w: key %.40q is outside the state", ErrCorrupt, record[:keyLength])
		}
		if err := visit(record[:keyLength], record[keyLength:]); err != nil {
			return err
		}
	}
}

// VerifyState checks the version, framing and checksum of a state stream, and calls visit with each value of table.
func VerifyState(input io.Reader, table Table, visit func(value []byte) error) error {
	prefix := encodeStateKey(table, "")
	_, err := readStream(input, func(key, value []byte) error {
		if !bytes.HasPrefix(key, prefix) {
			return nil
		}
		return visit(value)
	})
	return err
}
