package model

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

const (
	// A host without the samples of reportingDelay may only be late.
	reportingDelay = 2 * spec.Minute
	// Added hosts count once they have half of the samples of settlingTime. A rolling update adds some for less.
	settlingTime = 20 * spec.Minute
)

// computeMedianCount ignores the samples without a host.
func computeMedianCount(counts []int) int {
	counts = slices.DeleteFunc(slices.Clone(counts), func(count int) bool { return count == 0 })
	slices.Sort(counts)
	return counts[len(counts)/2]
}

// hasLoadMoved reports whether the remaining hosts got at least half of the load of those that left after a service last
// had fromCount. Hosts that only stop reporting keep theirs.
func (s *summarizer) hasLoadMoved(fromCount, toCount, lastSample int) bool {
	const averagingTime = 5 * spec.Minute // Telemetry may be a rate over that time.
	before := lastSample
	for s.memberCounts[before] < fromCount {
		before--
	}
	after := before
	for after < lastSample && s.memberCounts[after] > toCount {
		after++
	}
	after = min(after+int(averagingTime/s.Snapshot.Interval), lastSample)
	expected := s.summaries[before].MeanCPU * int64(fromCount+toCount) / int64(2*toCount)
	return s.summaries[after].MeanCPU >= min(expected, 95*cpuPercent)
}

// inferSize returns the host count with which a service ends the recording. isUncertain is true if the recording also
// fits a smaller one, at which a change could do harm that no run shows.
func (s *summarizer) inferSize(config *spec.Config, lateSample, lastSample int) (size int, isUncertain bool) {
	const tolerancePercent = 5
	counts := s.memberCounts[:lastSample+1]
	maxCount, lastCount, usualCount := slices.Max(counts[lateSample:]), counts[lastSample], computeMedianCount(counts)
	size = min(maxCount, computeMedianCount(counts[max(min(lastSample-int(settlingTime/s.Snapshot.Interval), lateSample), 0):]))
	exceeds := func(larger, smaller int) bool { return 100*larger > (100+tolerancePercent)*smaller }
	switch {
	case config.Replicas > size && config.Replicas <= maxCount:
		return config.Replicas, false
	case config.Replicas > 0 || config.Autoscaler.Enabled:
		return size, false
	case exceeds(usualCount, size) && !s.hasLoadMoved(usualCount, size, lastSample):
		return usualCount, true // The hosts are silent, or they left with their demand. Only this size fits the earlier demand.
	}
	// Added hosts may be temporary, and late ones may have left.
	return size, exceeds(size, usualCount) || exceeds(size, lastCount) && s.hasLoadMoved(size, lastCount, lastSample)
}

// HasUncertainSize reports whether a service may have fewer hosts than its runs, and nothing states its replicas.
func (p *Prepared) HasUncertainSize(service int) bool {
	return !p.baseParameters[service].configs[0].Autoscaler.Enabled && !p.hasPushedReplicas(service) &&
		(p.recordings[service].hasUncertainSize || p.endsWithPushedSize(service))
}

// endsWithPushedSize reports whether only a push states the replicas of a service's last sample.
func (p *Prepared) endsWithPushedSize(service int) bool {
	fleet := &p.Snapshot.Fleet
	name := fleet.Services[service].Name
	hasReplicas := func(edits ...spec.Edit) bool {
		config, _ := fleet.Config.Resolve(name, spec.Inferred{}, edits...) // Only the autoscaler's limits can be invalid.
		return config.Replicas > 0
	}
	edits := fleet.ListRecordedEdits(name, nil, fleet.SampleCount-1)
	return len(edits) > 0 && hasReplicas(edits...) && !hasReplicas()
}

func (p *Prepared) hasPushedReplicas(service int) bool {
	fleet := &p.Snapshot.Fleet
	return slices.ContainsFunc(fleet.ListServiceEdits(fleet.Services[service].Name), func(edit spec.Edit) bool {
		return slices.ContainsFunc(edit.ListKeys(), func(key string) bool { return slices.Contains(fleet.Config.ListAffectedKeys(key), "replicas") })
	})
}

// selectInitialSlots starts a service with its latest recorded members, which are the hosts that a push reaches. With
// an autoscaler, their count is that of the earliest members, because it must fit the demand of tick 0.
func (s *summarizer) selectInitialSlots(r *recording, slots []snapshot.Slot, config *spec.Config) {
	firstSample, lastSample := findMembershipRange(slots)
	lateSample := max(lastSample-int(max(reportingDelay/s.Snapshot.Interval, 1)), firstSample)
	size, isUncertain := s.inferSize(config, lateSample, lastSample)
	r.hasUncertainSize = isUncertain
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
	inferred := p.GetInferred(service)
	if p.hasPushedReplicas(service) {
		inferred.Replicas = max(inferred.Replicas, int(p.recordings[service].earliestHostCount))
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
