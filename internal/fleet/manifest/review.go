package manifest

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// ReviewObjects returns the change between two sequences of objects in JSON, in the names of fleet, and the edits of objects for which it stands.
// Unlike DiffFiles, it gives a workload that is new, removed or not recorded the key spec.WorkloadChangeKey. MergeChanges adds fields, and the edits of
// other, which may be nil. Errors are of type *spec.InputError.
func ReviewObjects(baseText, headText string, fields map[string]json.RawMessage, other *spec.Change, fleet *snapshot.Fleet) (*spec.Change, []Binding, error) {
	oldObjects, oldErr := decodeJSONObjects("base", baseText)
	newObjects, newErr := decodeJSONObjects("head", headText)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return nil, nil, err
	}
	before, after, err := groupReviewedObjects(oldObjects, newObjects, fleet)
	if err != nil {
		return nil, nil, file{}.wrapError(err)
	}
	change, services, err := diffInFleet(before, after, fleet)
	if change == nil {
		return nil, nil, file{}.wrapError(cmp.Or(err, errors.New("nothing that runs differs between the manifests")))
	}
	mayResetCount := func(id WorkloadID, service string) bool {
		own, _ := findService(fleet, before.findOrAdd(id).kind, id) // diffInFleet has returned its error.
		runsAsCopy := service != "" && service != own && before.findOrAdd(id).findRunningID(id) != id
		return runsAsCopy || change.GetEdit(service, "").Set[spec.AppliedReplicasKey] != ""
	}
	review := newPartialReview(oldObjects, newObjects, services)
	bindings, err := review.bindObjects(listConfigOwners(before, after), findCommonNamespace(change, fleet), mayResetCount)
	if err == nil && slices.ContainsFunc(change.ListKeys(), func(key string) bool { return len(fleet.Config.ListAffectedKeys(key)) > 0 }) {
		err = review.addPartialEdits(bindings, change, fleet)
	}
	if err == nil {
		change, err = MergeChanges(fields, change, other)
	}
	return change, bindings, file{}.wrapError(err)
}

func groupReviewedObjects(oldObjects, newObjects []object, fleet *snapshot.Fleet) (before, after Workloads, err error) {
	return groupObjects(oldObjects, newObjects, false, func(id WorkloadID) bool {
		service, err := findService(fleet, "", id)
		return service != "" || err != nil
	})
}

// diffInFleet also returns the service of each workload that differs.
func diffInFleet(before, after Workloads, fleet *snapshot.Fleet) (*spec.Change, map[WorkloadID]string, error) {
	editsByService, previous, services := map[string]spec.Edit{}, map[string]spec.Settings{}, map[WorkloadID]string{}
	for _, id := range append(listNamedWorkloads(before, after), WorkloadID{}) {
		oldWorkload, newWorkload := before.findOrAdd(id), after.findOrAdd(id)
		found, event := &difference{}, describeLifecycle(oldWorkload, newWorkload)
		var diffErr error
		if event == "" {
			if found, diffErr = diffWorkload(oldWorkload, newWorkload); diffErr != nil { // The objects are valid, so a person can judge them.
				event = spec.WorkloadUnreviewed
			} else if found.IsEmpty() {
				continue
			}
		}
		service, findErr := findRunningService(fleet, cmp.Or(oldWorkload.kind, newWorkload.kind), id, oldWorkload.findRunningID(id))
		if _, isTaken := editsByService[service]; isTaken && findErr == nil { // One edit would hide the other.
			findErr = fmt.Errorf("another workload of the manifests is the service %q too; state their namespaces, or ignore one", service)
		}
		if findErr != nil {
			return nil, nil, fmt.Errorf("workload %q: %w", id.Name, findErr)
		}
		if service == "" {
			service, event = nameUnrecordedService(fleet, id), cmp.Or(event, spec.WorkloadUnrecorded)
		}
		if event != "" {
			found = &difference{Edit: spec.Edit{Set: describeWorkloadChange(event, id, newWorkload, &fleet.Config)}}
		}
		if diffErr != nil {
			found.Set[spec.WorkloadChangeKey] += spec.Value(fmt.Sprintf(": the workload %q (%.300s)", id.Name, diffErr))
		}
		services[id], editsByService[service] = service, editsByService[service].Override(found.Edit)
		if len(found.previous) > 0 {
			previous[service] = found.previous
		}
	}
	change, err := buildChange(editsByService, previous)
	return change, services, err
}

// describeWorkloadChange returns the keys of a workload that no rehearsal shows. Their digests keep an approval from covering other
// objects. That of the secret fields has its own key, because a public one would confirm a guess.
func describeWorkloadChange(event string, id WorkloadID, workload *Workload, config *spec.FleetConfig) spec.Settings {
	publicFields, secretFields := maps.Clone(workload.fields), map[string]any{}
	for name, value := range workload.fields {
		if config.IsSecretValue(name, spec.EncodeValue(value)) {
			publicFields[name], secretFields[name] = nil, value
		}
	}
	settings := spec.Settings{spec.WorkloadChangeKey: spec.Value(event + " " + computeDigest(id, publicFields))}
	if len(secretFields) > 0 {
		settings[spec.WorkloadSecretKey] = spec.Value("digest " + computeDigest(secretFields))
	}
	return settings
}

// describeLifecycle returns "" if both versions are of one workload.
func describeLifecycle(before, after *Workload) string {
	switch {
	case before.hasPods && !after.hasPods:
		return spec.WorkloadRemoved
	case after.hasPods && !before.hasPods, before.kind != "" && after.kind != "" && before.kind != after.kind:
		return spec.WorkloadAdded
	}
	return ""
}

func getNamespace(fleet *snapshot.Fleet, service string) string {
	value := fleet.Config.Imported[service][spec.NamespaceKey]
	if value == "" {
		return ""
	}
	return formatScalar(value.Decode())
}

// findRunningService returns the service of running, which runs the pods of id. A recorded workload is its own service unless
// the import shows a controller's copy, so that no further object can move its edit to another service.
func findRunningService(fleet *snapshot.Fleet, kind string, id, running WorkloadID) (string, error) {
	own, err := findService(fleet, kind, id)
	if running == id || own != "" && fleet.Config.Imported[own][spec.PrimaryServiceKey] == "" || err != nil {
		return own, err
	}
	if own != "" {
		running.Name = id.Name + "-primary"
	}
	return findService(fleet, kind, running)
}

// findService returns the name that an import gives a workload, or "" if the fleet lacks it.
func findService(fleet *snapshot.Fleet, kind string, id WorkloadID) (string, error) {
	kindName := strings.ToLower(kind) + "." + id.Name
	for _, name := range []string{kindName + "." + id.Namespace, id.Name + "." + id.Namespace, kindName, id.Name} {
		if _, isRecorded := fleet.FindService(name); isRecorded && mayShareNamespace(id, WorkloadID{Namespace: getNamespace(fleet, name)}) {
			return name, nil
		}
	}
	var names []string
	for index := range fleet.Services {
		name := fleet.Services[index].Name
		if namespace, isQualified := strings.CutPrefix(name, id.Name+"."); isQualified && id.Namespace == "" && namespace == getNamespace(fleet, name) {
			names = append(names, name)
		}
	}
	if len(names) > 1 {
		return "", fmt.Errorf("it has no namespace, and may be any of the services %q; state its namespace", names)
	}
	return cmp.Or(names...), nil
}

// nameUnrecordedService returns a name that no service of the fleet has.
func nameUnrecordedService(fleet *snapshot.Fleet, id WorkloadID) string {
	name := cmp.Or(id.Name, "objects-without-a-workload")
	if _, isTaken := fleet.FindService(name); isTaken {
		name += "." + cmp.Or(id.Namespace, "default")
	}
	return name
}

// findCommonNamespace returns the namespace in which the fleet has all services of change, or "".
func findCommonNamespace(change *spec.Change, fleet *snapshot.Fleet) string {
	namespace := getNamespace(fleet, change.Services.Names[0])
	if slices.ContainsFunc(change.Services.Names, func(service string) bool { return getNamespace(fleet, service) != namespace }) {
		return ""
	}
	return namespace
}

// listConfigOwners returns the names of the workloads that each ConfigMap belongs to.
func listConfigOwners(before, after Workloads) map[objectID][]string {
	owners := map[objectID][]string{}
	for _, id := range listNamedWorkloads(before, after) {
		for _, workload := range []*Workload{before.findOrAdd(id), after.findOrAdd(id)} {
			for otherID := range workload.otherObjects {
				if names := owners[otherID]; otherID.kind == "ConfigMap" && (len(names) == 0 || names[len(names)-1] != id.Name) {
					owners[otherID] = append(names, id.Name)
				}
			}
		}
	}
	return owners
}

// bindObjects returns a Binding for each gated object that differs, and for each workload whose service does.
func (r *partialReview) bindObjects(owners map[objectID][]string, defaultNamespace string, mayResetCount func(WorkloadID, string) bool) (bindings []Binding, err error) {
	versions, services := map[objectID][2]*Object{}, r.services
	var ids []objectID
	for index, objects := range [][]object{r.oldObjects, r.newObjects} {
		for _, source := range slices.DeleteFunc(slices.Clone(objects), func(source object) bool { return !source.isGated() }) {
			pair, isListed := versions[source.objectID]
			if !isListed {
				ids = append(ids, source.objectID)
			}
			if pair[index], err = normalizeObject(source); err != nil {
				return nil, err
			}
			versions[source.objectID] = pair
		}
	}
	for _, id := range ids {
		edit := CompareObjects(versions[id][0], versions[id][1])
		binding := Binding{Key: edit.Object.GetKey(), Namespace: cmp.Or(id.Namespace, defaultNamespace), Digest: edit.Digest, Owners: owners[id], ConfigMaps: map[string]string{}}
		if edit.Object.getTemplate() != nil && !edit.isDeletion && services[id.WorkloadID] != "" {
			binding.Service, binding.Paths = services[id.WorkloadID], edit.listVersionPaths()
			binding.ContentDigest = edit.Object.computeVersionDigest(binding.Paths)
			binding.BaseDigest = cmp.Or(versions[id][0], &Object{}).computePodDigest()
		} else if edit.IsEmpty() {
			continue
		}
		if !edit.IsEmpty() {
			r.addObject(id, &edit, &binding)
		}
		if len(edit.orders) > 0 {
			binding.ItemDigest, binding.Orders = edit.itemDigest, edit.orders
		}
		binding.Counts = listReviewedCounts(&edit, mayResetCount(id.WorkloadID, binding.Service))
		for _, name := range edit.AddedConfigMaps {
			for otherID, pair := range versions {
				if otherID.kind == "ConfigMap" && otherID.Name == name && mayShareNamespace(otherID.WorkloadID, id.WorkloadID) && pair[1] != nil {
					binding.ConfigMaps[name] = pair[1].computeContentDigest()
				}
			}
		}
		bindings = append(bindings, binding)
	}
	return bindings, nil
}

// listReviewedCounts returns Binding.Counts. The count before an apply need not be the manifest's, so only the rehearsed result is bound.
// isReset is true if the change rehearses that the apply overwrites the count of an autoscaler, or if the service is a controller's copy of the workload.
func listReviewedCounts(edit *ObjectEdit, isReset bool) []string {
	switch {
	case edit.isCreation || edit.isDeletion || edit.newReplicas != "" && edit.newReplicas != edit.oldReplicas:
		return []string{cmp.Or(edit.newReplicas, "1")}
	case isReset || cmp.Or(edit.newReplicas, "1") != cmp.Or(edit.oldReplicas, "1"):
		return []string{keptCount, cmp.Or(edit.newReplicas, "1")}
	}
	return []string{keptCount}
}

// MergeChanges returns the change that has the edits of all changes, of which any may be nil, and fields. Those are any of
// a change's name, author, pull_request, envelope, accept or rollout. The result is nil if there are no edits. A service may be in only one of changes.
func MergeChanges(fields map[string]json.RawMessage, changes ...*spec.Change) (*spec.Change, error) {
	editsByService, previous, order, isFromFile := map[string]spec.Edit{}, map[string]spec.Settings{}, map[string][]string{}, false
	for _, change := range slices.DeleteFunc(slices.Clone(changes), func(change *spec.Change) bool { return change == nil }) {
		if change.Services.IsAll() || change.HasZones() || len(change.Controllers) > 0 {
			return nil, spec.Errorf("", 0, "a change beside manifests must name its services, and can have no zones or controllers")
		}
		for _, service := range change.Services.Names {
			if _, isEdited := editsByService[service]; isEdited {
				return nil, spec.Errorf("", 0, "service %q gets edits from two files, or from a file and from manifests; review them one at a time", service)
			}
			edit := change.GetEdit(service, "")
			edit.Envelope = spec.Envelope{} // fields has that of the result.
			editsByService[service] = edit
		}
		for pointer, names := range change.Order {
			order[pointer] = append(order[pointer], slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(order[pointer], name) })...)
		}
		maps.Copy(previous, change.Previous)
		isFromFile = isFromFile || change.IsFromFile
	}
	merged, err := buildChange(editsByService, previous)
	if merged == nil || err != nil {
		return nil, file{}.wrapError(err)
	}
	if merged.IsFromFile = isFromFile; len(order) > 0 {
		merged.Order = order
	}
	return addChangeFields(merged, fields)
}

func addChangeFields(change *spec.Change, fields map[string]json.RawMessage) (*spec.Change, error) {
	var members map[string]json.RawMessage
	encoded, _ := json.Marshal(change) // A parsed change always encodes, as an object.
	_ = json.Unmarshal(encoded, &members)
	for name, member := range fields {
		if allowed := []string{"name", "author", "pull_request", "envelope", "accept", "rollout"}; !slices.Contains(allowed, name) {
			return nil, spec.Errorf("", 0, "the further field %.80q of the change is not one of %q", name, allowed)
		}
		members[name] = member
	}
	encoded, _ = json.Marshal(members)
	parsed, err := spec.ParseChange("", encoded)
	return &parsed, err
}
