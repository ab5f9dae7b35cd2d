package model

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

const (
	// A host without the samples of reportingDelay may only be late.
	reportingDelay = 2 * spec.Minute
	// Added hosts count once they have half of the samples of settlingTime. A rolling update adds some for less.
	settlingTime = 20 * spec.Minute
)

// computeLatestSize returns the host count with which a service ends the recording, and the most hosts since lateSample.
func computeLatestSize(slots []snapshot.Slot, settlingSample, lateSample, lastSample int) (size, maxCount int) {
	counts := make([]int, lastSample-settlingSample+1)
	for index := range slots {
		for sample := max(slots[index].FirstSample, settlingSample); sample <= slots[index].LastSample; sample++ {
			counts[sample-settlingSample]++
		}
	}
	maxCount = slices.Max(counts[lateSample-settlingSample:])
	counts = slices.DeleteFunc(counts, func(count int) bool { return count == 0 })
	slices.Sort(counts)
	return min(maxCount, counts[len(counts)/2]), maxCount
}

// selectInitialSlots starts a service with its latest recorded members, which are the hosts that a push reaches. With
// an autoscaler, their count is that of the earliest members, because it must fit the demand of tick 0.
func (r *recording) selectInitialSlots(slots []snapshot.Slot, config *spec.Config, interval spec.Duration) {
	firstSample, lastSample := findMembershipRange(slots)
	lateSample := max(lastSample-int(max(reportingDelay/interval, 1)), firstSample)
	size, maxCount := computeLatestSize(slots, max(min(lastSample-int(settlingTime/interval), lateSample), firstSample), lateSample, lastSample)
	if config.Replicas > size && config.Replicas <= maxCount {
		size = config.Replicas
	}
	r.latestHostCount = int32(size)
	indexes, ranks, zoneSizes, earliestCount := make([]int, len(slots)), make([]int32, len(slots)), map[int]int{}, int32(0)
	for index := range slots {
		slot := &slots[index]
		isEarliest, isLatest := slot.IsMember(firstSample), slot.LastSample >= lateSample
		indexes[index], r.slots[index].isLatest = index, isLatest
		ranks[index] = 4*encodeBool(slot.IsMember(lastSample)) + 2*encodeBool(isLatest) + encodeBool(isEarliest)
		zoneSizes[slot.Zone] += int(encodeBool(isLatest))
		earliestCount += encodeBool(isEarliest)
	}
	// Among equal ranks, each zone gets its share of the latest hosts.
	shares, zoneCounts := make([]int, len(slots)), map[int]int{}
	compareSlots := func(a, b int) int { return cmp.Or(cmp.Compare(ranks[b], ranks[a]), cmp.Compare(shares[a], shares[b])) }
	slices.SortStableFunc(indexes, compareSlots)
	for _, index := range indexes {
		zone := slots[index].Zone
		if zoneCounts[zone] == 0 && slots[index].IsMember(lastSample) {
			ranks[index] += 2 // One host of each zone comes first, so that an edit of that zone has a target.
		}
		shares[index] = zoneCounts[zone] * len(slots) / max(zoneSizes[zone], 1)
		zoneCounts[zone]++
	}
	slices.SortStableFunc(indexes, compareSlots)
	r.initialHostCount, r.earliestHostCount = r.latestHostCount, earliestCount
	if config.Autoscaler.Enabled {
		r.initialHostCount = earliestCount
	}
	for _, index := range indexes[:r.initialHostCount] {
		r.slots[index].isInitial = true
	}
}

// GetEarliestInferred is GetInferred with the host count of the service's first sample.
func (p *Prepared) GetEarliestInferred(service int) spec.Inferred {
	inferred := p.GetInferred(service)
	inferred.Replicas = int(p.recordings[service].earliestHostCount)
	return inferred
}

// GetBaselineInferred is GetInferred without the effect of pushes that lowered replicas during the recording.
func (p *Prepared) GetBaselineInferred(service int) spec.Inferred {
	fleet, inferred := &p.Snapshot.Fleet, p.GetInferred(service)
	for _, edit := range fleet.ListServiceEdits(fleet.Services[service].Name) {
		if slices.ContainsFunc(edit.ListKeys(), func(key string) bool { return slices.Contains(fleet.Config.ListAffectedKeys(key), "replicas") }) {
			inferred.Replicas = max(inferred.Replicas, int(p.recordings[service].earliestHostCount))
		}
	}
	return inferred
}

// findMembershipRange returns the first and the last sample at which a service has a host.
func findMembershipRange(slots []snapshot.Slot) (firstSample, lastSample int) {
	firstSample = slots[0].FirstSample
	for index := range slots {
		firstSample, lastSample = min(firstSample, slots[index].FirstSample), max(lastSample, slots[index].LastSample)
	}
	return firstSample, lastSample
}

// mapSuccessors maps earliest members that a run lacks to the later ones with which it starts instead.
func (r *recording) mapSuccessors(slots []snapshot.Slot) map[int]int {
	firstSample, _ := findMembershipRange(slots)
	var omitted, added []int
	for index := range slots {
		switch isEarliest := slots[index].IsMember(firstSample); {
		case isEarliest && !r.slots[index].isInitial:
			omitted = append(omitted, index)
		case !isEarliest && r.slots[index].isInitial:
			added = append(added, index)
		}
	}
	successors := map[int]int{}
	for index := range min(len(omitted), len(added)) {
		successors[omitted[index]] = added[index]
	}
	return successors
}

// listConfiguredHosts returns, for each slot, the host whose config it has. A live host that a push names, and with
// which no run starts, takes an initial slot that no push names. A host of the stage may take any slot outside the stage.
func (r *recording) listConfiguredHosts(fleet *snapshot.Fleet) []snapshot.Host {
	hosts, slotsByName := make([]snapshot.Host, len(r.slots)), make(map[string]int, len(r.slots))
	for slot := range hosts {
		hosts[slot] = fleet.Services[r.index].Slots[slot].Host
		slotsByName[hosts[slot].Name] = slot
	}
	var absent []snapshot.PushedHost
	isNamed, controlSlots := make([]bool, len(hosts)), []int(nil)
	for _, pushed := range fleet.ListPushedHosts(r.name) {
		switch slot, isRecorded := slotsByName[pushed.Name]; {
		case isRecorded && r.slots[slot].isInitial:
			isNamed[slot] = true
			if !pushed.IsInStage {
				controlSlots = append(controlSlots, slot)
			}
		case isRecorded && (pushed.IsInStage || r.slots[slot].isLatest):
			pushed.Host = hosts[slot]
			absent = append(absent, pushed)
		case !isRecorded && (pushed.IsInStage || pushed.IsRecent):
			absent = append(absent, pushed)
		}
	}
	var freeSlots []int
	for slot := range hosts {
		if r.slots[slot].isInitial && !isNamed[slot] {
			freeSlots = append(freeSlots, slot)
		}
	}
	for _, pushed := range absent {
		candidates := &freeSlots
		if len(freeSlots) == 0 && pushed.IsInStage {
			candidates = &controlSlots
		}
		if len(*candidates) == 0 {
			break
		}
		index := max(slices.IndexFunc(*candidates, func(slot int) bool { return hosts[slot].Zone == pushed.Zone }), 0)
		slot := (*candidates)[index]
		if ownSlot, isRecorded := slotsByName[pushed.Name]; isRecorded {
			hosts[ownSlot] = hosts[slot]
		}
		hosts[slot], *candidates = pushed.Host, slices.Delete(*candidates, index, index+1)
	}
	return hosts
}
