package reviews

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// ListAdmittedPushes returns the modelled edits that the admitted objects of reviews have for the services of next, and for related ones.
// Consecutive admissions of one review are its objects or a client's retries, so they count once, and not at all if next is that review.
func ListAdmittedPushes(fleet *snapshot.Fleet, admitted []*Review, next *Review, isAdmitted func(*manifest.Binding) bool) (pushes []snapshot.Push) {
	var services []string
	for _, review := range admitted {
		services = append(services, review.Change.Services.Names...)
	}
	if len(services) == 0 {
		return nil
	}
	slices.Sort(services)
	isRelated := findRelatedServices(fleet, next.Change.Services.Names)
	for _, service := range slices.Compact(services) {
		if index, isRecorded := fleet.FindService(service); !isRecorded || !isRelated[index] {
			continue
		}
		reviews := slices.DeleteFunc(slices.Clone(admitted), func(review *Review) bool {
			return review.selectStoredEdit(&fleet.Config, service, isAdmitted).IsEmpty()
		})
		reviews = slices.CompactFunc(append(reviews, next), (*Review).hasSameEdits)
		reviews = reviews[:len(reviews)-1]
		for len(reviews) > 0 && next.disprovesEdit(reviews[len(reviews)-1]) {
			reviews = reviews[:len(reviews)-1]
		}
		for _, review := range reviews {
			push := snapshot.Push{Service: service, Edit: review.selectStoredEdit(&fleet.Config, service, isAdmitted)}
			if len(review.Change.Accept) > 0 { // Its harm was approved, and does not count against a later change.
				push.Baseline = push.Edit
			}
			pushes = append(pushes, push)
		}
	}
	return pushes
}

// selectStoredEdit returns the modelled edit of service that the objects of r for which isStored is true make.
func (r *Review) selectStoredEdit(config *spec.FleetConfig, service string, isStored func(*manifest.Binding) bool) spec.Edit {
	var pending, stored manifest.ObjectMask
	var partialEdits map[manifest.ObjectMask]spec.Edit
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
	return manifest.SelectModelledEdit(config, r.Change, service)
}

// BuildStoredChange returns the modelled edit of service without the objects for which isStored is false, and the keys of those.
// The change is nil if that edit is empty, or the same as with them.
func (r *Review) BuildStoredChange(config *spec.FleetConfig, service string, isStored func(*manifest.Binding) bool) (change *spec.Change, pendingKeys []string) {
	edit, services := r.selectStoredEdit(config, service, isStored), spec.ServiceSet{Names: []string{service}}
	complete := manifest.SelectModelledEdit(config, r.Change, service)
	if edit.IsEmpty() || maps.Equal(edit.Set, complete.Set) && maps.Equal(edit.Multiply, complete.Multiply) && slices.Equal(edit.Unset, complete.Unset) {
		return nil, nil
	}
	for index := range r.bindings {
		if binding := &r.bindings[index]; slices.Contains(binding.Services, service) && !isStored(binding) {
			pendingKeys = append(pendingKeys, binding.Key)
		}
	}
	return &spec.Change{Name: r.Change.Name, Services: services, Edits: []spec.ScopedEdit{{Services: services, Edit: edit}}, Accept: r.Change.Accept, Rollout: r.Change.Rollout}, pendingKeys
}

// disprovesEdit reports whether the cluster can store the edit of r only while it lacks that of admitted, whose write was then refused or reversed.
func (r *Review) disprovesEdit(admitted *Review) bool {
	return len(r.bindings) == 1 && len(admitted.bindings) == 1 && r.bindings[0].HasOldValuesOf(&admitted.bindings[0])
}

// findRelatedServices marks, by index, the services that calls in any direction connect with services. The effects of two callers add up on their callee.
func findRelatedServices(fleet *snapshot.Fleet, services []string) (isRelated []bool) {
	groups, isSelected := mix.ListGroups(fleet), map[int]bool{}
	for _, service := range services {
		if index, isRecorded := fleet.FindService(service); isRecorded {
			isSelected[groups[index]] = true
		}
	}
	for _, group := range groups {
		isRelated = append(isRelated, isSelected[group])
	}
	return isRelated
}

// ListConcurrentPushes is ListAdmittedPushes for a stage of a rollout to services. own is nil, or the review whose edit the rollout delivers.
func ListConcurrentPushes(fleet *snapshot.Fleet, admitted []*Review, services []string, own *Review, isAdmitted func(*manifest.Binding) bool) []snapshot.Push {
	next := &Review{Change: &spec.Change{Services: spec.ServiceSet{Names: services}}}
	if own != nil {
		next.bindings = own.bindings
		admitted = slices.DeleteFunc(slices.Clone(admitted), own.hasSameEdits)
	}
	pushes := ListAdmittedPushes(fleet, admitted, next, isAdmitted)
	for index := range pushes {
		pushes[index].IsConcurrent = true
	}
	return pushes
}

// ListEditedServices returns the services with a modelled edit in a review of which an object was admitted from start on, and after the end of recording.
// It needs no Index, whose first scan would delay a revert.
func ListEditedServices(view *ledger.View, recording *plan.Recording, start time.Time) (services []string) {
	if view.CountOrderedAdmissions() == 0 {
		return nil
	}
	isRead := map[string]bool{}
	for event := range view.ScanHistory("") {
		if event.Time.Before(start) || event.Time.Before(recording.EndedAt) {
			break
		}
		if event.Kind != ledger.EventAdmitted || isRead[event.Rehearsal] {
			continue
		}
		isRead[event.Rehearsal] = true
		record, err := rehearsalrecord.Read(view, event.Rehearsal)
		var change *spec.Change
		if err == nil {
			change, err = record.DecodeChange()
		}
		if err == nil { // An unreadable review must not prevent a revert.
			services = append(services, ListModelledServices(&recording.Fleet, change)...)
		}
	}
	return services
}

// ListModelledServices returns those in which the change of a review has a modelled edit.
func ListModelledServices(config *spec.FleetConfig, change *spec.Change) []string {
	return slices.DeleteFunc(slices.Clone(change.Services.Names), func(service string) bool { return manifest.SelectModelledEdit(config, change, service).IsEmpty() })
}

// ListRolloutPushes returns the modelled edits that the change of an unfinished rollout has for the services that are related to services.
func ListRolloutPushes(fleet *snapshot.Fleet, change *spec.Change, services []string) (pushes []snapshot.Push) {
	zones := []string{""}
	if slices.ContainsFunc(change.Edits, func(edit spec.ScopedEdit) bool { return len(edit.Zones) > 0 }) {
		zones = nil
		for _, zone := range fleet.Zones {
			zones = append(zones, zone.Name)
		}
	}
	names := fleet.ServiceNames()
	for index, isRelated := range findRelatedServices(fleet, services) {
		if !isRelated {
			continue
		}
		for _, zone := range zones {
			push := snapshot.Push{Service: names[index], Edit: manifest.SelectModelledKeys(&fleet.Config, change.GetEdit(names[index], zone))}
			if zone != "" {
				push.Zones = []string{zone}
			}
			if len(change.Accept) > 0 { // Its harm was approved, and does not count against a later change.
				push.Baseline = push.Edit
			}
			if !push.IsEmpty() {
				pushes = append(pushes, push)
			}
		}
	}
	return pushes
}

// ListHostPushes returns the modelled values that single hosts have in config, as after an abort, in the services that are related to services.
func ListHostPushes(recording *snapshot.Fleet, config plan.FleetConfig, services []string) (pushes []snapshot.Push) {
	names := recording.ServiceNames()
	for index, isRelated := range findRelatedServices(recording, services) {
		if service, isManaged := config[names[index]]; isRelated && isManaged {
			pushes = append(pushes, mix.ListHostPushes(recording, names[index], service)...)
		}
	}
	return pushes
}

// ListWorkloadServices returns the services of the workloads that r edits.
func (r *Review) ListWorkloadServices() (services []string) {
	for _, binding := range r.bindings {
		if binding.Service != "" {
			services = append(services, binding.Service)
		}
	}
	return services
}

// ListBindings returns the edits of r.
func (r *Review) ListBindings() (bindings []*manifest.Binding) {
	for index := range r.bindings {
		bindings = append(bindings, &r.bindings[index])
	}
	return bindings
}

func (r *Review) hasSameEdits(other *Review) bool {
	return reflect.DeepEqual(r.bindings, other.bindings)
}
