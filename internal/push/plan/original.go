package plan

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/revision"
)

// maxRevertedValueCount bounds Original.Reverted.
const maxRevertedValueCount = 4

// Original says what a path was before twin pushed it. An import or an export makes fleet.yaml follow the pushes, and a file may lack the key.
type Original struct {
	// Key is the name of the path in changes, if that is its escaped form.
	Key string `json:"key,omitempty"`
	// Value is the JSON text that rehearsals assumed, or empty if they assumed none.
	Value revision.Value `json:"value,omitempty"`
	// IsUnknown is true for a secret, and for a value that an earlier release did not record.
	IsUnknown bool `json:"unknown,omitempty"`
	// IsAdopted is true if Value is an adopted one, which only the files with that key have. Given is then the value of fleet.yaml at that time.
	IsAdopted bool           `json:"adopted,omitempty"`
	Given     revision.Value `json:"given,omitempty"`
	// Reverted holds the latest values that reverts have withdrawn, and that fleet.yaml may still state.
	Reverted []revision.Value `json:"reverted,omitempty"`
}

// GetUnpushedValue returns the value that rehearsals assumed for a host whose file lacks the key.
func (original Original) GetUnpushedValue() spec.Value {
	if original.IsAdopted {
		return original.Given.Decode()
	}
	return original.Value.Decode()
}

// isPushed reports whether a rollout or an adoption has decided path for some host.
func (service *Service) isPushed(path revision.Path) bool {
	return service.Adopted.Overlaps(path) || slices.ContainsFunc(service.Committed.ListScopes(), func(scope revision.Scope) bool {
		return service.Committed.SelectConfig(scope).FindSource(path).Rollout != ""
	})
}

// editOriginals gives the service a map of its own.
func (service *Service) editOriginals() map[revision.Path]Original {
	originals := make(map[revision.Path]Original, len(service.Originals)+1)
	maps.Copy(originals, service.Originals)
	service.Originals = originals
	return originals
}

// addOriginals precedes the first write of edits.
func (service *Service) addOriginals(edits []Edit, recording *Recording) {
	originals := service.editOriginals()
	for _, edit := range edits {
		original, isKnown := originals[edit.Path]
		// The old value can be a captured default, which a host without the key does not have.
		isCaptured := isKnown && original.Value == "" && service.Committed.SelectConfig(revision.Scope{}).GetValue(edit.Path) == revision.Value(edit.Old)
		if !isKnown || !service.isPushed(edit.Path) && !isCaptured {
			original.Value, original.IsUnknown = revision.Value(edit.Old), edit.IsSecret
			key, shared := cmp.Or(edit.Key, string(edit.Path)), service.Committed.SelectConfig(revision.Scope{Zone: edit.Zone}).GetValue(edit.Path)
			if original.IsAdopted = service.Adopted.Covers(edit.Path) && shared != "" && revision.EqualValues(key, shared, original.Value); original.IsAdopted {
				original.Given = revision.NewValue(recording.GetGivenValue(service.Name, key))
			}
		}
		if original.Key = ""; edit.Key != string(edit.Path) {
			original.Key = edit.Key
		}
		originals[edit.Path] = original
	}
}

// setReverted records whether the values of edits have been withdrawn, or have been committed.
func (service *Service) setReverted(edits []Edit, isReverted bool) {
	originals := service.editOriginals()
	for _, edit := range edits {
		original, isKnown := originals[edit.Path]
		value := revision.Value(edit.Value)
		original.Reverted = slices.DeleteFunc(slices.Clone(original.Reverted), func(other revision.Value) bool { return other == value })
		if isReverted && !edit.IsSecret && value != original.Value {
			original.Reverted = append(original.Reverted[max(0, len(original.Reverted)+1-maxRevertedValueCount):], value)
		}
		if isKnown {
			originals[edit.Path] = original
		}
	}
}

// GetKey returns the name of path in changes and in fleet.yaml.
func (service *Service) GetKey(path revision.Path) string {
	return cmp.Or(service.Originals[path].Key, string(path))
}

// forgetPath ends what rehearsals know of a released path and its members.
func (service *Service) forgetPath(path revision.Path) {
	maps.DeleteFunc(service.editOriginals(), func(other revision.Path, _ Original) bool { return path.Contains(other) })
	service.Adopted = service.Adopted.Select(func(other revision.Path) bool { return !path.Contains(other) })
	service.References = slices.Clone(service.References)
	for index := range service.References {
		service.References[index].Revision = service.References[index].Revision.ReleasePath(path)
	}
}
