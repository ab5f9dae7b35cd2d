package generator

import (
	"fmt"
	"math/rand/v2"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

const (
	zonesPerRegion   = 3
	hostsPerRack     = 40
	minRacksPerZone  = 4
	minSparesPerZone = 4
	// minMultiRegionHostCount is the fleet size from which there is a second region.
	minMultiRegionHostCount = 2000
	// newHardwareCapacity is the capacity of a quarter of the hosts of some services.
	newHardwareCapacity = spec.One * 3 / 2
)

func listRegions(hostCount int) []string {
	if hostCount >= minMultiRegionHostCount {
		return []string{"east", "west"}
	}
	return []string{"east"}
}

// placeHosts spreads each service and the spares over the zones round-robin, and over racks at random.
func placeHosts(random *rand.Rand, services []*serviceTraits, options Options) (*snapshot.Inventory, error) {
	hostCount, regions := options.HostCount, listRegions(options.HostCount)
	zoneCount := len(regions) * zonesPerRegion
	rackCount := max(minRacksPerZone, hostCount/zoneCount/hostsPerRack)
	var hosts []snapshot.HostRow
	addHost := func(name, serviceName string, capacity spec.Ratio) {
		region := regions[len(hosts)%len(regions)]
		zone := fmt.Sprintf("%s-%d", region, len(hosts)/len(regions)%zonesPerRegion+1)
		hosts = append(hosts, snapshot.HostRow{
			Host: name, Service: serviceName, Zone: zone, Region: region, Capacity: capacity,
			Rack: fmt.Sprintf("%s-r%d", zone, random.IntN(rackCount)+1),
		})
	}
	for _, service := range services {
		hasMixedHardware := options.Profile == ProfileCalm && service.role == roleOrdinary && !service.isElastic &&
			service.hostCount >= 8 && random.IntN(5) == 0
		for i := range service.hostCount {
			capacity := spec.One
			if hasMixedHardware && random.IntN(4) == 0 {
				capacity = newHardwareCapacity
			}
			addHost(fmt.Sprintf("%s-%04d", service.name, i+1), service.name, capacity)
		}
	}
	for i := range max(minSparesPerZone*zoneCount, hostCount/options.Profile.getHostsPerSpare()) {
		addHost(fmt.Sprintf("spare-%05d", i+1), "", spec.One)
	}
	inventory := snapshot.NewInventory()
	if options.MachineCount > 0 {
		hosts = hosts[:hostCount] // The spares were drawn so that the calls and the demand are those of the fleet without machines.
		if err := placeOnMachines(inventory, hosts, zoneCount, options); err != nil {
			return nil, err
		}
	}
	for _, host := range hosts {
		if err := inventory.AddHost(host); err != nil {
			return nil, err
		}
	}
	return inventory, nil
}
