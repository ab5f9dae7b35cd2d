package plan

import (
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/drift"
	"github.com/kobaltline/twin/internal/push/revision"
)

// listImportedDrift returns the values that the newest import has observed after their last rollout, revert or adoption, and that no host should have.
func (s *State) listImportedDrift(service *serviceState) (changes []revision.Change) {
	imported := s.recording.Services[service.Name].Imported
	if len(imported) == 0 || len(service.Committed.Paths) == 0 {
		return nil
	}
	observed, expectations := spec.Settings{}, s.listExpectations(service)
	for _, leaf := range imported {
		observed[string(leaf.Path)] = leaf.Value.Decode()
	}
	for _, key := range drift.FindImported(observed, s.recording.EndedAt, expectations) {
		change := revision.Change{Path: revision.Path(key), From: imported.GetValue(revision.Path(key))}
		if committed := expectations[key].Values[0]; committed != "" {
			change.To = revision.NewValue(committed)
		}
		changes = append(changes, change)
	}
	return changes
}

// decidesPath reports whether a value of pushed gives one to imported, directly or through an effect.
func (r *Recording) decidesPath(pushed, imported revision.Path) bool {
	return pushed.Contains(imported) || slices.Contains(r.Fleet.ListAffectedKeys(string(pushed)), string(imported))
}

// listDecidedValues returns the values of config that twin has decided. A reverted key that the files lack has its original value,
// for as long as the import reports the withdrawn one.
func (s *State) listDecidedValues(service *serviceState, config revision.Config) (values revision.Values) {
	values = config.ListValues().Select(func(path revision.Path) bool {
		_, isPushed := service.Originals[path]
		return !s.isSecret(service, path) && (isPushed || config.FindSource(path).Rollout != "" || service.Adopted.Covers(path))
	})
	for _, leaf := range s.recording.Services[service.Name].Imported {
		if original := service.Originals[leaf.Path]; original.Value != "" && values.GetValue(leaf.Path) == "" && original.hasReverted(leaf) {
			values = values.SetLeaves(revision.Leaf{Path: leaf.Path, Value: original.Value})
		}
	}
	return values
}

func (o Original) hasReverted(leaf revision.Leaf) bool {
	return slices.ContainsFunc(o.Reverted, func(value revision.Value) bool { return revision.EqualValues(string(leaf.Path), value, leaf.Value) })
}

// listExpectations covers the imported keys that the default config decides.
func (s *State) listExpectations(service *serviceState) map[string]drift.Expectation {
	committed, expectations := s.listDecidedValues(service, service.Committed.SelectConfig(revision.Scope{})), map[string]drift.Expectation{}
	for _, imported := range s.recording.Services[service.Name].Imported {
		for _, pushed := range committed {
			if s.recording.decidesPath(pushed.Path, imported.Path) && !s.isSecret(service, imported.Path) {
				key := string(imported.Path)
				expectations[key] = drift.Expectation{ChangedAt: findLaterTime(expectations[key].ChangedAt, s.findChangeTime(service, pushed.Path))}
			}
		}
	}
	if len(expectations) == 0 {
		return nil
	}
	var variants []revision.Config
	for _, scope := range service.Committed.ListScopes() {
		variants = append(variants, service.Committed.SelectConfig(scope))
	}
	for _, l := range service.locks {
		for _, scope := range l.After.ListScopes() {
			if l.rollout.Status != StatusQueued {
				variants = append(variants, variants[0].CopyPaths(l.After.SelectConfig(scope), l.Paths))
			}
		}
	}
	for _, config := range variants {
		values := s.resolveValues(service, s.listDecidedValues(service, config))
		for _, key := range slices.Sorted(maps.Keys(expectations)) {
			expectations[key] = drift.Expectation{Values: append(expectations[key].Values, values[key].Value), ChangedAt: expectations[key].ChangedAt}
		}
	}
	return expectations
}

func findLaterTime(a, b time.Time) time.Time {
	return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare)
}

// findChangeTime returns the time from which an import must show the committed value of path. No import does during a rollback.
func (s *State) findChangeTime(service *serviceState, path revision.Path) (changedAt time.Time) {
	if owner := service.findRunningOwner(path); owner != nil && owner.Status == StatusReversing {
		return s.recording.EndedAt
	}
	for ; path != ""; path = path.GetParent() {
		changedAt = findLaterTime(changedAt, service.LastPushes[path].EndedAt)
	}
	return changedAt
}

// resolveValues returns the settings of a service with pushed. They lack all effects if the import contradicts a pushed host limit.
func (s *State) resolveValues(service *serviceState, pushed revision.Values) map[string]spec.Setting {
	var edits []spec.Edit
	plain := map[string]spec.Setting{}
	for _, values := range []revision.Values{pushed, service.AdoptedImports} {
		edit := spec.Edit{Set: spec.Settings{}}
		for _, leaf := range values {
			key := service.GetKey(leaf.Path)
			edit.Set[key], plain[key] = leaf.Value.Decode(), spec.Setting{Value: leaf.Value.Decode()}
		}
		edits = append(edits, edit)
	}
	fleet := &s.recording.Fleet
	observedCount, _ := strconv.Atoi(string(fleet.Imported[service.Name][spec.DesiredReplicasKey])) // Without a pushed count, any is expected.
	if values, err := fleet.ResolveValues(service.Name, spec.Inferred{Replicas: observedCount}, edits...); err == nil {
		return values
	}
	return plain
}

// findDecidingOwner returns the running rollout that gives a value to an imported path, or nil.
func (s *State) findDecidingOwner(service *serviceState, imported revision.Path) *Rollout {
	for _, l := range service.locks {
		if l.rollout.Status != StatusQueued && slices.ContainsFunc(l.Paths, func(path revision.Path) bool { return s.recording.decidesPath(path, imported) }) {
			return l.rollout.Rollout
		}
	}
	return nil
}

// listImportedValues returns the imported drift of the keys that no running rollout replaces.
func (s *State) listImportedValues(service *serviceState) (values revision.Values) {
	for _, change := range s.listImportedDrift(service) {
		if s.findDecidingOwner(service, change.Path) == nil {
			values = append(values, revision.Leaf{Path: change.Path, Value: change.From})
		}
	}
	// A CPU target is a fraction of the capacity that its import has assumed.
	if cores := s.recording.Fleet.Imported[service.Name][spec.AssumedCoresKey]; cores != "" && values.GetValue("autoscaler.target_cpu") != "" {
		values = values.SetLeaves(revision.Leaf{Path: spec.AssumedCoresKey, Value: revision.NewValue(cores)})
	}
	return values
}

// adoptImportedValue commits an imported value. It replaces a pushed one, to which the hosts then catch up, and no host gets any other.
func (d *Decision) adoptImportedValue(name string, imported revision.Leaf) {
	service := d.editService(name)
	previous, original := service.Committed.SelectConfig(revision.Scope{}).GetValue(imported.Path), service.Originals[imported.Path]
	switch {
	case previous != "":
		d.replaceCommitted(name, service.Committed.MapConfigs(func(_ revision.Scope, config revision.Config) revision.Config {
			if config.GetValue(imported.Path) != previous {
				return config
			}
			// The pushed value's source stays, with its limits and halts. Without one, hosts would prefer their own values.
			return config.SetPath(imported.Path, revision.Values{imported}, config.FindSource(imported.Path))
		}))
		service.Adopted = service.Adopted.Add(imported.Path)
	case original.hasReverted(imported):
		original.Reverted = nil
		service.editOriginals()[imported.Path] = original
	default:
		service.AdoptedImports = service.AdoptedImports.SetLeaves(imported)
	}
	service.Number, service.ModelNumber = d.Progress.Number, d.Progress.Number
}

// expireAdoptedImports precedes the replacement of a service's committed config. A new value of a key ends the adopted ones of its effects.
func (d *Decision) expireAdoptedImports(service *Service, next revision.Revision) {
	changes := service.Committed.SelectConfig(revision.Scope{}).ListValues().ListChanges(next.SelectConfig(revision.Scope{}).ListValues())
	service.AdoptedImports = service.AdoptedImports.Select(func(path revision.Path) bool {
		return !slices.ContainsFunc(changes, func(change revision.Change) bool { return d.state.recording.decidesPath(change.Path, path) })
	})
}
