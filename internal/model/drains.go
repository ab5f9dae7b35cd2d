package model

import (
	"github.com/kobaltline/twin/api/spec"
)

const (
	// Drains for repair and maintenance start, and their machines return, at multiples of waveTicks. A drain that ends
	// one tick later then delays no other.
	waveTicks = tick(5 * spec.Minute / spec.Duration(TickLength))
	// A removal that is still blocked after blockedTicks is cancelled. Any other drain is reported as blocked at each
	// later multiple of that.
	blockedTicks = 2 * waveTicks
)

// notice is what a messageNotice tells an instance about its machine.
type notice uint8

const (
	noticeLoss    notice = iota // the machine is unreachable
	noticeRemoval               // evict the instance within the disruption budget, because the node autoscaler removes the machine
	noticeReimage               // the same, because of repair or maintenance
	noticeCancel                // the machine no longer drains
	noticeBlocked               // the drain is late
	noticeForced                // evict the instance now
	noticeCount
)

// noticeSet has one bit for each notice.
type noticeSet uint8

// addNotice takes the next state of the machine at a position.
func (p *platform) addNotice(zone, position int, m *machine, added notice) {
	if m.instanceCount > 0 {
		m.notices |= 1 << added
		p.machinesWithNotices = append(p.machinesWithNotices, placeOnMachine(zone, position))
	}
}

func (p *platform) getMachine(at placement) *machine {
	zone, position := at.split()
	return &p.poolStates[zone].machines[position]
}

// sendNotices tells each instance the notices of its machine.
func (p *platform) sendNotices() {
	if len(p.machinesWithNotices) == 0 {
		return
	}
	for _, key := range p.listResidents(p.machinesWithNotices) {
		service, slot := key.split()
		m := p.getMachine(p.placements[service][slot])
		for sent := notice(0); m.notices>>sent != 0; sent++ {
			if m.notices>>sent&1 != 0 {
				p.replies = append(p.replies, message{service, messageNotice, uint16(sent), slot, int32(m.lostUntil)})
			}
		}
	}
	for _, at := range p.machinesWithNotices {
		p.getMachine(at).notices = 0
	}
	p.machinesWithNotices = p.machinesWithNotices[:0]
}

// startDrain takes a ready machine, and the state machineRemoving or machineDraining.
func (p *platform) startDrain(zone, position int, next machineState, cause reimageCause, config *spec.PlatformConfig) {
	m := p.poolStates[zone].machines[position]
	m.state, m.cause, m.drainsAt = next, cause, p.now
	p.addNotice(zone, position, &m, noticeRemoval+notice(next-machineRemoving))
	p.poolStates[zone].setMachine(position, m)
	p.finishDrain(zone, position, config)
}

// finishDrain removes or reimages a machine if it drains and is empty.
func (p *platform) finishDrain(zone, position int, config *spec.PlatformConfig) {
	switch m := p.poolStates[zone].machines[position]; {
	case m.instanceCount > 0:
	case m.state == machineRemoving:
		p.poolStates[zone].setMachine(position, machine{})
	case m.state == machineDraining:
		end := p.now + scaleDuration(config.ReimageTime, p.getMachineSlowdown(zone))
		m.state, m.drainsAt, m.needsReimage = machineReimaging, 0, [causeCount]bool{}
		m.deadline = min((end+waveTicks-1)/waveTicks*waveTicks, neverTick)
		p.poolStates[zone].setMachine(position, m)
	}
}

// advanceWave handles a pool's late drains, and starts those of repair and maintenance. Each concurrent drain has its
// own list of machines, which is its lane, so a blocked one delays only those.
func (p *platform) advanceWave(zone int, config *spec.PlatformConfig) {
	state := &p.poolStates[zone]
	var isBusy [causeCount][]bool
	for cause, fraction := range [causeCount]spec.Ratio{config.MaxRepairing, p.getMaintenanceRate(zone)} {
		laneCount := max(int32(spec.Ratio(len(p.layout.pools[zone].machines))*fraction/spec.One), encodeBool(fraction > 0))
		isBusy[cause] = make([]bool, laneCount)
	}
	var waiting []int
	for position := range state.waveSet.listPositions() {
		m := &state.machines[position]
		if m.state > machineReady {
			if lanes := isBusy[m.cause]; m.state >= machineDraining && len(lanes) > 0 {
				lanes[position%len(lanes)] = true
			}
			if m.state != machineReimaging {
				p.handleLateDrain(zone, position, config)
			}
		}
		if m.needsReimage != [causeCount]bool{} {
			waiting = append(waiting, position)
		}
	}
	for _, position := range waiting {
		for cause, lanes := range isBusy {
			if m := &state.machines[position]; m.needsReimage[cause] && m.getGroup() == groupReady && len(lanes) > 0 && !lanes[position%len(lanes)] {
				lanes[position%len(lanes)] = true
				p.startDrain(zone, position, machineDraining, reimageCause(cause), config)
			}
		}
	}
}

func (p *platform) handleLateDrain(zone, position int, config *spec.PlatformConfig) {
	m := p.poolStates[zone].machines[position]
	switch age := p.now - m.drainsAt; {
	case m.state == machineRemoving && age >= blockedTicks:
		m.state, m.drainsAt = machineReady, 0
		p.addNotice(zone, position, &m, noticeCancel)
	case m.state == machineRemoving:
	case age >= ceilTicks(config.DrainTimeout):
		p.addNotice(zone, position, &m, noticeForced)
	case age > blockedTicks && age%blockedTicks == 0:
		p.addNotice(zone, position, &m, noticeBlocked)
	}
	p.poolStates[zone].setMachine(position, m)
}
