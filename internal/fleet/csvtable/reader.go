// Package csvtable reads CSV files as spreadsheets and monitoring systems export them. It splits a
// file into blocks of whole records, so that a large file can be parsed on many cores.
package csvtable

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/kobaltline/twin/api/spec"
)

const (
	defaultBlockBytes = 1 << 20
	// maxRecordBytes admits a header with one column for each of 400,000 hosts.
	maxRecordBytes = 64 << 20
)

// Reader reads the records below a file's header row. It is not safe for concurrent use.
type Reader struct {
	Header Header

	source     io.Reader
	closer     io.Closer
	blockBytes int
	pending    []byte // read from source and not yet returned
	nextLine   int    // line number of the start of pending
	isAtEnd    bool
}

// Open opens a CSV file, which is gzip-compressed if its name ends in .gz. The header is the first
// row that has one of keyColumns among several columns; rows above it are skipped.
func Open(path string, keyColumns ...string) (*Reader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, WrapFileError(path, err)
	}
	var source io.Reader = bufio.NewReaderSize(file, defaultBlockBytes/4)
	if strings.EqualFold(filepath.Ext(path), ".gz") {
		if source, err = gzip.NewReader(source); err != nil {
			return nil, errors.Join(WrapFileError(path, err), file.Close())
		}
	}
	reader, err := newReader(path, source, defaultBlockBytes, keyColumns)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	reader.closer = file
	return reader, nil
}

func newReader(path string, source io.Reader, blockBytes int, keyColumns []string) (*Reader, error) {
	reader := &Reader{
		Header:     Header{Path: path},
		source:     transform.NewReader(source, unicode.BOMOverride(transform.Nop)),
		blockBytes: blockBytes,
		nextLine:   1,
	}
	return reader, reader.readHeader(keyColumns)
}

// WrapFileError converts the failure to open or read an input file to an input error.
func WrapFileError(path string, err error) error {
	if pathError, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		err = pathError.Err
	}
	return spec.Errorf(path, 0, "cannot read the file: %v", err)
}

// Close closes the file.
func (r *Reader) Close() error { return r.closer.Close() }

// ReadBlock fills block with the next whole records, reusing its buffer. It returns io.EOF after
// the last record.
func (r *Reader) ReadBlock(block *Block) error {
	data := append(block.data[:0], r.pending...)
	end := r.Header.findLastRecordEnd(data)
	for end == 0 && !r.isAtEnd {
		if len(data) > maxRecordBytes {
			return spec.Errorf(r.Header.Path, r.nextLine, "the row is longer than %d bytes, or a quote is not closed", maxRecordBytes)
		}
		var err error
		if data, err = r.appendFromSource(data); err != nil {
			return WrapFileError(r.Header.Path, err)
		}
		end = r.Header.findLastRecordEnd(data)
	}
	if r.isAtEnd {
		end = len(data)
	}
	if end == 0 {
		return io.EOF
	}
	*block = Block{header: &r.Header, data: data[:end], firstLine: r.nextLine}
	r.pending = append(r.pending[:0], data[end:]...)
	r.nextLine += bytes.Count(block.data, []byte{'\n'})
	return nil
}

func (r *Reader) appendFromSource(data []byte) ([]byte, error) {
	limit := len(data) + max(r.blockBytes, len(data)/2)
	data = slices.Grow(data, limit-len(data))
	// io.ReadFull would hide the io.ErrUnexpectedEOF of a truncated gzip stream.
	for len(data) < limit && !r.isAtEnd {
		count, err := r.source.Read(data[len(data):limit])
		data = data[:len(data)+count]
		r.isAtEnd = errors.Is(err, io.EOF)
		if err != nil && !r.isAtEnd {
			return nil, err
		}
	}
	replaceLoneCarriageReturns(data)
	return data, nil
}

// replaceLoneCarriageReturns turns CR line ends into LF. A final CR stays, since LF may follow it.
func replaceLoneCarriageReturns(data []byte) {
	for {
		index := bytes.IndexByte(data, '\r')
		if index < 0 || index == len(data)-1 {
			return
		}
		if data[index+1] != '\n' {
			data[index] = '\n'
		}
		data = data[index+1:]
	}
}

// VisitRecords calls visit for every remaining record, as Block.VisitRecords does.
func (r *Reader) VisitRecords(visit RecordVisitor) error {
	var block Block
	for {
		if err := r.ReadBlock(&block); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := block.VisitRecords(visit); err != nil {
			return err
		}
	}
}
