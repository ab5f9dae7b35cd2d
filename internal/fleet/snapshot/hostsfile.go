package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/fleet/csvtable"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

// HostRow is one row of hosts.csv. An empty Service marks a spare.
type HostRow struct {
	Host, Service, Zone, Rack, Region string
	Capacity                          spec.Ratio
	// Machine and Request apply only in a fleet with machines. Both are optional; Request is Capacity by default.
	Machine string
	Request spec.Ratio
}

// Inventory collects host rows in any order and checks that they are consistent.
type Inventory struct {
	rowsByHost, rowsByMachine map[string]HostRow
	// regionsByZone holds the sorted regions of the rows with a zone name, the empty one included.
	regionsByZone map[string][]string
}

// NewInventory returns an empty inventory.
func NewInventory() *Inventory {
	return &Inventory{rowsByHost: map[string]HostRow{}, rowsByMachine: map[string]HostRow{}, regionsByZone: map[string][]string{}}
}

// AddHost adds a row. A zone's region needs to be named in only one of its rows, unless
// several regions have a zone of that name.
func (v *Inventory) AddHost(row HostRow) error {
	_, isDuplicate := v.rowsByHost[row.Host]
	switch {
	case row.Host == "":
		return errors.New("host is empty")
	case isDuplicate:
		return fmt.Errorf("duplicate host %q", row.Host)
	case len(v.rowsByHost) == MaxHostCount:
		return fmt.Errorf("the fleet has more than %d hosts", MaxHostCount)
	}
	if len(v.rowsByMachine) > 0 {
		if err := v.completeInstanceRow(&row); err != nil {
			return err
		}
	}
	if err := v.addZone(row); err != nil {
		return err
	}
	v.rowsByHost[row.Host] = row
	return nil
}

func (v *Inventory) addZone(row HostRow) error {
	regions := v.regionsByZone[row.Zone]
	if index, found := slices.BinarySearch(regions, row.Region); !found {
		regions = slices.Insert(slices.Clone(regions), index, row.Region)
	}
	switch {
	case row.Zone == "":
		return fmt.Errorf("zone of host %q is empty", row.Host)
	case len(regions) > 2 && regions[0] == "":
		return fmt.Errorf("zone %q is in both region %q and region %q, so each of its rows needs a region", row.Zone, regions[1], regions[2])
	}
	v.regionsByZone[row.Zone] = regions
	return nil
}

// buildHost requires the zones of fleet.
func (v *Inventory) buildHost(fleet *Fleet, row HostRow) Host {
	zone, _ := fleet.FindZone(v.getZone(row.Zone, row.Region).Name)
	return Host{Name: row.Host, Zone: zone, Rack: row.Rack, Capacity: row.Capacity}
}

// getZone returns the zone of a row. If several regions have a zone of that name, it is called region/zone.
func (v *Inventory) getZone(name, region string) Zone {
	regions := v.regionsByZone[name]
	if len(regions) > 1 && regions[0] != "" {
		return Zone{region + "/" + name, region}
	}
	return Zone{name, regions[len(regions)-1]}
}

// BuildFleet returns the sorted zones, spares, machines and services of the inventory, without telemetry.
func (v *Inventory) BuildFleet() *Fleet {
	fleet := &Fleet{}
	for name, regions := range v.regionsByZone {
		for _, region := range regions {
			fleet.Zones = append(fleet.Zones, v.getZone(name, region))
		}
	}
	slices.SortFunc(fleet.Zones, func(a, b Zone) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(b.Region, a.Region)) })
	fleet.Zones = slices.CompactFunc(fleet.Zones, func(a, b Zone) bool { return a.Name == b.Name })
	slotsByService := map[string][]Slot{}
	for _, name := range slices.Sorted(maps.Keys(v.rowsByHost)) {
		row := v.rowsByHost[name]
		host := v.buildHost(fleet, row)
		if row.Service == "" {
			fleet.Spares = append(fleet.Spares, host)
		} else {
			slotsByService[row.Service] = append(slotsByService[row.Service], Slot{Host: host})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(slotsByService)) {
		fleet.Services = append(fleet.Services, Service{Name: name, Slots: slotsByService[name]})
	}
	v.placeInstances(fleet)
	return fleet
}

// findCaseCollisions lists the pairs of services, and of zones, whose names differ only in letter case.
func (f *Fleet) findCaseCollisions() (collisions []string) {
	var zoneNames []string
	for _, zone := range f.Zones {
		zoneNames = append(zoneNames, zone.Name)
	}
	for _, names := range [][]string{f.ServiceNames(), zoneNames} {
		namesByFolded := map[string]string{}
		for _, name := range names {
			folded := strings.ToLower(name)
			if other, found := namesByFolded[folded]; found {
				collisions = append(collisions, other+" and "+name)
			}
			namesByFolded[folded] = name
		}
	}
	return collisions
}

type hostColumns struct{ host, service, zone, rack, region, capacity, machine, request int }

var zoneColumnNames = []string{"zone", "availability_zone"}

// readHostsFile takes an empty machinesPath for a fleet without machines, whose columns machine and request it then ignores.
func readHostsFile(path, machinesPath string) (*Fleet, error) {
	inventory := NewInventory()
	if machinesPath != "" {
		if err := inventory.readMachinesFile(machinesPath); err != nil {
			return nil, err
		}
	}
	reader, err := csvtable.Open(path, telemetry.HostColumnNames...)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	columns := hostColumns{machine: -1, request: -1}
	err = reader.Header.BindColumns(
		csvtable.Column{Index: &columns.host, Names: telemetry.HostColumnNames, Required: true},
		csvtable.Column{Index: &columns.service, Names: []string{"service"}, Required: true},
		csvtable.Column{Index: &columns.zone, Names: zoneColumnNames, Required: true},
		csvtable.Column{Index: &columns.rack, Names: []string{"rack"}},
		csvtable.Column{Index: &columns.region, Names: []string{"region"}},
		csvtable.Column{Index: &columns.capacity, Names: []string{"capacity"}},
	)
	if err == nil && machinesPath != "" {
		err = reader.Header.BindColumns(
			csvtable.Column{Index: &columns.machine, Names: machineColumnNames}, csvtable.Column{Index: &columns.request, Names: []string{"request"}})
	}
	if err != nil {
		return nil, err
	}
	err = reader.VisitRecords(func(_ int, record csvtable.Record) error {
		row, err := columns.parseRow(record)
		if err != nil {
			return err
		}
		return inventory.AddHost(row)
	})
	if err != nil {
		return nil, err
	}
	fleet := inventory.BuildFleet()
	if len(fleet.Services) == 0 {
		return nil, reader.Header.Errorf("no row below the header has a host with a service")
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
	row.Capacity = spec.One
	if field := record.GetField(c.capacity); len(field) > 0 {
		if row.Capacity, err = parseRatio("capacity", field, MaxCapacity); err == nil && row.Capacity == 0 {
			err = fmt.Errorf("capacity of host %q is 0; expected a positive number", row.Host)
		}
	}
	if field := record.GetField(c.request); len(field) > 0 && err == nil {
		if row.Request, err = parseRatio("request", field, MaxCapacity); err == nil && row.Request == 0 {
			err = fmt.Errorf("request of host %q is 0; expected a positive number", row.Host)
		}
	}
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
