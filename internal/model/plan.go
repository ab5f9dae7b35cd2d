package model

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/sim"
)

// plan is a RunSpec compiled against a snapshot. It is immutable, and the shards of a run share it.
type plan struct {
	*Prepared
	// fleet has the controllers of this run.
	fleet    *snapshot.Fleet
	common   commonParameters
	services []*parameters
	platform platformParameters
	// hasBasePolicies is true if every service has the retry policies of Prepared.baseParameters.
	hasBasePolicies bool
}

// commonParameters is what every service reads of a run beside its own parameters.
type commonParameters struct {
	seed                 sim.Seed
	replicate            int
	hasLoadJitter        bool
	isFrozen             [controller.RoleCount]bool
	tickCount            tick
	zoneCount            int
	stagesPlatformChange bool
	// upgradeDigest identifies a change that replaces controllers.
	upgradeDigest string
}

func newPlan(prepared *Prepared, runSpec RunSpec) (*plan, error) {
	p := &plan{Prepared: prepared, hasBasePolicies: true, common: commonParameters{
		seed:      sim.NewSeed(prepared.recordingSeed, uint64(runSpec.Replicate)),
		replicate: runSpec.Replicate, hasLoadJitter: runSpec.LoadJitter, tickCount: prepared.tickCount, zoneCount: len(prepared.zones),
	}}
	for _, name := range runSpec.Frozen {
		role, err := controller.ParseRole(string(name))
		if err != nil {
			return nil, err
		}
		p.common.isFrozen[role] = true
	}
	p.fleet = &prepared.Snapshot.Fleet
	if upgraded := p.fleet.Config.UpgradeControllers(runSpec.Change); upgraded != &p.fleet.Config {
		p.fleet = new(*p.fleet)
		p.fleet.Config, p.common.upgradeDigest = *upgraded, runSpec.Change.Digest()
	}
	isStaged := runSpec.Change != nil && (runSpec.Mode == spec.ModeStaged || runSpec.Mode == spec.ModeReverted)
	if runSpec.Change != nil && !isStaged && runSpec.Mode != "" && runSpec.Mode != spec.ModeDeployed {
		return nil, fmt.Errorf("unknown change mode %q", runSpec.Mode)
	}
	faults, err := compileFaults(runSpec.Faults)
	if err != nil {
		return nil, err
	}
	if err := p.planServices(runSpec.Change, isStaged, faults); err != nil {
		return nil, err
	}
	for index := 0; runSpec.MeasureTicks && index < len(p.services); index++ {
		if len(runSpec.MeasuredServices) == 0 || slices.Contains(runSpec.MeasuredServices, index) {
			p.services[index] = new(*p.services[index])
			p.services[index].measuresTicks = true
		}
	}
	return p, p.planPlatform(runSpec, isStaged, faults)
}

func (p *plan) planServices(change *spec.Change, isStaged bool, faults []compiledFault) (err error) {
	if p.common.upgradeDigest != "" && len(change.ListKeys()) == 0 {
		change = nil // An upgrade of controllers pushes nothing to hosts.
	}
	p.services = slices.Clone(p.baseParameters)
	for index, base := range p.baseParameters {
		var selected []*serviceFault
		needsConfigs := change != nil && change.TargetsService(base.name) || p.common.upgradeDigest != ""
		for faultIndex := range faults {
			if fault := p.selectHosts(&faults[faultIndex], index); fault != nil {
				selected = append(selected, fault)
				needsConfigs = needsConfigs || fault.layer != changeLayer
			}
		}
		switch {
		case needsConfigs:
			p.services[index], err = newParameters(p.fleet, base.reference, change, isStaged, selected)
			if err != nil {
				return err
			}
			p.hasBasePolicies = p.hasBasePolicies && slices.Equal(p.services[index].policies, base.policies)
		case len(selected) > 0:
			p.services[index] = new(*base)
			p.services[index].faults = selected
		}
	}
	return nil
}

// listDifferingServices returns the services that are other state machines in control, which has the same recording.
// All others behave alike in both runs for as long as they receive the same messages. It compares whole parameter
// values, so a new parameter cannot be overlooked.
func (p *plan) listDifferingServices(control *plan) (services []int32) {
	for index, service := range p.services {
		other := control.services[index]
		if p.common != control.common || !reflect.DeepEqual(service, other) {
			services = append(services, service.index)
		}
		if !slices.Equal(service.policies, other.policies) {
			for _, edge := range service.outgoing {
				services = append(services, edge.peer) // A callee computes its callers' retries.
			}
		}
	}
	slices.Sort(services)
	return slices.Compact(services)
}
