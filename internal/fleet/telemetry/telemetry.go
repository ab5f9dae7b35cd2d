// Package telemetry reads per-host CPU samples from CSV or Parquet, in any row order, and resamples
// the last six hours onto a regular grid. See journal/telemetry-ingestion.md.
package telemetry

import (
	"context"
	"path/filepath"
	"strings"
	"time"

	"github.com/kobaltline/twin/api/spec"
)

const (
	// CPUScale is the CPU sample value of a fully utilized host.
	CPUScale = 10000
	// WindowDuration is the length of the end of a recording that is used.
	WindowDuration = 6 * spec.Hour
	// MinInterval is the shortest supported time between a host's samples.
	MinInterval = 10 * spec.Second
	// MaxInterval is the longest supported time between a host's samples.
	MaxInterval = 5 * spec.Minute
)

// Options describes the fleet that a telemetry file belongs to.
type Options struct {
	// Hosts names the hosts of services. Recording.Series is in the same order.
	Hosts []string
	// Spares names hosts whose rows are validated and then ignored.
	Spares []string
	// LatestTime is the latest valid timestamp.
	LatestTime time.Time
}

// Recording is telemetry on a grid whose sample times are multiples of Interval in Unix time.
type Recording struct {
	StartUnixMilli int64
	Interval       spec.Duration
	SampleCount    int
	Series         []Series
	Coverage       Coverage
}

// Series is the telemetry of one host from its first sample to its last, with gaps filled.
type Series struct {
	FirstSample int
	CPU         []uint16 // empty if the host has no sample in the window
	Outages     []Outage
	PeakMemory  uint16 // in the window, where CPUScale is the limit; 0 if unknown
}

// Outage is a run of samples in which a host was down, both ends inclusive.
type Outage struct{ FirstSample, LastSample int }

// CountWindowSamples returns the number of samples that cover WindowDuration.
func CountWindowSamples(interval spec.Duration) int {
	return int((WindowDuration + interval - 1) / interval)
}

// ReadFile reads a .csv, .csv.gz or .parquet file. The result does not depend on the order of rows,
// and memory is proportional to the rows inside the window. Invalid content yields a *spec.InputError.
func ReadFile(ctx context.Context, path string, options Options) (*Recording, error) {
	samples := newCollector(options)
	readSamples := readCSV
	if strings.EqualFold(filepath.Ext(path), ".parquet") {
		readSamples = readParquet
	}
	if err := readSamples(ctx, path, samples); err != nil {
		return nil, err
	}
	recording, err := samples.resample()
	if err != nil {
		return nil, spec.Errorf(path, 0, "%v", err)
	}
	return recording, nil
}
