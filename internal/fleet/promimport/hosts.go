package promimport

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

// missingValue marks a sample time at which a series has no finite value.
const missingValue = -1

// cpuSeries is one series of the CPU query. A host has several if its labels changed, or if
// several replicas of Prometheus scrape it.
type cpuSeries struct {
	labels      model.Metric
	values      []int16 // from 0 to telemetry.CPUScale
	firstSample int
	lastSample  int
}

// host holds everything fetched for one value of the host label.
type host struct {
	series     map[model.Fingerprint]*cpuSeries
	up         []int8 // 0 or 1; nil if the up query has no series for the host
	peakMemory uint16
	capacity   spec.Ratio // 0 stands for 1
	// podID is a pod's namespace and name. Its host label also depends on the other workloads' names.
	podID string
	// hasBooted is set if the host is known to have started before the window.
	hasBooted bool

	name string  // set by resolveTopology
	cpu  []int16 // set by resolveTopology
}

type hostTable struct {
	server   *server
	byLabel  map[model.LabelValue]*host
	jobs     map[model.LabelValue]bool // the job labels of the CPU series
	upOnly   []string                  // targets of those jobs that have no CPU series
	included []*host                   // set by resolveTopology
	isStale  map[int]bool              // by sample; see fetchStaleSamples
	// mergedLabels holds those whose host is in byLabel with the port.
	mergedLabels []model.LabelValue
}

func newHostTable(server *server) *hostTable {
	return &hostTable{server: server, byLabel: map[model.LabelValue]*host{}, jobs: map[model.LabelValue]bool{}, isStale: map[int]bool{}}
}

func fetchHosts(ctx context.Context, server *server) (*hostTable, error) {
	options := server.options
	labelValues, err := server.fetchLabelValues(ctx, options.Selector, options.HostLabel, options.CPUQuery, options.UpQuery)
	if err != nil {
		return nil, err
	}
	table := newHostTable(server)
	err = server.fetchRange(ctx, &rangeQuery{flag: "--cpu-query", expression: options.CPUQuery, addSeries: table.addCPUSeries}, labelValues)
	if err != nil {
		return nil, err
	}
	if len(table.byLabel) == 0 {
		return nil, spec.Errorf("", 0, "--cpu-query %q with --selector %q returned no samples from %v to %v; for pods, use --preset %s",
			options.CPUQuery, options.Selector, server.window.SampleTime(0), server.window.EndTime(), PresetKubernetes)
	}
	if options.UpQuery != "" {
		err = server.fetchRange(ctx, &rangeQuery{flag: "--up-query", expression: options.UpQuery, addSeries: table.addUpSeries}, labelValues)
	}
	// The timestamp of any expression but a plain selector is that of its evaluation, so `up` is checked too.
	for _, expression := range slices.Compact([]string{NewDefaultOptions().UpQuery, options.UpQuery}) {
		if options.UpQuery != "" && err == nil {
			err = table.fetchStaleSamples(ctx, expression, labelValues)
		}
	}
	if options.MemoryQuery != "" && err == nil {
		query := &rangeQuery{flag: "--memory-query", expression: options.MemoryQuery, isCoarse: true, includesEnd: true, addSeries: table.addMemorySeries}
		err = server.fetchRange(ctx, query, labelValues)
	}
	server.warnAboutNames("targets left out because they have no CPU samples", table.upOnly)
	table.mergeRelabeledHosts()
	return table, err
}

// mergeRelabeledHosts makes one host of the labels with and without the exporter's port, as a new relabeling rule leaves them.
func (t *hostTable) mergeRelabeledHosts() {
	for hostLabel, source := range t.byLabel {
		target := t.byLabel[hostLabel+nodeExporterPortSuffix]
		if target == nil {
			continue
		}
		maps.Copy(target.series, source.series)
		if target.peakMemory = max(target.peakMemory, source.peakMemory); target.up == nil {
			target.up = source.up
		}
		for sample, up := range source.up {
			target.up[sample] = max(target.up[sample], up)
		}
		t.mergedLabels = append(t.mergedLabels, hostLabel)
		delete(t.byLabel, hostLabel)
	}
}

// listFiniteValues yields the sample index and value of each finite point inside the window.
func (s *server) listFiniteValues(stream *model.SampleStream) iter.Seq2[int, float64] {
	window := s.window
	return func(yield func(int, float64) bool) {
		for _, point := range stream.Values {
			sample := int(math.Round(float64(int64(point.Timestamp)-window.StartUnixMilli) / float64(window.Interval)))
			value := float64(point.Value)
			if sample >= 0 && sample < window.SampleCount && !math.IsNaN(value) && !math.IsInf(value, 0) && !yield(sample, value) {
				return
			}
		}
	}
}

func (t *hostTable) getHostLabel(labels model.Metric) (model.LabelValue, error) {
	value := labels[model.LabelName(t.server.options.HostLabel)]
	if value == "" {
		return "", fmt.Errorf("label %q is missing; keep it in the query or set --host-label", t.server.options.HostLabel)
	}
	return value, nil
}

func (t *hostTable) addCPUSeries(stream *model.SampleStream) error {
	hostLabel, err := t.getHostLabel(stream.Metric)
	if err != nil {
		return err
	}
	var series *cpuSeries
	for sample, fraction := range t.server.listFiniteValues(stream) {
		if err := checkFraction(fraction); err != nil {
			return err
		}
		if series == nil {
			series = t.findOrAddSeries(hostLabel, stream.Metric)
		}
		// An idle counter can advance faster than the clock, which makes the utilization negative.
		series.values[sample] = int16(telemetry.QuantizeCPU(fraction))
		series.firstSample, series.lastSample = min(series.firstSample, sample), max(series.lastSample, sample)
	}
	return nil
}

func (t *hostTable) findOrAddSeries(hostLabel model.LabelValue, labels model.Metric) *cpuSeries {
	if t.byLabel[hostLabel] == nil {
		t.byLabel[hostLabel] = &host{series: map[model.Fingerprint]*cpuSeries{}}
	}
	series, fingerprint := t.byLabel[hostLabel].series, labels.Fingerprint()
	if series[fingerprint] == nil {
		sampleCount := t.server.window.SampleCount
		series[fingerprint] = &cpuSeries{labels: labels, values: slices.Repeat([]int16{missingValue}, sampleCount), firstSample: sampleCount}
		t.jobs[labels[model.JobLabel]] = true
	}
	return series[fingerprint]
}

// addUpSeries ignores the other exporters of a host. A host is up if any replica reached it.
func (t *hostTable) addUpSeries(stream *model.SampleStream) error {
	hostLabel, err := t.getHostLabel(stream.Metric)
	if err != nil {
		return err
	}
	if job := stream.Metric[model.JobLabel]; job != "" && !t.jobs[""] && !t.jobs[job] {
		return nil
	}
	target := t.byLabel[hostLabel]
	if target == nil {
		t.upOnly = append(t.upOnly, string(hostLabel))
		return nil
	}
	for sample, value := range t.server.listFiniteValues(stream) {
		if value != 0 && value != 1 {
			return fmt.Errorf("value %v is not 0 or 1", value)
		}
		if target.up == nil {
			target.up = slices.Repeat([]int8{missingValue}, t.server.window.SampleCount)
		}
		target.up[sample] = max(target.up[sample], int8(value))
	}
	return nil
}

func (t *hostTable) addMemorySeries(stream *model.SampleStream) error {
	hostLabel, err := t.getHostLabel(stream.Metric)
	target := t.byLabel[hostLabel]
	if target == nil {
		return err
	}
	for _, fraction := range t.server.listFiniteValues(stream) {
		if err := checkFraction(fraction); err != nil {
			return err
		}
		target.peakMemory = max(target.peakMemory, telemetry.QuantizeCPU(fraction))
	}
	return nil
}

func checkFraction(fraction float64) error {
	if fraction > 1+telemetry.CPUTolerance {
		return fmt.Errorf("value %v is outside the range 0 to 1; if the values are percentages, divide the query by 100", fraction)
	}
	return nil
}

// appendRows is a telemetry.Table's AppendRows. A range function repeats its last result for minutes
// after a target fails or is removed, whereas `up` changes at once, so `up` decides which CPU values count.
func (t *hostTable) appendRows(rows []telemetry.Row, sample int) []telemetry.Row {
	if t.isStale[sample] {
		return rows
	}
	unixMilli := t.server.window.SampleTime(sample).UnixMilli()
	for _, source := range t.included {
		up := int8(1)
		if source.up != nil {
			up = source.up[sample]
		}
		if cpu := source.cpu[sample]; up == 1 && cpu != missingValue {
			rows = append(rows, telemetry.Row{UnixMilli: unixMilli, Host: source.name, CPU: uint16(cpu), Memory: source.peakMemory})
		} else if up == 0 {
			rows = append(rows, telemetry.Row{UnixMilli: unixMilli, Host: source.name, IsDown: true})
		}
	}
	return rows
}
