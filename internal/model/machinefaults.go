package model

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/sim"
)

// actsOnlyOnPools reports whether a fault reaches the services only through the platform's replies.
func (p *Prepared) actsOnlyOnPools(fault *compiledFault) bool {
	return fault.Kind == spec.FaultMaintenance || fault.stalledRole == controller.RoleNodeAutoscaler ||
		p.poolLayout != nil && fault.Kind == spec.FaultHostLoss && fault.Services == nil && fault.Hosts == nil
}

func (p *plan) planPools(faults []compiledFault) {
	p.platform.layout = p.poolLayout
	for index := 0; p.poolLayout != nil && index < len(faults); index++ {
		fault := &faults[index]
		if p.actsOnlyOnPools(fault) || fault.Kind == spec.FaultProvisioningSlowdown && fault.Services == nil && fault.selectsWholeZones() {
			p.platform.machineFaults = append(p.platform.machineFaults, fault)
		}
	}
}

// visitMachineFaults calls visit for each active fault of a kind that selects a zone.
func (p *platform) visitMachineFaults(zone int, kind spec.FaultKind, visit func(fault *compiledFault)) {
	for _, fault := range p.machineFaults {
		if fault.Kind == kind && fault.isActive(p.now) && matchesSelector(fault.Zones, zone) {
			visit(fault)
		}
	}
}

// injectMachineFaults starts the losses and the maintenance of this tick.
func (p *platform) injectMachineFaults(zone int) {
	state := &p.poolStates[zone]
	for _, fault := range p.machineFaults {
		if fault.start != p.now || fault.Kind != spec.FaultHostLoss && fault.Kind != spec.FaultMaintenance || !matchesSelector(fault.Zones, zone) {
			continue
		}
		for _, position := range p.selectMachines(fault, zone) {
			m := state.machines[position]
			if fault.Kind == spec.FaultMaintenance {
				m.needsReimage[causeMaintenance] = true
			} else {
				m.lostUntil = max(m.lostUntil, fault.end)
				p.addNotice(zone, position, &m, noticeLoss)
			}
			state.setMachine(position, m)
		}
	}
}

// selectMachines returns the positions that a fault selects in one of its zones. A launched machine is in no recorded
// rack. Fraction holds for the recorded machines, up to rounding, and is a probability for the others.
func (p *platform) selectMachines(fault *compiledFault, zone int) (positions []int) {
	recorded, machines := p.layout.pools[zone].machines, p.poolStates[zone].machines
	for position := range machines {
		if fault.Racks == nil || position < len(recorded) && machines[position].launchedAt == 0 && matchesSelector(fault.Racks, recorded[position].Rack) {
			positions = append(positions, position)
		}
	}
	if fault.hasFraction() {
		random, selectedAt := randomSource(sim.Seed(p.layout.seed).Derive(uint64(zone))), ceilTicks(cmp.Or(fault.SelectedAt, fault.At))
		fraction := fixed.FromMillionths(fault.Fraction)
		candidateCount, _ := slices.BinarySearch(positions, len(recorded))
		remaining := int((fraction*fixed.Value(candidateCount) + random.drawFraction(-1, purposeMachineFault, selectedAt)) / fixed.One)
		positions = slices.DeleteFunc(positions, func(position int) bool {
			draw := random.drawFraction(position, purposeMachineFault, selectedAt)
			if position >= len(recorded) {
				return draw >= fraction
			}
			isSelected := draw < fixed.FromFraction(remaining, candidateCount)
			remaining, candidateCount = remaining-int(encodeBool(isSelected)), candidateCount-1
			return !isSelected
		})
	}
	return slices.DeleteFunc(positions, func(position int) bool { return machines[position].state == machineAbsent })
}

// getMaintenanceRate returns the fraction of a pool that maintenance may drain or reimage at once.
func (p *platform) getMaintenanceRate(zone int) (rate spec.Ratio) {
	p.visitMachineFaults(zone, spec.FaultMaintenance, func(fault *compiledFault) { rate = max(rate, min(fault.Rate, spec.One)) })
	return rate
}

// getMachineSlowdown returns the factor on the launches and the reimages of a pool.
func (p *platform) getMachineSlowdown(zone int) fixed.Value {
	factor := fixed.One
	p.visitMachineFaults(zone, spec.FaultProvisioningSlowdown, func(fault *compiledFault) { factor = factor.MulClamped(fixed.FromMillionths(fault.Factor)) })
	return factor
}

// getZoneLossEnd returns until when a whole zone is lost, or 0.
func (p *platform) getZoneLossEnd(zone int) (end tick) {
	p.visitMachineFaults(zone, spec.FaultHostLoss, func(fault *compiledFault) {
		if fault.selectsWholeZones() {
			end = max(end, fault.end)
		}
	})
	return end
}

func (p *platform) isNodeAutoscalerStalled(zone int) (isStalled bool) {
	p.visitMachineFaults(zone, spec.FaultControllerStall, func(*compiledFault) { isStalled = true })
	return isStalled
}
