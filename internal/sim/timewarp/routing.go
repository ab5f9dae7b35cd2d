package timewarp

import (
	"fmt"

	"github.com/kobaltline/twin/internal/base/prefetch"
	"github.com/kobaltline/twin/internal/sim"
)

// Layout distributes the LPs of a run over partitions. A partition may be empty.
type Layout struct {
	PartitionCount int
	// Assignment holds the partition index of every LP.
	Assignment []int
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
	// locations holds, per LP, its local index, or the complement of its partition if it is remote.
	locations []int32
	// bounds has two elements per topic, and a final one: the offsets in destinations of its local
	// LPs and of its remote partitions.
	bounds       []int32
	destinations []int32
	// partitions holds the partition indexes in order, as a source of one-element slices.
	partitions []int32
}

func newRoutingTable(model *sim.Model, layout Layout, index int) routingTable {
	table := routingTable{locations: make([]int32, model.LPCount), bounds: make([]int32, 1, 2*len(model.Subscribers)+1)}
	localCount, subscriptionCount := int32(0), 0
	for id, partition := range layout.Assignment {
		if table.locations[id] = ^int32(partition); partition == index {
			table.locations[id] = localCount
			localCount++
			subscriptionCount += len(model.Subscriptions[id])
		}
	}
	for partition := range int32(layout.PartitionCount) {
		table.partitions = append(table.partitions, partition)
	}
	table.destinations = make([]int32, 0, subscriptionCount)
	lastTopic := make([]int, layout.PartitionCount)
	for topic, subscribers := range model.Subscribers {
		for _, id := range subscribers {
			if location := table.locations[id]; location >= 0 {
				table.destinations = append(table.destinations, location)
			}
		}
		table.bounds = append(table.bounds, int32(len(table.destinations)))
		for _, id := range subscribers {
			if partition := ^table.locations[id]; partition >= 0 && lastTopic[partition] != topic+1 {
				lastTopic[partition] = topic + 1
				table.destinations = append(table.destinations, partition)
			}
		}
		table.bounds = append(table.bounds, int32(len(table.destinations)))
	}
	return table
}

func (t *routingTable) prefetchRoute(target sim.Target) {
	if !target.IsTopic() {
		prefetch.Value(&t.locations[target])
	}
}

func (t *routingTable) resolve(target sim.Target) (localLPs, remotePartitions []int32) {
	if target.IsTopic() {
		bounds := t.bounds[2*target.Topic():][:3]
		return t.destinations[bounds[0]:bounds[1]], t.destinations[bounds[1]:bounds[2]]
	}
	if partition := ^t.locations[target]; partition >= 0 {
		return nil, t.partitions[partition : partition+1]
	}
	return t.locations[target : target+1], nil
}
