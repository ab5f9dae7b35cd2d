package model

import "slices"

// residentIndex lists the slots on each machine, so that a notice costs in proportion to the instances that get it. It follows
// from pools.placements, and is not saved. The first notice builds it, and it has only the services that the platform answers.
type residentIndex struct {
	isBuilt bool
	// heads holds, by pool and position, the link to the machine's latest resident.
	heads [][]residentLink
	// A list may still have a slot that has left its machine, and may have a slot twice.
	residents []resident
	// found is the memory of a result of listResidents.
	found []slotKey
}

// residentLink is 1 plus an index into residentIndex.residents, or 0 at the end of a list.
type residentLink int32

type resident struct {
	service, slot int32
	next          residentLink
}

// slotKey has the order of the service, and then of the slot.
type slotKey uint64

func (k slotKey) split() (service, slot int32) { return int32(k >> 32), int32(k) }

// addResident must follow every change to a slot's placement.
func (p *platform) addResident(service, slot int32) {
	index := &p.residentIndex
	if !index.isBuilt || !p.answersService(service) || p.placements[service][slot] <= 0 {
		return
	}
	zone, position := p.placements[service][slot].split()
	head := &index.heads[zone][position]
	index.residents = append(index.residents, resident{service, slot, *head})
	*head = residentLink(len(index.residents))
}

func (p *platform) buildResidentIndex() {
	index := &p.residentIndex
	index.isBuilt, index.residents = true, index.residents[:0]
	if p.boundary == nil {
		index.residents = slices.Grow(index.residents, 2*p.layout.slotCount)
	}
	for zone := len(index.heads); zone < len(p.layout.pools); zone++ {
		index.heads = append(index.heads, make([]residentLink, p.layout.pools[zone].countPositions()))
	}
	for _, heads := range index.heads {
		clear(heads)
	}
	for service := range int32(len(p.placements)) {
		for slot := int32(0); p.answersService(service) && int(slot) < len(p.placements[service]); slot++ {
			p.addResident(service, slot)
		}
	}
}

// listResidents returns the sorted slots on some machines. It unlinks those that have left them.
func (p *platform) listResidents(machines []placement) []slotKey {
	index := &p.residentIndex
	if !index.isBuilt {
		p.buildResidentIndex()
	}
	index.found = index.found[:0]
	for _, at := range machines {
		zone, position := at.split()
		for link := &index.heads[zone][position]; *link != 0; {
			if r := &index.residents[*link-1]; p.placements[r.service][r.slot] == at {
				index.found, link = append(index.found, slotKey(r.service)<<32|slotKey(r.slot)), &r.next
			} else {
				*link = r.next
			}
		}
	}
	slices.Sort(index.found)
	return slices.Compact(index.found)
}
