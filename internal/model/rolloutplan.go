package model

import (
	"slices"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/sim"
)

const (
	rolloutStart = 5 * spec.Minute
	// The bakes are shortened so that the push ends by rolloutDeadline, or by the middle of a
	// shorter recording.
	rolloutDeadline = 3 * spec.Hour
	maxReverseBake  = 2 * spec.Minute
	// stageOverhead covers a stage's delivery and the rounding of its bake to ticks.
	stageOverhead = 2 * spec.Duration(TickLength)
)

// rolloutPlan is the immutable part of the simulated rollout.
type rolloutPlan struct {
	start   tick
	targets []sim.LPID
	// groups counts the targets' initial hosts.
	groups      []controller.HostGroup
	stages      []controller.Stage
	reverseBake controller.Millis
	// settings holds the strictest pusher.* values of any target before the change.
	settings controller.PusherSettings
	// isReverted is true if the rollout reverses as soon as it has covered every host.
	isReverted bool
	stalls     []*compiledFault
	parameters []byte
}

func (r *run) planRollout(isReverted bool, delay spec.Duration, faults []compiledFault) *rolloutPlan {
	p := &rolloutPlan{start: ceilTicks(rolloutStart + delay), isReverted: isReverted}
	hostCount := 0
	for index := range r.services {
		if service := &r.services[index]; r.change.TargetsService(service.name) {
			p.addTarget(index, service, len(r.zones))
			hostCount += int(service.initialHostCount)
		}
	}
	for _, stage := range r.change.GetStages() {
		p.stages = append(p.stages, controller.Stage{Budget: stage.Budget.CountHosts(hostCount), Bake: int64(stage.Bake)})
	}
	pushTime := spec.Duration(hostCount/r.getPlatformConfig(0, versionOld).PushRate) * spec.Second
	p.fitBakes(hostCount, min(rolloutDeadline, r.Snapshot.Duration()/2)-rolloutStart-pushTime)
	p.parameters = hashParameters("rollout", p.start, p.targets, p.stages, p.reverseBake, p.settings, isReverted)
	for index := range faults {
		fault := &faults[index]
		selectsTarget := func(target sim.LPID) bool { return r.selectHosts(fault, int(target)) != nil }
		if fault.Kind == spec.FaultControllerStall && fault.stalledRole == controller.RolePusher && slices.ContainsFunc(p.targets, selectsTarget) {
			p.stalls, p.parameters = append(p.stalls, fault), append(p.parameters, fault.parameters...)
		}
	}
	return p
}

func (p *rolloutPlan) addTarget(index int, service *preparedService, zoneCount int) {
	settings := service.basePlan.epochs[0].configs[versionOld].getPusherSettings()
	if len(p.targets) == 0 {
		p.settings = settings
	}
	p.settings.MaxErrorRate = min(p.settings.MaxErrorRate, settings.MaxErrorRate)
	p.settings.AutoRollback = p.settings.AutoRollback || settings.AutoRollback
	p.targets = append(p.targets, GetServiceLP(index))
	hostsByZone := make([]int, zoneCount)
	for _, slot := range service.slots {
		hostsByZone[slot.zone] += int(encodeBool(slot.isInitial))
	}
	for zone, hostCount := range hostsByZone {
		if hostCount > 0 {
			p.groups = append(p.groups, controller.HostGroup{Service: index, Zone: zone, Hosts: hostCount})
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

// findUnstalledTick returns the first tick from earliest on at which the pusher can decide.
func (p *rolloutPlan) findUnstalledTick(earliest tick) tick {
	for {
		index := slices.IndexFunc(p.stalls, func(stall *compiledFault) bool { return stall.isActive(earliest) })
		if index < 0 {
			return earliest
		}
		earliest = p.stalls[index].end
	}
}
