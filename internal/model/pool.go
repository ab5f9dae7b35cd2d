package model

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
)

// In a fleet with shared machines, a host is an instance, and each zone has a pool of machines instead of spares. The
// pool has the capacity, not the machine, and no service learns the identity of a machine. So one more instance rarely
// changes the replies to another service. docs/reference/machines.md gives the rules, and journal/shared-machines.md the reasons.

// poolParameters is the part of platformParameters that describes shared machines.
type poolParameters struct {
	// layout is nil in a fleet without machines. It is equal in all snapshots of a recording, whose ID a RunKey covers.
	layout *poolLayout `deephash:"-"`
	// machineFaults lists the faults that select machines, and the stalls of the node autoscaler.
	machineFaults []*compiledFault
}

// pools is the platform's state of the shared machines. It is empty until the platform's first step.
//
// It accepts any sequence of requests, because those of a speculative step or of a pass need not follow from its replies.
type pools struct {
	poolStates []pool
	// placements is indexed by service and slot.
	placements [][]placement
	// instanceCounts is indexed by service and then by pool.
	instanceCounts []instanceCounts
	// isProtected is true for a service whose disruption budget permits no eviction.
	isProtected []bool
	// placementMemory holds the elements of placements until they outgrow it.
	placementMemory []placement
}

// pool is the machines of one zone.
type pool struct {
	poolState
	// machines is indexed by position. The positions past its end are absent.
	machines []machine
	// These spare most reads of machines. readySet has those of groupReady, timedSet those with a timer, and waveSet those
	// that drain, are reimaged or need that.
	readySet, timedSet, waveSet positionSet
	// queue lists the pending instances in order. An element is obsolete unless its slot still has its placement.
	queue           []pendingInstance
	controllerState []byte
	// arrivals lists the positions that became schedulable in this step.
	arrivals []int32
	// readinessChanges is not saved. Only a trace depends on it.
	readinessChanges []readinessChange
}

// readinessChange is a change to a machine on which selectMachine or selectFreedMachines depend.
type readinessChange struct {
	position int32
	// flags has a bit for a launch, for a machine that is ready now, and for an arrival.
	flags uint32
}

// poolState is the part of a pool that has a fixed size.
type poolState struct {
	// machineCounts counts the machines by getGroup, and capacity sums those of groupReady.
	machineCounts [groupCount]int32
	capacity      spec.Ratio
	// placedCharge is that of the placed instances, and totalCharge includes the pending ones.
	placedCharge, totalCharge spec.Ratio
	// nextTimer is not later than any machine's next timer.
	nextTimer  tick
	controller controllerInstance
	// These are the input of the node autoscaler's latest call, with a PendingAge of 0 or 1.
	observed       controller.NodeAutoscalerObservation
	observedConfig uint16
}

// instanceCounts counts the instances of one service in one pool. total includes the pending ones.
type instanceCounts struct{ placed, total int32 }

type machineState uint8

const (
	machineAbsent machineState = iota
	machineLaunching
	machineReady
	machineRemoving // it drains, and is absent afterwards
	machineDraining // it drains, and is reimaged afterwards
	machineReimaging
)

// machineGroup is a count of controller.NodeAutoscalerObservation.
type machineGroup uint8

const (
	groupAbsent machineGroup = iota
	groupLaunching
	groupReady
	groupRemoving
	groupReimaging
	groupUnreachable
	groupCount
)

// reimageCause is an origin of drains that end in a reimage. Each has its own limit.
type reimageCause uint8

const (
	causeRepair reimageCause = iota
	causeMaintenance
	causeCount
)

// machine is the state of one position. A tick field is 0 while it does not apply.
type machine struct {
	capacity, instanceCount int32
	// deadline ends machineLaunching and machineReimaging. lostUntil ends a loss, which is independent of the state.
	deadline, lostUntil  tick
	launchedAt, drainsAt tick
	state                machineState
	// cause applies to machineDraining and machineReimaging.
	cause        reimageCause
	needsReimage [causeCount]bool
	// notices is what its instances are told at the end of this step.
	notices noticeSet
}

func (m *machine) getGroup() machineGroup {
	if m.lostUntil != 0 && m.state >= machineReady {
		return groupUnreachable
	}
	return min(machineGroup(m.state), groupReimaging)
}

// setMachine must make every change to a machine's state or timers.
func (p *pool) setMachine(position int, next machine) {
	previous := &p.machines[position]
	p.machineCounts[previous.getGroup()]--
	p.machineCounts[next.getGroup()]++
	wasReady, isReady := previous.getGroup() == groupReady, next.getGroup() == groupReady
	p.capacity += spec.Ratio(next.capacity*encodeBool(isReady) - previous.capacity*encodeBool(wasReady))
	isLaunch, isArrival := previous.state == machineAbsent, isReady && !wasReady && next.instanceCount == 0
	if isArrival {
		p.arrivals = append(p.arrivals, int32(position))
	}
	if isLaunch || isReady != wasReady {
		flags := encodeBool(isLaunch) | encodeBool(isReady)<<1 | encodeBool(isArrival)<<2
		p.readinessChanges = append(p.readinessChanges, readinessChange{int32(position), uint32(flags)})
	}
	*previous, p.nextTimer = next, min(p.nextTimer, next.getNextTimer())
	p.readySet.assign(position, isReady)
	p.timedSet.assign(position, next.getNextTimer() != neverTick)
	p.waveSet.assign(position, next.state > machineReady || next.needsReimage != [causeCount]bool{})
}

func (m *machine) getNextTimer() tick { return 1 + min(m.deadline-1, m.lostUntil-1, neverTick-1) }

func (p *pool) countMachines() int32 { return int32(len(p.machines)) - p.machineCounts[groupAbsent] }

// startPools gives the pools their recorded state. It reuses their memory, which a pass inherits from an earlier one.
func (p *platform) startPools() {
	layout := p.layout
	p.poolStates, p.placements = resizeSlice(p.poolStates, len(layout.pools)), resizeSlice(p.placements, len(layout.placements))
	p.instanceCounts, p.isProtected = resizeSlice(p.instanceCounts, len(layout.instanceCounts)), resizeSlice(p.isProtected, len(layout.placements))
	clear(p.isProtected)
	p.placementMemory = resizeSlice(p.placementMemory, addSlotReserve(layout.slotCount, len(layout.placements)))
	memory := p.placementMemory
	for service, recorded := range layout.placements {
		if p.isReplayed(int32(service)) {
			continue
		}
		p.placements[service] = append(cutCapacity(&memory, addSlotReserve(len(recorded), 1)), recorded...)
		for index := service * len(layout.pools); index < (service+1)*len(layout.pools); index++ {
			p.instanceCounts[index] = instanceCounts{layout.instanceCounts[index], layout.instanceCounts[index]}
		}
	}
	for zone := range layout.pools {
		recorded, state := &layout.pools[zone], &p.poolStates[zone]
		count := recorded.countPositions()
		*state = pool{
			poolState: poolState{capacity: recorded.capacity, placedCharge: recorded.placedRequests, totalCharge: recorded.placedRequests, nextTimer: neverTick},
			machines:  resizeSlice(state.machines, len(recorded.machines)),
			readySet:  newPositionSet(count), timedSet: newPositionSet(count), waveSet: newPositionSet(count),
		}
		state.machineCounts[groupReady], state.controller.isForced = int32(len(recorded.machines)), true
		for position := range recorded.machines {
			state.machines[position] = machine{capacity: int32(recorded.machines[position].Capacity), instanceCount: recorded.instanceCounts[position], state: machineReady}
			state.readySet.assign(position, true)
		}
	}
}

// resizeSlice returns a slice of length elements, which may have any values.
func resizeSlice[T any](values []T, length int) []T { return slices.Grow(values[:0], length)[:length] }

// stepPools replaces answerRequests in a fleet with machines.
func (p *platform) stepPools() error {
	if p.now == 0 {
		p.startPools()
	}
	config := p.getDistributorConfig()
	for zone := range p.poolStates {
		p.traceReadiness(zone)
	}
	p.prefetchInstances()
	p.receiveReleases(config)
	p.replayReleases(config)
	for zone := range p.poolStates {
		p.poolStates[zone].arrivals = p.poolStates[zone].arrivals[:0]
		p.injectMachineFaults(zone)
		p.advanceMachines(zone)
		if p.now%waveTicks == 0 {
			p.advanceWave(zone, config)
		}
		p.traceReadiness(zone)
		p.servePendingInstances(zone)
	}
	p.placeRequestedInstances()
	if err := p.finishReplayedTick(); err != nil {
		return err
	}
	err := p.scalePools(config)
	p.sendNotices()
	return err
}

// advanceMachines fires the machines' timers that are due, and finds the next one.
func (p *platform) advanceMachines(zone int) {
	state := &p.poolStates[zone]
	if state.nextTimer > p.now {
		return
	}
	state.nextTimer = neverTick
	for position := range state.timedSet.listPositions() {
		m := state.machines[position]
		if m.getNextTimer() > p.now {
			state.nextTimer = min(state.nextTimer, m.getNextTimer())
			continue
		}
		if m.lostUntil.isDue(p.now) {
			m.lostUntil = 0
		}
		if m.deadline.isDue(p.now) {
			m.state, m.deadline = machineReady, 0
		}
		state.setMachine(position, m)
	}
}

func (p *pools) copyState(c *stateCopier) {
	copyLength(c, &p.poolStates)
	for index := range p.poolStates {
		state := &p.poolStates[index]
		copyValue(c, &state.poolState)
		copySlice(c, &state.machines)
		copySlice(c, &state.readySet)
		copySlice(c, &state.timedSet)
		copySlice(c, &state.waveSet)
		copySlice(c, &state.queue)
		copySlice(c, &state.controllerState)
	}
	copyLength(c, &p.placements)
	for service := range p.placements {
		copySlice(c, &p.placements[service])
	}
	copySlice(c, &p.instanceCounts)
	copySlice(c, &p.isProtected)
}
