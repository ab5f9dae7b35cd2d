package timewarp

import (
	"fmt"

	"github.com/kobaltline/twin/internal/sim"
)

// Layout distributes the LPs of a run over partitions. A partition may be empty.
type Layout struct {
	PartitionCount int
	// Assignment holds the partition index of every LP.
	Assignment []int
}

// NewBlockLayout returns a layout with contiguous blocks of LPs of equal size.
func NewBlockLayout(lpCount, partitionCount int) Layout {
	assignment := make([]int, lpCount)
	for id := range assignment {
		assignment[id] = id * partitionCount / lpCount
	}
	return Layout{PartitionCount: partitionCount, Assignment: assignment}
}

func (l Layout) validate(lpCount, index int) error {
	if index < 0 || index >= l.PartitionCount || len(l.Assignment) != lpCount {
		return fmt.Errorf("invalid layout: partition %d of %d, %d assignments for %d LPs",
			index, l.PartitionCount, len(l.Assignment), lpCount)
	}
	for id, partition := range l.Assignment {
		if partition < 0 || partition >= l.PartitionCount {
			return fmt.Errorf("invalid layout: LP %d is assigned to partition %d of %d", id, partition, l.PartitionCount)
		}
	}
	return nil
}

// routingTable resolves a target to local LP indexes and remote partition indexes.
type routingTable struct {
	// bounds has two elements per target, and a final one: the offsets in destinations of its local
	// LPs and of its remote partitions. Topics come first, in descending order, like their targets.
	bounds       []int32
	destinations []int32
	topicCount   int
}

func newRoutingTable(model *sim.Model, layout Layout, index int) routingTable {
	localIndexes, localCount := make([]int32, model.LPCount), int32(0)
	for id, partition := range layout.Assignment {
		if partition == index {
			localIndexes[id] = localCount
			localCount++
		}
	}
	table := routingTable{topicCount: len(model.Subscribers)}
	table.bounds = make([]int32, 1, 2*(table.topicCount+model.LPCount)+1)
	lastRoute := make([]int, layout.PartitionCount)
	addRoute := func(receivers ...sim.LPID) {
		for _, id := range receivers {
			if layout.Assignment[id] == index {
				table.destinations = append(table.destinations, localIndexes[id])
			}
		}
		table.bounds = append(table.bounds, int32(len(table.destinations)))
		for _, id := range receivers {
			if partition := layout.Assignment[id]; partition != index && lastRoute[partition] != len(table.bounds) {
				lastRoute[partition] = len(table.bounds)
				table.destinations = append(table.destinations, int32(partition))
			}
		}
		table.bounds = append(table.bounds, int32(len(table.destinations)))
	}
	for topic := table.topicCount - 1; topic >= 0; topic-- {
		addRoute(model.Subscribers[topic]...)
	}
	for id := range model.LPCount {
		addRoute(sim.LPID(id))
	}
	return table
}

func (t *routingTable) resolve(target sim.Target) (localLPs, remotePartitions []int32) {
	bounds := t.bounds[2*(int(target)+t.topicCount):][:3]
	return t.destinations[bounds[0]:bounds[1]], t.destinations[bounds[1]:bounds[2]]
}
