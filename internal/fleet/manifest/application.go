package manifest

import (
	"cmp"
	"maps"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// EditChecker returns an error unless an agent that writes values, which are JSON text or empty for a removal, turns a
// file with oldContent into one with newContent.
type EditChecker func(oldContent, newContent []byte, values map[string]string) error

// diffApplicationFiles is DiffFiles for files that are not Kubernetes manifests.
func diffApplicationFiles(oldFile, newFile file, service string, checkEdit EditChecker) (*spec.Change, error) {
	before, oldErr := readApplicationFile(oldFile)
	after, newErr := readApplicationFile(newFile)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return nil, err
	}
	escapeOwnKeys(before.fields, after.fields)
	for _, fields := range []map[string]any{before.fields, after.fields} {
		for name, value := range fields {
			// The type of a built-in key decides what a spelling such as `off` means.
			if text, isUnportable := value.(spec.Unportable); isUnportable && spec.IsBuiltInKey(name) {
				fields[name] = string(text)
			}
		}
	}
	change, err := diffWorkloads(Workloads{{}: before}, Workloads{{}: after}, service)
	if err == nil {
		err = checkEdit(oldFile.content, newFile.content, listWrittenValues(change, service))
	}
	if err != nil {
		return nil, newFile.wrapError(err)
	}
	return change, nil
}

// escapeOwnKeys escapes the name of a built-in key if its old value is none of that key, and its new one is neither that nor a mapping.
func escapeOwnKeys(before, after map[string]any) {
	isBuiltInValue := func(name string, value any) bool { return spec.IsValidValue(name, spec.Value(formatScalar(value))) }
	for name, oldValue := range maps.Clone(before) {
		escaped := spec.EscapeKey(name)
		if _, isEscaped := spec.UnescapeKey(escaped); !isEscaped || isBuiltInValue(name, oldValue) || hasTree(before, escaped) || hasTree(after, escaped) {
			continue
		}
		if newValue, exists := after[name]; exists && !isBuiltInValue(name, newValue) {
			after[escaped] = newValue
		} else if hasTree(after, name) {
			continue
		}
		before[escaped] = oldValue
		delete(before, name)
		delete(after, name)
	}
}

// listWrittenValues returns the JSON text that an agent writes for each key of change, which may be nil.
func listWrittenValues(change *spec.Change, service string) map[string]string {
	values := map[string]string{}
	if change == nil {
		return values
	}
	edit := change.GetEdit(service, "")
	for _, key := range edit.Unset {
		values[key] = ""
	}
	for key, value := range edit.Set {
		encoded, _ := value.MarshalJSON() // Valid JSON and strings always encode.
		values[key] = string(encoded)
	}
	return values
}

func readApplicationFile(source file) (*Workload, error) {
	if len(source.documents) > 1 || len(source.documents) == 1 && source.getFirstTree() == nil {
		return nil, spec.Errorf(source.path, 0, "expected Kubernetes manifests, or one YAML or JSON document of `name: value` entries")
	}
	workload, fields := newWorkload(), newFieldSet(source.getFirstTree(), false)
	maps.Copy(workload.fields, fields.values)
	return workload, source.wrapError(fields.err)
}
