package generator

import (
	"fmt"
	"math/rand/v2"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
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

// placeHosts spreads each service and the spares over the zones round-robin, and over racks at random.
func placeHosts(random *rand.Rand, services []*serviceTraits, options Options) (*snapshot.Inventory, error) {
	hostCount := options.HostCount
	regions := []string{"east"}
	if hostCount >= minMultiRegionHostCount {
		regions = append(regions, "west")
	}
	zoneCount := len(regions) * zonesPerRegion
	rackCount := max(minRacksPerZone, hostCount/zoneCount/hostsPerRack)
	inventory := snapshot.NewInventory()
	placedCount := 0
	addHost := func(name, serviceName string, capacity spec.Ratio) error {
		region := regions[placedCount%len(regions)]
		zone := fmt.Sprintf("%s-%d", region, placedCount/len(regions)%zonesPerRegion+1)
		placedCount++
		return inventory.AddHost(snapshot.HostRow{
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
			if err := addHost(fmt.Sprintf("%s-%04d", service.name, i+1), service.name, capacity); err != nil {
				return nil, err
			}
		}
	}
	for i := range max(minSparesPerZone*zoneCount, hostCount/options.Profile.getHostsPerSpare()) {
		if err := addHost(fmt.Sprintf("spare-%05d", i+1), "", spec.One); err != nil {
			return nil, err
		}
	}
	return inventory, nil
}
