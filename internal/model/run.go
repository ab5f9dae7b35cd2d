package model

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/sim"
)

// run is a RunSpec compiled against a snapshot. It is immutable, and the run's LPs share it.
type run struct {
	*Prepared
	controllers        *controllers.Set
	seed               sim.Seed
	isFrozen           [controller.RoleCount]bool
	measureUtilization bool
	measuredServices   []int
	isExhaustive       bool
	extraCPU           spec.Ratio

	change *spec.Change
	// isStaged is true if the change goes through the simulated pusher.
	isStaged bool

	plans        []*plan // per service
	platformPlan *plan
	zonePlans    []zonePlan
	rolloutPlan  *rolloutPlan // nil unless isStaged

	// commonParameters identifies the inputs that every LP reads, and changeParameters the change.
	commonParameters, changeParameters []byte
}

func newRun(prepared *Prepared, runSpec RunSpec, set *controllers.Set) (*run, error) {
	r := &run{
		Prepared: prepared, controllers: set, change: runSpec.Change, measureUtilization: runSpec.MeasureUtilization,
		isExhaustive: runSpec.isExhaustive, seed: sim.NewSeed(prepared.recordingSeed, uint64(runSpec.Replicate)),
		measuredServices: runSpec.MeasuredServices, extraCPU: runSpec.ExtraCPU,
	}
	for _, name := range runSpec.Frozen {
		role, err := controller.ParseRole(string(name))
		if err != nil {
			return nil, err
		}
		r.isFrozen[role] = true
	}
	r.commonParameters = hashParameters(runSpec.Replicate, r.isFrozen, r.measureUtilization, r.extraCPU)
	if r.change != nil {
		r.isStaged = runSpec.Mode == spec.ModeStaged || runSpec.Mode == spec.ModeReverted
		if !r.isStaged && runSpec.Mode != "" && runSpec.Mode != spec.ModeDeployed {
			return nil, fmt.Errorf("unknown change mode %q", runSpec.Mode)
		}
		r.changeParameters = hashParameters("change", r.change.Edits, r.change.Envelope, r.isStaged)
	}
	faults, err := prepared.compileFaults(runSpec.Faults)
	if err != nil {
		return nil, err
	}
	if err := r.planServices(faults); err != nil {
		return nil, err
	}
	if err := r.planPlatform(faults); err != nil {
		return nil, err
	}
	r.planZones(faults)
	if r.isStaged {
		r.rolloutPlan = r.planRollout(runSpec.Mode == spec.ModeReverted, runSpec.PushDelay, faults)
	}
	return r, nil
}

func (r *run) planServices(faults []compiledFault) (err error) {
	r.plans = make([]*plan, len(r.services))
	for index := range r.services {
		var selected []*serviceFault
		for faultIndex := range faults {
			if fault := r.selectHosts(&faults[faultIndex], index); fault != nil {
				selected = append(selected, fault)
			}
		}
		if r.plans[index], err = r.buildPlan(&r.services[index].configSource, selected); err != nil {
			return err
		}
	}
	return nil
}

// planPlatform resolves the platform.* keys over time. A run that does not alter them gets the
// base plan, so that its zones and distributor have the parameters of the control run's.
func (r *run) planPlatform(faults []compiledFault) error {
	var badValues []*serviceFault
	for index := range faults {
		if fault := &faults[index]; fault.Kind == spec.FaultBadValue && len(selectPlatformKeys(r.platform.fleet, spec.Edit{Set: fault.Set}).Set) > 0 {
			badValues = append(badValues, &serviceFault{compiledFault: fault})
		}
	}
	built, err := r.buildPlan(&r.platform, badValues)
	if err != nil {
		return err
	}
	r.platformPlan = &r.platform.basePlan
	base := r.platformPlan.epochs[0].configs[0].Platform
	for index := range built.epochs {
		if slices.ContainsFunc(built.epochs[index].configs, func(config *hostConfig) bool { return config.Platform != base }) {
			r.platformPlan = built
		}
	}
	return nil
}

// getPlatformConfig returns the platform.* keys of a config version at a tick.
func (r *run) getPlatformConfig(now tick, version configVersion) *spec.PlatformConfig {
	return &r.platformPlan.findEpoch(now).getServiceConfig(version).Platform
}

func (r *run) isMeasured(service int) bool {
	return r.measureUtilization || slices.Contains(r.measuredServices, service)
}

func (r *run) getRandomSource(service int) randomSource {
	return randomSource(r.seed.Derive(uint64(service)))
}

// hashParameters returns a fixed-length digest of run inputs, for sim.Model.AppendParameters.
func hashParameters(values ...any) []byte {
	const digestLength = 16
	encoded, err := json.Marshal(values)
	if err != nil {
		panic(fmt.Sprintf("run parameters %v are not JSON-serializable: %v", values, err))
	}
	digest := sha256.Sum256(encoded)
	return digest[:digestLength:digestLength]
}
