package model

import (
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/base/fixed"
)

const (
	rolloutStart = 5 * spec.Minute
	// The bakes are shortened so that the push ends by rolloutDeadline, or by the middle of a
	// shorter recording.
	rolloutDeadline = 3 * spec.Hour
	// One longer bake would postpone all later stages to rolloutDeadline, and shrink their own bakes to nothing.
	maxSimulatedBake = spec.Hour
	// A shortened bake can still extend to minJudgedBake while hosts start.
	minJudgedBake  = 10 * spec.Minute
	maxReverseBake = 2 * spec.Minute
	// stageOverhead covers a stage's delivery and the rounding of its bake to ticks.
	stageOverhead = 2 * spec.Duration(TickLength)
)

// rolloutPlan is the immutable part of a simulated rollout.
type rolloutPlan struct {
	layer layer
	// The pusher abandons the rollout at end.
	start, end    tick
	targets       []int32
	maxErrorRates []spec.Ratio // parallel to targets
	// groups counts the targets' initial hosts.
	groups      []controller.HostGroup
	stages      []controller.Stage
	bakes       []stageBake // parallel to stages
	reverseBake controller.Millis
	// settings holds the strictest pusher.* values of any target before the rollout.
	settings controller.PusherSettings
	// isReverted is true if the rollout reverses as soon as it has covered every host.
	isReverted bool
	stalls     []*compiledFault
}

// stageBake holds the bake that the pusher waits for, and the one by which the stage is judged.
type stageBake struct{ shortened, judged tick }

func (p *rolloutPlan) getBake(stage int) stageBake { return p.bakes[min(stage, len(p.bakes)-1)] }

func (p *plan) addChangeRollout(runSpec RunSpec) {
	rollout := &rolloutPlan{
		layer: changeLayer, start: ceilTicks(rolloutStart + runSpec.PushDelay), end: neverTick, isReverted: runSpec.Mode == spec.ModeReverted,
	}
	for _, service := range p.services {
		if service.variants[0].isTarget {
			rollout.addTarget(service, len(p.zones), func(slot int) bool {
				return service.slotVariants == nil || service.variants[service.slotVariants[slot]].isTarget
			})
		}
	}
	p.addRollout(rollout, runSpec.Change.GetStages())
}

// addBadPush plans the rollout of a bad_push fault, which has the stages of a change that states none.
func (p *plan) addBadPush(fault *compiledFault) {
	rollout := &rolloutPlan{layer: fault.layer, start: fault.start, end: fault.end}
	for index, service := range p.services {
		if selected := p.selectHosts(fault, index); selected != nil {
			rollout.addTarget(service, len(p.zones), func(slot int) bool { return selected.selectsHost(slot, int(service.slots[slot].zone)) })
		}
	}
	p.addRollout(rollout, new(spec.Change).GetStages())
}

func (p *plan) addRollout(rollout *rolloutPlan, stages []spec.Stage) {
	hostCount := 0
	for _, group := range rollout.groups {
		hostCount += group.Hosts
	}
	for _, stage := range stages {
		rollout.stages = append(rollout.stages, controller.Stage{Budget: stage.Budget.CountHosts(hostCount), Bake: int64(min(stage.Bake, maxSimulatedBake))})
	}
	pushTime := spec.Duration(hostCount/p.platform.config.configs[0].Platform.PushRate) * spec.Second
	rollout.fitBakes(hostCount, min(rolloutDeadline, p.Snapshot.Duration()/2)-rolloutStart-pushTime)
	for index, stage := range rollout.stages {
		shortened := ceilTicks(stage.Bake)
		rollout.bakes = append(rollout.bakes, stageBake{shortened, max(shortened, ceilTicks(min(stages[index].Bake, minJudgedBake)))})
	}
	p.platform.rollouts = append(p.platform.rollouts, rollout)
}

func (p *rolloutPlan) addTarget(service *parameters, zoneCount int, isTarget func(slot int) bool) {
	settings := service.configs[0].getPusherSettings()
	if len(p.targets) == 0 {
		p.settings = settings
	}
	p.settings.MaxErrorRate = min(p.settings.MaxErrorRate, settings.MaxErrorRate)
	p.settings.AutoRollback = p.settings.AutoRollback || settings.AutoRollback
	p.targets, p.maxErrorRates = append(p.targets, service.index), append(p.maxErrorRates, spec.Ratio(settings.MaxErrorRate))
	hostsByZone := make([]int, zoneCount)
	for index, slot := range service.slots {
		hostsByZone[slot.zone] += int(encodeBool(slot.isInitial && isTarget(index)))
	}
	for zone, hostCount := range hostsByZone {
		if hostCount > 0 {
			p.groups = append(p.groups, controller.HostGroup{Service: int(service.index), Zone: zone, Hosts: hostCount})
		}
	}
	for _, fault := range service.faults {
		if fault.Kind == spec.FaultControllerStall && fault.stalledRole == controller.RolePusher {
			p.stalls = appendDistinct(p.stalls, fault.compiledFault)
		}
	}
}

// fitBakes shortens all bakes by one factor, if the stages would not end within available.
func (p *rolloutPlan) fitBakes(hostCount int, available spec.Duration) {
	var stageCount, totalBake int64
	for ; hostCount > 0; stageCount++ {
		stage := p.stages[min(int(stageCount), len(p.stages)-1)]
		hostCount -= stage.Budget
		totalBake += stage.Bake
	}
	bakeTime := max(int64(available)-stageCount*int64(stageOverhead), 0)
	p.reverseBake = min(int64(maxReverseBake), bakeTime/2/max(stageCount, 1))
	if totalBake > bakeTime {
		for index := range p.stages {
			p.stages[index].Bake = int64(fixed.Value(p.stages[index].Bake).MulDiv(bakeTime, totalBake))
		}
	}
}
