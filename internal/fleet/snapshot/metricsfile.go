package snapshot

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/csvtable"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

// noTimestamp is the time of a row that holds for the whole recording.
const noTimestamp = -1

type metricsRow struct {
	MetricsPoint
	unixMilli int64
	line      int
}

// metricsParser accumulates the rows of service_metrics.csv that fall inside the window.
type metricsParser struct {
	service, timestamp, rate, p50, p99, errorRate int // column indexes

	window        Window
	services      *serviceColumn
	rowsByService [][]metricsRow
	isListed      []bool // by service; also set by a row outside the window
	decimalMarks  csvtable.DecimalMarks
}

// readMetricsFile sets the services' Metrics, and adds warnings to coverage. It requires the window.
func (f *Fleet) readMetricsFile(path string, coverage *telemetry.Coverage) error {
	reader, err := csvtable.Open(path, "service")
	if err != nil {
		return err
	}
	defer reader.Close()
	parser := &metricsParser{
		window: f.Window, services: newServiceColumn(f),
		rowsByService: make([][]metricsRow, len(f.Services)), isListed: make([]bool, len(f.Services)),
	}
	err = reader.Header.BindColumns(
		csvtable.Column{Index: &parser.service, Names: []string{"service"}, Required: true},
		csvtable.Column{Index: &parser.rate, Names: []string{"requests_per_second", "rps"}, Required: true},
		csvtable.Column{Index: &parser.p50, Names: []string{"latency_p50_ms"}, Required: true},
		csvtable.Column{Index: &parser.p99, Names: []string{"latency_p99_ms"}, Required: true},
		csvtable.Column{Index: &parser.timestamp, Names: telemetry.TimestampColumnNames},
		csvtable.Column{Index: &parser.errorRate, Names: []string{"error_rate"}},
	)
	if err == nil {
		err = cmp.Or(reader.VisitRecords(parser.addRow), parser.decimalMarks.Check(path, &reader.Header))
	}
	if err != nil {
		return err
	}
	var outdatedServices []string
	for index, rows := range parser.rowsByService {
		measurements, err := sortMeasurements(path, f.Services[index].Name, rows)
		if err != nil {
			return err
		}
		f.Services[index].SetMetrics(f.Window, measurements)
		if len(rows) == 0 && parser.isListed[index] {
			outdatedServices = append(outdatedServices, f.Services[index].Name)
		}
	}
	coverage.AddWarning("services whose metrics are ignored because they have no request rate in the recording's window", outdatedServices)
	coverage.AddWarning("services whose metrics are ignored because they have no recorded host", parser.services.listAbsent())
	return nil
}

func (p *metricsParser) addRow(line int, record csvtable.Record) error {
	service, err := p.services.parseService("service", record.GetField(p.service))
	if err != nil {
		return err
	}
	point, isMeasured, err := p.parseValues(line, record)
	if err != nil || !isMeasured || service == absentService {
		return err
	}
	p.isListed[service] = true
	row := metricsRow{point, noTimestamp, line}
	if field := record.GetField(p.timestamp); len(field) > 0 {
		parsed, err := telemetry.ParseTime(string(field))
		if err != nil {
			return err
		}
		row.unixMilli = parsed.UnixMilli()
		offset := spec.Duration(row.unixMilli-p.window.StartUnixMilli) + p.window.Interval/2
		if offset < 0 || offset >= p.window.Duration() || csvtable.IsMissingValue(record.GetField(p.rate)) {
			return nil
		}
		row.FirstSample = int(offset / p.window.Interval)
	}
	p.rowsByService[service] = append(p.rowsByService[service], row)
	return nil
}

// parseValues reports whether any field of the row has a value.
func (p *metricsParser) parseValues(line int, record csvtable.Record) (point MetricsPoint, isMeasured bool, err error) {
	parseValue := func(column, unit string, index int, maximum spec.Ratio) (value spec.Ratio) {
		if field := record.GetField(index); err == nil && !csvtable.IsMissingValue(field) {
			isMeasured = true
			field = bytes.TrimSuffix(field, []byte(unit))
			value, err = parseRatio(column, field, maximum)
			p.decimalMarks.AddNumber(line, column, field)
		}
		return value
	}
	point.RequestsPerSecond = parseValue("requests_per_second", "req/s", p.rate, maxMetric)
	point.LatencyP50Millis = parseValue("latency_p50_ms", "ms", p.p50, maxMetric)
	point.LatencyP99Millis = parseValue("latency_p99_ms", "ms", p.p99, maxMetric)
	point.ErrorRate = parseValue("error_rate", "", p.errorRate, spec.One)
	if err == nil && point.LatencyP99Millis > 0 && point.LatencyP99Millis < point.LatencyP50Millis {
		err = fmt.Errorf("latency_p99_ms (%v) is below latency_p50_ms (%v)", point.LatencyP99Millis, point.LatencyP50Millis)
	}
	return point, isMeasured, err
}

// sortMeasurements returns one service's points in the order of time. It refuses two rows for one time that differ.
func sortMeasurements(path, service string, rows []metricsRow) (measurements []MetricsPoint, err error) {
	slices.SortStableFunc(rows, func(a, b metricsRow) int { return cmp.Compare(a.unixMilli, b.unixMilli) })
	for index, row := range rows {
		previous := rows[max(index-1, 0)]
		switch {
		case index == 0 || previous.unixMilli != row.unixMilli && previous.unixMilli != noTimestamp:
			measurements = append(measurements, row.MetricsPoint)
		case previous.unixMilli != row.unixMilli:
			return nil, spec.Errorf(path, previous.line, "timestamp is empty, but service %q has one on line %d", service, row.line)
		case previous.MetricsPoint != row.MetricsPoint:
			return nil, spec.Errorf(path, row.line, "service %q has other values for the same time on line %d", service, previous.line)
		}
	}
	return measurements, nil
}

// WriteServiceMetrics writes service_metrics.csv into directory, or removes it if no service has metrics.
func (f *Fleet) WriteServiceMetrics(directory string) error {
	path := filepath.Join(directory, MetricsFileName)
	if !hasMetrics(f.Services) {
		return RemoveFile(path)
	}
	rows := [][]string{{"service", "requests_per_second", "latency_p50_ms", "latency_p99_ms", "error_rate", "timestamp"}}
	for _, service := range f.Services {
		for _, point := range service.Metrics {
			timestamp := ""
			if len(service.Metrics) > 1 {
				timestamp = strconv.FormatInt(f.SampleTime(point.FirstSample).Unix(), 10)
			}
			rows = append(rows, []string{
				service.Name, point.RequestsPerSecond.String(), point.LatencyP50Millis.String(), point.LatencyP99Millis.String(),
				point.ErrorRate.String(), timestamp,
			})
		}
	}
	return writeCSV(path, rows)
}

// RemoveFile removes a file of a fleet directory, if it exists.
func RemoveFile(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
