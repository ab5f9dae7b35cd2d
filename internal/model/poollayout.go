package model

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/sim"
)

// minRoundedMachineCount is the pool size from which charges are rounded. One machine is then at most 0.5% of the pool.
const minRoundedMachineCount = 200

// poolLayout is the recorded state of the shared machines. It depends only on the recording, and is immutable.
type poolLayout struct {
	// pools is indexed by zone.
	pools []recordedPool
	// requests holds the capacity that an instance of each service occupies.
	requests    []spec.Ratio
	meanRequest spec.Ratio
	// placements holds the placement at tick 0 of each recorded slot, by service.
	placements [][]placement
	slotCount  int
	// seed selects the machines of a fault.
	seed uint64
	// instanceCounts counts the instances of tick 0, by service and then by pool.
	instanceCounts []int32
}

type recordedPool struct {
	// machines is indexed by position.
	machines       []snapshot.Host
	instanceCounts []int32
	// machineSize is the median capacity, which a launched machine has.
	machineSize, maxMachineSize spec.Ratio
	capacity, placedRequests    spec.Ratio
}

// countPositions returns the most machines that the pool can have.
func (r *recordedPool) countPositions() int { return spec.MaxPoolGrowth * len(r.machines) }

// buildPoolLayout returns nil for a fleet without machines.
func (p *Prepared) buildPoolLayout() *poolLayout {
	fleet := &p.Snapshot.Fleet
	if !fleet.HasMachines() {
		return nil
	}
	layout := &poolLayout{seed: p.recordingSeed, pools: make([]recordedPool, len(fleet.Zones)), instanceCounts: make([]int32, len(fleet.Services)*len(fleet.Zones))}
	positions := layout.addMachines(fleet.Machines)
	for index := range fleet.Services {
		service, random := &fleet.Services[index], randomSource(sim.Seed(p.recordingSeed).Derive(uint64(index)))
		placements := make([]placement, len(service.Slots))
		for slot, recorded := range p.recordings[index].slots {
			if !recorded.isInitial {
				continue
			}
			pool := &layout.pools[recorded.zone]
			position := random.drawIndex(slot, purposeMachine, 0, len(pool.machines))
			if machine, isRecorded := service.Slots[slot].FindMachine(); isRecorded && fleet.Machines[machine].Zone == int(recorded.zone) {
				position = positions[machine]
			}
			placements[slot] = placeOnMachine(int(recorded.zone), position)
			pool.instanceCounts[position]++
			pool.placedRequests += service.Request
			layout.instanceCounts[index*len(layout.pools)+int(recorded.zone)]++
		}
		layout.requests, layout.placements = append(layout.requests, service.Request), append(layout.placements, placements)
		layout.slotCount += len(placements)
		layout.meanRequest += service.Request * spec.Ratio(len(placements))
	}
	layout.meanRequest /= spec.Ratio(layout.slotCount)
	return layout
}

// addMachines returns the position of each machine in its pool.
func (l *poolLayout) addMachines(machines []snapshot.Host) (positions []int) {
	capacities := make([][]spec.Ratio, len(l.pools))
	for _, machine := range machines {
		pool := &l.pools[machine.Zone]
		positions, capacities[machine.Zone] = append(positions, len(pool.machines)), append(capacities[machine.Zone], machine.Capacity)
		pool.machines, pool.instanceCounts, pool.capacity = append(pool.machines, machine), append(pool.instanceCounts, 0), pool.capacity+machine.Capacity
	}
	for zone, sizes := range capacities {
		slices.Sort(sizes)
		l.pools[zone].machineSize, l.pools[zone].maxMachineSize = sizes[len(sizes)/2], sizes[len(sizes)-1]
	}
	return positions
}

// CountSpares returns the fleet's spares. With shared machines, that is the count of average instances that fit into
// the free capacity at the pools' largest size.
func (p *Prepared) CountSpares() int {
	if settings := &p.baseParameters[0].configs[0].Platform.NodeAutoscaler; settings.Enabled {
		return p.countSpares(settings.MaxGrowth)
	}
	return p.countSpares(spec.One)
}

// countSpares is CountSpares for pools of growth times their recorded machines.
func (p *Prepared) countSpares(growth spec.Ratio) int {
	if p.poolLayout == nil {
		return len(p.Snapshot.Spares)
	}
	var free spec.Ratio
	for index := range p.poolLayout.pools {
		pool := &p.poolLayout.pools[index]
		free += max(pool.capacity+spec.Ratio(pool.computeMaxMachines(growth)-len(pool.machines))*pool.machineSize-pool.placedRequests, 0)
	}
	return int(free / p.poolLayout.meanRequest)
}

func (r *recordedPool) computeMaxMachines(growth spec.Ratio) int {
	return int(spec.Ratio(len(r.machines)) * growth / spec.One)
}

// GetSparesPerHost returns how many of CountSpares one host of a service occupies, at least 1.
func (p *Prepared) GetSparesPerHost(service int) int {
	if p.poolLayout == nil {
		return int(p.spareSizes[service])
	}
	return int((p.poolLayout.requests[service] + p.poolLayout.meanRequest - 1) / p.poolLayout.meanRequest)
}
