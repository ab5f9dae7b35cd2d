package manifest

import (
	"cmp"
	"slices"
	"sync"
)

// objectSet holds all objects of one version, with the indexes that keep a diff of many workloads linear.
type objectSet struct {
	objects           []object
	getByKind         func() map[string][]object
	getSelectedLabels func() labelSet
	getReferrers      func() map[reference][]object
}

var noObjects = newObjectSet(nil)

// newObjectSet builds each index at its first use.
func newObjectSet(objects []object) *objectSet {
	return &objectSet{
		objects:           objects,
		getSelectedLabels: sync.OnceValue(func() labelSet { return listSelectedLabels(objects) }),
		getByKind: sync.OnceValue(func() map[string][]object {
			byKind := map[string][]object{}
			for _, current := range objects {
				byKind[current.kind] = append(byKind[current.kind], current)
			}
			return byKind
		}),
		getReferrers: sync.OnceValue(func() map[reference][]object {
			referrers := map[reference][]object{}
			for _, current := range objects {
				for _, target := range listReferenced(current.getBody()) {
					referrers[target] = append(referrers[target], current)
				}
			}
			return referrers
		}),
	}
}

// userIndex finds the workloads that use an object. A key without a kind is a workload's own name.
type userIndex map[reference][]WorkloadID

// addWorkload takes a nil template if the manifests lack the workload's pods.
func (x userIndex) addWorkload(id WorkloadID, template any) {
	for _, key := range append(listReferenced(template), reference{name: id.Name}) {
		x[key] = append(x[key], id)
	}
}

// listUsers returns the workloads that are the target of other or else have its name, or that refer to it. They may repeat.
func (x userIndex) listUsers(other object) []WorkloadID {
	users := slices.Clone(x[reference{name: cmp.Or(other.getTargetName(), other.Name)}])
	if other.group == "" && other.kind != "" {
		users = append(users, x[reference{other.kind, other.Name}]...)
	}
	return slices.DeleteFunc(users, func(id WorkloadID) bool { return !mayShareNamespace(id, other.WorkloadID) })
}
