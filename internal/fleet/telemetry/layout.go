package telemetry

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/csvtable"
)

var (
	// TimestampColumnNames lists the accepted names of a column of times, in order of preference.
	TimestampColumnNames = []string{"timestamp", "time", "datetime"}
	// HostColumnNames lists the accepted names of a column of host names, in order of preference.
	HostColumnNames = []string{"host", "hostname", "instance"}

	hostLabelPattern     = regexp.MustCompile(`\b(?:host|hostname|instance)="([^"]*)"`)
	percentSuffixPattern = regexp.MustCompile(`\s*(?:\(%\)|\[%\]|%)$`)
)

// layout maps the columns of a file: either one sample per row, or one column per host.
type layout struct {
	timestamp int

	host, cpu, up int
	cpuName       string
	isPercent     bool

	memory          int
	isMemoryPercent bool

	hostColumns []hostColumn
	// minFieldCount is the number of fields below which a row counts as truncated.
	minFieldCount int
}

type hostColumn struct {
	name      string
	index     int
	host      int32
	isPercent bool
}

func bindLayout(header *csvtable.Header, samples *collector) (*layout, error) {
	columns := &layout{cpuName: "cpu"}
	var cpuPercent, memoryPercent int
	err := header.BindColumns(
		csvtable.Column{Index: &columns.timestamp, Names: TimestampColumnNames, Required: true},
		csvtable.Column{Index: &columns.host, Names: HostColumnNames},
		csvtable.Column{Index: &columns.cpu, Names: []string{"cpu"}},
		csvtable.Column{Index: &cpuPercent, Names: []string{"cpu_percent"}},
		csvtable.Column{Index: &columns.up, Names: []string{"up"}},
		csvtable.Column{Index: &columns.memory, Names: []string{memoryColumnName}},
		csvtable.Column{Index: &memoryPercent, Names: []string{"memory_percent"}},
	)
	if err != nil {
		return nil, err
	}
	headerText := strings.Join(header.Columns[:min(len(header.Columns), 10)], ",")
	switch hasCPU := max(columns.cpu, cpuPercent) >= 0; {
	case columns.host < 0 && !hasCPU:
		return columns, columns.bindHostColumns(header, samples)
	case columns.host < 0:
		return nil, header.Errorf(`required column "host" is missing; the header is %.200q`, headerText)
	case !hasCPU:
		return nil, header.Errorf(`required column "cpu" (0 to 1) or "cpu_percent" (0 to 100) is missing; the header is %.200q`, headerText)
	case columns.cpu >= 0 && cpuPercent >= 0:
		return nil, header.Errorf(`the header has both "cpu" and "cpu_percent"; keep one`)
	case cpuPercent >= 0:
		columns.cpu, columns.cpuName, columns.isPercent = cpuPercent, "cpu_percent", true
	}
	if columns.memory < 0 {
		columns.memory, columns.isMemoryPercent = memoryPercent, true
	}
	columns.minFieldCount = max(columns.timestamp, columns.host, columns.cpu) + 1
	return columns, nil
}

func (l *layout) bindHostColumns(header *csvtable.Header, samples *collector) error {
	for index, column := range header.Columns {
		if index == l.timestamp || column == "" {
			continue
		}
		name := percentSuffixPattern.ReplaceAllString(column, "")
		isPercent := name != column
		if label := hostLabelPattern.FindStringSubmatch(name); label != nil {
			name, isPercent = label[1], isPercent || strings.HasPrefix(name, "cpu_percent{")
		}
		if host, found := samples.hostIndex.FindHost([]byte(name)); found {
			l.hostColumns = append(l.hostColumns, hostColumn{"cpu of " + name, index, host, isPercent})
		} else {
			samples.ignoredColumns = append(samples.ignoredColumns, fmt.Sprintf("%.80q", column))
		}
	}
	if len(l.hostColumns) == 0 {
		return header.Errorf(`expected "host" and "cpu" columns, or one column for each host in hosts.csv; unknown columns: %s`,
			SummarizeNames(samples.ignoredColumns))
	}
	return nil
}

func (c *collector) findHost(field []byte) (int32, error) {
	if host, found := c.hostIndex.FindHost(field); found {
		return host, nil
	}
	name, err := csvtable.ParseName("host", field)
	if err != nil {
		return 0, err
	}
	if name == "" {
		return 0, errors.New("host is empty")
	}
	return 0, fmt.Errorf("host %q is not in hosts.csv%s", name, spec.SuggestName(name, slices.Concat(c.options.Hosts, c.options.Spares)))
}

// getUtilizationScale returns the sample value of a 1 in a column of utilizations, and 0 for any other column.
func (l *layout) getUtilizationScale(index int) float64 {
	var isPercent bool
	switch position := slices.IndexFunc(l.hostColumns, func(column hostColumn) bool { return column.index == index }); {
	case position >= 0:
		isPercent = l.hostColumns[position].isPercent
	case l.host >= 0 && index == l.cpu:
		isPercent = l.isPercent
	case l.host >= 0 && index == l.memory:
		isPercent = l.isMemoryPercent
	default:
		return 0
	}
	if isPercent {
		return CPUScale / 100
	}
	return CPUScale
}
