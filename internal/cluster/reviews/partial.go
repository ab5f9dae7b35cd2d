package reviews

import (
	"reflect"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// selectStoredEdit returns the edit of service that the objects of r for which isStored is true make.
func (r *Review) selectStoredEdit(config *spec.FleetConfig, service string, isStored func(*manifest.Binding) bool) manifest.PartialEdit {
	var pending, stored manifest.ObjectMask
	var partialEdits map[manifest.ObjectMask]manifest.PartialEdit
	for index := range r.bindings {
		binding := &r.bindings[index]
		if !slices.Contains(binding.Services, service) {
			continue
		}
		if isStored(binding) {
			stored |= binding.Bit
		} else {
			pending |= binding.Bit
		}
		if edits := binding.PartialEdits[service]; edits != nil {
			partialEdits = edits
		}
	}
	if pending &^= stored; pending != 0 {
		return partialEdits[pending]
	}
	return manifest.PartialEdit{
		Modelled:      manifest.SelectModelledEdit(config, r.Change, service),
		HasOpaqueKeys: slices.ContainsFunc(r.Change.GetEdit(service, "").ListKeys(), config.IsOpaque),
	}
}

// BuildPartialChange returns the change that the cluster has once it stores the object of next after those for which isStored is true,
// and the keys of the pending objects. The change is nil if it needs no verdicts of its own: no pending object of a related service
// has a modelled key, or the services of next get none. It has opaque keys only if the author has stated their envelope.
func (r *Review) BuildPartialChange(fleet *snapshot.Fleet, next *manifest.Binding, isStored func(*manifest.Binding) bool) (partial *spec.Change, pendingKeys []string) {
	nextNumber := r.FindBindingNumber(next)
	isStoredAfterwards := func(binding *manifest.Binding) bool {
		return nextNumber == 0 || binding == &r.bindings[nextNumber-1] || isStored(binding)
	}
	if len(r.bindings) == 1 {
		return nil, nil
	}
	isRelated, hasStatedEnvelope := findRelatedServices(fleet, next.Services), r.Change.RemoveFit().Envelope != spec.Envelope{}
	partial = &spec.Change{Name: r.Change.Name, Accept: r.Change.Accept, Rollout: r.Change.Rollout}
	var pendingServices []string
	for _, service := range r.Change.Services.Names {
		if index, isRecorded := fleet.FindService(service); !isRecorded || !isRelated[index] {
			continue
		}
		stored := r.selectStoredEdit(&fleet.Config, service, isStoredAfterwards)
		if !areEqualEdits(stored.Modelled, manifest.SelectModelledEdit(&fleet.Config, r.Change, service)) {
			pendingServices = append(pendingServices, service)
		}
		edit := stored.Modelled
		if stored.HasOpaqueKeys && hasStatedEnvelope {
			edit = edit.Override(r.Change.GetEdit(service, "").FilterKeys(fleet.Config.IsOpaque))
			partial.Envelope = r.Change.RemoveFit().Envelope
			partial.Envelope.CPUCost, partial.Envelope.StartupTime = max(partial.Envelope.CPUCost, spec.One), max(partial.Envelope.StartupTime, spec.One)
		}
		if !edit.IsEmpty() {
			partial.Services.Names = append(partial.Services.Names, service)
			partial.Edits = append(partial.Edits, spec.ScopedEdit{Services: spec.ServiceSet{Names: []string{service}}, Edit: edit})
		}
	}
	if len(pendingServices) == 0 || !slices.ContainsFunc(next.Services, func(service string) bool { return slices.Contains(partial.Services.Names, service) }) {
		return nil, nil
	}
	for index := range r.bindings {
		binding := &r.bindings[index]
		if !isStoredAfterwards(binding) && slices.ContainsFunc(binding.Services, func(service string) bool { return slices.Contains(pendingServices, service) }) {
			pendingKeys = append(pendingKeys, binding.Key)
		}
	}
	return partial, pendingKeys
}

// areEqualEdits does not tell an empty map from a nil one.
func areEqualEdits(a, b spec.Edit) bool {
	keepAll := func(string) bool { return true }
	return reflect.DeepEqual(a.FilterKeys(keepAll), b.FilterKeys(keepAll))
}
