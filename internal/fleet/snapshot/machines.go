package snapshot

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api/spec"
)

// Limits on a fleet with shared machines.
const (
	MaxMachineCount = 500_000
	MaxPoolCount    = 256
)

// HasMachines reports whether the fleet's hosts are instances on shared machines.
func (f *Fleet) HasMachines() bool { return len(f.Machines) > 0 }

// FindMachine returns the index in Fleet.Machines of the slot's recorded machine, if it has one.
func (s *Slot) FindMachine() (index int, isRecorded bool) {
	return int(s.MachineNumber) - 1, s.MachineNumber > 0
}

// encodeMachines returns the machines chunk, which has the encoding of the topology chunks.
func (f *Fleet) encodeMachines() []byte {
	buffer := appendIntegers(nil, len(f.Machines))
	for _, machine := range f.Machines {
		buffer = appendHost(buffer, machine)
	}
	for index := range f.Services {
		service := &f.Services[index]
		buffer = appendIntegers(buffer, int(service.Request))
		for slot := range service.Slots {
			buffer = appendIntegers(buffer, int(service.Slots[slot].MachineNumber))
		}
	}
	return buffer
}

// decodeMachines requires the slots of the services.
func (f *Fleet) decodeMachines(content []byte) error {
	r, budget := newTextChunkReader(content), MaxMachineCount
	f.Machines = readList(r, &budget, r.readHost)
	for index := range f.Services {
		service := &f.Services[index]
		service.Request = spec.Ratio(r.readInteger())
		for slot := range service.Slots {
			service.Slots[slot].MachineNumber = int32(r.readInteger())
		}
	}
	return r.checkEnd()
}

func (f *Fleet) validateMachines() error {
	if !f.HasMachines() {
		return nil
	}
	if len(f.Machines) > MaxMachineCount || len(f.Zones) > MaxPoolCount || len(f.Spares) > 0 {
		return fmt.Errorf("the fleet has %d machines, %d zones and %d spares; expected at most %d, %d and 0",
			len(f.Machines), len(f.Zones), len(f.Spares), MaxMachineCount, MaxPoolCount)
	}
	previousName, hasMachine := "", make([]bool, len(f.Zones))
	for _, machine := range f.Machines {
		if err := f.validateHost(machine, previousName); err != nil {
			return fmt.Errorf("machines: %w", err)
		}
		previousName, hasMachine[machine.Zone] = machine.Name, true
	}
	if zone := slices.Index(hasMachine, false); zone >= 0 {
		return fmt.Errorf("zone %q has hosts, but no machine", f.Zones[zone].Name)
	}
	for index := range f.Services {
		if err := f.validatePlacement(&f.Services[index]); err != nil {
			return err
		}
	}
	return nil
}

func (f *Fleet) validatePlacement(service *Service) error {
	if service.Request <= 0 || service.Request > MaxCapacity {
		return fmt.Errorf("service %q has request %v; expected above 0 and at most %v", service.Name, service.Request, MaxCapacity)
	}
	for index := range service.Slots {
		slot := &service.Slots[index]
		if machine, isRecorded := slot.FindMachine(); machine < -1 || machine >= len(f.Machines) || isRecorded && f.Machines[machine].Zone != slot.Zone {
			return fmt.Errorf("host %q has machine index %d, which is no machine of its zone", slot.Name, machine)
		}
	}
	return nil
}
