package promimport

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// minMachineShare is the request of a pod that reserves nothing, and the capacity of a node without room.
const minMachineShare = spec.One / 1000

// coreEquivalents holds the cores that one unit of a resource stands for. The pools of the model have one resource.
type coreEquivalents map[model.LabelValue]float64

// computeCoreEquivalents gives the nodes' total of each basic resource the value of their cores.
func computeCoreEquivalents(nodes []*usableNode) coreEquivalents {
	total, equivalents := resources{}, coreEquivalents{"cpu": 0.001}
	for _, candidate := range nodes {
		total.addResources(candidate.allocatable, 1)
	}
	for _, name := range basicResources {
		if total[name] > 0 {
			equivalents[name] = float64(total["cpu"]) / 1000 / float64(total[name])
		}
	}
	return equivalents
}

// convertRequest returns the largest part of a request, in cores.
func (e coreEquivalents) convertRequest(request resources) spec.Ratio {
	var cores float64
	for name, amount := range request {
		cores = max(cores, float64(amount)*e[name])
	}
	return min(max(snapshot.RoundToRatio(cores), minMachineShare), snapshot.MaxCapacity)
}

// convertFree returns the smallest part of a node's free resources, in cores.
func (e coreEquivalents) convertFree(free resources) spec.Ratio {
	cores := math.MaxFloat64
	for name, amount := range free {
		if e[name] > 0 {
			cores = min(cores, float64(max(amount, 0))*e[name])
		}
	}
	return snapshot.RoundToRatio(cores)
}

// addMachines makes the nodes the machines of fleet, and returns their free capacity. A machine holds the requests of its
// current hosts, and what is free for any service. So the pods that are no hosts need no representation.
func (s *scheduler) addMachines(fleet *snapshot.Fleet) (totalFree spec.Ratio) {
	names, isUntolerated := map[*node]string{}, s.newTaintFilter()
	for name, source := range s.nodes {
		names[source] = string(name)
	}
	sharedNodes := slices.DeleteFunc(slices.Clone(s.usableNodes), func(candidate *usableNode) bool { return slices.ContainsFunc(candidate.taints, isUntolerated) })
	measuredNodes := sharedNodes
	if len(measuredNodes) == 0 {
		measuredNodes = s.usableNodes
	}
	equivalents, machines := computeCoreEquivalents(measuredNodes), map[*node]*snapshot.Host{}
	for _, candidate := range sharedNodes {
		machines[candidate.node] = &snapshot.Host{Name: names[candidate.node], Zone: candidate.zone, Capacity: equivalents.convertFree(candidate.computeFree(s.sparePriority))}
		totalFree += machines[candidate.node].Capacity
	}
	for _, source := range s.listWorkloads() {
		index, isRecorded := fleet.FindService(source.service)
		if !isRecorded {
			continue
		}
		service := &fleet.Services[index]
		if service.Request = minMachineShare; source.id.kind != "DaemonSet" { // Every new node has room for that pod too.
			service.Request = equivalents.convertRequest(s.demands[source].request)
		}
		// A pod that is no host, as one that was never ready, keeps its request, and gives its machine no capacity.
		podCounts := maps.Clone(s.demands[source].podCounts)
		lastSample := slices.MaxFunc(service.Slots, func(a, b snapshot.Slot) int { return cmp.Compare(a.LastSample, b.LastSample) }).LastSample
		for _, slot := range service.Slots {
			host := s.nodes[s.nodesByHost[slot.Name]]
			if podCounts[host] == 0 || slot.LastSample < lastSample {
				continue
			}
			if podCounts[host]--; machines[host] == nil {
				machines[host] = &snapshot.Host{Name: names[host], Zone: slot.Zone}
			}
			machines[host].Capacity += service.Request
		}
	}
	s.placeHosts(fleet, slices.Collect(maps.Values(machines)))
	return totalFree
}

// placeHosts sets the machines of fleet, and the machine of each host whose node is among them.
func (s *scheduler) placeHosts(fleet *snapshot.Fleet, machines []*snapshot.Host) {
	byName, hasMachine := map[string]*snapshot.Host{}, make([]bool, len(fleet.Zones))
	for _, machine := range machines {
		byName[machine.Name], hasMachine[machine.Zone] = machine, true
	}
	for zone, isFound := range hasMachine {
		if name := "no-node." + fleet.Zones[zone].Name; !isFound {
			byName[name] = &snapshot.Host{Name: name, Zone: zone}
		}
	}
	numbers := map[string]int32{}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		byName[name].Capacity = min(max(byName[name].Capacity, minMachineShare), snapshot.MaxCapacity)
		fleet.Machines = append(fleet.Machines, *byName[name])
		numbers[name] = int32(len(fleet.Machines))
	}
	for _, service := range fleet.Services {
		for index := range service.Slots {
			slot := &service.Slots[index]
			if number := numbers[string(s.nodesByHost[slot.Name])]; number > 0 && fleet.Machines[number-1].Zone == slot.Zone {
				slot.MachineNumber, fleet.Machines[number-1].Rack = number, slot.Rack
			}
		}
	}
}
