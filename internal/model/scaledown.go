package model

import (
	"cmp"
	"slices"
)

// A ReplicaSet's scale-down prefers the ready instances that share a machine with the most others of their service, and
// only then the latest. A service knows no machines, so it releases its latest slots, and the platform exchanges their
// machines with those that a ReplicaSet would free. That changes no count of a service in a pool.

// releaseKind is the second value of a messageInstanceRelease.
type releaseKind = int32

const (
	releaseUnready releaseKind = iota // a scale-down ends this instance
	releaseFaulty                     // repair ends it, and requests its machine reimaged
	releaseReady                      // a scale-down ends any ready instance of the service in this one's pool
)

// scaleDownBuffers is the memory of selectFreedMachines. countByPosition is all 0 between its calls.
type scaleDownBuffers struct {
	releases        []readyRelease
	candidates      []scaleDownCandidate
	countByPosition []int32
}

type readyRelease struct{ service, zone, slot int32 }

type scaleDownCandidate struct {
	slot, position, colocatedCount int32
	isReleased                     bool
}

// findReadyMachine returns the pool and the position of a placement. Only a service's instances on ready machines are
// interchangeable, because the others have received notices.
func (p *platform) findReadyMachine(at placement) (zone, position int, isReady bool) {
	zone, position = at.split()
	return zone, position, at > 0 && p.poolStates[zone].readySet.contains(position)
}

// selectFreedMachines precedes the releases of a tick.
func (p *platform) selectFreedMachines() {
	releases := p.scaleDown.releases[:0]
	for _, m := range p.inbox {
		if m.kind == messageInstanceRelease && m.second == releaseReady && int(m.first) < len(p.placements[m.service]) {
			if zone, _, isReady := p.findReadyMachine(p.placements[m.service][m.first]); isReady {
				releases = append(releases, readyRelease{m.service, int32(zone), m.first})
			}
		}
	}
	slices.SortFunc(releases, func(a, b readyRelease) int { return int(cmp.Or(a.service-b.service, a.zone-b.zone, a.slot-b.slot)) })
	p.scaleDown.releases = releases
	for releases = slices.Compact(releases); len(releases) > 0; {
		count := 1
		for count < len(releases) && releases[count].service == releases[0].service && releases[count].zone == releases[0].zone {
			count++
		}
		p.exchangeMachines(releases[:count])
		releases = releases[count:]
	}
}

// exchangeMachines takes the releases of one service in one pool, in the order of their slots.
func (p *platform) exchangeMachines(releases []readyRelease) {
	placements, candidates := p.placements[releases[0].service], p.listScaleDownCandidates(releases)
	slices.SortFunc(candidates, func(a, b scaleDownCandidate) int {
		return int(cmp.Or(b.colocatedCount-a.colocatedCount, encodeBool(b.isReleased)-encodeBool(a.isReleased), b.slot-a.slot))
	})
	freedCount := min(len(releases), len(candidates))
	kept := candidates[freedCount:]
	for _, freed := range candidates[:freedCount] {
		if !freed.isReleased {
			kept = kept[slices.IndexFunc(kept, func(other scaleDownCandidate) bool { return other.isReleased }):]
			placements[freed.slot], placements[kept[0].slot] = placements[kept[0].slot], placements[freed.slot]
			p.addResident(releases[0].service, freed.slot)
			p.addResident(releases[0].service, kept[0].slot)
			kept = kept[1:]
		}
	}
}

// listScaleDownCandidates returns the released instances, and those that share a ready machine of the pool.
func (p *platform) listScaleDownCandidates(releases []readyRelease) []scaleDownCandidate {
	buffers, service, ownZone := &p.scaleDown, releases[0].service, int(releases[0].zone)
	machines, readySet := p.poolStates[ownZone].machines, p.poolStates[ownZone].readySet
	if len(buffers.countByPosition) < len(machines) {
		buffers.countByPosition = make([]int32, 2*len(machines))
	}
	candidates := buffers.candidates[:0]
	for slot, at := range p.placements[service] {
		if zone, position := at.split(); zone == ownZone && at > 0 && readySet.contains(position) {
			isReleased := len(releases) > 0 && int(releases[0].slot) == slot
			releases = releases[encodeBool(isReleased):]
			candidates = append(candidates, scaleDownCandidate{slot: int32(slot), position: int32(position), isReleased: isReleased})
			buffers.countByPosition[position]++
		}
	}
	for index := range candidates {
		candidates[index].colocatedCount = buffers.countByPosition[candidates[index].position]
	}
	for _, candidate := range candidates {
		buffers.countByPosition[candidate.position] = 0
	}
	buffers.candidates = candidates
	return slices.DeleteFunc(candidates, func(c scaleDownCandidate) bool { return c.colocatedCount == 1 && !c.isReleased })
}
