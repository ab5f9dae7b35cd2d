package manifest

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

// Rendering is the output of one chart, kustomization or file.
type Rendering struct {
	// Source names it in errors. Objects holds a sequence of JSON documents.
	Source, Objects string
}

// Selection is the part of two revisions that a review needs.
type Selection struct {
	// Base and Head are sequences of JSON documents, for ReviewObjects.
	Base, Head string
	// ChangedObjects describes each object that differs.
	ChangedObjects []string
}

// SelectObjects returns the objects that differ between two revisions, with the workloads that they belong to and the context of those.
// It is empty if nothing that runs differs.
func SelectObjects(base, head []Rendering) (selection Selection, err error) {
	var versions [2][]object
	for index, renderings := range [][]Rendering{base, head} {
		for _, rendering := range renderings {
			objects, err := decodeJSONObjects(rendering.Source, rendering.Objects)
			if err != nil {
				return selection, err
			}
			versions[index] = append(versions[index], objects...)
		}
	}
	changedObjects, descriptions := listChangedObjects(versions[0], versions[1])
	isSelected := selectRelatedObjects(slices.Concat(versions[0], versions[1]), changedObjects)
	for index, target := range []*string{&selection.Base, &selection.Head} {
		if versions[index], err = keepSelectedObjects(versions[index], isSelected); err != nil {
			return selection, err
		}
		var text strings.Builder
		for _, current := range versions[index] {
			_ = json.NewEncoder(&text).Encode(current.tree) // A parsed document always encodes.
		}
		*target = text.String()
	}
	// Any error recurs in ReviewObjects, unless that can resolve it with the fleet.
	if change, err := diffObjects(versions[0], versions[1], ""); change == nil && err == nil {
		return Selection{}, nil
	}
	selection.ChangedObjects = descriptions
	return selection, nil
}

// listChangedObjects returns all versions of the objects that differ, and a description of each difference that is more than plain metadata.
func listChangedObjects(oldObjects, newObjects []object) (changed []object, descriptions []string) {
	versions := map[objectID][2][]object{}
	for index, objects := range [][]object{oldObjects, newObjects} {
		for _, current := range objects {
			pair := versions[current.objectID]
			pair[index] = append(pair[index], current)
			versions[current.objectID] = pair
		}
	}
	for id, pair := range versions {
		if slices.EqualFunc(pair[0], pair[1], func(a, b object) bool {
			return reflect.DeepEqual(a.tree, b.tree) || reflect.DeepEqual(a.newFieldSet().values, b.newFieldSet().values)
		}) {
			continue
		}
		changed = append(append(changed, pair[0]...), pair[1]...)
		description := id.kind + " " + strings.TrimPrefix(id.Namespace+"/"+id.Name, "/")
		if len(pair[0]) == 0 {
			description += " (new)"
		} else if len(pair[1]) == 0 {
			description += " (removed)"
		}
		descriptions = append(descriptions, description)
	}
	slices.Sort(descriptions)
	return changed, descriptions
}

// findDefaultOwners returns the workloads of an object that none uses: those of its source, or else of its namespace, or else all.
func findDefaultOwners(changed object, workloads []object) []object {
	inNamespace := slices.DeleteFunc(slices.Clone(workloads), func(workload object) bool { return !mayShareNamespace(workload.WorkloadID, changed.WorkloadID) })
	inSource := slices.DeleteFunc(slices.Clone(inNamespace), func(workload object) bool { return workload.file != changed.file })
	if len(inSource) > 0 {
		return inSource
	} else if len(inNamespace) > 0 {
		return inNamespace
	}
	return workloads
}

// selectRelatedObjects omits the workloads that no changed object belongs to, and the unchanged objects that cannot act on the others.
func selectRelatedObjects(objects, changedObjects []object) map[objectID]bool {
	workloads := slices.DeleteFunc(slices.Clone(objects), func(current object) bool { return !current.isWorkload() })
	users := userIndex{}
	for _, workload := range workloads {
		users.addWorkload(workload.WorkloadID, workload.getTemplate())
	}
	isSelected, isOwner, isChanged := map[objectID]bool{}, map[WorkloadID]bool{}, map[reference]bool{}
	for _, changed := range changedObjects {
		isSelected[changed.objectID], isChanged[reference{changed.kind, changed.Name}] = true, true
		owners := users.listUsers(changed)
		if changed.isWorkload() {
			owners = []WorkloadID{changed.WorkloadID}
		} else if len(owners) == 0 {
			for _, workload := range findDefaultOwners(changed, workloads) {
				owners = append(owners, workload.WorkloadID)
			}
		}
		for _, id := range owners {
			isOwner[id] = true
		}
	}
	hasOwner, podLabels := map[string]bool{}, labelSet{}
	for _, workload := range slices.DeleteFunc(workloads, func(workload object) bool { return !isOwner[workload.WorkloadID] }) {
		isSelected[workload.objectID], hasOwner[workload.Namespace] = true, true
		for name, value := range getMember[map[string]any](workload.getTemplate(), "metadata", "labels") {
			podLabels[[2]any{name, formatScalar(value)}], podLabels[[2]any{name, nil}] = true, true
		}
	}
	for _, other := range objects {
		if isSelected[other.objectID] || other.isWorkload() {
			continue
		}
		owners := users.listUsers(other)
		// An object of no workload may be a policy of the namespace.
		isShared := len(owners) == 0 && other.tree["spec"] != nil && other.kind != "CustomResourceDefinition" && other.kind != "HorizontalPodAutoscaler" ||
			other.kind == "ResourceQuota" || other.kind == "LimitRange"
		for label := range listSelectedLabels([]object{other}) {
			isShared = isShared || podLabels[label]
		}
		isSelected[other.objectID] = isShared && (other.Namespace == "" || hasOwner[""] || hasOwner[other.Namespace]) ||
			slices.ContainsFunc(owners, func(id WorkloadID) bool { return isOwner[id] }) ||
			slices.ContainsFunc(listReferenced(other.tree["spec"]), func(target reference) bool { return isChanged[target] })
	}
	return isSelected
}

// keepSelectedObjects returns the selected objects of one revision, each once.
func keepSelectedObjects(objects []object, isSelected map[objectID]bool) (kept []object, err error) {
	firsts := map[objectID]object{}
	for _, current := range objects {
		first, isDefined := firsts[current.objectID]
		switch {
		case !isSelected[current.objectID]:
		case !isDefined:
			firsts[current.objectID], kept = current, append(kept, current)
		case !reflect.DeepEqual(first.tree, current.tree):
			return nil, spec.Errorf("", 0, "%s and %s both define %s; list only the sources of this cluster in twin-review.yaml", first.file, current.file, current.formatName())
		}
	}
	return kept, nil
}
