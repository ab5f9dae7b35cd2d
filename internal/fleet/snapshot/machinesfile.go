package snapshot

import "path/filepath"

var machineColumnNames = []string{"machine", "node"}

func (v *Inventory) readMachinesFile(path string) error {
	header, err := hostTable{nameColumns: machineColumnNames, hasMachines: true, addRow: v.AddMachine}.readRows(path)
	if err == nil && len(v.rowsByMachine) == 0 {
		return header.Errorf("no row below the header has a machine")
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
