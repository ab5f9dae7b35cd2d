package model

import (
	"cmp"
	"container/heap"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/base/fixed"
)

// scalePools calls the node autoscaler of each pool that is due, and applies its action.
func (p *platform) scalePools(config *spec.PlatformConfig) error {
	if p.shard.isFrozen[controller.RoleNodeAutoscaler] {
		return nil
	}
	configIndex := p.findDistributorConfig()
	for zone := range p.poolStates {
		state, observation := &p.poolStates[zone], p.observePool(zone)
		observed := observation
		observed.PendingAge = min(observed.PendingAge, 1)
		state.controller.isForced = state.controller.isForced || configIndex != state.observedConfig
		state.controller.hasChange = observed != state.observed
		if !state.controller.isDue(p.now.toMillis(), 0) || p.isNodeAutoscalerStalled(zone) {
			continue
		}
		state.observed, state.observedConfig = observed, configIndex
		input := controller.NodeAutoscalerInput{
			Now: p.now.toMillis(), Seed: uint32(p.getPoolRandomSource(zone)), State: state.controllerState,
			Settings: p.getNodeAutoscalerSettings(zone, &config.NodeAutoscaler), Observation: observation,
		}
		decision, err := invokePlatformController(p, &p.shard.decider.controllers.NodeAutoscaler, controller.RoleNodeAutoscaler, &input)
		if err != nil {
			return err
		}
		state.controller, state.controllerState = controllerInstance{wake: decision.Wake}, decision.State
		if delta := sumScalingActions(decision.Actions); delta > 0 {
			p.launchMachines(zone, delta, config)
		} else if delta < 0 {
			p.removeMachines(zone, -delta, config)
		}
	}
	return nil
}

func (p *platform) getNodeAutoscalerSettings(zone int, config *spec.NodeAutoscalerConfig) controller.NodeAutoscalerSettings {
	return controller.NodeAutoscalerSettings{
		Enabled: config.Enabled, MinUtilization: int64(config.MinUtilization), Headroom: int64(config.Headroom),
		ScaleDownDelay: int64(config.ScaleDownDelay), MaxRemoving: int64(config.MaxRemoving),
		MaxMachines: p.layout.pools[zone].computeMaxMachines(config.MaxGrowth), Custom: controller.CustomSettings(config.Custom),
	}
}

func (p *platform) observePool(zone int) controller.NodeAutoscalerObservation {
	state, machineSize := &p.poolStates[zone], p.layout.pools[zone].machineSize
	countMachines := func(capacity spec.Ratio) controller.Millionths {
		return int64(fixed.Value(max(capacity, 0)).MulDiv(controller.One, int64(machineSize)))
	}
	counts := &state.machineCounts
	observation := controller.NodeAutoscalerObservation{
		Ready: int(counts[groupReady]), Unreachable: int(counts[groupUnreachable]), Launching: int(counts[groupLaunching]),
		Removing: int(counts[groupRemoving]), Reimaging: int(counts[groupReimaging]),
		Capacity: countMachines(state.capacity), Placed: countMachines(state.placedCharge), Pending: countMachines(state.totalCharge - state.placedCharge),
	}
	if len(state.queue) > 0 {
		observation.PendingAge = (p.now + 1 - state.queue[0].since).toMillis()
	}
	return observation
}

// getPoolRandomSource returns the random numbers of a pool. A scoped run has those of its boundary, whose services
// have left the machines that drained there.
func (p *platform) getPoolRandomSource(zone int) randomSource {
	seed := p.shard.seed
	if p.boundary != nil && slices.Contains(p.boundary.isInScope, false) {
		seed = p.boundary.seed
	}
	return randomSource(seed.Derive(^uint64(zone)))
}

// launchMachines fills the lowest absent positions, at platform.provision_rate.
func (p *platform) launchMachines(zone, count int, config *spec.PlatformConfig) {
	state, recorded, provisioner, slowdown := &p.poolStates[zone], &p.layout.pools[zone], &p.zoneStates[zone].provisioner, p.getMachineSlowdown(zone)
	for position := 0; count > 0 && position < recorded.countPositions(); position++ {
		if position == len(state.machines) {
			state.machines = append(state.machines, machine{})
			state.machineCounts[groupAbsent]++
		}
		if state.readySet.contains(position) || state.machines[position].state != machineAbsent {
			continue
		}
		deadline := max(p.now+provisioner.getDelay(p.now), p.getZoneLossEnd(zone)) + scaleDuration(config.LaunchTime, slowdown)
		provisioner.addWork(p.now, slowdown.MulDiv(int64(spec.Minute)/int64(TickLength), int64(config.ProvisionRate)))
		state.setMachine(position, machine{capacity: int32(recorded.machineSize), state: machineLaunching, launchedAt: p.now + 1, deadline: min(deadline, neverTick)})
		count--
	}
}

// removeMachines drains ready machines: the latest first, and then those with the fewest recorded instances, in a hashed
// order. Current counts would let one instance reorder them. It skips those with
// an instance whose disruption budget permits no eviction, and those without which the instances would not fit.
func (p *platform) removeMachines(zone, count int, config *spec.PlatformConfig) {
	state, random := &p.poolStates[zone], p.getPoolRandomSource(zone)
	isProtected := p.markProtectedMachines(zone)
	candidates := make(removalQueue, 0, state.machineCounts[groupReady])
	for position := range state.readySet.listPositions() {
		if m := &state.machines[position]; !isProtected[position] {
			next := removalCandidate{launchedAt: m.launchedAt, draw: int32(random.drawFraction(position, purposeMachine, 0)), position: int32(position)}
			if m.launchedAt == 0 {
				next.recordedCount = p.layout.pools[zone].instanceCounts[position]
			}
			candidates = append(candidates, next)
		}
	}
	for heap.Init(&candidates); count > 0 && len(candidates) > 0; heap.Pop(&candidates) {
		if position := int(candidates[0].position); state.capacity-spec.Ratio(state.machines[position].capacity) >= state.placedCharge {
			p.startDrain(zone, position, machineRemoving, 0, config)
			count--
		}
	}
}

type removalCandidate struct {
	launchedAt                    tick
	recordedCount, draw, position int32
}

// removalQueue is a heap.Interface whose Pop returns nothing.
type removalQueue []removalCandidate

func (q *removalQueue) Len() int       { return len(*q) }
func (q *removalQueue) Swap(a, b int)  { (*q)[a], (*q)[b] = (*q)[b], (*q)[a] }
func (q *removalQueue) Push(added any) { *q = append(*q, added.(removalCandidate)) }

func (q *removalQueue) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}

func (q *removalQueue) Less(first, second int) bool {
	a, b := &(*q)[first], &(*q)[second]
	return cmp.Or(int32(b.launchedAt)-int32(a.launchedAt), a.recordedCount-b.recordedCount, a.draw-b.draw, a.position-b.position) < 0
}

// markProtectedMachines returns, by position, whether a machine of a pool has an instance of a protected service.
func (p *platform) markProtectedMachines(zone int) []bool {
	marks := make([]bool, len(p.poolStates[zone].machines))
	for service, isProtected := range p.isProtected {
		for slot := 0; isProtected && slot < len(p.placements[service]); slot++ {
			if at := p.placements[service][slot]; at > 0 {
				if ownZone, position := at.split(); ownZone == zone {
					marks[position] = true
				}
			}
		}
	}
	return marks
}
