package generator

import (
	"fmt"
	"math/rand/v2"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// requestChoices holds the requests of a service's instances, in standard hosts.
var requestChoices = []spec.Ratio{spec.One / 2, spec.One, spec.One, spec.One * 3 / 2}

// getAllocationPercent returns the part of the machines that all recorded instances would request together.
func (p Profile) getAllocationPercent() spec.Ratio {
	if p == ProfileCalm {
		return 70
	}
	return 98
}

// listMachineSettings returns the defaults of a fleet with machines that differ from twin's.
func (p Profile) listMachineSettings() map[string]string {
	settings := map[string]string{"platform.provision_time": "30s", "disruption_budget": "0.25"}
	if p != ProfileCalm {
		settings["node_autoscaler.min_utilization"] = "0.8"
	}
	return settings
}

// placeOnMachines adds options.MachineCount machines of one size to inventory, and gives each of hosts a request and
// a machine of its zone. Each machine gets one instance before any gets another, so a service's are apart.
func placeOnMachines(inventory *snapshot.Inventory, hosts []snapshot.HostRow, zoneCount int, options Options) error {
	random := rand.New(rand.NewPCG(options.Seed, 1))
	var request, totalRequest, capacity spec.Ratio
	for index := range hosts {
		if index == 0 || hosts[index].Service != hosts[index-1].Service {
			request = requestChoices[random.IntN(len(requestChoices))]
		}
		hosts[index].Request, totalRequest, capacity = request, totalRequest+request, max(capacity, request)
	}
	const capacityStep = spec.One / 100
	capacity = max(capacity, (totalRequest*100/options.Profile.getAllocationPercent()/spec.Ratio(options.MachineCount)/capacityStep+1)*capacityStep)
	// Hosts and machines take the zones in the same rotation.
	machinesByZone := make([][]snapshot.HostRow, zoneCount)
	for index := range options.MachineCount {
		zone, rackCount := index%zoneCount, max(minRacksPerZone, options.MachineCount/zoneCount/hostsPerRack)
		machine := snapshot.HostRow{
			Host: fmt.Sprintf("machine-%06d", index+1), Zone: hosts[zone].Zone, Region: hosts[zone].Region, Capacity: capacity,
			Rack: fmt.Sprintf("%s-r%d", hosts[zone].Zone, random.IntN(rackCount)+1),
		}
		machinesByZone[zone] = append(machinesByZone[zone], machine)
		if err := inventory.AddMachine(machine); err != nil {
			return err
		}
	}
	for index := range hosts {
		machines := machinesByZone[index%zoneCount]
		position := index / zoneCount % len(machines)
		if position == 0 {
			random.Shuffle(len(machines), func(a, b int) { machines[a], machines[b] = machines[b], machines[a] })
		}
		hosts[index].Machine = machines[position].Host
	}
	return nil
}
