package telemetry

import (
	"fmt"
	"strings"
	"time"

	"github.com/kobaltline/twin/api/spec"
)

const (
	// minDuration leaves room for the built-in faults and for judging the recovery from them.
	minDuration         = WindowDuration * 9 / 10
	minCoverageFraction = 0.5
	maxListedNames      = 5
)

// Coverage reports how much of a recording was measured and how much was filled in.
type Coverage struct {
	Start    time.Time     `json:"start"`
	End      time.Time     `json:"end"` // of the last sample
	Interval spec.Duration `json:"interval"`
	RowCount int64         `json:"rows"`
	// HostCount counts the hosts with a sample in the window.
	HostCount int `json:"hosts"`
	// MissingHostCount counts the hosts of services that have no sample in the whole file.
	MissingHostCount    int   `json:"hosts_without_samples"`
	RecordedSampleCount int64 `json:"recorded_samples"`
	FilledSampleCount   int64 `json:"filled_samples"`
	FailureCount        int   `json:"host_failures"`
	// Fraction is recorded samples over expected samples. A missing host is expected for the whole window.
	Fraction float64  `json:"fraction"`
	Warnings []string `json:"warnings,omitempty"`
}

func measureCoverage(recording *Recording, totals *sampleSink, filledCounts []int) Coverage {
	start := time.UnixMilli(recording.StartUnixMilli).UTC()
	coverage := Coverage{
		Start: start, End: start.Add(time.Duration(recording.SampleCount-1) * recording.Interval.Standard()),
		Interval: recording.Interval, RowCount: totals.rowCount,
	}
	var missingHosts, departedHosts, sparseHosts []string
	firstSample := recording.SampleCount
	for host, series := range recording.Series {
		switch name := totals.collector.options.Hosts[host]; {
		case totals.hostSpans[host] == emptySpan:
			missingHosts = append(missingHosts, name)
			continue
		case len(series.CPU) == 0:
			departedHosts = append(departedHosts, name)
			continue
		case 2*filledCounts[host] > len(series.CPU):
			sparseHosts = append(sparseHosts, name)
		}
		firstSample = min(firstSample, series.FirstSample)
		coverage.HostCount++
		coverage.FailureCount += len(series.Outages)
		coverage.FilledSampleCount += int64(filledCounts[host])
		coverage.RecordedSampleCount += int64(len(series.CPU) - filledCounts[host])
	}
	coverage.Start = start.Add(time.Duration(firstSample) * recording.Interval.Standard())
	coverage.MissingHostCount = len(missingHosts)
	expectedCount := coverage.RecordedSampleCount + coverage.FilledSampleCount + int64(len(missingHosts)*recording.SampleCount)
	coverage.Fraction = float64(coverage.RecordedSampleCount) / float64(expectedCount)
	coverage.AddWarning("hosts left out because they have no samples", missingHosts)
	coverage.AddWarning("hosts left out because their last sample precedes the window", departedHosts)
	coverage.AddWarning("hosts with more filled than recorded samples", sparseHosts)
	coverage.AddWarning("columns ignored because they name no host in hosts.csv", totals.collector.ignoredColumns)
	if totals.clampedCount > 0 {
		coverage.Warnings = append(coverage.Warnings, fmt.Sprintf("CPU values slightly out of range and clamped: %d", totals.clampedCount))
	}
	if totals.hasInvalidMemory {
		coverage.Warnings = append(coverage.Warnings, "the memory column is ignored, because some values are not fractions of the limit (0 to 1)")
	}
	if totals.hasZonelessTime {
		coverage.Warnings = append(coverage.Warnings, "timestamps without a time zone offset were read as UTC")
	}
	return coverage
}

// AddWarning records that the named hosts or services have a problem, unless names is empty.
func (c *Coverage) AddWarning(problem string, names []string) {
	if len(names) > 0 {
		c.Warnings = append(c.Warnings, problem+": "+SummarizeNames(names))
	}
}

// SummarizeNames returns the number of names followed by the first few of them.
func SummarizeNames(names []string) string {
	listed := strings.Join(names[:min(len(names), maxListedNames)], ", ")
	if len(names) > maxListedNames {
		listed += ", ..."
	}
	return fmt.Sprintf("%d (%s)", len(names), listed)
}

func (c *Coverage) checkSufficient() error {
	if duration := spec.Duration(c.End.Sub(c.Start).Milliseconds()) + c.Interval; duration < minDuration {
		return fmt.Errorf("too little coverage: the samples span %v (%s to %s); a recording needs %v, and at least %v",
			duration, c.Start.Format(time.RFC3339), c.End.Format(time.RFC3339), WindowDuration, minDuration)
	}
	if c.Fraction < minCoverageFraction {
		return fmt.Errorf("too little coverage: at least %.0f%% is required; %s", 100*minCoverageFraction, c)
	}
	return nil
}

// String returns a summary line, followed by one line for each warning.
func (c Coverage) String() string {
	summary := fmt.Sprintf("coverage %.1f%% from %s to %s every %v: %d hosts, %d samples recorded, %d filled, %d host failures",
		100*c.Fraction, c.Start.Format(time.RFC3339), c.End.Format(time.RFC3339), c.Interval,
		c.HostCount, c.RecordedSampleCount, c.FilledSampleCount, c.FailureCount)
	return strings.Join(append([]string{summary}, c.Warnings...), "\nwarning: ")
}
