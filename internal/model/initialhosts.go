package model

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// selectInitialSlots starts a service with its latest recorded members, which are the hosts that a push reaches. With
// isAutoscaled, their count is that of the earliest members, because it must fit the demand of tick 0.
func (r *recording) selectInitialSlots(source *snapshot.Service, isAutoscaled bool) {
	slots := source.Slots
	firstSample, lastSample := findMembershipRange(slots)
	indexes, ranks := make([]int, len(slots)), make([]int32, len(slots))
	for index := range slots {
		isEarliest, isLatest := slots[index].IsMember(firstSample), slots[index].IsMember(lastSample)
		indexes[index], ranks[index], r.slots[index].isLatest = index, 2*encodeBool(isLatest)+encodeBool(isEarliest), isLatest
		r.latestHostCount += encodeBool(isLatest)
		r.initialHostCount += encodeBool(isAutoscaled && isEarliest || !isAutoscaled && isLatest)
	}
	compareRanks := func(a, b int) int { return cmp.Compare(ranks[b], ranks[a]) }
	slices.SortStableFunc(indexes, compareRanks)
	// One host of each zone comes first, so that an edit of that zone has a target.
	var coveredZones []int
	for _, index := range indexes[:r.latestHostCount] {
		if zone := slots[index].Zone; !slices.Contains(coveredZones, zone) {
			coveredZones = append(coveredZones, zone)
			ranks[index] += 2
		}
	}
	slices.SortStableFunc(indexes, compareRanks)
	for _, index := range indexes[:r.initialHostCount] {
		r.slots[index].isInitial = true
	}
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
