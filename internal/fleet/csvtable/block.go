package csvtable

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"io"

	"github.com/kobaltline/twin/api/spec"
)

// Record holds the fields of one row, without surrounding spaces. It is valid only during a visit.
type Record [][]byte

// GetField returns the field at index, or nil for an absent column (index -1).
func (r Record) GetField(index int) []byte {
	if index < 0 || index >= len(r) {
		return nil
	}
	return r[index]
}

// RecordVisitor handles the record that starts at a line. Its error gives only the cause.
type RecordVisitor func(line int, record Record) error

// Block is a run of whole records. Different blocks can be visited concurrently.
type Block struct {
	header    *Header
	data      []byte
	firstLine int
}

// VisitRecords calls visit for each record that has a value, and stops at the first error, which it
// returns as an input error with file and line. A record may be shorter than the header.
func (b *Block) VisitRecords(visit RecordVisitor) error {
	if bytes.IndexByte(b.data, '"') >= 0 {
		return b.visitQuoted(visit)
	}
	var record Record
	line := b.firstLine
	for row := range bytes.Lines(b.data) {
		record = record[:0]
		for {
			index := bytes.IndexByte(row, b.header.delimiter)
			if index < 0 {
				break
			}
			record, row = append(record, bytes.TrimSpace(row[:index])), row[index+1:]
		}
		record = append(record, bytes.TrimSpace(row))
		if err := b.visitRecord(line, record, visit); err != nil {
			return err
		}
		line++
	}
	return nil
}

func newQuotedReader(data []byte, delimiter byte) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(data))
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = rune(delimiter), -1, true
	reader.TrimLeadingSpace = delimiter != '\t'
	return reader
}

// visitQuoted stops at a malformed field itself, because with lazy quotes it would swallow the rows after it.
func (b *Block) visitQuoted(visit RecordVisitor) error {
	offset, isMalformed := b.header.findMalformedField(b.data)
	if !isMalformed {
		return b.visitWellQuoted(b.data, visit)
	}
	valid := b.data[:b.header.findLastRecordEnd(b.data[:offset])]
	line := b.firstLine + bytes.Count(valid, []byte{'\n'})
	return cmp.Or(b.visitWellQuoted(valid, visit), spec.Errorf(b.header.Path, line, "%v", csv.ErrQuote))
}

func (b *Block) visitWellQuoted(data []byte, visit RecordVisitor) error {
	reader := newQuotedReader(data, b.header.delimiter)
	reader.LazyQuotes = true // for a quote inside an unquoted field
	var record Record
	var buffer []byte
	for {
		fields, err := reader.Read()
		if parseError, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
			return spec.Errorf(b.header.Path, b.firstLine+parseError.StartLine-1, "%v", parseError.Err)
		} else if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return WrapFileError(b.header.Path, err)
		}
		record, buffer = record[:0], buffer[:0]
		for _, field := range fields {
			buffer = append(buffer, field...)
			record = append(record, bytes.TrimSpace(buffer[len(buffer)-len(field):]))
		}
		relativeLine, _ := reader.FieldPos(0)
		if err := b.visitRecord(b.firstLine+relativeLine-1, record, visit); err != nil {
			return err
		}
	}
}

func (b *Block) visitRecord(line int, record Record, visit RecordVisitor) error {
	valueCount := len(record)
	for valueCount > 0 && len(record[valueCount-1]) == 0 {
		valueCount--
	}
	if valueCount == 0 || b.header.isRepeatedIn(record) {
		return nil
	}
	if valueCount > len(b.header.Columns) {
		return spec.Errorf(b.header.Path, line, "the row has %d fields but the header has %d; quote a value that contains %q",
			valueCount, len(b.header.Columns), b.header.delimiter)
	}
	if err := visit(line, record); err != nil {
		return spec.Errorf(b.header.Path, line, "%v", err)
	}
	return nil
}
