package telemetry

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kobaltline/twin/test/testsupport"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"pgregory.net/rapid"
)

func encodeParquet[T any](t *testing.T, createRow func(at time.Time, host string, cpu float64) T) string {
	var rows []T
	for sample := range testSampleCount {
		for host, name := range testHosts {
			rows = append(rows, createRow(getTestTime(sample), name, getTestCPU(host, sample)))
		}
	}
	var output bytes.Buffer
	if err := parquet.Write(&output, rows, parquet.MaxRowsPerRowGroup(25), parquet.Compression(&parquet.Zstd)); err != nil {
		t.Fatal(err)
	}
	return output.String()
}

func TestParquetOptionalAndUnknownColumns(t *testing.T) {
	type row struct {
		Tags      []string  `parquet:"tags,list"`
		Timestamp time.Time `parquet:"Timestamp,optional"`
		Host      string    `parquet:"host,optional"`
		CPU       *float64  `parquet:"cpu"`
		Up        *int32    `parquet:"up"`
	}
	assertTestRecording(t, "telemetry.parquet", encodeParquet(t, func(at time.Time, host string, cpu float64) row {
		return row{[]string{"a", "b"}, at, host, &cpu, nil}
	}))
}

func TestParquetLegacyTimestampsAndDecimals(t *testing.T) {
	type row struct {
		Timestamp  deprecated.Int96 `parquet:"timestamp"`
		Host       string           `parquet:"host"`
		CPUPercent [2]byte          `parquet:"cpu_percent,decimal(2:4)"`
	}
	assertTestRecording(t, "telemetry.parquet", encodeParquet(t, func(at time.Time, host string, cpu float64) row {
		const julianDay = 2461046 // 2026-01-05
		nanoseconds, unscaled := at.Sub(at.Truncate(24*time.Hour)), int(math.Round(cpu*10000))
		return row{deprecated.Int96{uint32(nanoseconds), uint32(nanoseconds >> 32), julianDay}, host, [2]byte{byte(unscaled >> 8), byte(unscaled)}}
	}))
}

func TestParquetErrorNamesTheRow(t *testing.T) {
	_, err := readContent(t, "telemetry.parquet", encodeParquet(t, func(at time.Time, host string, cpu float64) parquetRow {
		if !at.Before(getTestTime(30)) {
			cpu = 55
		}
		return parquetRow{at.UnixMilli(), host, float32(cpu), true}
	}))
	assertInputError(t, err, `telemetry.parquet:61: cpu "55" is outside the range 0 to 1`)
}

func TestParquetDatasetDirectory(t *testing.T) {
	type row struct {
		Timestamp int64   `parquet:"timestamp"`
		CPU       float64 `parquet:"cpu"`
	}
	dataset := filepath.Join(t.TempDir(), "telemetry.parquet")
	for host, name := range testHosts {
		var rows []row
		for sample := range testSampleCount {
			rows = append(rows, row{getTestTime(sample).Unix(), getTestCPU(host, sample)})
		}
		directory := filepath.Join(dataset, "day=5", "host="+name)
		testsupport.RequireNoError(t, os.MkdirAll(directory, 0o700))
		testsupport.RequireNoError(t, parquet.WriteFile(filepath.Join(directory, "part-0.parquet"), rows[:30]))
		testsupport.RequireNoError(t, parquet.WriteFile(filepath.Join(directory, "part-1.parquet"), rows[30:]))
	}
	testsupport.RequireNoError(t, os.WriteFile(filepath.Join(dataset, "_SUCCESS"), nil, 0o600))
	actual, err := ReadFile(t.Context(), dataset, Options{Hosts: testHosts, LatestTime: getTestTime(testSampleCount)})
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "series", actual.Series, testsupport.RequireValue(readContent(t, "telemetry.csv", cleanContent)).Series)
}

func TestParquetNumbersGiveTheSamplesOfTheirText(t *testing.T) {
	type row struct {
		Timestamp     int64   `parquet:"timestamp"`
		Host          string  `parquet:"host"`
		CPU           float32 `parquet:"cpu"`
		MemoryPercent float64 `parquet:"memory_percent"`
	}
	rapid.Check(t, func(drawer *rapid.T) {
		text := "timestamp,host,cpu,memory_percent\n"
		encoded := encodeParquet(t, func(at time.Time, host string, _ float64) row {
			// Multiples of 50 are ties, and the ends of the range are clamped.
			millionths := 50*rapid.IntRange(-100, 20100).Draw(drawer, "step") + rapid.IntRange(-1, 1).Draw(drawer, "offset")
			drawn := row{at.Unix(), host, float32(millionths) / 1e6, float64(millionths) / 1e4}
			text += fmt.Sprintf("%d,%s,%v,%v\n", drawn.Timestamp, host, drawn.CPU, drawn.MemoryPercent)
			return drawn
		})
		expected := testsupport.RequireValue(readContent(t, "telemetry.csv", text))
		testsupport.AssertEqual(t, "recording", testsupport.RequireValue(readContent(t, "telemetry.parquet", encoded)), expected)
	})
}
