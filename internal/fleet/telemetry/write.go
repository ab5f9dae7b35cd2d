package telemetry

import (
	"bytes"
	"context"
	"errors"
	"io"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"
)

const parquetRowGroupSize = 1 << 20

// Row is one row of a telemetry file.
type Row struct {
	UnixMilli int64
	Host      string
	CPU       uint16 // from 0 to CPUScale
	Memory    uint16 // from 0 to CPUScale, which is the limit
	IsDown    bool
}

// Table is the content of a telemetry file.
type Table struct {
	SampleCount int
	HasMemory   bool
	// AppendRows appends the rows of one sample time to rows. It is called concurrently.
	AppendRows func(rows []Row, sample int) []Row
}

// WriteRows writes table in the format that the extension of fileName selects.
func WriteRows(ctx context.Context, output io.Writer, fileName string, table Table) error {
	if filepath.Ext(fileName) == ".parquet" {
		return writeParquet(ctx, output, table)
	}
	encoders := make([]csvEncoder, countParsers())
	for start := 0; start < table.SampleCount; start += len(encoders) {
		active := encoders[:min(len(encoders), table.SampleCount-start)]
		var group errgroup.Group
		for i := range active {
			group.Go(func() error { return active[i].encodeSample(start+i, table, filepath.Ext(fileName) == ".gz") })
		}
		if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
			return err
		}
		for i := range active {
			if _, err := output.Write(active[i].encoded); err != nil {
				return err
			}
		}
	}
	return nil
}

// csvEncoder holds the buffers for encoding one sample time.
type csvEncoder struct {
	rows       []Row
	text       []byte
	compressor *gzip.Writer
	compressed bytes.Buffer
	encoded    []byte
}

// encodeSample sets encoded. Compressed output is one gzip member; a gzip file may hold any number.
func (e *csvEncoder) encodeSample(sample int, table Table, isCompressed bool) error {
	e.rows, e.text = table.AppendRows(e.rows[:0], sample), e.text[:0]
	if sample == 0 {
		e.text = append(e.text, "timestamp,host,cpu,up"...)
		if table.HasMemory {
			e.text = append(e.text, ",memory"...)
		}
		e.text = append(e.text, '\n')
	}
	var timestamp []byte
	for i, row := range e.rows {
		if i == 0 || row.UnixMilli != e.rows[i-1].UnixMilli {
			timestamp = strconv.AppendFloat(timestamp[:0], float64(row.UnixMilli)/1000, 'f', -1, 64)
		}
		e.text = appendCSVFields(append(e.text, timestamp...), row)
		if table.HasMemory {
			e.text = appendUtilization(e.text, row.Memory)
		}
		e.text = append(e.text, '\n')
	}
	e.encoded = e.text
	if !isCompressed {
		return nil
	}
	if e.compressor == nil {
		e.compressor = gzip.NewWriter(nil)
	}
	e.compressed.Reset()
	e.compressor.Reset(&e.compressed)
	_, err := e.compressor.Write(e.text)
	err = errors.Join(err, e.compressor.Close())
	e.encoded = e.compressed.Bytes()
	return err
}

// appendCSVFields appends the fields host, cpu and up.
func appendCSVFields(text []byte, row Row) []byte {
	host := row.Host
	if strings.IndexByte(host, ',') >= 0 || strings.IndexByte(host, '"') >= 0 {
		host = `"` + strings.ReplaceAll(host, `"`, `""`) + `"`
	}
	up := byte('1')
	if row.IsDown {
		up = '0'
	}
	text = append(append(text, ','), host...)
	return append(appendUtilization(text, row.CPU), ',', up)
}

// appendUtilization appends a comma and value as a fraction of CPUScale.
func appendUtilization(text []byte, value uint16) []byte {
	getDigit := func(divisor uint16) byte { return '0' + byte(value/divisor%10) }
	return append(text, ',', getDigit(10000), '.', getDigit(1000), getDigit(100), getDigit(10), getDigit(1))
}

type parquetRow struct {
	Timestamp int64   `parquet:"timestamp,timestamp(millisecond),delta"`
	Host      string  `parquet:"host,dict"`
	CPU       float32 `parquet:"cpu"`
	Up        bool    `parquet:"up"`
}

type parquetMemoryRow struct {
	parquetRow
	Memory float32 `parquet:"memory"`
}

func writeParquet(ctx context.Context, output io.Writer, table Table) error {
	convert := func(row Row) parquetRow {
		return parquetRow{row.UnixMilli, row.Host, float32(row.CPU) / CPUScale, !row.IsDown}
	}
	if !table.HasMemory {
		return writeParquetRows(ctx, output, table, convert)
	}
	return writeParquetRows(ctx, output, table, func(row Row) parquetMemoryRow {
		return parquetMemoryRow{convert(row), float32(row.Memory) / CPUScale}
	})
}

func writeParquetRows[T any](ctx context.Context, output io.Writer, table Table, convert func(Row) T) error {
	writer := parquet.NewGenericWriter[T](output, parquet.Compression(&parquet.Snappy), parquet.MaxRowsPerRowGroup(parquetRowGroupSize))
	var rows []Row
	var converted []T
	for sample := range table.SampleCount {
		rows, converted = table.AppendRows(rows[:0], sample), converted[:0]
		for _, row := range rows {
			converted = append(converted, convert(row))
		}
		if _, err := writer.Write(converted); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	return writer.Close()
}
