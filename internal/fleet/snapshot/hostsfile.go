package snapshot

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/csvtable"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

type hostColumns struct{ host, service, zone, rack, region, capacity, machine, request int }

// hostTable describes hosts.csv or machines.csv.
type hostTable struct {
	// nameColumns are the accepted names of the column that identifies a row.
	nameColumns []string
	// A table of machines has no services, and requires capacities. Only one with placements has the columns machine and request.
	hasMachines, hasPlacements bool
	addRow                     func(HostRow) error
}

// readRows passes each row of the file at path to addRow.
func (t hostTable) readRows(path string) (header csvtable.Header, err error) {
	reader, err := csvtable.Open(path, t.nameColumns...)
	if err != nil {
		return header, err
	}
	defer reader.Close()
	columns := hostColumns{service: -1, machine: -1, request: -1}
	bindings := []csvtable.Column{{Index: &columns.host, Names: t.nameColumns, Required: true}}
	if !t.hasMachines {
		bindings = append(bindings, csvtable.Column{Index: &columns.service, Names: []string{"service"}, Required: true})
	}
	bindings = append(bindings,
		csvtable.Column{Index: &columns.zone, Names: []string{"zone", "availability_zone"}, Required: true},
		csvtable.Column{Index: &columns.rack, Names: []string{"rack"}},
		csvtable.Column{Index: &columns.region, Names: []string{"region"}},
		csvtable.Column{Index: &columns.capacity, Names: []string{"capacity"}, Required: t.hasMachines},
	)
	if t.hasPlacements {
		bindings = append(bindings,
			csvtable.Column{Index: &columns.machine, Names: machineColumnNames}, csvtable.Column{Index: &columns.request, Names: []string{"request"}})
	}
	if err := reader.Header.BindColumns(bindings...); err != nil {
		return header, err
	}
	return reader.Header, reader.VisitRecords(func(_ int, record csvtable.Record) error {
		row, err := columns.parseRow(record)
		if err != nil {
			return err
		}
		if t.hasMachines && len(record.GetField(columns.capacity)) == 0 {
			return fmt.Errorf("capacity of machine %q is empty", row.Host)
		}
		return t.addRow(row)
	})
}

// readHostsFile takes an empty machinesPath for a fleet without machines, whose columns machine and request it then ignores.
func readHostsFile(path, machinesPath string) (*Fleet, error) {
	inventory := NewInventory()
	if machinesPath != "" {
		if err := inventory.readMachinesFile(machinesPath); err != nil {
			return nil, err
		}
	}
	header, err := hostTable{nameColumns: telemetry.HostColumnNames, hasPlacements: machinesPath != "", addRow: inventory.AddHost}.readRows(path)
	if err != nil {
		return nil, err
	}
	fleet := inventory.BuildFleet()
	if len(fleet.Services) == 0 {
		return nil, header.Errorf("no row below the header has a host with a service")
	}
	if len(fleet.Services) > MaxServiceCount {
		return nil, spec.Errorf(path, 0, "the fleet has %d services; the limit is %d", len(fleet.Services), MaxServiceCount)
	}
	if err := fleet.validateMachines(); err != nil {
		return nil, spec.Errorf(path, 0, "%v", err)
	}
	return fleet, nil
}

func (c *hostColumns) parseRow(record csvtable.Record) (row HostRow, err error) {
	names := [...]struct {
		column string
		index  int
		value  *string
	}{
		{"host", c.host, &row.Host}, {"service", c.service, &row.Service}, {"zone", c.zone, &row.Zone},
		{"rack", c.rack, &row.Rack}, {"region", c.region, &row.Region}, {"machine", c.machine, &row.Machine},
	}
	for _, name := range names {
		if *name.value, err = csvtable.ParseName(name.column, record.GetField(name.index)); err != nil {
			return row, err
		}
	}
	for _, name := range names {
		if name.index == 0 && strings.HasPrefix(*name.value, "#") {
			return row, fmt.Errorf("%s %.80q begins with #, but CSV has no comments; delete the row or the #", name.column, *name.value)
		}
	}
	parseSize := func(column string, index int, size *spec.Ratio) (err error) {
		if field := record.GetField(index); len(field) > 0 {
			if *size, err = parseRatio(column, field, MaxCapacity); err == nil && *size == 0 {
				err = fmt.Errorf("%s of host %q is 0; expected a positive number", column, row.Host)
			}
		}
		return err
	}
	row.Capacity = spec.One
	err = cmp.Or(parseSize("capacity", c.capacity, &row.Capacity), parseSize("request", c.request, &row.Request))
	return row, err
}

// parseRatio reads a number or a percentage from 0 to maximum.
func parseRatio(column string, field []byte, maximum spec.Ratio) (spec.Ratio, error) {
	value, isPercent, err := csvtable.ParseNumber(column, field, maximum.Float64())
	if err != nil {
		return 0, err
	}
	if isPercent {
		value /= 100
	}
	if value < 0 || value > maximum.Float64() {
		return 0, fmt.Errorf("%s %.40q is outside the range 0 to %v", column, field, maximum)
	}
	return RoundToRatio(value), nil
}

// RoundToRatio returns the nearest fixed-point number.
func RoundToRatio(value float64) spec.Ratio { return spec.Ratio(math.Round(value * float64(spec.One))) }
