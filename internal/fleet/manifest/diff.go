package manifest

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// Fields of the main container.
const (
	cpuLimitField    = "resources.limits.cpu"
	cpuRequestField  = "resources.requests.cpu"
	memoryLimitField = "resources.limits.memory"
)

// DiffFiles returns the change from one version of a file to another, or nil if nothing that runs differs. Every
// difference is part of it, as a built-in key or as an opaque one. service names the target; it may be empty for a
// manifest, whose workloads name themselves. Errors are of type *spec.InputError.
func DiffFiles(oldPath, newPath, service string) (*spec.Change, error) {
	oldDocuments, oldErr := spec.LoadValues(oldPath)
	newDocuments, newErr := spec.LoadValues(newPath)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return nil, err
	}
	read := readApplicationFile
	if len(listObjects(oldDocuments))+len(listObjects(newDocuments)) > 0 {
		read = readManifestFile
	}
	before, after := Workloads{}, Workloads{}
	if err := cmp.Or(read(before, oldPath, oldDocuments), read(after, newPath, newDocuments)); err != nil {
		return nil, err
	}
	change, err := diffWorkloads(before, after, service)
	if err != nil {
		return nil, spec.Errorf(newPath, 0, "%v", err)
	}
	return change, nil
}

// readManifestFile refuses a document that is no Kubernetes object, because skipping it would hide its differences,
// or read its workload as removed.
func readManifestFile(workloads Workloads, path string, documents []any) error {
	for index, document := range documents {
		if document != nil && (getMember[string](document, "kind") == "" || getMember[string](document, "apiVersion") == "") {
			return spec.Errorf(path, 0, "document %d lacks apiVersion or kind, but others are Kubernetes objects", index+1)
		}
	}
	return workloads.addObjects(path, documents)
}

func readApplicationFile(workloads Workloads, path string, documents []any) error {
	if len(documents) == 0 {
		return nil
	}
	tree := getMember[map[string]any](documents[0])
	if tree == nil || len(documents) > 1 {
		return spec.Errorf(path, 0, "expected Kubernetes manifests, or one YAML or JSON document of `name: value` entries")
	}
	fields := newFieldSet(tree, false)
	if fields.err != nil {
		return spec.Errorf(path, 0, "%v", fields.err)
	}
	workloads.findOrAdd(WorkloadID{}).otherFields = fields.values
	return nil
}

func diffWorkloads(before, after Workloads, service string) (*spec.Change, error) {
	ids := slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))
	slices.SortFunc(ids, func(a, b WorkloadID) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Namespace, b.Namespace))
	})
	ids = slices.Compact(ids)
	for _, id := range ids {
		// Without this check, the workload would count as removed.
		if kind := after.findOrAdd(WorkloadID{}).unknownKinds[id]; kind != "" && before.findOrAdd(id).hasPods && !after.findOrAdd(id).hasPods {
			return nil, fmt.Errorf("workload %q: its new kind %.40q is not one of %s", id.Name, kind, strings.Join(workloadKinds, ", "))
		}
	}
	serviceNames := NameServices(ids, false)
	if len(ids) == 2 && ids[0] == (WorkloadID{}) {
		serviceNames[ids[0]] = ids[1].Name // Other objects belong to a file's only workload.
	}
	editsByService, previous := map[string]spec.Edit{}, map[string]spec.Settings{}
	var changedWorkloads []string
	for _, id := range ids {
		edit, err := diffWorkload(before.findOrAdd(id), after.findOrAdd(id))
		target := cmp.Or(service, serviceNames[id])
		switch {
		case err != nil && id.Name != "":
			return nil, fmt.Errorf("workload %q: %w", id.Name, err)
		case err != nil:
			return nil, err
		case edit.IsEmpty():
			continue
		case target == "":
			return nil, fmt.Errorf("the file does not say which service has %s; pass --service", edit.ListKeys()[0])
		case id.Name != "":
			changedWorkloads = append(changedWorkloads, id.Name)
		}
		editsByService[target] = editsByService[target].Override(edit)
		previous[target] = spec.Edit{Set: previous[target]}.Override(spec.Edit{Set: before[id].selectFields(edit.ListKeys())}).Set
	}
	if service != "" && len(changedWorkloads) > 1 {
		return nil, fmt.Errorf("--service names one service, but the workloads %q differ", changedWorkloads)
	}
	return buildChange(editsByService, previous)
}

// selectFields returns the values of the named fields that no built-in key represents, if a change can hold them.
func (w *Workload) selectFields(names []string) spec.Settings {
	const maxValueBytes = 200 // Reports do not show longer values.
	selected := spec.Settings{}
	for _, name := range names {
		value, isOpaque := w.otherFields[name], new(spec.FleetConfig).IsOpaque(name)
		if isOpaque && value != nil && !hasUnportable(value) && len(spec.EncodeValue(value)) <= maxValueBytes {
			selected[name] = spec.EncodeValue(value)
		}
	}
	return selected
}

// NameServices returns each workload's service: its name, or name.namespace if qualifiesAll is set or
// several namespaces have that name. ids has no duplicates.
func NameServices(ids []WorkloadID, qualifiesAll bool) map[WorkloadID]string {
	counts, names := map[string]int{}, map[WorkloadID]string{}
	for _, id := range ids {
		counts[id.Name]++
	}
	for _, id := range ids {
		names[id] = id.Name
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

func diffWorkload(before, after *Workload) (spec.Edit, error) {
	edit := spec.Edit{Set: spec.Settings{}, Multiply: map[string]spec.Ratio{}}
	switch {
	case after.hasPods && !before.hasPods:
		return edit, errors.New("it is new, so no recording shows its load")
	case before.hasPods && !after.hasPods:
		return spec.Edit{Set: spec.Settings{"replicas": "0", "autoscaler.enabled": "false"}}, nil
	case before.hasAutoscaler && !after.hasAutoscaler:
		edit.Set["autoscaler.enabled"] = "false"
	}
	for key, value := range after.Settings {
		if before.Settings[key] != value {
			edit.Set[key] = value
		}
	}
	if after.hasAutoscaler && !after.hasReplicas {
		delete(edit.Set, "replicas")
	}
	representedFields := diffResources(before, after, &edit)
	for _, name := range slices.Sorted(maps.Keys(after.otherFields)) {
		value := after.otherFields[name]
		if previous, existed := before.otherFields[name]; existed && reflect.DeepEqual(previous, value) || slices.Contains(representedFields, name) {
			continue
		}
		if value == nil || hasUnportable(value) {
			return edit, fmt.Errorf("the new value of %s is null, has a YAML tag, or has a number that is not in plain decimal form; "+
				"a change cannot hold it, so quote or remove it", name)
		}
		edit.Set[name] = spec.EncodeValue(value)
	}
	for name := range before.otherFields {
		if _, remains := after.otherFields[name]; !remains && !slices.Contains(representedFields, name) {
			edit.Unset = append(edit.Unset, name)
		}
	}
	return edit, nil
}

// diffResources adds the keys that are relative to a pod's size, and returns the fields that they represent.
// The model measures CPU against the limit, whereas an autoscaler's target refers to the request.
func diffResources(before, after *Workload, edit *spec.Edit) (representedFields []string) {
	multiply := func(key string, factor float64) {
		if rounded := spec.Ratio(math.Round(factor * float64(spec.One))); rounded != spec.One {
			edit.Multiply[key] = rounded
		}
	}
	if before.memoryLimit > 0 && after.memoryLimit > 0 {
		multiply("memory_limit", after.memoryLimit/before.memoryLimit)
		representedFields = append(representedFields, memoryLimitField)
	}
	if before.cpuLimit > 0 && after.cpuLimit > 0 {
		multiply("cpu_cost", before.cpuLimit/after.cpuLimit)
		representedFields = append(representedFields, cpuLimitField)
	}
	// A workload that states no replicas leaves them to an autoscaler, which may be in another file.
	if after.targetUtilization == 0 && (after.hasAutoscaler || before.hasAutoscaler || after.hasReplicas) {
		return representedFields
	}
	if before.cpuRequest > 0 && after.cpuRequest > 0 {
		representedFields = append(representedFields, cpuRequestField)
	}
	targetFactor := divideStated(after.targetUtilization, before.targetUtilization) *
		divideStated(after.cpuRequest, before.cpuRequest) / divideStated(after.cpuLimit, before.cpuLimit)
	multiply(targetCPUKey, targetFactor)
	_, isChanged := edit.Multiply[targetCPUKey]
	if after.targetUtilization > 0 && (before.targetUtilization == 0 || isChanged && after.cpuLimit > 0) {
		delete(edit.Multiply, targetCPUKey)
		edit.Set[targetCPUKey] = FormatTargetCPU(after.targetUtilization * divideStated(after.cpuRequest, after.cpuLimit))
	}
	return representedFields
}

// FormatTargetCPU returns the value of autoscaler.target_cpu that is nearest to a fraction of a pod's CPU limit.
func FormatTargetCPU(fraction float64) spec.Value {
	return spec.Value(spec.Ratio(math.Round(min(max(fraction, 0.01), 1) * float64(spec.One))).String())
}

// divideStated returns 1 if either number is 0, which means that it is not stated.
func divideStated(numerator, denominator float64) float64 {
	if numerator == 0 || denominator == 0 {
		return 1
	}
	return numerator / denominator
}

func hasUnportable(tree any) bool {
	switch tree := tree.(type) {
	case []any:
		return slices.ContainsFunc(tree, hasUnportable)
	case map[string]any:
		return slices.ContainsFunc(slices.Collect(maps.Values(tree)), hasUnportable)
	}
	_, isUnportable := tree.(spec.Unportable)
	return isUnportable
}
