package telemetry

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/big"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"github.com/x448/float16"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/csvtable"
)

const (
	// parquetBatchValueCount is the number of values, over all columns, that one read decodes.
	parquetBatchValueCount = 1 << 14
	// pandasIndexPrefix starts the name of a column in which pandas stores an unnamed index.
	pandasIndexPrefix = "__index_level_"
)

// readParquet reads one file, or the files of a dataset directory at any depth.
func readParquet(ctx context.Context, path string, samples *collector) error {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return readParquetFile(ctx, path, nil, samples)
	}
	return fs.WalkDir(os.DirFS(path), ".", func(relativePath string, entry fs.DirEntry, err error) error {
		if err != nil {
			return csvtable.WrapFileError(filepath.Join(path, relativePath), err)
		}
		// Writers mark checksums, metadata and unfinished output in this way.
		isData := relativePath == "." || !strings.ContainsAny(entry.Name()[:1], "._")
		switch {
		case entry.IsDir() && !isData:
			return fs.SkipDir
		case entry.IsDir() || !isData:
			return nil
		}
		return readParquetFile(ctx, filepath.Join(path, relativePath), strings.Split(filepath.Dir(relativePath), "/"), samples)
	})
}

// readParquetFile converts ordinary utilizations directly. It formats other values as text and parses them as CSV fields,
// so that both formats accept the same columns and values. An error's line is the row number. Each of directories that has the
// form name=value adds a column with one value.
func readParquetFile(ctx context.Context, path string, directories []string, samples *collector) (err error) {
	defer recoverParquetPanic(path, &err)
	file, err := os.Open(path)
	if err != nil {
		return csvtable.WrapFileError(path, err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return csvtable.WrapFileError(path, err)
	}
	table, err := parquet.OpenFile(file, info.Size(), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return csvtable.WrapFileError(path, err)
	}
	header := &csvtable.Header{Path: path}
	shared := &parquetFile{path: path, rowGroups: table.RowGroups(), nextRow: 1}
	for _, column := range table.Root().Columns() {
		if column.Leaf() && !column.Repeated() && !strings.HasPrefix(column.Name(), pandasIndexPrefix) {
			header.Columns = append(header.Columns, strings.TrimSpace(column.Name()))
			shared.columns = append(shared.columns, column)
		}
	}
	for _, directory := range directories {
		name, escaped, isPartition := strings.Cut(directory, "=")
		if value, err := url.PathUnescape(escaped); isPartition && err == nil && !slices.Contains(header.Columns, name) {
			header.Columns, shared.partitionValues = append(header.Columns, name), append(shared.partitionValues, []byte(value))
		}
	}
	return parseRecords(ctx, header, samples, func(parser *recordParser) recordSource { return newParquetSource(shared, parser) })
}

// recoverParquetPanic reports the panics of the Parquet library on corrupt files as input errors.
func recoverParquetPanic(path string, err *error) {
	if cause := recover(); cause != nil {
		*err = spec.Errorf(path, 0, "the Parquet file is corrupt: %v", cause)
	}
}

type parquetFile struct {
	path      string
	columns   []*parquet.Column
	rowGroups []parquet.RowGroup // not yet claimed
	nextRow   int
	// partitionValues holds the fields that follow those of columns in every record.
	partitionValues csvtable.Record
}

type parquetSource struct {
	file     *parquetFile
	rowGroup parquet.RowGroup
	firstRow int
	// readings is that of the source's parser. scales holds the result of getUtilizationScale for each column.
	readings []reading
	scales   []float64
}

func newParquetSource(file *parquetFile, parser *recordParser) *parquetSource {
	source := &parquetSource{file: file, readings: slices.Repeat([]reading{noReading}, len(file.columns))}
	for index := range file.columns {
		source.scales = append(source.scales, parser.layout.getUtilizationScale(index))
	}
	parser.readings = source.readings
	return source
}

func (s *parquetSource) claimPart() error {
	if len(s.file.rowGroups) == 0 {
		return io.EOF
	}
	s.rowGroup, s.firstRow = s.file.rowGroups[0], s.file.nextRow
	s.file.rowGroups = s.file.rowGroups[1:]
	s.file.nextRow += int(s.rowGroup.NumRows())
	return nil
}

func (s *parquetSource) visitPart(visit csvtable.RecordVisitor) (err error) {
	defer recoverParquetPanic(s.file.path, &err)
	batchRowCount := max(1, parquetBatchValueCount/len(s.file.columns))
	columns := make([]parquetColumnReader, len(s.file.columns))
	for i, column := range s.file.columns {
		columns[i] = newParquetColumnReader(s.rowGroup.ColumnChunks()[column.Index()], batchRowCount, s.scales[i])
		defer columns[i].reader.Close()
	}
	record := append(make(csvtable.Record, len(columns)), s.file.partitionValues...)
	for start, rowCount := 0, int(s.rowGroup.NumRows()); start < rowCount; start += batchRowCount {
		count := min(batchRowCount, rowCount-start)
		for i := range columns {
			if err := columns[i].readFields(count); err != nil {
				return spec.Errorf(s.file.path, s.firstRow+start, "cannot read column %q: %v", s.file.columns[i].Name(), err)
			}
		}
		for row := range count {
			for i := range columns {
				record[i], s.readings[i] = columns[i].fields[row], columns[i].readings[row]
			}
			if err := visit(s.firstRow+start+row, record); err != nil {
				return spec.Errorf(s.file.path, s.firstRow+start+row, "%v", err)
			}
		}
	}
	return nil
}

type parquetColumnReader struct {
	reader parquet.ColumnChunkValueReader
	// decimalExponent is the suffix, such as "e-4", of the values of a DECIMAL column.
	decimalExponent string
	isFloat16       bool
	// scale is 0 unless the column holds utilizations as floating-point numbers.
	scale  float64
	values []parquet.Value
	text   []byte
	// A row has an element of fields if that of readings is noReading.
	fields   [][]byte
	readings []reading
}

func newParquetColumnReader(chunk parquet.ColumnChunk, batchRowCount int, scale float64) parquetColumnReader {
	column := parquetColumnReader{
		reader: parquet.NewColumnChunkValueReader(chunk), values: make([]parquet.Value, batchRowCount),
		fields: make([][]byte, batchRowCount), readings: slices.Repeat([]reading{noReading}, batchRowCount),
	}
	if kind := chunk.Type().Kind(); kind == parquet.Float || kind == parquet.Double {
		column.scale = scale
	}
	if logical := chunk.Type().LogicalType(); logical != nil {
		_, column.isFloat16 = logical.Value.(*format.Float16Type)
		if decimal, isDecimal := logical.Value.(*format.DecimalType); isDecimal {
			column.decimalExponent = fmt.Sprintf("e%d", -decimal.Scale)
		}
	}
	return column
}

// readFields sets fields and readings for the next count rows.
func (c *parquetColumnReader) readFields(count int) error {
	c.text = c.text[:0]
	for row := 0; row < count; {
		readCount, err := c.reader.ReadValues(c.values[:count-row])
		c.convertValues(c.values[:readCount], c.fields[row:], c.readings[row:])
		if row += readCount; err != nil && row < count {
			return err
		}
	}
	return nil
}

func (c *parquetColumnReader) convertValues(values []parquet.Value, fields [][]byte, readings []reading) {
	for index := range values {
		value, start := &values[index], len(c.text)
		if c.scale > 0 {
			if readings[index] = c.quantizeValue(value); readings[index] != noReading {
				continue
			}
		}
		switch kind := value.Kind(); {
		case value.IsNull():
		// Timestamps and flags repeat in consecutive rows.
		case index > 0 && (kind == parquet.Int64 || kind == parquet.Boolean) && values[index-1].Kind() == kind && values[index-1].Int64() == value.Int64():
			fields[index] = fields[index-1]
			continue
		default:
			c.text = append(c.appendValue(c.text, value), c.decimalExponent...)
		}
		fields[index] = bytes.TrimSpace(c.text[start:])
	}
}

// quantizeValue returns noReading for a value that is missing or out of range, and for one near a tie, which its decimal text decides.
func (c *parquetColumnReader) quantizeValue(value *parquet.Value) reading {
	const maxDistance = 0.49
	var scaled float64
	switch value.Kind() {
	case parquet.Float:
		scaled = float64(value.Float()) * c.scale
	case parquet.Double:
		scaled = value.Double() * c.scale
	default:
		return noReading
	}
	if nearest := math.RoundToEven(scaled); scaled >= 0 && scaled < CPUScale && math.Abs(scaled-nearest) < maxDistance {
		return reading(nearest)
	}
	return noReading
}

func (c *parquetColumnReader) appendValue(text []byte, value *parquet.Value) []byte {
	switch value.Kind() {
	case parquet.Boolean, parquet.Int64:
		return strconv.AppendInt(text, value.Int64(), 10)
	case parquet.Int32:
		return strconv.AppendInt(text, int64(value.Int32()), 10)
	case parquet.Float:
		return strconv.AppendFloat(text, float64(value.Float()), 'f', -1, 32)
	case parquet.Double:
		return strconv.AppendFloat(text, value.Double(), 'f', -1, 64)
	case parquet.Int96: // the legacy timestamp of Spark and Hive: nanoseconds of the day, then the Julian day
		const unixEpochJulianDay = 2440588
		words := value.Int96()
		nanoseconds := int64(words[1])<<32 | int64(words[0])
		return strconv.AppendInt(text, (int64(words[2])-unixEpochJulianDay)*int64(24*spec.Hour)+nanoseconds/1e6, 10)
	default:
		data := value.ByteArray()
		if c.isFloat16 {
			return strconv.AppendFloat(text, float64(float16.Frombits(binary.LittleEndian.Uint16(data)).Float32()), 'f', -1, 32)
		}
		if c.decimalExponent == "" || len(data) == 0 {
			return append(text, data...)
		}
		unscaled := new(big.Int).SetBytes(data) // big-endian two's complement
		if data[0]&0x80 != 0 {
			unscaled.Sub(unscaled, new(big.Int).Lsh(big.NewInt(1), uint(8*len(data))))
		}
		return unscaled.Append(text, 10)
	}
}
