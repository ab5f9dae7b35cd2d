package manifest

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

// file is one version of the file that DiffFiles compares.
type file struct {
	path      string
	content   []byte
	documents []any
}

func loadFile(path string) (loaded file, err error) {
	loaded.path = path
	if loaded.content, err = spec.ReadDocument(path); err == nil {
		loaded.documents, err = spec.ParseValues(path, loaded.content)
	}
	return loaded, err
}

func (f file) getFirstTree() map[string]any {
	if len(f.documents) == 0 {
		return nil
	}
	return getMember[map[string]any](f.documents[0])
}

func (f file) wrapError(err error) error {
	if located, isInputError := errors.AsType[*spec.InputError](err); err == nil || isInputError && located.File != "" {
		return err
	}
	return spec.Errorf(f.path, 0, "%v", err)
}

// isManifest is false for a component's config file, such as a KubeletConfiguration, which has a kind but is no object.
func (f file) isManifest() bool {
	return slices.ContainsFunc(f.documents, func(document any) bool {
		hasMember := func(name string) bool { return getMember[any](document, name) != nil }
		return hasMember("apiVersion") && hasMember("kind") && (len(f.documents) > 1 || slices.ContainsFunc([]string{"metadata", "spec", "items"}, hasMember))
	})
}

func (f file) listObjects() (objects []object) {
	for _, document := range f.documents {
		objects = append(objects, listObjects(f.path, document)...)
	}
	return objects
}

// DiffFiles returns the change from one version of a file, or of a directory of manifests, to another, or nil if nothing
// that runs differs. Every difference is part of it, as a built-in key or as an opaque one. service is the target of an
// application's file, of the only workload, and of the objects that belong to no workload. Errors are of type *spec.InputError.
func DiffFiles(oldPath, newPath, service string, checkEdit EditChecker) (*spec.Change, error) {
	var oldObjects, newObjects []object
	var oldErr, newErr error
	if info, err := os.Stat(newPath); err == nil && info.IsDir() {
		oldObjects, oldErr = loadRenderedDirectory(oldPath)
		newObjects, newErr = loadRenderedDirectory(newPath)
	} else {
		var oldFile, newFile file
		oldFile, oldErr = loadFile(oldPath)
		newFile, newErr = loadFile(newPath)
		if oldErr == nil && newErr == nil && !oldFile.isManifest() && !newFile.isManifest() {
			return diffApplicationFiles(oldFile, newFile, service, checkEdit)
		}
		oldObjects, newObjects = oldFile.listObjects(), newFile.listObjects()
	}
	if err := cmp.Or(oldErr, newErr, checkTypes(oldObjects), checkTypes(newObjects)); err != nil {
		return nil, err
	}
	change, err := diffObjects(oldObjects, newObjects, service)
	return change, file{path: newPath}.wrapError(err)
}

// diffObjects returns the change from one set of objects to another. It does not matter which file has an object.
func diffObjects(oldObjects, newObjects []object, service string) (*spec.Change, error) {
	before, after, err := groupObjects(oldObjects, newObjects, service != "", nil)
	if err != nil {
		return nil, err
	}
	return diffWorkloads(before, after, service)
}

// groupObjects returns both versions of each workload, with the objects that belong to it. It fills in omitted namespaces of its arguments.
// isRecorded reports whether the fleet has a workload that the objects may lack. It is nil except in a review.
func groupObjects(oldObjects, newObjects []object, hasService bool, isRecorded func(WorkloadID) bool) (before, after Workloads, err error) {
	fillOmittedNamespaces(oldObjects, newObjects)
	fillOmittedNamespaces(newObjects, oldObjects)
	before, oldOthers, oldErr := readWorkloads(oldObjects, nil)
	after, newOthers, newErr := readWorkloads(newObjects, nil)
	mainNames, err := selectMainContainers(before, after)
	if len(mainNames) > 0 {
		before, _, oldErr = readWorkloads(oldObjects, mainNames)
		after, _, newErr = readWorkloads(newObjects, mainNames)
	}
	if err := cmp.Or(oldErr, newErr, err); err != nil {
		return nil, nil, err
	}
	for _, other := range newOthers {
		// Without this check, the workload would count as removed.
		if id := other.WorkloadID; before[id] != nil && before[id].hasPods && !after.findOrAdd(id).hasPods && other.getTemplate() != nil {
			return nil, nil, fmt.Errorf("workload %q: its new kind %.40q is not one of %s", id.Name, other.kind, strings.Join(workloadKinds, ", "))
		}
	}
	return before, after, assignObjects(before, after, oldOthers, newOthers, hasService, isRecorded)
}

// fillOmittedNamespaces gives an object the namespace that only others states, if both versions have it once.
func fillOmittedNamespaces(objects, others []object) {
	indexByName := func(objects []object) map[objectID][]*object {
		objectsByName := map[objectID][]*object{}
		for index, current := range objects {
			current.Namespace = ""
			objectsByName[current.objectID] = append(objectsByName[current.objectID], &objects[index])
		}
		return objectsByName
	}
	stated := indexByName(others)
	for id, own := range indexByName(objects) {
		if len(own) == 1 && len(stated[id]) == 1 && own[0].Namespace == "" && stated[id][0].Namespace != "" {
			own[0].Namespace, own[0].omitsNamespace = stated[id][0].Namespace, true
		}
	}
}

// checkTypes refuses a document that is no Kubernetes object, because skipping it would hide its differences, or read its workload as removed.
func checkTypes(objects []object) error {
	positions := map[string]int{}
	for _, current := range objects {
		if positions[current.file]++; !current.hasType() {
			return spec.Errorf(current.file, 0, "document %d lacks apiVersion or kind, but others are Kubernetes objects", positions[current.file])
		}
	}
	return nil
}

// selectMainContainers returns the common main container of each workload whose versions have different ones.
func selectMainContainers(before, after Workloads) (mainNames map[WorkloadID]string, err error) {
	mainNames = map[WorkloadID]string{}
	for _, id := range listNamedWorkloads(before, after) {
		if before[id] == nil || after[id] == nil || before[id].mainName == "" || after[id].mainName == "" || before[id].mainName == after[id].mainName {
			continue
		}
		if mainNames[id], err = selectCommonMainContainer(before[id], after[id]); err != nil {
			return nil, fmt.Errorf("workload %q: %w", id.Name, err)
		}
	}
	return mainNames, nil
}

// listNamedWorkloads returns the sorted IDs of both versions, without the zero ID.
func listNamedWorkloads(before, after Workloads) []WorkloadID {
	ids := slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))
	slices.SortFunc(ids, func(a, b WorkloadID) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Namespace, b.Namespace))
	})
	return slices.DeleteFunc(slices.Compact(ids), func(id WorkloadID) bool { return id == WorkloadID{} })
}

// assignObjects adds each object to the only workload, or to those that use it in either version. Any other goes to the
// zero ID if hasService is set, and otherwise to the workloads of its namespace, or to all.
func assignObjects(before, after Workloads, oldObjects, newObjects []object, hasService bool, isRecorded func(WorkloadID) bool) (err error) {
	ids, prefixes := listNamedWorkloads(before, after), nameObjects(slices.Concat(oldObjects, newObjects))
	users, ownersByObject := userIndex{}, map[objectID][]WorkloadID{}
	for _, id := range ids {
		users.addWorkload(id, []any{before.findOrAdd(id).source.getTemplate(), after.findOrAdd(id).source.getTemplate()})
	}
	for _, other := range slices.Concat(oldObjects, newObjects) { // such as a HelmRelease, whose workload a controller renders
		if id := (WorkloadID{other.Namespace, cmp.Or(other.getTargetName(), other.Name)}); len(users.listUsers(other)) == 0 && isRecorded != nil && isRecorded(id) {
			ids = append(ids, id)
			users.addWorkload(id, nil)
		}
	}
	isUsed := map[objectID]bool{}
	for _, other := range slices.Concat(oldObjects, newObjects) {
		owners := users.listUsers(other)
		if len(owners) == 0 && isRecorded != nil && len(other.listImages()) > 0 { // such as a migration
			owners = slices.DeleteFunc(slices.Clone(ids), func(id WorkloadID) bool {
				return !mayShareNamespace(id, other.WorkloadID) || len(intersectNames(other.listImages(), before.findOrAdd(id).source.listImages())) == 0
			})
		}
		if isUsed[other.objectID] = isUsed[other.objectID] || len(owners) > 0; len(ids) == 1 {
			ownersByObject[other.objectID] = ids
		} else {
			ownersByObject[other.objectID] = append(ownersByObject[other.objectID], owners...)
		}
	}
	assignVersion := func(workloads Workloads, objects []object) {
		for _, other := range objects {
			owners := ownersByObject[other.objectID]
			if len(owners) == 0 && !hasService {
				if owners = slices.DeleteFunc(slices.Clone(ids), func(id WorkloadID) bool { return !mayShareNamespace(id, other.WorkloadID) }); len(owners) == 0 {
					owners = ids
				}
			}
			if len(owners) == 0 {
				owners = []WorkloadID{{}}
			}
			for _, id := range owners {
				other.hasGuessedOwner = isRecorded != nil && !isUsed[other.objectID]
				err = cmp.Or(err, workloads.findOrAdd(id).addOtherObject(other, prefixes[other.objectID]))
			}
		}
	}
	assignVersion(before, oldObjects)
	assignVersion(after, newObjects)
	return err
}

func (o object) listImages() (images []string) {
	for _, item := range getMember[[]any](o.getPodOwner(), "spec", "template", "spec", "containers") {
		images = append(images, getMember[string](item, "image"))
	}
	return images
}

func diffWorkloads(before, after Workloads, service string) (*spec.Change, error) {
	ids := listNamedWorkloads(before, after)
	runningIDs := map[WorkloadID]WorkloadID{}
	for _, id := range ids {
		runningIDs[id] = before.findOrAdd(id).findRunningID(id)
	}
	serviceNames := NameServices(slices.Collect(maps.Values(runningIDs)), false)
	serviceNames[WorkloadID{}] = service
	if len(ids) == 1 && service != "" && service != ids[0].Name {
		serviceNames[runningIDs[ids[0]]] = service
	}
	editsByService, previous := map[string]spec.Edit{}, map[string]spec.Settings{}
	var changedWorkloads []string
	for _, id := range append(ids, WorkloadID{}) {
		found, err := diffWorkload(before.findOrAdd(id), after.findOrAdd(id))
		target := serviceNames[runningIDs[id]]
		switch {
		case err != nil && id.Name != "":
			return nil, fmt.Errorf("workload %q: %w", id.Name, err)
		case err != nil:
			return nil, err
		case found.IsEmpty():
			continue
		case target == "":
			return nil, fmt.Errorf("the file does not say which service has %s; pass --service", found.ListKeys()[0])
		case id.Name != "":
			changedWorkloads = append(changedWorkloads, id.Name)
		}
		editsByService[target] = editsByService[target].Override(found.Edit)
		previous[target] = spec.Edit{Set: previous[target]}.Override(spec.Edit{Set: found.previous}).Set
	}
	if service != "" && len(changedWorkloads) > 1 {
		return nil, fmt.Errorf("--service names one service, but the workloads %q differ, or objects that they use do", changedWorkloads)
	}
	return buildChange(editsByService, previous)
}

// NameServices returns each workload's service: its name, or name.namespace if qualifiesAll is set or
// several namespaces have that name.
func NameServices(ids []WorkloadID, qualifiesAll bool) map[WorkloadID]string {
	counts, names := map[string]int{}, map[WorkloadID]string{}
	for _, id := range ids {
		if names[id] == "" {
			counts[id.Name]++
		}
		names[id] = id.Name
	}
	for id := range names {
		if qualifiesAll || counts[id.Name] > 1 {
			names[id] += "." + cmp.Or(id.Namespace, "default")
		}
	}
	return names
}

// formatChangeName returns a name such as "cart: image, replicas", so that lists need not show the change's digest.
func formatChangeName(change *spec.Change) string {
	abbreviate := func(names []string) string {
		const maxLength = 60
		if joined := strings.Join(names, ", "); len(joined) <= maxLength || len(names) == 1 {
			return fmt.Sprintf("%.*s", maxLength, joined)
		}
		return fmt.Sprintf("%.*s and %d more", maxLength, names[0], len(names)-1)
	}
	return abbreviate(change.Services.Names) + ": " + abbreviate(change.ListKeys())
}

// buildChange passes the edits through the parser of changes, so that what is printed can be rehearsed.
func buildChange(editsByService map[string]spec.Edit, previous map[string]spec.Settings) (*spec.Change, error) {
	if len(editsByService) == 0 {
		return nil, nil
	}
	change := spec.Change{Services: spec.ServiceSet{Names: slices.Sorted(maps.Keys(editsByService))}, Previous: previous}
	for _, service := range change.Services.Names {
		change.Edits = append(change.Edits, spec.ScopedEdit{Services: spec.ServiceSet{Names: []string{service}}, Edit: editsByService[service]})
	}
	change.Name = formatChangeName(&change)
	encoded, err := json.Marshal(new(spec.FleetConfig).RemovePreviousSecrets(&change))
	if err != nil {
		return nil, err
	}
	parsed, err := spec.ParseChange("", encoded)
	if err != nil {
		return nil, fmt.Errorf("the difference is not a valid change: %w", err)
	}
	parsedKeys := parsed.ListKeys()
	for _, key := range change.ListKeys() {
		if _, found := slices.BinarySearch(parsedKeys, key); !found {
			return nil, fmt.Errorf("a change cannot hold the key %q, because hosts would receive it in another spelling", key)
		}
	}
	return &parsed, nil
}
