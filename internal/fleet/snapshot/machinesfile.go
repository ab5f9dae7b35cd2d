package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/csvtable"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

var machineColumnNames = []string{"machine", "node"}

// AddMachine adds a row of machines.csv, whose Host is the machine's name. All machines must precede the first host.
func (v *Inventory) AddMachine(row HostRow) error {
	_, isDuplicate := v.rowsByMachine[row.Host]
	switch {
	case row.Host == "":
		return errors.New("machine is empty")
	case isDuplicate:
		return fmt.Errorf("duplicate machine %q", row.Host)
	case len(v.rowsByMachine) == MaxMachineCount:
		return fmt.Errorf("the fleet has more than %d machines", MaxMachineCount)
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

func (v *Inventory) readMachinesFile(path string) error {
	reader, err := csvtable.Open(path, machineColumnNames...)
	if err != nil {
		return err
	}
	defer reader.Close()
	columns := hostColumns{service: -1, machine: -1, request: -1}
	err = reader.Header.BindColumns(
		csvtable.Column{Index: &columns.host, Names: machineColumnNames, Required: true},
		csvtable.Column{Index: &columns.zone, Names: zoneColumnNames, Required: true},
		csvtable.Column{Index: &columns.rack, Names: []string{"rack"}},
		csvtable.Column{Index: &columns.region, Names: []string{"region"}},
		csvtable.Column{Index: &columns.capacity, Names: []string{"capacity"}, Required: true},
	)
	if err != nil {
		return err
	}
	err = reader.VisitRecords(func(_ int, record csvtable.Record) error {
		row, err := columns.parseRow(record)
		if err != nil {
			return err
		}
		if len(record.GetField(columns.capacity)) == 0 {
			return fmt.Errorf("capacity of machine %q is empty", row.Host)
		}
		return v.AddMachine(row)
	})
	if err == nil && len(v.rowsByMachine) == 0 {
		return reader.Header.Errorf("no row below the header has a machine")
	}
	return err
}

// writeMachines writes machines.csv into directory, unless the fleet has no machines.
func (f *Fleet) writeMachines(directory string) error {
	if !f.HasMachines() {
		return nil
	}
	rows := [][]string{{"machine", "zone", "rack", "region", "capacity"}}
	for _, machine := range f.Machines {
		zone := f.Zones[machine.Zone]
		rows = append(rows, []string{machine.Name, zone.Name, machine.Rack, zone.Region, machine.Capacity.String()})
	}
	return writeCSV(filepath.Join(directory, MachinesFileName), rows)
}

// formatPlacement returns the fields machine and request of hosts.csv, or none if the fleet has no machines.
func (f *Fleet) formatPlacement(service *Service, slot *Slot) []string {
	if !f.HasMachines() {
		return nil
	}
	if index, isRecorded := slot.FindMachine(); isRecorded {
		return []string{f.Machines[index].Name, service.Request.String()}
	}
	return []string{"", service.Request.String()}
}
