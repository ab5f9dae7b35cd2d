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
	IsDown    bool
}

// AppendRows appends the rows of one sample time to rows. It is called concurrently.
type AppendRows func(rows []Row, sample int) []Row

// WriteRows writes sampleCount sample times in the format that the extension of fileName selects.
func WriteRows(ctx context.Context, output io.Writer, fileName string, sampleCount int, appendRows AppendRows) error {
	if filepath.Ext(fileName) == ".parquet" {
		return writeParquet(ctx, output, sampleCount, appendRows)
	}
	encoders := make([]csvEncoder, countParsers())
	for start := 0; start < sampleCount; start += len(encoders) {
		active := encoders[:min(len(encoders), sampleCount-start)]
		var group errgroup.Group
		for i := range active {
			group.Go(func() error { return active[i].encodeSample(start+i, appendRows, filepath.Ext(fileName) == ".gz") })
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
func (e *csvEncoder) encodeSample(sample int, appendRows AppendRows, isCompressed bool) error {
	e.rows, e.text = appendRows(e.rows[:0], sample), e.text[:0]
	if sample == 0 {
		e.text = append(e.text, "timestamp,host,cpu,up\n"...)
	}
	var timestamp []byte
	for i, row := range e.rows {
		if i == 0 || row.UnixMilli != e.rows[i-1].UnixMilli {
			timestamp = strconv.AppendFloat(timestamp[:0], float64(row.UnixMilli)/1000, 'f', -1, 64)
		}
		e.text = appendCSVFields(append(e.text, timestamp...), row)
	}
	if e.encoded = e.text; !isCompressed {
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

// appendCSVFields appends the fields that follow the timestamp, and the line end.
func appendCSVFields(text []byte, row Row) []byte {
	host := row.Host
	if strings.IndexByte(host, ',') >= 0 || strings.IndexByte(host, '"') >= 0 {
		host = `"` + strings.ReplaceAll(host, `"`, `""`) + `"`
	}
	up := byte('1')
	if row.IsDown {
		up = '0'
	}
	getDigit := func(divisor uint16) byte { return '0' + byte(row.CPU/divisor%10) }
	text = append(append(text, ','), host...)
	return append(text, ',', getDigit(10000), '.', getDigit(1000), getDigit(100), getDigit(10), getDigit(1), ',', up, '\n')
}

type parquetRow struct {
	Timestamp int64   `parquet:"timestamp,timestamp(millisecond),delta"`
	Host      string  `parquet:"host,dict"`
	CPU       float32 `parquet:"cpu"`
	Up        bool    `parquet:"up"`
}

func writeParquet(ctx context.Context, output io.Writer, sampleCount int, appendRows AppendRows) error {
	writer := parquet.NewGenericWriter[parquetRow](output,
		parquet.Compression(&parquet.Snappy), parquet.MaxRowsPerRowGroup(parquetRowGroupSize))
	var rows []Row
	var converted []parquetRow
	for sample := range sampleCount {
		rows, converted = appendRows(rows[:0], sample), converted[:0]
		for _, row := range rows {
			converted = append(converted, parquetRow{row.UnixMilli, row.Host, float32(row.CPU) / CPUScale, !row.IsDown})
		}
		if _, err := writer.Write(converted); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	return writer.Close()
}
