package telemetry

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/kobaltline/twin/internal/fleet/csvtable"
)

// CPUTolerance is how far outside 0 to 1 a value is clamped instead of rejected. Rates computed
// from counters overshoot by this much when scrapes are late.
const CPUTolerance = 0.05

const memoryColumnName = "memory"

// noReading is no value of a reading.
const noReading = ^reading(0)

// recordParser converts the records of one goroutine to samples.
type recordParser struct {
	layout *layout
	sink   *sampleSink
	// readings is nil unless the source converts numbers itself. It is parallel to the current record, whose field holds
	// the value wherever the element is noReading.
	readings []reading

	// Sorted files repeat a timestamp in consecutive rows.
	previousTimestamp []byte
	previousUnixMilli int64
	// They also repeat an order of hosts. nextHosts holds the host that last followed each one, which saves a hash lookup.
	previousHost int32
	nextHosts    []int32
}

func (p *recordParser) parseRecord(_ int, record csvtable.Record) error {
	columns := p.layout
	if len(record) < columns.minFieldCount {
		return fmt.Errorf("the row starting with %.40q has %d fields; expected at least %d", record[0], len(record), columns.minFieldCount)
	}
	unixMilli, err := p.parseTime(record.GetField(columns.timestamp))
	if err != nil {
		return err
	}
	p.sink.rowCount++
	if columns.host < 0 {
		return p.parseHostColumns(unixMilli, record)
	}
	host, err := p.findHost(record[columns.host])
	if err != nil {
		return err
	}
	value, isPresent, err := p.parseUtilization(columns.cpuName, record, columns.cpu, columns.isPercent)
	if err != nil {
		return err
	}
	isUp, err := parseUp(record.GetField(columns.up))
	if err != nil {
		return err
	}
	if !isUp {
		value |= downFlag
	}
	if isPresent || !isUp {
		p.sink.addSample(sample{unixMilli, host, value, p.parseMemory(record)})
	}
	return nil
}

func (p *recordParser) findHost(field []byte) (host int32, err error) {
	names := p.sink.collector.hostIndex.names
	if p.nextHosts == nil {
		p.nextHosts = make([]int32, max(len(names), 1))
	}
	host = p.nextHosts[p.previousHost]
	if len(names) == 0 || names[host] != string(field) {
		host, err = p.sink.collector.findHost(field)
	}
	if err == nil {
		p.nextHosts[p.previousHost], p.previousHost = host, host
	}
	return host, err
}

// parseMemory tolerates any value, because exports often have a column of that name in bytes.
func (p *recordParser) parseMemory(record csvtable.Record) uint16 {
	if p.layout.memory < 0 || p.sink.hasInvalidMemory {
		return 0
	}
	memory, _, err := p.parseUtilization(memoryColumnName, record, p.layout.memory, p.layout.isMemoryPercent)
	p.sink.hasInvalidMemory = err != nil
	return uint16(memory)
}

func (p *recordParser) parseHostColumns(unixMilli int64, record csvtable.Record) error {
	for _, column := range p.layout.hostColumns {
		value, isPresent, err := p.parseUtilization(column.name, record, column.index, column.isPercent)
		if err != nil {
			return err
		}
		if isPresent {
			p.sink.addSample(sample{unixMilli, column.host, value, 0})
		}
	}
	return nil
}

func (p *recordParser) parseTime(field []byte) (int64, error) {
	if len(field) > 0 && bytes.Equal(field, p.previousTimestamp) {
		return p.previousUnixMilli, nil
	}
	unixMilli, hasZone, err := parseTimestamp(field)
	if err != nil {
		return 0, err
	}
	if unixMilli > p.sink.collector.options.LatestTime.UnixMilli() {
		return 0, fmt.Errorf("timestamp %q (%s) is in the future; a time without an offset is read as UTC",
			field, time.UnixMilli(unixMilli).UTC().Format(time.RFC3339))
	}
	p.sink.hasZonelessTime = p.sink.hasZonelessTime || !hasZone
	p.previousTimestamp, p.previousUnixMilli = append(p.previousTimestamp[:0], field...), unixMilli
	return unixMilli, nil
}

func (p *recordParser) parseUtilization(column string, record csvtable.Record, index int, isPercentColumn bool) (value reading, isPresent bool, err error) {
	if index < len(p.readings) && p.readings[index] != noReading {
		return p.readings[index], true, nil
	}
	field := record.GetField(index)
	if len(field) == 0 || (field[0] < '0' || field[0] > '9') && csvtable.IsMissingValue(field) {
		return 0, false, nil
	}
	fraction, isPercent, err := csvtable.ParseNumber(column, field, 100)
	if err != nil {
		return 0, false, err
	}
	if isPercent = isPercent || isPercentColumn; isPercent {
		fraction /= 100
	}
	if fraction < 0 || fraction > 1 {
		if fraction < -CPUTolerance || fraction > 1+CPUTolerance {
			return 0, false, p.describeRangeError(column, field, isPercent)
		}
		if column != memoryColumnName {
			p.sink.clampedCount++
		}
	}
	return reading(QuantizeCPU(fraction)), true, nil
}

// QuantizeCPU clamps a utilization to the range 0 to 1 and rounds it to a sample value.
func QuantizeCPU(fraction float64) uint16 {
	// The conversion prevents a fused multiply-add, and the epsilon rounds a decimal tie the same
	// way whether it was written as a fraction or as a percentage.
	return uint16(float64(min(max(fraction, 0), 1)*CPUScale) + (0.5 + 1e-9))
}

func (p *recordParser) describeRangeError(column string, field []byte, isPercent bool) error {
	if isPercent {
		return fmt.Errorf("%s %.40q is outside the range 0 to 100 percent", column, field)
	}
	fix := `rename the column to "cpu_percent"`
	if p.layout.host < 0 {
		fix = `end each value with "%" or each column name with "(%)"`
	}
	return fmt.Errorf("%s %.40q is outside the range 0 to 1; if the values are percentages, %s", column, field, fix)
}

func parseUp(field []byte) (bool, error) {
	if len(field) == 0 || string(field) == "1" || csvtable.IsMissingValue(field) {
		return true, nil
	}
	switch strings.ToLower(string(field)) {
	case "true", "t", "yes", "up":
		return true, nil
	case "false", "f", "no", "down":
		return false, nil
	}
	value, err := strconv.ParseFloat(strings.Replace(string(field), ",", ".", 1), 64)
	if err != nil || value != 0 && value != 1 {
		return false, fmt.Errorf("up %.40q is not 0 or 1", field)
	}
	return value == 1, nil
}
