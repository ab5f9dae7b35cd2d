package scenario

import (
	"cmp"
	"encoding/json"
	"slices"
	"sync"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
)

// effectsCacheSize covers the changes of one burst, whose scenarios are evaluated concurrently.
const effectsCacheSize = 32

// Effect is what a change does to the modelled settings of one service.
type Effect struct {
	Service int
	// Edit is the change's edit of the service. If zones differ, it is the one with the largest effect.
	Edit          spec.Edit
	Before, After *spec.Config
	// size is the largest relative difference of a setting, in tenths.
	size int
}

// Effects is what a change does to a fleet, however the change spells its targets. It is immutable.
type Effects struct {
	// Services lists the services whose modelled settings change, by index.
	Services []Effect
	// Targets lists the indexes of the services that receive the push.
	Targets []int
	// TargetHostCount counts the hosts that receive the push, at the start of the recording.
	TargetHostCount int
}

// Find returns the effect on a service, or nil if its settings stay the same.
func (e *Effects) Find(service int) *Effect {
	index, found := slices.BinarySearchFunc(e.Services, service, func(effect Effect, service int) int {
		return cmp.Compare(effect.Service, service)
	})
	if !found {
		return nil
	}
	return &e.Services[index]
}

// listChanged returns the services that the selector `changed` means: those whose settings change, or else all targets.
func (e *Effects) listChanged() []int {
	if len(e.Services) == 0 {
		return slices.Clone(e.Targets)
	}
	services := make([]int, len(e.Services))
	for index := range e.Services {
		services[index] = e.Services[index].Service
	}
	return services
}

// GetEffects resolves a change against a snapshot of the resolver's recording. The scenarios of a rehearsal share the result.
func (r *Resolver) GetEffects(prepared *model.Prepared, change *spec.Change) *Effects {
	encoded, _ := json.Marshal(change) // A change always encodes.
	compute := sync.OnceValue(func() *Effects { return computeEffects(prepared, change) })
	if previous, found, _ := r.effects.PeekOrAdd(prepared.Snapshot.ID+snapshot.ComputeDigest(encoded), compute); found {
		return previous()
	}
	return compute()
}

func computeEffects(prepared *model.Prepared, change *spec.Change) *Effects {
	effects, fleet := &Effects{Targets: []int{}}, &prepared.Snapshot.Fleet
	for index := range fleet.Services {
		service := &fleet.Services[index]
		if !change.TargetsService(service.Name) {
			continue
		}
		effects.Targets = append(effects.Targets, index)
		zones := change.ListZones(service.Name)
		for _, slot := range service.Slots {
			if slot.FirstSample == 0 && (len(zones) == 0 || change.TargetsHost(service.Name, fleet.Zones[slot.Zone].Name)) {
				effects.TargetHostCount++
			}
		}
		largest := Effect{size: -1}
		for _, zone := range append(zones, "") {
			edit := change.GetEdit(service.Name, zone)
			before, after, err := prepared.ResolveEdit(index, edit)
			if err != nil || *before == *after { // A run reports the error.
				continue
			}
			if size := spec.MeasureDifference(before, after); size > largest.size {
				largest = Effect{index, edit, before, after, size}
			}
		}
		if largest.size >= 0 {
			effects.Services = append(effects.Services, largest)
		}
	}
	return effects
}
