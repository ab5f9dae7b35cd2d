package search

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
)

// remedy is one rule applied to some services, in each of its strengths. It is not empty.
type remedy []patch

// patch holds the settings to add to a change.
type patch struct {
	Description string      `json:"description"`
	Edits       []patchEdit `json:"edits"`
}

type patchEdit struct {
	Services []string      `json:"services"`
	Set      spec.Settings `json:"set"`
}

func (r remedy) setsKey(key string) bool {
	return slices.ContainsFunc(r[len(r)-1].Edits, func(edit patchEdit) bool { return edit.Set[key] != "" })
}

// describeService takes a valid change, or nil.
func (s *simulator) describeService(service int, change *spec.Change) (described subject) {
	var edit spec.Edit
	if name := s.getName(service); change != nil {
		edit = change.GetEdit(name, append(change.ListZones(name), "")[0])
	}
	var err error
	described.before, described.Config, err = s.Prepared.ResolveEdit(service, edit)
	if err != nil { // A zone's edit can be invalid on the config of the service as a whole.
		described.before, described.Config = &spec.Config{}, &spec.Config{}
	}
	const ticksPerSpan = int64(model.SpanLength / model.TickLength)
	for _, span := range s.Prepared.GetRecordedSpans(service) {
		described.peakHostCount = max(described.peakHostCount, int(span.HostTicks/ticksPerSpan))
	}
	return described
}

func formatSettings(settings spec.Settings) string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		pairs = append(pairs, fmt.Sprintf("%s: %s", key, settings[key]))
	}
	return strings.Join(pairs, ", ")
}

// appendRemedy applies a rule to those of services that need it. It keeps the values of change, which may be nil.
func (s *simulator) appendRemedy(remedies []remedy, source *rule, services []int, change *spec.Change) []remedy {
	var patches remedy
	for _, strength := range source.strengths {
		var current patch
		var names []string
		for _, service := range services {
			name, settings := s.getName(service), source.propose(s.describeService(service, change), strength)
			if change != nil && change.TargetsService(name) {
				changedKeys := change.ListKeys()
				maps.DeleteFunc(settings, func(key string, _ spec.Value) bool { return slices.Contains(changedKeys, key) })
			}
			if len(settings) == 0 {
				continue
			}
			index := slices.IndexFunc(current.Edits, func(edit patchEdit) bool { return maps.Equal(edit.Set, settings) })
			if index < 0 {
				index, current.Edits = len(current.Edits), append(current.Edits, patchEdit{Set: settings})
			}
			names, current.Edits[index].Services = append(names, name), append(current.Edits[index].Services, name)
		}
		if len(names) == 0 {
			continue
		}
		current.Description = fmt.Sprintf("%s in %s", source.title, formatNames(names))
		if len(current.Edits) == 1 {
			current.Description += " (" + formatSettings(current.Edits[0].Set) + ")"
		}
		if len(patches) == 0 || !reflect.DeepEqual(patches[len(patches)-1], current) {
			patches = append(patches, current)
		}
	}
	if len(patches) == 0 || slices.ContainsFunc(remedies, func(other remedy) bool { return reflect.DeepEqual(other, patches) }) {
		return remedies
	}
	return append(remedies, patches)
}

// listLoopRemedies returns first the remedies for the loop's reasons.
func (s *simulator) listLoopRemedies(found *loop) (remedies []remedy) {
	callers := s.listCallers(found.service)
	for _, needsReason := range []bool{true, false} {
		for index := range rules {
			current := &rules[index]
			if slices.ContainsFunc(found.reasons, func(reason model.Reason) bool { return slices.Contains(current.reasons, reason) }) != needsReason {
				continue
			}
			remedies = s.appendRemedy(remedies, current, []int{found.service}, nil)
			if current.appliesToCallers {
				remedies = s.appendRemedy(remedies, current, callers, nil)
			} else if current.needsUnusualConfig {
				remedies = s.appendRemedy(remedies, current, sortUnique(s.listParticipants(found)[1:]), nil)
			}
		}
	}
	return remedies
}

// applyPatches returns a copy of change with the settings of patches.
func applyPatches(change *spec.Change, patches ...patch) *spec.Change {
	patched := change.MapEdits(func(edit spec.Edit) spec.Edit { return edit })
	for index := range patched.Edits {
		if patched.Edits[index].Services.IsAll() {
			patched.Edits[index].Services = change.Services
		}
	}
	for _, current := range patches {
		for _, added := range current.Edits {
			index := slices.IndexFunc(patched.Edits, func(edit spec.ScopedEdit) bool {
				return len(edit.Zones) == 0 && slices.Equal(edit.Services.Names, added.Services)
			})
			if index < 0 {
				index, patched.Edits = len(patched.Edits), append(patched.Edits, spec.ScopedEdit{Services: spec.ServiceSet{Names: added.Services}})
			}
			patched.Edits[index].Edit = patched.Edits[index].Override(spec.Edit{Set: added.Set})
			if !patched.Services.IsAll() {
				patched.Services.Names = sortUnique(patched.Services.Names, added.Services)
			}
		}
	}
	return patched
}

// reparseChange returns the change that a user gets from its printed form, or nil if that is invalid.
func reparseChange(change *spec.Change) *spec.Change {
	encoded, err := json.Marshal(change)
	if err != nil {
		return nil
	}
	parsed, err := spec.ParseChange("", encoded)
	if err != nil {
		return nil
	}
	return &parsed
}

func describePatches(patches []patch) string {
	var descriptions []string
	for _, current := range patches {
		descriptions = append(descriptions, current.Description)
	}
	return strings.Join(descriptions, ", and ")
}

// combineRemedies returns a set of several patches that isSufficient accepts and from which none can be removed,
// or nil. It starts from the strongest patch of every remedy.
func combineRemedies(remedies []remedy, isSufficient func([]patch) (bool, error)) (patches []patch, err error) {
	for _, current := range remedies {
		patches = append(patches, current[len(current)-1])
	}
	if len(patches) < 2 {
		return nil, nil
	}
	if accepted, err := isSufficient(patches); err != nil || !accepted {
		return nil, err
	}
	for index := len(patches) - 1; index >= 0 && len(patches) > 1; index-- {
		fewer := slices.Delete(slices.Clone(patches), index, index+1)
		accepted, err := isSufficient(fewer)
		if err != nil {
			return nil, err
		} else if accepted {
			patches = fewer
		}
	}
	return patches, nil
}
