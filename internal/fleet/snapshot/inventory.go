package snapshot

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/kobaltline/twin/api/spec"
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
	if err := checkNewName("host", row.Host, v.rowsByHost, MaxHostCount); err != nil {
		return err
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

// AddMachine adds a row of machines.csv, whose Host is the machine's name. All machines must precede the first host.
func (v *Inventory) AddMachine(row HostRow) error {
	if err := checkNewName("machine", row.Host, v.rowsByMachine, MaxMachineCount); err != nil {
		return err
	}
	if err := v.addZone(row); err != nil {
		return err
	}
	if len(v.regionsByZone) > MaxPoolCount {
		return fmt.Errorf("the machines are in more than %d zones", MaxPoolCount)
	}
	v.rowsByMachine[row.Host] = row
	return nil
}

// completeInstanceRow checks a host against the machines, and gives it the rack and the region of its own.
func (v *Inventory) completeInstanceRow(row *HostRow) error {
	machine, isKnown := v.rowsByMachine[row.Machine]
	switch {
	case row.Service == "":
		return fmt.Errorf("host %q has no service; a fleet with %s has no spares, so list idle machines there", row.Host, MachinesFileName)
	case row.Machine != "" && !isKnown:
		return fmt.Errorf("machine %q of host %q is not in %s; add it there, or leave the field empty", row.Machine, row.Host, MachinesFileName)
	case isKnown && (row.Zone != machine.Zone || row.Region != "" && machine.Region != "" && row.Region != machine.Region):
		return fmt.Errorf("host %q is in zone %q and region %q, but its machine %q is in zone %q and region %q",
			row.Host, row.Zone, row.Region, row.Machine, machine.Zone, machine.Region)
	case v.regionsByZone[row.Zone] == nil:
		return fmt.Errorf("zone %q of host %q has no machine in %s", row.Zone, row.Host, MachinesFileName)
	}
	row.Rack, row.Region = cmp.Or(machine.Rack, row.Rack), cmp.Or(machine.Region, row.Region)
	row.Request = cmp.Or(row.Request, row.Capacity)
	return nil
}

// checkNewName returns an error unless name may be added to rows. kind is "host" or "machine".
func checkNewName(kind, name string, rows map[string]HostRow, maxCount int) error {
	switch _, isDuplicate := rows[name]; {
	case name == "":
		return fmt.Errorf("%s is empty", kind)
	case isDuplicate:
		return fmt.Errorf("duplicate %s %q", kind, name)
	case len(rows) == maxCount:
		return fmt.Errorf("the fleet has more than %d %ss", maxCount, kind)
	}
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

// placeInstances adds the machines to fleet, and the placement and the mean request of each service.
func (v *Inventory) placeInstances(fleet *Fleet) {
	numbers := make(map[string]int32, len(v.rowsByMachine))
	for _, name := range slices.Sorted(maps.Keys(v.rowsByMachine)) {
		fleet.Machines = append(fleet.Machines, v.buildHost(fleet, v.rowsByMachine[name]))
		numbers[name] = int32(len(fleet.Machines))
	}
	for index := 0; index < len(fleet.Services) && fleet.HasMachines(); index++ {
		service := &fleet.Services[index]
		for slot := range service.Slots {
			row := v.rowsByHost[service.Slots[slot].Name]
			service.Slots[slot].MachineNumber = numbers[row.Machine]
			service.Request += row.Request
		}
		service.Request /= spec.Ratio(len(service.Slots))
	}
}

// findSimilarNames lists the pairs of services, and of zones, of which one name may be a typing error of the other.
func (f *Fleet) findSimilarNames() (collisions []string) {
	var zoneNames []string
	for _, zone := range f.Zones {
		zoneNames = append(zoneNames, zone.Name)
	}
	for _, pair := range slices.Concat(spec.ListSimilarNames(f.ServiceNames()), spec.ListSimilarNames(zoneNames)) {
		collisions = append(collisions, pair[0]+" and "+pair[1])
	}
	return collisions
}
