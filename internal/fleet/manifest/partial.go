package manifest

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// A cluster stores the objects of a review one by one, and may never get some of them. This file derives the edits of those states.

// ObjectMask is a set of the edited objects of one service, with one bit for each.
type ObjectMask uint8

const (
	workloadBit ObjectMask = 1 << iota
	autoscalerBit
	firstConfigMapBit
	// lastConfigMapBit stands for all further ConfigMaps, which bounds the diffs of a review.
	lastConfigMapBit
)

// SelectModelledEdit returns the edit of service in change, without the keys that affect no built-in one.
func SelectModelledEdit(config *spec.FleetConfig, change *spec.Change, service string) spec.Edit {
	if !slices.Contains(change.Services.Names, service) {
		return spec.Edit{}
	}
	return SelectModelledKeys(config, change.GetEdit(service, ""))
}

// SelectModelledKeys returns edit without its envelope, and without the keys that affect no built-in one.
func SelectModelledKeys(config *spec.FleetConfig, edit spec.Edit) spec.Edit {
	edit = edit.FilterKeys(func(key string) bool { return len(config.ListAffectedKeys(key)) > 0 })
	edit.Envelope = spec.Envelope{}
	return edit
}

// partialReview holds the objects of a review, and the bit of each whose edit can be pending.
type partialReview struct {
	oldObjects, newObjects []object
	bits                   map[objectID]ObjectMask
	// masks holds the bits of each service's objects, and idsByName the workloads that differ.
	masks     map[string]ObjectMask
	services  map[WorkloadID]string
	idsByName map[string][]WorkloadID
}

func newPartialReview(oldObjects, newObjects []object, services map[WorkloadID]string) *partialReview {
	review := &partialReview{oldObjects, newObjects, map[objectID]ObjectMask{}, map[string]ObjectMask{}, services, map[string][]WorkloadID{}}
	for id := range services {
		review.idsByName[id.Name] = append(review.idsByName[id.Name], id)
	}
	return review
}

// addObject sets the Bit and the Services of the binding of edit, which is not empty.
func (r *partialReview) addObject(id objectID, edit *ObjectEdit, binding *Binding) {
	names, bit := []string{id.Name}, workloadBit
	switch {
	case id.kind == ConfigMapKind && (edit.isCreation || edit.isDeletion):
		r.bits[id] = workloadBit // It acts through the references of its workload, and the webhook may never see it.
		return
	case id.kind == ConfigMapKind:
		names, bit = binding.Owners, firstConfigMapBit
	case id.kind == "HorizontalPodAutoscaler":
		names, bit = []string{edit.Object.getTargetName()}, autoscalerBit
	}
	for _, name := range names {
		for _, workloadID := range r.idsByName[name] {
			if mayShareNamespace(workloadID, id.WorkloadID) {
				binding.Services = append(binding.Services, r.services[workloadID])
			}
		}
	}
	slices.Sort(binding.Services)
	binding.Services = slices.Compact(binding.Services)
	if bit == firstConfigMapBit && slices.ContainsFunc(binding.Services, func(service string) bool { return r.masks[service]&bit != 0 }) {
		bit = lastConfigMapBit
	}
	r.bits[id], binding.Bit = bit, bit
	for _, service := range binding.Services {
		r.masks[service] |= bit
	}
}

// addPartialEdits sets Binding.PartialEdits for the review of complete.
func (r *partialReview) addPartialEdits(bindings []Binding, complete *spec.Change, fleet *snapshot.Fleet) error {
	firstBindings, objectCount := map[string]*Binding{}, 0
	for index := range slices.Backward(bindings) {
		for _, service := range bindings[index].Services {
			firstBindings[service] = &bindings[index]
		}
		objectCount += min(len(bindings[index].Services), 1)
	}
	for pending := workloadBit; objectCount > 1 && pending < 2*lastConfigMapBit; pending++ {
		var services []string
		for service, mask := range r.masks {
			if mask&pending == pending {
				services = append(services, service)
			}
		}
		if len(services) == 0 {
			continue
		}
		change, err := r.diffWithout(pending, fleet)
		if err != nil {
			return err
		}
		for _, service := range services {
			if change == nil || !change.TargetsService(service) {
				continue
			}
			binding := firstBindings[service]
			if binding.PartialEdits == nil {
				binding.PartialEdits = map[string]map[ObjectMask]spec.Edit{}
			}
			if binding.PartialEdits[service] == nil {
				binding.PartialEdits[service] = map[ObjectMask]spec.Edit{}
			}
			modelled := SelectModelledEdit(&fleet.Config, change, service)
			// A chart that gets an autoscaler drops its count in the same upgrade, and Helm applies the workload first.
			if stated := complete.GetEdit(service, "").Set; stated["replicas"]+stated[spec.AppliedReplicasKey] == "" {
				delete(modelled.Set, "replicas")
			}
			binding.PartialEdits[service][pending] = modelled
		}
	}
	return nil
}

// diffWithout returns the review's change while the objects of pending keep their old versions, or nil if that is empty.
func (r *partialReview) diffWithout(pending ObjectMask, fleet *snapshot.Fleet) (*spec.Change, error) {
	isPending := func(current object) bool { return r.bits[current.objectID]&pending != 0 }
	stored := slices.Concat(slices.DeleteFunc(slices.Clone(r.newObjects), isPending),
		slices.DeleteFunc(slices.Clone(r.oldObjects), func(current object) bool { return !isPending(current) }))
	before, after, err := groupReviewedObjects(slices.Clone(r.oldObjects), stored, fleet)
	if err != nil {
		return nil, err
	}
	change, _, err := diffInFleet(before, after, fleet)
	return change, err
}
