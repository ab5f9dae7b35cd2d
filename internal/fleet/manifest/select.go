package manifest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

// Rendering is the output of one chart, kustomization or file.
type Rendering struct {
	// Source names it in errors. Objects holds a sequence of JSON documents.
	Source, Objects string
	// Unit names the group of sources that is applied together, if both revisions have it. An object may move freely only within one.
	Unit string
}

// Selection is the part of two revisions that a review needs.
type Selection struct {
	// Base and Head are sequences of JSON documents, for ReviewObjects.
	Base, Head string
	// ChangedObjects describes each object that differs.
	ChangedObjects []string
	// Omissions holds what only all objects show, sorted.
	Omissions []Omission
}

// SelectObjects returns the objects that differ between two revisions, with the workloads that they belong to and the context of those.
// It has no objects if nothing that runs differs.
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
	versionsByID := groupVersions(versions[0], versions[1])
	omissions := slices.Concat(listMovedObjects(base, head, versionsByID), listUnresolvedReferences(versions[0], versions[1]),
		listReselectedObjects(slices.Concat(versions[0], versions[1]), versionsByID))
	changedObjects, descriptions := listChangedObjects(versionsByID)
	if err := checkDefinitions(changedObjects, versionsByID); err != nil {
		return selection, err
	}
	if len(changedObjects) > 0 {
		isSelected := selectRelatedObjects(slices.Concat(versions[0], versions[1]), changedObjects)
		for index, target := range []*string{&selection.Base, &selection.Head} {
			var conflicts []Omission
			versions[index], conflicts = keepSelectedObjects(versions[index], isSelected, changedObjects)
			var text strings.Builder
			for _, current := range versions[index] {
				_ = json.NewEncoder(&text).Encode(current.tree) // A parsed document always encodes.
			}
			*target, omissions = text.String(), append(omissions, conflicts...)
		}
		// Any error recurs in ReviewObjects, unless that can resolve it with the fleet.
		selection.ChangedObjects = descriptions
		if change, err := diffObjects(slices.Clone(versions[0]), slices.Clone(versions[1]), ""); change == nil && err == nil {
			selection = Selection{}
		} else if err != nil && checkComparable(versions[1], versions[1]) == nil {
			if err := checkComparable(versions[0], versions[1]); err != nil {
				selection = Selection{}
				for _, description := range descriptions {
					omissions = append(omissions, Omission{description, fmt.Sprintf("which twin cannot compare with the base: %v", err)})
				}
			}
		}
	}
	slices.SortFunc(omissions, func(a, b Omission) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Reason, b.Reason)) })
	selection.Omissions = slices.Compact(omissions)
	return selection, nil
}

func checkComparable(oldObjects, newObjects []object) error {
	_, _, err := groupObjects(slices.Clone(oldObjects), slices.Clone(newObjects), false, nil)
	return err
}

// groupVersions returns the definitions of each object in the base and in the head.
func groupVersions(oldObjects, newObjects []object) map[objectID][2][]object {
	versions := map[objectID][2][]object{}
	for index, objects := range [][]object{oldObjects, newObjects} {
		for _, current := range objects {
			pair := versions[current.objectID]
			pair[index] = append(pair[index], current)
			versions[current.objectID] = pair
		}
	}
	return versions
}

// isEquivalent reports whether two definitions differ at most in plain metadata.
func (o object) isEquivalent(other object) bool {
	return reflect.DeepEqual(o.tree, other.tree) || reflect.DeepEqual(o.newFieldSet().values, other.newFieldSet().values)
}

// hasSameDefinitions pairs those of one source, and otherwise any that are equivalent.
func hasSameDefinitions(oldObjects, newObjects []object) bool {
	isKept := func(objects, others []object) bool {
		return !slices.ContainsFunc(objects, func(current object) bool {
			candidates := slices.DeleteFunc(slices.Clone(others), func(other object) bool { return other.file != current.file })
			if len(candidates) == 0 {
				candidates = others
			}
			return !slices.ContainsFunc(candidates, current.isEquivalent)
		})
	}
	return isKept(oldObjects, newObjects) && (len(oldObjects) == 1 && len(newObjects) == 1 || isKept(newObjects, oldObjects))
}

const remedyConflict = "in twin-review.yaml, add the sources of other clusters to `ignore`, or state each source's `namespace`"

// checkDefinitions refuses a changed object that the head defines in several ways. The API server gives each one with a generateName its own name.
func checkDefinitions(changedObjects []object, versions map[objectID][2][]object) error {
	var messages []string
	for _, changed := range changedObjects {
		definitions := versions[changed.objectID][1]
		position := slices.IndexFunc(definitions, func(other object) bool { return !other.isEquivalent(definitions[0]) })
		if position > 0 && getMember[any](changed.tree, "metadata", "name") != nil {
			messages = append(messages, fmt.Sprintf("%s and %s both define %s", definitions[0].file, definitions[position].file, changed.formatName()))
		}
	}
	if len(messages) == 0 {
		return nil
	}
	return spec.Errorf("", 0, "%s; %s", slices.Min(messages), remedyConflict)
}

// listChangedObjects returns all versions of the objects that differ, and a description of each difference that is more than plain metadata.
func listChangedObjects(versions map[objectID][2][]object) (changed []object, descriptions []string) {
	for id, pair := range versions {
		if hasSameDefinitions(pair[0], pair[1]) {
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
			slices.ContainsFunc(listReferenced(other.getBody()), func(target reference) bool { return isChanged[target] })
	}
	return isSelected
}

// keepSelectedObjects returns the first definition of each selected object of one revision. Another one is a conflict if it may alter
// the rehearsal: that of a changed object, a workload, a workload's controller, a core object such as a quota, or one with a selector.
func keepSelectedObjects(objects []object, isSelected map[objectID]bool, changedObjects []object) (kept []object, conflicts []Omission) {
	firsts := map[objectID]object{}
	for _, current := range objects {
		first, isDefined := firsts[current.objectID]
		switch {
		case !isSelected[current.objectID]:
		case !isDefined:
			firsts[current.objectID], kept = current, append(kept, current)
		case first.isEquivalent(current):
		case current.isWorkload() || current.getTargetName() != "" || current.group == "" || len(listSelectedLabels([]object{current})) > 0 ||
			slices.ContainsFunc(changedObjects, func(changed object) bool { return changed.objectID == current.objectID }):
			conflicts = append(conflicts, Omission{current.formatName(), fmt.Sprintf("which %s and %s define differently; %s", first.file, current.file, remedyConflict)})
		}
	}
	return kept, conflicts
}
